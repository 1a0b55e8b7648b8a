package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.Speculation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Hashes the keys that can fail beside those that cannot, in a join that raises its errors at once. A mark join with a copy of the right
 * input first evaluates the condition for the pairs in which such a key fails. It never copies the left input, so a series of joins stays linear.
 */
final class CheckedKeys {
    private final JoinNode join;
    private final ColumnAllocator allocator;
    private final List<Equality> safeKeys = new ArrayList<>();
    private final List<Equality> failingKeys = new ArrayList<>();
    private final List<Expression> residual = new ArrayList<>();

    private CheckedKeys(JoinNode join, ColumnAllocator allocator) {
        this.join = join;
        this.allocator = allocator;
        for (Expression conjunct : join.conjuncts()) {
            Equality.find(conjunct, join.left().getOutputIds(), join.right().getOutputIds())
                    .ifPresentOrElse(
                            (CallProperties.canRejectValues(conjunct) ? failingKeys : safeKeys)::add,
                            () -> residual.add(conjunct));
        }
    }

    /** Returns an equivalent join none of whose keys can fail, or nothing if {@code join} lacks either kind of key. */
    static Optional<JoinNode> rewriteJoin(JoinNode join, ColumnAllocator allocator) {
        CheckedKeys keys = new CheckedKeys(join, allocator);
        return !keys.failingKeys.isEmpty()
                        && keys.safeKeys.stream().anyMatch(key -> !key.nullsEqual())
                        && keys.failingKeys.stream().noneMatch(Equality::nullsEqual)
                        && join.conjuncts().stream().allMatch(ExpressionProperties::isMovable)
                        && join.conjuncts().stream()
                                .allMatch(conjunct -> Speculation.of(conjunct) != Speculation.UNCHECKED)
                        && Reproducibility.canCopy(join.right())
                ? Optional.of(keys.build())
                : Optional.empty();
    }

    private JoinNode build() {
        LogicalNode checked = join.left();
        List<Expression> marks = new ArrayList<>();
        for (boolean isLeft : List.of(true, false)) {
            List<Expression> tests = failingKeys.stream()
                    .map(key -> isLeft ? key.left() : key.right())
                    .filter(CallProperties::canRejectValues)
                    .map(operand -> Calls.not(Calls.isNull(ErrorColumn.getErrorOf(operand))))
                    .toList();
            if (!tests.isEmpty()) {
                ColumnReference mark = allocator.allocate(SimpleType.BOOLEAN);
                checked = checkFailingPairs(checked, isLeft, Calls.or(tests), mark);
                marks.add(mark);
            }
        }
        ComputeBuilder left = new ComputeBuilder(allocator, checked);
        ComputeBuilder right = new ComputeBuilder(allocator, join.right());
        List<Expression> conjuncts = new ArrayList<>(Lists.transform(safeKeys, Equality::toExpression));
        for (Equality key : failingKeys) {
            // No mark is true. Reading them keeps their joins from being pruned.
            Expression value =
                    Calls.choose(Calls.or(marks), Calls.nullOf(key.left().type()), ErrorColumn.catchErrors(key.left()));
            conjuncts.add(
                    new Equality(left.add(value), right.add(ErrorColumn.catchErrors(key.right())), key.nullsEqual())
                            .toExpression());
        }
        return join.withSides(left.build(), right.build()).withConjuncts(Columns.concat(conjuncts, residual));
    }

    /** Only the rows of one input for which {@code keyFails} holds are paired, since the others get null keys. */
    private LogicalNode checkFailingPairs(
            LogicalNode leftRows, boolean isLeft, Expression keyFails, ColumnReference mark) {
        ComputeBuilder left = new ComputeBuilder(allocator, leftRows);
        List<Expression> conjuncts = new ArrayList<>();
        for (Equality key : safeKeys) {
            Expression value = isLeft
                    ? Calls.choose(keyFails, key.left(), Calls.nullOf(key.left().type()))
                    : key.left();
            conjuncts.add(new Equality(left.add(value), key.right(), key.nullsEqual()).toExpression());
        }
        List<Expression> others = Columns.concat(Lists.transform(failingKeys, Equality::toExpression), residual);
        conjuncts.addAll(Lists.transform(others, Calls::acceptFailingRows));
        conjuncts.add(Calls.not(ErrorColumn.createCheck(ErrorColumn.getErrorOfConjuncts(others))));
        LogicalNode right = isLeft ? join.right() : new FilterNode(join.right(), List.of(keyFails));
        return new JoinNode(JoinKind.MARK, left.build(), right, conjuncts, new JoinNode.Mark(mark, null))
                .withCopyOfRight(allocator);
    }
}
