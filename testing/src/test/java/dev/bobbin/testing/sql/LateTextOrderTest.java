package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value beyond the bytes that inference reads fails exactly the statements that would misorder it. {@code ~} separates values. */
class LateTextOrderTest {
    private static final int EARLY_ROW_COUNT = 1000;
    private static final int FILE_COUNT = 512;

    @TempDir
    Path root;

    @TempDir
    Path warehouse;

    /** Inference reads an equal share of 128 MB from each file, which ends in the first file before its late rows. */
    private void writeRows(
            String extension, String header, UnaryOperator<String> rowFormatter, String earlyValue, String lateValues)
            throws IOException {
        Path directory = Files.createDirectories(root.resolve("s/t"));
        String earlyRow = rowFormatter.apply(earlyValue);
        for (int index = 1; index < FILE_COUNT; index++) {
            Files.writeString(
                    directory.resolve(index + extension),
                    header + earlyRow.replace("PADDING", "x").repeat(201));
        }
        Files.writeString(
                directory.resolve("0" + extension),
                header
                        + earlyRow.replace("PADDING", "x".repeat(300)).repeat(EARLY_ROW_COUNT)
                        + Stream.of(lateValues.split("~", -1)).map(rowFormatter).collect(Collectors.joining()));
    }

    private void writeCsv(String earlyValue, String lateValues) throws IOException {
        writeRows(".csv", "id;value;note\n", value -> "1;" + value + ";PADDING\n", earlyValue, lateValues);
    }

    private void writeJson(String field, String earlyValue, String lateValues) throws IOException {
        writeRows(
                ".jsonl",
                "",
                value -> "{\"note\": \"PADDING\", \"value\": " + field.replace("?", value) + "}\n",
                earlyValue,
                lateValues);
    }

    private Configuration createConfiguration() {
        return Configuration.of(Map.of(
                "catalog.f.type",
                "files",
                "catalog.f.location",
                root.toString(),
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                warehouse.toString()));
    }

    private List<List<Value>> executeQuery(String sql) {
        try (LocalQueryRunner runner = new LocalQueryRunner(CatalogLoader.load(createConfiguration()))) {
            return runner.execute(sql, Session.of("test", "f", "s", 0)).rows();
        }
    }

