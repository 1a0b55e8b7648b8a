package dev.bobbin.connectors.iceberg.scan;

import com.google.common.base.Utf8;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Translates filters into Iceberg expressions, which prune manifests and files. */
public record IcebergFilters(Types.StructType schema, List<Column> columns, ZoneId sessionZone) {
    /** Beyond this, the library's hour transform overflows an int. */
    private static final long MAX_TIMESTAMP_DAY = 80_000_000;

    /** The library visits a disjunction recursively. */
    private static final int MAX_DAY_COUNT = 200;

    private static final Duration TRANSITION_MARGIN = Duration.ofDays(2);

    private static final Map<String, Operation> COMPARISONS = Map.of(
            Operators.EQUAL, Operation.EQ,
            Operators.NOT_EQUAL, Operation.NOT_EQ,
            Operators.LESS_THAN, Operation.LT,
            Operators.LESS_THAN_OR_EQUAL, Operation.LT_EQ,
            Operators.GREATER_THAN, Operation.GT,
            Operators.GREATER_THAN_OR_EQUAL, Operation.GT_EQ,
            Operators.IN, Operation.IN);

    /** Returns an expression that is true for at least the rows for which {@code filter} is. */
    public Expression translateFilter(dev.bobbin.plan.expression.Expression filter) {
        return new MisplacedTimestamps(listTimestampNames(), false)
                .adjustFilter(translateFilter(filter, Expressions.alwaysTrue()));
    }

    /** Returns an expression that is true for at most the rows for which {@code filter} is. */
    public Expression translateStrictly(dev.bobbin.plan.expression.Expression filter) {
        return new MisplacedTimestamps(listTimestampNames(), true)
                .adjustFilter(translateFilter(filter, Expressions.alwaysFalse()));
    }

    private Set<String> listTimestampNames() {
        return schema.fields().stream()
                .filter(field -> field.type() instanceof Types.TimestampType)
                .map(field -> ManifestScanner.getFieldName(field.fieldId()))
                .collect(Collectors.toSet());
    }

    /** @param fallback stands for each part that Iceberg cannot express */
    private Expression translateFilter(dev.bobbin.plan.expression.Expression filter, Expression fallback) {
        if (!(filter instanceof Call call) || call.arguments().isEmpty()) {
            return fallback;
        }
        Stream<Expression> operands = call.arguments().stream().map(argument -> translateFilter(argument, fallback));
        Optional<Expression> translated = switch (call.name()) {
            case Operators.AND -> operands.reduce(Expressions::and);
            case Operators.OR -> operands.reduce(Expressions::or);
            case Operators.IS_NULL -> findName(call.arguments().getFirst()).map(Expressions::isNull);
            case Operators.NOT ->
                call.arguments().getFirst() instanceof Call negated
                                && negated.name().equals(Operators.IS_NULL)
                        ? findName(negated.arguments().getFirst()).map(Expressions::notNull)
                        : Optional.empty();
            default -> translateComparison(call, fallback);
        };
        return translated.orElse(fallback);
    }

    private Optional<Expression> translateComparison(Call call, Expression fallback) {
        Operation operation = COMPARISONS.get(call.name());
        if (operation == null) {
            return Optional.empty();
        }
        boolean flipped = operation != Operation.IN && call.arguments().getFirst() instanceof Literal;
        var arguments = flipped ? call.arguments().reversed() : call.arguments();
        List<Object> values = arguments.stream()
                .skip(1)
                .flatMap(argument -> argument instanceof Literal literal
                                && literal.type().equals(arguments.getFirst().type())
                        ? toObject(literal).stream()
                        : Stream.empty())
                .toList();
        if (values.size() != arguments.size() - 1) {
            return Optional.empty();
        }
        Operation oriented = flipped ? operation.flipLR() : operation;
        return findName(arguments.getFirst())
                .map(name -> createComparison(oriented, name, values))
                .or(() -> findTruncatedTimestamp(arguments.getFirst())
                        .flatMap(name -> compareDays(oriented, name, values)))
                .or(() -> compareLocalTimes(oriented, arguments.getFirst(), values, fallback));
    }

