package dev.bobbin.planner.expression;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Comparison;
import dev.bobbin.planner.logical.ExpressionProperties;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Builds AND, OR and NOT of simplified arguments, by laws that hold in three-valued logic. */
public final class BooleanSimplifier {
    private BooleanSimplifier() {}

    public static Expression and(List<Expression> arguments) {
        List<Expression> conjuncts = removeDuplicates(arguments.stream()
                .flatMap(argument -> Expressions.splitConjuncts(argument).stream())
                .toList());
        return conjuncts.contains(Expression.FALSE) ? Expression.FALSE : Expressions.combineConjuncts(conjuncts);
    }

    public static Expression or(List<Expression> arguments) {
        List<Expression> disjuncts = removeDuplicates(arguments.stream()
                .flatMap(argument -> Calls.splitDisjuncts(argument).stream())
                .filter(argument -> !argument.equals(Expression.FALSE))
                .toList());
        if (disjuncts.contains(Expression.TRUE)) {
            return Expression.TRUE;
        }
        if (disjuncts.size() < 2) {
            return Calls.or(disjuncts);
        }
        return convertToIn(disjuncts).orElseGet(() -> extractCommonFactors(disjuncts));
    }

    /** Simplifies the predicate of a filter or a join, for which null and false are the same. */
    public static Expression treatNullAsFalse(Expression predicate) {
        if (Calls.isNullLiteral(predicate)) {
            return Expression.FALSE;
        }
        boolean conjunction = Calls.isCall(predicate, Operators.AND);
        if (!conjunction && !Calls.isCall(predicate, Operators.OR)) {
            return predicate;
        }
        List<Expression> arguments = Expressions.getChildren(predicate).stream()
                .map(BooleanSimplifier::treatNullAsFalse)
                .toList();
        if (arguments.equals(Expressions.getChildren(predicate))) {
            return predicate;
        }
        return conjunction ? and(arguments) : or(arguments);
    }

    static Expression not(Expression argument) {
        if (argument instanceof Literal) {
            return Calls.isNullLiteral(argument)
                    ? argument
                    : argument.equals(Expression.TRUE) ? Expression.FALSE : Expression.TRUE;
        }
        if (!(argument instanceof Call call)) {
            return Calls.not(argument);
        }
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case Operators.NOT -> arguments.getFirst();
            case Operators.AND ->
                or(arguments.stream().map(BooleanSimplifier::not).toList());
            case Operators.OR ->
                and(arguments.stream().map(BooleanSimplifier::not).toList());
            default ->
                Comparison.find(call.name())
                        .filter(_ -> ExpressionProperties.hasExactEquality(
                                arguments.getFirst().type()))
                        .map(comparison ->
                                Calls.compare(comparison.negate().getOperator(), arguments.get(0), arguments.get(1)))
                        .orElseGet(() -> Calls.not(call));
        };
    }

    private static List<Expression> removeDuplicates(List<Expression> expressions) {
        Set<Expression> seen = new LinkedHashSet<>();
        return expressions.stream()
                .filter(expression -> seen.add(expression) || !CallProperties.isDeterministic(expression))
                .toList();
    }

    /** Rewrites {@code x = 1 OR x = 2} as {@code x IN (1, 2)}. */
    private static Optional<Expression> convertToIn(List<Expression> disjuncts) {
        List<Expression> arguments = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            if (!Calls.isCall(disjunct, Operators.EQUAL) && !Calls.isCall(disjunct, Operators.IN)) {
                return Optional.empty();
            }
            List<Expression> operands = Expressions.getChildren(disjunct);
            if (arguments.isEmpty()) {
                arguments.add(operands.getFirst());
            }
            Expression value = arguments.getFirst();
            List<Expression> candidates = operands.subList(1, operands.size());
            if (!operands.getFirst().equals(value)
                    || !candidates.stream()
                            .allMatch(candidate -> candidate instanceof Literal
                                    && candidate.type().equals(value.type()))) {
                return Optional.empty();
            }
            arguments.addAll(candidates);
        }
        return CallProperties.isDeterministic(arguments.getFirst())
                ? Optional.of(new Call(Operators.IN, arguments, SimpleType.BOOLEAN))
                : Optional.empty();
    }

    /** Rewrites {@code (a AND b) OR (a AND c)} as {@code a AND (b OR c)}, which often uncovers a join key. A factor that can fail stays behind the terms that guard it. */
    private static Expression extractCommonFactors(List<Expression> disjuncts) {
        List<List<Expression>> terms =
                disjuncts.stream().map(Expressions::splitConjuncts).toList();
        List<Set<Expression>> factorSets =
                terms.stream().<Set<Expression>>map(HashSet::new).toList();
        Set<Expression> common = terms.getFirst().stream()
                .filter(factor -> factorSets.stream().allMatch(factors -> factors.contains(factor)))
                .filter(ExpressionProperties::isUnguarded)
                .collect(ImmutableSet.toImmutableSet());
        Set<Expression> leading = common.stream()
                .filter(factor -> !CallProperties.canFail(factor)
                        || terms.stream().allMatch(term -> common.containsAll(term.subList(0, term.indexOf(factor)))))
                .collect(ImmutableSet.toImmutableSet());
        // A guarded factor can follow the disjunction only if it guards no term itself.
        boolean canExtractAll = terms.stream()
                .flatMap(List::stream)
                .allMatch(factor -> common.contains(factor) || !CallProperties.canFail(factor));
        Set<Expression> extracted = canExtractAll ? common : leading;
        if (extracted.isEmpty()) {
            return Calls.or(disjuncts);
        }
        List<Expression> remainders = terms.stream()
                .map(term -> Expressions.combineConjuncts(term.stream()
                        .filter(factor -> !extracted.contains(factor))
                        .toList()))
                .toList();
        return and(
                Columns.concat(Columns.concat(leading, List.of(or(remainders))), Sets.difference(extracted, leading)));
    }
}
