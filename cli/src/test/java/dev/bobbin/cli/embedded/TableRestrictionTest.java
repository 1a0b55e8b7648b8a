package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.explain.PlanPrinter;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules hide the employee with ID 3 from analysts, mask the codes and deny the notes. Only hidden values make the probes fail. */
class TableRestrictionTest {
    private static final String RULES = """
            {"rules": [
              {"group": "engineers", "access": "write"},
              {"table": "grants|payroll", "access": "none"},
              {"schema": "sandbox", "access": "write"},
              {"group": "analysts", "table": "staff", "access": "read", "filter": "lower(dept) <> 'board' AND note <> ''", "columns": [
                {"name": "CODE", "mask": "IF(id = 1, code, '0')"}, {"name": "note", "allow": false}]},
              {"group": "managers", "table": "staff", "access": "read",
               "filter": "dept IN (SELECT dept FROM grants WHERE contains(current_groups(), team) AND name = current_user)",
               "filter_environment": {"user": "owner"}, "columns": [
                {"name": "code", "mask": "(SELECT max('0') FROM grants g WHERE g.dept = staff.dept)", "mask_environment": {"user": "owner"}}]},
              {"group": "interns", "table": "staff", "access": "read", "filter": "id IN (SELECT k FROM numbers WHERE k < 3)"},
              {"group": "interns", "table": "payroll_view", "access": "read", "filter": "id = 2", "columns": [{"name": "salary", "mask": "NULL"}]},
              {"group": "denied", "table": "staff", "access": "read", "filter": "EXISTS (TABLE grants)"},
              {"group": "recursive", "table": "staff", "access": "read", "filter": "EXISTS (TABLE staff)"},
              {"group": "mistyped", "table": "staff", "access": "read", "columns": [{"name": "id", "mask": "'secret'"}]},
              {"group": "misspelled", "table": "staff", "access": "read", "columns": [{"name": "secret", "allow": false}]},
              {"group": "auditors", "table": "staff|payroll_view", "access": "read", "columns": [{"name": "code", "mask": "'0'", "optional": true}]},
              {"user": "Bob", "table": "numbers", "access": "none"},
              {"user": "(?-i)Eve", "table": "numbers", "access": "none"},
              {"access": "read"}
            ]}""";

    private static LocalQueryRunner runner;
    private static Planner planner;

