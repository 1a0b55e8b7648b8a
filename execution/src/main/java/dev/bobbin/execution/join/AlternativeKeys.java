package dev.bobbin.execution.join;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds hash keys in the disjunctions of a join's filter. */
final class AlternativeKeys {
    /** Each alternative needs a hash table of all build rows. */
    private static final int MAX_ALTERNATIVE_COUNT = 8;

    private AlternativeKeys() {}

    /** Returns lists of keys such that each pair that passes {@code filter} is equal in one of them, or no lists. */
    static List<List<MatchKey>> extract(Expression filter, int probeColumnCount) {
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            List<List<MatchKey>> alternatives = splitDisjuncts(conjunct).stream()
                    .map(disjunct -> Expressions.splitConjuncts(disjunct).stream()
                            .flatMap(part -> findKey(part, probeColumnCount).stream())
                            .toList())
                    .distinct()
                    .toList();
            if (alternatives.size() <= MAX_ALTERNATIVE_COUNT
                    && alternatives.stream().noneMatch(List::isEmpty)) {
                return alternatives;
            }
        }
        return List.of();
    }

    static List<Expression> splitDisjuncts(Expression condition) {
        Expression predicate = Expressions.unwrapCall(condition, Operators.TRUE_OR_ERROR);
        if (predicate instanceof Call call && call.name().equals(Operators.OR)) {
            return call.arguments().stream()
                    .flatMap(argument -> splitDisjuncts(argument).stream())
                    .toList();
        }
        if (predicate instanceof Call call && call.name().equals(Operators.IN)) {
            return call.arguments().stream()
                    .skip(1)
                    .<Expression>map(candidate -> new Call(
                            Operators.EQUAL, List.of(call.arguments().getFirst(), candidate), SimpleType.BOOLEAN))
                    .toList();
        }
        return List.of(predicate);
    }

    /** A key is computed for every row of its side, also where the filter would guard it, so its errors become nulls. */
    private static Optional<MatchKey> findKey(Expression predicate, int probeColumnCount) {
        if (!(Expressions.unwrapCall(predicate, Operators.TRUE_OR_ERROR) instanceof Call call)
                || !call.name().equals(Operators.EQUAL)
                || !JoinBounds.canEvaluateEarly(call)) {
            return Optional.empty();
        }
        return Stream.of(call.arguments(), call.arguments().reversed())
                .map(operands -> JoinBounds.match(operands.getFirst(), operands.getLast(), probeColumnCount))
                .filter(Objects::nonNull)
                .findFirst()
                .map(operands -> new MatchKey(
                        OperandEncoder.suppressErrors(operands.probe()),
                        OperandEncoder.suppressErrors(operands.build()),
                        false));
    }
}
