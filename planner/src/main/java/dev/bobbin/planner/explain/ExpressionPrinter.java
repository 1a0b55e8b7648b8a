package dev.bobbin.planner.explain;

import static java.util.stream.Collectors.joining;

import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Lambda;
import dev.bobbin.plan.expression.Expression.LambdaParameter;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes an expression in a notation close to SQL. */
final class ExpressionPrinter {
    private static final int MAX_LIST_LENGTH = 20;

    private static final Map<String, String> INFIX_SYMBOLS = Map.ofEntries(
            Map.entry(Operators.ADD, "+"),
            Map.entry(Operators.SUBTRACT, "-"),
            Map.entry(Operators.MULTIPLY, "*"),
            Map.entry(Operators.DIVIDE, "/"),
            Map.entry(Operators.MODULUS, "%"),
            Map.entry(Operators.EQUAL, "="),
            Map.entry(Operators.NOT_EQUAL, "<>"),
            Map.entry(Operators.LESS_THAN, "<"),
            Map.entry(Operators.LESS_THAN_OR_EQUAL, "<="),
            Map.entry(Operators.GREATER_THAN, ">"),
            Map.entry(Operators.GREATER_THAN_OR_EQUAL, ">="),
            Map.entry(Operators.NOT_DISTINCT, "IS NOT DISTINCT FROM"),
            Map.entry(Operators.AND, "AND"),
            Map.entry(Operators.OR, "OR"));

    private final List<String> columnNames;

    ExpressionPrinter(List<String> columnNames) {
        this.columnNames = columnNames;
    }

    String print(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> columnNames.get(column.index());
            case Literal literal -> printLiteral(literal);
            case LambdaParameter parameter -> getParameterName(parameter.depth(), parameter.index());
            case Lambda lambda ->
                IntStream.range(0, lambda.parameterTypes().size())
                        .mapToObj(index -> getParameterName(lambda.depth(), index))
                        .collect(joining(", ", "(", ") -> " + print(lambda.body())));
            case Call call -> printCall(call);
        };
    }

    String printList(List<Expression> expressions) {
        return expressions.stream().limit(MAX_LIST_LENGTH).map(this::print).collect(joining(", "))
                + (expressions.size() > MAX_LIST_LENGTH
                        ? ", ... %d more".formatted(expressions.size() - MAX_LIST_LENGTH)
                        : "");
    }

    private String printCall(Call call) {
        List<Expression> arguments = call.arguments();
        String symbol = INFIX_SYMBOLS.get(call.name());
        if (symbol != null) {
            return arguments.stream()
                    .map(argument -> printOperand(call, argument))
                    .collect(joining(" " + symbol + " "));
        }
        return switch (call.name()) {
            case Operators.CAST -> "CAST(%s AS %s)".formatted(print(arguments.getFirst()), call.type());
            case Operators.CALL_SITE, Operators.ROW_VALUE -> print(arguments.getFirst());
            case Operators.IS_NULL -> printOperand(call, arguments.getFirst()) + " IS NULL";
            case Operators.IN ->
                "%s IN (%s)"
                        .formatted(
                                printOperand(call, arguments.getFirst()),
                                printList(arguments.subList(1, arguments.size())));
            default -> "%s(%s)".formatted(call.name().replace("$", ""), printList(arguments));
        };
    }

    private String printOperand(Call parent, Expression operand) {
        boolean needsParentheses = operand instanceof Call call
                && INFIX_SYMBOLS.containsKey(call.name())
                && (isLogical(call) || !isLogical(parent));
        return needsParentheses ? "(" + print(operand) + ")" : print(operand);
    }

    private static boolean isLogical(Call call) {
        return call.name().equals(Operators.AND) || call.name().equals(Operators.OR);
    }

    private static String getParameterName(int depth, int index) {
        return "x" + depth + "_" + index;
    }

    private static String printLiteral(Literal literal) {
        Type type = literal.type();
        return switch (literal.value()) {
            case Value.NullValue _ -> "NULL";
            case Value.BooleanValue(boolean value) -> Boolean.toString(value);
            case Value.DoubleValue(double value) -> Double.toString(value);
            case Value.LongValue _, Value.Int128Value _ -> {
                String text = ValueFormatter.format(type, literal.value());
                yield Types.isNumeric(type) ? text : "%s '%s'".formatted(type, text);
            }
            case Value.BytesValue(byte[] bytes)
            when type == SimpleType.NUMBER -> "number '%s'".formatted(Numbers.format(bytes));
            case Value.BytesValue bytes ->
                Types.isText(type) || type == SimpleType.JSON
                        ? "'"
                                + bytes.toString()
                                        .replace("'", "''")
                                        .replace("\n", "\\n")
                                        .replace("\r", "\\r") + "'"
                        : "X'" + HexFormat.of().formatHex(bytes.value()) + "'";
            case Value.ArrayValue _, Value.MapValue _, Value.RowValue _ -> "<" + type + ">";
        };
    }
}
