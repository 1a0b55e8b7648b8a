package dev.bobbin.conformance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shows that a row raises an error exactly if nothing drops it. Each query has an expression that equals the column {@code v} in
 * the valid rows and fails in the others. With a guard that drops those, it must return what it returns for the column. With a
 * guard that keeps them, it must fail. {@code -Dfuzz.first=SEED} and {@code -Dfuzz.count=N} choose the cases.
 */
class DeferredErrorFuzzTest {
    /** The rows of kind 0 are invalid. A third of the values are 1, and some values and kinds are null. Each order occurs twice. */
    private static final Catalogs CATALOGS = Catalogs.of(Map.of(
            "memory",
            new MisleadingCatalog(LocalEngine.createCatalog(List.of(
                    """
            CREATE TABLE refs AS SELECT id, kind, v, id % 5 AS g, IF(kind = 0, 'n/a%', CAST(v AS varchar)) AS text, IF(kind = 0, 0, 1) AS divisor,
                IF(kind = 0, 5000000000000000000, v) AS amount, IF(id < 3000, 9, -9) * DECIMAL '10000000000000000000000000000000000000' + v AS wide
            FROM (SELECT id, nullif(id % 19, 18) AS kind, CASE WHEN id % 3 = 0 THEN 1 WHEN id % 10 > 0 THEN id % 200 END AS v
                FROM UNNEST(sequence(0, 5999)) u(id))""",
                    "CREATE TABLE kinds AS SELECT kind, kind > 0 AS valid FROM UNNEST(sequence(0, 15)) u(kind)",
                    """
            CREATE TABLE orders AS SELECT nullif(n % 150, 7) AS id, n % 4 AS g, n AS price, CAST(nullif(n % 150, 7) AS varchar) AS code
            FROM UNNEST(sequence(0, 299)) u(n)""")))));

    private static final List<String> VALUES = List.of(
            "CAST(r.text AS bigint)",
            "(r.v / r.divisor)",
            "(r.amount * 2 / 2)",
            "CAST(CAST(r.amount AS integer) AS bigint)",
            "TRY_CAST(url_decode(r.text) AS bigint)",
            "element_at(ARRAY[r.v], r.divisor)");

    private static final List<String> CONDITIONS = List.of(
            "VALUE > 20",
            "VALUE BETWEEN 1 AND 90",
            "(VALUE < 50 OR r.g = 2)",
            "NOT (VALUE = 1 AND r.g > 0)",
            "VALUE IS NULL",
            "VALUE IN (1, 5, r.g)");

    private static final String KINDS = "JOIN kinds k ON k.kind = r.kind AND GUARD";
    private static final String PER_KIND = "FROM refs r WHERE r.kind = k.kind";

