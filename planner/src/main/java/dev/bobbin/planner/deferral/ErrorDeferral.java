package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.expression.Evaluator;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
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
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * The last logical pass, which lets all others move a condition without regard to its errors. Where a row can still be dropped
 * above, a failing condition keeps it, and the error is raised only if the row remains. See journal/deferred-errors.md.
 */
public final class ErrorDeferral {
    private static final double MAX_REEVALUATION_FACTOR = 2;

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final Evaluator evaluator;
    private final BiPredicate<PrefixJoin, Integer> isCheaper;
    private final IdentityHashMap<JoinNode, NearestRows> nearestRowsByJoin = new IdentityHashMap<>();

    /** Those of the node that {@link #rewrite} enters next. */
    private TestedColumns testedColumns = TestedColumns.NONE;

    /** Whether the operators above the node that {@link #rewrite} enters next may read only some of its rows. */
    private boolean mayStopEarly;

    /** @param forcesPrefixJoins whether inputs of any size get a {@link PrefixJoin} */
    public ErrorDeferral(
            ColumnAllocator allocator, Estimator estimator, Evaluator evaluator, boolean forcesPrefixJoins) {
        this.isCheaper = (prefix, callCount) -> forcesPrefixJoins || prefix.isCheaperThanPairs(estimator, callCount);
        this.allocator = allocator;
        this.estimator = estimator;
        this.evaluator = evaluator;
    }

    public LogicalNode rewrite(LogicalNode root) {
        PendingRows rows = rewrite(InRangeCalls.markCalls(root, allocator, evaluator), DeferralScope.NONE);
        return Speculation.removeMarks(new ErrorSearches(allocator).replaceMaterializations(rows.node()));
    }

    /** Returns whether {@code node} needs no pairs of the first join below it, so that earlier passes should leave both as they are. */
    public boolean readsPrefixJoin(LogicalNode node) {
        return switch (node) {
            case AggregateNode aggregate ->
                RunningAggregation.find(aggregate, isCheaper, allocator).isPresent();
            case FilterNode filter -> NearestRows.find(filter, isCheaper).isPresent();
            default -> false;
        };
    }

    private PendingRows rewrite(LogicalNode node, DeferralScope scope) {
        ThreadControl.yieldIfNeeded();
        TestedColumns enclosing = testedColumns;
        TestedColumns testedOutputs = enclosing.restrictToScope(scope);
        testedColumns = testedOutputs.enterNode(node);
        boolean readerMayStopEarly = mayStopEarly;
        mayStopEarly = maySkipInputRows(node, readerMayStopEarly);
        PendingRows rows = switch (node) {
            case ScanNode _, SharedNode _, ValuesNode _ -> new PendingRows(node);
            case FilterNode filter -> {
                NearestRows.find(filter, isCheaper)
                        .ifPresent(found -> nearestRowsByJoin.put(found.getKey(), found.getValue()));
                PendingRows input = rewrite(filter.input(), DeferralScope.ALL);
                yield input.applyCondition(
                        filter.conjuncts(), scope, conjuncts -> FilterNode.create(input.node(), conjuncts));
            }
            case ComputeNode compute -> rewriteCompute(compute, scope);
            case BarrierNode _, MaterializeNode _ -> passRows((SingleInputNode) node, DeferralScope.NONE);
            case SortLimitNode limit -> passRows(limit, limit.dropsRows() ? DeferralScope.NONE : scope);
            case ExpandNode expand -> rewriteExpand(expand, scope);
            case UnnestNode unnest -> rewriteUnnest(unnest, scope);
            case AggregateNode aggregate -> rewriteAggregate(aggregate, scope);
            case WindowNode window ->
                rewriteGroups(
                        window,
                        rewrite(window.input(), scope.enterBlock()),
                        (input, added) -> new WindowNode(
                                input,
                                window.partitionKeys(),
                                window.orderKeys(),
                                Columns.concat(
                                        window.functions(),
                                        Lists.transform(added, WindowInvocation::createOverPartition))));
            case UnionNode union -> rewriteUnion(union, scope);
            case JoinNode join ->
                Optional.ofNullable(nearestRowsByJoin.remove(join))
                        .flatMap(nearest -> rewritePrefixJoin(
                                nearest.prefix(), scope, (left, right) -> nearest.joinInputs(left, right, allocator)))
                        .orElseGet(() -> rewriteJoin(join, scope, testedOutputs, readerMayStopEarly));
        };
        testedColumns = enclosing;
        mayStopEarly = readerMayStopEarly;
        return rows.raiseErrors(scope, readerMayStopEarly);
    }

    /** A join can skip rows by a runtime filter, after a first match, or if its other input is empty. */
    private static boolean maySkipInputRows(LogicalNode node, boolean readerMayStopEarly) {
        return switch (node) {
            case SortLimitNode limit -> limit.keys().isEmpty();
            case AggregateNode aggregate ->
                readerMayStopEarly && !aggregate.keys().isEmpty();
            case FilterNode _, ComputeNode _, ExpandNode _, UnnestNode _, WindowNode _, UnionNode _, BarrierNode _ ->
                readerMayStopEarly;
            default -> true;
        };
    }

