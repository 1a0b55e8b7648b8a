package dev.bobbin.formats.parquet.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.Table;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableColumnTest {
    @TempDir
    Path root;

    @Test
    void unreadableColumnsFailOnlyTheirOwnScans() throws IOException {
        Path file = root.resolve("s/t/a.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id, 2::DECIMAL(38, 0) AS amount, 3 AS code, 4 AS other", "");
        WriterCalendarTest.rewriteFooter(file, footer -> {
            footer.schema.get(2).setPrecision(76).setScale(38).unsetLogicalType();
            footer.schema.get(4).setName("CODE");
        });
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(table.getSample(table.getColumns()).rowCount()).isOne();
        assertThat(Scans.readRows(catalog, table, "id")).containsExactly(List.of(Value.of(1)));
        assertThatThrownBy(() -> Scans.readRows(catalog, table, "amount"))
                .hasMessageContainingAll(file.toString(), "decimal(76,38)");
        assertThatThrownBy(() -> Scans.readRows(catalog, table, "code")).hasMessageContaining("apart from letter case");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 86_400_000_000L, 432_000_000_000L})
    void timeOutsideADayFailsUntilItIsDeclaredAsBigint(long micros) throws IOException {
        Path file = root.resolve("s/t/a.parquet");
        DuckDb.writeParquet(file, "SELECT %d::BIGINT AS delay".formatted(micros), "");
        WriterCalendarTest.rewriteFooter(
                file, footer -> footer.schema.get(1).setConverted_type(ConvertedType.TIME_MICROS));
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file.toString(), "not a time of day");
        Files.writeString(file.resolveSibling("_schema.json"), "{\"columns\": {\"delay\": \"bigint\"}}");
        assertThat(readRows()).containsExactly(List.of(Value.of(micros)));
    }

    @Test
    void endOfDayIsNotATime() throws IOException {
        Path file = root.resolve("s/t/a.parquet");
        DuckDb.writeParquet(file, "SELECT TIME '23:59:59.999999' AS last_time, TIME '24:00:00' AS closing_time", "");
        assertThatThrownBy(this::readRows)
                .hasMessageContainingAll(file.toString(), "86400000000 is not a time of day")
                .matches(failure -> Failure.from(failure).hasCode(ConnectorErrorCode.FILE_SCHEMA_MISMATCH));

        Value lastPicos = Value.of(86_399_999_999_000_000L);
        Catalog catalog = Scans.createFilesCatalog(root);
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), "last_time"))
                .containsExactly(List.of(lastPicos));
        Files.writeString(file.resolveSibling("_schema.json"), "{\"columns\": {\"closing_time\": \"bigint\"}}");
        assertThat(readRows().getFirst()).containsExactlyInAnyOrder(lastPicos, Value.of(86_400_000_000L));
    }

    /** {@link #endOfDayIsNotATime} pins the present behavior. */
    @Test
    @ExpectedFailure("parquet-time-out-of-range")
    void readsTheEndOfDayWithoutADeclaration() throws IOException {
        DuckDb.writeParquet(
                root.resolve("s/t/a.parquet"), "SELECT unnest([TIME '00:00:00', TIME '24:00:00']) AS closing_time", "");

        assertThatCode(this::readRows).doesNotThrowAnyException();
        assertThat(readRows()).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void binaryOfAnotherLengthIsNotAUuid() throws IOException {
        DuckDb.writeParquet(root.resolve("s/t/a.parquet"), "SELECT uuid() AS id", "");
        DuckDb.writeParquet(root.resolve("s/t/b.parquet"), "SELECT 'abc'::BLOB AS id", "");
        assertThatThrownBy(this::readRows).hasMessageContaining("3 bytes is not a uuid");
    }

    @Test
    void fastparquetFieldWithoutARepetitionIsRequired() throws IOException {
        Path file = root.resolve("s/t/a.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id WHERE false", "");
        WriterCalendarTest.rewriteFooter(file, footer -> footer.schema.get(1).unsetRepetition_type());
        assertThatThrownBy(this::readRows).hasMessageContaining("a field has no repetition");
        WriterCalendarTest.rewriteFooter(file, footer -> footer.setCreated_by("fastparquet-python version 2025.12.0"));
        assertThat(readRows()).isEmpty();
    }

    private List<List<Value>> readRows() {
        Catalog catalog = Scans.createFilesCatalog(root);
        return Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"));
    }

    @Test
    void int96KeepsItsNanosecondsOrFails() {
        byte[] bytes = ByteBuffer.allocate(12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(1001)
                .putInt(2_440_588)
                .array();
        BytesVector stored = new BytesVector(1, bytes, new int[1], new int[] {12}, null);
        TimestampType nanoseconds = new TimestampType(9, false);
        assertThat(Conversions.decodeInt96(stored, nanoseconds, WriterCalendar.GREGORIAN, false)
                        .getValue(0))
                .isEqualTo(new Value.Int128Value(1, 1000L << 32));
        assertThatThrownBy(() ->
                        Conversions.decodeInt96(stored, new TimestampType(6, false), WriterCalendar.GREGORIAN, false))
                .hasMessageContaining("timestamp(9)");

        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, Integer.MIN_VALUE);
        assertThatThrownBy(() -> Conversions.decodeInt96(stored, nanoseconds, WriterCalendar.GREGORIAN, false))
                .hasMessageContaining("outside the range of a timestamp");
    }
}