    private static final String NUMBERED =
            "(SELECT *, kind + 100 * (row_number() OVER (ORDER BY g) % 3) number FROM refs) r";
    private static final String KINDS_BY_NUMBER =
            "FROM kinds k WHERE k.kind BETWEEN r.number % 100 AND r.number % 100 AND GUARD";
    private static final List<String> QUERIES = List.of(
            "SELECT count(*), sum(r.id) FROM refs r " + KINDS + " WHERE CONDITION AND CONDITION",
            "SELECT count(*) FROM refs r WHERE CONDITION AND r.kind IN (SELECT kind FROM kinds k WHERE GUARD)",
            "SELECT count(*) FROM refs r WHERE CONDITION AND NOT EXISTS (SELECT 1 FROM kinds k WHERE k.kind = r.kind AND NOT GUARD)",
            "SELECT count(*) FROM refs r LEFT JOIN kinds k ON k.kind = r.kind WHERE CONDITION AND coalesce(GUARD, true)",
            "SELECT count(*) FROM refs r, kinds k WHERE CONDITION AND k.kind = r.kind AND 10 / IF(GUARD, 1, 20 + r.g) > 0",
            "SELECT count(*) FROM (TABLE refs UNION ALL SELECT * FROM refs WHERE g = 1) r " + KINDS
                    + " WHERE CONDITION",
            "SELECT count(*) FROM (SELECT DISTINCT kind, v, g, text, divisor, amount FROM refs) r " + KINDS
                    + " WHERE CONDITION",
            "SELECT k.valid, sum(VALUE), max(VALUE) FROM refs r " + KINDS + " GROUP BY 1",
            "SELECT VALUE % 3, count(*), avg(r.id) FROM refs r " + KINDS + " WHERE CONDITION GROUP BY 1",
            "SELECT r.g, k.valid, sum(VALUE) FROM refs r " + KINDS
                    + " GROUP BY ROLLUP (r.g, k.valid) HAVING sum(VALUE) > 9",
            "SELECT sum(price) FROM refs r JOIN orders o ON o.id = VALUE " + KINDS,
            "SELECT sum(price) FROM refs r JOIN orders o ON o.id = VALUE AND o.g = r.g " + KINDS,
            "SELECT sum(price) FROM refs r JOIN orders o ON CAST(o.code AS bigint) = VALUE " + KINDS
                    + " WHERE CONDITION",
            "SELECT sum(p.price) FROM refs r JOIN orders o ON o.id = VALUE JOIN orders p ON p.price = o.id " + KINDS,
            "SELECT sum(o.price + p.id) FROM refs r JOIN orders o ON o.id = VALUE JOIN orders p ON p.price = VALUE "
                    + KINDS,
            "SELECT sum(price) FROM refs r JOIN orders o ON o.id = VALUE " + KINDS + " AND k.kind % 4 = o.g",
            "SELECT sum(price) FROM refs r JOIN orders o ON o.price < 9 AND o.id > VALUE " + KINDS,
            "SELECT count(*), count(k.kind) FROM refs r ANY_JOIN kinds k ON k.kind = r.kind AND k.kind % 3 = VALUE AND GUARD",
            "SELECT count(*), count(k.kind) FROM refs r ANY_JOIN kinds k ON CONDITION AND k.kind = r.kind AND GUARD",
            "SELECT count(*), count(k.kind) FROM refs r ANY_JOIN kinds k ON k.kind <= r.kind AND k.kind = VALUE AND GUARD",
            "SELECT count(*), count(k.kind) FROM refs r ANY_JOIN kinds k ON k.kind * 2 = r.kind * 2 AND k.kind % 3 = VALUE AND GUARD",
            "SELECT count(*), count(k.kind) FROM refs r ANY_JOIN kinds k ON k.kind / (k.kind + 1) = r.g / (r.g + 1) AND k.kind BETWEEN r.kind AND r.kind AND k.kind % 3 = VALUE AND GUARD",
            "SELECT count(*) FROM kinds k LEFT JOIN refs r ON CONDITION AND k.kind = r.kind WHERE GUARD AND r.kind IS NULL",
            "SELECT kind FROM kinds k WHERE GUARD AND NOT EXISTS (SELECT 1 " + PER_KIND + " AND VALUE > 198)",
            "SELECT kind, price FROM kinds k JOIN orders o ON o.id = kind WHERE GUARD AND EXISTS (SELECT 1 " + PER_KIND
                    + " AND VALUE > 198)",
            "SELECT kind, kind + 20 IN (SELECT VALUE " + PER_KIND + ") FROM kinds k WHERE GUARD",
            "SELECT kind FROM kinds k WHERE GUARD AND kind + 20 IN (SELECT VALUE " + PER_KIND + ")",
            "SELECT kind, (SELECT count(*) " + PER_KIND + " AND CONDITION) FROM kinds k WHERE GUARD",
            "SELECT kind, (SELECT count(DISTINCT VALUE) FROM refs r WHERE r.kind >= k.kind) FROM kinds k WHERE GUARD",
            "SELECT kind FROM kinds k WHERE GUARD AND kind = (SELECT min(VALUE) " + PER_KIND + ")",
            "SELECT kind, (SELECT VALUE " + PER_KIND + " AND CONDITION ORDER BY 1 LIMIT 1) FROM kinds k WHERE GUARD",
            "SELECT kind, x, n FROM (SELECT * FROM kinds k WHERE GUARD) k, LATERAL (SELECT VALUE x, sum(g) n "
                    + PER_KIND + " GROUP BY 1 HAVING count(*) > 2)",
            "SELECT kind, (SELECT sum(x) FROM refs r, UNNEST(ARRAY[VALUE, 1]) u(x) WHERE r.kind = k.kind) FROM kinds k WHERE GUARD",
            "SELECT kind, (SELECT count(*) " + PER_KIND
                    + " AND VALUE IN (SELECT id FROM orders)) FROM kinds k WHERE GUARD",
            "SELECT kind, (SELECT count(*) " + PER_KIND
                    + " AND VALUE NOT IN (SELECT g FROM orders)) FROM kinds k WHERE GUARD",
            "SELECT kind, (SELECT count(*) " + PER_KIND
                    + " AND EXISTS (SELECT 1 FROM orders o WHERE o.id = r.g AND o.price > VALUE)) FROM kinds k WHERE GUARD",
            "SELECT kind, (SELECT count(o.id) FROM refs r ANY_JOIN orders o ON o.id = VALUE WHERE r.kind = k.kind) FROM kinds k WHERE GUARD",
            "SELECT sum((SELECT count(*) FROM orders o WHERE o.id < VALUE)) FROM refs r " + KINDS,
            "SELECT count(*) FROM refs r " + KINDS + " WHERE VALUE IN (SELECT id FROM orders)",
            "SELECT count(*) FROM refs r JOIN orders o ON o.id = VALUE " + KINDS
                    + " WHERE 0 < (SELECT count(*) FROM kinds x WHERE x.kind BETWEEN r.g AND o.g)");

