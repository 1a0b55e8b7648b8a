package dev.bobbin.conformance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.sql.LocalEngine;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares windows, ordered aggregates, limits and {@code UNNEST} with DuckDB, on frequent keys, ties and nulls, and with tasks so small
 * that the plans are distributed. {@code -Dfuzz.first=SEED} and {@code -Dfuzz.count=N} choose the cases.
 */
class OrderedQueryFuzzTest {
    /** The cast of {@code code} fails in the rows whose {@code id} is at least 3,990. */
    private static final String TABLE = """
            CREATE TABLE t AS SELECT id, CASE WHEN id % 3 = 0 THEN 1 WHEN id % 3 = 1 THEN NULL ELSE id % 40 END k, nullif(id * 7 % 5, 3) few,
                nullif(id * 31 % 701, 5) many, nullif(id * 17 % 101, 0) v, 300 + id % 50 distance,
                CASE WHEN id >= 3990 THEN 'x' ELSE CAST(id % 9 AS varchar) END code
            FROM {IDS} ORDER BY id * 13 % 4001""";

    private static final Catalogs CATALOGS = Catalogs.of(Map.of(
            "memory",
            new MisleadingCatalog(
                    LocalEngine.createCatalog(List.of(TABLE.replace("{IDS}", "UNNEST(sequence(0, 3999)) u(id)"))))));

    private static Connection duckDb;

    private SplittableRandom random;

