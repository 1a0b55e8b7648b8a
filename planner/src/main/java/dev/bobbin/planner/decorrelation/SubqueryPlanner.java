package dev.bobbin.planner.decorrelation;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Comparison;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SortLimitNode;
import dev.bobbin.planner.logical.UniqueKeys;
import dev.bobbin.planner.rewrite.ColumnPruner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces a sub-query expression by a join that adds columns to the outer node, and keeps each of its rows once. */
public final class SubqueryPlanner {
    /** The outer node after the join, and the sub-query's value in terms of its columns. */
    public record Planned(LogicalNode node, Expression value) {}

    private final ColumnAllocator allocator;
    private final Decorrelator decorrelator;

    /** @param precedesSubquery whether a later sub-query of the clause can drop the rows for which this one fails */
    public SubqueryPlanner(ColumnAllocator allocator, boolean precedesSubquery) {
        this.allocator = allocator;
        this.decorrelator = new Decorrelator(allocator, precedesSubquery);
    }

    public Planned planScalar(LogicalNode outer, LogicalRelation subquery) {
        LogicalNode query = ColumnPruner.prune(subquery).node();
        ColumnReference column = subquery.columns().getFirst();
        if (LogicalNodes.hasExactlyOneRow(query)) {
            return new Planned(decorrelator.joinLateral(outer, query), column);
        }
        if (UniqueKeys.isUnique(query, new BitSet())) {
            return new Planned(decorrelator.decorrelate(new JoinNode(JoinKind.LEFT, outer, query, List.of())), column);
        }
        Aggregation value = createAggregation(AggregateNames.ANY_VALUE, column.type(), column);
        Aggregation rowCount = createAggregation(AggregateNames.COUNT, SimpleType.BIGINT);
        Expression failure = new Call(
                Operators.FAIL,
                List.of(
                        createTextLiteral(StandardErrorCode.SUBQUERY_MULTIPLE_ROWS.name()),
                        createTextLiteral("Scalar sub-query has returned multiple rows")),
                column.type());
        // The check ends up above the join if the sub-query is correlated, so a group that no outer row reads cannot
        // fail.
        ComputeBuilder check =
                new ComputeBuilder(allocator, new AggregateNode(query, List.of(), List.of(value, rowCount)));
        ColumnReference checked = check.add(Calls.choose(
                Calls.compare(Operators.GREATER_THAN, rowCount.output(), Calls.bigint(1)), failure, value.output()));
        return new Planned(decorrelator.joinLateral(outer, check.build()), checked);
    }

    public Planned planExists(LogicalNode outer, LogicalNode subquery) {
        LogicalNode query = ColumnPruner.prune(subquery, new BitSet());
        if (LogicalNodes.hasExactlyOneRow(query)) {
            return new Planned(outer, Expression.TRUE);
        }
        if (query instanceof SortLimitNode limit && limit.offset() == 0 && limit.count() > 0) {
            return planExists(outer, limit.input());
        }
        if (query instanceof AggregateNode aggregate) {
            return planExists(outer, aggregate.input());
        }
        boolean correlated = LogicalNodes.getReferencedIds(query).intersects(outer.getOutputIds());
        return planMark(outer, correlated ? query : new SortLimitNode(query, List.of(), 0, 1), List.of(), null);
    }

    /** Plans whether {@code value comparison row}, or its negation if {@code negated}, holds for any row of {@code subquery}. */
    public Planned planAny(
            LogicalNode outer, Expression value, Comparison comparison, boolean negated, LogicalRelation subquery) {
        if (comparison == Comparison.NOT_EQUAL && value.type() instanceof VarcharType) {
            // The bounds serve only to find an unequal value, so they must not count as a use of the text's order.
            ComputeBuilder rows = new ComputeBuilder(allocator, subquery.node());
            ColumnReference bytes = rows.add(encodeText(subquery.columns().getFirst()));
            return planAny(
                    outer, encodeText(value), comparison, negated, new LogicalRelation(rows.build(), List.of(bytes)));
        }
        ComputeBuilder compute = new ComputeBuilder(allocator, outer);
        ColumnReference operand = compute.add(value);
        LogicalRelation pruned = ColumnPruner.prune(subquery);
        boolean isEquality = comparison == Comparison.EQUAL && !negated;
        UnaryOperator<Expression> test = row -> {
            Expression compared = Calls.compare(comparison.getOperator(), operand, row);
            return negated ? Calls.not(compared) : compared;
        };
        if ((ExpressionProperties.isNested(operand.type()) && !(isEquality && isFlatRow(operand.type())))
                // The maximum of numbers can be NaN, which bounds nothing.
                || (!isEquality && (!Types.isOrderable(operand.type()) || operand.type() == SimpleType.NUMBER))) {
            return planAnyByExists(compute.build(), operand, test, Reproducibility.makeCopyable(pruned));
        }
        if (!isEquality) {
            boolean holdsForNan =
                    Types.isFloatingPoint(operand.type()) && negated != (comparison == Comparison.NOT_EQUAL);
            return planAnyByBounds(compute.build(), operand, test, holdsForNan, pruned);
        }
        Equality equality = new Equality(operand, pruned.columns().getFirst(), false);
        return planMark(compute.build(), pruned.node(), List.of(), equality);
    }