    private PendingRows passRows(SingleInputNode node, DeferralScope scope) {
        PendingRows input = rewrite(node.input(), scope);
        return input.withNode(node.withInput(input.node()));
    }

    /** A failing operand with which several definitions start is computed first, so that they share its value and its error. */
    private PendingRows rewriteCompute(ComputeNode compute, DeferralScope scope) {
        Predicate<Expression> isDeferred = value -> scope.enterBlock().includes(Speculation.of(value));
        Map<Expression, Assignment> operands = new LinkedHashMap<>();
        List<Assignment> assignments = new ArrayList<>();
        for (Assignment assignment : compute.assignments()) {
            Expression value = assignment.expression();
            assignments.add(Speculation.findLeadingMark(value)
                    .filter(isDeferred)
                    .map(mark ->
                            operands.computeIfAbsent(mark, _ -> new Assignment(allocator.allocate(mark.type()), mark)))
                    .map(operand -> new Assignment(
                            assignment.output(),
                            ExpressionRewriter.rewrite(
                                    value, part -> part.equals(operand.expression()) ? operand.output() : null)))
                    .orElse(assignment));
        }
        return rewrite(compute.input(), scope)
                .computeColumns(List.copyOf(operands.values()), isDeferred, allocator)
                .computeColumns(assignments, isDeferred, allocator);
    }

    private PendingRows rewriteExpand(ExpandNode expand, DeferralScope scope) {
        PendingRows rows = passRows(expand, scope);
        for (List<Expression> projection : expand.projections()) {
            for (int index = 0; index < projection.size(); index++) {
                rows = rows.addDependency(
                        List.of(projection.get(index)),
                        List.of(expand.addedColumns().get(index)));
            }
        }
        return rows;
    }

    /** A row whose collection is undefined stays, as in an outer UNNEST. */
    private PendingRows rewriteUnnest(UnnestNode unnest, DeferralScope scope) {
        PendingRows input = rewrite(unnest.input(), scope).addDependency(unnest.collections(), unnest.addedColumns());
        List<ErrorColumn> errors = input.findErrors(unnest.collections());
        if (errors.isEmpty() || unnest.outer()) {
            return input.withNode(unnest.withInput(input.node()));
        }
        List<ColumnReference> added = unnest.withOrdinality()
                ? unnest.addedColumns()
                : Columns.concat(unnest.addedColumns(), List.of(allocator.allocate(SimpleType.BIGINT)));
        return input.withNode(new FilterNode(
                new UnnestNode(input.node(), unnest.collections(), added, true, true),
                List.of(Calls.or(List.of(Calls.not(Calls.isNull(added.getLast())), ErrorColumn.testAny(errors))))));
    }

    private PendingRows rewriteAggregate(AggregateNode aggregate, DeferralScope scope) {
        return RunningAggregation.find(aggregate, isCheaper, allocator)
                .flatMap(running -> rewriteRunningAggregation(aggregate, running, scope.enterBlock()))
                .orElseGet(() -> rewriteGroups(
                        aggregate,
                        rewrite(aggregate.input(), scope.enterBlock()),
                        (input, added) -> new AggregateNode(
                                input, aggregate.keys(), Columns.concat(aggregate.aggregations(), added))));
    }

    private Optional<PendingRows> rewriteRunningAggregation(
            AggregateNode aggregate, RunningAggregation running, DeferralScope inputScope) {
        LogicalNode input = aggregate.input();
        for (; input instanceof ComputeNode compute; input = compute.input()) {
            testedColumns = testedColumns.enterNode(compute);
        }
        testedColumns = testedColumns.enterNode(input);
        return rewritePrefixJoin(running.getPrefix(), inputScope, running::joinInputs)
                .map(rows ->
                        rewriteGroups(aggregate, rows.raiseErrors(inputScope, mayStopEarly), running::buildSecondStep));
    }

    private Optional<PendingRows> rewritePrefixJoin(
            PrefixJoin prefix, DeferralScope scope, BinaryOperator<PendingRows> joiner) {
        PendingRows left = rewrite(prefix.join().left(), getLeftScope(prefix.join(), scope));
        PendingRows right = rewrite(prefix.join().right(), getRightScope(prefix.join(), scope));
        return prefix.hasDefinedKeys(left, right) ? Optional.of(joiner.apply(left, right)) : Optional.empty();
    }

    /** A group or a partition has the least error of its rows, and its results are then undefined. */
    private PendingRows rewriteGroups(
            SingleInputNode node, PendingRows rows, BiFunction<LogicalNode, List<Aggregation>, LogicalNode> addCalls) {
        PendingRows input = rows.storeErrors(allocator);
        List<Aggregation> calls = new ArrayList<>();
        List<ErrorColumn> errors = new ArrayList<>();
        for (ErrorColumn error :
                input.errors().stream().filter(ErrorColumn::isChecked).toList()) {
            ColumnReference least = allocator.allocate(VarcharType.VARCHAR);
            calls.add(new Aggregation(least, AggregateNames.MIN, List.of(error.column())));
            BitSet resultIds =
                    Columns.subtract(node.getOutputIds(), node.input().getOutputIds());
            errors.add(new ErrorColumn(
                    least,
                    Columns.union(error.undefinedIds(), resultIds),
                    error.speculation(),
                    error.invalidatesOtherRows()));
        }
        return new PendingRows(addCalls.apply(input.node(), calls), List.of(), errors);
    }

