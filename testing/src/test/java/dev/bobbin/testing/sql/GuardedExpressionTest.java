package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of {@code refs} of kind 0 have values on which each statement fails, unless its other conditions drop them first. */
class GuardedExpressionTest {
    private static final LocalEngine ENGINE = LocalEngine.createWithTables(List.of(
            """
            CREATE TABLE refs AS SELECT id, id % 2 AS kind, id % 2 AS divisor, IF(id % 2 = 1, CAST(id AS varchar), 'n/a%') AS text,
                IF(id % 2 = 1, 'UTC', 'local') AS zone, IF(id % 2 = 1, 1, 5000000000000000000) AS amount
            FROM UNNEST(sequence(0, 999)) v(id)""",
            "CREATE TABLE kinds AS SELECT * FROM (VALUES (BIGINT '0', 'note'), (1, 'order')) v(kind, name)",
            "CREATE TABLE orders AS SELECT * FROM UNNEST(sequence(0, 9)) v(id)"));
    private static final String ORDER_KIND = "SELECT kind FROM kinds WHERE name = 'order'";
    private static final String ORDER_REFS = "refs r JOIN kinds k ON k.kind = r.kind AND k.name = 'order'";

    @AfterAll
    static void closeEngine() {
        ENGINE.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST(text AS integer) > 0",
                "10 / divisor > 0",
                "mod(10, divisor) = 0",
                "hour(at_timezone(TIMESTAMP '2024-01-01 00:00 UTC', zone)) = 0",
                "url_decode(text) = text",
                "element_at(ARRAY[7], divisor) = 7",
                "split_part(text, ',', divisor) = text",
                "CAST(ARRAY[text] AS array(integer)) <> ARRAY[0]",
                "CAST(amount AS varchar(3)) = '1'"
            })
    void conditionRunsAfterJoinsAndSubqueries(String condition) {
        assertValue("SELECT count(*) FROM %s WHERE %s".formatted(ORDER_REFS, condition), 500);
        assertValue("SELECT count(*) FROM refs WHERE %s AND kind IN (%s)".formatted(condition, ORDER_KIND), 500);
        assertValue("SELECT count(*) FROM refs WHERE kind = (%s) AND %s".formatted(ORDER_KIND, condition), 500);
        assertValue(
                "SELECT count(*) FROM refs WHERE EXISTS (%s AND kind = refs.kind) AND %s"
                        .formatted(ORDER_KIND, condition),
                500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"r.kind = 1", "format('%s', r.kind) = '1'"})
    void keyOfAnOuterJoinIsComputedAfterItsGuard(String guard) {
        String condition = guard + " AND CAST(r.text AS bigint) = o.id";
        assertValue("SELECT count(*) + count(o.id) FROM refs r LEFT JOIN orders o ON " + condition, 1005);
        assertValue("SELECT count(*) + count(o.id) FROM orders o FULL JOIN refs r ON " + condition, 1015);
        assertValue(
                "SELECT count(*) FROM refs r WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE " + condition + ")", 995);
    }

    @Test
    void guardWithACastFromTextRunsBeforeALaterFunction() {
        String sql =
                "SELECT count(*) FROM refs WHERE %s AND CAST(text AS integer) > 1 AND split_part('a-b', '-', id - 1) = 'b'";
        assertValue(sql.formatted("kind = 1"), 1);
        assertThat(ENGINE.execute(sql.formatted("id = 2").replace("'b'", "'a'")).errorName())
                .isEqualTo("INVALID_CAST_ARGUMENT");
    }

    @Test
    void correlatedSubqueryRunsForTheRemainingRows() {
        String sql = "SELECT sum((SELECT count(*) FROM orders o WHERE o.id < 10 / r.divisor)) FROM ";
        assertValue(sql + ORDER_REFS, 5000);
        assertValue(sql + "refs r WHERE kind IN (" + ORDER_KIND + ")", 5000);
        assertValue(sql + "(TABLE refs ORDER BY divisor DESC LIMIT 5) r", 50);
    }

    @Test
    void domainOfACorrelationEvaluatesNothingForDroppedRows() {
        String sql =
                "SELECT sum((SELECT count(*) FROM orders o WHERE o.id < bound)) FROM (SELECT %s AS bound FROM %s WHERE %s)";
        assertValue(sql.formatted("10 / divisor", ORDER_REFS, "true"), 5000);
        assertValue(sql.formatted("divisor", ORDER_REFS, "10 / divisor > 0"), 500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"o.id = r.kind AND 10 / (o.id + 1) > 0", "o.id < 1 / (r.kind + 1)"})
    void seriesOfFailingSubqueriesIsNotExponential(String condition) {
        String sum = IntStream.range(0, 20)
                .mapToObj(
                        index -> "(SELECT count(*) FROM orders o WHERE %s AND o.id <= %s)".formatted(condition, index))
                .collect(Collectors.joining(" + "));
        assertValue("SELECT " + sum + " FROM refs r WHERE id = 0", 20);
    }

    @Test
    void conditionOfASubqueryRunsAfterItsCorrelation() {
        String from = "FROM refs r WHERE r.kind = k.kind AND CAST(text AS integer) > 990";
        assertValue("SELECT count(*) FROM kinds k WHERE name = 'order' AND EXISTS (SELECT 1 " + from + ")", 1);
        assertValue("SELECT (SELECT count(*) " + from + ") FROM kinds k WHERE name = 'order'", 5);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "refs WHERE format('%s', kind) = '1' AND amount * 10 > 1",
                "refs WHERE CAST(text AS bigint) > 0 AND format('%s', kind) = '1'",
                "(SELECT * FROM refs WHERE format('%s', kind) = '1') WHERE CAST(amount AS integer) = 1",
                "refs r JOIN kinds k ON k.kind = r.kind WHERE format('%s', r.kind) = '1' AND amount * 10 > 1"
            })
    void functionThatCanFailGuardsOtherConditions(String from) {
        assertValue("SELECT count(*) FROM " + from, 500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void equalityOfFunctionsIsAHashKeyBesideAnotherKey(String join) {
        String sql = "EXPLAIN SELECT count(b.id) FROM refs a " + join
                + " refs b ON a.kind = b.kind AND CAST(a.id AS varchar(9)) = CAST(b.id AS varchar(9))";

        String plan = ENGINE.execute(sql).rows().getFirst().get(0).asString();
        // Each further join reads only the rows of one input whose key fails.
        assertThat(plan.lines().filter(line -> line.contains("Join ")))
                .hasSize(1
                        + (int) plan.lines()
                                .filter(line -> line.contains("Filter is_error("))
                                .count())
                .first()
                .asString()
                .contains("HashJoin", " AND ")
                .doesNotContain("where");
    }

    @Test
    void functionInAJoinKeyIsNotEvaluatedForARowThatAnotherKeyDrops() {
        assertValue(
                "SELECT count(*) FROM refs r JOIN orders o ON r.kind * 100 = o.id + 99 AND CAST(o.id AS varchar) = url_decode(r.text)",
                1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "refs a JOIN refs b ON %s WHERE b.id > (SELECT avg(id) FROM orders o WHERE o.id BETWEEN a.kind AND b.amount)",
                "refs a, refs b WHERE %s AND b.id > (SELECT avg(id) FROM orders o WHERE o.id BETWEEN a.kind AND b.amount)",
                "refs a, refs b WHERE %s AND b.id > (SELECT avg(id / (a.kind + 1)) FROM orders o WHERE o.id = a.kind)",
                "refs a LEFT JOIN refs b ON %s AND EXISTS (SELECT 1 FROM refs c WHERE c.id = a.id AND c.kind = b.kind)"
            })
    void joinKeyThatCanFailIsAHashKeyInTheDomainOfACorrelation(String from) {
        for (String key : List.of("a.id = CAST(b.text AS bigint)", "CAST(a.id AS varchar(9)) = b.text")) {
            assertThat(ENGINE.execute("EXPLAIN SELECT count(b.id) FROM " + from.formatted(key))
                            .rows()
                            .getFirst()
                            .toString())
                    .contains("HashJoin")
                    .doesNotContain("try(");
        }
    }

    @Test
    void equalityInTheDomainOfACorrelationIsNotEvaluatedForDroppedRows() {
        assertValue(
                "SELECT sum((SELECT count(*) FROM orders o WHERE o.id < r.divisor)) FROM %s WHERE CAST(text AS bigint) = r.id"
                        .formatted(ORDER_REFS),
                500);
    }

    @Test
    void conditionThatCanFailStillGuardsASubquery() {
        assertValue(
                "SELECT count(*) FROM refs r WHERE 10 / (2 - kind) = 10 AND (SELECT id FROM orders WHERE id % 2 = r.kind AND id < 3) = 1",
                500);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ORDER_REFS + " JOIN orders o ON o.id = CAST(r.text AS integer)",
                ORDER_REFS
                        + " JOIN orders o ON o.id = CAST(r.text AS integer) JOIN refs d ON d.id = r.id AND d.kind = o.id % 2",
                "orders o, refs r, kinds k WHERE o.id = CAST(r.text AS integer) AND k.kind = r.kind AND k.name = 'order'",
                "orders o JOIN refs r ON o.id = CAST(r.text AS integer) WHERE r.kind IN (" + ORDER_KIND + ")"
            })
    void joinKeyIsComputedAfterTheOtherJoins(String from) {
        assertValue("SELECT count(*) FROM " + from, 5);
    }

    @Test
    void failingJoinKeyDoesNotWaitForAManyToManyJoin() {
        String plan = ENGINE.execute(
                        "EXPLAIN SELECT max(c.id) FROM refs a JOIN orders o ON o.id = CAST(a.text AS integer) JOIN refs c ON c.kind = a.kind")
                .rows()
                .getFirst()
                .toString();

        assertThat(plan).containsPattern("Join INNER on kind.*HashJoin");
    }

    @Test
    void failingJoinKeyStaysAKeyBesideATableThatMatchesBothSides() {
        try (LocalEngine engine = LocalEngine.createWithTables(List.of(
                "CREATE TABLE t AS SELECT id, CAST(id AS varchar) code, id % 7 g, id % 30 d FROM UNNEST(sequence(0, 9999)) u(id)",
                "CREATE TABLE r AS SELECT d, d % 7 g FROM UNNEST(sequence(0, 40)) u(d)"))) {
            String plan = engine.execute(
                            "EXPLAIN SELECT count(*) FROM t a JOIN t b ON a.id = CAST(b.code AS bigint) JOIN r ON r.g = a.g AND r.d = b.d")
                    .rows()
                    .getFirst()
                    .get(0)
                    .asString();

            assertThat(plan).contains("HashJoin").doesNotContainPattern("Join.* where (?!is_error)");
            assertThat(plan).containsPattern("HashJoin \\w+ on [^\\n]*expression");
            // Each join that is no plain hash join reads only the rows of one input whose key fails.
            assertThat(plan.lines().filter(line -> line.matches(".*(NestedLoopJoin|Join.* where ).*")))
                    .hasSameSizeAs(plan.lines()
                            .filter(line -> line.matches(" *Filter is_error\\(\\S+\\)"))
                            .toList());
        }
    }

    @Test
    void failingConditionFailsForARowThatNothingDrops() {
        assertThat(ENGINE.execute(
                                "SELECT count(*) FROM refs r JOIN kinds k ON k.kind = r.kind JOIN orders o ON o.id = CAST(r.text AS integer)")
                        .errorName())
                .isEqualTo("INVALID_CAST_ARGUMENT");
    }

    @Test
    void aggregateArgumentIsComputedForTheRowsOfItsFilter() {
        assertValue("SELECT max(CAST(text AS integer)) FILTER (WHERE kind = 1) FROM refs", 999);
        assertValue(
                "SELECT sum(DISTINCT amount * 2) FILTER (WHERE kind = 1 AND random() < 2) FROM refs GROUP BY id < 0",
                2);
        assertValue("SELECT array_agg(id ORDER BY CAST(text AS integer)) FILTER (WHERE kind = 1)[1] FROM refs", 1);
        assertValue(
                "SELECT odd FROM (SELECT kind, text FROM refs) PIVOT (max(CAST(text AS integer)) FOR kind IN (1 AS odd))",
                999);
    }

    @Test
    void overflowIsNotRaisedForARowThatAJoinDrops() {
        assertValue("SELECT count(*) FROM %s WHERE amount * 2 = 2".formatted(ORDER_REFS), 500);
    }

    @Test
    void keyOfAnOuterJoinIsNotEvaluatedForARowThatAnotherKeyDrops() {
        assertValue(
                "SELECT count(o.id) FROM refs r LEFT JOIN orders o ON r.kind * 100 = o.id + 99 AND CAST(o.id AS varchar) = url_decode(r.text)",
                1);
    }

    @Test
    void divisionOverTwoTablesGuardsAFunction() {
        assertValue(
                "SELECT count(*) FROM refs r JOIN kinds k ON r.kind = k.kind WHERE 10 / (r.kind + length(name)) = 1 AND url_decode(text) = text",
                500);
    }

    @Test
    void castFromTextOfTwoTablesGuardsAFunction() {
        assertValue(
                "SELECT count(*) FROM refs r JOIN kinds k ON r.kind = k.kind WHERE CAST(IF(name = 'order', text, '0') AS integer) > 0 AND url_decode(text) = text",
                500);
    }

    @Test
    void correlatedSumOverflowsOnlyInAGroupThatIsRead() {
        String sql = "SELECT (SELECT sum(amount) FROM refs r WHERE r.kind = k.kind %s) FROM kinds k WHERE name = '%s'";
        for (String grouping : List.of("", "GROUP BY divisor")) {
            assertValue(sql.formatted(grouping, "order"), 500);
            assertThat(ENGINE.execute(sql.formatted(grouping, "note")).errorName())
                    .isEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
        }
    }

    @Test
    void deferredErrorKeepsItsNameAndMessage() {
        assertThat(ENGINE.execute(
                        "SELECT (SELECT max(CAST(text AS integer)) FROM refs r WHERE r.kind = k.kind) FROM kinds k"))
                .isEqualTo(ENGINE.execute("SELECT CAST(text AS integer) FROM refs"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM refs r JOIN orders o ON %s",
                "SELECT count(o.id) FROM refs r LEFT JOIN orders o ON %s",
                "SELECT count(r.id + o.id) FROM refs r FULL JOIN orders o ON %s",
                "SELECT count(*) FROM refs r JOIN orders o ON %s JOIN kinds k ON k.kind = o.id % 2",
                "SELECT count(*) FROM refs r WHERE EXISTS (SELECT 1 FROM orders o WHERE %s)",
                "SELECT 1000 - count(*) FROM refs r WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE %s)"
            })
    void joinKeyThatOverflowsFailsUnlessItsRowIsDropped(String template) {
        for (String key : List.of("o.id = r.amount * 2", "o.id = r.amount + r.amount")) {
            assertValue(template.replace("%s", key + " AND o.id < r.kind * 10"), 500);
            assertThat(ENGINE.execute(template.replace("%s", key + " AND o.id > r.kind"))
                            .errorName())
                    .isEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, row_number() OVER (PARTITION BY kind ORDER BY id) n FROM refs",
                "SELECT kind, abs(amount % 7) n FROM refs",
                "SELECT kind, count(*) n FROM refs GROUP BY kind, text",
                "SELECT kind, CAST(TRY_CAST(id AS integer) AS bigint) n FROM refs",
                "SELECT kind, length(text) n FROM refs UNION ALL SELECT kind, year(TRY_CAST(text AS date)) FROM refs"
            })
    void joinKeyThatCannotOverflowNeedsNoDeferredError(String relation) {
        assertThat(explainQuery("WITH t AS (%s) SELECT count(*) FROM t a JOIN t b ON a.kind = b.kind AND a.n = b.n + 1"
                        .formatted(relation)))
                .doesNotContain("error");
    }

    @Test
    void joinKeyWithAnInvalidIntervalFails() {
        String sql = """
                WITH days AS (SELECT id, date_add('day', id, DATE '2024-01-01') d FROM orders)
                SELECT count(*) FROM days a JOIN days b ON a.d = b.d + INTERVAL '1' %s AND a.id > b.id""";
        assertValue(sql.formatted("DAY"), 9);
        assertThat(ENGINE.execute(sql.formatted("HOUR")).errorName()).isEqualTo("INVALID_FUNCTION_ARGUMENT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN", "FULL JOIN"})
    void seriesOfFailingJoinKeysIsNotExponential(String kind) {
        for (String condition : List.of(
                "o%1$s.id = r.id AND url_decode(r.text) = CAST(o%1$s.id AS varchar(9))",
                "o%1$s.id <= r.kind * 10 - 1 AND url_decode(r.text) = CAST(o%1$s.id AS varchar(9))")) {
            String joins = IntStream.range(0, 16)
                    .mapToObj(index ->
                            " %s orders o%s ON r.kind = 1 AND %s".formatted(kind, index, condition.formatted(index)))
                    .collect(Collectors.joining());
            assertValue("SELECT count(o15.id + r.id) FROM refs r" + joins, 5);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " AND EXISTS (SELECT 1 FROM refs r WHERE r.kind = k.kind AND CAST(text AS integer) > %s)",
                " AND kind + 30 IN (SELECT id + 2 * %s FROM refs r WHERE r.kind = k.kind)"
            })
    void seriesOfFailingSemiJoinsIsNotExponential(String condition) {
        String conditions =
                IntStream.range(0, 16).mapToObj(condition::formatted).collect(Collectors.joining());
        assertValue("SELECT count(*) FROM kinds k WHERE name = 'order'" + conditions, 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(o.id) FROM refs r LEFT JOIN orders o ON CAST(text AS bigint) = o.id AND o.id < %s",
                "SELECT count(o.id + r.id) FROM refs r FULL JOIN orders o ON CAST(text AS bigint) = o.id AND o.id < %s",
                "SELECT count(r.id) FROM orders o LEFT JOIN refs r ON r.id = 10 / o.id AND sqrt(r.id) < %s",
                "SELECT count(*) FROM (TABLE refs UNION ALL TABLE refs) r JOIN kinds k ON r.id = 10 / k.kind WHERE random() < %s",
                "SELECT count(*) FROM refs r JOIN orders o ON o.id = 10 / divisor AND o.id < %s JOIN refs s ON s.kind = o.id",
                "SELECT 1000 - count(*) FROM refs r WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.id = amount * 2 AND o.id < %s)"
            })
    void onlyKeyOfAJoinDoesNotFailIfTheOtherInputIsEmpty(String sql) {
        assertValue(sql.formatted(0), 0);
        assertThat(ENGINE.execute(sql.formatted(1)).errorName())
                .isIn("INVALID_CAST_ARGUMENT", "DIVISION_BY_ZERO", "NUMERIC_VALUE_OUT_OF_RANGE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"IF(divisor = 0, fail('invalid'), true)", "CAST(text AS integer) + random() > 0"})
    void conditionThatCannotBeDeferredRunsAfterSubqueries(String condition) {
        conditionRunsAfterJoinsAndSubqueries(condition);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kind > random()", "IF(kind < 0, fail('invalid'), kind > 0)"})
    void conditionThatCannotMoveIsAGuard(String guard) {
        assertValue("SELECT count(*) FROM refs WHERE %s AND CAST(text AS integer) > 0".formatted(guard), 500);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM refs r JOIN orders o ON %s",
                "SELECT count(r.id + o.id) FROM refs r FULL JOIN orders o ON %s",
                "SELECT count(*) FROM (SELECT * FROM refs WHERE id < 10) r JOIN (SELECT id FROM refs) o ON %s",
                "SELECT 1000 - count(*) FROM refs r WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE %s)"
            })
    void failingKeyInADisjunctionRaisesItsErrorUnlessItIsGuarded(String sql) {
        String condition = "(%s AND CAST(r.text AS bigint) = o.id) OR r.id = o.id + 5000";
        for (String guard : List.of("r.kind = 1", "r.kind * 2 = o.id % 2 + 1", "r.kind * 5000 > o.id")) {
            assertValue(sql.formatted(condition.formatted(guard)), 5);
        }
        for (String guard : List.of("true", "r.kind < 2 AND o.id > 0", "r.kind = o.id % 2")) {
            assertThat(ENGINE.execute(sql.formatted(condition.formatted(guard))).errorName())
                    .as(guard)
                    .isEqualTo("INVALID_CAST_ARGUMENT");
        }
    }

    /** Each of 500 failing rows passes with a probability of 0.1, but a single representative of them mostly would not. */
    @Test
    void randomConditionDoesNotDropAllFailingRowsTogether() {
        for (int offset = 0; offset < 10; offset++) {
            String sql = "SELECT count(*) FROM refs r JOIN orders o ON o.id = CAST(r.text AS bigint) AND o.id >= r.kind"
                    + " WHERE floor(random() * 10) = " + offset;
            assertThat(ENGINE.execute(sql).errorName()).isEqualTo("INVALID_CAST_ARGUMENT");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r.id, s.id FROM refs r FULL JOIN refs s ON CAST(r.text AS bigint) = s.id AND s.kind <= r.kind",
                "SELECT r.id FROM refs r LEFT JOIN refs s ON CAST(r.text AS bigint) = s.id AND s.kind <= r.kind WHERE s.id IS NULL OR s.kind > 0",
                "SELECT r.id FROM refs r JOIN kinds k ON r.kind = k.kind WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE CAST(r.text AS bigint) = o.id AND o.id >= r.kind)"
            })
    void limitRaisesTheErrorOfAFailingKeyWithoutSavingTheJoin(String query) {
        String sql = query + " LIMIT 10";
        assertThat(explainQuery(sql)).doesNotContain("Materialize");
        assertThat(ENGINE.execute(sql).errorName()).isEqualTo("INVALID_CAST_ARGUMENT");
    }

    /** The joins would return 500 * 1000^4 rows if each failing row were paired with each row. */
    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void rowWhoseKeyFailsIsNotPairedWithEveryRow(String kind) {
        String joins = IntStream.range(0, 4)
                .mapToObj(index -> " %s refs s%2$s ON s%2$s.id = r.amount * (%2$s + 2) AND s%2$s.id >= r.kind"
                        .formatted(kind, index))
                .collect(Collectors.joining());
        String sql = "SELECT (SELECT count(*) FROM refs r" + joins
                + " WHERE r.kind = k.kind) FROM kinds k WHERE name = '%s'";
        assertValue(sql.formatted("order"), 500);
        assertThat(ENGINE.execute(sql.formatted("note")).errorName()).isEqualTo("NUMERIC_VALUE_OUT_OF_RANGE");
    }

    @Test
    void laterJoinOnTheOtherInputDropsARowWhoseKeyFails() {
        assertValue("""
                SELECT count(*) FROM (VALUES 0, 1, 2, 3, 6) f(x) JOIN (VALUES (6, 1), (3, 2)) d(k, y) ON 6 / f.x = d.k
                JOIN (VALUES 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17) e(y) ON d.y = e.y""", 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN refs b ON %s",
                "LEFT JOIN refs b ON %s",
                "RIGHT JOIN refs b ON %s",
                "FULL JOIN refs b ON %s",
                "WHERE EXISTS (SELECT 1 FROM refs b WHERE %s)",
                "WHERE NOT EXISTS (SELECT 1 FROM refs b WHERE %s)"
            })
    void parsedKeyIsHashedBesideAKeyWithFewValues(String join) {
        for (String key : List.of("CAST(a.text AS bigint) = b.id", "a.id = b.id / b.divisor")) {
            assertThat(explainQuery("SELECT count(*) FROM refs a " + join.formatted("a.kind = b.kind AND " + key)))
                    .containsPattern("HashJoin \\w+ on \\S+ = \\S+ AND \\S+ = ")
                    .doesNotContainPattern("HashJoin \\w+ on \\S+ = \\S+ where");
        }
    }

    @Test
    void seriesOfParsedKeysBesideSelectiveKeysHasOneSecondJoin() {
        assertThat(explainSeriesOfParsedKeys("id")).containsOnlyOnce("Union");
    }

    @Test
    void eachParsedKeyOfALongSeriesIsHashed() {
        String plan = explainSeriesOfParsedKeys("kind");

        // Each join with one key and a filter is a mark join whose key is null unless the parsed key fails.
        assertThat(Pattern.compile("HashJoin (\\w+) on (\\S+) = \\S+ where")
                        .matcher(plan)
                        .results())
                .isNotEmpty()
                .allSatisfy(join -> {
                    assertThat(join.group(1)).isEqualTo("LEFT_MARK");
                    assertThat(plan)
                            .contains(join.group(2)
                                    + " := case(not(error_of(CAST(text AS bigint)) IS NULL), kind, NULL)");
                });
    }

    @Test
    void eachParsedKeyOfALongSeriesOfInnerJoinsIsHashed() {
        assertThat(explainQuery(IntStream.range(0, 8)
                        .mapToObj(
                                " JOIN refs s%1$s ON s%1$s.amount = CAST(r.text AS bigint) AND s%1$s.kind = r.kind"
                                        ::formatted)
                        .collect(Collectors.joining("", "SELECT count(*) FROM refs r", ""))))
                .doesNotContainPattern("HashJoin \\w+ on \\S+ = \\S+ where");
    }

    @Test
    void onlyKeyAfterAShortSeriesDoesNotFailForARowThatALaterJoinDrops() {
        assertValue(createSeriesWithOnlyKey(1), 5);
    }

    @Test
    @ExpectedFailure("long-series-of-failing-keys-is-not-hashed")
    void onlyKeyAfterALongSeriesDoesNotFailForARowThatALaterJoinDrops() {
        assertValue(createSeriesWithOnlyKey(8), 5);
    }

    private static String createSeriesWithOnlyKey(int length) {
        String series = IntStream.range(0, length)
                .mapToObj(
                        " LEFT JOIN orders s%1$s ON s%1$s.id %% 2 = r.kind AND url_decode(CAST(s%1$s.id AS varchar)) = r.text"
                                ::formatted)
                .collect(Collectors.joining());
        return """
                SELECT count(*) FROM refs r%s JOIN orders o ON o.id = CAST(IF(s%s.id < 0, '', r.text) AS bigint)
                WHERE NOT EXISTS (SELECT 1 FROM kinds k WHERE k.kind = r.kind AND k.kind = 0 AND o.id >= k.kind)""".formatted(series, length - 1);
    }

    @Test
    void savedSourceOfASubqueryHasTheConditionsOfItsClause() {
        assertThat(explainQuery("""
                SELECT count(*) FROM (SELECT *, row_number() OVER (PARTITION BY kind) n FROM refs) r
                JOIN orders o ON o.id = CAST(r.text AS bigint)
                WHERE r.kind = 1 AND 0 < (SELECT count(*) FROM kinds k WHERE k.kind < r.n)""")).containsPattern("Scan memory.default.refs .* where kind\\S* = 1");
    }

    @Test
    void groupingKeysBelowHavingNeedNoSecondJoin() {
        assertThat(explainQuery("""
                SELECT o.id, k.name FROM refs r JOIN orders o ON o.id = CAST(r.text AS bigint) JOIN kinds k ON k.kind = 1 / r.divisor
                GROUP BY 1, 2 HAVING count(*) > 1""")).doesNotContain("Union");
    }

    @Test
    @ExpectedFailure("failing-key-pairs-are-quadratic")
    void failingRowsAreNotPairedIfALaterConditionReadsBothInputs() {
        assertThat(explainQuery("""
                SELECT count(*) FROM refs r JOIN (SELECT * FROM refs WHERE id < 50) s ON CAST(s.text AS bigint) = r.id
                WHERE EXISTS (SELECT 1 FROM orders o WHERE o.id = r.id AND o.id > s.id)""")).doesNotContain("NestedLoopJoin");
    }

    @Test
    void outerJoinRaisesTheErrorOfItsKeyBeforeTheNextJoin() {
        assertThat(explainQuery("""
                SELECT count(*) FROM refs r LEFT JOIN refs s ON CAST(s.text AS bigint) = r.id AND s.id < r.id
                JOIN kinds k ON k.kind = coalesce(s.kind, r.kind)""")).containsSubsequence("Union", "raise(", "NestedLoopJoin");
    }

    @Test
    void conditionIsNotEvaluatedAgainAboveAJoinThatRepeatsItsRows() {
        assertThat(explainQuery("SELECT r.id FROM refs r JOIN kinds k ON r.kind = k.kind WHERE url_decode(name) > 'a'"))
                .containsSubsequence("raise(", "HashJoin", "error_of(");
    }

    private static String explainSeriesOfParsedKeys(String otherKey) {
        return explainQuery(IntStream.range(0, 8)
                .mapToObj(index ->
                        " LEFT JOIN refs s%1$s ON s%1$s.amount = CAST(r.text AS bigint) AND s%1$s.%2$s = r.%2$s"
                                .formatted(index, otherKey))
                .collect(Collectors.joining("", "SELECT count(*) FROM refs r", "")));
    }

    private static String explainQuery(String sql) {
        return ENGINE.execute("EXPLAIN " + sql).rows().getFirst().get(0).asString();
    }

    private static void assertValue(String sql, long expected) {
        StatementOutcome outcome = ENGINE.execute(sql);
        assertThat(outcome.toLines(true))
                .as("%s %s", sql, outcome.errorMessage())
                .hasSize(2)
                .endsWith("[" + expected + "]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAST(kind = 0 AS decimal(1, 1)) = 0", "CAST(kind = 1 AS varchar(4)) = 'true'"})
    void castOfABooleanRunsAfterJoins(String condition) {
        assertValue(
                "SELECT count(*) FROM refs WHERE id + kind IN (SELECT id + 1 FROM refs WHERE kind = 1) AND id IN (SELECT id FROM refs WHERE kind = 1) AND "
                        + condition,
                500);
    }

    @Test
    void deferredConjunctOfASubqueryKeepsItsColumnsBesideAnEarlierError() {
        assertValue("""
                WITH t AS (SELECT id, id + 1 z, CAST(id AS varchar) g FROM orders)
                SELECT count(*) FROM (SELECT row_number() OVER (ORDER BY id) id, z FROM t) r
                WHERE (SELECT count(*) FROM (SELECT * FROM t WHERE 7 / z <> 2) a WHERE a.id <> r.id AND 7 / a.z >= r.z) > 0
                    AND r.z IN (SELECT b.id FROM t b WHERE CAST(b.g AS integer) <= r.z)
                    AND NOT EXISTS (SELECT 1 FROM t c WHERE c.id = r.id + 5)""", 3);
    }
}