    /**
     * The general form: true if a comparison is true, else null if one is null, which needs a null somewhere in one of its
     * arguments. The two sides are tested apart, so that only rows with a null are compared with all others.
     */
    private Planned planAnyByExists(
            LogicalNode outer, Expression operand, UnaryOperator<Expression> rowTest, LogicalRelation subquery) {
        // All three copies must read the same shared relations.
        if (SharedCorrelation.isNeeded(outer, subquery.node())) {
            SharedCorrelation shared = new SharedCorrelation(outer, subquery.node(), allocator);
            return planAnyByExists(
                    shared.getOuter(), operand, rowTest, subquery.withNode(shared.rewrite(subquery.node())));
        }
        Function<LogicalRelation, Expression> test =
                query -> rowTest.apply(query.columns().getFirst());
        LogicalRelation first = LogicalNodes.copy(subquery, allocator);
        LogicalRelation second = LogicalNodes.copy(subquery, allocator);
        Planned anyTrue = planMark(outer, subquery.node(), List.of(test.apply(subquery)), null);
        Planned nullInSubquery = planMark(
                anyTrue.node(),
                first.node(),
                List.of(mayContainNull(first.columns().getFirst()), Calls.isNull(test.apply(first))),
                null);
        Expression complete = Calls.not(mayContainNull(second.columns().getFirst()));
        // As a hash key, the equality lets an operand without nulls skip all rows.
        Planned nullInOperand = planMark(
                nullInSubquery.node(),
                second.node(),
                List.of(
                        complete,
                        Calls.compare(Operators.EQUAL, mayContainNull(operand), complete),
                        Calls.isNull(test.apply(second))),
                null);
        return new Planned(
                nullInOperand.node(),
                orUnknown(anyTrue.value(), Calls.or(List.of(nullInSubquery.value(), nullInOperand.value()))));
    }

    private static Expression encodeText(Expression text) {
        return new Call("to_utf8", List.of(text), SimpleType.VARBINARY);
    }

    /** A value with a NaN does not equal itself, which hides its nulls. */
    private static Expression mayContainNull(Expression value) {
        return Calls.not(Calls.coalesce(Calls.compare(Operators.EQUAL, value, value), Expression.FALSE));
    }

    /** {@code holdsForNan} is whether {@code rowTest} is true for a NaN, which the minimum and the maximum skip. */
    private Planned planAnyByBounds(
            LogicalNode outer,
            Expression operand,
            UnaryOperator<Expression> rowTest,
            boolean holdsForNan,
            LogicalRelation subquery) {
        ColumnReference column = subquery.columns().getFirst();
        Aggregation minimum = createAggregation(AggregateNames.MIN, column.type(), column);
        Aggregation maximum = createAggregation(AggregateNames.MAX, column.type(), column);
        Aggregation valueCount = createAggregation(AggregateNames.COUNT, SimpleType.BIGINT, column);
        Aggregation rowCount = createAggregation(AggregateNames.COUNT, SimpleType.BIGINT);
        List<Aggregation> aggregations = new ArrayList<>(List.of(minimum, maximum, valueCount, rowCount));
        List<Expression> tests =
                new ArrayList<>(List.of(rowTest.apply(minimum.output()), rowTest.apply(maximum.output())));
        ComputeBuilder rows = new ComputeBuilder(allocator, subquery.node());
        if (holdsForNan) {
            ColumnReference isNan =
                    rows.add(new Call("is_nan", List.of(Calls.cast(column, SimpleType.DOUBLE)), SimpleType.BOOLEAN));
            Aggregation nanCount = createAggregation(AggregateNames.COUNT_IF, SimpleType.BIGINT, isNan);
            aggregations.add(nanCount);
            tests.add(Calls.and(
                    Calls.compare(Operators.GREATER_THAN, nanCount.output(), Calls.bigint(0)),
                    Calls.not(Calls.isNull(operand))));
        }
        LogicalNode bounds = new AggregateNode(rows.build(), List.of(), aggregations);
        Expression test = Calls.or(tests);
        return new Planned(
                decorrelator.joinLateral(outer, bounds),
                Calls.and(
                        Calls.compare(Operators.GREATER_THAN, rowCount.output(), Calls.bigint(0)),
                        orUnknown(test, Calls.compare(Operators.LESS_THAN, valueCount.output(), rowCount.output()))));
    }

    private Planned planMark(
            LogicalNode outer, LogicalNode query, List<Expression> conjuncts, @Nullable Equality comparison) {
        JoinNode.Mark mark = new JoinNode.Mark(allocator.allocate(SimpleType.BOOLEAN), comparison);
        return new Planned(
                decorrelator.decorrelate(new JoinNode(JoinKind.MARK, outer, query, conjuncts, mark)), mark.output());
    }

    /** Returns {@code test}, with null for false where {@code unknown} is true. */
    private static Expression orUnknown(Expression test, Expression unknown) {
        return Calls.or(List.of(test, Calls.and(unknown, Calls.nullOf(SimpleType.BOOLEAN))));
    }

    private Aggregation createAggregation(String name, Type resultType, ColumnReference... arguments) {
        return new Aggregation(allocator.allocate(resultType), name, List.of(arguments));
    }

    /** Returns whether a null-aware join finds the null comparisons of {@code type} by hashing its fields. */
    private static boolean isFlatRow(Type type) {
        return type instanceof RowType row
                && row.fields().size() <= JoinType.MAX_NULL_AWARE_FIELD_COUNT
                && row.getFieldTypes().stream().noneMatch(ExpressionProperties::isNested);
    }

    private static Literal createTextLiteral(String text) {
        return new Literal(VarcharType.VARCHAR, Value.of(text));
    }
}
