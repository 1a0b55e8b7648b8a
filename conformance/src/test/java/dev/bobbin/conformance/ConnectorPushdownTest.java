package dev.bobbin.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.adaptive.AdaptivePlanner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The filters and limits that connectors apply, through SQL. */
class ConnectorPushdownTest {
    private static final Session SESSION = Session.of("tester", "files", "s", 0);
    private static Catalogs catalogs;
    private static LocalQueryRunner runner;

    @BeforeAll
    static void createTables(@TempDir Path root) throws IOException {
        for (String day : List.of("0", "1", "2", "__HIVE_DEFAULT_PARTITION__")) {
            DuckDb.writeParquet(
                    root.resolve("s/t/day=%s/a.parquet".formatted(day)), "SELECT range AS id FROM range(70000)", "");
        }
        catalogs = CatalogLoader.load(
                Configuration.of(Map.of("catalog.files.type", "files", "catalog.files.location", root.toString())));
        runner = new LocalQueryRunner(catalogs);
    }

    @AfterAll
    static void closeRunner() {
        runner.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FROM t WHERE day > 0                                               | 140000
            SELECT count(*) FROM t WHERE day IS NULL                                           | 70000
            SELECT count(*) FROM t WHERE day <> 1 AND id < 10                                  | 20
            SELECT count(*) FROM t WHERE day > 0 AND (day = 1 OR id = 5)                       | 70001
            SELECT count(*) FROM t WHERE day <> 0 AND 2 / day = 1                              | 70000
            SELECT count(DISTINCT id) FROM t WHERE day = 9 AND id > 1                          | 0
            SELECT count(DISTINCT id) FROM t WHERE "$path" LIKE '%day=2%'                      | 70000
            SELECT sum(a.day + b.day) FROM t a JOIN t b USING (id) WHERE a.day = 1 AND b.day = 2 | 210000
            SELECT (SELECT sum(day) FROM t WHERE day = 2) - (SELECT sum(day) FROM t WHERE day = 1) | 70000
            SELECT count(id) FROM (SELECT id FROM t WHERE day > 0 OFFSET 69999 LIMIT 5)        | 5
            SELECT count(id) FROM (SELECT id FROM t WHERE id = 7 LIMIT 3)                      | 3
            SELECT count(id) FROM ((SELECT id FROM t LIMIT 1) UNION ALL SELECT id FROM t)      | 280001
            """)
    void givesTheExpectedResult(String sql, long expected) {
        assertThat(getValue(sql)).isEqualTo(Value.of(expected));
    }

    @Test
    void failingConjunctOnAPartitionFailsTheQuery() {
        assertThatThrownBy(() -> getValue("SELECT count(*) FROM t WHERE 2 / day = 1"))
                .hasMessageContaining("by zero");
    }

    @Test
    void planShowsWhatTheConnectorApplies() {
        assertThat(explain("SELECT id FROM t WHERE day = 1 AND id > 5"))
                .containsPattern("pushed where .*day.* where .*id");
        assertThat(explain("SELECT count(*) FROM t WHERE day = 1")).doesNotContain("Scan");
        assertThat(explain("SELECT * FROM information_schema.tables OFFSET 1 LIMIT 2"))
                .contains("pushed limit 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t WHERE day > 0", "tpch.sf1000.lineitem", "tpcds.sf1000.store_sales"})
    void limitEndsTheListing(String source) {
        PlannedStatement planned = new Planner(catalogs).plan("SELECT * FROM %s LIMIT 10".formatted(source), SESSION);
        AdaptivePlanner.Start start = AdaptivePlanner.start(
                (PlannedStatement.Query) planned, SESSION, new PlanningLimits(2, 1, 400L << 20, 400L << 20));
        assertThat(start.inputs().splitLists().getFirst()).hasSize(1);
    }

    /** The values of {@code id} are 0 to 69999. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CAST(a.id AS integer)                 | false
            length(CAST(a.id AS varchar(5)))      | false
            length(CAST(a.id AS varchar(4)))      | true
            CAST(a.id AS integer) * 30000         | false
            CAST(a.id AS integer) * 40000         | true
            CAST(a.id * (69999 - a.id) * 2 AS integer) | true
            100 / (a.id + 1)                      | false
            100 / (50 - a.id)                     | true
            """)
    void errorIsDeferredOnlyIfTheColumnRangesAllowIt(String value, boolean isDeferred) {
        String sql = "SELECT count(*) FROM t a JOIN (VALUES 1, 2) b(id) ON a.id %% 100000 = b.id WHERE %s > 0"
                .formatted(value);
        assertThat(getValue(sql)).isEqualTo(Value.of(8));
        assertThat(explain(sql).contains("raise(")).isEqualTo(isDeferred);
    }

    @Test
    void keysThatCannotFailInTheColumnRangesNeedOneJoin() {
        String sql = "SELECT count(*) FROM t a JOIN t b ON a.day + 1 = b.day - 1 AND a.id + 1 = b.id - 1";
        assertThat(getValue(sql)).isEqualTo(Value.of(69998));
        assertThat(explain(sql)).containsOnlyOnce("Join ").doesNotContainPattern("Join .* where ");
    }

    private static String explain(String sql) {
        return new String(((Value.BytesValue) getValue("EXPLAIN " + sql)).value(), StandardCharsets.UTF_8);
    }

    private static Value getValue(String sql) {
        return runner.execute(sql, SESSION).rows().getFirst().getFirst();
    }
}