    private static final List<String> SUBQUERY_GUARDS = List.of(
            // The outer rows of the next sub-queries cannot be computed twice.
            "SELECT count(*) FROM " + NUMBERED + " WHERE CONDITION AND 0 < (SELECT count(*) " + KINDS_BY_NUMBER + ")",
            "SELECT count(*) FROM " + NUMBERED + " WHERE EXISTS (SELECT 1 " + KINDS_BY_NUMBER
                    + " GROUP BY k.valid HAVING count(*) > 0) AND CONDITION",
            "SELECT count(*) FROM " + NUMBERED
                    + " JOIN orders o ON o.price = r.g AND CONDITION WHERE 0 < (SELECT count(*) " + KINDS_BY_NUMBER
                    + ")",
            "SELECT count(*) FROM " + NUMBERED + ", LATERAL (SELECT k.kind " + KINDS_BY_NUMBER
                    + " ORDER BY 1 LIMIT 1) WHERE CONDITION",
            "SELECT count(*) FROM " + NUMBERED
                    + " WHERE CONDITION AND EXISTS (SELECT 1 FROM (SELECT k.kind, random() x " + KINDS_BY_NUMBER
                    + ") a FULL JOIN (SELECT 1) b(y) ON a.kind = b.y WHERE x < 2)",
            "SELECT count(*) FROM refs r WHERE CONDITION AND 0 < (SELECT count(*) FROM kinds k WHERE k.kind BETWEEN r.kind AND r.kind AND GUARD AND IF(r.g < 9, true, fail('')))",
            // The guard is in a later sub-query.
            "SELECT count(*) FROM refs r WHERE EXISTS (SELECT 1 FROM orders o WHERE o.id = VALUE) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.g = r.g AND o.id = VALUE) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE EXISTS (SELECT 1 FROM orders o WHERE o.price = r.g AND o.id < VALUE) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE VALUE IN (SELECT id FROM orders o WHERE o.g = r.g) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE VALUE NOT IN (SELECT g FROM orders) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE r.g NOT IN (SELECT g FROM orders o WHERE o.id = VALUE) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE 100 < (SELECT sum(price) FROM orders o WHERE o.id = VALUE) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE 10 < (SELECT count(*) FROM orders o WHERE o.id < VALUE) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE 10 < (SELECT max(price + VALUE) FROM orders o WHERE o.id = r.g) AND LAST_SUBQUERY",
            "SELECT count(*) FROM refs r WHERE (r.g = 1 OR EXISTS (SELECT 1 FROM orders o WHERE o.id = VALUE)) AND LAST_SUBQUERY",
            // The guard leaves no outer row.
            "SELECT count(*) FROM kinds k JOIN orders o ON o.price = k.kind AND o.g = 0 AND o.id < 1 AND GUARD WHERE 0 < (SELECT sum(g) FROM refs r WHERE VALUE = o.id)");

