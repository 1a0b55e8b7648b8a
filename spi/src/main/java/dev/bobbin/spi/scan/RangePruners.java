package dev.bobbin.spi.scan;

import com.google.common.base.Suppliers;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Compiles predicates to {@link RangePruner}s. */
final class RangePruners {
    private static final RangePruner ALWAYS = _ -> true;
    private static final RangePruner NEVER = _ -> false;

    /** The outcomes of comparing a value with a literal that make a comparison true. */
    private record Outcomes(boolean less, boolean equal, boolean greater) {
        Outcomes swapOperands() {
            return new Outcomes(greater, equal, less);
        }

        Outcomes negate() {
            return new Outcomes(!less, !equal, !greater);
        }
    }

    private static final Map<String, Outcomes> COMPARISONS = Map.of(
            Operators.EQUAL, new Outcomes(false, true, false),
            Operators.NOT_EQUAL, new Outcomes(true, false, true),
            Operators.LESS_THAN, new Outcomes(true, false, false),
            Operators.LESS_THAN_OR_EQUAL, new Outcomes(true, true, false),
            Operators.GREATER_THAN, new Outcomes(false, false, true),
            Operators.GREATER_THAN_OR_EQUAL, new Outcomes(false, true, true));

    private RangePruners() {}

    /** Returns a test of whether {@code predicate} can evaluate to {@code expected}, as opposed to its negation or NULL. */
    static RangePruner compile(Expression predicate, boolean expected) {
        return switch (predicate) {
            case Literal literal -> literal.value().equals(Value.of(expected)) ? ALWAYS : NEVER;
            case ColumnReference column ->
                compileComparison(column, Value.of(expected), new Outcomes(false, true, false), false);
            case Call call -> compileCall(call, expected);
            case Expression.Lambda _, Expression.LambdaParameter _ -> ALWAYS;
        };
    }

