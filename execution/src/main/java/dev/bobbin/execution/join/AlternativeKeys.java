package dev.bobbin.execution.join;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds hash keys in the disjunctions of a join's filter. */
final class AlternativeKeys {
    /** Each alternative needs a hash table of all build rows. */
    private static final int MAX_ALTERNATIVE_COUNT = 8;

    private AlternativeKeys() {}

    /** Returns lists of keys such that each pair for which {@code filter} is true or fails is equal in one of them, or no lists. */
    static List<List<MatchKey>> extract(Expression filter, int probeColumnCount) {
        List<Expression> conjuncts = Expressions.splitConjuncts(filter);
        for (Expression conjunct : conjuncts) {
            Map<List<MatchKey>, List<Expression>> disjunctsByKeys = splitDisjuncts(conjunct).stream()
                    .collect(Collectors.groupingBy(
                            disjunct -> listKeys(disjunct, probeColumnCount), LinkedHashMap::new, Collectors.toList()));
            if (disjunctsByKeys.size() <= MAX_ALTERNATIVE_COUNT && !disjunctsByKeys.containsKey(List.of())) {
                List<List<MatchKey>> alternatives = new ArrayList<>();
                disjunctsByKeys.forEach((keys, disjuncts) -> addAlternatives(
                        keys,
                        combinePredicates(Operators.AND, List.of(filter, combinePredicates(Operators.OR, disjuncts))),
                        probeColumnCount,
                        alternatives));
                return alternatives;
            }
        }
        return List.of();
    }

    /** The keys that are most likely to fail come last, so that the others narrow their failing rows. */
    private static List<MatchKey> listKeys(Expression disjunct, int probeColumnCount) {
        return Expressions.splitConjuncts(disjunct).stream()
                .map(part -> Expressions.unwrapCall(part, Operators.TRUE_OR_ERROR))
                .sorted(Comparator.comparing(CallProperties::canRejectValues).thenComparing(CallProperties::needsGuard))
                .flatMap(part -> findKey(part, probeColumnCount).stream())
                .toList();
    }

    /**
     * A key is computed for every row of its side, also where {@code condition} guards it, so its errors become nulls. A further
     * alternative takes the failing rows to the filter, which decides whether their errors count.
     */
    private static void addAlternatives(
            List<MatchKey> keys, Expression condition, int probeColumnCount, List<List<MatchKey>> alternatives) {
        Expression probeGuard = extractGuard(condition, column -> column < probeColumnCount);
        Expression buildGuard = Expressions.mapColumns(
                extractGuard(condition, column -> column >= probeColumnCount), column -> column - probeColumnCount);
        List<MatchKey> caughtKeys = new ArrayList<>();
        BiConsumer<List<Expression>, List<Expression>> addFailingRows = (probe, build) -> alternatives.add(
                Stream.concat(caughtKeys.stream(), Stream.of(new MatchKey(createFlag(probe), createFlag(build), false)))
                        .toList());
        for (MatchKey key : keys) {
            if (CallProperties.canRejectValues(key.probe())) {
                addFailingRows.accept(List.of(probeGuard, testFailure(key.probe())), List.of(buildGuard));
            }
            if (CallProperties.canRejectValues(key.build())) {
                addFailingRows.accept(List.of(probeGuard), List.of(buildGuard, testFailure(key.build())));
            }
            caughtKeys.add(new MatchKey(suppressErrors(key.probe()), suppressErrors(key.build()), false));
        }
        alternatives.add(caughtKeys);
    }

    /** Returns a predicate on one side's columns that is true wherever {@code condition} is true or fails. */
    private static Expression extractGuard(Expression condition, IntPredicate isOnSide) {
        if (condition instanceof Call call
                && (call.name().equals(Operators.AND) || call.name().equals(Operators.OR))) {
            return combinePredicates(
                    call.name(),
                    call.arguments().stream()
                            .map(argument -> extractGuard(argument, isOnSide))
                            .distinct()
                            .toList());
        }
        return canEvaluateEarly(condition)
                        && Expressions.getReferencedColumns(condition).stream().allMatch(isOnSide)
                ? new Call(Operators.TRUE_OR_ERROR, List.of(condition), SimpleType.BOOLEAN)
                : Expression.TRUE;
    }

    private static Expression testFailure(Expression operand) {
        return new Call(
                Operators.IS_ERROR,
                List.of(new Call(Operators.ERROR_OF, List.of(operand), VarcharType.VARCHAR)),
                SimpleType.BOOLEAN);
    }

    /** Returns a key that is true where all {@code predicates} are, and else null, which matches no row. */
    private static Expression createFlag(List<Expression> predicates) {
        return new Call(
                Operators.CASE,
                List.of(
                        combinePredicates(Operators.AND, predicates),
                        Expression.TRUE,
                        new Expression.Literal(SimpleType.BOOLEAN, Value.NULL)),
                SimpleType.BOOLEAN);
    }

    private static Expression combinePredicates(String operator, List<Expression> predicates) {
        return predicates.size() == 1 ? predicates.getFirst() : new Call(operator, predicates, SimpleType.BOOLEAN);
    }

    private static List<Expression> splitDisjuncts(Expression condition) {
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

    private static Optional<MatchKey> findKey(Expression predicate, int probeColumnCount) {
        if (!(predicate instanceof Call call) || !call.name().equals(Operators.EQUAL) || !canEvaluateEarly(call)) {
            return Optional.empty();
        }
        return Stream.of(call.arguments(), call.arguments().reversed())
                .filter(operands -> isKey(operands.getFirst(), operands.getLast(), probeColumnCount))
                .findFirst()
                .map(operands -> new MatchKey(
                        operands.getLast(),
                        Expressions.mapColumns(operands.getFirst(), column -> column - probeColumnCount),
                        false));
    }

    /** Returns whether each operand reads only its own side, and both compare alike. */
    private static boolean isKey(Expression build, Expression probe, int probeColumnCount) {
        return Expressions.getReferencedColumns(build).nextSetBit(0) >= probeColumnCount
                && Expressions.getReferencedColumns(probe).length() <= probeColumnCount
                && (build.type().equals(probe.type())
                        || (build.type() instanceof VarcharType && probe.type() instanceof VarcharType));
    }

    /** Returns whether {@code condition} may be computed for rows that the filter would not reach. */
    private static boolean canEvaluateEarly(Expression condition) {
        return CallProperties.isDeterministic(condition) && !CallProperties.canFailExplicitly(condition);
    }

    private static Expression suppressErrors(Expression operand) {
        return operand instanceof Expression.ColumnReference
                ? operand
                : new Call(Operators.CATCH, List.of(operand), operand.type());
    }
}
