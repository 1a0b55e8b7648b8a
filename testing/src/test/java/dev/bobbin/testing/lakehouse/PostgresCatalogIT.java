package dev.bobbin.testing.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.combined.CombinedTable;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.split.SplitListing;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.RefreshScope;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.spi.write.WritePlan;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.PostgresServer;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testkit.ConnectorContract;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ssl.LibPQFactory;

/** Compares what PostgreSQL computes for Bobbin with what Bobbin computes from the same rows, and changes or stops the database during scans. */
@EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
class PostgresCatalogIT {
    private static final String PASSWORD = "secret-password";

    /** No filter or aggregation is pushed through the limit. */
    private static final String UNPUSHED = "(SELECT * FROM t LIMIT 100000)";

    private static final String SCHEMA = """
            CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
            CREATE TYPE mood AS ENUM ('sad', 'happy');
            CREATE DOMAIN price AS numeric(10, 2);
            CREATE TABLE t (id int, flag bool, single real, ratio float8, amount price, wide numeric(30, 3), name text COLLATE "und-x-icu",
                folded varchar(9) COLLATE folded, code char(3), mood mood, day date, local timestamp(3), zoned timestamptz, bytes bytea, key uuid, small int2, quantity numeric);
            INSERT INTO t SELECT n, nullif(n % 3, 0) = 1, number, number, nullif(n % 7, 0) / 3.0, n * 1e20, word, word, word::char(3), (enum_range(NULL::mood))[n % 3],
                time, time, time, convert_to(word, 'UTF8'), md5(word)::uuid, n % 5,
                ('{9.5, 9.50, 1200, -0.001, 0, NaN, Infinity, 1e60}'::numeric[])[n % 9]
            FROM generate_series(1, 5000) n, LATERAL (SELECT
                ('{NaN, Infinity, -Infinity, -0, 0, 0.1, 2}'::float8[])[n % 8] AS number,
                (ARRAY['a', 'A', 'B', 'a ', E'a\\t', 'é', '😀', '', E'\\\\''?', '{x}'])[n % 11] AS word,
                ('{0001-01-01 00:00Z BC, 1582-10-10 00:00Z, 2020-03-29 01:30:00.5Z, 12000-01-01 00:00Z}'::timestamptz[])[n % 5] AS time) v;
            ANALYZE t;
            CREATE SCHEMA "Mixed";
            CREATE VIEW "Mixed"."Other""Types" AS SELECT '{"b": 1, "a": [2]}'::json AS "Document", '{1, NULL}'::int[] AS items, '{"a,{b", NULL}'::text[] AS words,
                '01:02:03.000004'::time AS time, 1.50::numeric AS number, 1200::numeric(2, -2) AS hundreds, '10.0.0.0/8'::cidr AS network, '2020-01-01 00:00+02'::timestamptz AS zoned;
            CREATE VIEW invalid AS SELECT 'NaN'::numeric(5) AS a, 'infinity'::date AS b, '-infinity'::timestamptz AS c, '24:00'::time AS d, '{{1}}'::int[] AS e,
                1e200 + 1 AS f, 1e20000 AS g;
            CREATE DOMAIN net_price AS price;
            CREATE VIEW quantities AS SELECT n AS amount, n::numeric(50, 2) AS wide, n::net_price AS net, ARRAY[n] AS amounts, numrange(0, n) AS span, n::money AS cash, n * interval '1 day' AS delay,
                '12:00+00'::timetz + n * interval '1 s' AS opening, 't'::regclass AS source, '10.0.0.1'::inet AS address FROM (VALUES (9.5), (1200), (85), (9.50)) v(n);
            CREATE VIEW slow AS SELECT pg_sleep(3600)::text AS value;
            CREATE VIEW snapshot AS SELECT n, pg_backend_pid() || ' ' || now() AS transaction FROM generate_series(1, 3) n;
            CREATE ROLE reader LOGIN;
            GRANT SELECT (id, mood) ON t TO reader""";

    @TempDir
    static Path directory;

    @AutoClose
    static PostgresServer postgres;

    @AutoClose
    static LocalQueryRunner bobbin;

    @BeforeAll
    static void createTables() throws Exception {
        postgres = new PostgresServer(directory);
        executeInPostgres(SCHEMA);
        bobbin = new LocalQueryRunner(loadCatalogs(Map.of()));
    }

    private static Catalogs loadCatalogs(Map<String, String> overrides) {
        return CatalogLoader.load(Configuration.of(createSettings(overrides)));
    }

    private static Catalogs loadCatalogsWithLake() throws IOException {
        Map<String, String> settings = new HashMap<>(createSettings(Map.of()));
        settings.putAll(Map.of(
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                Files.createTempDirectory(directory, "lake").toString()));
        return CatalogLoader.load(Configuration.of(settings));
    }

    private static Map<String, String> createSettings(Map<String, String> overrides) {
        Map<String, String> settings = new HashMap<>();
        Stream.of(
                        Map.of(
                                "type",
                                "postgresql",
                                "connection-url",
                                postgres.getUrl(),
                                "connection-user",
                                "bobbin",
                                "connection-password",
                                PASSWORD,
                                "postgresql.max-connections",
                                "1"),
                        overrides)
                .forEach(entries -> entries.forEach((key, value) -> settings.put("catalog.pg." + key, value)));
        return settings;
    }

