package dev.bobbin.planner.deferral;

import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.cost.Estimator;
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
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UniqueKeys;
import dev.bobbin.planner.rewrite.SetOperationPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Defers the errors of one join and passes on those of its inputs.
 *
 * <p>A row whose hash key fails or is undefined may match any row of the other input, which a hash join cannot find. Either an
 * outer join preserves that row, or a second join, whose input is normally empty, pairs it by the other conjuncts. Such a
 * join also returns the errors of pairs that a semi join does not return. It may repeat a row, but only one with an error.
 */
final class JoinDeferral {
    /** Each second join copies both inputs, so a series of them would grow exponentially. */
    private static final int MAX_COPIED_NODE_COUNT = 100;

    private final JoinNode join;
    private final JoinKind kind;
    private final DeferralScope scope;

    /** The scope of the condition's errors. Deferring them takes a second join unless the join is inner. */
    private final DeferralScope conditionScope;

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Expression> residual = new ArrayList<>();

    /** The errors that count only in a pair that no conjunct drops. */
    private final List<ErrorColumn> pairErrors = new ArrayList<>();

    private PendingRows left;
    private PendingRows right;

    JoinDeferral(
            JoinNode join,
            PendingRows left,
            PendingRows right,
            DeferralScope scope,
            ColumnAllocator allocator,
            Estimator estimator) {
        this.join = join;
        this.kind = join.kind();
        this.left = left;
        this.right = right;
        this.scope = kind == JoinKind.INNER || canCopyInputs() ? scope : DeferralScope.NONE;
        this.conditionScope = kind == JoinKind.INNER ? scope : this.scope.enterBlock();
        this.allocator = allocator;
        this.estimator = estimator;
    }

    PendingRows build() {
        if (getPairs().errors().isEmpty() && join.conjuncts().stream().noneMatch(CallProperties::canRejectValues)) {
            return getPairs();
        }
        chooseKeys();
        if (kind != JoinKind.INNER && !canCopyInputs()) {
            left = left.findErrors(listHashedExpressions()).isEmpty() ? left : left.raiseErrors(DeferralScope.NONE);
            right = right.findErrors(listHashedExpressions()).isEmpty() ? right : right.raiseErrors(DeferralScope.NONE);
        }
        boolean hasOtherCondition = keys.size() > 1 || residual.stream().anyMatch(this::readsBothInputs);
        if ((hasOtherCondition && (kind == JoinKind.INNER || canCopyInputs()))
                || keys.stream().anyMatch(key -> conditionScope.includes(Speculation.of(key)) || isUndefined(key))) {
            keys.replaceAll(this::computeKey);
        }
        if (kind == JoinKind.INNER) {
            boolean leftFails = !left.findErrors(keys).isEmpty();
            boolean rightFails = !right.findErrors(keys).isEmpty();
            // An outer join cannot replicate the input that it preserves.
            if ((leftFails || rightFails)
                    && (!canCopyInputs()
                            || (!hasOtherCondition
                                    && leftFails != rightFails
                                    && isLargerInput(leftFails ? join.left() : join.right())))) {
                return preserveFailingRows(leftFails, rightFails);
            }
        } else if (!kind.hasRightColumns()) {
            addRightErrors();
        }
        return uniteFailingPairs();
    }

    /** Returns the errors of both inputs, with their join by the original condition. */
    private PendingRows getPairs() {
        return new PendingRows(
                join.withSides(left.node(), right.node()),
                Columns.concat(left.conjuncts(), right.conjuncts()),
                Columns.concat(left.errors(), right.errors()));
    }

    /** Beside another key, an equality that can fail is a key only if that may save a quadratic join and few rows are expected to fail. */
    private void chooseKeys() {
        Predicate<Expression> isUnsafe = conjunct -> CallProperties.canRejectValues(conjunct) || isUndefined(conjunct);
        List<Expression> equalities = join.conjuncts().stream()
                .filter(conjunct -> findKey(conjunct).isPresent())
                .sorted(Comparator.comparing(CallProperties::needsGuard).thenComparing(isUnsafe::test))
                .toList();
        for (Expression equality : equalities) {
            if (keys.isEmpty()
                    || !isUnsafe.test(equality)
                    || (!CallProperties.needsGuard(equality)
                            && canCopyInputs()
                            && !UniqueKeys.hasAtMostOneMatch(join.withConjuncts(keys)))) {
                keys.add(equality);
            }
        }
        join.conjuncts().stream().filter(conjunct -> !keys.contains(conjunct)).forEach(residual::add);
    }

    /** Returns the keys and the comparison of a mark join. */
    private List<Expression> listHashedExpressions() {
        return Columns.concat(keys, join.withConjuncts(List.of()).getExpressions());
    }

    private Optional<Equality> findKey(Expression conjunct) {
        return Equality.find(conjunct, join.left().getOutputIds(), join.right().getOutputIds());
    }

    private boolean isUndefined(Expression expression) {
        return !getPairs().findErrors(List.of(expression)).isEmpty();
    }

