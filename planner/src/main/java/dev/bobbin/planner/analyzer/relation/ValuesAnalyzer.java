package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.logical.Calls;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Analyzes VALUES. */
final class ValuesAnalyzer {
    private ValuesAnalyzer() {}

    static Relation analyzeValues(Values node, Scope scope, AnalysisContext context) {
        context.addRelations(1, node);
        ExpressionScope rowScope = ExpressionScope.of(context, scope, "VALUES clause");
        List<Expression> values = ExpressionAnalyzer.analyzeAll(node.getRows(), rowScope);
        Type commonType = values.getFirst().type();
        for (int i = 1; i < values.size(); i++) {
            Type previousType = commonType;
            Type type = values.get(i).type();
            Node row = node.getRows().get(i);
            commonType = TypeCoercion.getCommonSuperType(previousType, type)
                    .orElseThrow(() -> createError(
                            TYPE_MISMATCH, row, "Values rows have mismatched types: %s vs %s", previousType, type));
        }
        RowType rowType = commonType instanceof RowType row ? row : RowType.of(List.of(commonType));
        if (commonType instanceof RowType && values.stream().anyMatch(ValuesAnalyzer::isRandomRow)) {
            return unnestWholeRows(values, rowType, context);
        }
        List<List<Expression>> rows = new ArrayList<>();
        for (Expression value : values) {
            rows.add(ExpressionFactory.castAll(splitRow(value, commonType), rowType.getFieldTypes()));
        }

        List<ColumnReference> symbols = context.createSymbols(rowType.getFieldTypes());
        List<Field> fields = IntStream.range(0, symbols.size())
                .mapToObj(index -> Field.of(rowType.fields().get(index).name(), symbols.get(index)))
                .toList();
        return new Relation(
                values.stream().allMatch(ExpressionFactory::isConstant)
                        ? new AnalyzedNode.Values(symbols, rows)
                        : buildComputedRows(rows, symbols, rowType, context),
                fields);
    }

    /** Returns whether {@link #splitRow} would repeat a non-deterministic call for each field. */
    private static boolean isRandomRow(Expression value) {
        return !Calls.isCall(value, Operators.ROW) && !CallProperties.isDeterministic(value);
    }

    private static Relation unnestWholeRows(List<Expression> values, RowType rowType, AnalysisContext context) {
        Relation rows = UnnestAnalyzer.unnestRows(
                AnalyzedNode.SINGLE_ROW,
                ExpressionFactory.createArray(values.stream()
                        .map(value -> ExpressionFactory.cast(value, rowType))
                        .toList()),
                rowType.fields().stream().map(RowType.Field::name).toList(),
                false,
                context);
        return rows.withNode(PlanBuilder.retainColumns(rows.node(), rows.getSymbols()));
    }

    private static List<Expression> splitRow(Expression value, Type commonType) {
        if (!(commonType instanceof RowType rowType)) {
            return List.of(value);
        }
        Expression row = value.type() instanceof RowType ? value : ExpressionFactory.cast(value, rowType);
        return IntStream.range(0, rowType.fields().size())
                .mapToObj(index -> ExpressionFactory.createFieldAccess(row, index))
                .toList();
    }

    /** Rows that contain sub-queries or outer references are unnested from an array. */
    private static AnalyzedNode buildComputedRows(
            List<List<Expression>> rows, List<ColumnReference> symbols, RowType rowType, AnalysisContext context) {
        if (rows.size() == 1) {
            return new AnalyzedNode.Project(AnalyzedNode.SINGLE_ROW, symbols, rows.getFirst());
        }
        PlanBuilder arrays = new PlanBuilder(AnalyzedNode.SINGLE_ROW, context);
        List<ColumnReference> collections = IntStream.range(0, symbols.size())
                .mapToObj(index -> arrays.addColumn(new Call(
                        Operators.ARRAY,
                        rows.stream().map(row -> row.get(index)).toList(),
                        new ArrayType(rowType.fields().get(index).type()))))
                .toList();
        return PlanBuilder.retainColumns(
                new AnalyzedNode.Unnest(arrays.build(), collections, symbols, false, false), symbols);
    }
}
