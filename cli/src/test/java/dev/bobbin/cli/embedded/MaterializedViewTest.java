package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.metadata.FunctionPath;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.MaterializedView.Source;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.RefreshScope;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.spi.write.WritePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code private.sales} has two rows. A guest cannot read it, an analyst can, and for an intern it has a row filter and a mask. */
class MaterializedViewTest {
    private static final String RULES = """
            {"rules": [
              {"user": "owner", "access": "write"},
              {"user": "auditor", "table": "mv", "access": "read", "filter": "region = 'us'"},
              {"schema": "open", "access": "write"},
              {"user": "intern", "table": "sales|renamed", "access": "read", "filter": "region = 'eu' AND current_user <> ''",
               "columns": [{"name": "amount", "mask": "0"}]},
              {"user": "analyst|intern", "access": "read"}
            ]}""";
    private static final String QUERY = " AS SELECT region, amount FROM private.sales";
    private static final String SUM = "SELECT count(*), sum(amount) FROM mv";
    private static final String REFRESH = "REFRESH MATERIALIZED VIEW mv";
    private static final String INSERT = "INSERT INTO private.sales VALUES ('eu', 100)";

    @TempDir
    Path directory;

    private Catalogs catalogs;
    private LocalQueryRunner runner;
    private Planner planner;
    private long epochMillis = 1_000_000;
    private String timeZone = "UTC";
    private String locale = "en-US";
    private Map<String, String> properties = Map.of();

