package dev.bobbin.planner.expression;

import com.google.common.collect.Streams;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.cast.FromJsonCast;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Lambda;
import dev.bobbin.plan.expression.Expression.LambdaParameter;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Comparison;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Folds constants and normalizes expressions. The result has the same type and value, nulls and NaN included. */
public final class ExpressionSimplifier {
    private static final String CONCAT = "concat";

    private final Evaluator evaluator;
    private final ComparisonSimplifier comparisons;

    public ExpressionSimplifier(Evaluator evaluator) {
        this.evaluator = evaluator;
        this.comparisons = new ComparisonSimplifier(evaluator);
    }

    public Expression simplify(Expression expression) {
        return switch (expression) {
            case Call call -> simplifyCall(FromJsonCast.rewriteOperands(call, this::simplify));
            case Lambda lambda -> new Lambda(lambda.depth(), lambda.parameterTypes(), simplify(lambda.body()));
            case ColumnReference _, Literal _, LambdaParameter _ -> expression;
        };
    }

    /** Replaces the columns of {@code expression}, and simplifies it if that changed it. */
    public Expression substitute(Expression expression, Function<ColumnReference, Expression> replacement) {
        Expression replaced = Expressions.replaceColumns(expression, replacement);
        return replaced.equals(expression) ? expression : simplify(replaced);
    }

    private Expression simplifyCall(Call call) {
        ThreadControl.yieldIfNeeded();
        if (isConstant(call, Integer.MAX_VALUE) && CallProperties.isDeterministic(call)) {
            Optional<Literal> folded = evaluator.fold(call);
            if (folded.isPresent()) {
                return folded.get();
            }
        }
        List<Expression> arguments = call.arguments();
        if (arguments.stream().anyMatch(Calls::isNullLiteral) && FunctionRegistry.isNullPropagating(call.name())) {
            return Calls.nullOf(call.type());
        }
        return switch (call.name()) {
            case Operators.AND -> BooleanSimplifier.and(arguments);
            case Operators.OR -> BooleanSimplifier.or(arguments);
            case Operators.NOT -> BooleanSimplifier.not(arguments.getFirst());
            case Operators.CAST -> simplifyCast(arguments.getFirst(), call.type());
            case Operators.TRUE_OR_ERROR -> Calls.acceptFailingRows(arguments.getFirst());
            case Operators.CASE -> simplifyCase(call);
            case Operators.COALESCE -> simplifyCoalesce(call);
            case Operators.IN -> comparisons.simplifyIn(call);
            case CONCAT -> flattenConcat(call);
            default ->
                Comparison.find(call.name())
                        .map(comparison -> comparisons.simplify(comparison, arguments.get(0), arguments.get(1)))
                        .orElse(call);
        };
    }

    /** Casts the fields of a row constructor instead of the row, so that comparisons see its fields. */
    private Expression simplifyCast(Expression argument, Type target) {
        if (!Calls.isCall(argument, Operators.ROW) || !(target instanceof RowType row)) {
            return Calls.cast(argument, target);
        }
        return new Call(
                Operators.ROW,
                Streams.zip(
                                Expressions.getChildren(argument).stream(),
                                row.getFieldTypes().stream(),
                                (field, type) -> simplifyCall(new Call(Operators.CAST, List.of(field), type)))
                        .toList(),
                target);
    }

    /** Returns whether {@code expression} reads no column, and no parameter of a lambda shallower than {@code depth}. */
    private static boolean isConstant(Expression expression, int depth) {
        return switch (expression) {
            case Literal _ -> true;
            case ColumnReference _ -> false;
            case LambdaParameter parameter -> parameter.depth() >= depth;
            case Lambda lambda -> isConstant(lambda.body(), Math.min(depth, lambda.depth()));
            case Call call -> call.arguments().stream().allMatch(argument -> isConstant(argument, depth));
        };
    }

    /** Nested calls would each copy and retain their prefix, which is quadratic in the length of a {@code ||} chain. */
    private static Expression flattenConcat(Call call) {
        if (!(call.type() instanceof VarcharType)) {
            return call;
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            if (argument instanceof Call nested && nested.name().equals(CONCAT)) {
                operands.addAll(nested.arguments());
            } else {
                operands.add(argument);
            }
        }
        return new Call(CONCAT, operands, call.type());
    }

    private static Expression simplifyCase(Call call) {
        List<Expression> arguments = call.arguments();
        List<Expression> kept = new ArrayList<>();
        Expression otherwise = arguments.getLast();
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
            Expression condition = arguments.get(i);
            if (condition.equals(Expression.TRUE)) {
                otherwise = arguments.get(i + 1);
                break;
            }
            if (!(condition instanceof Literal)) {
                kept.addAll(arguments.subList(i, i + 2));
            }
        }
        kept.add(otherwise);
        return kept.size() == 1 ? Calls.cast(otherwise, call.type()) : new Call(Operators.CASE, kept, call.type());
    }

    private static Expression simplifyCoalesce(Call call) {
        List<Expression> kept = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            if (!Calls.isNullLiteral(argument)) {
                kept.add(argument);
                if (argument instanceof Literal) {
                    break;
                }
            }
        }
        return switch (kept.size()) {
            case 0 -> Calls.nullOf(call.type());
            case 1 -> Calls.cast(kept.getFirst(), call.type());
            default -> new Call(Operators.COALESCE, kept, call.type());
        };
    }
}
