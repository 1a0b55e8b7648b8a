package dev.bobbin.planner.logical;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.JoinBound;
import dev.bobbin.plan.node.JoinBound.Operand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Derives the {@link JoinBound bounds} of a join from its condition, before or after error deferral. */
public final class BoundFinder {
    private final BitSet leftIds;
    private final BitSet rightIds;
    private final List<JoinBound> bounds = new ArrayList<>();

    private BoundFinder(JoinNode join) {
        leftIds = join.left().getOutputIds();
        rightIds = join.right().getOutputIds();
    }

    /** Returns at most one bound of each direction, and prefers two that enclose a range. */
    public static List<JoinBound> findBounds(JoinNode join) {
        BoundFinder finder = new BoundFinder(join);
        join.conjuncts().stream()
                .filter(ExpressionProperties::isMovable)
                .forEach(conjunct -> finder.addBounds(conjunct, List.of()));
        return Lists.cartesianProduct(
                        finder.bounds.stream().filter(JoinBound::leftIsSmaller).toList(),
                        finder.bounds.stream()
                                .filter(bound -> !bound.leftIsSmaller())
                                .toList())
                .stream()
                .max(Comparator.comparingInt(pair -> rateRange(pair.getFirst(), pair.getLast())))
                .orElseGet(() -> finder.bounds.stream().limit(1).toList());
    }

    /** Returns whether {@code bounds}, a result of {@link #findBounds}, limit values of one type from both directions. */
    public static boolean enclosesRange(List<JoinBound> bounds) {
        return bounds.size() == 2 && haveSameType(bounds.getFirst(), bounds.getLast());
    }

    private static boolean haveSameType(JoinBound first, JoinBound second) {
        return compareAlike(first.left().value().type(), second.left().value().type());
    }

    private static boolean compareAlike(Type first, Type second) {
        return first.equals(second) || (first instanceof VarcharType && second instanceof VarcharType);
    }

    private static int rateRange(JoinBound first, JoinBound second) {
        return (haveSameType(first, second) ? 1 : 0)
                + (readSameColumns(first.left(), second.left()) ? 2 : 0)
                + (readSameColumns(first.right(), second.right()) ? 2 : 0);
    }

    private static boolean readSameColumns(Operand first, Operand second) {
        return Columns.readsAny(first.value(), Expressions.getReferencedColumns(second.value()));
    }

    /** @param exemptions predicates on one input each, which make the enclosing conjunct true whatever {@code predicate} is */
    private void addBounds(Expression predicate, List<Expression> exemptions) {
        if (!(predicate instanceof Call call) || readsOneInput(call)) {
            return;
        }
        switch (call.name()) {
            case Operators.TRUE_OR_ERROR, Operators.AND ->
                call.arguments().forEach(argument -> addBounds(argument, exemptions));
            case Operators.OR -> {
                List<Expression> others = new ArrayList<>(call.arguments());
                others.removeIf(this::readsOneInput);
                if (others.size() == 1) {
                    addBounds(
                            others.getFirst(),
                            Columns.concat(
                                    exemptions,
                                    call.arguments().stream()
                                            .filter(this::readsOneInput)
                                            .toList()));
                }
            }
            default ->
                Comparison.find(call.name())
                        .ifPresent(comparison -> addComparison(
                                call.arguments().getFirst(),
                                comparison,
                                call.arguments().getLast(),
                                exemptions));
        }
    }

    private void addComparison(
            Expression first, Comparison comparison, Expression second, List<Expression> exemptions) {
        switch (comparison) {
            case LESS_THAN, LESS_THAN_OR_EQUAL ->
                addInequality(first, second, comparison == Comparison.LESS_THAN, exemptions);
            case GREATER_THAN, GREATER_THAN_OR_EQUAL -> addComparison(second, comparison.flip(), first, exemptions);
            case EQUAL -> {
                // Any other equality is a hash key, or a filter beside one.
                if (!readsOneInput(first) || !readsOneInput(second)) {
                    addInequality(first, second, false, exemptions);
                    addInequality(second, first, false, exemptions);
                }
            }
            case NOT_EQUAL -> {}
        }
    }

    private void addInequality(Expression smaller, Expression larger, boolean strict, List<Expression> exemptions) {
        if (readsOneInput(smaller) && readsOneInput(larger)) {
            addBound(smaller, larger, strict, exemptions);
            return;
        }
        for (DifferenceLimit limit : DifferenceLimit.parseInequality(smaller, larger, this::readsOneInput)) {
            DifferenceLimit.Inequality implied = limit.toInequality(isLeft(limit.minuend()) ? rightIds : leftIds);
            addBound(implied.smaller(), implied.larger(), false, Columns.concat(exemptions, implied.exemptions()));
        }
    }

    private void addBound(Expression smaller, Expression larger, boolean strict, List<Expression> exemptions) {
        boolean leftIsSmaller = isLeft(smaller);
        Expression left = leftIsSmaller ? smaller : larger;
        Expression right = leftIsSmaller ? larger : smaller;
        if (compareAlike(left.type(), right.type())
                && isLeft(left)
                && !Columns.readsAny(right, leftIds)
                && Columns.readsAny(right, rightIds)) {

            bounds.add(new JoinBound(
                    createOperand(left, exemptions.stream().filter(this::isLeft).toList()),
                    createOperand(
                            right,
                            exemptions.stream().filter(each -> !isLeft(each)).toList()),
                    leftIsSmaller,
                    strict));
        }
    }

    /** A row whose operand fails must reach the filter, which decides whether the error counts. */
    private static Operand createOperand(Expression value, List<Expression> exemptions) {
        List<Expression> unbounded = new ArrayList<>();
        exemptions.forEach(exemption -> unbounded.add(
                CallProperties.canFail(exemption)
                        ? new Call(Operators.TRUE_OR_ERROR, List.of(exemption), SimpleType.BOOLEAN)
                        : exemption));
        if (!CallProperties.canFail(value)) {
            return new Operand(value, Calls.or(unbounded));
        }
        unbounded.add(Calls.not(Calls.isNull(new Call(Operators.ERROR_OF, List.of(value), VarcharType.VARCHAR))));
        return new Operand(new Call(Operators.CATCH, List.of(value), value.type()), Calls.or(unbounded));
    }

    private boolean isLeft(Expression expression) {
        return Columns.readsAny(expression, leftIds) && !Columns.readsAny(expression, rightIds);
    }

    private boolean readsOneInput(Expression expression) {
        return Columns.readsOnly(expression, leftIds) || Columns.readsOnly(expression, rightIds);
    }
}
