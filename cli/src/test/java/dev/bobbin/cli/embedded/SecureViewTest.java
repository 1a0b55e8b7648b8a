package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.expression.Operators;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each view hides the employee with ID 3 from a user who cannot read the table. Only that row makes the probes fail. */
class SecureViewTest {
    private static final String RULES = """
            {"rules": [{"user": "owner", "access": "write"}, {"schema": "open", "access": "read"}]}""";
    private static final List<String> VIEWS = List.of(
            "SELECT * FROM private.staff WHERE lower(dept) <> 'board'",
            "SELECT * FROM private.staff WHERE NOT regexp_like(dept, '^B') AND 10 / (id + 1) >= 0",
            "SELECT * FROM private.staff WHERE dept <> 'Board' OR random() > 1",
            "SELECT s.* FROM private.staff s JOIN private.visible v ON s.dept = v.dept",
            "SELECT s.* FROM private.staff s JOIN private.visible v ON s.dept || '' = v.dept",
            "SELECT s.* FROM private.visible v LEFT JOIN private.staff s ON s.dept = v.dept",
            "SELECT * FROM private.staff WHERE dept IN (SELECT dept FROM private.visible)",
            "SELECT * FROM private.staff WHERE id NOT IN (SELECT 3 FROM private.visible)",
            "SELECT * FROM private.staff s WHERE salary < (SELECT avg(salary) FROM private.staff)",
            "SELECT max(id) id, dept, salary, code FROM private.staff GROUP BY 2, 3, 4 HAVING count(*) > 1",
            "SELECT * FROM private.staff ORDER BY salary LIMIT 5",
            "SELECT id, dept, salary, code FROM (SELECT *, count(*) OVER (PARTITION BY salary, code) n FROM private.staff) WHERE n > 1",
            "TABLE private.staff EXCEPT SELECT * FROM private.staff WHERE id = 3",
            "SELECT * FROM private.staff WHERE id < 3 UNION ALL SELECT * FROM private.staff WHERE lower(dept) = 'sales'",
            "SELECT * FROM private.by_salary WHERE lower(dept) <> 'board'",
            "SELECT id, dept, CAST(salary * 10000000 AS integer) / 10000000 + BIGINT '0' salary, code FROM private.staff WHERE lower(dept) <> 'board'",
            "SELECT id, dept, CAST(salary * 10000000 AS integer) / 10000000 + BIGINT '0' salary, code FROM private.staff JOIN private.visible USING (dept)",
            "SELECT id, dept, IF(dept <> 'Board', salary) salary, IF(dept <> 'Board', code) code FROM private.staff");
    private static final List<String> PROBES = List.of(
            "v WHERE CAST(salary AS tinyint) > 0",
            "v WHERE salary * 10000000000000000 = 10000000000000000",
            "v WHERE salary = 1",
            "v WHERE chr(salary) = 'a' AND CAST(code AS integer) > 0",
            "v WHERE try(IF(salary > 100, CAST(fail(code) AS boolean), true))",
            "v WHERE ARRAY[IF(salary < 100, 1)] < ARRAY[0]",
            "v JOIN (VALUES 1, 2) t(k) ON k = salary * 10000000000000000 WHERE k = 1",
            "v JOIN open.numbers ON k = salary WHERE k = 1",
            "v JOIN open.numbers ON k < salary * 10000000000000000",
            "open.numbers WHERE k IN (SELECT salary * 10000000000000000 FROM v)",
            "open.numbers WHERE EXISTS (SELECT * FROM v WHERE id = k AND salary * 10000000000000000 < k)",
            "v WHERE (SELECT count(*) FROM open.numbers WHERE k < salary * 10000000000000000) > 0",
            "(SELECT max(salary * 10000000000000000) s FROM v GROUP BY dept) WHERE s > 0");

    private static LocalQueryRunner runner;
    private static Planner planner;

