package dev.bobbin.planner.analyzed;

import com.google.common.collect.ImmutableList;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.spi.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The analyzer's result: relational operators whose columns are symbols. A symbol is a {@link ColumnReference} whose
 * index is unique in the statement. An expression may refer to the symbols of its node's input and, inside a sub-query
 * or the right side of a lateral join, to those of the enclosing nodes.
 */
public sealed interface AnalyzedNode {
    /** One row without columns: the input of a query that has no FROM clause. */
    Values SINGLE_ROW = new Values(List.of(), List.of(List.of()));

    List<ColumnReference> outputs();

    /** Returns all columns of the table. */
    record Scan(Table table, List<ColumnReference> outputs) implements AnalyzedNode {}

    /** Rows of expressions that have no symbols and no sub-queries. */
    record Values(List<ColumnReference> outputs, List<List<Expression>> rows) implements AnalyzedNode {}

    record Project(AnalyzedNode input, List<ColumnReference> outputs, List<Expression> expressions)
            implements AnalyzedNode {}

    record Filter(AnalyzedNode input, Expression predicate) implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return input.outputs();
        }
    }

    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    record Join(JoinKind kind, AnalyzedNode left, AnalyzedNode right, Expression condition) implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return concatenate(left.outputs(), right.outputs());
        }
    }

    /** Evaluates {@code right} for each row of {@code left}. If {@code outer}, a row without a match is kept. */
    record LateralJoin(AnalyzedNode left, AnalyzedNode right, boolean outer) implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return concatenate(left.outputs(), right.outputs());
        }
    }

    /**
     * Returns the keys, which keep their symbols, followed by the calls and the groupings.
     *
     * @param keys distinct symbols of the input
     * @param groupingSets subsets of {@code keys}, which may repeat
     */
    record Aggregate(
            AnalyzedNode input,
            List<ColumnReference> keys,
            List<List<ColumnReference>> groupingSets,
            List<AggregateCall> calls,
            List<Grouping> groupings)
            implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return ImmutableList.<ColumnReference>builder()
                    .addAll(keys)
                    .addAll(calls.stream().map(AggregateCall::output).iterator())
                    .addAll(groupings.stream().map(Grouping::output).iterator())
                    .build();
        }
    }

    record AggregateCall(
            ColumnReference output,
            String name,
            List<ColumnReference> arguments,
            boolean distinct,
            @Nullable ColumnReference filter,
            List<Ordering> orderBy) {}

    /** A BIGINT with one bit for each key, the first key's being the highest. A set bit means "not grouped by". */
    record Grouping(ColumnReference output, List<ColumnReference> keys) {}

    /** Returns the input's columns followed by the calls. */
    record Window(
            AnalyzedNode input, List<ColumnReference> partitionKeys, List<Ordering> orderBy, List<WindowCall> calls)
            implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return concatenate(
                    input.outputs(), calls.stream().map(WindowCall::output).toList());
        }
    }

    /** The columns in the bounds of {@code frame} are symbol indexes. */
    record WindowCall(
            ColumnReference output,
            String name,
            List<ColumnReference> arguments,
            WindowFrame frame,
            WindowModifiers modifiers) {}

    /** Returns the input's columns followed by {@code results}: one an array, two a map, then the ordinality. */
    record Unnest(
            AnalyzedNode input,
            List<ColumnReference> collections,
            List<ColumnReference> results,
            boolean withOrdinality,
            boolean outer)
            implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return concatenate(input.outputs(), results);
        }
    }

    /** Orders the rows if there are keys, skips {@code offset} rows and returns at most {@code limit}. */
    record Sort(
            AnalyzedNode input,
            List<Ordering> keys,
            long offset,
            @Nullable Long limit) implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return input.outputs();
        }
    }

    record Ordering(ColumnReference symbol, boolean ascending, boolean nullsFirst) {}

    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /** The outputs of each input have the types of {@code outputs}, in order. */
    record SetOperation(
            SetOperator operator, boolean distinct, List<AnalyzedNode> inputs, List<ColumnReference> outputs)
            implements AnalyzedNode {}

    /** One use of a node that may have several uses, such as a WITH query, with symbols of its own. */
    record Reference(AnalyzedNode target, List<ColumnReference> outputs) implements AnalyzedNode {}

    /**
     * The query of a view that reads what the user cannot. No error may reveal a row that it drops.
     *
     * @param timeZone if not null, all of {@code input} is evaluated in this zone and in {@link #LOCALE}, instead of the session's
     */
    record SecureView(AnalyzedNode input, @Nullable String timeZone) implements AnalyzedNode {
        public static final String LOCALE = "en-US";

        @Override
        public List<ColumnReference> outputs() {
            return input.outputs();
        }
    }

    /** A node whose uses all see the same rows, even if it is not deterministic. */
    record EvaluatedOnce(AnalyzedNode input) implements AnalyzedNode {
        @Override
        public List<ColumnReference> outputs() {
            return input.outputs();
        }
    }

    private static List<ColumnReference> concatenate(List<ColumnReference> first, List<ColumnReference> second) {
        return ImmutableList.<ColumnReference>builder()
                .addAll(first)
                .addAll(second)
                .build();
    }
}
