package dev.bobbin.planner.rewrite;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.expression.BooleanSimplifier;
import dev.bobbin.planner.expression.ExpressionSimplifier;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SingleInputNode;
import dev.bobbin.planner.logical.SortLimitNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Moves each conjunct to the lowest node that can evaluate it, and removes the nodes that cannot return a row.
 *
 * <p>A conjunct that can fail moves below joins too, since a later pass defers its errors. A non-deterministic one does not move.
 */
public final class PredicatePushdown {
    /** Inlining definitions into a conjunct may add this many nodes, which prevents exponential growth. */
    private static final int MAX_INLINED_NODE_COUNT = 200;

    /** Each computation that a conjunct passes simplifies it again, so a long chain of them must not make it deeper than this. */
    private static final int MAX_INLINED_DEPTH = 24;

    /** A predicate from a join's right side revisits the left side. Unbounded, nested revisits could take exponential time. */
    private static final int MAX_REVISIT_COUNT = 200;

    private final ColumnAllocator allocator;
    private final ExpressionSimplifier simplifier;
    private final boolean transitive;
    private int revisitCount;

    /** @param transitive whether to add implied predicates, such as those on a join key for the other side */
    public PredicatePushdown(ColumnAllocator allocator, ExpressionSimplifier simplifier, boolean transitive) {
        this.allocator = allocator;
        this.simplifier = simplifier;
        this.transitive = transitive;
    }

    public LogicalNode rewrite(LogicalNode root) {
        return push(root, List.of());
    }

    private LogicalNode push(LogicalNode node, List<Expression> predicates) {
        ThreadControl.yieldIfNeeded();
        List<Expression> conjuncts = predicates.stream()
                .flatMap(
                        predicate -> Expressions.splitConjuncts(BooleanSimplifier.treatNullAsFalse(predicate)).stream())
                .distinct()
                .toList();
        if (conjuncts.stream().anyMatch(Literal.class::isInstance)) {
            return ValuesNode.createEmpty(node);
        }
        return switch (node) {
            case ScanNode _, SharedNode _ -> FilterNode.create(node, conjuncts);
            case ValuesNode values -> filterValues(values, conjuncts);
            case FilterNode filter -> {
                List<Expression> implied = filter.conjuncts().stream()
                        .filter(_ -> transitive)
                        .flatMap(conjunct -> ImpliedPredicates.listFieldMemberships(conjunct).stream())
                        .map(simplifier::simplify)
                        .toList();
                Partition own =
                        Partition.of(Columns.concat(implied, filter.conjuncts()), CallProperties::isDeterministic);
                yield addFilter(push(filter.input(), Columns.concat(own.accepted(), conjuncts)), own.rejected());
            }
            case ComputeNode compute -> pushThroughCompute(compute, conjuncts);
            case AggregateNode aggregate
            when aggregate.keys().isEmpty() -> addFilter(aggregate.withInput(rewrite(aggregate.input())), conjuncts);
            case AggregateNode aggregate -> pushThroughGrouping(aggregate, conjuncts, aggregate.keys());
            case WindowNode window -> pushThroughGrouping(window, conjuncts, window.partitionKeys());
            case ExpandNode expand ->
                pushThrough(expand, conjuncts, expand.input().getOutputIds());
            case UnnestNode unnest ->
                pushThrough(unnest, conjuncts, unnest.input().getOutputIds());
            case SortLimitNode limit ->
                pushThrough(limit, conjuncts, limit.dropsRows() ? new BitSet() : limit.getOutputIds());
            case MaterializeNode saved -> pushThrough(saved, Partition.of(conjuncts, _ -> false));
            case BarrierNode barrier -> pushThrough(barrier, Partition.of(conjuncts, barrier::admits));
            case UnionNode union -> pushThroughUnion(union, conjuncts);
            case JoinNode join -> pushIntoJoin(join, conjuncts);
        };
    }

    private LogicalNode pushThrough(SingleInputNode node, List<Expression> conjuncts, BitSet passingIds) {
        return pushThrough(
                node,
                Partition.of(conjuncts, conjunct -> canMoveTo(conjunct, passingIds))
                        .retainFailingConjuncts());
    }

