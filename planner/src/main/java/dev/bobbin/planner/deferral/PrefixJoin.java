package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Comparison;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import dev.bobbin.planner.rewrite.SetOperationPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An inner or left join by equalities and one inequality. If both inputs are sorted together, the matches of a left row are all right rows
 * on one side of it, so a window can aggregate or search them without listing any pair. See journal/inequality-joins.md.
 *
 * <p>It is planned with the deferred errors, because an error of a right row counts only for the left rows that match it.
 */
record PrefixJoin(
        JoinNode join,
        List<Equality> keys,
        Expression leftOperand,
        Expression rightOperand,
        boolean rightIsSmaller,
        boolean strict) {
    /** Exchanging and sorting a row costs about as much as joining and aggregating this many pairs. */
    private static final double PAIRS_PER_SORTED_ROW = 16;

    /**
     * What a window computes from the matches of each left row.
     *
     * @param marker the column that is true in the right rows, and null in the left ones
     * @param matchesFollow whether the matches come after a left row, nearest first and then ordered by {@code tieKeys}, or else before it
     * @param calls like {@code tieKeys}, they read only {@code marker}, {@code constants}, and columns that the caller has added to the right input
     * @param isMatched a predicate on the outputs of {@code calls}
     */
    record Search(
            ColumnReference marker,
            boolean matchesFollow,
            List<OrderKey> tieKeys,
            List<Assignment> constants,
            List<WindowInvocation> calls,
            Expression isMatched) {}

    /** Returns the forms of {@code node}, with either input as the left one. */
    static Stream<PrefixJoin> streamForms(LogicalNode node) {
        if (!(node instanceof JoinNode join)) {
            return Stream.empty();
        }
        Stream<JoinNode> joins = switch (join.kind()) {
            case INNER -> Stream.of(join, join.withSides(join.right(), join.left()));
            case LEFT -> Stream.of(join);
            case FULL, SEMI, ANTI, MARK -> Stream.empty();
        };
        return joins.flatMap(each -> parseCondition(each).stream());
    }

    private static Optional<PrefixJoin> parseCondition(JoinNode join) {
        BitSet leftIds = join.left().getOutputIds();
        BitSet rightIds = join.right().getOutputIds();
        List<Expression> others = join.conjuncts().stream()
                .filter(conjunct -> CallProperties.canRejectValues(conjunct)
                        || Equality.find(conjunct, leftIds, rightIds).isEmpty())
                .toList();
        if (others.size() != 1 || !(others.getFirst() instanceof Call call) || !ExpressionProperties.isMovable(call)) {
            return Optional.empty();
        }
        Comparison comparison = Comparison.find(call.name()).orElse(Comparison.EQUAL);
        if (comparison == Comparison.EQUAL || comparison == Comparison.NOT_EQUAL) {
            return Optional.empty();
        }
        boolean isLeftFirst = Columns.readsOnly(call.arguments().getFirst(), leftIds);
        List<Expression> operands =
                isLeftFirst ? call.arguments() : call.arguments().reversed();
        if (!Columns.readsOnly(operands.getFirst(), leftIds)
                || !Columns.readsOnly(operands.getLast(), rightIds)
                || ExpressionProperties.isNested(operands.getFirst().type())) {
            return Optional.empty();
        }
        boolean isLess = comparison == Comparison.LESS_THAN || comparison == Comparison.LESS_THAN_OR_EQUAL;
        return Optional.of(new PrefixJoin(
                join,
                join.getEqualities(),
                operands.getFirst(),
                operands.getLast(),
                isLess != isLeftFirst,
                comparison == Comparison.LESS_THAN || comparison == Comparison.GREATER_THAN));
    }

    /** The estimate of a join assumes uniform keys, and one frequent key suffices to make it quadratic. */
    boolean isCheaperThanPairs(Estimator estimator) {
        NodeEstimate left = estimator.estimate(join.left());
        NodeEstimate right = estimator.estimate(join.right());
        double topPairCount = countTopRows(left, Equality::left) * countTopRows(right, Equality::right) / 2;
        return Math.max(estimator.estimateRowCount(join), topPairCount)
                > PAIRS_PER_SORTED_ROW * (left.getRowCount() + right.getRowCount());
    }

    private double countTopRows(NodeEstimate input, Function<Equality, Expression> side) {
        return input.getRowCount()
                * input.estimateTopFraction(keys.stream()
                        .map(side)
                        .filter(ColumnReference.class::isInstance)
                        .map(ColumnReference.class::cast)
                        .toList());
    }

    static WindowInvocation createCall(
            ColumnReference output,
            String name,
            List<ColumnReference> arguments,
            WindowModifiers modifiers,
            boolean matchesFollow) {
        WindowFrame.Bound currentRow = new WindowFrame.Bound(WindowFrame.BoundType.CURRENT_ROW, null);
        WindowFrame frame = new WindowFrame(
                WindowFrame.Unit.ROWS,
                matchesFollow ? currentRow : WindowInvocation.WHOLE_PARTITION.start(),
                matchesFollow ? WindowInvocation.WHOLE_PARTITION.end() : currentRow);
        return new WindowInvocation(output, name, arguments, frame, List.of(), modifiers);
    }

    /** A row whose key is undefined would belong to every partition of the window. */
    boolean hasDefinedKeys(PendingRows left, PendingRows right) {
        List<Expression> conjuncts = Lists.transform(keys, Equality::toExpression);
        return left.findErrors(conjuncts).isEmpty()
                && right.findErrors(conjuncts).isEmpty();
    }

    /**
     * Returns each left row that the join keeps, once, with the outputs of the search and the least errors of its matches.
     *
     * @param resultIds the columns that the caller computes from those outputs
     */
    PendingRows searchMatches(
            PendingRows leftRows, PendingRows rightRows, Search search, BitSet resultIds, ColumnAllocator allocator) {
        PendingRows storedLeft = leftRows.storeErrors(allocator);
        SortedInput left = SortedInput.create(storedLeft, leftOperand, allocator);
        SortedInput right = SortedInput.create(rightRows.storeErrors(allocator), rightOperand, allocator);
        List<WindowInvocation> calls = new ArrayList<>(search.calls());
        List<ErrorColumn> errors = new ArrayList<>();
        for (ErrorColumn error : right.rows().errors()) {
            ColumnReference least = allocator.allocate(VarcharType.VARCHAR);
            calls.add(createCall(
                    least, AggregateNames.MIN, List.of(error.column()), WindowModifiers.NONE, search.matchesFollow()));
            errors.add(new ErrorColumn(least, resultIds, error.speculation(), error.invalidatesOtherRows()));
        }
        List<Assignment> matchedErrors = new ArrayList<>();
        for (ErrorColumn error : left.rows().errors()) {
            if (storedLeft.errors().stream().anyMatch(each -> each.column().equals(error.column()))) {
                errors.add(error.affectsAny(List.of(left.operand())) ? error.addUndefinedIds(resultIds) : error);
            } else {
                // The operand fails only in a pair.
                ColumnReference matched = allocator.allocate(VarcharType.VARCHAR);
                matchedErrors.add(new Assignment(
                        matched, Calls.choose(search.isMatched(), error.column(), Calls.nullOf(matched.type()))));
                errors.add(new ErrorColumn(matched, resultIds, error.speculation()));
            }
        }
        // IS NULL would be estimated to keep hardly any row.
        List<Expression> conjuncts = Lists.newArrayList(
                Calls.compare(Operators.NOT_DISTINCT, search.marker(), Calls.nullOf(SimpleType.BOOLEAN)));
        if (join.kind() == JoinKind.INNER) {
            conjuncts.add(search.isMatched());
        }
        LogicalNode rows = new FilterNode(buildWindow(left, right, search, calls, allocator), conjuncts);
        return new PendingRows(ComputeNode.create(rows, matchedErrors), List.of(), errors);
    }

    /** An input with its operand as a column, which is null for a NaN. */
    private record SortedInput(PendingRows rows, ColumnReference operand) {
        static SortedInput create(PendingRows rows, Expression operand, ColumnAllocator allocator) {
            Expression value = Calls.convertNanToNull(operand);
            if (value instanceof ColumnReference column) {
                return new SortedInput(rows, column);
            }
            ColumnReference column = allocator.allocate(value.type());
            return new SortedInput(
                    rows.computeColumns(List.of(new Assignment(column, value)), _ -> true, allocator), column);
        }

        Expression testUndefined() {
            return ErrorColumn.testAny(rows.findErrors(List.of(operand)));
        }
    }

    private WindowNode buildWindow(
            SortedInput left,
            SortedInput right,
            Search search,
            List<WindowInvocation> calls,
            ColumnAllocator allocator) {
        CommonColumns common = new CommonColumns(allocator);
        List<Expression> rightConjuncts = new ArrayList<>();
        List<ColumnReference> partitionKeys = new ArrayList<>();
        for (Equality key : keys) {
            partitionKeys.add(common.addColumn(key.left(), key.right()));
            if (!key.nullsEqual()) {
                rightConjuncts.add(Calls.equalsItself(key.right()));
            }
        }
        boolean precede = !search.matchesFollow();
        List<OrderKey> order = new ArrayList<>();
        if (left.testUndefined().equals(Expression.FALSE)
                && right.testUndefined().equals(Expression.FALSE)) {
            rightConjuncts.add(Calls.not(Calls.isNull(right.operand())));
        } else {
            // An undefined operand matches every row, and a null one no other.
            Expression rightSection = Calls.choose(
                    right.testUndefined(),
                    Calls.bigint(0),
                    Calls.choose(Calls.isNull(right.operand()), Calls.bigint(2), Calls.bigint(1)));
            Expression leftSection = Calls.choose(left.testUndefined(), Calls.bigint(3), Calls.bigint(1));
            order.add(new OrderKey(common.addColumn(leftSection, rightSection), precede, false));
        }
        order.add(new OrderKey(common.addColumn(left.operand(), right.operand()), rightIsSmaller == precede, precede));
        order.add(new OrderKey(search.marker(), true, strict == precede));
        order.addAll(search.tieKeys());

        LogicalNode leftBranch = ComputeNode.create(left.rows().node(), common.leftValues);
        LogicalNode rightBranch = new ComputeNode(
                FilterNode.create(right.rows().node(), rightConjuncts),
                Columns.concat(common.rightValues, List.of(new Assignment(search.marker(), Expression.TRUE))));
        WindowNode window = new WindowNode(leftBranch, partitionKeys, order, calls);
        BitSet readIds = Columns.subtract(Columns.getIds(window.getExpressions()), leftBranch.getOutputIds());
        LogicalNode union = new SetOperationPlanner(allocator)
                .uniteCopies(
                        List.of(leftBranch, rightBranch),
                        Columns.concat(leftBranch.getOutputs(), Columns.retain(rightBranch.getOutputs(), readIds)));
        return window.withInput(ComputeNode.create(union, search.constants()));
    }

    /** The columns that both branches of the union have. A column of the left input keeps its ID, so that its rows hold it once. */
    private static final class CommonColumns {
        private final ColumnAllocator allocator;
        private final List<Assignment> leftValues = new ArrayList<>();
        private final List<Assignment> rightValues = new ArrayList<>();

        CommonColumns(ColumnAllocator allocator) {
            this.allocator = allocator;
        }

        /** The types of {@code left} and {@code right} differ at most in a text length. */
        ColumnReference addColumn(Expression left, Expression right) {
            Type type = left.type().equals(right.type())
                    ? left.type()
                    : TypeCoercion.getCommonSuperType(left.type(), right.type()).orElseThrow();
            ColumnReference column;
            if (left instanceof ColumnReference reused
                    && reused.type().equals(type)
                    && rightValues.stream().noneMatch(each -> each.output().equals(reused))) {
                column = reused;
            } else {
                column = allocator.allocate(type);
                leftValues.add(new Assignment(column, Calls.cast(left, type)));
            }
            rightValues.add(new Assignment(column, Calls.cast(right, type)));
            return column;
        }
    }
}
