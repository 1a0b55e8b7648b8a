package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates the predicates over {@code columns} that are true, false and NULL for the same rows in PostgreSQL, and cannot fail there. */
record PostgresFilters(List<PostgresColumn> columns, boolean isUtf8) {
    private static final int MAX_DEPTH = 50;
    private static final Map<String, String> COMPARISONS = Map.of(
            Operators.EQUAL,
            "=",
            Operators.NOT_EQUAL,
            "<>",
            Operators.NOT_DISTINCT,
            "IS NOT DISTINCT FROM",
            Operators.LESS_THAN,
            "<",
            Operators.LESS_THAN_OR_EQUAL,
            "<=",
            Operators.GREATER_THAN,
            ">",
            Operators.GREATER_THAN_OR_EQUAL,
            ">=");

    /** Returns whether both systems agree on which values of {@code type} are equal, and equal ones are identical. */
    static boolean hasSameEquality(Type type, boolean isUtf8) {
        return hasSameOrder(type, isUtf8)
                || (type instanceof CharType && isUtf8)
                || type == SimpleType.BOOLEAN
                || type == SimpleType.UUID
                || type == SimpleType.VARBINARY;
    }

    /** It is false for {@code char}, since Bobbin compares the padded values, and PostgreSQL the trimmed ones. */
    static boolean hasSameOrder(Type type, boolean isUtf8) {
        return Types.isIntegral(type)
                || type instanceof DecimalType
                || type == SimpleType.NUMBER
                || type == SimpleType.DATE
                || type instanceof TimestampType
                || (type instanceof VarcharType && isUtf8);
    }

    Optional<String> translatePredicate(Expression predicate) {
        return translatePredicate(predicate, 0);
    }

    private Optional<String> translatePredicate(Expression predicate, int depth) {
        if (predicate instanceof Expression.ColumnReference column) {
            return Optional.of(columns.get(column.index()).sql());
        }
        if (!(predicate instanceof Expression.Call(String name, List<Expression> arguments, Type _))
                || depth > MAX_DEPTH) {
            return Optional.empty();
        }
        Function<Expression, Optional<String>> translateChild = child -> translatePredicate(child, depth + 1);
        Optional<String> sql = switch (name) {
            case Operators.AND -> joinAll(arguments, translateChild, " AND ");
            case Operators.OR -> joinAll(arguments, translateChild, " OR ");
            case Operators.NOT -> translateChild.apply(arguments.getFirst()).map(child -> "NOT " + child);
            default ->
                arguments.stream()
                        .findFirst()
                        .flatMap(this::findColumn)
                        .flatMap(column -> translateTest(name, column, arguments.subList(1, arguments.size())));
        };
        return sql.map(text -> "(" + text + ")");
    }

    private Optional<String> translateTest(String name, PostgresColumn column, List<Expression> operands) {
        Type type = column.column().type();
        if (name.equals(Operators.IS_NULL)) {
            return Optional.of(column.sql() + " IS NULL");
        }
        if (!hasSameEquality(type, isUtf8) && !Types.isFloatingPoint(type)) {
            return Optional.empty();
        }
        return joinAll(operands, PostgresFilters::translateLiteral, ", ").map(literals -> switch (name) {
            case Operators.IN -> "%s IN (%s)".formatted(column.getEqualitySql(), literals);
            case Operators.EQUAL, Operators.NOT_EQUAL, Operators.NOT_DISTINCT ->
                "%s %s %s".formatted(column.getEqualitySql(), COMPARISONS.get(name), literals);
            case Operators.LIKE ->
                type instanceof VarcharType && operands.size() == 1
                        ? "%s LIKE %s ESCAPE ''".formatted(column.getEqualitySql(), literals)
                        : null;
            default -> translateRange(COMPARISONS.get(name), column, literals);
        });
    }

    private @Nullable String translateRange(@Nullable String operator, PostgresColumn column, String literal) {
        if (operator == null) {
            return null;
        }
        String sql = "%s %s %s".formatted(column.getOrderingSql(), operator, literal);
        if (Types.hasNan(column.column().type())) {
            // PostgreSQL's NaN is greater than every number.
            return literal.equals("NULL") ? sql : "%s AND %s <> 'NaN'".formatted(sql, column.sql());
        }
        return hasSameOrder(column.column().type(), isUtf8) ? sql : null;
    }

    /** Ignores the casts that change no value. */
    private Optional<PostgresColumn> findColumn(Expression expression) {
        if (!(Expressions.unwrapCall(expression, Operators.CAST)
                instanceof Expression.ColumnReference(int index, Type source))) {
            return Optional.empty();
        }
        Type target = expression.type();
        boolean keepsValues = source.equals(target)
                || (source == SimpleType.REAL && target == SimpleType.DOUBLE)
                || (Types.isIntegral(source)
                        && Types.isIntegral(target)
                        && Types.getBitCount(source) <= Types.getBitCount(target))
                || (source instanceof VarcharType narrow
                        && target instanceof VarcharType wide
                        && narrow.length() <= wide.length());
        return keepsValues ? Optional.of(columns.get(index)) : Optional.empty();
    }

    private static Optional<String> translateLiteral(Expression expression) {
        return expression instanceof Expression.Literal(Type type, Value value)
                ? PostgresLiterals.formatLiteral(type, value)
                : Optional.empty();
    }

    private static Optional<String> joinAll(
            List<Expression> expressions, Function<Expression, Optional<String>> translator, String delimiter) {
        List<String> parts =
                expressions.stream().map(translator).flatMap(Optional::stream).toList();
        return parts.size() == expressions.size() ? Optional.of(String.join(delimiter, parts)) : Optional.empty();
    }
}
