package dev.bobbin.formats.parquet.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.page.LittleEndian;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriterCalendarTest {
    private static final String SPARK_2 = "'org.apache.spark.version': '2.4.8'";

    @TempDir
    Path root;

    @Test
    void rebasesEveryJulianDayLikeTheHybridCalendarOfTheJdk() {
        long[] days = LongStream.range(-730_000, -141_000).toArray();
        GregorianCalendar hybrid = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
        long[] expected = LongStream.of(days)
                .map(day -> {
                    hybrid.setTimeInMillis(TimeUnit.DAYS.toMillis(day));
                    int year = hybrid.get(Calendar.YEAR);
                    return LocalDate.of(
                                    hybrid.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
                                    hybrid.get(Calendar.MONTH) + 1,
                                    1)
                            .plusDays(hybrid.get(Calendar.DAY_OF_MONTH) - 1)
                            .toEpochDay();
                })
                .toArray();
        FlatVector rebased = WriterCalendar.JULIAN.convertDates(new LongVector(days.length, days, null));
        assertThat(((LongVector) rebased).values()).isEqualTo(expected);
    }

    /** The Julian 0001-01-01 has the day number of the Gregorian 0000-12-30. */
    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            delimiter = '|',
            value = {
                SPARK_2 + " | 0001-01-01",
                "'org.apache.spark.version': '3.5.0', 'org.apache.spark.legacyDateTime': '' | 0001-01-01",
                "'writer.date.proleptic': 'false' | 0001-01-01",
                "'org.apache.spark.version': '3.5.0' | 0000-12-30",
                "'writer.date.proleptic': 'true' | 0000-12-30",
                "'other': 'writer' | 0000-12-30"
            })
    void readsAndPrunesDatesInTheCalendarOfTheWriter(String metadata, LocalDate expectedDate) throws IOException {
        writeFile("SELECT DATE '1970-01-01' - 719164 AS day, [day] AS days", metadata);
        Value expected = Value.of(expectedDate.toEpochDay());
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        Expression predicate = TestPredicates.compare(Operators.EQUAL, 0, SimpleType.DATE, expected);
        assertThat(Scans.readRows(
                        catalog,
                        table,
                        new ScanRequest(table.getColumns(), List.of(0, 1), List.of(), predicate, _ -> {})))
                .containsExactly(List.of(expected, new Value.ArrayValue(List.of(expected))));
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            delimiter = '|',
            value = {
                "TIMESTAMP | " + SPARK_2,
                "TIMESTAMP_MS | " + SPARK_2,
                "DATE | 'org.apache.spark.sql.parquet.row.metadata': '{}'"
            })
    void refusesOnlyEarlyValuesWithOrWithoutStatistics(String type, String metadata) throws IOException {
        LocalDate firstDay = type.equals("DATE") ? LocalDate.of(1582, 10, 15) : LocalDate.of(1900, 1, 1);
        writeFile("SELECT '%s'::%s".formatted(firstDay, type), metadata);
        assertThat(readRows()).hasSize(1);
        Path file = writeFile("SELECT '%s'::%s".formatted(firstDay.minusDays(1), type), metadata);
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file.toString(), "before " + firstDay);
        rewriteFooter(
                file,
                footer -> footer.row_groups
                        .getFirst()
                        .columns
                        .getFirst()
                        .meta_data
                        .unsetStatistics());
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file.toString(), "before " + firstDay);
    }

    @Test
    void recognizesHiveByTheNameOfTheSchema() throws IOException {
        Path file = writeFile("SELECT DATE '1000-01-01'", "'other': 'writer'");
        rewriteFooter(file, footer -> footer.schema.getFirst().setName("hive_schema"));
        assertThatThrownBy(this::readRows).hasMessageContaining("before 1582-10-15");
    }

    @ParameterizedTest
    @CsvSource({
        "2.4.8, none, UNKNOWN",
        "3.0.3, none, UNKNOWN",
        "3.1.1, none, GREGORIAN",
        "4.0.0, org.apache.spark.legacyINT96, UNKNOWN"
    })
    void findsTheCalendarOfInt96(String sparkVersion, String otherKey, WriterCalendar expected) {
        FileMetaData metadata = new FileMetaData()
                .setKey_value_metadata(List.of(
                        new KeyValue("org.apache.spark.version").setValue(sparkVersion), new KeyValue(otherKey)));
        assertThat(WriterCalendar.find(metadata, new SchemaElement("a").setType(org.apache.parquet.format.Type.INT96)))
                .isEqualTo(expected);
    }

    private Path writeFile(String query, String metadata) throws IOException {
        Path file = root.resolve("s/t/a.parquet");
        DuckDb.writeParquet(file, query, "KV_METADATA {%s}".formatted(metadata));
        return file;
    }

    private List<List<Value>> readRows() {
        Catalog catalog = Scans.createFilesCatalog(root);
        return Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"));
    }

    static void rewriteFooter(Path file, Consumer<FileMetaData> change) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int footerStart = bytes.length - 8 - LittleEndian.getInt(bytes, bytes.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerStart, bytes.length));
        change.accept(footer);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(bytes, 0, footerStart);
        Util.writeFileMetaData(footer, output);
        output.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(output.size() - footerStart)
                .array());
        output.write(bytes, bytes.length - 4, 4);
        Files.write(file, output.toByteArray());
    }
}
