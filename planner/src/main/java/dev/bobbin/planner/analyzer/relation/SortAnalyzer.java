package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.core.error.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_ORDER_BY;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.math.LongMath;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.Filter;
import dev.bobbin.planner.analyzed.AnalyzedNode.Ordering;
import dev.bobbin.planner.analyzed.AnalyzedNode.Sort;
import dev.bobbin.planner.analyzed.AnalyzedNode.Window;
import dev.bobbin.planner.analyzed.AnalyzedNode.WindowCall;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.FrameAnalyzer;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.SortExpression;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.AllRows;
import io.trino.sql.tree.FetchFirst;
import io.trino.sql.tree.Limit;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Offset;
import io.trino.sql.tree.SortItem;
import java.util.List;
import java.util.Optional;

/** Analyzes ORDER BY, OFFSET, LIMIT and FETCH. */
final class SortAnalyzer {
    private SortAnalyzer() {}

    /** Analyzes one key. An integer literal is a position in {@code outputs}. */
    static SortExpression analyzeSortKey(SortItem item, List<ColumnReference> outputs, ExpressionScope scope) {
        if (!(item.getSortKey() instanceof LongLiteral ordinal)) {
            return SortExpression.of(ExpressionAnalyzer.analyze(item.getSortKey(), scope), item);
        }
        long position = ordinal.getParsedValue();
        if (position < 1 || position > outputs.size()) {
            throw createError(
                    INVALID_COLUMN_REFERENCE, ordinal, "ORDER BY position %s is not in select list", position);
        }
        return SortExpression.of(outputs.get((int) position - 1), item);
    }

    /** Returns the ordered and limited rows of {@code input}, possibly with further columns. */
    static AnalyzedNode buildSort(
            AnalyzedNode input,
            List<SortExpression> keys,
            Optional<Offset> offsetNode,
            Optional<Node> limitNode,
            AnalysisContext context) {
        if (keys.isEmpty() && offsetNode.isEmpty() && limitNode.isEmpty()) {
            return input;
        }
        PlanBuilder builder = new PlanBuilder(input, context);
        List<Ordering> orderings = builder.addSortKeys(keys);
        AnalyzedNode plan = builder.build();
        long offset = offsetNode
                .map(clause -> evaluateRowCount(clause.getRowCount(), "OFFSET", 0, context))
                .orElse(0L);
        if (limitNode.orElse(null) instanceof FetchFirst fetch) {
            long count = fetch.getRowCount()
                    .map(rowCount -> evaluateRowCount(rowCount, "FETCH FIRST", 1, context))
                    .orElse(1L);
            return fetch.isWithTies()
                    ? new Sort(
                            keepTies(plan, orderings, LongMath.saturatedAdd(offset, count), fetch, context),
                            orderings,
                            offset,
                            null)
                    : new Sort(plan, orderings, offset, count);
        }
        Long limit = limitNode.orElse(null) instanceof Limit clause && !(clause.getRowCount() instanceof AllRows)
                ? evaluateRowCount(clause.getRowCount(), "LIMIT", 0, context)
                : null;
        return orderings.isEmpty() && offset == 0 && limit == null ? plan : new Sort(plan, orderings, offset, limit);
    }

    private static AnalyzedNode keepTies(
            AnalyzedNode input, List<Ordering> orderings, long count, Node node, AnalysisContext context) {
        if (orderings.isEmpty()) {
            throw createError(MISSING_ORDER_BY, node, "FETCH FIRST WITH TIES clause requires ORDER BY");
        }
        ColumnReference rank = context.createSymbol(SimpleType.BIGINT);
        WindowCall call = new WindowCall(rank, "rank", List.of(), FrameAnalyzer.DEFAULT_FRAME, WindowModifiers.NONE);
        return new Filter(
                new Window(input, List.of(), orderings, List.of(call)),
                ExpressionFactory.createCall(
                        node, Operators.LESS_THAN_OR_EQUAL, rank, ExpressionFactory.createBigint(count)));
    }

    private static long evaluateRowCount(Node node, String clause, long minimum, AnalysisContext context) {
        Expression count = ExpressionAnalyzer.analyzeConstant(node, context, clause);
        if (!FunctionRegistry.canCast(count.type(), SimpleType.BIGINT)) {
            throw createError(TYPE_MISMATCH, node, "%s row count has type %s, not bigint", clause, count.type());
        }
        Value value = SemanticErrors.locateErrors(
                node, () -> context.evaluate(ExpressionFactory.cast(count, SimpleType.BIGINT)));
        if (!(value instanceof Value.LongValue(long rowCount))) {
            if (context.isDescribing()) {
                context.recordCoercions(List.of(node), List.of(ExpressionFactory.createBigint(minimum)));
                return minimum;
            }
            throw createError(INVALID_ARGUMENTS, node, "%s row count is null", clause);
        }
        if (rowCount < minimum) {
            throw createError(
                    NUMERIC_VALUE_OUT_OF_RANGE,
                    node,
                    "%s row count must be at least %s (actual value: %s)",
                    clause,
                    minimum,
                    rowCount);
        }
        return rowCount;
    }
}
