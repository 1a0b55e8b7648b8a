package dev.bobbin.conformance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Puts failing conditions below the operators that read only some of their input. A query may fail, or stop before a failing row. If it
 * succeeds, its rows must not depend on the failed value: they must be those of two references, in which that value satisfies the
 * condition and does not. {@code -Dfuzz.first=SEED} and {@code -Dfuzz.count=N} choose the cases.
 */
class EarlyStopFuzzTest {
    private static final int LIMIT = 30;

    /** The casts of {@code code} and {@code amount} fail for every tenth ID. Each customer has one order, with the same ID. */
    private static final Catalog TABLES = LocalEngine.createCatalog(List.of(
            """
            CREATE TABLE customers AS SELECT id, id % 5 AS region, IF(id % 10 = 0, 'n/a', CAST(IF(id % 4 = 1, -1, id) AS varchar)) AS code
            FROM UNNEST(sequence(0, 599)) u(id)""",
            """
            CREATE TABLE orders AS SELECT id, id % 5 AS region, IF(id % 10 = 0, 'n/a', IF(id % 4 = 1, '5', '500')) AS amount,
                IF(id % 10 = 0, 'n/a', CAST(IF(id % 4 = 1, -1, id) AS varchar)) AS code
            FROM UNNEST(sequence(0, 599)) u(id)""",
            "CREATE TABLE accounts AS SELECT id FROM UNNEST(sequence(0, 599)) u(id)",
            "CREATE TABLE regions AS SELECT id FROM UNNEST(sequence(0, 4)) u(id)"));

    private static final List<String> CONDITIONS = List.of(
            "o.id = c.id AND {amount} > 100",
            "o.id = c.id AND {amount} > 100 + c.region",
            "o.id = {c.code} AND o.region = c.region",
            "{o.code} = c.id AND o.region = c.region",
            "o.id = {c.code}",
            "(o.id = {c.code} OR o.id = c.id + 1000)",
            "o.id = c.id AND ST_Distance(ST_Point(c.id, 0), ST_Point({o.code}, 0)) < 0.5",
            "ST_Distance(ST_Point({c.code}, 0), ST_Point(o.id, 0)) < 0.5",
            "o.id = c.id AND {amount} > 100 + c.region AND random() < 2");

    private static final String ORDERS = "FROM orders o WHERE {condition}";

    /** Each returns a customer's ID and a number. */
    private static final List<String> SOURCES = List.of(
            "SELECT c.id, 1 AS n FROM {customers} WHERE EXISTS (SELECT 1 " + ORDERS + ")",
            "SELECT c.id, 1 AS n FROM {customers} WHERE NOT EXISTS (SELECT 1 " + ORDERS + ")",
            "SELECT c.id, 1 AS n FROM {customers} WHERE c.id < 0 OR EXISTS (SELECT 1 " + ORDERS + ")",
            "SELECT c.id, 1 AS n FROM {customers} WHERE c.region IN (SELECT o.region " + ORDERS + ")",
            "SELECT c.id, IF(EXISTS (SELECT 1 " + ORDERS + "), 1, 0) AS n FROM {customers}",
            "SELECT c.id, (SELECT count(*) " + ORDERS + ") AS n FROM {customers}",
            "SELECT c.id, IF(o.id IS NULL, 0, 1) AS n FROM {customers} JOIN orders o ON {condition}",
            "SELECT c.id, IF(o.id IS NULL, 0, 1) AS n FROM {customers} LEFT JOIN orders o ON {condition}",
            "SELECT c.id, IF(o.id IS NULL, 0, 1) AS n FROM {customers} FULL JOIN orders o ON {condition}");

    private static final List<String> CUSTOMERS =
            List.of("customers c", "customers c JOIN regions r ON r.id = c.region");