    @BeforeAll
    static void openDuckDb() throws SQLException {
        duckDb = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = duckDb.createStatement()) {
            statement.execute("SET threads = 1; " + TABLE.replace("{IDS}", "range(4000) u(id)"));
        }
    }

    @AfterAll
    static void closeDuckDb() throws SQLException {
        duckDb.close();
    }

    static LongStream listSeeds() {
        long first = Long.getLong("fuzz.first", 0);
        return LongStream.range(first, first + Long.getLong("fuzz.count", 250));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void queryReturnsTheRowsOfDuckDb(long seed) {
        random = new SplittableRandom(seed);
        String sql = switch (random.nextInt(7)) {
            case 0, 1 -> createFrameQuery();
            case 2 -> createPartitionQuery();
            case 3 -> createArrayQuery();
            case 4 -> createUnnestQuery();
            default -> createLimitQuery();
        };
        Map<String, String> properties = Map.of("max_task_input_size", pick("256B", "2kB", "8kB", "1GB"));
        Session session = FuzzSessions.createSession("memory", properties, random.nextLong());
        PlanningLimits limits = new PlanningLimits(pick(2, 8, 16), 2, pick(64 << 10, 64 << 20, 64 << 20), 128 << 20);

        try (LocalQueryRunner runner = new LocalQueryRunner(CATALOGS, limits)) {
            List<List<Value>> expected;
            try {
                expected = queryDuckDb(sql);
            } catch (SQLException e) {
                assertThat(e.getMessage()).contains("Could not convert string 'x'");
                assertThatThrownBy(() -> runner.execute(sql, session), "%s", sql)
                        .hasMessageContaining("'x'");
                return;
            }
            assertThat(runner.execute(sql, session).rows().equals(expected))
                    .as("%s with %s and %s", sql, properties, limits)
                    .isTrue();
        }
    }

    private String createFrameQuery() {
        boolean hasTies = random.nextBoolean();
        String order = hasTies ? createSortKey() : createTotalOrder();
        String value = hasTies ? Iterables.get(Splitter.on(' ').split(order), 0) : "nullif(id % 800 + few, many)";
        return "SELECT id, %s, %s FROM t WINDOW w AS (%s ORDER BY %s) ORDER BY id"
                .formatted(
                        createFrameCall(hasTies, value),
                        createFrameCall(hasTies, value),
                        pick("", "PARTITION BY k"),
                        order);
    }

    /** {@code value} is equal in rows that tie. */
    private String createFrameCall(boolean hasTies, String value) {
        String unit = hasTies ? pick("RANGE", "GROUPS") : "ROWS";
        int start = random.nextInt(4);
        String function = pick(
                        "count(*)",
                        "sum(v)",
                        "max(v + id)",
                        "min(id)",
                        "count(few)",
                        "count(DISTINCT few)",
                        "first_value(%s)",
                        "last_value(%s)",
                        "nth_value(%s, 70)")
                .formatted(value);
        return "%s OVER (w %s BETWEEN %s AND %s)"
                .formatted(function, unit, createBound(start), createBound(random.nextInt(Math.max(1, start), 5)));
    }

    private String createBound(int index) {
        String offset = pick("0", "2", "90", "400", "1500", "9000", "distance");
        return List.of(
                        "UNBOUNDED PRECEDING",
                        offset + " PRECEDING",
                        "CURRENT ROW",
                        offset + " FOLLOWING",
                        "UNBOUNDED FOLLOWING")
                .get(index);
    }

    private String createPartitionQuery() {
        String partition = pick("", "PARTITION BY k", "PARTITION BY few, k");
        String whole = "OVER (%s ORDER BY %s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"
                .formatted(partition, createTotalOrder());
        String unordered = "OVER (%s)".formatted(partition);
        List<String> calls = List.of(
                "max_by(id + 1, id) " + pick(whole, unordered),
                "(array_agg(v) %s)[1]".formatted(whole),
                "(array_agg(v ORDER BY %s) %s)[1]".formatted(createTotalOrder(), unordered),
                "sum(DISTINCT v) " + unordered,
                "sum(CAST(code AS bigint)) " + unordered,
                "count(v) " + unordered,
                "rank() OVER (%s ORDER BY %s)".formatted(partition, createSortKey()));
        return "SELECT id, %s, %s FROM t WHERE id < %s ORDER BY id"
                .formatted(
                        calls.get(random.nextInt(calls.size())),
                        calls.get(random.nextInt(calls.size())),
                        pick(3000, 3990, 4000));
    }

    private String createArrayQuery() {
        String element = "element_at(%s, " + pick(1, 3, 200, -1, -4) + ")";
        String array = "array_agg(%s ORDER BY %s)%s"
                .formatted(
                        pick("v", "id"),
                        createTotalOrder(),
                        pick("", "", " FILTER (WHERE few > 0)", " FILTER (WHERE id < 0)"));
        String other = pick(
                "1",
                "count(*)",
                "element_at(%s, %s)".formatted(array, pick(2, -2)),
                "element_at(array_agg(many ORDER BY %s), 2)".formatted(createTotalOrder()),
                "element_at(slice(%s, 1, 4), 4)".formatted(array),
                "sum(CAST(code AS bigint))");
        String grouping = pick("k", "ROLLUP (k, few)", "k, many");
        return "SELECT k, %s, %s FROM t WHERE id < %s GROUP BY %s ORDER BY 1 NULLS LAST, 2 NULLS LAST, 3 NULLS LAST"
                .formatted(element.formatted(array), other, pick(3990, 3990, 4000), grouping);
    }

    private String createUnnestQuery() {
        return """
                SELECT count(*), sum(item * %s) FROM (SELECT k, array_agg(v ORDER BY id) items, max(code) code FROM t GROUP BY k) a
                CROSS JOIN UNNEST(items) u(item) %s (SELECT id, few FROM t) b ON b.id = item WHERE %s""".formatted(
                pick("cardinality(items)", "items[2]", "element_at(items, item)", "CAST(code AS bigint)"),
                pick("JOIN", "LEFT JOIN", "RIGHT JOIN"),
                pick("code <> 'x'", "code <> 'x' AND few + cardinality(items) > 35", "item > 50 AND code < 'x'"));
    }

    private String createLimitQuery() {
        String limit = pick("", "", "OFFSET 7 ", "OFFSET 1200 ") + "LIMIT " + pick(1, 20, 150, 900, 2500, 5000, "ALL");
        String rank = "%s() OVER (%s ORDER BY %s)"
                .formatted(pick("rank", "dense_rank"), pick("", "PARTITION BY k"), createSortKey());
        return pick(
                "SELECT id, v FROM t ORDER BY %s %s".formatted(createTotalOrder(), limit),
                "SELECT few FROM t ORDER BY few DESC NULLS FIRST " + limit,
                "SELECT count(*), sum(CAST(code AS bigint)) FROM (SELECT * FROM t ORDER BY id %s)".formatted(limit),
                "SELECT count(*), count(DISTINCT a.id) FROM (SELECT id FROM t %s) a JOIN t b ON a.id = b.id"
                        .formatted(limit),
                "SELECT count(*), sum(b.v) FROM (SELECT * FROM t ORDER BY %s %s) a JOIN t b ON a.many = b.id"
                        .formatted(createTotalOrder(), limit),
                "SELECT * FROM (SELECT id, %s n FROM t) WHERE n <= %s ORDER BY id".formatted(rank, pick(2, 150, 900)));
    }

    private String createSortKey() {
        return pick("few", "many", "id") + pick("", " DESC") + pick(" NULLS FIRST", " NULLS LAST");
    }

    private String createTotalOrder() {
        return createSortKey() + ", id";
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static List<List<Value>> queryDuckDb(String sql) throws SQLException {
        String translated = sql.replace("element_at(", "list_extract(")
                .replace("slice(", "list_slice(")
                .replace("cardinality(", "len(");
        try (Statement statement = duckDb.createStatement();
                ResultSet resultSet = statement.executeQuery(translated)) {
            List<List<Value>> rows = new ArrayList<>();
            while (resultSet.next()) {
                List<Value> row = new ArrayList<>();
                for (int column = 1; column <= resultSet.getMetaData().getColumnCount(); column++) {
                    row.add(
                            resultSet.getObject(column) instanceof Number number
                                    ? Value.of(number.longValue())
                                    : Value.NULL);
                }
                rows.add(row);
            }
            return rows;
        }
    }
}