    /** Moves only the conjuncts that keep or drop whole groups of {@code keys}. */
    private LogicalNode pushThroughGrouping(
            SingleInputNode node, List<Expression> conjuncts, List<ColumnReference> keys) {
        BitSet keyIds = Columns.getIds(keys);
        return pushThrough(
                node,
                Partition.of(
                                conjuncts,
                                conjunct ->
                                        canMoveTo(conjunct, keyIds) && ExpressionProperties.isConstantInGroup(conjunct))
                        .retainFailingConjuncts());
    }

    private LogicalNode pushThrough(SingleInputNode node, Partition partition) {
        LogicalNode input = push(node.input(), partition.accepted());
        return ValuesNode.isEmpty(input)
                ? ValuesNode.createEmpty(node)
                : addFilter(node.withInput(input), partition.rejected());
    }

    private LogicalNode pushThroughCompute(ComputeNode compute, List<Expression> conjuncts) {
        List<Expression> pushed = new ArrayList<>();
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Expression inlined = simplifier.substitute(conjunct, compute::getDefinition);
            if (CallProperties.isDeterministic(inlined)
                    && !ExpressionProperties.readsFailingColumnInTry(conjunct, compute::getDefinition)
                    && (remaining.isEmpty() || ExpressionProperties.isMovable(inlined))
                    && ExpressionProperties.getDepth(inlined)
                            <= Math.max(MAX_INLINED_DEPTH, ExpressionProperties.getDepth(conjunct))
                    && ExpressionProperties.countNodes(inlined)
                            <= ExpressionProperties.countNodes(conjunct) + MAX_INLINED_NODE_COUNT) {
                pushed.add(inlined);
            } else {
                remaining.add(conjunct);
            }
        }
        return addFilter(addComputation(push(compute.input(), pushed), compute.assignments()), remaining);
    }

    /** Evaluates {@code assignments} now if the input consists of literals. */
    private LogicalNode addComputation(LogicalNode input, List<Assignment> assignments) {
        LogicalNode node = ComputeNode.create(input, assignments);
        if (!(input instanceof ValuesNode values) || !isLiteral(values) || !LogicalNodes.isDeterministic(node)) {
            return node;
        }
        List<List<Expression>> rows = values.rows().stream()
                .map(row -> Columns.<Expression>concat(
                        row,
                        assignments.stream()
                                .map(assignment -> evaluateExpression(assignment.expression(), values, row))
                                .toList()))
                .toList();
        ValuesNode computed = new ValuesNode(node.getOutputs(), rows);
        return isLiteral(computed) ? computed : node;
    }

    private LogicalNode filterValues(ValuesNode values, List<Expression> conjuncts) {
        if (conjuncts.isEmpty() || !isLiteral(values)) {
            return addFilter(values, conjuncts);
        }
        Expression predicate = Expressions.combineConjuncts(conjuncts);
        List<List<Expression>> rows = new ArrayList<>();
        for (List<Expression> row : values.rows()) {
            Expression result = evaluateExpression(predicate, values, row);
            if (!(result instanceof Literal)) {
                return addFilter(values, conjuncts);
            }
            if (result.equals(Expression.TRUE)) {
                rows.add(row);
            }
        }
        return new ValuesNode(values.outputs(), rows);
    }

    private Expression evaluateExpression(Expression expression, ValuesNode values, List<Expression> row) {
        return simplifier.substitute(
                expression, column -> row.get(values.outputs().indexOf(column)));
    }

    private static boolean isLiteral(ValuesNode values) {
        return values.rows().stream().flatMap(List::stream).allMatch(Literal.class::isInstance);
    }

    private LogicalNode pushThroughUnion(UnionNode union, List<Expression> conjuncts) {
        List<LogicalRelation> branches = union.branches().stream()
                .map(branch -> branch.withNode(push(
                        branch.node(),
                        Columns.replaceAll(
                                conjuncts,
                                column -> branch.columns().get(union.outputs().indexOf(column))))))
                .filter(branch -> !ValuesNode.isEmpty(branch.node()))
                .toList();
        return branches.isEmpty() ? ValuesNode.createEmpty(union) : new UnionNode(branches, union.outputs());
    }

    private LogicalNode pushIntoJoin(JoinNode join, List<Expression> conjuncts) {
        Optional<LogicalNode> converted = FilteringJoins.convert(join, conjuncts, allocator);
        if (converted.isPresent()) {
            return rewrite(converted.get());
        }
        JoinKind kind = join.kind();
        List<Expression> above = kind == JoinKind.INNER ? List.of() : conjuncts;
        List<Expression> condition =
                kind == JoinKind.INNER ? Columns.concat(join.conjuncts(), conjuncts) : join.conjuncts();
        List<Expression> toLeft = new ArrayList<>();
        List<Expression> toRight = new ArrayList<>();
        if (kind != JoinKind.FULL) {
            BitSet leftIds = join.left().getOutputIds();
            above = extractConjuncts(above, leftIds, toLeft);
            if (kind.requiresMatch()) {
                condition = extractConjuncts(condition, leftIds, toLeft);
            }
            condition = extractConjuncts(condition, join.right().getOutputIds(), toRight);
            if (kind != JoinKind.INNER) {
                toRight.replaceAll(Speculation.SPECULATIVE::markExpression);
            }
        }
        JoinNode rewritten = join.withConjuncts(condition.stream().distinct().toList());
        LogicalNode left = push(join.left(), toLeft);
        List<Equality> equalities = transitive && kind != JoinKind.FULL ? rewritten.getEqualities() : List.of();
        toRight.addAll(ImpliedPredicates.transfer(left, equalities));
        LogicalNode right = push(join.right(), toRight);
        if (kind.requiresMatch()) {
            left = transferToLeft(left, right, equalities);
        }
        return addFilter(FilteringJoins.removeIfTrivial(rewritten.withSides(left, right)), above);
    }

    private LogicalNode transferToLeft(LogicalNode left, LogicalNode right, List<Equality> equalities) {
        List<Expression> transferred = new ArrayList<>(ImpliedPredicates.transfer(
                right, equalities.stream().map(Equality::swap).toList()));
        transferred.removeAll(ImpliedPredicates.transfer(
                left,
                equalities.stream()
                        .map(key -> new Equality(key.left(), key.left(), false))
                        .toList()));
        return transferred.isEmpty() || revisitCount++ >= MAX_REVISIT_COUNT ? left : push(left, transferred);
    }

    /** Adds to {@code pushed} what an input with the columns {@code ids} can evaluate, and returns what must remain. */
    private static List<Expression> extractConjuncts(List<Expression> conjuncts, BitSet ids, List<Expression> pushed) {
        Partition partition = Partition.of(
                conjuncts, conjunct -> Columns.readsOnly(conjunct, ids) && ExpressionProperties.isMovable(conjunct));
        pushed.addAll(partition.accepted());
        partition.rejected().forEach(conjunct -> pushed.add(ImpliedPredicates.restrict(conjunct, ids)));
        return partition.rejected();
    }

    private static boolean canMoveTo(Expression conjunct, BitSet ids) {
        return Columns.readsAny(conjunct, ids)
                && Columns.readsOnly(conjunct, ids)
                && ExpressionProperties.isMovable(conjunct);
    }

    private static LogicalNode addFilter(LogicalNode input, List<Expression> conjuncts) {
        return ValuesNode.isEmpty(input) ? input : FilterNode.create(input, conjuncts);
    }

    private record Partition(List<Expression> accepted, List<Expression> rejected) {
        static Partition of(List<Expression> conjuncts, Predicate<Expression> test) {
            Partition partition = new Partition(new ArrayList<>(), new ArrayList<>());
            conjuncts.forEach(
                    conjunct -> (test.test(conjunct) ? partition.accepted : partition.rejected).add(conjunct));
            return partition;
        }

        /** Rejects the conjuncts that can fail, and accepts in their place copies that keep the failing rows. */
        Partition retainFailingConjuncts() {
            return new Partition(
                    accepted.stream().map(Calls::acceptFailingRows).toList(),
                    Columns.concat(
                            accepted.stream()
                                    .filter(CallProperties::canRejectValues)
                                    .toList(),
                            rejected));
        }
    }
}