    /** The last sub-query aggregates or sorts for a value that cannot be computed twice. {@code NUMBER_GUARD} stands for it. */
    private static final List<String> NUMBERED_QUERIES = List.of(
            "SELECT sum(price) FROM " + NUMBERED + " JOIN orders o ON o.id = VALUE WHERE NUMBER_GUARD",
            "SELECT sum(price) FROM " + NUMBERED + ", orders o WHERE o.g = r.g AND o.id = VALUE AND NUMBER_GUARD",
            "SELECT sum(price) FROM " + NUMBERED
                    + " JOIN orders o ON o.price = r.g AND o.id < VALUE WHERE CONDITION AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED
                    + " WHERE EXISTS (SELECT 1 FROM orders o WHERE o.id = VALUE) AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED + " WHERE VALUE NOT IN (SELECT g FROM orders) AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED
                    + " WHERE 9 < (SELECT id FROM orders o WHERE o.price = VALUE) AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED.replace("*,", "*, id outer_id,")
                    + " WHERE 9 < (SELECT sum(1e0 * VALUE) FROM refs r WHERE r.id = outer_id) AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED
                    + " WHERE 100 < (SELECT sum(price) FROM orders o WHERE o.id = VALUE) AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED
                    + " WHERE 10 < (SELECT count(*) FROM orders o WHERE o.id < VALUE AND o.price + 300 > r.number) AND NUMBER_GUARD",
            "SELECT count(*) FROM " + NUMBERED
                    + " WHERE 10 < (SELECT max(price + VALUE) FROM orders o WHERE o.id = r.g AND o.price + 300 > r.number) AND NUMBER_GUARD");

    private static final List<String> NUMBER_GUARDS = List.of(
            "0 < (SELECT count(*) " + KINDS_BY_NUMBER + ")",
            "EXISTS (SELECT 1 " + KINDS_BY_NUMBER + " GROUP BY k.valid HAVING count(*) > 0)",
            "0 <= (SELECT k.kind " + KINDS_BY_NUMBER + " ORDER BY 1 LIMIT 1)");

    /** {@code ROW} and {@code OUTER} stand for a value of the sub-query's row and of the outer row. */
    private static final List<String> CORRELATED_CONJUNCTS = List.of(
            "(SELECT count(*) FROM (SELECT * FROM orders o WHERE ROW <> 2) o WHERE o.price <> r.id AND ROW >= r.g) > 0",
            "r.g IN (SELECT o.g FROM orders o WHERE ROW <= r.id)",
            "OUTER NOT IN (SELECT o.g FROM orders o WHERE ROW = r.g)",
            "OUTER IN (SELECT ROW FROM orders o WHERE o.g <> r.g)",
            "NOT EXISTS (SELECT 1 FROM orders o WHERE o.price = OUTER + 290)",
            "EXISTS (SELECT 1 FROM orders o WHERE ROW = OUTER AND o.price > r.g)",
            "EXISTS (SELECT 1 FROM orders o WHERE ROW > OUTER GROUP BY o.g HAVING count(*) > 2)",
            "OUTER < (SELECT max(ROW) FROM orders o WHERE o.g = r.g)",
            "(r.g = 1 OR 5 < (SELECT sum(o.price) FROM orders o WHERE ROW = OUTER))",
            "OUTER <= ALL (SELECT ROW + 50 FROM orders o WHERE o.g = r.g)",
            "OUTER > 3");

    private static final List<String> LAST_SUBQUERIES = List.of(
            "r.kind IN (SELECT kind FROM kinds k WHERE GUARD)",
            "EXISTS (SELECT 1 FROM kinds k WHERE k.kind = r.kind AND GUARD)",
            "EXISTS (SELECT 1 FROM kinds k WHERE k.kind * 2 = r.kind * 2 AND GUARD)",
            "NOT EXISTS (SELECT 1 FROM kinds k WHERE k.kind = r.kind AND NOT GUARD)",
            "0 < (SELECT count(*) FROM kinds k WHERE k.kind BETWEEN r.kind AND r.kind AND GUARD)");

