package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.text.NestedValueCounter;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers and dates that are read as text are never ordered as text, unless a declaration says so. {@code ~} separates values. */
class TextOrderTest {
    @TempDir
    Path root;

    @TempDir
    Path warehouse;

    private void writeFile(String name, String text) throws IOException {
        Files.writeString(Files.createDirectories(root.resolve("s/t")).resolve(name), text);
    }

    private void writeValues(String values) throws IOException {
        writeFile("a.csv", "id;value\n1;" + values.replace("~", "\n1;") + "\n");
    }

    /** Returns the error message, which is empty after a success. */
    private String executeChange(String sql) {
        try (LocalEngine engine = new LocalEngine(CatalogLoader.load(createConfiguration()), "f", "s")) {
            var _ = engine.execute("CREATE SCHEMA IF NOT EXISTS lake.s");
            return Strings.nullToEmpty(engine.execute(sql).errorMessage());
        }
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            7,25~19,99~1250,5 | decimal commas
            7.25~1,250.5 | separators
            7 €~1.250,50 € | units
            $7~(19.99)~5% | units
            31.12.2023~19.04.2024 | dates
            12/31/23 9:05 PM~4/19/24 10:00 AM | dates
            31-Dec-23~Apr 19, 2024 | dates
            2024/9/30~2024/12/25 | dates
            Jan-24~Dec-24 | dates
            January 24~February 24~March 24~April 24~May 24~June 24~July 24~August 24 | dates
            Sept. 2024~September 2024~October 2024~November 2024~December 2024~Januar 2025 | dates
            9:30~14:15 | times
            2024-10-27 02:30:00+02~2024-10-27 02:10:00+01 | offsets
            2024-01-01T10:00:00+02:00~2024-01-01T09:00:00Z | offsets
            2024-01-01T10:00:00Z~2024-01-01T10:00:00.5Z | offsets
            9. März 2024~12. Dezember 2023~1 févr. 2024 | dates
            2024年9月3日~2024年12月25日 | dates
            $9.50~$1,200.00~$-  | units
            R$ 9,50~30,00-~1,20,000~9.50 EUR | units
            2024-01-01~nan~NaN~NaT~2024-05-01 | markers
            kg/m3~9~20 | first row
            EUR~7.25~19.99 | first row
            7.25~−3 | separators
            950.000~3.150.250.100 | separators
            USD5~USD12.50 | units
            31.12.23~19.04.24 | dates
            12/31/2024~12/31/9999~1/1/1753 | dates
            Tuesday, December 31, 2024~1st February 2025~01FEB2024~31. 12. 2024 | dates
            31-DEC-24 10.00.00.000000 AM~01-FEB-25 09.00.00.000000 PM | dates
            Tue Dec 31 10:00:00 CST 2024~Sat Feb  1 10:00:00 2025 | dates
            Tue, 31 Dec 2024 10:00:00 GMT~01/Feb/2024:10:00:00 -0500~12/31/2024 10:00 CST | dates
            2024-01-01 10:00:00 Asia/Tokyo~2024-01-01 09:00:00 Europe/Paris | offsets
            9~n/a~10~#DIV/0! | markers
            10.50~10.5~9.25 | codes
            2024-01-01T09:00:00~2024-01-01 18:00:00~2024-01-01 | with a space
            9~100~<NA>~(null)~--~..~– | markers
            9,1~10,25~,5 | decimal commas
            +5~+10~-9~0 | plus sign
            9~-0~10 | -0
            +9 500 000~+12 500 000 | separators
            9400111202555842748~10002024010112345648 | beyond a bigint
            +1 250 000~-950 | separators
            9~18446744073709551615~25 | beyond a bigint
            """)
    void refusesTheOrderUntilTextIsDeclared(String values, String cause) throws IOException {
        writeValues(values);
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t"))
                .hasMessageContainingAll("column value of f.s.t", cause, "_schema.json");
        assertThat(executeQuery("SELECT DISTINCT value FROM t WHERE value <> '' AND value LIKE '_%'"))
                .hasSize(values.split("~", -1).length);
        writeFile("_schema.json", "{\"columns\": {\"value\": \"varchar\"}}");
        assertThat(executeQuery("SELECT max(value) FROM t")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Leeds~7~York",
                "A1~7~9",
                "7~Leeds~9",
                "01234~99999~n/a",
                "10.0.0.1~10.0.0.2",
                "1.2.3~1.2.10",
                "20-00-00~12-11-10",
                "none~unknown",
                "INF~INF",
                "2024-01-01T10:00:00.250Z~2024-01-01T10:00:00.500Z",
                "2024-01-01 10:00:00+01~2024-01-01 10:00:00.5+01",
                "12 High Street~9 Mill Lane",
                "12 Main~9 Elm",
                "9A~12A",
                "NA~EU",
                "10002024010112345648~10002024010112345649~n/a",
                "9100111202555842748~9400111202555842749",
                "+48 600 123 139~+351 912 345 678~600 123 139",
                "Market 01~Market 12",
                "Decile 10~Deck 11~Junction 2024",
                "+49~+1~+353",
                "+4915112345678~-1~+12025550123",
                "+0100~-0500",
                "8944500102198304826~89445001021983048261",
                "2024-01-01~2024-01-01T09:00:00",
                "AUD-1001~AUD-17",
                "CAD1001~CAD22",
                "10.100.200.150~10.100.200.151",
                "2024-05-01 09:00-10:30~2024-05-01 11:00-12:00",
                "36 months~60 months",
                "09:30~14:15",
                "2024/04/19~2024/11/25"
            })
    void ordersOrdinaryText(String values) throws IOException {
        writeValues(values);
        assertThat(executeQuery("SELECT typeof(max(value)) FROM t")).isEqualTo(executeQuery("VALUES 'varchar'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM t ORDER BY value",
                "SELECT id FROM t WHERE value BETWEEN '1' AND '9'",
                "SELECT min_by(id, trim(value)) FROM t",
                "SELECT array_agg(id ORDER BY value) FROM t",
                "SELECT rank() OVER (ORDER BY coalesce(value, '0')) FROM t",
                "SELECT array_max(array_agg(value)) FROM t",
                "SELECT max((try(value), id)) FROM t",
                "SELECT max(x) FROM t, UNNEST(ARRAY[value]) u(x)",
                "SELECT id FROM t WHERE '1' > ALL (SELECT value FROM t)",
                "SELECT greatest(value, '5') FROM t",
                "SELECT f FROM t MATCH_RECOGNIZE (MEASURES id AS f PATTERN (a b) DEFINE b AS value > prev(value))",
                "SELECT f FROM t MATCH_RECOGNIZE (MEASURES max(value) AS f PATTERN (a+) DEFINE a AS true)",
                "SELECT max(value) FROM t MATCH_RECOGNIZE (ORDER BY id ALL ROWS PER MATCH PATTERN (a) DEFINE a AS true)",
                "SELECT array_max(filter(array_agg(value), x -> x IS NOT NULL)) FROM t",
                "SELECT array_max(transform(array_agg((id, value)), x -> x[2])) FROM t",
                "SELECT any_match(array_agg(value), x -> x > '5') FROM t",
                "SELECT reduce(array_agg(value), CAST('' AS varchar), (a, b) -> greatest(a, b), a -> a) FROM t",
                "SELECT reduce(array_agg(value), CAST('' AS varchar), (a, b) -> b, a -> a) > '5' FROM t",
                "SELECT reduce_agg(value, CAST('' AS varchar), (a, b) -> greatest(a, b), (a, b) -> greatest(a, b)) FROM t",
                "SELECT map_agg(id, value)[1] > '5' FROM t",
                "SELECT array_max(map_keys(map_agg(id, map(ARRAY[value], ARRAY[id]))[1])) FROM t",
                "SELECT array_sort(array_agg(value), (a, b) -> IF(a < b, -1, 1)) FROM t",
                "SELECT array_max(array_sort(array_agg(value), (a, b) -> 0)) FROM t",
                "SELECT array_max(map_keys(histogram(value))) FROM t",
                "SELECT max(k) FROM (SELECT map_agg(value, id) m FROM t), UNNEST(m) u(k, v)",
                "SELECT map_entries(map_agg(id, value))[1][2] > '5' FROM t",
                "SELECT array_max(map_values(transform_keys(map_agg(id, value), (k, v) -> k + 1))) FROM t",
                "SELECT array_max(map_keys(map_from_entries(array_agg((value, id))))) FROM t",
                "SELECT map_filter(map_agg(id, value), (k, v) -> v > '5') FROM t",
                "SELECT array_max(slice(ARRAY[value] || ARRAY[value], 1, 2)) FROM t",
                "SELECT value FROM t GROUP BY ROLLUP (value) ORDER BY 1",
                "SELECT value FROM t UNION SELECT 'x' ORDER BY 1",
                "WITH c AS (SELECT value v, random() r FROM t) SELECT a.r FROM c a JOIN c b ON a.v < b.v"
            })
    void refusesEachUseOfTheOrder(String sql) throws IOException {
        writeValues("7,25~1250,5");
        assertThatThrownBy(() -> executeQuery(sql)).hasMessageContaining("Cannot order or compare column value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT array_max(transform(array_agg(value), x -> CAST(replace(x, ',', '.') AS double))) FROM t",
                "SELECT array_max(transform(array_agg(value), x -> x || '')) FROM t",
                "SELECT array_max(transform(array_agg((value, 'a')), x -> x[2])) FROM t",
                "SELECT map_filter(map_agg('a', value), (k, v) -> k > '5') FROM t",
                "SELECT max(reverse(value)) FROM t",
                "SELECT array_max(map_keys(map_agg('a', map(ARRAY[value], ARRAY[id])))) FROM t",
                "SELECT array_sort(array_agg(value), (a, b) -> IF(length(a) < length(b), -1, 1)) FROM t",
                "SELECT array_sort(map_entries(histogram(value)), (a, b) -> IF(a[2] < b[2], -1, 1)) FROM t",
                "SELECT array_max(map_values(map_agg(value, 'a'))) FROM t",
                "SELECT map_agg(value, 'a')['7,25'] > '5' FROM t",
                "SELECT max(v) FROM (SELECT map_agg(value, 'a') m FROM t), UNNEST(m) u(k, v)",
                "SELECT map_entries(map_agg('a', value))[1][1] > '5' FROM t",
                "SELECT max(f) FROM t MATCH_RECOGNIZE (MEASURES max(id) AS f, last(value) AS v PATTERN (a+) DEFINE a AS value <> '')",
                "SELECT max(label) FROM t MATCH_RECOGNIZE (MEASURES classifier() AS label ALL ROWS PER MATCH PATTERN (a) DEFINE a AS true)"
            })
    void ordersOtherValuesInLambdasAndPatterns(String sql) throws IOException {
        writeValues("7,25~1250,5");
        assertThat(executeQuery(sql)).hasSize(1);
    }

    private void writeNestedDates() throws IOException {
        String row = """
                {"stop": {"city": "Leeds", "day": "%1$s"}, "legs": [{"city": "York", "day": "%1$s"}], "days": ["%1$s"], "daysByCity": {"": "%1$s"}}
                """;
        writeFile("a.jsonl", row.formatted("12/31/2024") + row.formatted("4/19/2024"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(stop.day) FROM t",
                "SELECT 1 FROM t ORDER BY stop",
                "SELECT max(legs[1].day) FROM t",
                "SELECT array_max(days) FROM t",
                "SELECT max(daysByCity['']) FROM t",
                "SELECT max(day) FROM t, UNNEST(legs) u(city, day)",
                "SELECT max(day) FROM t, UNNEST(days, daysByCity) u(other, city, day)",
                "SELECT max(pair[2].day) FROM (SELECT arbitrary((stop.city, stop)) pair FROM t)"
            })
    void refusesTheOrderOfANestedField(String sql) throws IOException {
        writeNestedDates();
        assertThatThrownBy(() -> executeQuery(sql)).hasMessageContaining("ISO format");
    }

    @Test
    void ordersTheOtherFieldsOfARow() throws IOException {
        writeNestedDates();
        assertThat(executeQuery("""
                SELECT max(stop.city), max(legs[1].city), max(u.city), max(key), max(position)
                FROM t, UNNEST(legs, daysByCity) WITH ORDINALITY u(city, day, key, value, position)""")).isEqualTo(executeQuery("VALUES ('Leeds', 'York', 'York', '', 1)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE lake.s.copy AS TABLE t",
                "CREATE TABLE lake.s.copy AS SELECT ARRAY[value] list FROM t WITH NO DATA",
                "CREATE MATERIALIZED VIEW lake.s.copy AS TABLE f.s.t"
            })
    void refusesACopyThatWouldHaveTheInferredType(String sql) throws IOException {
        writeValues("7,25~1250,5");
        assertThat(executeChange(sql)).contains("Cannot copy column value of f.s.t", "decimal commas", "_schema.json");
    }

    @Test
    void refusesARefreshAfterTheValuesOfItsSourceHaveChanged() throws IOException {
        writeValues("Leeds~York");
        assertThat(executeChange("CREATE MATERIALIZED VIEW lake.s.copy AS TABLE f.s.t"))
                .isEmpty();
        writeValues("7,25~1250,5");
        assertThat(executeChange("REFRESH MATERIALIZED VIEW lake.s.copy")).contains("Cannot copy column value");
    }

    @Test
    void readsANumberWithAWordAsText() throws IOException {
        writeValues("9 kg~12 kg~500 g");
        assertThat(executeQuery("SELECT value, typeof(value) FROM t ORDER BY value"))
                .isEqualTo(executeQuery("VALUES ('12 kg', 'varchar'), ('500 g', 'varchar'), ('9 kg', 'varchar')"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AUD-1001~AUD-17",
                "12,345~7,10~7,1",
                "10.100.200.150~10.100.200.151",
                "12.03.2024~03/25/2024",
                "2024-05-01 09:00-10:30~05/14/2024 11:00-12",
                "9~n/a~10",
                "2024-01-01T10:00:00Z~2024-01-01T10:00:00.5Z"
            })
    void readsTextExactlyAsWritten(String values) throws IOException {
        writeValues(values);
        assertThat(executeQuery("SELECT value FROM t"))
                .isEqualTo(executeQuery("VALUES '%s'".formatted(values.replace("~", "', '"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | 12/31/2024~4/19/2025 | dates
            `` | n/a~9~10 | markers
            `` | 7,25~1250,5 | separators
            `` | 10:30~9:15 | dates
            `` | 2024-01-01T10:00:00+02:00~2024-01-01T09:00:00Z | different offsets
            NA | 9~10 | markers
            2024-10-27 02:30:00+02 | 2024-10-27 02:10:00+01 | different offsets
            """)
    void readsButDoesNotOrderTheValuesAfterTheInspectedRows(String firstValue, String lateValues, String cause)
            throws IOException {
        writeValues((firstValue + "~").repeat(60_000) + lateValues);
        assertThat(executeQuery("SELECT value FROM t OFFSET 60000"))
                .isEqualTo(executeQuery("VALUES '%s'".formatted(lateValues.replace("~", "', '"))));
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t"))
                .hasMessageContainingAll("Cannot order", cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | 9~10 | 10
            `` | 2024-01-31 | DATE '2024-01-31'
            NA | EU | 'NA'
            2024-10-27 02:30:00+08 | 2024-10-27 02:40:00+08 | '2024-10-27 02:40:00+08'
            """)
    void ordersTheValuesAfterTheInspectedRows(String firstValue, String lateValues, String maximum) throws IOException {
        writeValues((firstValue + "~").repeat(60_000) + lateValues);
        assertThat(executeQuery("SELECT max(value) FROM t")).isEqualTo(executeQuery("VALUES " + maximum));
    }

    @Test
    void readsButDoesNotOrderALateDateOfANestedField() throws IOException {
        String row = "{\"ticket\": {\"due\": \"%s\"}}\n";
        writeFile(
                "a.jsonl",
                row.formatted("unknown").repeat(60_000)
                        + row.formatted("2024-01-01").repeat(2));
        assertThat(executeQuery("SELECT count(*) FROM t WHERE ticket.due = '2024-01-01'"))
                .isEqualTo(executeQuery("VALUES 2"));
        assertThatThrownBy(() -> executeQuery("SELECT max(ticket.due) FROM t")).hasMessageContaining("markers");
    }

    @Test
    void ordersTheLateTimestampsOfANestedFieldThatHaveOneOffset() throws IOException {
        String row = "{\"payment\": {\"amount\": 5, \"refunded\": %s}}\n";
        writeFile("a.jsonl", row.formatted("null").repeat(60_000) + row.formatted("\"2024-03-01T11:00:00+09:00\""));
        assertThat(executeQuery("SELECT max(payment.refunded) FROM t"))
                .isEqualTo(executeQuery("VALUES '2024-03-01T11:00:00+09:00'"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "{}", "{\"a\": null}"})
    void countsTheFieldsOfANullStructAsNestedValues(String element) throws IOException {
        String struct =
                IntStream.range(0, 190).mapToObj("\"f%d\": 1"::formatted).collect(Collectors.joining(",", "{", "}"));
        int elementCount = Math.toIntExact(NestedValueCounter.MAX_COUNT / 95);
        writeFile("a.jsonl", "{\"v\": [%s{\"a\": %s}]}".formatted((element + ",").repeat(elementCount), struct));
        assertThatThrownBy(() -> executeQuery("SELECT cardinality(v) FROM t")).hasMessageContaining("nested values");
    }

    /** The vectors of this row take about a sixteenth of the heap. */
    @Test
    @ExpectedFailure("json-row-with-optional-structs-is-refused")
    void readsALongArrayOfObjectsWithOptionalStructs() throws IOException {
        String struct =
                IntStream.range(0, 10).mapToObj("\"f%d\": 1"::formatted).collect(Collectors.joining(",", "{", "}"));
        String events = LongStream.range(0, NestedValueCounter.MAX_COUNT / 100)
                .mapToObj(index -> "{\"kind%d\": %s}".formatted(index % 30, index < 30 ? struct : "{}"))
                .collect(Collectors.joining(","));
        writeFile("a.jsonl", "{\"events\": [%s]}".formatted(events));
        assertThatCode(() -> executeQuery("SELECT cardinality(events) FROM t")).doesNotThrowAnyException();
    }

    @Test
    void refusesTheOrderOfJsonNumbersBesideAMarker() throws IOException {
        writeFile("a.jsonl", "{\"value\": 9}\n{\"value\": \"n/a\"}\n{\"value\": 10}\n");
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t")).hasMessageContaining("markers");
    }

    private void writeJsonValues(String values) throws IOException {
        writeFile("a.jsonl", "{\"value\": " + values.replace("~", "}\n{\"value\": ") + "}\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            9~100~""~25 | empty strings
            "7"~9~100 | quoted numbers
            "12/31/2023"~""~"01/15/2024" | ISO format
            """)
    void refusesTheOrderOfJsonValuesBesideAStringThatIsNoText(String values, String cause) throws IOException {
        writeJsonValues(values);
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t")).hasMessageContaining(cause);
        writeJsonValues("\"\"~".repeat(60_000) + values);
        assertThatThrownBy(() -> executeQuery("SELECT max(value) FROM t")).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "9"~""~"100"~"n/a" | n/a
            99999~"01234"~10115 | 99999
            "2024-01-31"~""~"2024-02-01" | 2024-02-01
            "2024-01-31T10:00:00+02:00"~""~"2024-02-01T10:00:00+02:00" | 2024-02-01T10:00:00+02:00
            """)
    void ordersJsonStringsThatAreCodesOrInOrder(String values, String maximum) throws IOException {
        writeJsonValues("\"\"~".repeat(60_000) + values);
        assertThat(executeQuery("SELECT max(value) FROM t")).isEqualTo(executeQuery("VALUES '%s'".formatted(maximum)));
    }

    @Test
    void copiesLabelsThatBeginWithANumber() throws IOException {
        writeValues("6 months~36 months~60 months");
        assertThat(executeChange("CREATE TABLE lake.s.copy AS TABLE t")).isEmpty();
    }

    @Test
    void copiesTextThatTheStatementAsksFor() throws IOException {
        writeValues("7,25~1250,5");
        assertThat(executeChange("CREATE TABLE lake.s.copy AS SELECT value || '' AS value FROM t"))
                .isEmpty();
        assertThat(executeChange("INSERT INTO lake.s.copy SELECT value FROM t")).isEmpty();
        assertThat(executeQuery("TABLE lake.s.copy")).hasSize(4);
    }

    @Test
    void testsAQuantifiedEquality() throws IOException {
        writeValues("7,25~1250,5");
        assertThat(executeQuery("SELECT value FROM t WHERE value = ALL (SELECT value FROM t WHERE value LIKE '7%')"))
                .isEqualTo(executeQuery("VALUES '7,25'"));
    }

    @Test
    void ordersAConvertedValue() throws IOException {
        writeValues("7,25~1250,5");
        assertThat(executeQuery(
                        "SELECT max_by(value, CAST(replace(value, ',', '.') AS double)) FROM t WHERE value LIKE '1%'"))
                .isEqualTo(executeQuery("VALUES '1250,5'"));
    }

    @Test
    void refusesTheOrderOfLocalDatesInJson() throws IOException {
        writeFile("a.jsonl", "{\"day\": \"12/31/2023\"}\n{\"day\": \"4/19/2024\"}\n");
        assertThatThrownBy(() -> executeQuery("SELECT max(day) FROM t")).hasMessageContaining("ISO format");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"columns\": {\"value\": \"double\"}}"})
    void readsTheInfinityOfPandas(String declaration) throws IOException {
        writeValues("inf~9.5~-Inf~100~nan");
        writeFile("_schema.json", declaration);
        assertThat(executeQuery("SELECT value FROM t ORDER BY 1"))
                .isEqualTo(executeQuery("VALUES -infinity(), 9.5e0, 100e0, infinity(), nan()"));
    }
}