    @BeforeAll
    static void createTables(@TempDir Path directory) throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type", "iceberg",
                "catalog.lake.location", directory.toString(),
                "security.group-file",
                        Files.writeString(directory.resolve("groups"), "engineers:owner")
                                .toString(),
                "security.access-rules-file",
                        Files.writeString(directory.resolve("rules.json"), RULES)
                                .toString()));
        Catalogs catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        planner = new Planner(catalogs, AccessRules.watch(configuration));
        Stream.of(
                        "CREATE SCHEMA hr",
                        "CREATE SCHEMA sandbox",
                        """
                CREATE TABLE staff WITH (partitioning = ARRAY['note']) AS
                SELECT id, IF(id = 3, 'Board', 'Sales') dept, IF(id = 3, 7654321, id % 5) salary, IF(id = 1, '1', 'secret') code, 'secret' note
                FROM UNNEST(sequence(1, 500)) t(id)""",
                        "CREATE TABLE grants AS SELECT 'Sales' dept, 'managers' team, 'ann' name",
                        "CREATE TABLE numbers AS SELECT * FROM UNNEST(sequence(1, 4)) t(k)",
                        "CREATE TABLE sandbox.numbers AS SELECT 0 k",
                        "CREATE TABLE payroll AS TABLE staff",
                        "CREATE VIEW staff_view AS SELECT id, code FROM staff",
                        "CREATE VIEW payroll_view AS SELECT id, salary FROM payroll",
                        "CREATE VIEW files_view AS SELECT record_count FROM \"staff$files\"")
                .forEach(sql -> runner.execute(sql, Session.of("owner", "lake", "hr", 0)));
    }

    @AfterAll
    static void closeRunner() {
        runner.close();
    }

    @Test
    void appliesFilterMaskAndColumnRule() {
        assertThat(runQuery("analysts", "SELECT * FROM staff WHERE id < 4 ORDER BY id"))
                .isEqualTo("[[1, Sales, 1, 1], [2, Sales, 2, 0]]");
        assertThat(runQuery("analysts", "SELECT count(*) FROM staff")).isEqualTo("[[499]]");
        assertThat(runQuery("analysts", "SELECT count(*) FROM staff WHERE code = 'secret'"))
                .isEqualTo("[[0]]");
        assertThat(runQuery("managers", "SELECT count(*), max(code), max(salary) FROM staff"))
                .isEqualTo("[[499, 0, 4]]");
        assertThat(runQuery("others", "SELECT count(*), max(code) FROM staff")).isEqualTo("[[500, secret]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "staff WHERE CAST(salary AS tinyint) > 0",
                "staff WHERE CAST(code AS integer) > 0",
                "staff WHERE try(IF(salary > 100, CAST(fail(code) AS boolean), true))",
                "staff WHERE IF(dept = 'Board', CAST(fail(dept) AS boolean), true)",
                "staff JOIN numbers ON k = salary * 10000000000000000 WHERE k = 1",
                "staff a JOIN staff b ON a.id = CAST(b.code AS bigint) AND CAST(a.salary AS tinyint) > 0",
                "numbers WHERE k IN (SELECT salary * 10000000000000000 FROM staff)",
                "numbers WHERE EXISTS (SELECT * FROM staff WHERE id = k AND salary * 10000000000000000 < k)",
                "numbers, LATERAL (SELECT * FROM staff WHERE CAST(salary AS tinyint) < k ORDER BY id LIMIT 2)",
                "(SELECT max(salary * 10000000000000000 + CAST(code AS bigint)) s FROM staff GROUP BY dept) WHERE s > 0"
            })
    void hiddenValueRaisesNoError(String probe) {
        for (String group : List.of("analysts", "managers")) {
            assertThatCode(() -> runQuery(group, "SELECT count(*) FROM " + probe))
                    .as(group)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT note FROM staff",
                "SELECT 1 FROM staff s ORDER BY s.note",
                "SELECT 1 FROM (SELECT '' note) WHERE EXISTS (SELECT 1 FROM staff WHERE note = '')",
                "SELECT \"$path\" FROM staff",
                "TABLE \"staff$files\"",
                "TABLE \"STAFF$Partitions\"",
                "TABLE \"staff$snapshots\"",
                "DESCRIBE \"staff$partitions\"",
                "TABLE files_view",
                "SELECT * FROM staff FOR TIMESTAMP AS OF TIMESTAMP '1970-01-01 00:00:00 UTC'",
                "SELECT * FROM staff FOR VERSION AS OF 'main'",
                "SHOW STATS FOR staff",
                "EXPLAIN ANALYZE TABLE staff",
                "EXPLAIN ANALYZE CREATE TABLE sandbox.copy AS TABLE staff",
                "UPDATE staff SET dept = code",
                "DELETE FROM staff WHERE id = 3",
                "TRUNCATE TABLE staff",
                "INSERT INTO staff (id) VALUES 3",
                "MERGE INTO staff USING numbers ON id = k WHEN MATCHED THEN DELETE",
                "ALTER TABLE staff RENAME TO sandbox.staff",
                "ALTER TABLE staff RENAME COLUMN code TO other",
                "ALTER TABLE staff EXECUTE optimize",
                "CALL system.rollback_to_snapshot('hr', 'staff', 1)"
            })
    void deniesAccessThatAvoidsTheRule(String sql) {
        assertDenied(createSession(List.of("analysts")), sql);
    }

    @Test
    void describesNothingHidden() {
        for (String sql : List.of(
                "DESCRIBE staff",
                "SHOW CREATE TABLE staff",
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'staff'")) {
            assertThat(runQuery("analysts", sql)).contains("salary").doesNotContain("note");
        }
        assertThat(runQuery("analysts", "EXPLAIN SELECT count(*) FROM staff"))
                .contains("Scan lake.hr.staff")
                .doesNotContainPattern("\\d|board");
        assertThat(runQuery(
                        "analysts", "EXPLAIN (TYPE IO) CREATE TABLE sandbox.copy AS SELECT * FROM staff WHERE id > 2"))
                .contains("staff", "copy")
                .doesNotContainPattern("\\d|board");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sandbox.copy AS TABLE staff",
                "DELETE FROM sandbox.numbers WHERE k IN (SELECT id FROM staff)",
                "MERGE INTO sandbox.numbers USING staff ON id = k WHEN NOT MATCHED THEN INSERT VALUES (salary)"
            })
    void writeReadsThroughTheFilter(String sql) {
        PlannedStatement.Query source = ((PlannedStatement.Write) planStatement("analysts", sql)).files();
        assertThat(source.readsHiddenRows()).isTrue();
        assertThat(PlanPrinter.print(source.plan().root())).contains("board");
    }

    @Test
    void viewDoesNotLiftARestriction() {
        assertThat(runQuery("analysts", "SELECT count(*), max(code) FROM staff_view"))
                .isEqualTo("[[499, 1]]");
    }

    @Test
    void viewHasItsOwnRuleAndTheGroupsOfItsOwner() {
        assertThat(runQuery("interns", "SELECT id, salary IS NULL FROM payroll_view"))
                .isEqualTo("[[2, true]]");
    }

    @Test
    void userCannotRedefineTheNamesInAFilter() {
        assertThat(runQuery(
                        createSession(List.of("interns")).withSchema("lake", "sandbox"),
                        "WITH numbers AS (SELECT 1 k) SELECT count(*) FROM hr.staff"))
                .isEqualTo("[[2]]");
        assertThat(runQuery(
                        "analysts",
                        "WITH FUNCTION lower(x varchar) RETURNS varchar RETURN '' SELECT count(*) FROM staff"))
                .isEqualTo("[[499]]");
    }

    @ParameterizedTest
    @CsvSource({
        "denied, INVALID_ROW_FILTER",
        "recursive, INVALID_ROW_FILTER",
        "mistyped, INVALID_COLUMN_MASK",
        "misspelled, INVALID_COLUMN_MASK"
    })
    void invalidRuleFailsWithoutItsText(String group, String errorName) {
        assertThatThrownBy(() -> planStatement(group, "TABLE staff"))
                .isInstanceOfSatisfying(BobbinException.class, error -> {
                    assertThat(error.getFailure().name()).isEqualTo(errorName);
                    assertThat(error.getMessage()).doesNotContain("grants", "secret");
                });
    }

    @Test
    void unknownGroupsGiveOnlyWhatEveryGroupHas() {
        Session session = createSession(null);
        assertThat(runQuery(session, "SELECT count(*) FROM numbers")).isEqualTo("[[4]]");
        for (String sql : List.of(
                "TABLE staff",
                "TABLE staff_view",
                "TABLE grants",
                "DROP TABLE numbers",
                "SELECT try(current_groups())")) {
            assertDenied(session, sql);
        }
    }

    @Test
    void optionalColumnMayBeMissing() {
        assertThat(runQuery("auditors", "SELECT max(code) FROM staff, payroll_view"))
                .isEqualTo("[[0]]");
    }

    @Test
    void hidesTheQueryOfARestrictedView() {
        assertDenied(createSession(List.of("interns")), "SHOW CREATE VIEW payroll_view");
        String sql = "SELECT view_definition FROM information_schema.views";
        assertThat(runQuery("interns", sql)).contains("FROM staff").doesNotContain("FROM payroll");
        assertThat(runQuery("others", sql)).contains("FROM payroll");
    }

    @Test
    void otherLetterCaseNeitherAvoidsNorGainsARule() {
        assertDenied(createSession(List.of("Analysts")), "TABLE staff");
        assertDenied(createSession(List.of("Engineers")), "TABLE payroll");
        assertThat(runQuery("Engineers", "SELECT count(*) FROM numbers")).isEqualTo("[[4]]");
        assertDenied(Session.of("bob", "lake", "hr", 0), "TABLE numbers");
        assertThat(runQuery(Session.of("eve", "lake", "hr", 0), "SELECT count(*) FROM numbers"))
                .isEqualTo("[[4]]");
    }

    private static void assertDenied(Session session, String sql) {
        assertThatThrownBy(() -> planner.plan(sql, session))
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().name()).isEqualTo("PERMISSION_DENIED"));
    }

    private static PlannedStatement planStatement(String group, String sql) {
        return planner.plan(sql, createSession(List.of(group)));
    }

    private static String runQuery(String group, String sql) {
        return runQuery(createSession(List.of(group)), sql);
    }

    private static String runQuery(Session session, String sql) {
        PlannedStatement planned = planner.plan(sql, session);
        return String.valueOf(
                        planned instanceof PlannedStatement.Rows known
                                ? known.rows()
                                : runner.execute((PlannedStatement.Query) planned, session)
                                        .rows())
                .replaceAll("\\w+\\[value=(\\w+)]", "$1");
    }

    private static Session createSession(@Nullable List<String> groups) {
        return new Session(
                "ann", groups, null, "lake", "hr", "UTC", "en", Map.of(), Map.of(), null, List.of(), List.of(), 1000,
                0);
    }
}