    /** The halves of each group cancel each other, apart from {@code v}. */
    private static final List<String> SUMS = List.of(
            "SELECT sum(VALUE), avg(VALUE) FROM refs",
            "SELECT g, v, sum(VALUE) FROM refs GROUP BY ROLLUP (g, v)",
            "SELECT a, b, sum(VALUE) FROM (SELECT *, id % 2 a, (id + id / 3000) % 2 b FROM refs WHERE v = 1 AND id % 3 = 0) GROUP BY GROUPING SETS (a, b, ())",
            "SELECT g, sum(VALUE), count(DISTINCT id / 100), count(DISTINCT kind) FROM refs GROUP BY ROLLUP (g)",
            "SELECT sum(VALUE) FILTER (WHERE g > 1), count(DISTINCT id / 100) FROM refs",
            "SELECT r.g, sum(VALUE) FROM (SELECT DISTINCT *, id / 1000 part FROM refs) r ANY_JOIN kinds k ON k.kind = part GROUP BY 1",
            "SELECT DISTINCT g, sum(VALUE) OVER (PARTITION BY g), sum(VALUE) OVER (ORDER BY g), avg(VALUE) OVER () FROM refs",
            "SELECT (SELECT sum(VALUE) FROM refs r WHERE IF(g > 0, g, id / 3000 * 5) = k.kind) FROM kinds k WHERE valid AND kind / 5 = IF(valid, 0)");

    private static final List<Map<String, String>> SESSION_PROPERTIES = List.of(
            Map.of(),
            Map.of("max_task_input_size", "8kB"),
            Map.of("max_task_input_size", "8kB", "join_distribution_type", "PARTITIONED"));