    private static final List<String> CONSUMERS = List.of(
            "SELECT * FROM ({source}) {limit}",
            "SELECT DISTINCT * FROM ({source}) {limit}",
            "SELECT * FROM ({source} UNION ALL SELECT -1, 0) {limit}",
            "SELECT s.* FROM ({source}) s JOIN accounts a ON a.id = s.id AND a.id % 2 = 0 {limit}",
            "SELECT a.id, s.n FROM accounts a LEFT JOIN ({source}) s ON a.id = s.id {limit}",
            "SELECT id, sum(n) FROM ({source}) GROUP BY id {limit}",
            "SELECT id, n FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY n) AS position FROM ({source})) WHERE position = 1 {limit}",
            "SELECT * FROM ({source}) ORDER BY 1, 2 LIMIT 5",
            "SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM ({source}) s WHERE s.id = a.id AND n > 0)",
            "SELECT id FROM accounts a WHERE NOT EXISTS (SELECT 1 FROM ({source}) s WHERE s.id = a.id AND n > 0)",
            "SELECT id, EXISTS (SELECT 1 FROM ({source}) s WHERE s.id = a.id AND n > 0) FROM accounts a",
            "SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM ({source}) s WHERE s.id = a.id AND n > 0) {limit}",
            "SELECT id FROM accounts WHERE id IN (SELECT id FROM ({source}) WHERE n > 0)",
            "SELECT EXISTS (SELECT 1 FROM ({source}) WHERE id % 10 = 0 AND n > 0)",
            "SELECT count(*) > 0 FROM ({source}) WHERE id % 10 = 0 AND n > 0 AND random() < 0.5");

    private static final List<Map<String, String>> SESSION_PROPERTIES = List.of(
            Map.of(),
            Map.of("max_task_input_size", "2kB"),
            Map.of("max_task_input_size", "2kB", "join_distribution_type", "PARTITIONED"));

    static LongStream listSeeds() {
        long first = Long.getLong("fuzz.first", 0);
        return LongStream.range(first, first + Long.getLong("fuzz.count", (long) SOURCES.size() * CONSUMERS.size()));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resultDoesNotDependOnAFailedCondition(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        String template = CONSUMERS
                .get((int) (seed % CONSUMERS.size()))
                .replace("{source}", SOURCES.get((int) (seed / CONSUMERS.size() % SOURCES.size())))
                .replace("{customers}", chooseElement(CUSTOMERS, random))
                .replace("{condition}", chooseElement(CONDITIONS, random));
        String sql = insertCasts(template, "CAST(%s AS bigint)").replace("{limit}", "LIMIT " + LIMIT);

        StatementOutcome outcome = executeQuery(sql, random);

        if (outcome.errorName() != null) {
            assertThat(outcome.errorName())
                    .as("%s %s", sql, outcome.errorMessage())
                    .isEqualTo("INVALID_CAST_ARGUMENT");
            return;
        }
        for (String cast : List.of("coalesce(TRY_CAST(%s AS bigint), %s)", "coalesce(TRY_CAST(%s AS bigint), -1)")) {
            StatementOutcome reference =
                    executeQuery(insertCasts(template, cast).replace("{limit}", ""), random);
            assertThat(reference.errorName()).as(reference.errorMessage()).isNull();
            int rowCount = reference.rows().size();
            assertThat(outcome.rows())
                    .as(sql)
                    .isSubsetOf(reference.rows())
                    .hasSize(template.contains("{limit}") ? Math.min(LIMIT, rowCount) : rowCount);
        }
    }

    /** @param format takes a column, and the value with which a failing row would satisfy its condition */
    private static String insertCasts(String template, String format) {
        return template.replace("{amount}", format.formatted("o.amount", "500"))
                .replace("{c.code}", format.formatted("c.code", "c.id"))
                .replace("{o.code}", format.formatted("o.code", "o.id"));
    }

    private static StatementOutcome executeQuery(String sql, SplittableRandom random) {
        Catalogs catalogs =
                Catalogs.of(Map.of("memory", random.nextBoolean() ? TABLES : new MisleadingCatalog(TABLES)));
        Session session =
                FuzzSessions.createSession("memory", chooseElement(SESSION_PROPERTIES, random), random.nextLong());
        PlanningLimits limits = new PlanningLimits(4, 2, 64 << 20, 128 << 20);
        try (LocalEngine engine = new LocalEngine(new LocalQueryRunner(catalogs, limits), "memory", "default")) {
            return engine.execute(sql, session);
        }
    }

    private static <T> T chooseElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