    /** Returns the error message, which is empty after a success. */
    private String executeChange(String sql) {
        try (LocalEngine engine = new LocalEngine(CatalogLoader.load(createConfiguration()), "f", "s")) {
            var _ = engine.execute("CREATE SCHEMA IF NOT EXISTS lake.s");
            return Strings.nullToEmpty(engine.execute(sql).errorMessage());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NA | 9~10 | markers
            unknown | 12/31/2024~4/19/2025 | dates
            2024-10-27 02:30:00+09 | 2024-10-27 02:10:00+08 | different offsets
            2024-10-27T02:30:00+02:00 | 2024-10-27T02:10:00+01:00 | different offsets
            2024-10-27T02:30:00Z | 2024-10-27T03:10:00+02:00 | different offsets
            2024-10-27T02:30:00Z | n/a | markers
            2024-01-01T02:30:00+00:00 | 2024-07-01T02:30:00+01:00 | different offsets
            2024-11-03T01:30:00-04 | 2024-11-03T01:10:00-05 | different offsets
            10:30 | 9:15 | dates
            '' | 2024-10-27T02:10:00+01:00 | offset
            """)
    void failsOnlyTheOrderOfALateValue(String earlyValue, String lateValues, String cause) throws IOException {
        writeCsv(earlyValue, lateValues);
        assertThat(executeQuery("SELECT value FROM t WHERE note = 'PADDING' ORDER BY id"))
                .hasSameElementsAs(executeQuery("VALUES '%s'".formatted(lateValues.replace("~", "', '"))));
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t"))
                .hasMessageContainingAll("0.csv, line 1002: cannot order", "column value", cause, "_schema.json");
        Files.writeString(root.resolve("s/t/_schema.json"), "{\"columns\": {\"value\": \"varchar\"}}");
        assertThat(executeQuery("SELECT max(value) FROM t")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NA | NA~n/a | n/a
            NA | EU~12 | NA
            NA | 12~EU | NA
            NA | 12E3~7 | NA
            NA | USD1001~USD17 | USD17
            2024-10-27T02:30:00+0530 | 2024-10-28T02:30:00+0530 | 2024-10-28T02:30:00+0530
            2024-10-27T02:30:00+00:00 | 2024-10-28T02:30:00+00:00 | 2024-10-28T02:30:00+00:00
            10.100.200.150 | 10.100.200.151 | 10.100.200.151
            2024-10-27T02:30:00+03:00 | 2024-10-28T02:30:00+03:00 | 2024-10-28T02:30:00+03:00
            2024-10-27T02:30:00Z | 2024-10-28T02:30:00Z | 2024-10-28T02:30:00Z
            '' | 2024-10-28T02:30:00Z | 2024-10-28T02:30:00Z
            """)
    void ordersAndCopiesLateValuesWhoseOrderIsRight(String earlyValue, String lateValues, String maximum)
            throws IOException {
        writeCsv(earlyValue, lateValues);
        assertThat(executeChange("CREATE TABLE lake.s.copy AS TABLE t")).isEmpty();
        assertThat(executeQuery("SELECT max(value) FROM t UNION SELECT max(value) FROM lake.s.copy"))
                .isEqualTo(executeQuery("VALUES '%s'".formatted(maximum)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM t ORDER BY value LIMIT 1",
                "SELECT count(*) FROM t WHERE value < '5'",
                "SELECT max(v) FROM (SELECT value v FROM t UNION ALL SELECT value FROM f.s.other)",
                "WITH c AS (SELECT DISTINCT value v, random() > 2 r FROM t) SELECT a.r FROM c a JOIN c b ON a.v < b.v",
                "CREATE TABLE lake.s.copy AS TABLE t"
            })
    void failsEachUseOfTheOrder(String sql) throws IOException {
        writeCsv("NA", "9~10");
        Files.writeString(
                Files.createDirectories(root.resolve("s/other")).resolve("a.csv"),
                "id,value\n" + "1,10:30\n".repeat(50_001));
        assertThat(executeChange(sql)).contains("line 1002: cannot order, compare or copy column value");
    }

    @Test
    void failsARefreshButNotACopyOfText() throws IOException {
        writeCsv("NA", "9~10");
        assertThat(executeChange("CREATE TABLE lake.s.text AS SELECT value || '' value FROM t"))
                .isEmpty();
        assertThat(executeChange("INSERT INTO lake.s.text SELECT value FROM t")).isEmpty();
        assertThat(executeChange("CREATE MATERIALIZED VIEW lake.s.copy AS TABLE f.s.t"))
                .isEmpty();
        assertThat(executeChange("REFRESH MATERIALIZED VIEW lake.s.copy")).contains("line 1002: cannot order");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ? | value
            {"other": "NA", "due": ?} | value.due
            [{"due": ?}] | value[1].due
            {"": ?} | value['']
            """)
    void failsTheOrderOfALateJsonValueUnlessTheFileHasText(String field, String expression) throws IOException {
        String sql = "SELECT max(%s) FROM t".formatted(expression);
        writeJson(field, "\"NA\"", "null~9~10");
        assertThatThrownBy(() -> executeQuery(sql)).hasMessageContainingAll("line 1002: cannot order", "markers");
        writeJson(field, "\"NA\"", "9~\"ten\"");
        assertThat(executeQuery(sql)).isEqualTo(executeQuery("VALUES 'ten'"));
        writeJson(field, "\"NA\"", "\"9\"~\"10\"");
        assertThat(executeQuery(sql)).isEqualTo(executeQuery("VALUES 'NA'"));
    }

    /** Adds a copy of the file with the late rows for each of {@code otherValues}, which replaces {@code lateValue}. */
    private void copyLateFile(String extension, String lateValue, String otherValues) throws IOException {
        String content = Files.readString(root.resolve("s/t/0" + extension));
        String name = "0";
        for (String value : otherValues.split("~", -1)) {
            name += "0";
            Files.writeString(root.resolve("s/t/" + name + extension), content.replace(lateValue, value));
        }
    }

    /** As text, the earlier timestamp is the greater one. */
    @Test
    void failsTheOrderOfLateTimestampsWhoseFormatDiffersBetweenFiles() throws IOException {
        writeCsv("", "2024-10-28T02:30:00Z");
        copyLateFile(".csv", ":00Z", ":00.5Z");
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t")).hasMessageContaining("cannot order");
        assertThat(executeChange("CREATE TABLE lake.s.copy AS TABLE t")).contains("column value", "fractional digits");
        assertThat(executeQuery("SELECT count(value) FROM t")).isEqualTo(executeQuery("VALUES BIGINT '2'"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | 2024-10-28T02:30:00Z | n/a | markers
            '' | 10:30 | nan | markers
            '' | 2024/10/28 | USD17 | codes
            10:30 | 2024-10-28T02:30:00Z | 2024-10-28 03:30:00Z | different offsets
            """)
    void failsTheOrderOfFormsThatConflictOnlyBetweenFiles(
            String earlyValue, String lateValue, String otherValue, String cause) throws IOException {
        writeCsv(earlyValue, lateValue);
        copyLateFile(".csv", lateValue, otherValue);
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t"))
                .hasMessageContainingAll("cannot order", "column value", cause, "_schema.json");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2024-10-28T02:30:00.125Z | 2024-10-28T02:30:00.250Z | 2024-10-28T02:30:00.250Z
            n/a | NA~USD17 | n/a
            10:30 | n/a~call back | n/a
            """)
    void ordersTheLateValuesOfSeveralFilesIfTheyAgreeOrHaveText(String lateValue, String otherValues, String maximum)
            throws IOException {
        writeCsv("", lateValue);
        copyLateFile(".csv", lateValue, otherValues);
        assertThat(executeQuery("SELECT max(value) FROM t")).isEqualTo(executeQuery("VALUES '%s'".formatted(maximum)));
    }

    @Test
    void comparesEachJsonFieldBetweenFiles() throws IOException {
        writeJson("?", "{\"due\": null, \"id\": null}", "{\"due\": \"2024-10-28T02:30:00Z\", \"id\": \"17\"}");
        copyLateFile(".jsonl", "Z\", \"id\": \"17", ".5Z\", \"id\": \"n/a");
        assertThatThrownBy(() -> executeQuery("SELECT max(value.due) FROM t"))
                .hasMessageContainingAll("cannot order", "a field in column value");
        assertThat(executeQuery("SELECT max(value.id) FROM t")).isEqualTo(executeQuery("VALUES 'n/a'"));
    }

    @Test
    void ordersAnotherFieldOfTheRow() throws IOException {
        writeJson("{\"other\": \"NA\", \"due\": ?}", "\"NA\"", "9~10");
        assertThat(executeQuery("SELECT max(value.other) FROM t")).isEqualTo(executeQuery("VALUES 'NA'"));
    }

    @Test
    void failsTheOrderOfLocalDatesInAJsonColumnWithoutInspectedValues() throws IOException {
        writeJson("?", "null", "\"12/31/2024\"~\"4/19/2025\"");
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t")).hasMessageContaining("ISO format");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "kg|''|9~10|first row",
                "5|NA|100~9|markers",
                "1,5|''|100,5~9,5|decimal commas",
                "USD5|''|USD12.50|units"
            })
    void failsTheOrderOfLateValuesAfterASingleOne(String firstValue, String filler, String lateValues, String cause)
            throws IOException {
        Files.writeString(
                Files.createDirectories(root.resolve("s/t")).resolve("a.csv"),
                "id;value\n1;" + (firstValue + "~" + (filler + "~").repeat(50_000) + lateValues).replace("~", "\n1;"));
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t")).hasMessageContaining(cause);
    }
}