    /** The branches share one column for the errors that leave the same outputs undefined. */
    private PendingRows rewriteUnion(UnionNode union, DeferralScope scope) {
        record Kind(BitSet undefinedIds, Speculation speculation, boolean invalidatesOtherRows) {}
        Map<Kind, ErrorColumn> errors = new LinkedHashMap<>();
        List<LogicalNode> inputs = new ArrayList<>();
        List<Map<ErrorColumn, Expression>> sourcesByBranch = new ArrayList<>();
        for (LogicalRelation branch : union.branches()) {
            PendingRows rows = rewrite(branch.node(), scope).storeErrors(allocator);
            for (int index = 0; index < union.outputs().size(); index++) {
                rows = rows.addDependency(
                        List.of(branch.columns().get(index)),
                        List.of(union.outputs().get(index)));
            }
            Map<ErrorColumn, Expression> sources = new HashMap<>();
            for (ErrorColumn error : rows.errors()) {
                ErrorColumn output = errors.computeIfAbsent(
                        new Kind(
                                Columns.intersect(error.undefinedIds(), union.getOutputIds()),
                                error.speculation(),
                                error.invalidatesOtherRows()),
                        kind -> new ErrorColumn(
                                allocator.allocate(VarcharType.VARCHAR),
                                kind.undefinedIds(),
                                kind.speculation(),
                                kind.invalidatesOtherRows()));
                sources.merge(output, error.column(), Calls::coalesce);
            }
            inputs.add(rows.node());
            sourcesByBranch.add(sources);
        }
        List<ErrorColumn> added = List.copyOf(errors.values());
        List<LogicalRelation> branches = new ArrayList<>();
        for (Map<ErrorColumn, Expression> sources : sourcesByBranch) {
            int index = branches.size();
            ComputeBuilder compute = new ComputeBuilder(allocator, inputs.get(index));
            List<ColumnReference> columns = compute.addAll(
                    Lists.transform(added, error -> sources.getOrDefault(error, Calls.nullOf(VarcharType.VARCHAR))));
            branches.add(new LogicalRelation(
                    compute.build(), Columns.concat(union.branches().get(index).columns(), columns)));
        }
        return new PendingRows(
                new UnionNode(branches, Columns.concat(union.outputs(), Lists.transform(added, ErrorColumn::column))),
                List.of(),
                added);
    }

    private PendingRows rewriteJoin(
            JoinNode original, DeferralScope scope, TestedColumns testedOutputs, boolean readerMayStopEarly) {
        JoinNode join = SpatialDeferral.separateErrors(computeMarkOperand(original), scope, allocator);
        PendingRows left = rewriteJoinInput(join, join.left(), getLeftScope(join, scope));
        PendingRows right = rewriteJoinInput(join, join.right(), getRightScope(join, scope));
        return new JoinDeferral(
                        join,
                        join.kind() == JoinKind.FULL ? left.storeErrors(allocator) : left,
                        join.kind() == JoinKind.INNER ? right : right.storeErrors(allocator),
                        scope,
                        testedOutputs,
                        readerMayStopEarly,
                        allocator,
                        estimator)
                .build();
    }

    private static DeferralScope getLeftScope(JoinNode join, DeferralScope scope) {
        return switch (join.kind()) {
            case INNER, SEMI, ANTI -> DeferralScope.ALL;
            case LEFT, MARK -> scope;
            case FULL -> scope.enterBlock();
        };
    }

    private static DeferralScope getRightScope(JoinNode join, DeferralScope scope) {
        return switch (join.kind()) {
            case INNER, FULL -> getLeftScope(join, scope);
            case LEFT, SEMI, ANTI, MARK -> DeferralScope.SPECULATIVE;
        };
    }

    /** If {@code join} repeats the rows of {@code input}, they carry their errors, so that a condition is not evaluated for each copy. */
    private PendingRows rewriteJoinInput(JoinNode join, LogicalNode input, DeferralScope scope) {
        PendingRows rows = rewrite(input, scope);
        return !rows.conjuncts().isEmpty()
                        && estimator.estimateRowCount(join)
                                > MAX_REEVALUATION_FACTOR * estimator.estimateRowCount(input)
                ? rows.storeErrors(allocator)
                : rows;
    }

    private JoinNode computeMarkOperand(JoinNode join) {
        JoinNode.Mark mark = join.mark();
        if (mark == null || mark.comparison() == null) {
            return join;
        }
        ComputeBuilder compute = new ComputeBuilder(allocator, join.left());
        Equality comparison = new Equality(
                compute.add(mark.comparison().left()), mark.comparison().right(), false);
        return new JoinNode(
                join.kind(),
                compute.build(),
                join.right(),
                join.conjuncts(),
                new JoinNode.Mark(mark.output(), comparison));
    }
}