    static LongStream listSeeds() {
        long first = Long.getLong("fuzz.first", 0);
        return LongStream.range(first, first + Long.getLong("fuzz.count", 2L * QUERIES.size()));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rowRaisesItsErrorOnlyIfNothingDropsIt(long seed) {
        assertGuardDecides(QUERIES, seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everySubqueryOfAClauseCanDropARow(long seed) {
        assertGuardDecides(SUBQUERY_GUARDS, seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void subqueryOfARowNumberCanDropARow(long seed) {
        String guard = NUMBER_GUARDS.get((int) (seed % NUMBER_GUARDS.size()));
        assertGuardDecides(
                NUMBERED_QUERIES.stream()
                        .map(query -> query.replace("NUMBER_GUARD", guard))
                        .toList(),
                seed);
    }

    /** The later joins have no second join, and hash their failing keys as wildcards. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void lastJoinOfALongSeriesCanDropARow(long seed) {
        String joins = IntStream.range(0, 8)
                .mapToObj(
                        " JOIN orders o%1$s ON o%1$s.g = r.g AND o%1$s.id = TRY_CAST(url_decode(r.text) AS bigint)"
                                ::formatted)
                .collect(Collectors.joining());
        assertGuardDecides(
                List.of("SELECT count(*), sum(r.id + o7.price) FROM (SELECT * FROM refs WHERE id < 40) r"
                        + joins.replace("orders", "(SELECT * FROM orders WHERE price < 12)")
                        + " WHERE IF(o7.g < 9, r.kind) IN (SELECT kind FROM kinds k WHERE GUARD)"),
                seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void severalSubqueriesThatCanFailReturnTheirRows(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        String outer = chooseElement(List.of("id", "row_number() OVER (ORDER BY id)"), random);
        String template = Stream.generate(() -> chooseElement(CORRELATED_CONJUNCTS, random))
                .limit(random.nextInt(2, 5))
                .collect(Collectors.joining(
                        " AND ",
                        "SELECT r.id FROM (SELECT " + outer
                                + " id, g, v, text, divisor FROM refs WHERE kind > 0 AND id < 90) r WHERE ",
                        ""));

        assertSameRows(
                template.replace("ROW", "CAST(o.code AS bigint)")
                        .replace("OUTER", chooseElement(VALUES.subList(0, 2), random)),
                template.replace("ROW", "o.id").replace("OUTER", "r.v"),
                seed);
    }

    /** A last sub-query drops some or all of the invalid rows. The query must fail, or return rows that no value of theirs could change. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void severalSubqueriesNeverLoseAnError(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        String guard = chooseElement(List.of("k.valid", "(k.valid IS NOT NULL)"), random);
        String template = Stream.generate(() -> chooseElement(CORRELATED_CONJUNCTS, random))
                .limit(random.nextInt(1, 3))
                .collect(Collectors.joining(
                        " AND ",
                        "SELECT r.id FROM (SELECT * FROM refs WHERE id < 90) r WHERE ",
                        " AND " + chooseElement(LAST_SUBQUERIES, random)
                                + chooseElement(List.of("", " LIMIT 90"), random)))
                .replace("GUARD", guard)
                .replace("ROW", "o.id");
        String sql = template.replace("OUTER", chooseElement(VALUES.subList(0, 2), random));

        StatementOutcome outcome = executeQuery(sql, seed);
        if (outcome.errorName() != null) {
            assertThat(guard).as("%s %s", sql, outcome.errorMessage()).isNotEqualTo("k.valid");
            assertThat(outcome.errorName()).as(sql).isIn("INVALID_CAST_ARGUMENT", "DIVISION_BY_ZERO");
            return;
        }
        for (String replacement : List.of("NULL", "2", "40")) {
            assertThat(outcome.rows())
                    .as(sql)
                    .containsExactlyInAnyOrderElementsOf(
                            executeQuery(template.replace("OUTER", "IF(r.kind = 0, " + replacement + ", r.v)"), ~seed)
                                    .rows());
        }
    }

    private static void assertGuardDecides(List<String> queries, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        String template = chooseJoin(queries.get((int) (seed % queries.size())), random)
                .replaceFirst("CONDITION", chooseElement(CONDITIONS, random))
                .replace("CONDITION", chooseElement(CONDITIONS, random));
        String value = chooseElement(VALUES, random);
        template = template.replace("LAST_SUBQUERY", chooseElement(LAST_SUBQUERIES, random));
        String sql = template.replace("VALUE", value);

        assertSameRows(
                sql.replace("GUARD", "k.valid"),
                template.replace("GUARD", "k.valid").replace("VALUE", "r.v"),
                seed);
        String unguarded = sql.replace("GUARD", "(k.valid IS NOT NULL)");
        StatementOutcome outcome = executeQuery(unguarded, seed);
        assertThat(outcome.errorName())
                .as("%s %s", unguarded, outcome.errorMessage())
                .isIn(
                        "INVALID_CAST_ARGUMENT",
                        "DIVISION_BY_ZERO",
                        "NUMERIC_VALUE_OUT_OF_RANGE",
                        "INVALID_FUNCTION_ARGUMENT");
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sumOverflowsOnlyInItsResult(long seed) {
        String template = chooseJoin(SUMS.get((int) (seed % SUMS.size())), new SplittableRandom(seed));
        assertSameRows(template.replace("VALUE", "wide"), template.replace("VALUE", "CAST(v AS decimal(9))"), seed);
    }

    private static void assertSameRows(String sql, String referenceSql, long seed) {
        StatementOutcome outcome = executeQuery(sql, seed);
        assertThat(outcome.errorName()).as("%s %s", sql, outcome.errorMessage()).isNull();
        assertThat(outcome.rows())
                .as(sql)
                .containsExactlyInAnyOrderElementsOf(
                        executeQuery(referenceSql, ~seed).rows());
    }

    private static StatementOutcome executeQuery(String sql, long seed) {
        SplittableRandom random = new SplittableRandom(seed).split();
        Session session =
                FuzzSessions.createSession("memory", chooseElement(SESSION_PROPERTIES, random), random.nextLong());
        PlanningLimits limits = new PlanningLimits(8, 2, random.nextInt(4) == 0 ? 128 << 10 : 64 << 20, 128 << 20);
        try (LocalEngine engine = new LocalEngine(new LocalQueryRunner(CATALOGS, limits), "memory", "default")) {
            return engine.execute(sql, session);
        }
    }

    private static String chooseJoin(String template, SplittableRandom random) {
        return template.replace(
                "ANY_JOIN", chooseElement(List.of("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"), random));
    }

    private static <T> T chooseElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
