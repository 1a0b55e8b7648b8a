package dev.bobbin.connectors.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergFiltersTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    private static final TimestampType LOCAL_TYPE = new TimestampType(6, false);
    private static final TimestampType ZONED_TYPE = new TimestampType(6, true);
    private static final Map<String, IntPredicate> COMPARISONS = Map.of(
            Operators.EQUAL, order -> order == 0,
            Operators.NOT_EQUAL, order -> order != 0,
            Operators.LESS_THAN, order -> order < 0,
            Operators.LESS_THAN_OR_EQUAL, order -> order <= 0,
            Operators.GREATER_THAN, order -> order > 0,
            Operators.GREATER_THAN_OR_EQUAL, order -> order >= 0);

    private final IcebergFilters filters = new IcebergFilters(
            Types.StructType.of(Types.NestedField.optional(1, "at", Types.TimestampType.withoutZone())),
            List.of(new Column("at", LOCAL_TYPE)),
            ZONE);
    private final Types.StructType rowType = Types.StructType.of(
            Types.NestedField.optional(1, ManifestScanner.getFieldName(1), Types.TimestampType.withoutZone()));

    /** Both translations are safe for every local time, and exact if it is more than an hour from the compared instant. */
    @ParameterizedTest
    @ValueSource(strings = {"2024-03-31T01:00:00Z", "2024-10-27T01:00:00Z"})
    void comparesLocalTimesAroundAChangeOfTheOffset(Instant transition) {
        for (int minutes = -180; minutes <= 180; minutes += 30) {
            Instant instant = transition.plus(minutes, ChronoUnit.MINUTES);
            COMPARISONS.forEach((operator, comparison) -> checkTranslations(operator, comparison, instant));
        }
    }

    private void checkTranslations(String operator, IntPredicate comparison, Instant instant) {
        Expression filter = new Expression.Call(
                operator,
                List.of(
                        new Expression.Call(
                                Operators.CAST, List.of(new Expression.ColumnReference(0, LOCAL_TYPE)), ZONED_TYPE),
                        new Expression.Literal(ZONED_TYPE, new Value.Int128Value(toEpochMicros(instant), 0))),
                SimpleType.BOOLEAN);
        Evaluator inclusive = new Evaluator(rowType, filters.translateFilter(filter));
        Evaluator strict = new Evaluator(rowType, filters.translateStrictly(filter));
        for (int minutes = -300; minutes <= 300; minutes += 15) {
            LocalDateTime localTime = LocalDateTime.ofInstant(instant, ZONE).plusMinutes(minutes);
            GenericRecord row = GenericRecord.create(rowType);
            row.set(0, toEpochMicros(localTime.toInstant(ZoneOffset.UTC)));
            boolean expected =
                    comparison.test(localTime.atZone(ZONE).toInstant().compareTo(instant));
            if (expected || Math.abs(minutes) > 60) {
                assertThat(inclusive.eval(row))
                        .as("%s %s %s", localTime, operator, instant)
                        .isEqualTo(expected);
            }
            if (!expected || Math.abs(minutes) > 60) {
                assertThat(strict.eval(row))
                        .as("%s %s %s", localTime, operator, instant)
                        .isEqualTo(expected);
            }
        }
    }

    /** The library puts the row in the previous partition. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 999_998, 999_999})
    void projectionsAreSafeForARowThatTheLibraryMisplaces(long literalOffsetMicros) {
        long startMicros = toEpochMicros(Instant.parse("1969-12-01T00:00:00Z"));
        PartitionSpec spec = PartitionSpec.builderFor(new Schema(rowType.fields()))
                .month(ManifestScanner.getFieldName(1))
                .build();
        GenericRecord partition = GenericRecord.create(spec.partitionType());
        partition.set(0, DateTimeUtil.microsToMonths(startMicros + 999_999));
        COMPARISONS.forEach((operator, comparison) -> {
            Expression filter = new Expression.Call(
                    operator,
                    List.of(
                            new Expression.ColumnReference(0, LOCAL_TYPE),
                            new Expression.Literal(LOCAL_TYPE, Value.of(startMicros + literalOffsetMicros))),
                    SimpleType.BOOLEAN);
            boolean expected = comparison.test(Long.compare(999_999, literalOffsetMicros));
            var projection = expected
                    ? Projections.inclusive(spec).project(filters.translateFilter(filter))
                    : Projections.strict(spec).project(filters.translateStrictly(filter));
            assertThat(new Evaluator(spec.partitionType(), projection).eval(partition))
                    .as(operator)
                    .isEqualTo(expected);
        });
    }

    private static long toEpochMicros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }
}
