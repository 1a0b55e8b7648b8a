package dev.bobbin.planner.rewrite;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.Speculation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Rewrites the joins that have no key to partition by, and whose inputs are too large to broadcast, as equality joins.
 * Such a join would otherwise run as one morsel. The rewrites read an input several times.
 */
public final class PartitionableJoins {
    private static final int MAX_DISJUNCT_COUNT = 4;

    /** Each rewrite multiplies the plan below it, so nested ones must stop. */
    private static final int MAX_COPIED_NODE_COUNT = 100;

    /** One morsel joins fewer rows sooner than two divided joins do. */
    private static final double MIN_DIVIDED_ROW_COUNT = 500_000;

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final Predicate<LogicalNode> replacesNextJoin;

    /** @param replacesNextJoin selects the nodes for which a later pass replaces the first join below */
    public PartitionableJoins(ColumnAllocator allocator, Estimator estimator, Predicate<LogicalNode> replacesNextJoin) {
        this.replacesNextJoin = replacesNextJoin;
        this.allocator = allocator;
        this.estimator = estimator;
    }

    public LogicalNode rewrite(LogicalNode root) {
        return rewrite(root, false);
    }

    private LogicalNode rewrite(LogicalNode node, boolean keepsNextJoin) {
        boolean keepsJoinBelow = !(node instanceof JoinNode) && (keepsNextJoin || replacesNextJoin.test(node));
        LogicalNode rewritten = node.rewriteInputs(input -> rewrite(input, keepsJoinBelow));
        return rewritten instanceof JoinNode join && !keepsNextJoin ? rewriteJoin(join) : rewritten;
    }

    private LogicalNode rewriteJoin(JoinNode join) {
        if (!join.getEqualities().isEmpty()
                || LogicalNodes.countNodes(join) > MAX_COPIED_NODE_COUNT
                || !Reproducibility.canCopy(join.right())) {
            return join;
        }
        if (estimator.canBroadcast(join.right())) {
            return separateUnmatchedRows(join);
        }
        JoinNode.Mark mark = join.mark();
        if (mark != null && mark.comparison() != null) {

            if (!join.conjuncts().isEmpty()) {
                return join;
            }
            // The only nested type of a null-aware join is a row of scalars.
            return mark.comparison().left().type() instanceof RowType
                    ? new NullPatternJoins(allocator, estimator, join, mark.comparison()).computeMark(mark.output())
                    : separateNulls(join, mark.output(), mark.comparison());
        }
        List<List<Expression>> alternatives = listAlternatives(join);
        if (alternatives.isEmpty()) {
            return separateUnmatchedRows(join);
        }
        if (join.kind() == JoinKind.INNER && estimator.canBroadcast(join.left())) {
            return join;
        }
        if (!join.kind().hasRightColumns()) {
            return markAlternatives(join, alternatives);
        }
        return Reproducibility.canCopy(join.left()) ? uniteAlternatives(join, alternatives) : join;
    }

    /**
     * Rewrites an outer join that preserves its smaller input, which can then be replicated. The rows of that input without a
     * match are those whose values in the condition's columns do not occur in a second, inner join.
     */
    private LogicalNode separateUnmatchedRows(JoinNode join) {
        boolean leftIsSmaller = estimator.estimateRowCount(join.left()) < estimator.estimateRowCount(join.right());
        LogicalNode smaller = leftIsSmaller ? join.left() : join.right();
        LogicalNode larger = leftIsSmaller ? join.right() : join.left();
        boolean preservesSmaller = join.kind() == JoinKind.FULL
                || (join.kind() == JoinKind.LEFT
                        && leftIsSmaller
                        && estimator.canBroadcast(smaller)
                        && !estimator.canBroadcast(larger));
        if (!preservesSmaller || estimator.estimateRowCount(larger) < MIN_DIVIDED_ROW_COUNT) {
            return join;
        }
        List<ColumnReference> columns = Columns.retain(smaller.getOutputs(), Columns.getIds(join.conjuncts()));
        ComputeBuilder keyed = new ComputeBuilder(allocator, smaller);
        List<ColumnReference> keys = join.findSpatialCondition().isPresent()
                ? keyed.addAll(columns.stream()
                        .map(PartitionableJoins::createCompactKey)
                        .toList())
                : columns;
        if (keys.isEmpty()
                || !keys.stream()
                        .allMatch(key ->
                                ExpressionProperties.hasExactEquality(key.type()) && Types.isComparable(key.type()))
                || !Reproducibility.canCopy(join)) {
            return join;
        }
        LogicalRelation matchedKeys = LogicalNodes.copy(
                new LogicalRelation(
                        new AggregateNode(
                                Speculation.UNCHECKED.markNode(
                                        new JoinNode(JoinKind.INNER, larger, keyed.build(), join.conjuncts())),
                                keys,
                                List.of()),
                        keys),
                allocator);
        JoinNode unmatched = new JoinNode(
                JoinKind.ANTI,
                keyed.build(),
                matchedKeys.node(),
                Streams.zip(
                                keys.stream(),
                                matchedKeys.columns().stream(),
                                (key, matched) -> Calls.compare(Operators.NOT_DISTINCT, key, matched))
                        .toList());
        JoinNode others = new JoinNode(
                join.kind() == JoinKind.FULL ? JoinKind.LEFT : JoinKind.INNER, larger, smaller, join.conjuncts());
        return new SetOperationPlanner(allocator).uniteCopies(List.of(others, unmatched), join.getOutputs());
    }

