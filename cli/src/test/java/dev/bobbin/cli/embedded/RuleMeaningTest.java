package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.metadata.FunctionPath;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the restricted user's session, nor another rule, nor a rename changes which rows a row filter or a view of a denied table hides. */
class RuleMeaningTest {
    private static final String NO_RULE = "{\"table\": \"unused\", \"access\": \"none\"}";
    private static final String RESTRICTED_USE = "uses a table that has a row filter or a mask for the user";
    private static final Session OWNER = Session.of("owner", "lake", "hr", 0);
    private static final Session ANN = createSession("Europe/Berlin", "en-US", Map.of());
    private static final Session FOREIGN_SESSION = createSession("Asia/Tokyo", "de-DE", Map.of());
    private static final AtomicInteger VIEW_COUNT = new AtomicInteger();

    @TempDir
    static Path directory;

    private static Catalogs catalogs;
    private static LocalQueryRunner runner;

    @BeforeAll
    static void createTables() throws IOException {
        catalogs = CatalogLoader.load(Configuration.of(Map.of(
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                Files.createDirectory(directory.resolve("lake")).toString())));
        runner = new LocalQueryRunner(catalogs);
        Stream.of(
                        "CREATE SCHEMA hr",
                        "CREATE SCHEMA policy",
                        "CREATE SCHEMA staging",
                        "CREATE TABLE contracts (region, signed) AS VALUES ('EU', TIMESTAMP '2020-01-04 12:00:00 UTC')",
                        "CREATE TABLE invoices AS TABLE contracts",
                        "CREATE TABLE staging.draft AS TABLE contracts",
                        """
                        CREATE TABLE hourly AS SELECT 'EU' region, t signed, CAST(t AS timestamp) wall, CAST(CAST(t AS timestamp) AS varchar) text
                        FROM (SELECT date_add('hour', h, TIMESTAMP '1969-11-01 00:00:00 UTC') t FROM UNNEST(sequence(0, 2000)) u(h)
                            UNION ALL SELECT date_add('hour', h, TIMESTAMP '2019-12-30 00:00:00 UTC') FROM UNNEST(sequence(0, 200)) u(h))""",
                        "CREATE TABLE staging.hourly AS TABLE hourly",
                        "CREATE TABLE members (name, region, grade) AS VALUES ('ann', 'US', 1)",
                        "CREATE TABLE areas (name, area) AS VALUES ('ann', 'EU')",
                        "CREATE TABLE canceled (code, note) AS VALUES ('US', 'EU')",
                        "CREATE TABLE blocked (code) AS VALUES 'EU'",
                        "CREATE TABLE grades (code, grade) AS VALUES ('EU', 1), ('EU', 2), ('US', 1)",
                        "CREATE VIEW file_counts AS SELECT record_count FROM \"contracts$files\"",
                        "CREATE VIEW all_members AS SELECT * FROM members",
                        "CREATE VIEW member_names AS WITH m AS (SELECT * FROM members) SELECT name FROM m",
                        "CREATE VIEW weekdays AS SELECT format_datetime(signed, 'EEE') weekday, current_date today FROM contracts",
                        "CREATE FUNCTION policy.redact(x varchar) RETURNS varchar RETURN '***'",
                        "CREATE FUNCTION hr.redact(x varchar) RETURNS varchar RETURN x",
                        """
                        CREATE FUNCTION hr.sum_hours(seconds double) RETURNS bigint BEGIN DECLARE n, total bigint DEFAULT 0;
                        WHILE n < 2 DO SET n = n + 1; SET total = total + hour(from_unixtime(seconds + n)); END WHILE; RETURN total; END""",
                        "CREATE FUNCTION hr.quote(x varchar) RETURNS varchar RETURN x")
                .forEach(sql -> runner.execute(sql, OWNER));
    }

