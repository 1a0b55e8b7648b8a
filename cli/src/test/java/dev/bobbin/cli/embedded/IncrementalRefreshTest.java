package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code facts} and {@code returns} are partitioned by day, {@code logs} by the day of a timestamp, and {@code carriers} not at all. */
class IncrementalRefreshTest {

    private static final String FILTER = "SELECT id, day, amount FROM facts WHERE carrier <> 3";
    private static final String AGGREGATE =
            "SELECT day, name, count(DISTINCT amount) n, max(amount) m FROM facts JOIN carriers USING (carrier) GROUP BY 1, 2";
    private static final String APPEND = "INSERT INTO facts VALUES (-1, DATE '2024-02-01', 1, 5)";
    private static final String DELETE = "DELETE FROM facts WHERE id = 1";

    /** @param partitioning of the view; may be empty */
    private record Definition(String partitioning, String query) {}

    private static final List<Definition> DEFINITIONS = List.of(
            new Definition("", FILTER),
            new Definition("'month(day)'", FILTER + " UNION ALL SELECT id, day, -amount FROM returns"),
            new Definition("'day', 'name'", AGGREGATE),
            new Definition(
                    "'bucket(day, 3)'", "SELECT day, id, rank() OVER (PARTITION BY day ORDER BY amount) r FROM facts"),
            new Definition("'day'", "SELECT day, id, rank() OVER (PARTITION BY carrier ORDER BY amount) r FROM facts"),
            new Definition("'day'", "SELECT day, sum(amount) total FROM facts GROUP BY ROLLUP (day)"),
            new Definition(
                    "'day'",
                    "SELECT f.day, count(r.id) n FROM facts f LEFT JOIN returns r ON f.day = r.day AND f.carrier = r.carrier GROUP BY 1"),
            new Definition(
                    "'day'",
                    "SELECT f.day, r.id FROM facts f RIGHT JOIN returns r ON f.day = r.day AND f.carrier = r.carrier"),
            new Definition(
                    "'day'",
                    "SELECT f.day, count(*) n FROM facts f JOIN returns r ON f.carrier = r.carrier GROUP BY 1"),
            new Definition(
                    "'day'",
                    "SELECT day, id FROM facts WHERE carrier NOT IN (SELECT carrier FROM returns WHERE amount > 90)"),
            new Definition("'day'", "SELECT day, carrier FROM facts EXCEPT SELECT day, carrier FROM returns"),
            new Definition(
                    "'day'",
                    "WITH f AS (TABLE facts) SELECT a.day, b.id FROM f a JOIN f b ON a.day = b.day + INTERVAL '1' DAY AND a.carrier = b.carrier"),
            new Definition("'day'", "SELECT day, id FROM facts ORDER BY amount, id, day, carrier LIMIT 5"),
            new Definition(
                    "'source', 'y'",
                    "SELECT 'f' source, year(day) y, count(*) n FROM facts GROUP BY 2 UNION ALL SELECT 'r', 0, count(*) FROM returns"),
            new Definition("'day'", "SELECT date(created) day, sum(amount) total FROM logs GROUP BY 1"),
            new Definition("'month(created)'", "SELECT created, x FROM logs, UNNEST(ARRAY[amount, 1]) u(x)"),
            new Definition("'hour(created)'", "SELECT created, amount FROM logs"),
            new Definition("", "SELECT name, id FROM carriers LEFT JOIN returns USING (carrier)"));

    private LocalQueryRunner runner;