    private boolean readsBothInputs(Expression conjunct) {
        return Columns.readsAny(conjunct, join.left().getOutputIds())
                && Columns.readsAny(conjunct, join.right().getOutputIds());
    }

    /** Only the nodes that deferral has added count, so that the first second joins are possible in a plan of any size. */
    private boolean canCopyInputs() {
        return LogicalNodes.countNodes(getPairs().node()) - LogicalNodes.countNodes(join) <= MAX_COPIED_NODE_COUNT;
    }

    private boolean isLargerInput(LogicalNode input) {
        return join.getInputs().stream()
                .allMatch(other -> estimator.estimateRowCount(input) >= estimator.estimateRowCount(other));
    }

    /** Computes the operands of a key that can fail in the inputs, each with an error column. */
    private Expression computeKey(Expression conjunct) {
        if (!ExpressionProperties.canDefer(conjunct)) {
            return conjunct;
        }
        Equality key = findKey(conjunct).orElseThrow();
        ColumnReference leftKey = allocator.allocate(key.left().type());
        ColumnReference rightKey = allocator.allocate(key.right().type());
        left = left.computeColumns(List.of(new Assignment(leftKey, key.left())), _ -> true, allocator);
        right = right.computeColumns(List.of(new Assignment(rightKey, key.right())), _ -> true, allocator);
        if (ExpressionProperties.canDefer(key.left())) {
            pairErrors.add(left.errors().getLast());
        }
        if (ExpressionProperties.canDefer(key.right())) {
            pairErrors.add(right.errors().getLast());
        }
        return new Equality(leftKey, rightKey, key.nullsEqual()).toExpression();
    }

    /** The join returns no right columns. If it finds every pair and nothing above drops one, it raises their errors itself. */
    private void addRightErrors() {
        boolean findsAllPairs = right.findErrors(listHashedExpressions()).isEmpty();
        for (ErrorColumn error : right.errors()) {
            if (scope == DeferralScope.NONE && findsAllPairs && error.isChecked()) {
                residual.add(ErrorColumn.createCheck(error.column()));
            } else if (!pairErrors.contains(error)) {
                pairErrors.add(error);
            }
        }
    }

    /** Replaces an inner join by an outer one that also returns each row whose key is undefined, once. */
    private PendingRows preserveFailingRows(boolean leftFails, boolean rightFails) {
        // A conjunct cannot be evaluated again on the padding.
        left = rightFails ? left.storeErrors(allocator) : left;
        right = leftFails ? right.storeErrors(allocator) : right;
        ComputeBuilder preserved = new ComputeBuilder(allocator, (leftFails ? left : right).node());
        ComputeBuilder other = new ComputeBuilder(allocator, (leftFails ? right : left).node());
        boolean bothFail = leftFails && rightFails;
        Expression isMatched = bothFail
                ? Calls.and(preserved.add(Expression.TRUE), other.add(Expression.TRUE))
                : other.add(Expression.TRUE);
        LogicalNode rows = new FilterNode(
                new JoinNode(
                        bothFail ? JoinKind.FULL : JoinKind.LEFT, preserved.build(), other.build(), List.copyOf(keys)),
                List.of(Calls.or(
                        List.of(isMatched, ErrorColumn.testAny(getPairs().findErrors(keys))))));
        left = left.addDependency(keys, join.right().getOutputs());
        right = right.addDependency(keys, join.left().getOutputs());
        return getPairs().applyCondition(residual, scope, conjuncts -> FilterNode.create(rows, conjuncts));
    }

    private PendingRows joinInputs(JoinNode template, List<Expression> hashKeys, List<Expression> conjuncts) {
        return getPairs()
                .applyCondition(
                        conjuncts,
                        conditionScope,
                        ordered -> template.withConjuncts(Columns.concat(hashKeys, ordered)));
    }

