package dev.bobbin.execution.operator;

import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.execution.task.MorselContext;
import dev.bobbin.functions.expression.CompiledProjection;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.functions.expression.RowSelector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Expand;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.Values;
import java.util.Iterator;
import java.util.List;

/** The operators that only evaluate expressions. */
public final class Projections {
    private Projections() {}

    public static BatchSource openFilter(Filter node, BatchSource input, MorselContext morsel) {
        RowSelector selector = ExpressionCompiler.compileFilter(node.predicate(), morsel.createEvaluationContext());
        return Sources.transform(
                input, new BatchFilter(selector, node.getOutputTypes().size()));
    }

    public static BatchSource openProject(Project node, BatchSource input, MorselContext morsel) {
        CompiledProjection projection =
                ExpressionCompiler.compileAll(node.expressions(), morsel.createEvaluationContext());
        boolean mayBuildLargeValues = node.expressions().stream()
                .anyMatch(expression -> !(expression instanceof Expression.ColumnReference)
                        && BatchSizeLimiter.hasVariableSize(expression.type()));
        BatchSource rows =
                BatchSizeLimiter.limitForColumnCount(input, node.expressions().size());
        return mayBuildLargeValues
                ? new GrowingProjection(rows, projection)
                : Sources.transform(rows, projection::evaluate);
    }

    /** Returns each input batch once for each projection. */
    public static BatchSource openExpand(Expand node, BatchSource input, MorselContext morsel) {
        List<CompiledProjection> projections = node.projections().stream()
                .map(expressions -> ExpressionCompiler.compileAll(expressions, morsel.createEvaluationContext()))
                .toList();
        return Sources.flatMap(input, batch -> {
            Iterator<CompiledProjection> remaining = projections.iterator();
            return Sources.generate(() -> remaining.hasNext() ? remaining.next().evaluate(batch) : null, () -> {});
        });
    }

    public static BatchSource openValues(Values node, MorselContext morsel) {
        return Sources.readRanges(node.rows().size(), (offset, count) -> {
            BatchBuilder rows = new BatchBuilder(node.types(), count);
            for (List<Expression> row : node.rows().subList(offset, offset + count)) {
                rows.appendValues(row.stream()
                        .map(expression -> evaluate(expression, morsel))
                        .toList());
            }
            return rows.build();
        });
    }

    private static Value evaluate(Expression expression, MorselContext morsel) {
        return ExpressionCompiler.evaluateConstant(expression, morsel.createEvaluationContext());
    }
}
