package dev.bobbin.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.SourceLocation;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionUpdate;
import dev.bobbin.core.vector.Value;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.planner.statement.PlannedStatement.Rows;
import dev.bobbin.planner.statement.PlannedStatement.UpdateSession;
import dev.bobbin.planner.syntax.QueryLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers what the SQL test files cannot: session changes, error messages and positions, and the limits. */
class PlannerTest {
    private static final Planner PLANNER = new Planner(CatalogLoader.load(Configuration.of(Map.of())));
    private static final Session SESSION = createSession(Map.of(), Map.of(), null);

    @Test
    void constantQueryNeedsNoStage() {
        PLANNER.warmUp();
        assertThat(getRows("SELECT 1 + 2, upper('a')", SESSION)).containsExactly(List.of(Value.of(3L), Value.of("A")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT n_nmae FROM nation              | COLUMN_NOT_FOUND         | 8  | n_name
            SELECT n.n_nationky FROM nation n      | COLUMN_NOT_FOUND         | 8  | n_nationkey
            SELECT * FROM natoin                   | TABLE_NOT_FOUND          | 15 | nation
            WITH sales AS (SELECT 1) TABLE sale    | TABLE_NOT_FOUND          | 26 | sales
            SELECT * FROM tinny.nation             | SCHEMA_NOT_FOUND         | 15 | tiny
            SELECT * FROM tcph.tiny.nation         | CATALOG_NOT_FOUND        | 15 | tpch
            SELECT lenght('a')                     | FUNCTION_NOT_FOUND       | 8  | length
            SET SESSION query_max_runtime = '1s'   | INVALID_SESSION_PROPERTY | 1  | query_max_run_time
            """)
    void misspelledNameGetsSuggestion(String sql, String errorName, int column, String suggestion) {
        Failure failure = getFailure("\n" + sql, SESSION);
        assertThat(failure.name()).isEqualTo(errorName);
        assertThat(failure.location()).isEqualTo(new SourceLocation(2, column));
        assertThat(failure.message()).startsWith("line 2:" + column).endsWith("Did you mean '" + suggestion + "'?");
    }

    @Test
    void syntaxErrorHasPosition() {
        assertThat(getFailure("SELECT 1,\n  FROM nation", SESSION).location()).isEqualTo(new SourceLocation(2, 3));
    }

    @Test
    void unsupportedConstructIsNamed() {
        assertThat(getFailure("GRANT SELECT ON nation TO someone", SESSION).message())
                .endsWith("GRANT is not supported");
    }

    @Test
    void sessionStatementsReturnUpdates() {
        assertThat(getUpdate("USE SF1", SESSION)).isEqualTo(new SessionUpdate.Use("tpch", "sf1"));
        assertThat(getUpdate("SET SESSION max_recursion_depth = 2 * 10", SESSION))
                .isEqualTo(new SessionUpdate.SetProperty("max_recursion_depth", "20"));
        assertThat(getUpdate("RESET SESSION query_max_run_time", SESSION))
                .isEqualTo(new SessionUpdate.SetProperty("query_max_run_time", null));
        assertThat(getFailure("SET SESSION query_max_run_time = 'soon'", SESSION)
                        .name())
                .isEqualTo("INVALID_SESSION_PROPERTY");
        assertThat(getUpdate("SET TIME ZONE INTERVAL '90' MINUTE", SESSION))
                .isEqualTo(new SessionUpdate.SetProperty("time_zone_id", "+01:30"));
        assertThat(getUpdate("SET TIME ZONE LOCAL", SESSION))
                .isEqualTo(new SessionUpdate.SetProperty("time_zone_id", null));
        assertThat(getUpdate("START TRANSACTION READ ONLY", SESSION)).isEqualTo(new SessionUpdate.StartTransaction());
        assertThat(getUpdate("ROLLBACK", createSession(Map.of(), Map.of(), "t_c1")))
                .isEqualTo(new SessionUpdate.EndTransaction());
        assertThat(getFailure("TABLE nation", Session.of("user", null, null, 0)).name())
                .isEqualTo("MISSING_SCHEMA_NAME");
    }

    @Test
    void preparedStatementCanBeDescribedAndExecuted() {
        SessionUpdate.Prepare prepared =
                (SessionUpdate.Prepare) getUpdate("PREPARE p FROM SELECT 1e0 + ? AS total, ?", SESSION);
        Session session = createSession(Map.of(), Map.of("p", prepared.sql()), null);
        assertThat(getRows("EXECUTE p USING 2, 'a'", session)).containsExactly(List.of(Value.of(3.0), Value.of("a")));
        assertThat(getRows("DESCRIBE INPUT p", session))
                .map(row -> row.getLast().toString())
                .containsExactly("double", "unknown");
        assertThat(getRows("DESCRIBE OUTPUT p", session))
                .map(row -> row.getFirst().toString())
                .containsExactly("total", "_col1");
        assertThat(getUpdate("DEALLOCATE PREPARE p", session)).isEqualTo(new SessionUpdate.Deallocate("p"));
    }

    @Test
    void killQueryTakesNamedArguments() {
        assertThat(PLANNER.plan("CALL system.runtime.kill_query(message => 'stop', query_id => 'q1_c1')", SESSION))
                .isEqualTo(new PlannedStatement.KillQuery(new QueryId("q1_c1"), "stop"));
    }

    @Test
    void largeStatementsWithinTheLimitsArePlanned() {
        List<String> statements = List.of(
                "SELECT * FROM orders WHERE o_orderkey IN (" + repeat(10_000, ", ", Integer::toString) + ")",
                "SELECT * FROM orders WHERE " + repeat(5_000, " OR ", i -> "o_orderkey = " + i),
                repeat(1_000, " UNION ALL ", i -> "SELECT n_nationkey + " + i + " FROM nation"),
                "SELECT count(*) FROM nation n"
                        + repeat(60, "", i -> " JOIN nation n%s ON n%s.n_nationkey = n.n_regionkey".formatted(i, i)),
                "WITH t0 AS (SELECT o_custkey a FROM sf1.orders)"
                        + repeat(
                                600,
                                "",
                                i -> ", t%s AS (SELECT a + rank() OVER (ORDER BY a) a FROM t%s)".formatted(i + 1, i))
                        + " TABLE t600",
                "SELECT " + repeat(200, " + ", _ -> "n_nationkey") + " FROM nation",
                "SELECT * FROM (".repeat(200) + "TABLE nation" + ")".repeat(200));
        for (String sql : statements) {
            assertThat(PLANNER.plan(sql, SESSION)).isInstanceOf(PlannedStatement.Query.class);
        }
    }

    @Test
    void statementsPastTheLimitsAreRefusedByName() {
        assertThat(getFailure("SELECT 1" + " ".repeat(QueryLimits.MAX_TEXT_LENGTH), SESSION)
                        .name())
                .isEqualTo("QUERY_TEXT_TOO_LARGE");
        assertThat(getFailure("SELECT " + repeat(50_000, "+", _ -> "1"), SESSION)
                        .name())
                .isEqualTo("STACK_OVERFLOW");
        assertThat(getFailure("SELECT " + "(".repeat(200_000) + "1" + ")".repeat(200_000), SESSION)
                        .name())
                .isEqualTo("STACK_OVERFLOW");
        assertThat(getFailure("SELECT 1 IN (" + repeat(100_001, ",", _ -> "1") + ")", SESSION)
                        .name())
                .isEqualTo("TOO_MANY_ARGUMENTS");
        assertThat(getFailure("SELECT " + "nullif(".repeat(60) + "1" + ", 2)".repeat(60), SESSION)
                        .name())
                .isEqualTo("QUERY_TEXT_TOO_LARGE");
        assertThat(getFailure("SELECT 1 FROM nation GROUP BY CUBE (" + repeat(40, ",", _ -> "n_name") + ")", SESSION)
                        .name())
                .isEqualTo("TOO_MANY_GROUPING_SETS");
        assertThat(getFailure("(SELECT ROW(s, s) s FROM ".repeat(40) + "(SELECT 1 s)" + ")".repeat(40), SESSION)
                        .name())
                .isEqualTo("TOO_MANY_ARGUMENTS");
        String nestedArrays = repeat(450, "", i -> ", t%s AS (SELECT ARRAY[a] a FROM t%s)".formatted(i + 1, i));
        assertThat(getFailure("WITH t0 AS (SELECT n_name a FROM nation)" + nestedArrays + " TABLE t450", SESSION)
                        .name())
                .isEqualTo("STACK_OVERFLOW");
        String doubling = repeat(40, "", i -> ", t%s AS (TABLE t%s UNION ALL TABLE t%s)".formatted(i + 1, i, i));
        assertThat(getFailure("WITH t0 AS (TABLE nation)" + doubling + " TABLE t40", SESSION)
                        .name())
                .isEqualTo("QUERY_HAS_TOO_MANY_STAGES");
        Session noPlanningTime = createSession(Map.of("query_max_planning_time", "0s"), Map.of(), null);
        assertThat(getFailure(repeat(1_000, " UNION ", _ -> "TABLE nation"), noPlanningTime)
                        .name())
                .isEqualTo("EXCEEDED_TIME_LIMIT");
    }

    private static String repeat(int count, String separator, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
    }

    private static List<List<Value>> getRows(String sql, Session session) {
        return ((Rows) PLANNER.plan(sql, session)).rows();
    }

    private static SessionUpdate getUpdate(String sql, Session session) {
        return ((UpdateSession) PLANNER.plan(sql, session)).update();
    }

    private static Failure getFailure(String sql, Session session) {
        return catchThrowableOfType(BobbinException.class, () -> PLANNER.plan(sql, session))
                .getFailure();
    }

    private static Session createSession(
            Map<String, String> properties, Map<String, String> prepared, String transactionId) {
        return new Session(
                "user",
                List.of(),
                null,
                "tpch",
                "tiny",
                "UTC",
                "en-US",
                properties,
                prepared,
                transactionId,
                List.of(),
                List.of(),
                0,
                0);
    }

    @Test
    void longChainOfFunctionsIsRefusedBeforeThePlanningTimeout() {
        String sql = IntStream.range(1, 900)
                .mapToObj(index ->
                        ", FUNCTION f%d(x bigint) RETURNS bigint RETURN f%d(x) + 1".formatted(index, index - 1))
                .collect(Collectors.joining("", "WITH FUNCTION f0(x bigint) RETURNS bigint RETURN x", " SELECT 1"));
        assertThatThrownBy(() -> new Planner(Catalogs.of(Map.of())).plan(sql, Session.of("test", null, null, 0)))
                .hasMessageContaining("Use fewer nested calls");
    }
}
