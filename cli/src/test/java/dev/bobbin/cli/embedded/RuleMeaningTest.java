package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the restricted user's session, nor another rule, nor a rename changes which rows a row filter or a view of a denied table hides. */
class RuleMeaningTest {
    private static final String NO_RULE = "{\"table\": \"unused\", \"access\": \"none\"}";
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
                        "CREATE TABLE members (name, region, grade) AS VALUES ('ann', 'US', 1)",
                        "CREATE TABLE areas (name, area) AS VALUES ('ann', 'EU')",
                        "CREATE TABLE canceled (code, note) AS VALUES ('US', 'EU')",
                        "CREATE TABLE blocked (code) AS VALUES 'EU'",
                        "CREATE VIEW file_counts AS SELECT record_count FROM \"contracts$files\"",
                        "CREATE VIEW all_members AS SELECT * FROM members",
                        "CREATE VIEW member_names AS WITH m AS (SELECT * FROM members) SELECT name FROM m",
                        "CREATE VIEW weekdays AS SELECT format_datetime(signed, 'EEE') weekday, current_date today FROM contracts",
                        "CREATE FUNCTION policy.redact(x varchar) RETURNS varchar RETURN '***'",
                        "CREATE FUNCTION hr.redact(x varchar) RETURNS varchar RETURN x",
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
                "EXISTS (SELECT 1 FROM (SELECT now() t) WHERE hour(t) > 8)"
            })
    void conditionInTheSessionsZoneNeedsTheConfiguredZone(String condition) {
        assertConditionIsApplied(condition, ANN);
        assertConditionIsRefused(condition, createSession("UTC", "en-US", Map.of()), "SET TIME ZONE 'Europe/Berlin'");
    }

    @Test
    void conditionWithLocalizedTextNeedsTheDefaultLocale() {
        String condition = "format_datetime(signed, 'EEE') <> 'Sat'";
        assertConditionIsApplied(condition, ANN);
        assertConditionIsRefused(condition, createSession("Europe/Berlin", "de-DE", Map.of()), "locale");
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
                "SELECT IF(date(signed) < current_date, 'past', 'future') x FROM contracts",
                "SELECT region, code FROM contracts LEFT JOIN blocked ON code = region"
            })
    void viewFormatsItsColumnsForTheSession(String query) {
        assertThatCode(() -> planStatement(NO_RULE, createViewOf(query), FOREIGN_SESSION))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT IF(date(signed) < current_date, region) x FROM contracts",
                "SELECT CASE format_datetime(signed, 'EEE') WHEN 'Sat' THEN NULL ELSE region END x FROM contracts",
                "SELECT region FROM (SELECT region, format_datetime(signed, 'EEE') d FROM contracts) WHERE d <> 'Sat'",
                "SELECT (SELECT max(region) FROM contracts WHERE format_datetime(signed, 'EEE') <> 'Sat') x",
                "SELECT IF(region NOT IN (SELECT code FROM blocked), signed) x FROM contracts",
                "SELECT (SELECT max(area) FROM areas WHERE region = c.region) x FROM contracts c"
            })
    void conditionInTheSelectListOfAViewIsChecked(String query) {
        assertThatThrownBy(() -> planStatement(NO_RULE, createViewOf(query), FOREIGN_SESSION))
                .hasMessageContaining("cannot be applied");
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
    void filterOfAViewFollowsTheDefinitionsOfItsColumns() {
        String rule = "{\"table\": \"weekdays\", \"access\": \"read\", \"filter\": \"%s\"}";
        assertThatThrownBy(() -> planStatement(rule.formatted("weekday <> 'Sat'"), "TABLE weekdays", FOREIGN_SESSION))
                .hasMessageContaining("locale");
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

    @Test
    @ExpectedFailure("view-excludes-by-count")
    void viewThatExcludesByACountOfAFilteredTableIsRefused() {
        String query = createView("(SELECT count(*) FROM blocked b WHERE b.code = invoices.region) = 0");
        assertThatThrownBy(() -> planStatement(NO_RULE, query, ANN)).hasMessageContaining("Access Denied");
    }

    /** The runner has no access rules, like another engine. */
    @Test
    @ExpectedFailure("foreign-rename-ends-rule")
    void ruleFollowsATableThatAnotherEngineRenames() {
        runner.execute("CREATE TABLE bonuses AS TABLE contracts", OWNER);
        runner.execute("ALTER TABLE bonuses RENAME TO awards", OWNER);
        assertThatThrownBy(() -> planStatement("{\"table\": \"bonuses\", \"access\": \"none\"}", "TABLE awards", ANN))
                .hasMessageContaining("Access Denied");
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