    private static RangePruner compileCall(Call call, boolean expected) {
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case Operators.NOT -> compile(arguments.getFirst(), !expected);
            case Operators.AND, Operators.OR -> {
                // The key ranges of a runtime filter are a large tree, of which one test visits few terms.
                List<Supplier<RangePruner>> terms = arguments.stream()
                        .<Supplier<RangePruner>>map(argument -> Suppliers.memoize(() -> compile(argument, expected)))
                        .toList();
                yield call.name().equals(Operators.AND) == expected
                        ? ranges -> terms.stream().allMatch(term -> term.get().mayMatch(ranges))
                        : ranges -> terms.stream().anyMatch(term -> term.get().mayMatch(ranges));
            }
            case Operators.IS_NULL ->
                compileForColumn(arguments.getFirst(), expected ? ColumnRange::mayHaveNull : ColumnRange::mayHaveValue);
            case Operators.IN -> expected ? compileIn(arguments) : ALWAYS;
            case Operators.LIKE -> expected ? compileLike(arguments) : ALWAYS;
            default -> compileOperator(call, expected);
        };
    }

    private static RangePruner compileOperator(Call call, boolean expected) {
        Outcomes outcomes = COMPARISONS.get(call.name());
        if (outcomes == null) {
            return ALWAYS;
        }
        boolean matchesNan = call.name().equals(Operators.NOT_EQUAL) == expected;
        Outcomes matching = expected ? outcomes : outcomes.negate();
        Expression left = call.arguments().getFirst();
        Expression right = call.arguments().getLast();
        if (!haveSameEncoding(left.type(), right.type())) {
            return ALWAYS;
        }
        if (right instanceof Literal literal) {
            return compileComparison(left, literal.value(), matching, matchesNan);
        }
        return left instanceof Literal literal
                ? compileComparison(right, literal.value(), matching.swapOperands(), matchesNan)
                : ALWAYS;
    }

    private static RangePruner compileComparison(
            Expression operand, Value literal, Outcomes outcomes, boolean matchesNan) {
        Type type = operand.type();
        if (Value.isNull(literal)) {
            return NEVER;
        }
        if (matchesNan && type.getRepresentation() == Representation.DOUBLE) {
            return compileForColumn(operand, ColumnRange::mayHaveValue);
        }
        return compileForBounds(operand, range -> {
            int minimumOrder = ValueOrder.compare(type, range.minimum(), literal);
            int maximumOrder = ValueOrder.compare(type, range.maximum(), literal);
            return (outcomes.less() && minimumOrder < 0)
                    || (outcomes.greater() && maximumOrder > 0)
                    || (outcomes.equal() && minimumOrder <= 0 && maximumOrder >= 0);
        });
    }

    private static RangePruner compileIn(List<Expression> arguments) {
        Expression operand = arguments.getFirst();
        List<Expression> candidates = arguments.subList(1, arguments.size());
        if (!candidates.stream().allMatch(Literal.class::isInstance)) {
            return ALWAYS;
        }
        Type type = operand.type();
        Vector values = Vector.of(
                type,
                candidates.stream()
                        .map(candidate -> ((Literal) candidate).value())
                        .toList());
        return compileForBounds(operand, range -> {
            Vector bounds = Vector.of(type, List.of(range.minimum(), range.maximum()));
            return IntStream.range(0, values.size())
                    .anyMatch(row -> ValueOrder.compare(type, values, row, bounds, 0) >= 0
                            && ValueOrder.compare(type, values, row, bounds, 1) <= 0);
        });
    }

    /** A match starts with the pattern's literal prefix, so the prefixes of the bounds must enclose that. */
    private static RangePruner compileLike(List<Expression> arguments) {
        if (arguments.size() != 2
                || !(arguments.getFirst().type() instanceof VarcharType)
                || !(arguments.getLast() instanceof Literal(Type _, Value.BytesValue(byte[] pattern)))) {
            return ALWAYS;
        }
        int length = IntStream.range(0, pattern.length)
                .filter(index -> pattern[index] == '%' || pattern[index] == '_')
                .findFirst()
                .orElse(pattern.length);
        ToIntFunction<Value> prefixOrder = bound -> {
            byte[] bytes = ((Value.BytesValue) bound).value();
            return Arrays.compareUnsigned(bytes, 0, Math.min(length, bytes.length), pattern, 0, length);
        };
        return compileForBounds(
                arguments.getFirst(),
                range -> prefixOrder.applyAsInt(range.minimum()) <= 0 && prefixOrder.applyAsInt(range.maximum()) >= 0);
    }

    private static RangePruner compileForBounds(Expression operand, Predicate<ColumnRange> test) {
        boolean nested = operand.type() instanceof ArrayType
                || operand.type() instanceof MapType
                || operand.type() instanceof RowType;
        return compileForColumn(
                operand, range -> range.mayHaveValue() && (nested || !range.hasBounds() || test.test(range)));
    }

    private static RangePruner compileForColumn(Expression operand, Predicate<ColumnRange> test) {
        int column = findSourceColumn(operand);
        return column < 0 ? ALWAYS : ranges -> test.test(ranges.apply(column));
    }

    /** See {@link RangePruner#findSourceColumn}. */
    static int findSourceColumn(Expression operand) {
        if (operand instanceof Call(String name, List<Expression> arguments, Type type)
                && name.equals(Operators.CAST)
                && keepsValues(arguments.getFirst().type(), type)) {
            return findSourceColumn(arguments.getFirst());
        }
        return operand instanceof ColumnReference column ? column.index() : -1;
    }

    private static boolean haveSameEncoding(Type left, Type right) {
        return left.equals(right) || keepsValues(left, right) || keepsValues(right, left);
    }

    /** Returns whether a cast leaves the representation of every value as it is. */
    private static boolean keepsValues(Type source, Type target) {
        if (source instanceof DecimalType from && target instanceof DecimalType to) {
            return from.scale() == to.scale() && from.precision() <= to.precision() && from.isShort() == to.isShort();
        }
        if (source instanceof VarcharType from && target instanceof VarcharType to) {
            return from.length() <= to.length();
        }
        if (source instanceof TimestampType from && target instanceof TimestampType to) {
            return from.precision() <= to.precision()
                    && from.withZone() == to.withZone()
                    && from.getRepresentation() == to.getRepresentation();
        }
        return (source == SimpleType.REAL && target == SimpleType.DOUBLE)
                || (Types.isIntegral(source) && Types.isIntegral(target) && TypeCoercion.canCoerce(source, target));
    }
}
