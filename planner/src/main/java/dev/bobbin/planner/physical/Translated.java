package dev.bobbin.planner.physical;

import static com.google.common.base.Preconditions.checkArgument;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Values;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.OrderKey;
import java.util.BitSet;
import java.util.List;

/** A physical node, and the logical column that each of its outputs holds. */
record Translated(PlanNode node, List<ColumnReference> layout) {
    int getIndex(ColumnReference column) {
        return getIndex(layout, column);
    }

    List<Integer> getIndexes(List<ColumnReference> columns) {
        return columns.stream().map(this::getIndex).toList();
    }

    List<SortKey> getSortKeys(List<OrderKey> keys) {
        return keys.stream()
                .map(key -> new SortKey(getIndex(key.column()), key.ascending(), key.nullsFirst()))
                .toList();
    }

    Expression translate(Expression expression) {
        return translate(layout, expression);
    }

    static Expression translate(List<ColumnReference> layout, Expression expression) {
        return Expressions.replaceColumns(
                expression, column -> new ColumnReference(getIndex(layout, column), column.type()));
    }

    static int getIndex(List<ColumnReference> layout, ColumnReference column) {
        ThreadControl.yieldIfNeeded();
        int index = layout.indexOf(column);
        checkArgument(index >= 0, "Column %s is not among the input columns %s", column, layout);
        return index;
    }

    Translated retain(BitSet ids) {
        return select(Columns.retain(layout, ids));
    }

    Translated select(List<ColumnReference> columns) {
        return project(columns, columns);
    }

    /** Computes {@code expressions} as {@code outputs}, inside this node where it can select or compute columns itself. */
    Translated project(List<ColumnReference> outputs, List<? extends Expression> expressions) {
        List<Expression> translated = expressions.stream().map(this::translate).toList();
        if (expressions.equals(layout)) {
            return new Translated(node, outputs);
        }
        if (node instanceof Project inner && canInline(inner, translated)) {
            return new Translated(
                    new Project(inner.input(), inlineDefinitions(translated, inner.expressions())), outputs);
        }
        List<Integer> indexes = translated.stream()
                .filter(ColumnReference.class::isInstance)
                .map(expression -> ((ColumnReference) expression).index())
                .distinct()
                .toList();
        if (indexes.size() < translated.size()) {
            return new Translated(new Project(node, translated), outputs);
        }
        return new Translated(
                switch (node) {
                    case TableScan scan ->
                        new TableScan(
                                scan.inputId(),
                                scan.table(),
                                scan.columns(),
                                scan.filter(),
                                Columns.selectByIndex(scan.outputColumns(), indexes),
                                scan.estimatedRowCount());
                    case Join join -> join.withOutputColumns(Columns.selectByIndex(join.outputColumns(), indexes));
                    case Values values ->
                        new Values(
                                Columns.selectByIndex(values.types(), indexes),
                                values.rows().stream()
                                        .map(row -> Columns.selectByIndex(row, indexes))
                                        .toList());
                    default -> new Project(node, translated);
                },
                outputs);
    }

    /**
     * Returns whether merging the projections evaluates no call more often than before. A non-deterministic projection stays
     * as it is, so that each of its calls has one value for each row.
     */
    private static boolean canInline(Project inner, List<Expression> outer) {
        if (!inner.expressions().stream().allMatch(CallProperties::isDeterministic)
                || outer.stream()
                        .anyMatch(expression -> ExpressionProperties.readsFailingColumnInTry(
                                expression, column -> inner.expressions().get(column.index())))) {
            return false;
        }
        int[] useCounts = new int[inner.expressions().size()];
        outer.forEach(expression -> countUses(expression, 1, useCounts));
        for (int i = 0; i < useCounts.length; i++) {
            if (useCounts[i] > 1 && inner.expressions().get(i) instanceof Expression.Call) {
                return false;
            }
        }
        return true;
    }

    private static void countUses(Expression expression, int weight, int[] useCounts) {
        if (expression instanceof ColumnReference column) {
            useCounts[column.index()] += weight;
        }
        // A lambda body is evaluated for each element.
        int childWeight = expression instanceof Expression.Lambda ? 2 : weight;
        Expressions.getChildren(expression).forEach(child -> countUses(child, childWeight, useCounts));
    }

    private static List<Expression> inlineDefinitions(List<Expression> expressions, List<Expression> definitions) {
        return Columns.replaceAll(expressions, column -> definitions.get(column.index()));
    }
}