    /** Returns a short key with exact equality for a coordinate, or for the text or bytes of a geometry, which may have megabytes. */
    private static Expression createCompactKey(Expression value) {
        return switch (value.type()) {
            case SimpleType.DOUBLE -> callBinaryFunction("to_ieee754_64", value);
            case SimpleType.VARBINARY -> callBinaryFunction("sha256", value);
            case VarcharType _ -> createCompactKey(callBinaryFunction("to_utf8", value));
            case SimpleType.GEOMETRY -> createCompactKey(callBinaryFunction("st_asewkb", value));
            default -> value;
        };
    }

    private static Expression callBinaryFunction(String name, Expression argument) {
        return new Expression.Call(name, List.of(argument), SimpleType.VARBINARY);
    }

    /** Computes {@code x IN (query)} from a plain mark, and from whether the query has any row and any null. */
    private LogicalNode separateNulls(JoinNode join, ColumnReference output, Equality comparison) {
        ComputeBuilder values = new ComputeBuilder(allocator, join.right());
        List<Aggregation> counters = List.of(
                new Aggregation(allocator.allocate(SimpleType.BIGINT), AggregateNames.COUNT, List.of()),
                new Aggregation(
                        allocator.allocate(SimpleType.BIGINT),
                        AggregateNames.COUNT,
                        List.of(values.add(comparison.right()))));
        AggregateNode counting = new AggregateNode(values.build(), List.of(), counters);
        LogicalRelation counts = LogicalNodes.copy(new LogicalRelation(counting, counting.getOutputs()), allocator);
        ColumnReference rowCount = counts.columns().getFirst();
        Expression unknown = Calls.and(
                Calls.compare(Operators.GREATER_THAN, rowCount, Calls.bigint(0)),
                Calls.or(List.of(
                        Calls.isNull(comparison.left()),
                        Calls.compare(Operators.LESS_THAN, counts.columns().getLast(), rowCount))),
                Calls.nullOf(SimpleType.BOOLEAN));
        JoinNode.Mark matched = new JoinNode.Mark(allocator.allocate(SimpleType.BOOLEAN), null);
        JoinNode marked =
                new JoinNode(JoinKind.MARK, join.left(), join.right(), List.of(comparison.toExpression()), matched);
        return new ComputeNode(
                new JoinNode(JoinKind.INNER, marked, counts.node(), List.of()),
                List.of(new Assignment(output, Calls.or(List.of(matched.output(), unknown)))));
    }

    /** Returns conditions with a hash key each, of which a pair that matches satisfies exactly one, or none if there are none. */
    private static List<List<Expression>> listAlternatives(JoinNode join) {
        if (!join.conjuncts().stream().allMatch(CallProperties::isDeterministic)) {
            return List.of();
        }
        for (Expression conjunct : join.conjuncts()) {
            List<Expression> disjuncts = Calls.splitDisjuncts(conjunct);
            if (disjuncts.size() > MAX_DISJUNCT_COUNT
                    || CallProperties.needsGuard(conjunct)
                    || disjuncts.stream()
                            .anyMatch(disjunct -> join.withConjuncts(Expressions.splitConjuncts(disjunct))
                                    .getEqualities()
                                    .isEmpty())) {
                continue;
            }
            List<Expression> others = new ArrayList<>(join.conjuncts());
            others.remove(conjunct);
            List<List<Expression>> alternatives = new ArrayList<>();
            for (Expression disjunct : disjuncts) {
                alternatives.add(Columns.concat(Expressions.splitConjuncts(disjunct), others));
                others.add(Calls.not(Calls.coalesce(disjunct, Expression.FALSE)));
            }
            return alternatives;
        }
        return List.of();
    }

    /** Rewrites a semi, anti or mark join as one mark join for each alternative. */
    private LogicalNode markAlternatives(JoinNode join, List<List<Expression>> alternatives) {
        LogicalNode marked = join.left();
        List<Expression> marks = new ArrayList<>();
        for (List<Expression> condition : alternatives) {
            JoinNode.Mark mark = new JoinNode.Mark(allocator.allocate(SimpleType.BOOLEAN), null);
            marked = new JoinNode(JoinKind.MARK, marked, join.right(), condition, mark).withCopyOfRight(allocator);
            marks.add(mark.output());
        }
        Expression matched = Calls.or(marks);
        return join.mark() != null
                ? new ComputeNode(marked, List.of(new Assignment(join.mark().output(), matched)))
                : new FilterNode(
                        marked,
                        join.kind() == JoinKind.SEMI
                                ? List.of(matched)
                                : marks.stream().map(Calls::not).toList());
    }

    /** Rewrites an inner or outer join as the union of an inner join for each alternative, and of the rows without a match. */
    private LogicalNode uniteAlternatives(JoinNode join, List<List<Expression>> alternatives) {
        List<LogicalNode> branches = new ArrayList<>();
        alternatives.forEach(
                condition -> branches.add(new JoinNode(JoinKind.INNER, join.left(), join.right(), condition)));
        if (join.kind() != JoinKind.INNER) {
            branches.add(
                    markAlternatives(new JoinNode(JoinKind.ANTI, join.left(), join.right(), List.of()), alternatives));
        }
        if (join.kind() == JoinKind.FULL) {
            branches.add(
                    markAlternatives(new JoinNode(JoinKind.ANTI, join.right(), join.left(), List.of()), alternatives));
        }
        return new SetOperationPlanner(allocator).uniteCopies(branches, join.getOutputs());
    }
}