    /** Returns the join, and the pairs with an error that it does not return. */
    private PendingRows uniteFailingPairs() {
        List<ErrorColumn> leftErrors = listLostErrors(left, kind.requiresMatch());
        List<ErrorColumn> rightErrors = listLostErrors(right, kind != JoinKind.FULL);
        List<Expression> deferred = residual.stream()
                .filter(conjunct -> kind != JoinKind.INNER
                        && ExpressionProperties.canDefer(conjunct)
                        && Speculation.of(conjunct) == Speculation.SPECULATIVE
                        && scope != DeferralScope.NONE)
                .map(getPairs()::acceptUndefinedRows)
                .toList();
        if (leftErrors.isEmpty() && rightErrors.isEmpty() && deferred.isEmpty()) {
            return buildHashJoin();
        }
        LogicalNodes.checkNodeCount(getPairs().node());
        left = makeCopyable(left);
        right = makeCopyable(right);
        List<Expression> condition = Columns.concat(keys, residual);
        List<LogicalNode> pairs = new ArrayList<>();
        if (!leftErrors.isEmpty()) {
            pairs.add(joinPairs(retainFailingRows(left, leftErrors), right.node(), List.of(), condition));
        }
        if (!rightErrors.isEmpty()) {
            pairs.add(joinPairs(left.node(), retainFailingRows(right, rightErrors), List.of(), condition));
        }
        List<Expression> sources = new ArrayList<>();
        pairErrors.stream().filter(ErrorColumn::isChecked).forEach(error -> sources.add(error.column()));
        if (!deferred.isEmpty()) {
            sources.add(ErrorColumn.getErrorOfConjuncts(deferred));
            pairs.add(new FilterNode(
                    joinPairs(left.node(), right.node(), keys, residual),
                    List.of(Calls.not(Calls.isNull(sources.getLast())))));
        }
        PendingRows joined = buildHashJoin();
        List<ErrorColumn> errors = new ArrayList<>(joined.errors());
        List<ColumnReference> outputs = new ArrayList<>(joined.node().getOutputs());
        if (!sources.isEmpty()) {
            Assignment error = new Assignment(
                    allocator.allocate(VarcharType.VARCHAR),
                    sources.stream().reduce(Calls::coalesce).orElseThrow());
            pairs.replaceAll(node -> new ComputeNode(node, List.of(error)));
            boolean isSpeculative = !deferred.isEmpty()
                    || pairErrors.stream().anyMatch(each -> each.speculation() == Speculation.SPECULATIVE);
            if (!isSpeculative && (kind == JoinKind.LEFT || kind == JoinKind.FULL)) {
                // No later clause has to drop these pairs, whose number can be quadratic.
                pairs.replaceAll(node -> new FilterNode(node, List.of(ErrorColumn.createCheck(error.output()))));
            } else {
                errors.add(new ErrorColumn(
                        error.output(),
                        getMatchDependentIds(),
                        isSpeculative ? Speculation.SPECULATIVE : Speculation.NONE));
                outputs.add(error.output());
            }
        }
        pairs.addFirst(joined.node());
        return new PendingRows(
                new SetOperationPlanner(allocator).uniteCopies(pairs, outputs), joined.conjuncts(), errors);
    }

    /** Returns the errors of {@code input} that the hash join would lose. */
    private List<ErrorColumn> listLostErrors(PendingRows input, boolean dropsUnmatchedRows) {
        return input.errors().stream()
                .filter(error -> pairErrors.contains(error) || (dropsUnmatchedRows && error.affectsAny(keys)))
                .toList();
    }

    private PendingRows buildHashJoin() {
        List<ErrorColumn> undecided = left.findErrors(join.getExpressions());
        List<Expression> conjuncts = kind == JoinKind.ANTI && !undecided.isEmpty()
                ? Columns.concat(residual, List.of(Calls.not(ErrorColumn.testAny(undecided))))
                : residual;
        PendingRows rows = joinInputs(join.withSides(left.node(), right.node()), keys, conjuncts);
        List<ErrorColumn> errors = rows.errors().stream()
                .filter(error -> !pairErrors.contains(error)
                        && (kind.hasRightColumns() || left.errors().contains(error)))
                .map(error -> kind == JoinKind.FULL
                                || undecided.contains(error)
                                || right.errors().contains(error)
                        ? error.addUndefinedIds(getMatchDependentIds())
                        : error)
                .toList();
        return new PendingRows(rows.node(), kind == JoinKind.INNER ? rows.conjuncts() : left.conjuncts(), errors);
    }

    /** Returns the outputs whose values depend on whether a row has a match. */
    private BitSet getMatchDependentIds() {
        return switch (kind) {
            case INNER, SEMI, ANTI -> new BitSet();
            case LEFT, MARK -> Columns.subtract(join.getOutputIds(), join.left().getOutputIds());
            case FULL -> join.getOutputIds();
        };
    }

    private LogicalNode joinPairs(
            LogicalNode leftRows, LogicalNode rightRows, List<Expression> hashKeys, List<Expression> conjuncts) {
        return joinInputs(new JoinNode(JoinKind.INNER, leftRows, rightRows, List.of()), hashKeys, conjuncts)
                .node();
    }

    /** Also applies the conjuncts on {@code input} alone, which commonly guard its key. */
    private LogicalNode retainFailingRows(PendingRows input, List<ErrorColumn> errors) {
        BitSet ids = input.node().getOutputIds();
        List<Expression> guards = residual.stream()
                .filter(conjunct -> Columns.readsOnly(conjunct, ids) && ExpressionProperties.isMovable(conjunct))
                .map(conjunct -> Calls.acceptFailingRows(input.acceptUndefinedRows(conjunct)))
                .toList();
        return FilterNode.create(input.node(), Columns.concat(List.of(ErrorColumn.testAny(errors)), guards));
    }

    private static PendingRows makeCopyable(PendingRows rows) {
        return Reproducibility.canCopy(rows.node())
                ? rows
                : rows.withNode(SharedNode.create(Speculation.removeMarks(rows.node())));
    }
}