    /** Returns the column of {@code CAST(column AS date)} or {@code date(column)}, if it is a timestamp without a zone. */
    private Optional<String> findTruncatedTimestamp(dev.bobbin.plan.expression.Expression operand) {
        return operand instanceof Call call
                        && call.type() == SimpleType.DATE
                        && (call.name().equals(Operators.CAST) || call.name().equals("date"))
                        && call.arguments().getFirst().type().equals(new TimestampType(6, false))
                ? findName(call.arguments().getFirst())
                : Optional.empty();
    }

    /** Translates the comparison of a date or a timestamp without a zone with an instant, which casts the column in the session's zone. */
    private Optional<Expression> compareLocalTimes(
            Operation operation,
            dev.bobbin.plan.expression.Expression operand,
            List<Object> instants,
            Expression fallback) {
        if (!(operand instanceof Call cast
                && cast.name().equals(Operators.CAST)
                && cast.type() instanceof TimestampType target
                && target.withZone())) {
            return Optional.empty();
        }
        Type source = cast.arguments().getFirst().type();
        if (source != SimpleType.DATE && !(target.precision() == 6 && source.equals(new TimestampType(6, false)))) {
            return Optional.empty();
        }
        long microsPerUnit = source == SimpleType.DATE ? TimeUnit.DAYS.toMicros(1) : 1;
        List<Object> localTimes = new ArrayList<>();
        for (Object micros : instants) {
            Instant instant = Instant.EPOCH.plus((long) micros, ChronoUnit.MICROS);
            ZoneOffsetTransition transition = findAdjacentTransition(instant);
            if (transition != null) {
                return instants.size() > 1
                        ? Optional.empty()
                        : findName(cast.arguments().getFirst())
                                .map(name -> compareAtTransition(
                                        operation, name, (long) micros, microsPerUnit, transition, fallback));
            }
            long localMicros = (long) micros
                    + TimeUnit.SECONDS.toMicros(
                            sessionZone.getRules().getOffset(instant).getTotalSeconds());
            // Each date is before or after an instant within a day. For these two operators, the next midnight divides
            // them alike.
            if (localMicros % microsPerUnit != 0 && operation != Operation.LT && operation != Operation.GT_EQ) {
                return Optional.empty();
            }
            localTimes.add(Math.ceilDiv(localMicros, microsPerUnit));
        }
        return findName(cast.arguments().getFirst()).map(name -> createComparison(operation, name, localTimes));
    }

    /** Returns the change of the offset that is at most its own length away from {@code instant}. There the cast does not preserve order. */
    private @Nullable ZoneOffsetTransition findAdjacentTransition(Instant instant) {
        ZoneOffsetTransition transition = sessionZone.getRules().nextTransition(instant.minus(TRANSITION_MARGIN));
        while (transition != null && transition.getInstant().isBefore(instant.plus(TRANSITION_MARGIN))) {
            if (Duration.between(instant, transition.getInstant())
                            .abs()
                            .compareTo(transition.getDuration().abs())
                    <= 0) {
                return transition;
            }
            transition = sessionZone.getRules().nextTransition(transition.getInstant());
        }
        return null;
    }

    /** Only the local times between those of {@code epochMicros} under the two offsets are undecided, and get {@code fallback}. */
    private static Expression compareAtTransition(
            Operation operation,
            String name,
            long epochMicros,
            long microsPerUnit,
            ZoneOffsetTransition transition,
            Expression fallback) {
        long offsetBeforeMicros =
                TimeUnit.SECONDS.toMicros(transition.getOffsetBefore().getTotalSeconds());
        long offsetAfterMicros =
                TimeUnit.SECONDS.toMicros(transition.getOffsetAfter().getTotalSeconds());
        long lowerBound = Math.ceilDiv(epochMicros + Math.min(offsetBeforeMicros, offsetAfterMicros), microsPerUnit);
        long upperBound = Math.floorDiv(epochMicros + Math.max(offsetBeforeMicros, offsetAfterMicros), microsPerUnit);
        Expression earlier = Expressions.lessThan(name, lowerBound);
        Expression later = Expressions.greaterThan(name, upperBound);
        Expression matching = switch (operation) {
            case LT, LT_EQ -> earlier;
            case GT, GT_EQ -> later;
            case NOT_EQ -> Expressions.or(earlier, later);
            default -> Expressions.alwaysFalse();
        };
        Expression undecided = Expressions.and(
                fallback,
                Expressions.greaterThanOrEqual(name, lowerBound),
                Expressions.lessThanOrEqual(name, upperBound));
        return Expressions.and(Expressions.notNull(name), Expressions.or(matching, undecided));
    }

