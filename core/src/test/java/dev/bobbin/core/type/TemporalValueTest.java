package dev.bobbin.core.type;

import static dev.bobbin.core.type.SimpleType.DATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.LongMath;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class TemporalValueTest {
    @Property(seed = "1")
    void datesMatchTheJdk(@ForAll int epochDay) {
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        assertThat(ValueFormatter.format(DATE, Value.of(epochDay))).isEqualTo(date.toString());
        assertThat(CivilDates.toEpochDay(date.getYear(), date.getMonthValue(), date.getDayOfMonth()))
                .isEqualTo(epochDay);
    }

    @Test
    void datesAroundTheYearsOfFourDigitsMatchTheJdk() {
        for (LocalDate date = LocalDate.of(-2, 1, 1); date.getYear() < 10_002; date = date.plusDays(97)) {
            assertThat(ValueFormatter.format(DATE, Value.of(date.toEpochDay()))).isEqualTo(date.toString());
        }
    }

    @Property(seed = "1")
    void integersOfEveryLengthMatchTheJdk(@ForAll Random random, @ForAll @IntRange(max = 18) int exponent) {
        long power = LongMath.pow(10, exponent);
        for (long value :
                new long[] {power - 1, -power, random.nextLong(power), random.nextLong(), Long.highestOneBit(power)}) {
            assertThat(ValueFormatter.format(SimpleType.BIGINT, Value.of(value)))
                    .isEqualTo(Long.toString(value));
        }
    }

    @Property(seed = "1")
    void decimalsMatchTheJdk(@ForAll long unscaled, @ForAll @IntRange(max = 38) int scale) {
        assertThat(ValueFormatter.format(new DecimalType(38, scale), Value.of(BigInteger.valueOf(unscaled))))
                .isEqualTo(BigDecimal.valueOf(unscaled, scale).toPlainString());
    }

    @Property(seed = "1")
    void offsetsMatchTheJdk(@ForAll int halfHours) {
        ZoneId zone = ZoneId.of("Australia/Lord_Howe");
        long epochSecond = halfHours % 3_000_000 * 1800L;
        assertThat(TimeZones.getOffsetSeconds(TimeZones.getKey(zone), epochSecond))
                .isEqualTo(zone.getRules()
                        .getOffset(Instant.ofEpochSecond(epochSecond))
                        .getTotalSeconds());
    }

    @Test
    void zoneKeysIdentifyTheirZones() {
        for (String name : ZoneId.getAvailableZoneIds()) {
            assertThat(TimeZones.getZoneId(TimeZones.getKey(name)).getRules())
                    .as(name)
                    .isEqualTo(ZoneId.of(name).getRules());
        }
        assertThat(Stream.of("Z", "Etc/UTC", "+00:00", "-05:30", "Etc/GMT+5").map(TimeZones::getKey))
                .containsExactly(0, 0, 0, -330, -300);
    }
}