    @BeforeEach
    void createTable() throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type", "iceberg",
                "catalog.lake.location", directory.toString(),
                "security.access-rules-file",
                        Files.writeString(directory.resolve("rules.json"), RULES)
                                .toString()));
        catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        planner = new Planner(catalogs, AccessRules.watch(configuration));
        executeAll(
                "CREATE SCHEMA open",
                "CREATE SCHEMA private",
                "CREATE TABLE private.sales (region, amount) AS VALUES ('eu', 1), ('us', 10)");
    }

    @AfterEach
    void closeRunner() {
        runner.close();
    }

    @Test
    void runsItsQueryUntilRefreshedAndThenKeepsItsRows() {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY);
        assertState("STALE", "[[2, 11]]");
        assertThat(runQuery("owner", REFRESH)).isEqualTo("[[2]]");
        assertState("FRESH", "[[2, 11]]");
        executeAll(INSERT);
        assertState("STALE", "[[2, 11]]");
        executeAll(REFRESH);
        assertState("FRESH", "[[3, 111]]");
        executeAll("DROP TABLE private.sales");
        assertState("STALE", "[[3, 111]]");
    }

    @Test
    void usesStaleRowsOnlyWithinTheGracePeriod() {
        executeAll("CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '1' MINUTE" + QUERY, REFRESH, INSERT);
        epochMillis += 60_000;
        assertState("STALE", "[[2, 11]]");
        epochMillis++;
        assertState("STALE", "[[3, 111]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                INSERT,
                "CREATE OR REPLACE VIEW v AS SELECT 5 amount",
                "CREATE OR REPLACE FUNCTION open.f(x integer) RETURNS integer RETURN 0",
                "ALTER TABLE private.sales DROP COLUMN amount; ALTER TABLE private.sales ADD COLUMN amount integer"
            })
    void anyChangeOfASourceMakesItStale(String statements) {
        executeAll(
                "CREATE VIEW v" + QUERY,
                "CREATE FUNCTION open.f(x integer) RETURNS integer RETURN x",
                "CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '0' SECOND WHEN STALE FAIL AS SELECT open.f(amount) amount FROM v");
        assertError("owner", SUM, "VIEW_IS_STALE");
        executeAll(REFRESH);
        assertState("FRESH", "[[2, 11]]");
        Splitter.on(';').split(statements).forEach(this::executeAll);
        assertError("owner", SUM, "VIEW_IS_STALE");
    }

    @Test
    void clockOrRandomValuesAreNeverFresh() {
        for (String condition : List.of("year(current_date) > 0", "rand() < 2", "year(now()) > 0")) {
            executeAll("CREATE OR REPLACE MATERIALIZED VIEW mv" + QUERY + " WHERE " + condition, REFRESH);
            assertState("UNKNOWN", "[[2, 11]]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " TABLESAMPLE BERNOULLI (100)",
                " TABLESAMPLE SYSTEM (100)",
                " WHERE current_timezone() <> ''",
                " WHERE version() <> ''",
                " WHERE year(CAST(TIME '18:00:00' AS timestamp)) > 0",
                " WHERE hour(TIME '18:00:00+00:00' AT TIME ZONE 'Europe/Berlin') > 0",
                " WHERE hour(CAST(TIME '18:00:00' AS time with time zone)) > 0",
                " WHERE year(\"current_date\"()) > 0",
                " WHERE year(TIMESTAMP '2020-06-01 00:00:00 UTC' AT LOCAL) > 0"
            })
    void samplesAndSessionValuesAreNeverFresh(String clause) {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY + clause, REFRESH);
        assertState("UNKNOWN", "[[2, 11]]");
        executeAll("CREATE VIEW v" + QUERY + clause, "CREATE OR REPLACE MATERIALIZED VIEW mv AS TABLE v", REFRESH);
        assertState("UNKNOWN", "[[2, 11]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hour(from_unixtime(amount)) = 0",
                "TIMESTAMP '2020-01-01 00:00:00' = TIMESTAMP '2020-01-01 00:00:00 UTC'",
                "(SELECT count(*) FROM (SELECT DATE '2020-01-01' UNION SELECT TIMESTAMP '2020-01-01 00:00:00 UTC')) = 1",
                "all_match(CAST(ARRAY['1970-01-01'] AS array(timestamp with time zone)), t -> to_unixtime(t) = 0)",
                "DATE '1970-01-01' = date_format(from_unixtime(80000), '%Y-%m-%d')",
                "date_format(TIMESTAMP '2020-05-01 00:00:00', '%M') = 'May'",
                "format_datetime(TIMESTAMP '2020-05-01 00:00:00', 'MMMM') = 'May'",
                "to_unixtime(json_value('\"1970-01-01 00:00:00\"', 'lax $' RETURNING timestamp with time zone)) = 0",
                "0 = (SELECT to_unixtime(t) FROM json_table('[\"1970-01-01\"]', 'lax $[*]' COLUMNS (t timestamp with time zone PATH 'lax $')))",
                "json_exists('1', 'lax $ ? ($a == $b)' PASSING DATE '1970-01-01' AS \"a\", TIMESTAMP '1970-01-01 00:00:00 UTC' AS \"b\")",
                "format('%.1f', 1e0) = '1.0'"
            })
    void aSessionWithAnotherZoneOrLocaleRunsAQueryThatUsesIt(String condition) {
        executeAll(
                "CREATE MATERIALIZED VIEW private.base" + QUERY + " WHERE " + condition,
                "REFRESH MATERIALIZED VIEW private.base",
                "CREATE MATERIALIZED VIEW mv WHEN STALE FAIL AS TABLE private.base",
                REFRESH);
        String freshness = "SELECT DISTINCT freshness FROM system.metadata.materialized_views";
        assertThat(runQuery("owner", freshness)).isEqualTo("[[FRESH]]");
        assertThat(runQuery("owner", SUM)).isEqualTo("[[2, 11]]");

        timeZone = "Asia/Tokyo";
        locale = "de-DE";
        assertThat(runQuery("owner", freshness)).isEqualTo("[[STALE]]");
        assertThat(runQuery("owner", "SELECT count(*) FROM private.base")).isEqualTo("[[0]]");
        assertError("owner", SUM, "VIEW_IS_STALE");
    }

    @Test
    void viewWithADamagedSourceIsListed() throws IOException {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY, REFRESH);
        try (Stream<Path> files = Files.walk(directory.resolve("private"))) {
            for (Path file : files.filter(path -> path.toString().endsWith(".metadata.json"))
                    .toList()) {
                Files.writeString(file, "{");
            }
        }
        planner = new Planner(CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", directory.toString()))));
        assertState("UNKNOWN", "[[2, 11]]");
    }

    @Test
    void explicitZonesAndNumericPatternsAreFreshInEverySession() {
        executeAll(
                "CREATE MATERIALIZED VIEW mv WHEN STALE FAIL" + QUERY
                        + " WHERE from_unixtime(amount, 'UTC') < TIMESTAMP '2020-01-01 00:00:00 UTC'"
                        + " AND date_format(from_unixtime(amount, 'UTC'), '%Y-%m') = '1970-01'",
                REFRESH);
        timeZone = "Asia/Tokyo";
        locale = "de-DE";
        assertState("FRESH", "[[2, 11]]");
    }

    @Test
    void storedAndComputedRowsHaveTheSameTypes() {
        executeAll(
                "CREATE MATERIALIZED VIEW mv AS SELECT 'ab' A, CAST('c' AS char(2)) b, TINYINT '1' c, ARRAY[map(ARRAY[t], ARRAY[CAST(ROW(t) AS ROW(z timestamp with time zone))])] f, t, TIMESTAMP '2020-01-01 00:00:00.123456000' d, CAST(ROW(1) AS ROW(X smallint)) e"
                        + " FROM (VALUES TIMESTAMP '2026-04-01 05:00:00 Asia/Tokyo') v(t)");
        LocalQueryRunner.Result computed = runner.execute("TABLE mv", createSession("owner"));
        executeAll(REFRESH);
        LocalQueryRunner.Result stored = runner.execute("TABLE mv", createSession("owner"));

        assertThat(stored.columns()).isEqualTo(computed.columns());
        assertThat(stored.rows()).isEqualTo(computed.rows());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TIME '23:59:59.999999%s'",
                "TIMESTAMP '2020-12-31 23:59:59.999999%s'",
                "TIMESTAMP '2020-12-31 23:59:59.99999900000%s UTC'",
                "ARRAY[NULL, TIME '01:02:03.000000%s']",
                "map(ARRAY['a'], ARRAY[CAST(ROW(NULL, TIME '01:02:03.000000%s') AS ROW(Id tinyint, t time(9)))])"
            })
    void neverRoundsATime(String value) {
        String create = "CREATE OR REPLACE MATERIALIZED VIEW mv AS SELECT * FROM (VALUES ROW(%s), ROW(NULL)) v(t)";
        executeAll(create.formatted(value.formatted("0")), REFRESH);
        assertThat(runQuery("owner", "SELECT count(t), count(*) FROM mv")).isEqualTo("[[1, 2]]");
        assertThat(runQuery("owner", "SELECT freshness FROM system.metadata.materialized_views"))
                .contains("FRESH");
        executeAll(create.formatted(value.formatted("9")));

        for (String sql : List.of("TABLE mv", REFRESH)) {
            assertThatThrownBy(() -> runQuery("owner", sql)).hasMessageContainingAll("Column 't'", "would round");
        }
    }

    @Test
    void refreshCommitsOnceAndNeverOverALaterChange() {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY);
        Supplier<CommitResult> commit = prepareRefresh();
        assertThat(commit.get()).isInstanceOf(CommitResult.Committed.class);
        executeAll(INSERT, REFRESH);
        assertThat(commit.get()).isInstanceOf(CommitResult.Committed.class);
        assertState("FRESH", "[[3, 111]]");

        for (String sql : List.of(
                REFRESH,
                "CREATE OR REPLACE MATERIALIZED VIEW mv" + QUERY + " WHERE false",
                "DROP MATERIALIZED VIEW mv")) {
            Supplier<CommitResult> lateCommit = prepareRefresh();
            executeAll(sql);
            assertThat(lateCommit.get()).as(sql).isInstanceOf(CommitResult.Rejected.class);
        }
    }

    @Test
    void refreshKeepsConcurrentAlterations() {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY, REFRESH, INSERT);
        Supplier<CommitResult> commit = prepareRefresh();
        executeAll(
                "ALTER MATERIALIZED VIEW mv SET PROPERTIES partitioning = ARRAY['region']",
                "COMMENT ON COLUMN mv.amount IS 'Euros'");

        assertThat(commit.get()).isInstanceOf(CommitResult.Committed.class);
        assertState("FRESH", "[[3, 111]]");
        assertThat(runQuery("owner", "DESCRIBE mv")).contains("Euros");
        executeAll(REFRESH);
        assertThat(runQuery("owner", "SELECT count(*) FROM \"mv$partitions\"")).isEqualTo("[[2]]");
    }

    @Test
    void becomesStaleWithASourceViewWhoseRowsExpire() {
        executeAll(
                "CREATE MATERIALIZED VIEW base GRACE PERIOD INTERVAL '0' SECOND" + QUERY,
                "REFRESH MATERIALIZED VIEW base",
                "CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '0' SECOND AS TABLE base",
                REFRESH,
                INSERT);

        assertThat(runQuery("owner", SUM)).isEqualTo("[[3, 111]]");
    }

    @Test
    void idempotencyKeyPreventsASecondRefresh() {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY);
        Session session = createSession("owner").withProperties(Map.of("idempotency_key", "night"));
        runner.execute(REFRESH, session);
        executeAll(INSERT);
        runner.execute(REFRESH, session);

        assertState("STALE", "[[2, 11]]");
    }

    @Test
    void rulesOfTheSourcesApplyToStoredRows() {
        executeAll(
                "CREATE MATERIALIZED VIEW base" + QUERY,
                "REFRESH MATERIALIZED VIEW base",
                "CREATE MATERIALIZED VIEW mv AS TABLE base",
                REFRESH);

        assertThat(runQuery("guest", SUM)).isEqualTo("[[2, 11]]");
        assertThat(runQuery("intern", SUM)).isEqualTo("[[1, 0]]");
        assertThat(runQuery("auditor", SUM)).isEqualTo("[[1, 10]]");
        assertThat(runQuery("auditor", "SELECT definition FROM system.metadata.materialized_views"))
                .doesNotContain("base");
        assertError("auditor", "SHOW CREATE MATERIALIZED VIEW mv", "PERMISSION_DENIED");
        assertError("intern", REFRESH, "PERMISSION_DENIED");
        assertError("guest", "TABLE \"mv$files\"", "PERMISSION_DENIED");
        executeAll("ALTER TABLE private.sales RENAME TO private.renamed");
        assertError("analyst", SUM, "INVALID_VIEW");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VIEW private.sales AS TABLE private.renamed",
                "TABLE private.sales AS SELECT 'eu' region, 0 amount"
            })
    void rulesOfARenamedSourceApplyAfterItsNameIsReused(String definition) {
        executeAll(
                "CREATE TABLE private.old AS TABLE private.sales",
                "DROP TABLE private.sales",
                "CREATE MATERIALIZED VIEW mv" + QUERY.replace("sales", "old"),
                REFRESH,
                "ALTER TABLE private.old RENAME TO private.renamed",
                "CREATE " + definition.replace("sales", "old"));

        assertThat(runQuery("intern", SUM)).isEqualTo("[[1, 0]]");
        assertThat(runQuery("owner", SUM)).isEqualTo("[[2, 11]]");
    }

    /** The runner has no access rules, like another engine. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rulesOfTheOriginalNameOfASourceApply(boolean isOfEarlierRelease) {
        executeAll(
                "ALTER TABLE private.sales RENAME TO private.revenue",
                "CREATE MATERIALIZED VIEW mv" + QUERY.replace("sales", "revenue"),
                REFRESH);
        if (isOfEarlierRelease) {
            commitEmptyRefreshOfEarlierRelease();
        }

        assertError("intern", SUM, "PERMISSION_DENIED");
        assertThat(runQuery("analyst", SUM)).isEqualTo(runQuery("owner", SUM));
    }

    @Test
    void rulesOfItsOriginalNameApply() {
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY, REFRESH, "ALTER MATERIALIZED VIEW mv RENAME TO totals");

        assertError("auditor", "TABLE totals", "PERMISSION_DENIED");
    }

    @Test
    void sessionWithOtherPropertiesOfASourceCatalogRunsTheQuery() {
        properties = Map.of("lake.parquet_use_column_names", "false");
        executeAll("CREATE MATERIALIZED VIEW mv" + QUERY, REFRESH);
        assertState("FRESH", "[[2, 11]]");
        executeAll(INSERT);
        assertState("STALE", "[[2, 11]]");

        properties = Map.of();
        assertState("STALE", "[[3, 111]]");
    }

    @Test
    void functionThatNowComesFirstInThePathMakesItStale() {
        setFunctionPath("lake.open,lake.private");
        executeAll("CREATE FUNCTION private.f(x integer) RETURNS integer RETURN x");
        var create = (PlannedStatement.Change) planner.plan(
                "CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '0' SECOND AS SELECT f(amount) amount FROM private.sales",
                createSession("owner"));
        assertThat(catalogs.getWritableCatalog("lake").commit(create.change().handle(), List.of(), () -> {}))
                .isInstanceOf(CommitResult.Committed.class);
        assertThat(prepareRefresh().get()).isInstanceOf(CommitResult.Committed.class);
        assertState("FRESH", "[[2, 11]]");
        executeAll("CREATE FUNCTION open.f(x integer) RETURNS integer RETURN 2 * x");
        assertState("STALE", "[[2, 22]]");

        assertThat(prepareRefresh().get()).isInstanceOf(CommitResult.Committed.class);
        setFunctionPath("lake.private,lake.open");
        assertState("STALE", "[[2, 11]]");
    }

    @Test
    void viewWithTheSameTextAndOtherTypesMakesItStale() {
        String createView = "CREATE OR REPLACE VIEW v AS TABLE weights";
        executeAll(
                "CREATE TABLE weights AS SELECT 5e0 kilograms",
                createView,
                "CREATE OR REPLACE TABLE weights AS SELECT 5 kilograms",
                "CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '0' SECOND AS SELECT CAST(kilograms / 2 * 2 AS integer) amount FROM v",
                REFRESH);
        assertState("FRESH", "[[1, 5]]");
        executeAll(createView);
        assertState("STALE", "[[1, 4]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE TABLE private.sales AS TABLE mv",
                "DELETE FROM private.sales WHERE region = 'us' AND amount = (SELECT max(amount) FROM mv)"
            })
    void writeThatReadsItsTargetThroughFreshRowsConflictsWithAnotherWrite(String sql) {
        executeAll("CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '0' SECOND" + QUERY, REFRESH);
        Supplier<CommitResult> commit = prepareWrite(sql);
        executeAll(INSERT);

        assertThat(commit.get()).isInstanceOf(CommitResult.Rejected.class);
    }

    @Test
    void refreshOfTheEarlierReleaseIsUsedWhileItsSourcesAreUnchanged() {
        executeAll("CREATE MATERIALIZED VIEW mv GRACE PERIOD INTERVAL '0' SECOND WHEN STALE FAIL" + QUERY, REFRESH);
        commitEmptyRefreshOfEarlierRelease();

        assertThat(runQuery("owner", "TABLE mv")).isEqualTo("[]");
        assertThat(runQuery("analyst", "TABLE mv")).isEqualTo("[]");
        assertThat(runQuery("intern", SUM)).isEqualTo("[[1, 0]]");
        executeAll(INSERT);
        assertError("owner", SUM, "VIEW_IS_STALE");
    }

    @Test
    void refreshOfTheEarlierReleaseIsNotUsedIfItsTimeZoneIsUnknown() {
        executeAll(
                "CREATE MATERIALIZED VIEW mv" + QUERY
                        + " WHERE json_value('[\"1970-01-01\"]', 'lax $[0]' RETURNING timestamp with time zone) IS NOT NULL",
                REFRESH);
        commitEmptyRefreshOfEarlierRelease();

        assertState("STALE", "[[2, 11]]");
    }

    @Test
    void readerCannotShareATable() {
        runner.execute("CREATE MATERIALIZED VIEW mv" + QUERY, createSession("analyst"));
        executeAll(REFRESH);

        assertThat(runQuery("analyst", SUM)).isEqualTo("[[2, 11]]");
        assertError("guest", SUM, "PERMISSION_DENIED");
        assertError("guest", REFRESH, "PERMISSION_DENIED");
    }

    @Test
    void refusesOtherUsesOfItsTable() {
        executeAll(
                "CREATE MATERIALIZED VIEW mv" + QUERY,
                REFRESH,
                "CREATE VIEW mine" + QUERY + " WHERE region = current_user");

        Stream.of(
                        "INSERT INTO mv VALUES ('a', 1)",
                        "DELETE FROM mv",
                        "UPDATE mv SET amount = 1",
                        "TRUNCATE TABLE mv",
                        "SELECT * FROM mv FOR VERSION AS OF 'main'",
                        "ALTER TABLE mv EXECUTE rollback_to_snapshot(1)",
                        "SHOW CREATE TABLE mv",
                        "SHOW STATS FOR mv",
                        "CREATE MATERIALIZED VIEW m AS SELECT current_groups() g",
                        "CREATE MATERIALIZED VIEW m AS TABLE information_schema.tables",
                        "CREATE MATERIALIZED VIEW m AS SELECT record_count FROM \"mv$files\"")
                .forEach(sql -> assertError("owner", sql, "NOT_SUPPORTED"));
        Stream.of(
                        "DROP TABLE mv",
                        "DROP VIEW mv",
                        "ALTER TABLE mv DROP COLUMN amount",
                        "DROP MATERIALIZED VIEW IF EXISTS private.sales")
                .forEach(sql -> assertError("owner", sql, "GENERIC_USER_ERROR"));
        Stream.of("TABLE mv", "VIEW mv", "MATERIALIZED VIEW mine", "MATERIALIZED VIEW private.sales")
                .forEach(target -> assertError("owner", "CREATE OR REPLACE " + target + QUERY, "TABLE_ALREADY_EXISTS"));
        assertError("owner", "CREATE MATERIALIZED VIEW m AS TABLE mine", "INVALID_VIEW");
        assertError("owner", "CREATE OR REPLACE MATERIALIZED VIEW mv AS TABLE mv", "VIEW_IS_RECURSIVE");
    }

    @Test
    void keepsItsDefinitionThroughAlterationsAndRefreshes() {
        executeAll(
                "CREATE MATERIALIZED VIEW old GRACE PERIOD INTERVAL '1' HOUR COMMENT 'Sales'" + QUERY,
                "CREATE MATERIALIZED VIEW IF NOT EXISTS old AS SELECT 1 a",
                "ALTER MATERIALIZED VIEW old SET PROPERTIES partitioning = ARRAY['region']",
                "COMMENT ON COLUMN old.amount IS 'Euros'",
                "REFRESH MATERIALIZED VIEW old",
                "ALTER MATERIALIZED VIEW old RENAME TO mv",
                "ALTER TABLE mv EXECUTE expire_snapshots");
        String sql = runner.execute("SHOW CREATE MATERIALIZED VIEW mv", createSession("owner"))
                .rows()
                .getFirst()
                .getFirst()
                .toString();

        assertState("FRESH", "[[2, 11]]");
        assertThat(runQuery("owner", "DESCRIBE mv")).contains("Euros");
        assertThat(runQuery("owner", "SELECT count(*) FROM \"mv$partitions\"")).isEqualTo("[[2]]");
        assertThat(sql)
                .startsWith(
                        "CREATE MATERIALIZED VIEW lake.open.mv\nGRACE PERIOD INTERVAL '3600' SECOND\nWHEN STALE INLINE\nCOMMENT 'Sales'");
        executeAll(sql.replace("CREATE", "CREATE OR REPLACE"), INSERT);
        assertState("STALE", "[[3, 111]]");
    }

    /** Repeats the last refresh without rows, and without what release 0.4.0 did not record. */
    private void commitEmptyRefreshOfEarlierRelease() {
        WritableCatalog catalog = catalogs.getWritableCatalog("lake");
        MaterializedView.Stored stored = catalog.findMaterializedView(createSession("owner"), "open", "mv")
                .orElseThrow();
        List<Source> sources = stored.view().refresh().sources().stream()
                .map(source -> new Source(
                        source.kind(),
                        source.catalog(),
                        source.schema(),
                        source.name(),
                        source.grantor(),
                        source.version(),
                        null,
                        null))
                .toList();
        MaterializedView view = stored.view()
                .withRefresh(new MaterializedView.Refresh(epochMillis, true, sources, null, null, null, null, null));
        WritePlan write = catalog.beginMaterializeView(
                "0".repeat(32),
                "open",
                "mv",
                stored.definition(),
                view,
                SaveMode.REPLACE,
                stored.table(),
                RefreshScope.ALL_ROWS);
        assertThat(catalog.commit(write.handle(), List.of(), () -> {})).isInstanceOf(CommitResult.Committed.class);
    }

    private void setFunctionPath(String path) {
        FunctionPath functionPath = FunctionPath.of(Configuration.of(Map.of("sql.path", path)));
        planner = new Planner(catalogs, () -> AccessRules.ALLOW_ALL, functionPath);
    }

    private Supplier<CommitResult> prepareRefresh() {
        return prepareWrite(REFRESH);
    }

    /** Writes the files of {@code sql}, and returns its commit. */
    private Supplier<CommitResult> prepareWrite(String sql) {
        PlannedStatement.Write write = (PlannedStatement.Write) planner.plan(sql, createSession("owner"));
        List<byte[]> files = runner.execute(write.files(), createSession("owner")).rows().stream()
                .map(row -> ((Value.BytesValue) row.getFirst()).value())
                .toList();
        return () -> catalogs.getWritableCatalog("lake").commit(write.change().handle(), files, () -> {});
    }

    private void assertState(String freshness, String countAndSum) {
        assertThat(runQuery("owner", "SELECT name, freshness FROM system.metadata.materialized_views"))
                .isEqualTo("[[mv, " + freshness + "]]");
        assertThat(runQuery("owner", SUM)).isEqualTo(countAndSum);
    }

    private void assertError(String user, String sql, String errorName) {
        assertThatThrownBy(() -> planner.plan(sql, createSession(user)), "%s", sql)
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().name()).as(sql).isEqualTo(errorName));
    }

    private void executeAll(String... statements) {
        Stream.of(statements).forEach(sql -> runner.execute(sql, createSession("owner")));
    }

    /** The runner's own planner has no access rules, so it gets only a change that the rules have allowed. */
    private String runQuery(String user, String sql) {
        Session session = createSession(user);
        List<List<Value>> rows = switch (planner.plan(sql, session)) {
            case PlannedStatement.Rows known -> known.rows();
            case PlannedStatement.Query query -> runner.execute(query, session).rows();
            default -> runner.execute(sql, session).rows();
        };
        return rows.toString().replaceAll("\\w+\\[value=(\\w+)]", "$1");
    }

    private Session createSession(String user) {
        return new Session(
                user,
                List.of(),
                null,
                "lake",
                "open",
                timeZone,
                locale,
                properties,
                Map.of(),
                null,
                List.of(),
                List.of("PARAMETRIC_DATETIME"),
                epochMillis,
                0);
    }
}