    @BeforeAll
    static void createViews(@TempDir Path directory) throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type", "iceberg",
                "catalog.lake.location", directory.toString(),
                "security.access-rules-file",
                        Files.writeString(directory.resolve("rules.json"), RULES)
                                .toString()));
        Catalogs catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        planner = new Planner(catalogs, AccessRules.watch(configuration));
        Stream.concat(
                        Stream.of(
                                "CREATE SCHEMA open",
                                "CREATE SCHEMA private",
                                """
                                CREATE TABLE private.staff AS
                                SELECT id, IF(id = 3, 'Board', 'Sales') dept, IF(id = 3, 7654321, id % 5) salary, IF(id = 3, 'secret', '1') code
                                FROM UNNEST(sequence(1, 500)) t(id)""",
                                "CREATE TABLE private.by_salary WITH (partitioning = ARRAY['salary']) AS TABLE private.staff",
                                """
                                CREATE TABLE private.extremes AS
                                SELECT id, salary, IF(id = 3, DATE '5000000-01-01', DATE '2020-01-01') ended, IF(id = 3, 9223372036854775807, 1) quota
                                FROM private.staff, (VALUES 1, 2)""",
                                "CREATE TABLE private.visible AS SELECT 'Sales' dept",
                                "CREATE TABLE open.numbers AS SELECT * FROM UNNEST(sequence(1, 4)) t(k)"),
                        listViewIndexes()
                                .mapToObj(index -> "CREATE VIEW open.v%d AS %s".formatted(index, VIEWS.get(index))))
                .forEach(sql -> runner.execute(sql, createSession("owner")));
    }

    @AfterAll
    static void closeRunner() {
        runner.close();
    }

    static IntStream listViewIndexes() {
        return IntStream.range(0, VIEWS.size());
    }

    @ParameterizedTest
    @MethodSource("listViewIndexes")
    void hiddenRowRaisesNoError(int viewIndex) {
        for (String probe : PROBES) {
            String sql = "WITH v AS (TABLE v%d) SELECT count(*) FROM %s".formatted(viewIndex, probe);
            assertThatCode(() -> runner.execute(plan("analyst", sql), createSession("analyst")))
                    .as(sql)
                    .doesNotThrowAnyException();
        }
    }

    /** Each view fails for the row of the board, which it does not show. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, salary FROM private.staff WHERE CAST(code AS integer) = 1",
                "SELECT id, salary FROM private.staff WHERE salary * 10000000000000 >= 0 AND id > -salary",
                "SELECT id, salary FROM private.staff JOIN open.numbers ON CAST(code AS integer) = k",
                "SELECT id, salary FROM (SELECT id, salary, dept, sum(10 / (id - 3)) rate FROM private.staff GROUP BY 1, 2, 3) WHERE rate IN (SELECT k FROM open.numbers)",
                "SELECT id, salary FROM private.extremes WHERE ended < TIMESTAMP '2021-01-01 00:00:00 UTC'",
                "SELECT id, salary FROM private.extremes GROUP BY 1, 2 HAVING sum(quota) < 10",
                "SELECT id, salary FROM private.staff s WHERE 0 < (SELECT k FROM open.numbers WHERE k < s.salary - 3 OR k = 1)"
            })
    void errorOfAViewDoesNotShowWhetherAHiddenRowMatches(String query) {
        runner.execute("CREATE OR REPLACE VIEW failing AS " + query, createSession("owner"));
        for (String probe : List.of(
                "WHERE id = 3 AND salary >= %d",
                "WHERE salary IN (SELECT k + %d FROM numbers)", "JOIN numbers ON salary = k + %d")) {
            List<Boolean> failures = Stream.of(7654320, 7654322)
                    .map(("SELECT count(*) FROM failing " + probe)::formatted)
                    .map(sql -> catchThrowable(() -> runner.execute(plan("analyst", sql), createSession("analyst")))
                            != null)
                    .toList();
            assertThat(failures).as(probe).containsExactly(true, true);
        }
    }

    @Test
    void conditionsReachTheScanBelowAScalarSubqueryAndAFailingColumn() {
        runner.execute(
                "CREATE VIEW own_dept AS SELECT id, CAST(code AS integer) code FROM private.staff WHERE dept = (SELECT dept FROM private.visible)",
                createSession("owner"));
        assertThat(PlanPrinter.print(plan("analyst", "SELECT code FROM own_dept WHERE id > 7")
                        .plan()
                        .root()))
                .containsPattern("Scan lake.private.staff .*id > 7");
    }

    @Test
    void onlyConjunctsThatCannotFailReachTheScan() {
        String sql = "SELECT id FROM v0 WHERE id > 7 AND code LIKE '1%' AND salary * 2 > 3";
        assertThat(printScan("analyst", sql)).contains("id > 7", "like(code").doesNotContain("* 2");
        assertThat(printScan("owner", sql)).contains("* 2");
    }

    @Test
    void expressionThatCanFailSkipsDictionaryEntries() {
        assertThat(plan("analyst", "SELECT reverse(code) FROM v0").plan().root().toString())
                .contains(Operators.ROW_VALUE);
    }

    @Test
    void explainCountsNoHiddenRows() {
        String sql = "EXPLAIN %s SELECT id FROM v3 WHERE salary > 7";
        assertThat(planner.plan(sql.formatted(""), createSession("owner")).toString())
                .contains("about");
        assertThat(planner.plan(sql.formatted(""), createSession("analyst")).toString())
                .contains("Scan")
                .doesNotContain("about");
        assertThatCode(() -> plan("analyst", sql.formatted("ANALYZE"))).hasMessageStartingWith("Access Denied");
    }

    private static String printScan(String user, String sql) {
        return PlanPrinter.print(plan(user, sql).plan().root()).lines().toList().getLast();
    }

    private static PlannedStatement.Query plan(String user, String sql) {
        return (PlannedStatement.Query) planner.plan(sql, createSession(user));
    }

    private static Session createSession(String user) {
        return Session.of(user, "lake", "open", 0);
    }
}