    @AfterAll
    static void closeRunner() {
        runner.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "signed > DATE '2020-01-01'",
                "signed > TIMESTAMP '2020-01-01 00:00:00'",
                "date(signed) < current_date",
                "hour(now()) > 8",
                "CAST(signed AS timestamp) <= localtimestamp",
                "hour(localtime) > 8",
                "hour(current_time) > 8",
                "hour((SELECT max(from_unixtime(0)) FROM areas)) > 8",
                "hour(coalesce(now(), signed)) > 8",
                "signed < now() - INTERVAL '1' MONTH",
                "hour(signed AT LOCAL) > 8",
                "EXISTS (SELECT 1 FROM (SELECT now() t) WHERE hour(t) > 8)",
                "signed > date_add('day', -30, now())",
                "wall > now() - INTERVAL '30' DAY",
                "signed > date_trunc('day', now())",
                "hour(from_unixtime(to_unixtime(signed))) > 8",
                "CAST(text AS timestamp with time zone) < TIMESTAMP '2020-01-01 00:00:00 UTC'",
                "TRY_CAST(text AS timestamp with time zone) IN (VALUES TIMESTAMP '2020-01-01 00:00:00 UTC')",
                "hour(signed) IN (VALUES hour(now()), 12)",
                "any_match(ARRAY[wall], t -> t > current_timestamp)",
                "current_timezone() = 'Europe/Berlin'",
                "hr.sum_hours(to_unixtime(signed)) > 20",
                "json_value(json_object('t': text), 'lax $.t' RETURNING timestamp with time zone DEFAULT signed ON ERROR) < TIMESTAMP '2020-01-01 00:00:00 UTC'"
            })
    void conditionIsEvaluatedInTheConfiguredZone(String condition) {
        assertConditionIgnoresTheSession(condition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format_datetime(signed, 'EEE') <> 'Sat'",
                "date_format(signed, '%M') = 'January'",
                "format('%.1f', 1.5e0) = '1.5'"
            })
    void conditionIsEvaluatedInTheDefaultLocale(String condition) {
        assertConditionIgnoresTheSession(condition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hour(signed) IN (SELECT * FROM TABLE(sequence(0, hour(from_unixtime(0)))))",
                "date(signed) = format_datetime(now(), 'yyyy-MM-dd')"
            })
    void constantThatTheAnalyzerEvaluatesIgnoresTheSession(String condition) {
        Session session = createSession("America/Los_Angeles", "en-US", Map.of());
        String rule = createFilterRule(condition).replace("invoices", "hourly");
        String view = createViewOf("SELECT signed FROM staging.hourly WHERE " + condition);

        assertThat(readRows(rule, "SELECT signed FROM hourly", session))
                .containsExactlyInAnyOrderElementsOf(readRows(NO_RULE, view, ANN));
        assertThatThrownBy(() -> planStatement(NO_RULE, view, session)).hasMessageContaining("SET TIME ZONE");
    }

    @Test
    void zoneOfARefreshDoesNotChooseTheRowsOfAView() {
        Session refresher = OWNER.withTimeZoneAndLocale("Asia/Tokyo", "de-DE");
        runner.execute(
                "CREATE MATERIALIZED VIEW staging.early AS SELECT wall FROM hourly WHERE wall < TIMESTAMP '2020-01-01 00:00:00 UTC'",
                OWNER);
        runner.execute("REFRESH MATERIALIZED VIEW staging.early", refresher);
        String view = createViewOf("TABLE staging.early");

        assertThat(readRows(NO_RULE, view, FOREIGN_SESSION))
                .containsExactlyInAnyOrderElementsOf(readRows(NO_RULE, view, ANN));
    }

    @Test
    void usersOwnExpressionsKeepTheSessionsZone() {
        String sql =
                "SELECT count(*) FROM hourly a JOIN (SELECT CAST(CAST(wall AS timestamp with time zone) AT TIME ZONE 'UTC' AS timestamp(6)) t FROM hourly) b ON a.wall = b.t WHERE hour(from_unixtime(0)) = 9";
        String rule = "{\"table\": \"hourly\", \"access\": \"read\", \"filter\": \"wall < now()\"}";
        assertThat(readRows(rule, sql, FOREIGN_SESSION)).isEqualTo(List.of(List.of(Value.of(1466 - 9))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "signed > TIMESTAMP '2020-01-01 00:00:00 UTC'",
                "signed BETWEEN now() - INTERVAL '30' DAY AND current_timestamp",
                "from_unixtime(length(region)) < now()",
                "region NOT IN (SELECT code FROM canceled)",
                "now() - signed < INTERVAL '1' DAY",
                "date(now() AT TIME ZONE 'UTC') > date(signed)",
                "region IN (SELECT area FROM areas WHERE name = current_user)",
                "region IN (SELECT code FROM blocked)",
                "EXISTS (SELECT * FROM areas a WHERE a.area = invoices.region)",
                "EXISTS (SELECT 1 FROM UNNEST(current_groups()) g(name) WHERE name = region)"
            })
    void independentConditionWorksInEverySession(String condition) {
        assertConditionIsApplied(condition, createSession("Asia/Tokyo", "de-DE", Map.of()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT format_datetime(signed, 'EEE') x, current_date y, signed AT LOCAL z FROM contracts",
                "SELECT from_unixtime(0) x, region FROM contracts ORDER BY region LIMIT 10",
                "SELECT DISTINCT date(signed AT LOCAL) x FROM contracts UNION ALL SELECT current_date",
                "SELECT max(from_unixtime(length(region))) x FROM contracts",
                "SELECT IF(date(signed) < current_date, 'past', 'future') x FROM contracts"
            })
    void viewFormatsItsColumnsForTheSession(String query) {
        assertThatCode(() -> planStatement(NO_RULE, createViewOf(query), FOREIGN_SESSION))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT IF(date(signed) < current_date, region) x FROM staging.hourly",
                "SELECT coalesce(IF(date(signed) < current_date, '***'), region) x FROM staging.hourly",
                "SELECT IF(date(signed) < current_date, '') || region x FROM staging.hourly",
                "SELECT CASE format_datetime(signed, 'EEE') WHEN 'Sat' THEN NULL ELSE region END x FROM contracts",
                "SELECT region FROM (SELECT region, format_datetime(signed, 'EEE') d FROM contracts) WHERE d <> 'Sat'",
                "SELECT (SELECT max(region) FROM contracts WHERE format_datetime(signed, 'EEE') <> 'Sat') x"
            })
    void conditionInTheSelectListOfAViewIgnoresTheSession(String query) {
        assertThat(readRows(NO_RULE, createViewOf(query), createSession("America/Los_Angeles", "de-DE", Map.of())))
                .containsExactlyInAnyOrderElementsOf(runner.execute(query, ANN).rows());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT IF(region NOT IN (SELECT code FROM blocked), signed) x FROM contracts",
                "SELECT IF(code IS NULL, signed) x FROM (SELECT * FROM contracts LEFT JOIN blocked ON code = region)",
                "SELECT coalesce(code, region) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(code IS NOT NULL, code, region) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT (SELECT max(area) FROM areas WHERE region = c.region) x FROM contracts c"
            })
    void conditionInTheSelectListOfAViewIsChecked(String query) {
        assertThatThrownBy(() -> planStatement(NO_RULE, createViewOf(query), FOREIGN_SESSION))
                .hasMessageContaining("cannot be applied");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT region, grade FROM contracts JOIN grades ON code = region",
                "SELECT region, grade FROM contracts, grades WHERE code >= region ORDER BY grade",
                "SELECT region, grade FROM grades g(region, grade) JOIN contracts USING (region)",
                "SELECT region, grade FROM grades LEFT JOIN contracts ON code = region",
                "SELECT name, grade FROM areas RIGHT JOIN (contracts JOIN grades ON code = region) ON area = region",
                "SELECT region, grade FROM contracts, LATERAL (SELECT grade FROM grades WHERE code = region)",
                "SELECT n, grade FROM (SELECT region, count(*) n FROM contracts GROUP BY 1) JOIN grades ON code = region",
                "SELECT DISTINCT region, IF(grade = 1, signed) x FROM contracts JOIN grades ON code = region",
                "SELECT region, n FROM contracts, grades, UNNEST(sequence(1, grade)) u(n)",
                "SELECT region FROM contracts UNION SELECT code FROM grades",
                "WITH g AS (TABLE grades) SELECT n FROM contracts, UNNEST(ARRAY[0, 1, 2]) u(n) WHERE n = 0 OR n IN (SELECT grade FROM g)",
                "SELECT n FROM contracts, UNNEST(ARRAY[1, 2]) u(n) WHERE EXISTS (SELECT * FROM grades WHERE code = region AND grade = n)"
            })
    void filteredTableMayRestrictTheRowsOfAView(String query) {
        List<List<Value>> allRows = runner.execute(query, OWNER).rows();
        List<List<Value>> rows = readRows(
                "{\"table\": \"grades\", \"access\": \"read\", \"filter\": \"grade = 2\"}", createViewOf(query), ANN);

        assertThat(rows).isNotEmpty().hasSizeLessThan(allRows.size()).isSubsetOf(allRows);
    }

    /** Release 0.5.0 read a PostgreSQL numeric as text, for which each condition hid the value 1200. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST(VALUE AS varchar) <> '1200'",
                "TRY_CAST(VALUE AS varchar(9)) <> '1200'",
                "format('%s', VALUE) <> '1200'",
                "json_format(CAST(VALUE AS json)) NOT LIKE '%1200%'",
                "json_array(VALUE) NOT LIKE '%1200%'",
                "json_object('k': VALUE) NOT LIKE '%1200%'",
                "array_join(ARRAY[VALUE], '') <> '1200'",
                "NOT contains(CAST(ARRAY[VALUE] AS array(varchar)), '1200')"
            })
    void textOfANumberIsRefused(String condition) {
        assertConditionIsRefused(
                condition.replace("VALUE", "CAST(length(region) * 600 AS number)"), ANN, "number to text");
    }

    @Test
    void refreshRefusesTheTextOfANumber() {
        runner.execute(
                "CREATE MATERIALIZED VIEW amounts AS SELECT region FROM contracts WHERE CAST(CAST(length(region) AS number) AS varchar) <> '1200'",
                OWNER);

        assertThatThrownBy(() -> planStatement(NO_RULE, "REFRESH MATERIALIZED VIEW amounts", OWNER))
                .hasMessageContainingAll("Access Denied", "number to text");
    }

    @Test
    void numberMayBeComparedOrCastToADecimal() {
        assertConditionIsApplied("IF(CAST(length(region) AS number) > 1, region) = 'EU'", ANN);
        assertConditionIsApplied("CAST(CAST(CAST(length(region) AS number) AS decimal(9)) AS varchar) = '2'", ANN);
    }

    @Test
    void viewMayReturnAMaskedColumnAndAggregateTheOthers() {
        assertThat(readRows(NO_RULE, createViewOf("SELECT note || '!' x FROM contracts, canceled"), ANN))
                .containsExactly(List.of(Value.of("!")));
        assertThat(readRows(NO_RULE, createViewOf("SELECT count(code) n FROM contracts, canceled"), ANN))
                .containsExactly(List.of(Value.of(1)));
    }

    @Test
    void ruleMayRestrictAViewThatAggregatesAFilteredTable() {
        runner.execute("CREATE VIEW grade_counts AS SELECT code, count(*) n FROM grades GROUP BY 1", OWNER);
        String rule = "{\"table\": \"grade.*\", \"access\": \"read\", \"filter\": \"code = 'EU'\"}";

        assertThat(readRows(rule, "SELECT n FROM grade_counts", ANN)).containsExactly(List.of(Value.of(2)));
    }

    @Test
    void ruleOfAViewOfADeniedTableCannotTestAMaskedColumn() {
        runner.execute("CREATE VIEW notes AS SELECT signed, note FROM contracts, canceled", OWNER);
        String rule = "{\"table\": \"notes\", \"access\": \"read\", \"filter\": \"note <> 'EU'\"}";

        assertThatThrownBy(() -> planStatement(rule, "TABLE notes", ANN))
                .hasMessageContainingAll(RESTRICTED_USE, "masked column", "filter_environment");
    }

    @Test
    void environmentOfARuleLiftsTheRestrictionOfItsTables() {
        String filter = """
                {"table": "invoices", "access": "read", "filter": "region NOT IN (TABLE blocked)", "filter_environment": {"user": "owner"}}""";
        String mask = """
                {"table": "invoices", "access": "read", "columns": [
                  {"name": "region", "mask": "IF(EXISTS (TABLE blocked), '*', region)", "mask_environment": {"user": "owner"}}]}""";

        assertThat(readRows(filter, "TABLE invoices", ANN)).isEmpty();
        assertThat(readRows(mask, "SELECT region FROM invoices", ANN)).containsExactly(List.of(Value.of("*")));
    }

    @Test
    void viewEnvironmentLiftsRestrictionsOnlyInAViewOfThatOwner() {
        String rule = "{\"table\": \"counts.*\", \"access\": \"read\", \"view_environment\": {\"user\": \"%s\"}}";
        String ownerRule = rule.formatted("owner");
        String query = "SELECT count(*) n FROM contracts JOIN blocked ON code = region";
        runner.execute("CREATE VIEW counts AS " + query, OWNER);
        runner.execute("CREATE VIEW counts_nested AS " + createViewOf("SELECT count(*) n FROM blocked"), OWNER);
        runner.execute("CREATE VIEW counts_invoker SECURITY INVOKER AS SELECT count(*) n FROM blocked", OWNER);
        runner.execute("CREATE VIEW counts_of_ann AS SELECT count(*) n FROM blocked", ANN);

        assertThat(readRows(ownerRule, "SELECT n, (SELECT count(*) FROM blocked) FROM counts", ANN))
                .containsExactly(List.of(Value.of(1), Value.of(0)));
        for (String view : List.of("counts_nested", "counts_invoker", "counts_of_ann")) {
            assertThat(readRows(ownerRule, "TABLE " + view, ANN)).containsExactly(List.of(Value.of(0)));
        }
        // The owner of this view may not write the table.
        assertThat(readRows(rule.formatted("ann"), "TABLE counts_of_ann", ANN)).containsExactly(List.of(Value.of(0)));
        assertThatThrownBy(() -> planStatement(rule.formatted("bob"), "TABLE counts", ANN))
                .hasMessageContainingAll(RESTRICTED_USE, "an aggregation", "view_environment");
    }

    @ParameterizedTest
    @CsvSource({"VIEW, plain_notes", "MATERIALIZED VIEW, stored_notes"})
    void onlyItsUserRenamesAViewIntoAViewEnvironment(String kind, String name) {
        String rules = """
                {"table": "report_.*", "access": "write", "view_environment": {"user": "owner"}},
                {"table": ".*_notes", "access": "write"}""";
        runner.execute("CREATE %s %s AS SELECT note FROM canceled".formatted(kind, name), OWNER);
        String rename = "ALTER %s %s RENAME TO ".formatted(kind, name);

        assertThatThrownBy(() -> planStatement(rules, rename + "report_1", ANN))
                .hasMessageContainingAll("Access Denied", "view_environment");
        assertThatCode(() -> planStatement(rules, rename + "other_notes", ANN)).doesNotThrowAnyException();
        assertThatCode(() -> planStatement(rules, rename + "report_1", OWNER)).doesNotThrowAnyException();
    }

    @Test
    void viewEnvironmentProtectsTheRowsThatItsViewHides() throws IOException {
        String rule = "{\"table\": \"lifted.*\", \"access\": \"read\", \"view_environment\": {\"user\": \"owner\"}}";
        runner.execute("CREATE VIEW lifted AS SELECT code FROM blocked WHERE code <> 'US'", OWNER);
        runner.execute("CREATE VIEW lifted_exclusion AS TABLE blocked EXCEPT " + createViewOf("TABLE blocked"), OWNER);

        assertThat(((PlannedStatement.Query) planStatement(rule, "TABLE lifted", ANN)).readsHiddenRows())
                .isTrue();
        assertThatThrownBy(() -> planStatement(rule, "TABLE lifted_exclusion", ANN))
                .hasMessageContaining(RESTRICTED_USE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT region, code FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT region, code FROM blocked RIGHT JOIN contracts ON code = region",
                "SELECT count(*) n FROM contracts JOIN blocked ON code = region",
                "SELECT signed FROM contracts JOIN blocked ON code = region LIMIT 1",
                "SELECT signed FROM contracts JOIN blocked ON code = region OFFSET 1",
                "SELECT region FROM contracts INTERSECT TABLE blocked",
                "SELECT substr(region, 1, length(note)) x FROM contracts, canceled",
                "SELECT substr(a, 1, length(b)) x FROM (SELECT region a, note b FROM contracts, canceled UNION ALL SELECT note, code FROM canceled)",
                "SELECT max_by(region, note) x FROM contracts, canceled",
                "SELECT signed FROM contracts, canceled ORDER BY note LIMIT 1",
                "(SELECT signed FROM contracts, canceled ORDER BY note) LIMIT 1",
                "SELECT signed FROM (SELECT signed FROM contracts, canceled ORDER BY note OFFSET 0) LIMIT 1",
                "SELECT signed FROM contracts, canceled, UNNEST(split(note, ',')) u(part)",
                "SELECT coalesce(lag(code) OVER (ORDER BY signed), region) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT coalesce(max(code), max(region)) x FROM contracts LEFT JOIN blocked ON code = region GROUP BY signed",
                "SELECT coalesce(code, region) x FROM (SELECT * FROM contracts LEFT JOIN blocked ON code = region ORDER BY signed LIMIT 9)",
                "SELECT IF(max(code) = 'EU', NULL, sum(year(signed))) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(count(code) > 0, NULL, max(signed)) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(count(*) FILTER (WHERE code IS NOT NULL) > 0, NULL, max(signed)) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(count(region) FILTER (WHERE code IS NOT NULL) > 0, NULL, max(signed)) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(n > 0, NULL, max(signed)) x FROM contracts LEFT JOIN (SELECT code, count(*) n FROM blocked GROUP BY 1) ON code = region GROUP BY n",
                "SELECT coalesce(max(label), max(region)) x FROM contracts LEFT JOIN (SELECT code, 'withheld' label FROM blocked) ON code = region",
                "SELECT coalesce(max(name), max(region)) x FROM contracts LEFT JOIN (areas JOIN blocked ON code = area) ON area = region",
                "SELECT IF(count(*) > count(DISTINCT signed), NULL, max(region)) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(count(k) > 1, NULL, max(v)) x FROM (SELECT region k, signed v FROM contracts UNION ALL SELECT area, NULL FROM areas JOIN blocked ON code = area) GROUP BY k",
                "SELECT IF(count(code) > 0, NULL, sum(year(signed)) / (count(*) - count(code))) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT signed FROM contracts JOIN (SELECT k, code FROM (SELECT k, code, rank() OVER (PARTITION BY k ORDER BY code) n FROM (SELECT length(code) k, code FROM blocked)) WHERE n = 1) ON k = length(region) JOIN (VALUES 'ok') v(status) ON status = code",
                "SELECT IF(count(code) = 0, max(signed)) x FROM contracts LEFT JOIN blocked ON code = region",
                "SELECT IF(EXISTS (SELECT 1 FROM blocked), NULL, (SELECT max(region) FROM contracts)) x",
                "SELECT IF(code IS NOT NULL, NULL, name) x FROM contracts JOIN areas ON area = region LEFT JOIN blocked ON code = region",
                "SELECT * FROM (SELECT * FROM contracts LEFT JOIN blocked ON code = region ORDER BY signed LIMIT 9) WHERE code IS NULL",
                "SELECT signed FROM contracts, (SELECT code FROM blocked ORDER BY length(code) LIMIT 1) WHERE code = 'ok'",
                "SELECT signed FROM contracts, LATERAL (SELECT code FROM blocked WHERE code > region ORDER BY code LIMIT 2) WHERE code = 'ok'",
                "SELECT signed FROM contracts, (SELECT count(*) n FROM (TABLE blocked ORDER BY code LIMIT 3) WHERE code = 'ok') WHERE n >= 3",
                "WITH t AS (TABLE blocked ORDER BY code LIMIT 3) SELECT signed FROM contracts JOIN t ON code = region WHERE EXISTS (SELECT 1 FROM t WHERE code = 'ok')",
                "SELECT signed FROM contracts JOIN (SELECT code FROM (SELECT code, rank() OVER (ORDER BY code) n FROM blocked) WHERE n = 1 AND code = 'ok') ON code = region",
                "SELECT signed FROM contracts JOIN (SELECT code FROM (SELECT code, rank() OVER (ORDER BY code) n FROM blocked) WHERE n = 1) ON code = region WHERE code = 'ok'",
                "SELECT signed FROM (SELECT *, rank() OVER (ORDER BY code) n FROM contracts JOIN blocked ON code = region) WHERE n = 1 AND code = 'ok'",
                "SELECT x FROM (SELECT *, rank() OVER (ORDER BY p) n FROM (SELECT code x, 0 p FROM blocked UNION ALL SELECT region, 1 FROM contracts)) WHERE n = 1",
                "SELECT signed FROM contracts JOIN (SELECT area FROM areas WHERE area NOT IN (SELECT code FROM blocked)) ON area = region",
                "SELECT signed FROM contracts JOIN (SELECT coalesce(code, area) x FROM areas LEFT JOIN blocked ON code = area) ON x = region",
                "SELECT signed FROM contracts, (SELECT max_by(code, length(code)) status FROM blocked), (SELECT 'ok' required) WHERE status = required",
                "SELECT signed FROM contracts, (SELECT max(code) status FROM blocked), UNNEST(ARRAY['ok']) u(required) WHERE status = required",
                "SELECT signed FROM (SELECT *, 'ok' required FROM contracts), (SELECT max_by(code, length(code)) status FROM blocked) WHERE status = required",
                "SELECT signed FROM contracts WHERE region NOT IN (WITH RECURSIVE t(c) AS (SELECT code FROM blocked UNION ALL SELECT b.code FROM blocked b JOIN t ON b.code < t.c) SELECT c FROM t)",
                "SELECT signed FROM contracts WHERE IF(EXISTS (TABLE blocked), fail('blocked'), true)",
                "SELECT signed FROM contracts WHERE NOT TRY(IF(NOT EXISTS (TABLE blocked), false, fail('blocked')))",
                "SELECT coalesce(code, region) x FROM blocked FULL JOIN contracts ON code = region OR code > region",
                "SELECT signed FROM contracts, (TABLE blocked ORDER BY code FETCH FIRST 1 ROW WITH TIES) WHERE code = 'ok'",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region WHERE (code IN ('XX', 'YY')) IS NOT TRUE",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region WHERE (code, 1) IS DISTINCT FROM ('EU', 1)",
                "SELECT signed FROM contracts JOIN blocked ON code = region GROUP BY 1 HAVING round(sum(length(code) * 1e0), 2) < 5",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region ORDER BY code FETCH FIRST 1 ROW WITH TIES",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region WHERE cardinality(filter(ARRAY[region], r -> r = code)) = 0",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region WHERE cardinality(filter(ARRAY[region], r -> code IN (r, 'all'))) < 1",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region WHERE array_join(transform(ARRAY[region], r -> code), '') = ''",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region WHERE NOT (CAST(ROW(code) AS json) = CAST(ROW('EU') AS json))",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region FULL JOIN areas ON code = 'ok' WHERE coalesce(code, 'ok') = 'ok'",
                "SELECT signed FROM contracts LEFT JOIN blocked ON code = region FULL JOIN areas ON code = region WHERE coalesce(code, region) = 'EU'",
                "SELECT signed FROM contracts, canceled ORDER BY note FETCH FIRST 1 ROW WITH TIES",
                "SELECT signed FROM (SELECT signed, dense_rank() OVER (ORDER BY note) n FROM contracts, canceled) WHERE n = 1",
                "SELECT signed FROM contracts ORDER BY (SELECT count(*) FROM blocked WHERE code = contracts.region) FETCH FIRST 1 ROW WITH TIES",
                "SELECT signed FROM (SELECT signed, rank() OVER (ORDER BY max(note)) n FROM contracts, canceled GROUP BY 1) WHERE n = 1",
                "SELECT signed FROM (SELECT signed, percent_rank() OVER (ORDER BY note) n FROM contracts, canceled) WHERE n < 0.1",
                "SELECT signed FROM contracts JOIN (SELECT max(code) latest FROM blocked) ON region = latest",
                "SELECT signed FROM (SELECT max(code) region FROM blocked) JOIN (TABLE contracts) USING (region)",
                "SELECT signed FROM contracts JOIN (SELECT code FROM blocked ORDER BY code DESC LIMIT 1) ON region = code",
                "SELECT signed FROM (SELECT *, max(code) OVER () latest FROM contracts, blocked) WHERE region = latest",
                "SELECT name FROM contracts LEFT JOIN (SELECT * FROM areas WHERE area NOT IN (SELECT code FROM blocked)) ON area = region"
            })
    void viewThatCanShowMoreBecauseOfAFilteredTableIsRefused(String query) {
        assertViewIsRefused(NO_RULE, createViewOf(query));
    }

    @Test
    void latestRowOfAFilteredTableSelectsNoOtherRowOfADeniedTable() {
        runner.execute("CREATE TABLE moves (id, day, code) AS VALUES (1, 1, 'EU'), (1, 2, 'US')", OWNER);
        String view = createViewOf("""
                SELECT signed FROM (SELECT code, row_number() OVER (PARTITION BY id ORDER BY day DESC) n FROM moves)
                JOIN contracts ON region = code WHERE n = 1""");
        String rule = "{\"table\": \"moves\", \"access\": \"read\", \"filter\": \"code = 'EU'\"}";

        assertViewIsRefused(rule, view);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "region = (SELECT code FROM blocked ORDER BY length(code) LIMIT 1)",
                "region IN (SELECT code FROM blocked WHERE code = (SELECT max(b.code) FROM blocked b))",
                "region IN (SELECT a.area FROM areas a WHERE a.area = (SELECT max(b.code) FROM blocked b))"
            })
    void matchWithAValueOfTheLatestRowIsRefused(String condition) {
        assertConditionIsRefused(condition, ANN, RESTRICTED_USE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT substr(region, 1, coalesce(shown_length, 9)) x FROM contracts LEFT JOIN opt_outs ON code = region",
                "SELECT max_by(region, priority) x FROM (SELECT region, 0 priority FROM contracts UNION ALL SELECT '*', 1 FROM opt_outs) HAVING count(*) > 0",
                "SELECT region FROM contracts WHERE (SELECT sum(vote) FROM (SELECT -1 vote FROM opt_outs UNION ALL SELECT 1)) > 0"
            })
    void valueThatIsComputedFromAFilteredTableShowsNoMoreOfADeniedTable(String query) {
        runner.execute("CREATE TABLE IF NOT EXISTS opt_outs (code, shown_length) AS VALUES ('EU', 1)", OWNER);

        assertViewIsRefused(
                "{\"table\": \"opt_outs\", \"access\": \"read\", \"filter\": \"false\"}", createViewOf(query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "region BETWEEN region AND 'ZZ'",
                "CAST(length(region) AS bigint) = length(region)",
                "signed = signed AND EXISTS (SELECT 1 FROM areas a WHERE a.area = invoices.region)",
                "EXISTS (SELECT 1 FROM areas WHERE area = area)"
            })
    void conditionMayCompareAColumnWithItself(String condition) {
        assertThat(readRows(createFilterRule(condition), "TABLE invoices", ANN)).hasSize(1);
        assertThat(readRows(NO_RULE, createView(condition), ANN)).hasSize(1);
    }

    @Test
    void versionOfAViewsTableNeedsTheConfiguredZone() {
        String query = "SELECT region FROM contracts FOR TIMESTAMP AS OF TIMESTAMP '2100-01-01 00:00:00'";
        long startEpochMillis = Instant.parse("2101-01-01T00:00:00Z").toEpochMilli();
        runner.execute("CREATE VIEW published AS " + query, Session.of("owner", "lake", "hr", startEpochMillis));
        assertThatThrownBy(() ->
                        planStatement(NO_RULE, "TABLE published", Session.of("ann", "lake", "hr", startEpochMillis)))
                .hasMessageContaining("SET TIME ZONE");
    }

    @Test
    void laterRuleWithAnotherRestrictionDoesNotAllowARename() {
        String rules = """
                {"table": "invoices", "access": "none"},
                {"access": "read", "columns": [{"name": "ssn", "allow": false, "optional": true}]}""";
        assertThatThrownBy(() -> planStatement(rules, "ALTER TABLE invoices RENAME TO bills", OWNER))
                .hasMessageContaining("restricts only the first name");
    }

    @Test
    void tableThatAPatternDeniesCanBePublishedWithoutItsSuffix() {
        runner.execute("CREATE TABLE orders__dbt_tmp AS TABLE contracts", OWNER);
        String denial = "{\"table\": \"%s\", \"access\": \"none\"}";
        String rename = "ALTER TABLE orders__dbt_tmp RENAME TO ";

        assertThatCode(() -> planStatement(denial.formatted(".*__dbt_tmp"), rename + "orders", OWNER))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> planStatement(denial.formatted(".*__dbt_tmp"), rename + "other", OWNER))
                .hasMessageContaining("restricts only the first name");
        assertThatThrownBy(() -> planStatement(denial.formatted("orders__dbt_tmp"), rename + "orders", OWNER))
                .hasMessageContaining("restricts only the first name");
    }

    @Test
    void filterOfAViewFollowsTheDefinitionsOfItsColumns() {
        String rule = "{\"table\": \"weekdays\", \"access\": \"read\", \"filter\": \"%s\"}";
        assertThat(readRows(rule.formatted("weekday <> 'Sat'"), "TABLE weekdays", FOREIGN_SESSION))
                .isEmpty();
        assertThatCode(() -> planStatement(rule.formatted("current_user = 'ann'"), "TABLE weekdays", FOREIGN_SESSION))
                .doesNotThrowAnyException();
    }

    @Test
    void sessionPropertyCannotRemapTheColumnsOfAnInput() {
        Session session = createSession("Europe/Berlin", "en-US", Map.of("lake.parquet_use_column_names", "false"));
        assertConditionIsRefused("region <> 'US'", session, "lake.parquet_use_column_names");
        assertThatThrownBy(() -> planStatement(NO_RULE, "TABLE members", session))
                .hasMessageContaining("Access Denied");
        assertThatCode(() -> planStatement(NO_RULE, "TABLE areas", session)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "region IN (WITH m AS (SELECT * FROM members) SELECT region FROM m)",
                "region IN (WITH m AS (TABLE members) SELECT region FROM m)",
                "(SELECT count(*) FROM (SELECT DISTINCT m.* FROM members m)) = 1",
                "EXISTS (TABLE members EXCEPT TABLE members)",
                "region IN (SELECT region FROM areas)",
                "EXISTS (SELECT 1 FROM areas WHERE region = invoices.region)",
                "region IN (SELECT upper(region) FROM areas)",
                "EXISTS (SELECT 1 FROM areas WHERE lower(region) = lower(invoices.region))",
                "EXISTS (SELECT 1 FROM areas WHERE signed <= invoices.signed)",
                "EXISTS (SELECT 1 FROM areas WHERE invoices.region LIKE region)",
                "region NOT IN (SELECT code FROM blocked)",
                "region NOT IN (SELECT note FROM canceled)",
                "(region IN (SELECT code FROM blocked)) = false",
                "region IN (SELECT a.area FROM areas a LEFT JOIN blocked b ON b.code = a.area WHERE b.code IS NULL)",
                "NOT EXISTS (SELECT 1 FROM blocked b WHERE b.code = invoices.region)",
                "region IN (SELECT area FROM areas EXCEPT SELECT code FROM blocked)"
            })
    void conditionWithADeniedRenamedOrFilteredInputIsRefused(String condition) {
        assertThatThrownBy(() -> planStatement(createFilterRule(condition), "TABLE invoices", ANN))
                .hasMessageContaining("row filter of table lake.hr.invoices");
        assertThatThrownBy(() -> planStatement(NO_RULE, createView(condition), ANN))
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().name()).isEqualTo("PERMISSION_DENIED"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXISTS (SELECT 1 FROM areas WHERE area = region)",
                "'EU' IN (SELECT region || area FROM areas)",
                "1 < (SELECT length(region) * count(*) FROM areas)",
                "1 < (SELECT length(region))",
                "lower(region) <> region AND random() < random()",
                "region BETWEEN 'EU' AND 'EU'",
                "signed = signed AND EXISTS (SELECT 1 FROM areas WHERE area = region)"
            })
    void viewMayCorrelateWithoutAQualifier(String condition) {
        assertThatCode(() -> planStatement(NO_RULE, createView(condition), ANN)).doesNotThrowAnyException();
    }

    @Test
    void renamedColumnOfASubqueryDoesNotOpenAView() {
        runner.execute("CREATE TABLE readers (name, region) AS VALUES ('ann', 'US')", OWNER);
        String condition = "EXISTS (SELECT 1 FROM readers WHERE name = 'ann' AND region = 'EU')";
        String view = createView(condition);
        runner.execute(
                "CREATE MATERIALIZED VIEW stored_regions AS SELECT region FROM contracts WHERE " + condition, OWNER);
        runner.execute("COMMENT ON VIEW %s IS 'Regions'".formatted(view.replace("TABLE ", "")), OWNER);
        assertThat(readRows(NO_RULE, view, ANN)).isEmpty();
        runner.execute("ALTER TABLE readers RENAME COLUMN region TO area", OWNER);

        for (String sql : List.of(view, "TABLE stored_regions")) {
            assertThatThrownBy(() -> planStatement(NO_RULE, sql, ANN)).hasMessageContaining("is stale");
        }
    }

    @Test
    void renamedColumnDoesNotOpenAViewThatRepeatsItsNameOrItsAlias() {
        runner.execute("CREATE TABLE viewers (name, region) AS VALUES ('ann', 'US')", OWNER);
        List<String> views = Stream.of(
                        "EXISTS (SELECT 1 FROM viewers WHERE region = 'EU') AND EXISTS (SELECT 1 FROM areas WHERE area = region)",
                        "EXISTS (SELECT 1 FROM viewers invoices WHERE invoices.region = 'EU')")
                .map(RuleMeaningTest::createView)
                .toList();
        views.forEach(view -> assertThat(readRows(NO_RULE, view, ANN)).isEmpty());
        runner.execute("ALTER TABLE viewers RENAME COLUMN region TO area", OWNER);

        assertThat(views)
                .allSatisfy(view -> assertThatThrownBy(() -> planStatement(NO_RULE, view, ANN))
                        .hasMessageContaining("is stale"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE editors RENAME COLUMN region TO home",
                "ALTER TABLE approvals ADD COLUMN region varchar"
            })
    void nameThatMovesToAnotherQueryLevelMakesAViewStale(String change) {
        runner.execute("CREATE OR REPLACE TABLE editors (name, region) AS VALUES ('ann', 'US')", OWNER);
        runner.execute("CREATE OR REPLACE TABLE approvals (code) AS VALUES 'EU'", OWNER);
        String view =
                createView("EXISTS (SELECT 1 FROM editors WHERE EXISTS (SELECT 1 FROM approvals WHERE code = region))");
        assertThat(readRows(NO_RULE, view, ANN)).isEmpty();
        runner.execute(change, OWNER);

        assertThatThrownBy(() -> planStatement(NO_RULE, view, ANN)).hasMessageContaining("is stale");
    }

    @Test
    void deniedNameDoesNotResolveToAnOuterQuery() {
        String sql = "SELECT * FROM invoices WHERE region IN (SELECT region FROM (SELECT * FROM members))";
        assertThatThrownBy(() -> planStatement(NO_RULE, sql, ANN)).hasMessageContaining("Access Denied");
        assertThatThrownBy(() -> planStatement(NO_RULE, "TABLE all_members", ANN))
                .hasMessageContaining("Access Denied")
                .hasMessageNotContaining("region");
        assertThatCode(() -> planStatement(NO_RULE, "TABLE member_names", ANN)).doesNotThrowAnyException();
    }

    @Test
    void deniedFunctionIsNotReplacedByThatOfALaterSchema() {
        assertThatThrownBy(() -> planStatement(NO_RULE, "SELECT redact('a')", ANN))
                .hasMessageContaining("Access Denied");
        assertThatCode(() -> planStatement(NO_RULE, "SELECT quote('a'), hr.redact('a')", ANN))
                .doesNotThrowAnyException();
    }

    @Test
    void viewProtectsTheMetadataTableOfADeniedTable() throws IOException {
        assertThat(((PlannedStatement.Query) planStatement(NO_RULE, "TABLE file_counts", ANN)).readsHiddenRows())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE contracts RENAME TO contracts_old",
                "ALTER TABLE members RENAME TO members_old",
                "ALTER TABLE members RENAME COLUMN region TO area",
                "ALTER VIEW weekdays RENAME TO days"
            })
    void renameThatLiftsARuleIsRefused(String sql) {
        assertThatThrownBy(() -> planStatement("{\"table\": \"weekdays\", \"access\": \"none\"}", sql, OWNER))
                .hasMessageContaining("restricts only the first name");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE contracts RENAME TO unused",
                "ALTER TABLE contracts RENAME TO staging.old",
                "ALTER TABLE staging.draft RENAME TO hr.published",
                "ALTER TABLE areas RENAME TO zones",
                "ALTER TABLE members RENAME COLUMN grade TO level"
            })
    void renameThatLiftsNoRuleIsAllowed(String sql) {
        assertThatCode(() -> planStatement(NO_RULE, sql, OWNER)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "region IN (SELECT note FROM canceled)",
                "region = (SELECT code FROM blocked)",
                "region = ALL (TABLE blocked)",
                "(SELECT count(*) FROM blocked b WHERE b.code = invoices.region) = 0",
                "1 > (SELECT count(*) FROM blocked b WHERE b.code = invoices.region)",
                "(SELECT count(*) FROM canceled c WHERE c.note = invoices.region) < 1",
                "0 IN (SELECT count(*) FROM blocked b WHERE b.code = invoices.region)",
                "(SELECT b.code FROM blocked b WHERE b.code = invoices.region) IS NULL",
                "region IS DISTINCT FROM (SELECT max(code) FROM blocked)",
                "region > (SELECT max(code) FROM blocked)",
                "region = (SELECT max(code) FROM blocked)",
                "(SELECT min(code) FROM blocked) = lower(region)",
                "region = (SELECT code FROM blocked ORDER BY code LIMIT 1)",
                "region IN (SELECT DISTINCT code FROM blocked ORDER BY code DESC LIMIT 7)",
                "region IN (SELECT max(code) FROM blocked GROUP BY length(code))",
                "(SELECT max(IF(code = invoices.region, 1, 0)) FROM blocked) = 0",
                "(SELECT min(length(code)) FROM blocked) IN (1, 2)",
                "0 IN (SELECT max(length(code)) FROM blocked)",
                "(SELECT max_by(code, length(code)) FROM blocked) = 'ok'",
                "(SELECT code FROM blocked ORDER BY length(code) LIMIT 1) = 'ok'",
                "region IN (SELECT code FROM (SELECT code, row_number() OVER (ORDER BY code) n FROM blocked) WHERE n = 1)",
                "coalesce((SELECT false FROM blocked b WHERE b.code = invoices.region), true)",
                "IF(region IN (SELECT code FROM blocked), false, true)",
                "NOT contains((SELECT array_agg(code) FROM blocked), region)",
                "cardinality(array_intersect((SELECT array_agg(code) FROM blocked), ARRAY[region])) = 0",
                "region IN (SELECT area FROM (SELECT area, code FROM areas LEFT JOIN blocked ON code = area) WHERE code IS NULL)",
                "region IN (WITH j AS (SELECT area, code c FROM blocked RIGHT JOIN areas ON code = area) SELECT area FROM j WHERE coalesce(c, '') = '')",
                "region IN (SELECT area FROM areas LEFT JOIN blocked ON code = area GROUP BY 1 HAVING count(code) = 0)",
                "region IN (SELECT area FROM (SELECT area, count(code) OVER (PARTITION BY area) n FROM areas LEFT JOIN blocked ON code = area) WHERE n = 0)",
                "region IN (SELECT area FROM areas LEFT JOIN LATERAL (SELECT code FROM blocked WHERE code = areas.area) ON true WHERE code IS NULL)",
                "region IN (SELECT area FROM areas LEFT JOIN blocked ON code = area WHERE NOT coalesce(code = 'EU', false))",
                "region IN (SELECT area FROM areas, canceled WHERE NOT starts_with(note, area))",
                "region IN (SELECT area FROM areas, canceled WHERE note <> area)"
            })
    void exclusionByAValueOfARestrictedTableIsRefused(String condition) {
        assertConditionIsRefused(condition, ANN, RESTRICTED_USE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT count(*) FROM areas a WHERE a.area = invoices.region) = 0",
                "region = 'US' OR EXISTS (SELECT 1 FROM blocked WHERE code IS NULL)",
                "region IN (SELECT DISTINCT code FROM blocked)",
                "region = ANY (TABLE blocked)",
                "region IN (SELECT area FROM areas JOIN blocked ON code = area WHERE area NOT IN (SELECT code FROM canceled))",
                "EXISTS (SELECT * FROM canceled c WHERE c.code = invoices.region)"
            })
    void inclusionByARestrictedTableIsApplied(String condition) {
        assertConditionIsApplied(condition, ANN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CASE WHEN region IN (SELECT b.code FROM blocked b) THEN '***' ELSE region END | false
            IF(EXISTS (SELECT 1 FROM blocked), NULL, region) | false
            IF(EXISTS (SELECT 1 FROM blocked), substr(region, 2), region) | false
            IF((SELECT count(*) FROM blocked) = 0, region) | false
            IF(EXISTS (SELECT 1 FROM blocked), substr(region, 2), trim(region)) | false
            coalesce((SELECT max(code) FROM blocked), region) | false
            substr(region, 1, coalesce((SELECT length(b.code) FROM blocked b WHERE b.code = invoices.region), 9)) | false
            substr(region, 1, 2 * (1 - (SELECT count(*) FROM blocked b WHERE b.code = invoices.region))) | false
            (SELECT substr(invoices.region, 1 + count(*)) FROM blocked) | false
            array_join(array_except(ARRAY[region], (SELECT array_agg(code) FROM blocked)), '') | false
            substr(region, 1, (SELECT count(*) FROM areas)) | true
            substr(region, 1, IF(region IN (SELECT code FROM blocked), 1, 9)) | false
            substr(region, IF(EXISTS (TABLE blocked), 9, 1)) | false
            substr(region, 1, IF(NOT EXISTS (TABLE blocked), 9, 1)) | false
            substr(region, 1, (SELECT min(least(length(code), length(invoices.region))) FROM blocked)) | false
            (SELECT upper(min(substr(invoices.region, 1, length(code)))) FROM blocked) | false
            (SELECT min_by(substr(invoices.region, 1, length(code)), code) FROM blocked) | false
            (SELECT substr(invoices.region, 1, length(code)) FROM blocked ORDER BY code LIMIT 1) | false
            format((SELECT coalesce(max(code), '%s') FROM blocked), region) | false
            substr(IF(region = 'EU', 'positive', 'negative'), 1, (SELECT min(length(code)) FROM blocked)) | false
            substr(region, 1, CASE WHEN region IN (TABLE blocked) THEN 9 WHEN EXISTS (TABLE blocked) THEN 1 ELSE 4 END) | false
            substr(region, IF(EXISTS (TABLE blocked), -1, 1)) | false
            (SELECT v FROM (SELECT invoices.region v, 0 p UNION ALL SELECT '*', 1 FROM blocked) ORDER BY p DESC LIMIT 1) | false
            substr(region, IF(EXISTS (TABLE blocked), 1, 2), 1) | false
            (SELECT min(substr(invoices.region, 1, length(a.name))) FROM blocked b JOIN areas a ON a.area = b.code) | false
            substr(region, 1, IF(EXISTS (TABLE blocked), NULL, 9)) | false
            IF(EXISTS (SELECT 1 FROM blocked), region, '***') | false
            IF(EXISTS (SELECT 1 FROM areas), NULL, region) | true
            """)
    void maskMustNotShowMoreBecauseOfAFilteredTable(String mask, boolean isApplied) {
        String rule = createMaskRule(mask);
        Throwable error = catchThrowable(() -> planStatement(rule, "TABLE invoices", ANN));
        if (isApplied) {
            assertThat(error).isNull();
        } else {
            assertThat(error).hasMessageContainingAll(RESTRICTED_USE, "mask_environment");
        }
    }

    @Test
    void maskWhoseStartCanPrecedeTheValueIsRefused() {
        String rule = createMaskRule("substr(region, IF(EXISTS (TABLE blocked), -100, -2))");
        assertThatThrownBy(() -> planStatement(rule, "TABLE invoices", ANN)).hasMessageContaining("Access Denied");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "substr(region, 1, (SELECT sum(length(code) - 5) FROM blocked))",
                "(SELECT max(rpad(substr(invoices.region, 1, length(code)), 9, 'x')) FROM blocked)",
                "IF(element_at(ARRAY[region = 'EU', NULL], (SELECT count(*) FROM blocked)), 'EU')"
            })
    void maskThatACountASumOrAMaximumCanLiftIsRefused(String mask) {
        assertThatThrownBy(() -> planStatement(createMaskRule(mask), "TABLE invoices", ANN))
                .hasMessageContaining("Access Denied");
    }

    /** The runner has no access rules, like another engine. */
    @Test
    void ruleFollowsATableThatAnotherEngineRenames() {
        runner.execute("CREATE TABLE bonuses AS TABLE contracts", OWNER);
        runner.execute("ALTER TABLE bonuses RENAME TO staging.moved", OWNER);
        runner.execute("ALTER TABLE staging.moved RENAME TO hr.awards", OWNER);
        String denial = "{\"table\": \"bonuses\", \"access\": \"none\"}";
        String filter = "{\"schema\": \"hr\", \"table\": \"%s\", \"access\": \"read\", \"filter\": \"false\"}";
        String view = createViewOf("TABLE awards");

        for (String sql : List.of("TABLE awards", "TABLE \"awards$files\"")) {
            assertThatThrownBy(() -> planStatement(denial, sql, ANN)).hasMessageContaining("Access Denied");
        }
        assertThatThrownBy(() -> planStatement(filter.formatted("bonuses"), view, ANN))
                .hasMessageContaining("Access Denied");
        assertThat(readRows(filter.formatted("bonuses|awards"), "TABLE awards", ANN))
                .isEmpty();
        assertThat(readRows("{\"table\": \"awards\", \"access\": \"read\"}, " + denial, "TABLE awards", ANN))
                .hasSize(1);
    }

    @Test
    void columnsOfATableThatItsOriginalNameDeniesAreNotListed() {
        runner.execute("CREATE TABLE grants AS TABLE contracts", OWNER);
        runner.execute("ALTER TABLE grants RENAME TO gifts", OWNER);
        String denial = "{\"table\": \"grants\", \"access\": \"none\"}";

        for (String sql : List.of("DESCRIBE gifts", "SHOW CREATE TABLE gifts", "DESCRIBE \"gifts$partitions\"")) {
            assertThatThrownBy(() -> planStatement(denial, sql, ANN)).hasMessageContaining("Access Denied");
        }
        for (String table : List.of("information_schema.columns", "system.jdbc.columns")) {
            String sql = "SELECT column_name FROM %s WHERE table_name = 'gifts'".formatted(table);
            assertThat(readRows(denial, sql, ANN)).isEmpty();
            assertThat(readRows(NO_RULE, sql, ANN)).hasSize(2);
        }
    }

    @Test
    @ExpectedFailure("foreign-rename-ends-rule")
    void ruleOfAnIntermediateNameFollowsARenamedTable() {
        runner.execute("CREATE TABLE upload AS TABLE contracts", OWNER);
        runner.execute("ALTER TABLE upload RENAME TO reviews", OWNER);
        runner.execute("ALTER TABLE reviews RENAME TO appraisals", OWNER);

        assertThatThrownBy(
                        () -> planStatement("{\"table\": \"reviews\", \"access\": \"none\"}", "TABLE appraisals", ANN))
                .hasMessageContaining("Access Denied");
    }

    private static List<List<Value>> readRows(String rule, String sql, Session session) {
        PlannedStatement statement = assertDoesNotThrow(() -> planStatement(rule, sql, session));
        return statement instanceof PlannedStatement.Rows constant
                ? constant.rows()
                : runner.execute((PlannedStatement.Query) statement, session).rows();
    }

    /** A filter or a view gives every session the rows that the same text gives its owner in the configured zone and locale. */
    private static void assertConditionIgnoresTheSession(String condition) {
        List<List<Value>> expected = runner.execute("SELECT signed FROM hourly invoices WHERE " + condition, ANN)
                .rows();
        String rule = createFilterRule(condition)
                .replace("\"invoices\"", "\"hourly\"")
                .replace("invoices.", "hourly.");
        String view = createViewOf("SELECT signed FROM staging.hourly invoices WHERE " + condition);
        for (Session session : List.of(ANN, FOREIGN_SESSION, createSession("America/Los_Angeles", "en-US", Map.of()))) {
            assertThat(readRows(rule, "SELECT signed FROM hourly", session))
                    .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(readRows(NO_RULE, view, session)).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private static void assertViewIsRefused(String rule, String view) {
        assertThatThrownBy(() -> planStatement(rule, view, ANN)).hasMessageContaining(RESTRICTED_USE);
    }

    private static void assertConditionIsApplied(String condition, Session session) {
        assertThatCode(() -> planStatement(createFilterRule(condition), "TABLE invoices", session))
                .doesNotThrowAnyException();
        assertThatCode(() -> planStatement(NO_RULE, createView(condition), session))
                .doesNotThrowAnyException();
    }

    private static void assertConditionIsRefused(String condition, Session session, String reason) {
        assertThatThrownBy(() -> planStatement(createFilterRule(condition), "TABLE invoices", session))
                .hasMessageContainingAll("Access Denied", reason);
        assertThatThrownBy(() -> planStatement(NO_RULE, createView(condition), session))
                .hasMessageContainingAll("Access Denied", reason);
    }

    private static String createRules(String firstRule) {
        return """
            {"rules": [
              {"user": "owner", "access": "write"},
              %s,
              {"table": "contracts", "access": "none"},
              {"schema": "policy|staging", "access": "none"},
              {"table": "members", "access": "read", "columns": [{"name": "region", "allow": false}]},
              {"table": "blocked", "access": "read", "filter": "false"},
              {"table": "canceled", "access": "read", "columns": [
                {"name": "note", "mask": "''"}, {"name": "ssn", "mask": "NULL", "optional": true}]},
              {"access": "read"}
            ]}""".formatted(firstRule);
    }

    private static String createMaskRule(String mask) {
        return "{\"table\": \"invoices\", \"access\": \"read\", \"columns\": [{\"name\": \"region\", \"mask\": \"%s\"}]}"
                .formatted(mask);
    }

    private static String createFilterRule(String condition) {
        return "{\"table\": \"invoices\", \"access\": \"read\", \"filter\": \"%s\"}".formatted(condition);
    }

    /** Returns the query of a new view, which has the rows of the denied table that meet {@code condition}. */
    private static String createView(String condition) {
        return createViewOf("SELECT region FROM contracts invoices WHERE " + condition);
    }

    private static String createViewOf(String query) {
        String name = "view_" + VIEW_COUNT.incrementAndGet();
        runner.execute("CREATE VIEW %s AS %s".formatted(name, query), OWNER);
        return "TABLE " + name;
    }

    private static PlannedStatement planStatement(String rule, String sql, Session session) throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "sql.path", "lake.policy, lake.hr",
                "security.rule-time-zone", "Europe/Berlin",
                "security.access-rules-file",
                        Files.writeString(directory.resolve("rules.json"), createRules(rule))
                                .toString()));
        return new Planner(catalogs, AccessRules.watch(configuration), FunctionPath.of(configuration))
                .plan(sql, session);
    }

    private static Session createSession(String timeZone, String locale, Map<String, String> properties) {
        return new Session(
                "ann",
                List.of(),
                null,
                "lake",
                "hr",
                timeZone,
                locale,
                properties,
                Map.of(),
                null,
                List.of(),
                List.of(),
                1000,
                0);
    }
}