    @BeforeEach
    void createTables(@TempDir Path directory) {
        runner = new LocalQueryRunner(CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", directory.toString()))));
        String rows =
                "SELECT i AS id, date_add('day', i % 4, DATE '2024-01-30') AS day, i % 5 AS carrier, i * 37 % 100 AS amount FROM TABLE(sequence(1, 40)) t(i)";
        executeAll(
                "CREATE SCHEMA s",
                "CREATE TABLE facts WITH (partitioning = ARRAY['day']) AS " + rows,
                "CREATE TABLE returns WITH (partitioning = ARRAY['day']) AS SELECT * FROM facts WHERE id % 3 = 0",
                "CREATE TABLE logs WITH (partitioning = ARRAY['day(created)']) AS " + selectLogs("(TABLE facts)"),
                "CREATE TABLE carriers AS SELECT DISTINCT carrier, format('c%d', carrier) AS name FROM facts");
    }

    private static String selectLogs(String facts) {
        return "SELECT id, with_timezone(date_add('hour', amount % 24, CAST(day AS timestamp(6))), 'UTC') AS created, amount FROM "
                + facts;
    }

    @AfterEach
    void closeRunner() {
        runner.close();
    }

    @Test
    void readsOnlyTheNewFilesAlsoAcrossACompaction() {
        createView("v", new Definition("", FILTER));

        assertThat(refreshView("v", FILTER)).isEqualTo(new Outcome("no rows have changed", 0));
        executeAll(APPEND, "ALTER TABLE facts EXECUTE optimize", APPEND);
        assertThat(refreshView("v", FILTER)).isEqualTo(new Outcome("adds the rows of new files", 2));
        executeAll("ALTER TABLE facts EXECUTE optimize");
        assertThat(refreshView("v", FILTER)).isEqualTo(new Outcome("no rows have changed", 0));
    }

    @Test
    void readsOnlyTheChangedPartitions() {
        createView("v", new Definition("'day'", AGGREGATE));
        executeAll(DELETE);

        assertThat(refreshView("v", AGGREGATE))
                .isEqualTo(new Outcome("recomputes the changed partitions: 1 of day", 9));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT day, id FROM facts WHERE current_date > day                       | DELETE FROM facts WHERE false                       | depends on the time
            SELECT day, id FROM facts WHERE random() < 2                             | DELETE FROM facts WHERE false                       | a random call
            SELECT day, "$path" AS path FROM facts                                   | INSERT INTO facts (id) VALUES 0                     | a hidden column
            SELECT day, f."$path" AS path FROM facts f                               | INSERT INTO facts (id) VALUES 0                     | a hidden column
            SELECT day, id FROM facts                                                | ALTER TABLE facts ADD COLUMN note varchar           | has other columns
            SELECT day, id FROM facts                                                | ALTER MATERIALIZED VIEW v SET PROPERTIES sorted_by = ARRAY['id'] | its properties
            SELECT day, name FROM facts JOIN carriers USING (carrier)                | DELETE FROM carriers WHERE carrier = 1              | changes of lake.s.carriers
            SELECT day, id FROM facts, (SELECT 1 FROM carriers LIMIT 1)              | INSERT INTO facts (id) VALUES 0                     | other rows each time
            """)
    void explainsAFullRefresh(String query, String change, String reason) {
        createView("v", new Definition("'day'", query));
        executeAll(change);

        assertThat(refreshView("v", query).description())
                .startsWith("recomputes all rows: ")
                .contains(reason);
    }

    @Test
    void recomputesAllRowsAfterTheSnapshotHasExpired() {
        createView("v", new Definition("'day'", FILTER));
        executeAll(DELETE, APPEND, expireSnapshots("facts"));

        assertThat(refreshView("v", FILTER).description()).contains("has expired");
    }

    @Test
    void recomputesAllRowsAfterARollbackHasMadeAnotherViewFresh() {
        String query = "SELECT day, id, total FROM facts, totals";
        executeAll(
                "CREATE MATERIALIZED VIEW totals GRACE PERIOD INTERVAL '0' SECOND AS SELECT sum(amount) total FROM facts",
                "REFRESH MATERIALIZED VIEW totals");
        Value snapshotId = executeQuery("SELECT snapshot_id FROM \"facts$refs\"")
                .getFirst()
                .getFirst();
        executeAll(APPEND);
        createView("v", new Definition("'day'", query));
        executeAll(
                "ALTER TABLE facts EXECUTE rollback_to_snapshot(%d)".formatted(((Value.LongValue) snapshotId).value()));

        assertThat(refreshView("v", query).description()).startsWith("recomputes all rows: ");
    }

    /** Iceberg before 0.11 put the rows of the last day of 1969 in partition 0. */
    @Test
    void recomputesAllRowsAfterAChangeInPartitionZero() {
        String query = "SELECT date(created) day, sum(amount) total FROM logs GROUP BY 1";
        createView("v", new Definition("'day'", query));
        executeAll("INSERT INTO logs VALUES (0, TIMESTAMP '1970-01-01 12:00:00 UTC', 1)");

        assertThat(refreshView("v", query).description()).startsWith("recomputes all rows: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {DELETE, "TRUNCATE TABLE facts"})
    void expiryErasesTheEntriesOfReplacedFiles(String change) {
        createView("v", new Definition("'day'", FILTER));
        executeAll(change);
        assertThat(refreshView("v", FILTER).description()).startsWith("recomputes the changed partitions");
        executeAll(expireSnapshots("v"));

        assertThat(executeQuery("SELECT path FROM \"v$manifests\" WHERE deleted_data_files_count > 0"))
                .isEmpty();
        assertThat(refreshView("v", FILTER).description()).isEqualTo("no rows have changed");
    }

    @Test
    void equalsAFullRefreshAfterRandomChanges() {
        Random random = new Random(Long.getLong("fuzz.seed", 1));
        for (int index = 0; index < DEFINITIONS.size(); index++) {
            createView("v" + index, DEFINITIONS.get(index));
        }
        Set<String> kinds = new HashSet<>();
        for (int round = 0; round < Integer.getInteger("fuzz.rounds", 15); round++) {
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                executeAll(createChange(random));
            }
            for (int index = 0; index < DEFINITIONS.size(); index++) {
                if (random.nextInt(3) > 0) {
                    kinds.add(refreshView("v" + index, DEFINITIONS.get(index).query())
                            .description()
                            .replaceAll(":.*", ""));
                }
            }
        }

        assertThat(kinds).hasSize(4);
    }

    private String createChange(Random random) {
        String table = List.of("facts", "facts", "returns", "logs").get(random.nextInt(4));
        boolean isLogs = table.equals("logs");
        String day = List.of(
                        "NULL",
                        "'1969-12-31'",
                        "'2024-01-30'",
                        "'2024-01-31'",
                        "'2024-02-01'",
                        "'2024-02-29'",
                        "'2025-01-01'")
                .get(random.nextInt(7));
        String fact = "(VALUES (%d, CAST(%s AS date), %d, %d)) n(id, day, carrier, amount)"
                .formatted(random.nextInt(60), day, random.nextInt(6), random.nextInt(100));
        String row = isLogs ? selectLogs(fact) : "SELECT * FROM " + fact;
        String column = isLogs ? "created" : "day";
        return switch (random.nextInt(14)) {
            case 0, 1 -> "DELETE FROM %s WHERE id %% 15 = %d".formatted(table, random.nextInt(15));
            case 2 -> "DELETE FROM %s WHERE date(%s) = CAST(%s AS date)".formatted(table, column, day);
            case 3, 4 ->
                "MERGE INTO %s t USING (%s) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET %s = s.%3$s, amount = s.amount"
                        .formatted(table, row, column);
            case 5, 6 -> "ALTER TABLE %s EXECUTE optimize".formatted(table);
            case 7 -> expireSnapshots(table);
            case 8 -> {
                List<List<Value>> ids =
                        executeQuery("SELECT snapshot_id FROM \"%s$snapshots\" ORDER BY committed_at".formatted(table));
                yield "ALTER TABLE %s EXECUTE rollback_to_snapshot(%d)"
                        .formatted(
                                table,
                                ((Value.LongValue) ids.get(random.nextInt(ids.size()))
                                                .getFirst())
                                        .value());
            }
            case 9 ->
                random.nextBoolean()
                        ? "UPDATE carriers SET name = name || 'x' WHERE carrier = " + random.nextInt(5)
                        : "ALTER TABLE %s SET PROPERTIES partitioning = ARRAY['%s(%s)']"
                                .formatted(table, random.nextBoolean() ? "month" : "day", column);
            default -> "INSERT INTO %s %s".formatted(table, row);
        };
    }

    private static String expireSnapshots(String table) {
        return "ALTER TABLE %s EXECUTE expire_snapshots(retention_threshold => '0s')".formatted(table);
    }

    private void createView(String name, Definition definition) {
        executeAll(
                "CREATE MATERIALIZED VIEW %s %s AS %s"
                        .formatted(
                                name,
                                definition.partitioning().isEmpty()
                                        ? ""
                                        : "WITH (partitioning = ARRAY[%s])".formatted(definition.partitioning()),
                                definition.query()),
                "REFRESH MATERIALIZED VIEW " + name);
    }

    /** @param factCount the rows that scans of {@code facts} have returned */
    private record Outcome(String description, long factCount) {}

    /** Verifies the view's rows, and the count that the refresh returns. */
    private Outcome refreshView(String name, String query) {
        String refresh = "REFRESH MATERIALIZED VIEW " + name;
        String description = executeQuery("EXPLAIN " + refresh)
                .getFirst()
                .getFirst()
                .toString()
                .replaceAll("(?s).*?\\(([^\n]*)\\)\n.*", "$1");
        LocalQueryRunner.Result result = runStatement(refresh);
        List<List<Value>> expected = executeQuery(query);

        assertThat(executeQuery("TABLE " + name))
                .as("%s: %s", query, description)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(result.rows()).isEqualTo(List.of(List.of(Value.of(expected.size()))));
        return new Outcome(
                description,
                result.stages().stream()
                        .flatMap(stage -> stage.toString().lines())
                        .filter(line -> line.strip().startsWith("Scan facts: "))
                        .mapToLong(line -> Long.parseLong(line.replaceAll(".*: (\\d+) rows.*", "$1")))
                        .sum());
    }

    private List<List<Value>> executeQuery(String sql) {
        return runStatement(sql).rows();
    }

    /** The start time is after every earlier commit, so that an expiry removes the same snapshots in each run. */
    private LocalQueryRunner.Result runStatement(String sql) {
        return runner.execute(sql, Session.of("test", "lake", "s", System.currentTimeMillis() + 1000));
    }

    private void executeAll(String... statements) {
        Stream.of(statements).forEach(this::executeQuery);
    }
}
