package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.VectorBuilder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Mutates valid spellings, and checks each that the fast parser accepts against the general parser. */
class CanonicalParserTest {
    private static final String ALPHABET = "0011223456789901239.-+:T eE/é";
    private static final List<String> NUMBERS = List.of(
            "0",
            "-1",
            "127",
            "-0.10",
            "12.345",
            "2147483647",
            "1234567.12345678",
            "922337203685477580",
            "18446744073709551617");
    private static final List<String> TIMESTAMPS =
            List.of("2024-02-29 23:59:59", "1900-02-28T00:00:00.123", "0001-12-31 10:10:10.123456");

    static List<Arguments> listCases() {
        return List.of(
                arguments(SimpleType.TINYINT, NUMBERS),
                arguments(SimpleType.INTEGER, NUMBERS),
                arguments(SimpleType.BIGINT, NUMBERS),
                arguments(SimpleType.DOUBLE, NUMBERS),
                arguments(new DecimalType(5, 3), NUMBERS),
                arguments(new DecimalType(18, 0), NUMBERS),
                arguments(new DecimalType(38, 8), NUMBERS),
                arguments(SimpleType.BOOLEAN, List.of("true", "false")),
                arguments(SimpleType.DATE, List.of("2024-02-29", "1900-12-31", "0000-01-01")),
                arguments(new TimestampType(0, false), TIMESTAMPS),
                arguments(new TimestampType(3, false), TIMESTAMPS),
                arguments(new TimestampType(6, false), TIMESTAMPS));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void agreesWithTheGeneralParser(Type type, List<String> spellings) {
        SplittableRandom random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int i = 0; i < 10_000; i++) {
            TextColumn column = new TextColumn("c", type, random.nextBoolean(), random.nextInt(3), false);
            String text = mutateText(spellings.get(random.nextInt(spellings.size())), random);
            byte[] data = ("9" + text).getBytes(UTF_8);
            VectorBuilder builder = VectorBuilder.create(type, 1);
            if (new CanonicalParser(column).appendValue(data, 1, data.length, builder)) {
                assertThat(column.parseValue(type, text))
                        .as(text)
                        .contains(builder.build().getValue(0));
                acceptedCount++;
            } else {
                assertThat(builder.size()).as(text).isZero();
            }
        }
        assertThat(acceptedCount).isGreaterThan(500);
    }

    private static String mutateText(String spelling, SplittableRandom random) {
        StringBuilder text = new StringBuilder(spelling);
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            int start = random.nextInt(text.length() + 1);
            int character = random.nextInt(ALPHABET.length());
            text.replace(
                    start,
                    start + Math.min(1, random.nextInt(4)),
                    ALPHABET.substring(character, character + Math.min(1, random.nextInt(4))));
        }
        return text.toString();
    }
}