    /** Returns whether the first statement has rows. */
    private static boolean executeInPostgres(String sql) {
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            return statement.execute(sql) && statement.getResultSet().next();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<List<Value>> executeQuery(String sql) {
        return executeQuery(bobbin, sql);
    }

    private static List<List<Value>> executeQuery(LocalQueryRunner runner, String sql) {
        return runner.execute(sql, Session.of("test", "pg", "public", 0)).rows();
    }

    private static void assertSameResult(String sql, String pushdown, boolean isPushed) {
        assertThat(HashMultiset.create(executeQuery(sql)))
                .isEqualTo(HashMultiset.create(executeQuery(sql.replace("FROM t", "FROM " + UNPUSHED))));
        assertThat(executeQuery("EXPLAIN " + sql).toString()).matches(plan -> plan.contains(pushdown) == isPushed);
    }

    @Nested
    class Contract extends ConnectorContract {
        @Override
        protected Fixture createFixture(Path unused) {
            return new Fixture(() -> loadCatalogs(Map.of()).getCatalog("pg"), "public", "t");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id BETWEEN 3 AND 9",
                "5 > id",
                "small < 100000",
                "small NOT IN (1, -2)",
                "id IN (1, NULL)",
                "flag",
                "NOT flag OR amount IS NULL",
                "flag IS DISTINCT FROM false",
                "ratio > 0",
                "NOT (ratio >= 0.1)",
                "NOT (ratio < 1)",
                "ratio <> 2",
                "ratio = 0",
                "ratio <= infinity()",
                "single = REAL '0.1'",
                "single > 0.1e0",
                "single IN (REAL '0.1', REAL '0')",
                "amount >= 0.67",
                "wide = DECIMAL '300000000000000000000'",
                "quantity = 9.5",
                "quantity <> 1200",
                "quantity > 0",
                "NOT (quantity >= NUMBER '1e60')",
                "quantity NOT IN (0, 9.50)",
                "name < 'a'",
                "name > U&'\\FFFD'",
                "name = 'a'",
                "name IN ('\\''?', '{x}')",
                "name LIKE '_'",
                "name LIKE '%\\_?'",
                "folded = 'a'",
                "folded <> 'a'",
                "folded LIKE 'a_'",
                "code = CHAR 'a  '",
                "mood > 'i'",
                "mood = 'other'",
                "day < DATE '1582-10-11'",
                "local = TIMESTAMP '2020-03-29 01:30:00.500'",
                "zoned >= TIMESTAMP '2020-03-29 03:30:00.5 Europe/Berlin'",
                "bytes = X'61'",
                "key = UUID '0cc175b9-c0f1-b6a8-31c3-99e269772661'",
                "id < 99 AND id % 2 = 0"
            })
    void pushedFilterKeepsTheSameRows(String condition) {
        assertSameResult("SELECT id FROM t WHERE " + condition, "pushed where", true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ratio = nan()",
                "ratio < nan()",
                "quantity = NUMBER 'NaN'",
                "quantity < NUMBER 'Infinity'",
                "code < CHAR 'a'",
                "name = chr(0)",
                "day > DATE '2020-01-01' + INTERVAL '9000' YEAR",
                "upper(name) = 'A'",
                "name = folded"
            })
    void otherFilterRunsInTheEngine(String condition) {
        assertSameResult("SELECT id FROM t WHERE " + condition, "pushed where", false);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count(*) FROM t | true
            count(*), sum(id), min(id) FROM t WHERE id < 0 | true
            sum(small), sum(DISTINCT small), sum(amount), sum(wide), count(ratio), count(DISTINCT folded) FROM t | true
            min(name), max(name), max(folded), max(mood), min(day), max(local), min(zoned) FROM t | true
            folded, code, mood, flag, key, count(*) FROM t GROUP BY 1, 2, 3, 4, 5 HAVING count(*) > 1 | true
            DISTINCT folded FROM t | true
            n, count(*) FROM (SELECT count(*) AS n FROM t GROUP BY amount) GROUP BY n | true
            quantity, count(*), min(quantity), sum(quantity) FROM t GROUP BY 1 | true
            count(DISTINCT quantity), max(quantity), sum(quantity) FROM t | true
            avg(quantity) FROM t | false
            avg(amount) FROM t | false
            max(ratio) FROM t | false
            min(code) FROM t | false
            count(*) FILTER (WHERE flag) FROM t | false""")
    void aggregationHasTheSameResult(String query, boolean isPushed) {
        assertSameResult("SELECT " + query, "pushed aggregate", isPushed);
    }

    @Test
    void nestedAggregationsHaveTheSameResult() {
        Random random = new Random(1);
        List<String> functions = List.of("count", "sum", "min", "max");
        for (int round = 0; round < 40; round++) {
            String sql = "SELECT amount AS k, id AS v FROM t";
            for (int level = random.nextInt(2, 4); level > 0; level--) {
                String key = random.nextBoolean() ? "k" : "v";
                sql = "SELECT %1$s AS k, %2$s(%3$s) AS v FROM (%4$s) GROUP BY %1$s%5$s"
                        .formatted(
                                key,
                                functions.get(random.nextInt(functions.size())),
                                random.nextBoolean() ? "k" : "v",
                                sql,
                                random.nextInt(4) == 0 ? " HAVING count(*) > 1" : "");
            }
            assertThat(HashMultiset.create(executeQuery(sql)))
                    .as(sql)
                    .isEqualTo(HashMultiset.create(executeQuery(sql.replace("FROM t", "FROM " + UNPUSHED))));
        }
    }

    @Test
    void pushesALimitAboveAnAggregation() {
        String sql = "SELECT small, count(*) FROM t WHERE id > 1 GROUP BY 1 LIMIT 2";
        assertThat(executeQuery(sql)).hasSize(2);
        assertThat(executeQuery("EXPLAIN " + sql).toString())
                .containsSubsequence("pushed where", "pushed aggregate", "pushed limit 2");
    }

    @Test
    void convertsValues() {
        assertThat(executeQuery("TABLE mixed.\"other\"\"types\"")).isEqualTo(executeQuery("""
                SELECT JSON '{"a":[2],"b":1}', ARRAY[1, NULL], ARRAY['a,{b', NULL], TIME '01:02:03.000004', NUMBER '1.5', DECIMAL '1200', '10.0.0.0/8', TIMESTAMP '2019-12-31 22:00:00 UTC'"""));
        assertThat(executeQuery("SELECT day, local, code, amount FROM t WHERE id IN (1, 2) ORDER BY id"))
                .isEqualTo(executeQuery("""
                VALUES (DATE '0000-01-01', TIMESTAMP '0000-01-01 00:00:00', 'a', 0.33), (DATE '1582-10-10', TIMESTAMP '1582-10-10 00:00:00', 'A', 0.67)"""));
    }

    @Test
    void readsExactFloatingPointValuesWhateverTheSettingsOfTheRole() {
        executeInPostgres("""
                CREATE ROLE rounding LOGIN SUPERUSER; ALTER ROLE rounding SET extra_float_digits = 0;
                CREATE VIEW floats AS SELECT 0.30000000000000004::float8 AS ratio, 16777215::real AS single""");
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "rounding")))) {
            assertThat(executeQuery(runner, "TABLE floats"))
                    .isEqualTo(executeQuery("SELECT 0.30000000000000004e0, REAL '16777215'"));
        }
    }

    @Test
    void readsLeapDaysBeforeYearOne() {
        executeInPostgres(
                "CREATE VIEW leap_days AS SELECT zoned::date AS day, zoned::timestamp AS local, zoned FROM (VALUES ('0005-02-29 01:02:03.5Z BC'::timestamptz)) v(zoned)");
        assertThat(executeQuery("TABLE leap_days"))
                .isEqualTo(
                        executeQuery(
                                "SELECT DATE '-0004-02-29', TIMESTAMP '-0004-02-29 01:02:03.5', TIMESTAMP '-0004-02-29 01:02:03.5 UTC'"));
    }

    @Test
    void omitsTheSystemViewsThatBypassAccessRules() {
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        assertThat(catalog.listSchemas()).containsExactly("mixed", "public");
        assertThat(catalog.findTable(Scans.SESSION, "pg_catalog", "pg_stats")).isEmpty();
    }

    @Test
    void settingsChangeTheMappingOfUnsupportedTypes() {
        Catalog catalog = loadCatalogs(Map.of("unsupported-type-handling", "IGNORE", "decimal-default-scale", "1"))
                .getCatalog("pg");
        Table table = Scans.getTable(catalog, "mixed", "other\"types");
        assertThat(Scans.describeColumns(table))
                .contains("number decimal(38,1)")
                .doesNotContain("network");
        assertThat(Scans.readRows(catalog, table, "number")).containsExactly(List.of(Value.of(BigInteger.valueOf(15))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"net", "cash", "delay", "opening"})
    void refusesToOrderQuantitiesThatAreReadAsText(String column) {
        for (String sql : List.of(
                "SELECT max(%s) FROM quantities",
                "SELECT count(*) FROM quantities WHERE %s > '100'",
                "SELECT address FROM quantities ORDER BY %s LIMIT 1")) {
            assertThatThrownBy(() -> executeQuery(sql.formatted(column)))
                    .hasMessageContaining("Cannot order or compare column %s of pg.public.quantities", column);
        }
    }

    @Test
    void readsAndConvertsQuantitiesThatAreReadAsText() {
        assertThat(executeQuery("TABLE quantities")).hasSize(4);
        assertThat(
                        executeQuery(
                                "SELECT max(CAST(net AS decimal(6, 2))), max(net || ''), max(source), max(address) FROM quantities WHERE address <> ''"))
                .isEqualTo(executeQuery("SELECT 1200.00, '9.50', 't', '10.0.0.1'"));
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogs(Map.of("decimal-default-scale", "2")))) {
            assertThat(executeQuery(runner, "SELECT max(amount) = 1200, count(DISTINCT amount) FROM quantities"))
                    .isEqualTo(executeQuery("SELECT true, BIGINT '3'"));
        }
    }

    @Test
    void refusesToCopyQuantitiesAsText() throws IOException {
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogsWithLake())) {
            executeQuery(runner, "CREATE SCHEMA lake.s");
            assertThatThrownBy(() -> executeQuery(runner, "CREATE TABLE lake.s.copy AS SELECT cash FROM quantities"))
                    .hasMessageContaining("Cannot copy column cash of pg.public.quantities");
            assertThatThrownBy(() -> executeQuery(runner, "CREATE TABLE lake.s.copy AS SELECT amount FROM quantities"))
                    .hasMessageContaining("Type not supported for Iceberg: number");
        }
    }

    @Test
    void groupsEqualNumbersOfDifferentScales() {
        assertThat(executeQuery("SELECT count(DISTINCT amount) FROM quantities"))
                .isEqualTo(executeQuery("SELECT BIGINT '3'"));
        assertThat(
                        executeQuery(
                                "SELECT count(*), max(a.amount), sum(b.wide), max(a.amounts) FROM quantities a JOIN quantities b ON a.amount = b.wide"))
                .isEqualTo(executeQuery("SELECT 6, NUMBER '1200', NUMBER '1323', ARRAY[NUMBER '1200']"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT %s FROM quantities",
                "SELECT count(DISTINCT %s) FROM quantities",
                "SELECT count(*) FROM quantities a JOIN quantities b USING (%s)",
                "SELECT 1 FROM quantities WHERE %s = ''",
                "SELECT 1 WHERE '' IN (SELECT %s FROM quantities)",
                "SELECT '' INTERSECT SELECT %s FROM quantities",
                "SELECT count(*) OVER (PARTITION BY %s) FROM quantities",
                "SELECT histogram(%s) FROM quantities",
                "SELECT array_distinct(array_agg(%s)) FROM quantities"
            })
    void refusesKeysWhoseEqualValuesCanHaveDifferentText(String sql) {
        for (String column : List.of("delay", "span")) {
            assertThatThrownBy(() -> executeQuery(sql.formatted(column)))
                    .hasMessageContaining("Cannot group, join or compare column %s of pg.public.quantities", column);
        }
        assertThatNoException().isThrownBy(() -> executeQuery(sql.formatted("address")));
    }

    @Test
    void usesTheTextOfAnUnsupportedTypeAsAKeyAfterACast() {
        assertThat(
                        executeQuery(
                                "SELECT count(DISTINCT CAST(span AS varchar(99))), count(DISTINCT span || ''), count(span) FROM quantities"))
                .isEqualTo(executeQuery("SELECT 4, 4, 4"));
        assertThat(executeQuery("SELECT delay, (SELECT count(*) FROM t WHERE id < amount) FROM quantities"))
                .hasSize(4);
    }

    @Test
    void viewReturnsNumbersUnlessItWasStoredWithText() throws IOException {
        executeInPostgres("CREATE TABLE retyped AS SELECT '9.50' AS amount");
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogsWithLake())) {
            executeQuery(runner, "CREATE SCHEMA lake.s");
            executeQuery(runner, "CREATE VIEW lake.s.texts AS TABLE retyped");
            executeInPostgres("ALTER TABLE retyped ALTER amount TYPE numeric USING amount::numeric");
            executeQuery(runner, "CREATE VIEW lake.s.numbers AS SELECT amount, ARRAY[amount] AS amounts FROM retyped");

            assertThat(executeQuery(runner, "SELECT amount + amounts[1] FROM lake.s.numbers"))
                    .isEqualTo(executeQuery("SELECT NUMBER '19'"));
            assertThatThrownBy(() -> executeQuery(runner, "TABLE lake.s.texts")).hasMessageContaining("is stale");
        }
    }

    @ParameterizedTest
    @CsvSource({"count(DISTINCT amount) AS n FROM quantities, 1", "count(*) AS n FROM snapshot, 0"})
    void rowsOfAnEarlierReleaseAreUsedOnlyIfItsSourcesHaveNoInexactColumns(String query, int expectedRowCount)
            throws IOException {
        Catalogs catalogs = loadCatalogsWithLake();
        try (LocalQueryRunner runner = new LocalQueryRunner(catalogs)) {
            executeQuery(runner, "CREATE SCHEMA lake.s");
            executeQuery(runner, "CREATE MATERIALIZED VIEW lake.s.mv AS SELECT " + query);
            executeQuery(runner, "REFRESH MATERIALIZED VIEW lake.s.mv");
            assertThat(executeQuery(runner, "EXPLAIN TABLE lake.s.mv").toString())
                    .doesNotContain("pg.public");

            commitEmptyRefreshOfEarlierRelease(catalogs.getWritableCatalog("lake"));

            assertThat(executeQuery(runner, "TABLE lake.s.mv")).hasSize(expectedRowCount);
        }
    }

    private static void commitEmptyRefreshOfEarlierRelease(WritableCatalog lake) {
        MaterializedView.Stored stored =
                lake.findMaterializedView(Scans.SESSION, "s", "mv").orElseThrow();
        MaterializedView view = stored.view()
                .withRefresh(new MaterializedView.Refresh(
                        0, false, stored.view().refresh().sources(), null, null, Map.of(), null, null));
        WritePlan write = lake.beginMaterializeView(
                "0".repeat(32),
                "s",
                "mv",
                stored.definition(),
                view,
                SaveMode.REPLACE,
                stored.table(),
                RefreshScope.ALL_ROWS);
        assertThat(lake.commit(write.handle(), List.of(), () -> {})).isInstanceOf(CommitResult.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d", "e", "f", "g"})
    void refusesAValueThatTheTypeCannotHold(String column) {
        assertThatThrownBy(() -> executeQuery("SELECT %s FROM invalid".formatted(column)))
                .hasMessageContaining("Column %s of pg.public.invalid has a value", column);
    }

    @Test
    void allScansOfAQueryShareOneTransaction() {
        assertThat(executeQuery("""
                SELECT count(*), count(DISTINCT transaction) FROM (SELECT transaction FROM snapshot WHERE n = 1 UNION ALL SELECT max(transaction) FROM snapshot
                UNION ALL SELECT transaction FROM snapshot JOIN t ON n = id WHERE 6 / coalesce(n, 0) > 0)""")).isEqualTo(executeQuery("VALUES (5, 1)"));
    }

    @Test
    void aScanSeesNoLaterCommitAndBlocksTruncation() {
        executeInPostgres("CREATE TABLE debits AS SELECT 1 AS amount; CREATE TABLE credits AS SELECT 1 AS amount");
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        Table combined = combineTables(catalog, "debits", "credits");
        BatchSource scan = openScan(catalog, combined);
        assertThat(scan.next()).isNotNull();
        executeInPostgres("UPDATE debits SET amount = 2; UPDATE credits SET amount = 2");
        assertThatThrownBy(() -> executeInPostgres("SET lock_timeout = 1; TRUNCATE credits"))
                .hasMessageContaining("lock timeout");
        assertThat(Scans.readRows(scan)).containsExactly(List.of(Value.of(1), Value.NULL, Value.of(1)));
        executeInPostgres("ALTER TABLE credits ALTER amount TYPE text");
        assertThatThrownBy(() -> Scans.readRows(catalog, combined))
                .hasMessageContaining("changed after the query was planned");
    }

    @Test
    void aRefreshOfAMaterializedViewAfterTheSnapshotFailsOnlyThatAttempt() {
        executeInPostgres("CREATE MATERIALIZED VIEW totals AS SELECT 1 AS amount");
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        Table combined = combineTables(catalog, "snapshot", "totals");
        BatchSource scan = openScan(catalog, combined);
        assertThat(scan.next()).isNotNull();
        executeInPostgres("REFRESH MATERIALIZED VIEW totals");
        assertThatThrownBy(() -> Scans.readRows(scan))
                .hasMessageContaining("totals was rewritten")
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().retryable()).isTrue());
        assertThat(Scans.readRows(catalog, combined)).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            recreated | MATERIALIZED VIEW recreated AS SELECT 1 n | DROP MATERIALIZED VIEW recreated; CREATE MATERIALIZED VIEW recreated AS SELECT 1 n
            swapped | MATERIALIZED VIEW swapped AS SELECT 1 n; CREATE MATERIALIZED VIEW next AS SELECT 2 n | ALTER TABLE swapped RENAME TO old; ALTER TABLE next RENAME TO swapped
            months | TABLE months (n int) PARTITION BY LIST (n); CREATE TABLE may AS SELECT 5 n | ALTER TABLE months ATTACH PARTITION may FOR VALUES IN (5)
            stock | TABLE stock AS SELECT 1 n; CREATE TABLE next_stock AS SELECT 1 n | DELETE FROM stock; ALTER TABLE next_stock INHERIT stock
            parent | TABLE parent AS SELECT 1 n; CREATE TABLE child AS SELECT 1 n | DO $$BEGIN ALTER TABLE child INHERIT parent; EXCEPTION WHEN division_by_zero THEN END$$
            live.sums | SCHEMA live CREATE TABLE sums (n int); CREATE SCHEMA staging CREATE TABLE sums (n int) | ALTER SCHEMA live RENAME TO old; ALTER SCHEMA staging RENAME TO live
            cents | FUNCTION to_cents(n int) RETURNS int LANGUAGE sql AS 'SELECT n * 100'; CREATE VIEW cents AS SELECT to_cents(1) | CREATE OR REPLACE FUNCTION to_cents(n int) RETURNS int LANGUAGE sql AS 'SELECT n'
            tickets | TYPE state AS ENUM ('open'); CREATE TABLE tickets AS SELECT 'open'::state | ALTER TYPE state RENAME VALUE 'open' TO 'pending'
            late | TABLE reloaded AS SELECT 1 n; CREATE FUNCTION read_rows() RETURNS SETOF int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY TABLE reloaded; END'; CREATE VIEW late AS SELECT generate_series(1, 100) UNION ALL SELECT read_rows() | TRUNCATE reloaded; INSERT INTO reloaded VALUES (1)
            """)
    void aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt(String table, String definition, String change) {
        executeInPostgres("CREATE " + definition);
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        Table combined = combineTables(catalog, "snapshot", table);
        BatchSource scan = openScan(catalog, combined);
        assertThat(scan.next()).isNotNull();
        executeInPostgres(change);
        assertThatThrownBy(() -> Scans.readRows(scan))
                .hasMessageContaining("after the scan took its snapshot")
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().retryable()).isTrue());
        assertThat(Scans.readRows(catalog, combined)).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void aChangeOfAnIndirectlyCalledFunctionFailsTheAttempt() {
        aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt(
                "rates", """
                FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION call_rate() RETURNS int LANGUAGE sql AS 'SELECT get_rate()';
                CREATE VIEW rates AS SELECT call_rate()""", "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 2'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            dynamic | EXECUTE concat('SELECT dynamic.ra', 'te(1)') INTO n | CREATE OR REPLACE FUNCTION dynamic.rate(numeric) RETURNS int LANGUAGE sql AS 'SELECT 2'
            operator | n := OPERATOR(operator.###) 1 | CREATE OR REPLACE FUNCTION operator.rate(numeric) RETURNS int LANGUAGE sql AS 'SELECT 2'
            overloaded | n := overloaded.RATE(1) | CREATE FUNCTION overloaded.rate(int) RETURNS int LANGUAGE sql AS 'SELECT 2'
            """)
    void aChangeOfAFunctionThatTheFunctionOfAPolicyMayCallFailsTheAttempt(String schema, String call, String change) {
        executeInPostgres("""
                CREATE SCHEMA %1$s; CREATE FUNCTION %1$s.rate(numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
                CREATE OPERATOR %1$s.### (RIGHTARG = numeric, FUNCTION = %1$s.rate);
                CREATE FUNCTION %1$s.get_limit() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN %2$s; RETURN n; END$$;
                CREATE TABLE %1$s.t AS SELECT 1 n; ALTER TABLE %1$s.t ENABLE ROW LEVEL SECURITY;
                CREATE POLICY limited ON %1$s.t USING (n = %1$s.get_limit());
                CREATE ROLE %1$s_reader LOGIN; GRANT USAGE ON SCHEMA %1$s TO %1$s_reader; GRANT SELECT ON snapshot, %1$s.t TO %1$s_reader""".formatted(schema, call));
        Catalog catalog =
                loadCatalogs(Map.of("connection-user", schema + "_reader")).getCatalog("pg");
        BatchSource scan = openScan(catalog, combineTables(catalog, "snapshot", schema + ".t"));
        assertThat(scan.next()).isNotNull();
        executeInPostgres(change);
        assertThatThrownBy(() -> Scans.readRows(scan)).hasMessageContaining("after the scan took its snapshot");
    }

    @Test
    void aChangeOfAnUnrelatedFunctionCausesNoRetry() {
        executeInPostgres("""
                CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE VIEW one AS SELECT get_one();
                CREATE FUNCTION unrelated() RETURNS int LANGUAGE sql AS 'SELECT get_one()'""");
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        BatchSource scan = openScan(catalog, combineTables(catalog, "snapshot", "one"));
        assertThat(scan.next()).isNotNull();
        executeInPostgres("CREATE OR REPLACE FUNCTION unrelated() RETURNS int LANGUAGE sql AS 'SELECT 2'");
        assertThat(Scans.readRows(scan)).hasSize(1);
    }

    @Test
    void maintenanceAndAbortedChangesAfterTheSnapshotCauseNoRetry() {
        executeInPostgres("CREATE TABLE maintained AS SELECT 1 n");
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        BatchSource scan = openScan(catalog, combineTables(catalog, "snapshot", "maintained"));
        assertThat(scan.next()).isNotNull();
        executeInPostgres(
                "CREATE INDEX ON maintained (n); ANALYZE maintained; CREATE ROLE guest; GRANT SELECT, UPDATE (n) ON maintained TO guest; GRANT USAGE ON SCHEMA public TO guest");
        executeInPostgres("BEGIN; ALTER TABLE maintained ALTER n SET STATISTICS 5; ROLLBACK");
        assertThat(Scans.readRows(scan)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            repeat('x', 1000) | length(body)
            repeat('x', 1000)::varchar(1000) | length(body)
            repeat('x', 1000)::char(1000) | length(body)
            repeat('x', 1000)::bytea | length(body)
            to_jsonb(repeat('x', 998)) | length(json_format(body))
            ARRAY[repeat('x', 1000)] | length(body[1])
            """)
    void readsRowsThatAreLargerThanTheFirstOnes(String value, String length) {
        executeInPostgres("""
                DROP VIEW IF EXISTS growing;
                CREATE VIEW growing AS SELECT n, CASE WHEN n > 15000 THEN %s END AS body FROM generate_series(1, 30000) n""".formatted(value));
        // The default limit of a fetch is a 32nd of the heap.
        try (LocalQueryRunner runner = new LocalQueryRunner(
                loadCatalogs(Map.of("connection-url", postgres.getUrl() + "?maxResultBuffer=2M")))) {
            assertThat(executeQuery(runner, "SELECT count(*), sum(n), sum(%s) FROM growing".formatted(length)))
                    .isEqualTo(executeQuery("VALUES (30000, 450015000, 15000000)"));
        }
    }

    /** The server would compile this scan for minutes, and ignore a cancel meanwhile. */
    @Test
    void readsTheMostTextColumnsWithoutCompilingTheQuery() {
        String columns = IntStream.range(1, 1600)
                .mapToObj(index -> "current_setting('jit') AS c" + index)
                .collect(Collectors.joining(", "));
        executeInPostgres("CREATE VIEW widest AS SELECT current_setting('jit') AS c0, " + columns);
        assertThat(executeQuery("SELECT c0 FROM widest")).isEqualTo(executeQuery("VALUES 'off'"));
        assertThat(executeQuery("TABLE widest")).containsExactly(Collections.nCopies(1600, Value.of("off")));
    }

    @Test
    void aRowThatExceedsTheBufferFailsWithoutARetry() {
        executeInPostgres("CREATE VIEW huge AS SELECT repeat('x', 3000000) AS body");
        try (LocalQueryRunner runner = new LocalQueryRunner(
                loadCatalogs(Map.of("connection-url", postgres.getUrl() + "?maxResultBuffer=2M")))) {
            assertThatThrownBy(() -> executeQuery(runner, "TABLE huge"))
                    .hasMessageContaining("raise the workers' memory")
                    .isInstanceOfSatisfying(
                            BobbinException.class,
                            error -> assertThat(error.getFailure().retryable()).isFalse());
        }
    }

    @Test
    void readsAnUnsupportedTypeAsItsClientsDo() {
        executeInPostgres(
                "CREATE TABLE hosts AS SELECT address::inet FROM (VALUES ('10.0.0.1'), ('10.0.0.0/8'), (NULL)) v(address)");
        assertThat(executeQuery("SELECT address FROM hosts WHERE address = '10.0.0.1' OR address IS NULL ORDER BY 1"))
                .isEqualTo(executeQuery("VALUES '10.0.0.1', NULL"));
    }

    /** The server {@code remote} is this database itself. */
    private static void createForeignServer() {
        executeInPostgres("""
                CREATE EXTENSION IF NOT EXISTS postgres_fdw;
                CREATE SERVER IF NOT EXISTS remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'postgres');
                CREATE USER MAPPING IF NOT EXISTS FOR bobbin SERVER remote OPTIONS (user 'bobbin')""".formatted(URI.create(postgres.getUrl().substring("jdbc:".length()))
                .getPort()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE FOREIGN TABLE moved_child () INHERITS (moved) SERVER remote OPTIONS (table_name 'moved_rows')",
                "DROP TABLE moved; CREATE VIEW moved AS SELECT name COLLATE \"default\" FROM moved_rows"
            })
    void aTableThatGetsAForeignChildOrBecomesAViewAfterPlanningFailsOnlyTheQueriesWithPushdowns(String replacement) {
        createForeignServer();
        executeInPostgres("""
                DROP TABLE IF EXISTS moved_rows CASCADE; DROP TABLE IF EXISTS moved CASCADE;
                CREATE TABLE moved (name text); CREATE TABLE moved_rows (name text COLLATE folded); INSERT INTO moved_rows VALUES ('ann'), ('ANN')""");
        Planner planner = new Planner(loadCatalogs(Map.of()));
        Session session = Session.of("test", "pg", "public", 0);
        PlannedStatement.Query filtered =
                (PlannedStatement.Query) planner.plan("SELECT name FROM moved WHERE name = 'ann'", session);
        PlannedStatement.Query whole = (PlannedStatement.Query) planner.plan("TABLE moved", session);
        executeInPostgres(replacement);
        assertThatThrownBy(() -> bobbin.execute(filtered, session)).hasMessageContaining("after the query was planned");
        assertThat(bobbin.execute(whole, session).rows()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            relinked | ALTER FOREIGN TABLE relinked OPTIONS (SET table_name 'relinked_2')
            redefined | DROP FOREIGN TABLE redefined; CREATE FOREIGN TABLE redefined (n int) SERVER remote OPTIONS (table_name 'redefined_2')
            """)
    void aChangeOfAForeignTableAfterTheSnapshotFailsOnlyThatAttempt(String table, String change) {
        createForeignServer();
        aChangeOfTheCatalogAfterTheSnapshotFailsOnlyThatAttempt(table, """
                TABLE %1$s_1 AS SELECT 1 n; CREATE TABLE %1$s_2 AS SELECT 2 n;
                CREATE FOREIGN TABLE %1$s (n int) SERVER remote OPTIONS (table_name '%1$s_1')""".formatted(table), change);
    }

    @Test
    void comparesTheTextOfAForeignTableByItsBytes() {
        createForeignServer();
        executeInPostgres("""
                CREATE TABLE names (name text COLLATE folded); INSERT INTO names VALUES ('ann'), ('ANN');
                CREATE TABLE all_names (name text); CREATE VIEW name_view AS TABLE all_names;
                CREATE FUNCTION list_names() RETURNS TABLE (name text) LANGUAGE sql STABLE AS 'TABLE all_names';
                CREATE VIEW function_view AS SELECT * FROM list_names();
                CREATE TABLE years (year int) PARTITION BY LIST (year); CREATE TABLE local_year PARTITION OF years FOR VALUES IN (2);
                CREATE FOREIGN TABLE absent_year PARTITION OF years FOR VALUES IN (1) SERVER remote;
                CREATE FOREIGN TABLE remote_names () INHERITS (all_names) SERVER remote OPTIONS (table_name 'names')""");
        assertThat(executeQuery("SELECT year FROM years WHERE year = 2")).isEmpty();
        for (String table : List.of("remote_names", "name_view", "function_view")) {
            assertThat(executeQuery("SELECT name FROM %s WHERE name = 'ann'".formatted(table)))
                    .isEqualTo(executeQuery("VALUES 'ann'"));
            assertThat(executeQuery("SELECT name, count(*) FROM %s GROUP BY 1".formatted(table)))
                    .hasSize(2);
        }
    }

    @Test
    void planningDoesNotWaitForALockedTable() throws SQLException {
        executeInPostgres("CREATE TABLE altered (n int)");
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; LOCK TABLE altered");
            assertThat(executeQuery("EXPLAIN TABLE altered").toString()).contains("altered");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE | locked_table | LOCK TABLE locked_table
            MATERIALIZED VIEW | locked_view | REFRESH MATERIALIZED VIEW locked_view
            """)
    void aScanThatWaitsForALockDoesNotBlockOtherTables(String kind, String name, String lock) throws Exception {
        executeInPostgres("CREATE %s %s AS SELECT 1 n".formatted(kind, name));
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        Table locked = Scans.getTable(catalog, "public", name);
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            BatchSource scan = openScan(catalog, locked);
            statement.execute("BEGIN; " + lock);
            CompletableFuture<Integer> waiting =
                    SplitListing.loadInBackground(() -> Scans.readRows(scan).size());
            ProcessCluster.waitUntil(
                    "the scan waits", () -> executeInPostgres("SELECT FROM pg_locks WHERE NOT granted"));
            assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "public", "snapshot")))
                    .hasSize(3);
            statement.execute("COMMIT");
            assertThat(waiting.get()).isEqualTo(1);
        }
    }

    /** Nothing can lock a materialized view before the snapshot. */
    @Test
    void aScanThatWaitsForAReplacementNeedsNoFurtherAttempt() throws Exception {
        executeInPostgres("CREATE MATERIALIZED VIEW rebuilt_view AS SELECT 1 n");
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        BatchSource scan = openScan(catalog, Scans.getTable(catalog, "public", "rebuilt_view"));
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "BEGIN; DROP MATERIALIZED VIEW rebuilt_view; CREATE MATERIALIZED VIEW rebuilt_view AS SELECT generate_series(1, 2) n");
            CompletableFuture<Integer> rowCount =
                    SplitListing.loadInBackground(() -> Scans.readRows(scan).size());
            ProcessCluster.waitUntil(
                    "the scan waits", () -> executeInPostgres("SELECT FROM pg_locks WHERE NOT granted"));
            statement.execute("COMMIT");
            assertThat(rowCount.get()).isEqualTo(2);
        }
    }

    @Test
    void aScanStaysInTheQueueOfALockWhileItsNodeHasOtherConnections() throws Exception {
        executeInPostgres("CREATE TABLE queued AS SELECT 1 n");
        Catalog catalog =
                loadCatalogs(Map.of("postgresql.max-connections", "2")).getCatalog("pg");
        BatchSource scan = openScan(catalog, Scans.getTable(catalog, "public", "queued"));
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; LOCK TABLE queued");
            CompletableFuture<Integer> waiting =
                    SplitListing.loadInBackground(() -> Scans.readRows(scan).size());
            ProcessCluster.waitUntil(
                    "one request has waited for a second",
                    () -> executeInPostgres(
                            "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query_start < now() - interval '1 s'"));
            assertThat(catalog.listSchemas()).contains("public");
            // The next writer queues behind the scan.
            statement.execute("COMMIT; BEGIN; LOCK TABLE queued");
            assertThat(waiting.get()).isEqualTo(1);
        }
    }

    @Test
    void planningRepeatsARequestThatLosesItsConnection() {
        // EXPLAIN evaluates an immutable function, which sleeps until the sequence has a value.
        executeInPostgres("""
                CREATE SEQUENCE calls;
                CREATE FUNCTION sleep_once() RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
                    IF pg_sequence_last_value('calls') IS NULL THEN
                        PERFORM pg_sleep(3600);
                    END IF;
                    RETURN true; END$$;
                CREATE VIEW disconnecting AS SELECT generate_series(1, 7) WHERE sleep_once()""");
        Table table = Scans.getTable(loadCatalogs(Map.of()).getCatalog("pg"), "public", "disconnecting");
        CompletableFuture<Long> rowCount = SplitListing.loadInBackground(table::getRowCount);
        String sleepers = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        ProcessCluster.waitUntil("the request runs", () -> executeInPostgres("SELECT " + sleepers));
        executeInPostgres("SELECT nextval('calls'); SELECT pg_terminate_backend(pid) " + sleepers);
        assertThat(rowCount.join()).isEqualTo(7);
    }

    @Test
    void readsAViewThatRestsOnAColumnPrivilege() {
        executeInPostgres("""
                CREATE ROLE viewer LOGIN; GRANT SELECT (id) ON t TO viewer;
                CREATE VIEW first_id AS SELECT min(id) FROM t; ALTER VIEW first_id OWNER TO viewer""");
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "viewer")))) {
            assertThat(executeQuery(runner, "TABLE first_id")).isEqualTo(executeQuery("VALUES 1"));
        }
    }

    @Test
    void evaluatesAViewWithTheZoneAndDateOrderOfTheRole() {
        executeInPostgres("""
                CREATE ROLE local LOGIN SUPERUSER; ALTER ROLE local SET timezone = 'Asia/Tokyo'; ALTER ROLE local SET datestyle = 'SQL, DMY';
                ALTER ROLE local IN DATABASE postgres SET timezone = 'America/New_York';
                CREATE VIEW local_days AS SELECT zoned::date AS day, '01/02/2026'::text::date AS parsed, zoned,
                    ARRAY['0005-02-29 12:00Z BC'::timestamptz, '1800-01-01 00:00Z'] AS early FROM (VALUES ('2027-01-01 02:00Z'::timestamptz)) v(zoned)""");
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "local")))) {
            assertThat(executeQuery(runner, "TABLE local_days")).isEqualTo(executeQuery("""
                    SELECT DATE '2026-12-31', DATE '2026-02-01', TIMESTAMP '2027-01-01 02:00:00 UTC',
                        ARRAY[TIMESTAMP '-0004-02-29 12:00:00 UTC', TIMESTAMP '1800-01-01 00:00:00 UTC']"""));
        }
    }

    @Test
    void readsALeapDayBeforeYearOneAtAnOffsetBelowAnHour() {
        executeInPostgres("""
                CREATE ROLE berlin LOGIN SUPERUSER; ALTER ROLE berlin SET timezone = 'Europe/Berlin';
                CREATE VIEW leap_day AS SELECT '0005-02-29 12:00Z BC'::timestamptz""");
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "berlin")))) {
            assertThat(executeQuery(runner, "TABLE leap_day"))
                    .isEqualTo(executeQuery("VALUES TIMESTAMP '-0004-02-29 12:00:00 UTC'"));
        }
    }

    @Test
    void theCommandLineOfTheServerOutranksItsFiles() throws Exception {
        postgres.crash();
        try {
            postgres.start("-c timezone=UTC -c log_timezone=UTC");
            assertThat(readServerZone("bobbin", "timezone")).isEqualTo("UTC");
        } finally {
            postgres.crash();
            postgres.start();
        }
    }

    @Test
    void evaluatesAViewInTheZoneOfTheServer() {
        assertThat(readServerZone("bobbin", "timezone")).isEqualTo("Asia/Tokyo");
        executeInPostgres("CREATE ROLE unprivileged LOGIN");
        assertThat(readServerZone("unprivileged", "timezone", "log_timezone")).isEqualTo("Asia/Tokyo");
    }

    @Test
    void anUnprivilegedRoleGetsAServerZoneThatIsNotThatOfTheLog() {
        executeInPostgres("CREATE ROLE uninformed LOGIN");
        assertThat(readServerZone("uninformed", "timezone")).isEqualTo("Asia/Tokyo");
    }

    @Test
    void getsTheZoneOfTheCommandLineThroughTls() throws Exception {
        executeInPostgres("""
                COPY (SELECT) TO PROGRAM 'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 -keyout server.key -out server.crt && chmod 600 server.key && cat';
                CREATE ROLE encrypted LOGIN; CREATE VIEW tls_zone AS SELECT current_setting('TimeZone'); GRANT SELECT ON tls_zone TO encrypted""");
        postgres.crash();
        try {
            postgres.start("-c ssl=on -c timezone=Asia/Kolkata");
            String url = postgres.getUrl() + "?sslmode=verify-full&sslrootcert=" + directory.resolve("data/server.crt");
            try (LocalQueryRunner runner =
                    new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "encrypted", "connection-url", url)))) {
                assertThat(executeQuery(runner, "TABLE tls_zone")).isEqualTo(executeQuery("VALUES 'Asia/Kolkata'"));
            }
            assertThatThrownBy(loadCatalogs(Map.of(
                                    "connection-url", url.replace("127.0.0.1", "localhost"), "outage-timeout", "1ms"))
                            .getCatalog("pg")::listSchemas)
                    .hasMessageContaining("could not be verified");

            String otherUrl = postgres.getUrl() + "?sslmode=require&sslfactory=org.postgresql.ssl.NonValidatingFactory";
            try (LocalQueryRunner runner = new LocalQueryRunner(
                    loadCatalogs(Map.of("connection-user", "encrypted", "connection-url", otherUrl)))) {
                assertThat(executeQuery(runner, "TABLE tls_zone")).isEqualTo(executeQuery("VALUES 'Asia/Kolkata'"));
            }
        } finally {
            postgres.crash();
            postgres.start();
        }
    }

    @Test
    void aConnectionThatSendsTheZoneOfTheJvmNeedsOneForTheRole() {
        executeInPostgres("""
                CREATE ROLE tunneled LOGIN SUPERUSER; CREATE VIEW tunneled_zone AS SELECT current_setting('TimeZone')""");
        String url = postgres.getUrl() + "?socketFactory=" + OtherSocketFactory.class.getName();
        try (LocalQueryRunner runner =
                new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "tunneled", "connection-url", url)))) {
            assertThatThrownBy(() -> executeQuery(runner, "TABLE tunneled_zone"))
                    .hasMessageContaining("ALTER ROLE");
            executeInPostgres("ALTER ROLE tunneled SET timezone = 'Asia/Tokyo'");
            assertThat(executeQuery(runner, "TABLE tunneled_zone")).isEqualTo(executeQuery("VALUES 'Asia/Tokyo'"));
        }
    }

    /** Creates plain sockets. {@link LibPQFactory} is only a base class that implements the abstract methods. */
    public static final class OtherSocketFactory extends LibPQFactory {
        public OtherSocketFactory(Properties properties) throws SQLException {
            super(properties);
        }

        @Override
        public Socket createSocket() {
            return new Socket();
        }
    }

    /** Returns the zone in which {@code role} evaluates a view while the server's {@code settings} are Asia/Tokyo. */
    private static String readServerZone(String role, String... settings) {
        executeInPostgres(
                "CREATE OR REPLACE VIEW zone AS SELECT current_setting('TimeZone'); GRANT SELECT ON zone TO " + role);
        Stream.of(settings).forEach(name -> executeInPostgres("ALTER SYSTEM SET %s = 'Asia/Tokyo'".formatted(name)));
        reloadPostgres();
        try (LocalQueryRunner runner = new LocalQueryRunner(loadCatalogs(Map.of("connection-user", role)))) {
            return executeQuery(runner, "TABLE zone").getFirst().getFirst().toString();
        } finally {
            executeInPostgres("ALTER SYSTEM RESET ALL");
            reloadPostgres();
        }
    }

    private static void reloadPostgres() {
        Instant start = Instant.now();
        executeInPostgres("SELECT pg_reload_conf()");
        ProcessCluster.waitUntil(
                "the server has read its settings",
                () -> executeInPostgres("SELECT WHERE pg_conf_load_time() >= '%s'".formatted(start)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"lower(region) = 'eu'", "region IN (SELECT region FROM regions)", "region = 'EU'"})
    void aFailureDoesNotShowWhetherAHiddenRowMatches(String rule) throws IOException {
        assertThat(probeContracts(rule, "SELECT valid_until FROM contracts WHERE name = 'bob' AND salary >= 7"))
                .isEqualTo(
                        probeContracts(rule, "SELECT valid_until FROM contracts WHERE name = 'bob' AND salary >= 8"));
        assertThat(probeContracts(rule, "SELECT salary FROM contracts WHERE salary > 0"))
                .isEqualTo(executeQuery("VALUES 5").toString());
    }

    @Test
    void aUsersConditionIsPushedBesideAPushedRule() throws IOException {
        assertThat(probeContracts("region = 'EU'", "SELECT valid_until FROM contracts WHERE name <> 'eve'"))
                .isEqualTo(executeQuery("VALUES DATE '2030-01-01'").toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"lower(name) = 'ann'", "salary > 0 AND region IN (SELECT region FROM regions)"})
    void anUnreadableValueOfAHiddenRowFailsNoQuery(String rule) throws IOException {
        for (String sql : List.of(
                "SELECT valid_until FROM contracts",
                "SELECT max(valid_until) FROM contracts WHERE valid_until > DATE '2000-01-01'",
                "SELECT valid_until FROM contracts JOIN contracts other USING (valid_until)")) {
            assertThat(probeContracts(rule, sql))
                    .isEqualTo(executeQuery("VALUES DATE '2030-01-01'").toString());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT valid_until FROM contracts",
                "SELECT count(valid_until) FROM contracts",
                "SELECT name FROM contracts WHERE valid_until > DATE '2000-01-01'"
            })
    void anUnreadableValueOfAVisibleRowFailsTheQuery(String sql) throws IOException {
        assertThat(probeContracts("lower(region) = 'eu'", sql)).contains("has a value that date cannot hold");
    }

    @Test
    void anUnreadableValueOfAHiddenRowFailsNoQueryOfAUnion() throws IOException {
        assertThat(probeUnion("(%s) WHERE lower(name) = 'ann'"))
                .isEqualTo(executeQuery("VALUES DATE '2030-01-01'").toString());
        assertThat(probeUnion("(%s) WHERE lower(name) = 'eve'")).contains("has a value that date cannot hold");
    }

    @Test
    void anUnreadableValueOfARowThatAJoinHidesAboveAUnionFailsNoQuery() throws IOException {
        assertThat(probeUnion("(%s) JOIN (SELECT min(name) AS name FROM pg.public.contracts) USING (name)"))
                .isEqualTo(executeQuery("VALUES DATE '2030-01-01'").toString());
    }

    /** Returns the rows or the error of a view of a denied table. {@code source} is what follows its FROM, with a placeholder for a union. */
    private static String probeUnion(String source) throws IOException {
        var _ = probeContracts("true", "SELECT name FROM contracts");
        Catalogs catalogs = loadCatalogsWithLake();
        String contracts = "SELECT name, valid_until FROM pg.public.contracts";
        try (LocalEngine owner = new LocalEngine(catalogs, "lake", "s")) {
            for (String sql : List.of(
                    "CREATE SCHEMA s",
                    "CREATE VIEW v AS SELECT valid_until FROM "
                            + source.formatted(contracts + " UNION ALL " + contracts))) {
                assertThat(owner.execute(sql).errorMessage()).isNullOrEmpty();
            }
        }
        return probeRules(catalogs, """
                {"user": "guest", "catalog": "pg", "access": "none"}, {"access": "write"}""", "SELECT max(valid_until) FROM lake.s.v");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rate IS NOT NULL", "rate > 0"})
    void aComputedColumnOfAViewIsNotEvaluatedForAHiddenRow(String condition) throws IOException {
        executeInPostgres("""
                CREATE TABLE IF NOT EXISTS staff (region, hours) AS VALUES ('EU', 10), ('US', 0);
                CREATE OR REPLACE VIEW rates_by_region AS SELECT region, 50 / hours AS rate FROM staff""");
        assertThat(probeRules("""
                        {"table": "rates_by_region", "access": "read", "filter": "region IN ('EU', 'UK', 'CH', 'NO', 'IS')"}""", "SELECT rate FROM rates_by_region WHERE " + condition))
                .isEqualTo(executeQuery("VALUES 5").toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"access\": \"none\"",
                "\"access\": \"read\", \"filter\": \"n > 1\"",
                "\"access\": \"read\", \"columns\": [{\"name\": \"n\", \"mask\": \"0\"}]"
            })
    void aWiderRuleDoesNotGrantThePartitionsOfALimitedTable(String limit) throws IOException {
        executeInPostgres("""
                CREATE TABLE IF NOT EXISTS pay (n int) PARTITION BY LIST (n);
                CREATE TABLE IF NOT EXISTS pay_1 PARTITION OF pay FOR VALUES IN (1) PARTITION BY LIST (n);
                CREATE TABLE IF NOT EXISTS "Mixed".first_pay PARTITION OF pay_1 DEFAULT; TRUNCATE pay; INSERT INTO pay VALUES (1);
                CREATE OR REPLACE VIEW pay_view AS TABLE pay""");
        String rule = "{\"table\": \"pay\", %s}".formatted(limit);
        String rows = executeQuery("VALUES 1").toString();
        assertThat(probeRules(rule, "TABLE pay_1")).contains("Access Denied", "partition");
        assertThat(probeRules(rule, "TABLE mixed.first_pay")).contains("Access Denied", "partition");
        assertThat(probeRules(rule + ", {\"table\": \"pay.*\", \"access\": \"read\"}", "TABLE pay_1"))
                .contains("Access Denied");

        assertThat(probeRules(rule + ", {\"table\": \"pay_1\", \"access\": \"read\"}", "TABLE pay_1"))
                .isEqualTo(rows);
        assertThat(probeRules(rule.replace("pay", "pay.*"), "TABLE pay_1"))
                .doesNotContain("partition")
                .isNotEqualTo(rows);
        assertThat(probeRules(rule.replace("pay", "other"), "TABLE pay_1")).isEqualTo(rows);
        // A view of the database is another object, which its owner has chosen to show.
        assertThat(probeRules(rule, "TABLE pay_view")).isEqualTo(rows);
    }

    @Test
    void theColumnsOfADeniedPartitionAreNotListed() throws IOException {
        executeInPostgres(
                "CREATE TABLE fees (amount int) PARTITION BY LIST (amount); CREATE TABLE fees_1 PARTITION OF fees DEFAULT");
        String rule = "{\"table\": \"fees\", \"access\": \"none\"}";
        String listing = "SELECT column_name FROM information_schema.columns WHERE table_name LIKE 'fees%'";

        assertThat(probeRules(rule, listing)).isEqualTo("[]");
        assertThat(probeRules(rule, "DESCRIBE fees_1")).contains("Access Denied", "partition");
        assertThat(probeRules(rule + ", {\"table\": \"fees_1\", \"access\": \"read\"}", listing))
                .isEqualTo(executeQuery("VALUES 'amount'").toString());
    }

    @Test
    void theStoredRowsOfAPartitionFollowTheRulesOfItsTable() throws IOException {
        executeInPostgres("""
                CREATE TABLE wages (n int) PARTITION BY LIST (n); CREATE TABLE wages_1 PARTITION OF wages DEFAULT;
                INSERT INTO wages VALUES (1)""");
        Catalogs catalogs = loadCatalogsWithLake();
        try (LocalEngine owner = new LocalEngine(catalogs, "lake", "s")) {
            for (String sql : List.of(
                    "CREATE SCHEMA s",
                    "CREATE MATERIALIZED VIEW stored AS TABLE pg.public.wages_1",
                    "REFRESH MATERIALIZED VIEW stored")) {
                assertThat(owner.execute(sql).errorMessage()).isNullOrEmpty();
            }
        }
        executeInPostgres("UPDATE wages SET n = 2");
        String rule = "{\"table\": \"%s\", \"access\": \"read\", \"filter\": \"n > 5\"}";

        try (LocalQueryRunner runner = new LocalQueryRunner(catalogs)) {
            assertThat(probeRules(runner, catalogs, rule.formatted("wages"), "TABLE lake.s.stored"))
                    .contains("Access Denied", "partition");
            assertThat(probeRules(runner, catalogs, rule.formatted("other"), "TABLE lake.s.stored"))
                    .isEqualTo(executeQuery("VALUES 1").toString());
        }
    }

    /** Planning waits for the comments, which it reads before the ancestors: those of the columns, or without one that of the table. */
    @ParameterizedTest
    @ValueSource(strings = {"", "n int"})
    void aChildThatIsReplacedDuringPlanningKeepsItsAncestors(String columns) throws Exception {
        String createChild = "CREATE TABLE bonus_1 () INHERITS (bonus)";
        executeInPostgres(
                "DROP TABLE IF EXISTS bonus CASCADE; CREATE TABLE bonus (%s); %s".formatted(columns, createChild));
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; LOCK TABLE pg_catalog.pg_description; DROP TABLE bonus_1; " + createChild);
            CompletableFuture<Table> table =
                    SplitListing.loadInBackground(() -> Scans.getTable(catalog, "public", "bonus_1"));
            ProcessCluster.waitUntil(
                    "planning waits", () -> executeInPostgres("SELECT FROM pg_locks WHERE NOT granted"));
            statement.execute("COMMIT");
            assertThat(table.join().listAncestors()).containsExactly(new Table.Ancestor("public", "bonus"));
        }
    }

    /** Returns the rows or the error of {@code sql} under the row filter {@code rule}. The dates of bob and eve are unreadable. */
    private static String probeContracts(String rule, String sql) throws IOException {
        executeInPostgres("""
                CREATE TABLE IF NOT EXISTS regions AS SELECT 'EU' region;
                CREATE TABLE IF NOT EXISTS contracts (name, region, salary, valid_until) AS
                VALUES ('ann', 'EU', 5, DATE '2030-01-01'), ('bob', 'US', 7, 'infinity'), ('eve', 'EU', 0, 'infinity')""");
        return probeRules("{\"table\": \"contracts\", \"access\": \"read\", \"filter\": \"%s\"}".formatted(rule), sql);
    }

    /** Returns the rows or the error of {@code sql} under {@code rules}, which a rule for all tables follows. */
    private static String probeRules(String rules, String sql) throws IOException {
        return probeRules(loadCatalogs(Map.of()), rules, sql);
    }

    private static String probeRules(Catalogs catalogs, String rules, String sql) throws IOException {
        return probeRules(bobbin, catalogs, rules, sql);
    }

    private static String probeRules(LocalQueryRunner runner, Catalogs catalogs, String rules, String sql)
            throws IOException {
        Path file = Files.writeString(
                directory.resolve("rules.json"), "{\"rules\": [%s, {\"access\": \"read\"}]}".formatted(rules));
        Planner planner = new Planner(
                catalogs, AccessRules.watch(Configuration.of(Map.of("security.access-rules-file", file.toString()))));
        Session session = Session.of("guest", "pg", "public", 0);
        try {
            PlannedStatement statement = planner.plan(sql, session);
            return statement instanceof PlannedStatement.Rows known
                    ? known.rows().toString()
                    : runner.execute((PlannedStatement.Query) statement, session)
                            .rows()
                            .toString();
        } catch (BobbinException e) {
            return e.getMessage();
        }
    }

    private static Table combineTables(Catalog catalog, String... names) {
        return new CombinedTable(
                Stream.of(names)
                        .map(name -> (name.contains(".") ? name : "public." + name).split("\\.", 2))
                        .map(parts -> Scans.getTable(catalog, parts[0], parts[1]))
                        .map(table -> new Pushdown.Member(table.getHandle(), table.getColumns()))
                        .toList(),
                handle -> Scans.getTable(catalog, handle.schema(), handle.table()));
    }

    private static BatchSource openScan(Catalog catalog, Table table) {
        return catalog.openSplit(
                table.getHandle(),
                table.listSplits(table.getColumns(), Expression.TRUE).getFirst(),
                ScanRequest.ofColumns(table.getColumns()));
    }

    @Test
    void aCancelEndsTheStatementAndFreesItsConnection() throws Exception {
        Catalog catalog = loadCatalogs(Map.of()).getCatalog("pg");
        Table table = Scans.getTable(catalog, "public", "slow");
        CompletableFuture<?> scan = SplitListing.loadInBackground(() -> Scans.readRows(catalog, table));
        String sleepers = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        ProcessCluster.waitUntil("the statement runs", () -> executeInPostgres(sleepers));
        CompletableFuture<List<String>> waiting = SplitListing.loadInBackground(catalog::listSchemas);
        assertThat(waiting).failsWithin(Duration.ofMillis(200));
        scan.cancel(true);
        assertThat(waiting.get()).contains("public");
        ProcessCluster.waitUntil("the statement ends", () -> !executeInPostgres(sleepers));
    }

    @Test
    void aCrashFailsAScanWithARetryableErrorAndTheNextWaitsForTheRestart() throws Exception {
        Catalog catalog = loadCatalogs(Map.of("outage-timeout", "5m")).getCatalog("pg");
        executeInPostgres("CREATE VIEW series AS SELECT generate_series(1, 100000)");
        Table table = Scans.getTable(catalog, "public", "series");
        BatchSource scan = openScan(catalog, table);
        assertThat(scan.next()).isNotNull();
        postgres.crash();
        CompletableFuture<Integer> retry;
        try {
            assertThatThrownBy(() -> Scans.readRows(scan))
                    .isInstanceOfSatisfying(
                            BobbinException.class,
                            error -> assertThat(error.getFailure().retryable()).isTrue());
            assertThatThrownBy(loadCatalogs(Map.of("outage-timeout", "1ms")).getCatalog("pg")::listSchemas)
                    .hasMessageContaining("database of catalog pg");
            retry = SplitListing.loadInBackground(
                    () -> Scans.readRows(catalog, table).size());
        } finally {
            postgres.start();
        }
        assertThat(retry.get()).isEqualTo(100_000);
    }

    @Test
    void showsOnlyWhatTheRoleMayRead() {
        try (LocalQueryRunner reader = new LocalQueryRunner(loadCatalogs(Map.of("connection-user", "reader")))) {
            assertThat(executeQuery(reader, "SHOW TABLES")).isEqualTo(executeQuery("VALUES 't'"));
            assertThat(executeQuery(reader, "SELECT * FROM t WHERE id = 1"))
                    .isEqualTo(executeQuery("VALUES (1, 'sad')"));
        }
    }

    @Test
    void thePasswordIsInNoHandleOrError() {
        Table table = Scans.getTable(loadCatalogs(Map.of()).getCatalog("pg"), "public", "t");
        assertThat(new String(table.getHandle().payload(), UTF_8)).doesNotContain(PASSWORD);
        assertThatThrownBy(() -> loadCatalogs(
                        Map.of("connection-url", "jdbc:postgresql://user:%s@localhost/db".formatted(PASSWORD))))
                .hasMessageContaining("connection-url")
                .hasMessageNotContaining(PASSWORD);
    }
}
