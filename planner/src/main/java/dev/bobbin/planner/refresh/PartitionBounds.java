package dev.bobbin.planner.refresh;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.partition.PartitionTransforms;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Converts between the values of a partition key and those of its column. */
final class PartitionBounds {
    private static final Map<String, ChronoUnit> UNITS_BY_TRANSFORM = Map.of(
            PartitionTransforms.YEAR, ChronoUnit.YEARS,
            PartitionTransforms.MONTH, ChronoUnit.MONTHS,
            PartitionTransforms.DAY, ChronoUnit.DAYS,
            PartitionTransforms.HOUR, ChronoUnit.HOURS);
    private static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);
    private static final LocalDateTime END = LocalDateTime.of(10_000, 1, 1, 0, 0);

    private PartitionBounds() {}

    /** Returns the first and the last value of the column in the partition where {@code key} is {@code value}, if those between them all belong to it. */
    static Optional<List<Expression>> findBounds(Expression key, Value value) {
        if (!(key instanceof Expression.Call call)) {
            return Optional.of(List.of(new Expression.Literal(key.type(), value)));
        }
        Type type = call.arguments().getFirst().type();
        if (Value.isNull(value)) {
            return Optional.of(List.of(Calls.nullOf(type)));
        }
        ChronoUnit unit = UNITS_BY_TRANSFORM.get(call.name());
        // Some writers put a value before 1970 in a neighboring partition, which may be partition 0.
        if (unit == null
                || !(value instanceof Value.LongValue(long index))
                || index <= 0
                || index >= unit.between(EPOCH, END)) {
            return Optional.empty();
        }
        LongFunction<Value> encoder;
        if (type instanceof TimestampType timestamp && timestamp.precision() == 6) {
            encoder = micros -> timestamp.withZone() ? new Value.Int128Value(micros, 0) : Value.of(micros);
        } else if (type == SimpleType.DATE) {
            encoder = micros -> Value.of(TimeUnit.MICROSECONDS.toDays(micros));
        } else {
            return Optional.empty();
        }
        return Optional.of(LongStream.of(getStartMicros(unit, index), getStartMicros(unit, index + 1) - 1)
                .<Expression>mapToObj(micros -> new Expression.Literal(type, encoder.apply(micros)))
                .toList());
    }

    private static long getStartMicros(ChronoUnit unit, long index) {
        return TimeUnit.SECONDS.toMicros(EPOCH.plus(index, unit).toEpochSecond(ZoneOffset.UTC));
    }

    /** Returns whether {@code key} never decreases as its column, a date or a timestamp in UTC, increases. */
    static boolean isMonotonic(Expression key) {
        if (!(key instanceof Expression.Call call)) {
            return true;
        }
        boolean keepsOrder = UNITS_BY_TRANSFORM.containsKey(call.name())
                || Set.of("date", "year").contains(call.name())
                || (call.name().equals("date_trunc") && call.arguments().getFirst() instanceof Expression.Literal)
                || (call.name().equals(Operators.CAST) && call.type() == SimpleType.DATE);
        return keepsOrder && isMonotonic(call.arguments().getLast());
    }

    /** Returns a predicate that is true where {@code key} has one of {@code values}. It names the column itself if it can, so that scans prune by it. */
    static Expression createPredicate(Expression key, List<Value> values) {
        List<Expression> disjuncts = new ArrayList<>();
        List<Expression> listed = new ArrayList<>(List.of(key));
        Expression column =
                key instanceof Expression.Call call ? call.arguments().getFirst() : key;
        for (Value value : values) {
            List<Expression> bounds = findBounds(key, value).orElse(List.of());
            if (Value.isNull(value)) {
                disjuncts.add(Calls.isNull(column));
            } else if (bounds.size() == 2) {
                disjuncts.add(Calls.and(
                        Calls.compare(Operators.GREATER_THAN_OR_EQUAL, column, bounds.getFirst()),
                        Calls.compare(Operators.LESS_THAN_OR_EQUAL, column, bounds.getLast())));
            } else {
                listed.add(new Expression.Literal(key.type(), value));
            }
        }
        if (listed.size() > 1) {
            disjuncts.add(new Expression.Call(Operators.IN, listed, SimpleType.BOOLEAN));
        }
        return Calls.or(disjuncts);
    }
}