    /** In Iceberg, NULL is less than every value and unequal to it. */
    private static Expression createComparison(Operation operation, String name, List<Object> values) {
        return Expressions.and(Expressions.notNull(name), Expressions.predicate(operation, name, values));
    }

    private static Optional<Expression> compareDays(Operation operation, String name, List<Object> days) {
        if (!days.stream().allMatch(day -> isComparable(TimeUnit.DAYS.toMicros((long) day)))) {
            return Optional.empty();
        }
        Stream<Expression> alternatives = days.stream().map(day -> {
            long start = TimeUnit.DAYS.toMicros((long) day);
            long end = TimeUnit.DAYS.toMicros((long) day + 1);
            return switch (operation) {
                case LT -> Expressions.lessThan(name, start);
                case LT_EQ -> Expressions.lessThan(name, end);
                case GT -> Expressions.greaterThanOrEqual(name, end);
                case GT_EQ -> Expressions.greaterThanOrEqual(name, start);
                case NOT_EQ ->
                    Expressions.or(Expressions.lessThan(name, start), Expressions.greaterThanOrEqual(name, end));
                default ->
                    Expressions.and(Expressions.greaterThanOrEqual(name, start), Expressions.lessThan(name, end));
            };
        });
        return days.size() > MAX_DAY_COUNT
                ? Optional.empty()
                : alternatives.reduce(Expressions::or).map(range -> Expressions.and(Expressions.notNull(name), range));
    }

    private Optional<String> findName(dev.bobbin.plan.expression.Expression operand) {
        return Optional.of(operand)
                .filter(ColumnReference.class::isInstance)
                .map(reference -> IcebergTypes.getField(schema, columns.get(((ColumnReference) reference).index())))
                .filter(field -> field.type().isPrimitiveType())
                .map(field -> ManifestScanner.getFieldName(field.fieldId()));
    }

    /**
     * Floating-point values are left out, because Iceberg orders NaN and negative zero differently from SQL. So are early dates
     * and timestamps, because the bounds of an imported file are in its {@link WriterCalendar}.
     */
    private static Optional<Object> toObject(Literal literal) {
        Type type = literal.type();
        return Optional.ofNullable(
                switch (literal.value()) {
                    case Value.BooleanValue(boolean value) -> value;
                    case Value.BytesValue text
                    when type instanceof VarcharType && Utf8.isWellFormed(text.value()) -> text.toString();
                    case Value.LongValue(long value)
                    when type instanceof DecimalType decimal -> BigDecimal.valueOf(value, decimal.scale());
                    case Value.LongValue(long value)
                    when type instanceof TimestampType -> isComparable(value) ? (Object) value : null;
                    case Value.LongValue(long day)
                    when type == SimpleType.DATE -> day >= WriterCalendar.FIRST_GREGORIAN_DAY ? (Object) day : null;
                    case Value.LongValue(long value) when !(type instanceof TimeType) -> value;
                    case Value.Int128Value value
                    when type instanceof DecimalType decimal -> new BigDecimal(value.toBigInteger(), decimal.scale());
                    case Value.Int128Value value
                    when type instanceof TimestampType timestamp
                            && timestamp.precision() <= 6
                            && isComparable(value.high()) -> value.high();
                    default -> null;
                });
    }

    private static boolean isComparable(long epochMicros) {
        return epochMicros >= WriterCalendar.FIRST_UNAMBIGUOUS_MICROSECOND
                && TimeUnit.MICROSECONDS.toDays(epochMicros) <= MAX_TIMESTAMP_DAY;
    }
}
