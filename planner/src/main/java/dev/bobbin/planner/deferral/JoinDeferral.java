package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.RandomCalls;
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
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.UniqueKeys;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.logical.WindowNode;
import dev.bobbin.planner.rewrite.ColumnPruner;
import dev.bobbin.planner.rewrite.SetOperationPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Defers the errors of one join and passes on those of its inputs.
 *
 * <p>A row whose hash key fails or is undefined may match any row of the other input, which a hash join cannot find. Either an
 * outer join preserves that row, or a second join, whose input is normally empty, pairs it by the other conjuncts. Such a
 * join also returns the errors of pairs that a semi join does not return. It may repeat a row, but only one with an error,
 * and pairs only {@link TestedColumns representatives}. Unless the join is inner, the hash join may have returned a wrong row for such a
 * pair, so that error {@link ErrorColumn#invalidatesOtherRows invalidates other rows}.
 */
final class JoinDeferral {
    /** Each second join copies both inputs, so a series of them would grow exponentially. */
    private static final int MAX_COPIED_NODE_COUNT = 200;

    private static final int MAX_FILTERED_PAIRS_PER_ROW = 4;

    private final JoinNode join;
    private final JoinKind kind;
    private final DeferralScope scope;

    /** The scope of the condition's errors. Deferring them takes a second join unless the join is inner. */
    private final DeferralScope conditionScope;

    private final TestedColumns testedOutputs;
    private final boolean readerMayStopEarly;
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
            TestedColumns testedOutputs,
            boolean readerMayStopEarly,
            ColumnAllocator allocator,
            Estimator estimator) {
        this.join = join;
        this.kind = join.kind();
        this.left = left;
        this.right = right;
        this.scope = kind == JoinKind.INNER || canCopyInputs() ? scope : DeferralScope.NONE;
        this.conditionScope = kind == JoinKind.INNER ? scope : this.scope.enterBlock();
        this.testedOutputs = testedOutputs;
        this.readerMayStopEarly = readerMayStopEarly;
        this.allocator = allocator;
        this.estimator = estimator;
    }

    PendingRows build() {
        if (getPairs().errors().isEmpty() && join.conjuncts().stream().noneMatch(CallProperties::canRejectValues)) {
            return getPairs();
        }
        Optional<JoinNode> checked = checkKeysAtOnce();
        if (checked.isPresent()) {
            JoinNode hashed = checked.get();
            return new JoinDeferral(
                            hashed,
                            left.withNode(hashed.left()),
                            right.withNode(hashed.right()),
                            DeferralScope.NONE,
                            testedOutputs,
                            readerMayStopEarly,
                            allocator,
                            estimator)
                    .build();
        }
        chooseKeys();
        if (keys.size() > 1 && hasWildcardKeys() && keys.stream().anyMatch(this::isUnsafe)) {
            return joinByWildcardKeys();
        }
        if (kind != JoinKind.INNER && !canCopyInputs()) {
            left = left.findErrors(listHashedExpressions()).isEmpty()
                    ? left
                    : left.raiseErrors(DeferralScope.NONE, true);
            if (!right.findErrors(listHashedExpressions()).isEmpty()
                    || (!kind.hasRightColumns()
                            && right.errors().stream().anyMatch(ErrorColumn::invalidatesOtherRows))) {
                right = right.raiseErrors(DeferralScope.NONE, true);
            }
        }
        boolean hasOtherCondition = keys.size() > 1 || residual.stream().anyMatch(this::readsBothInputs);
        if ((hasOtherCondition && (kind == JoinKind.INNER || canCopyInputs()))
                || keys.stream().anyMatch(key -> conditionScope.includes(Speculation.of(key)) || isUndefined(key))) {
            keys.replaceAll(this::computeKey);
        } else if (canCopyInputs()) {
            keys.replaceAll(this::guardOnlyKey);
        }
        if (kind == JoinKind.INNER) {
            boolean leftFails = !left.findErrors(keys).isEmpty();
            boolean rightFails = !right.findErrors(keys).isEmpty();
            // An outer join cannot replicate the input that it preserves.
            if ((leftFails || rightFails)
                    && (!canCopyInputs()
                            || (!hasOtherCondition
                                    && leftFails != rightFails
                                    && isLargerInput(leftFails ? join.left() : join.right())
                                    && !isOtherInputTested(leftFails)))) {
                return preserveFailingRows(leftFails, rightFails);
            }
        } else if (!kind.hasRightColumns()) {
            addRightErrors();
        }
        return uniteFailingPairs();
    }

    /** Returns the join with {@link CheckedKeys}, if it can have no second join and reads no undefined value. */
    private Optional<JoinNode> checkKeysAtOnce() {
        return kind != JoinKind.INNER
                        && !canCopyInputs()
                        && LogicalNodes.countNodes(right.node()) <= MAX_COPIED_NODE_COUNT
                        && right.errors().isEmpty()
                        && left.findErrors(join.getExpressions()).isEmpty()
                ? CheckedKeys.rewriteJoin(join.withSides(left.node(), right.node()), allocator)
                : Optional.empty();
    }

    /** Returns the errors of both inputs, with their join by the original condition. */
    private PendingRows getPairs() {
        return new PendingRows(
                join.withSides(left.node(), right.node()),
                Columns.concat(left.conjuncts(), right.conjuncts()),
                Columns.concat(left.errors(), right.errors()));
    }

    /** Beside another key, an equality that can fail is a key unless the join is already linear or cannot find the pairs of its failing rows. */
    private void chooseKeys() {
        List<Expression> equalities = join.conjuncts().stream()
                .filter(conjunct -> findKey(conjunct).isPresent())
                .sorted(Comparator.comparing(CallProperties::needsGuard).thenComparing(this::isUnsafe))
                .toList();
        for (Expression equality : equalities) {
            if (keys.isEmpty()
                    || !isUnsafe(equality)
                    || ((canCopyInputs() || (hasWildcardKeys() && ExpressionProperties.isMovable(equality)))
                            && !UniqueKeys.hasAtMostOneMatch(join.withConjuncts(keys))
                            && !isCheaperAsFilter(equality))) {
                keys.add(equality);
            }
        }
        join.conjuncts().stream().filter(conjunct -> !keys.contains(conjunct)).forEach(residual::add);
    }

    private boolean isUnsafe(Expression conjunct) {
        return CallProperties.canRejectValues(conjunct) || isUndefined(conjunct);
    }

    /** The first key must limit the pairs of a failing row, which have no representatives. */
    private boolean hasWildcardKeys() {
        return kind == JoinKind.INNER && !canCopyInputs() && !isUnsafe(keys.getFirst());
    }

    private PendingRows joinByWildcardKeys() {
        List<Expression> unsafeKeys = keys.stream().filter(this::isUnsafe).toList();
        keys.removeAll(unsafeKeys);
        List<Equality> wildcards = new ArrayList<>();
        for (Expression conjunct : unsafeKeys) {
            Equality key = findKey(conjunct).orElseThrow();
            wildcards.add(new Equality(
                    computeOperand(key.left(), true), computeOperand(key.right(), false), key.nullsEqual()));
        }
        JoinNode tagged = new WildcardKeys(wildcards, allocator).joinInputs(left, right);
        // A pair with one undefined key must still match in the others.
        return joinInputs(
                tagged,
                Columns.concat(keys, tagged.conjuncts()),
                Columns.concat(Lists.transform(wildcards, Equality::toExpression), residual));
    }

    /**
     * Above another second join, one more would double the scans again. That does not pay for an {@code equality} that is expected to
     * fail, if the chosen keys leave few pairs. The first second join never depends on an estimate.
     */
    private boolean isCheaperAsFilter(Expression equality) {
        return CallProperties.needsGuard(equality)
                && countUnions(getPairs().node()) > countUnions(join)
                && estimator.estimateRowCount(
                                new JoinNode(JoinKind.INNER, join.left(), join.right(), List.copyOf(keys)))
                        <= MAX_FILTERED_PAIRS_PER_ROW
                                * (estimator.estimateRowCount(join.left()) + estimator.estimateRowCount(join.right()));
    }

    private static int countUnions(LogicalNode node) {
        return (node instanceof UnionNode ? 1 : 0)
                + node.getInputs().stream().mapToInt(JoinDeferral::countUnions).sum();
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

    /** Returns whether an operator above can drop the pairs of one input's failing rows by the other input's columns. */
    private boolean isOtherInputTested(boolean isLeft) {
        BitSet otherIds = getInput(!isLeft).node().getOutputIds();
        return getInput(isLeft).findErrors(keys).stream()
                .anyMatch(error -> testedOutputs.getIds(error.speculation()).intersects(otherIds));
    }

    /** Computes the operands of a key that can fail in the inputs, each with an error column. */
    private Expression computeKey(Expression conjunct) {
        if (!ExpressionProperties.canDefer(conjunct)) {
            return conjunct;
        }
        Equality key = findKey(conjunct).orElseThrow();
        return new Equality(computeOperand(key.left(), true), computeOperand(key.right(), false), key.nullsEqual())
                .toExpression();
    }

    private ColumnReference computeOperand(Expression operand, boolean isLeft) {
        ColumnReference column = allocator.allocate(operand.type());
        PendingRows rows =
                getInput(isLeft).computeColumns(List.of(new Assignment(column, operand)), _ -> true, allocator);
        setInput(isLeft, rows);
        if (ExpressionProperties.canDefer(operand)) {
            pairErrors.add(rows.errors().getLast());
        }
        return column;
    }

    private PendingRows getInput(boolean isLeft) {
        return isLeft ? left : right;
    }

    private void setInput(boolean isLeft, PendingRows rows) {
        left = isLeft ? rows : left;
        right = isLeft ? right : rows;
    }

    /**
     * Keeps the only condition on both inputs from failing in one input if the other is empty. Either way the smaller input is read
     * twice: to count its rows, or to find those that fail.
     */
    private Expression guardOnlyKey(Expression conjunct) {
        if (!ExpressionProperties.canDefer(conjunct)) {
            return conjunct;
        }
        boolean isLeftLarger = isLargerInput(join.left());
        Equality found = findKey(conjunct).orElseThrow();
        Equality key = isLeftLarger ? found : found.swap();
        boolean defersSmaller =
                ExpressionProperties.canDefer(key.right()) && mayBeEmpty(applyOwnConjuncts(getInput(isLeftLarger)));
        Expression hasPairs =
                ExpressionProperties.canDefer(key.left()) ? testOtherInputForRows(isLeftLarger) : Expression.TRUE;
        return new Equality(
                        hasPairs.equals(Expression.TRUE)
                                ? key.left()
                                : Calls.choose(
                                        hasPairs,
                                        key.left(),
                                        Calls.nullOf(key.left().type())),
                        defersSmaller ? computeOperand(key.right(), !isLeftLarger) : key.right(),
                        key.nullsEqual())
                .toExpression();
    }

    /** Returns a predicate on one input that is true if the other input has rows. */
    private Expression testOtherInputForRows(boolean isLeft) {
        if (!mayBeEmpty(applyOwnConjuncts(getInput(!isLeft)))) {
            return Expression.TRUE;
        }
        setInput(!isLeft, makeCopyable(getInput(!isLeft)));
        LogicalRelation otherRows = LogicalNodes.copy(
                ColumnPruner.prune(new LogicalRelation(applyOwnConjuncts(getInput(!isLeft)), List.of())), allocator);
        ColumnReference rowCount = allocator.allocate(SimpleType.BIGINT);
        LogicalNode count = new AggregateNode(
                otherRows.node(), List.of(), List.of(new Aggregation(rowCount, AggregateNames.COUNT, List.of())));
        PendingRows rows = getInput(isLeft);
        setInput(isLeft, rows.withNode(new JoinNode(JoinKind.INNER, rows.node(), count, List.of())));
        return Calls.compare(Operators.NOT_EQUAL, rowCount, Calls.bigint(0));
    }

    private static boolean mayBeEmpty(LogicalNode node) {
        return switch (node) {
            case ScanNode scan ->
                !scan.table().hasExactRowCount() || scan.table().getRowCount() == 0;
            case ValuesNode values -> values.rows().isEmpty();
            case ComputeNode _, WindowNode _ -> mayBeEmpty(node.getInputs().getFirst());
            case AggregateNode aggregate -> !aggregate.keys().isEmpty() && mayBeEmpty(aggregate.input());
            case JoinNode inner ->
                inner.kind().requiresMatch() || inner.kind() == JoinKind.ANTI || mayBeEmpty(inner.left());
            case UnionNode _ -> node.getInputs().stream().allMatch(JoinDeferral::mayBeEmpty);
            default -> true;
        };
    }

    /**
     * The join returns no right columns. If it finds every pair and nothing above drops one, it raises their errors itself. It stops at
     * a first match, however, so that must not be a row that another row's error invalidates.
     */
    private void addRightErrors() {
        boolean findsAllPairs = right.findErrors(listHashedExpressions()).isEmpty();
        for (ErrorColumn error : right.errors()) {
            if (scope == DeferralScope.NONE && findsAllPairs && error.isChecked() && !error.invalidatesOtherRows()) {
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
        boolean bothFail = leftFails && rightFails;
        Expression hasError = ErrorColumn.testAny(getPairs().findErrors(keys));
        Expression isPreserved =
                bothFail || !canCopyInputs() ? hasError : Calls.and(hasError, testOtherInputForRows(leftFails));
        ComputeBuilder preserved = new ComputeBuilder(allocator, (leftFails ? left : right).node());
        ComputeBuilder other = new ComputeBuilder(allocator, (leftFails ? right : left).node());
        Expression isMatched = bothFail
                ? Calls.and(preserved.add(Expression.TRUE), other.add(Expression.TRUE))
                : other.add(Expression.TRUE);
        LogicalNode rows = new FilterNode(
                new JoinNode(
                        bothFail ? JoinKind.FULL : JoinKind.LEFT, preserved.build(), other.build(), List.copyOf(keys)),
                List.of(Calls.or(List.of(isMatched, isPreserved))));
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
        // A pair whose error is unchecked remains a row, and one without a scope fails at once.
        List<ErrorColumn> lostErrors = Columns.concat(leftErrors, rightErrors);
        boolean pairsRepresentatives = scope != DeferralScope.NONE
                && !lostErrors.isEmpty()
                && lostErrors.stream().allMatch(ErrorColumn::isChecked);
        left = makeCopyable(pairsRepresentatives ? left.storeErrors(allocator) : left);
        right = makeCopyable(pairsRepresentatives ? right.storeErrors(allocator) : right);
        List<LogicalNode> pairs = new ArrayList<>();
        if (!leftErrors.isEmpty()) {
            pairs.add(pairFailingRows(left, leftErrors, right, pairsRepresentatives, deferred));
        }
        if (!rightErrors.isEmpty()) {
            pairs.add(pairFailingRows(right, rightErrors, left, pairsRepresentatives, deferred));
        }
        List<Expression> sources = new ArrayList<>();
        pairErrors.stream().filter(ErrorColumn::isChecked).forEach(error -> sources.add(error.column()));
        if (!deferred.isEmpty()) {
            sources.add(ErrorColumn.getErrorOfConjuncts(deferred));
            pairs.add(new FilterNode(
                    joinPairs(left.node(), right.node(), removeRandomConjuncts(keys), removeRandomConjuncts(residual)),
                    List.of(Calls.not(Calls.isNull(sources.getLast())))));
        }
        PendingRows joined = buildHashJoin();
        List<ErrorColumn> errors = new ArrayList<>(joined.errors());
        List<ColumnReference> outputs = new ArrayList<>(joined.node().getOutputs());
        BitSet paddedIds =
                pairsRepresentatives ? Columns.subtract(join.getOutputIds(), testedOutputs.ids()) : new BitSet();
        List<ColumnReference> lostColumns = Lists.transform(lostErrors, ErrorColumn::column);
        errors.replaceAll(error -> lostColumns.contains(error.column()) ? error.addUndefinedIds(paddedIds) : error);
        if (kind.hasRightColumns() && kind != JoinKind.INNER) {
            errors.replaceAll(error -> lostColumns.contains(error.column()) ? error.invalidateOtherRows() : error);
        }
        ColumnReference raisedError = null;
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
                if (readerMayStopEarly) {
                    raisedError = error.output();
                    outputs.add(raisedError);
                }
            } else {
                errors.add(new ErrorColumn(
                        error.output(),
                        Columns.union(getMatchDependentIds(), paddedIds),
                        isSpeculative ? Speculation.SPECULATIVE : Speculation.NONE,
                        kind != JoinKind.INNER));
                outputs.add(error.output());
            }
        }
        pairs.replaceAll(ErrorSearches::removeMaterializations);
        pairs.addFirst(joined.node());
        LogicalNode union = new SetOperationPlanner(allocator).uniteCopies(pairs, outputs);
        return new PendingRows(
                raisedError == null ? union : new MaterializeNode(union, List.of(raisedError)),
                joined.conjuncts(),
                errors);
    }

    /** A second join would draw other values, and so miss failing pairs that the hash join has accepted. */
    private static List<Expression> removeRandomConjuncts(List<Expression> conjuncts) {
        return conjuncts.stream()
                .filter(conjunct -> !RandomCalls.containsRandomCall(conjunct))
                .toList();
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

    /** Pairs the rows of {@code input} that have any of {@code errors} with {@code other}, by the conjuncts that are defined in them. */
    private LogicalNode pairFailingRows(
            PendingRows input,
            List<ErrorColumn> errors,
            PendingRows other,
            boolean pairsRepresentatives,
            List<Expression> deferred) {
        LogicalNode failingRows = FilterNode.create(
                input.node(), Columns.concat(List.of(ErrorColumn.testAny(errors)), listOwnConjuncts(input)));
        List<Expression> conjuncts = Columns.concat(keys, residual);
        List<Expression> condition = (kind == JoinKind.INNER ? conjuncts : removeRandomConjuncts(conjuncts))
                .stream()
                        .filter(conjunct -> !input.findErrors(List.of(conjunct)).containsAll(errors))
                        .toList();
        if (!pairsRepresentatives) {
            return joinPairs(other.node(), failingRows, List.of(), condition);
        }
        // The error of each pair is computed from the deferred conjuncts, even from those that are undefined in it.
        TestedColumns tested = testedOutputs.addColumnsOf(Columns.concat(condition, deferred));
        return joinPairs(
                tested.selectRepresentatives(other, allocator),
                tested.selectRepresentatives(input.withNode(failingRows), allocator),
                List.of(),
                condition);
    }

    /** Returns the conjuncts on {@code input} alone, which commonly guard its key, in a form that cannot fail. */
    private List<Expression> listOwnConjuncts(PendingRows input) {
        BitSet ids = input.node().getOutputIds();
        return residual.stream()
                .filter(conjunct -> Columns.readsOnly(conjunct, ids) && ExpressionProperties.isMovable(conjunct))
                .map(conjunct -> Calls.acceptFailingRows(input.acceptUndefinedRows(conjunct)))
                .toList();
    }

    private LogicalNode applyOwnConjuncts(PendingRows input) {
        return FilterNode.create(input.node(), listOwnConjuncts(input));
    }

    private PendingRows makeCopyable(PendingRows rows) {
        return Reproducibility.canCopy(rows.node())
                ? rows
                : rows.withNode(SharedNode.create(
                        Speculation.removeMarks(new ErrorSearches(allocator).replaceMaterializations(rows.node()))));
    }
}
