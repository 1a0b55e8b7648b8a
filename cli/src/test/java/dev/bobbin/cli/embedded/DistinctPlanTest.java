package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the plans that read a large input once for each kind of call with the plans that read it once. */
class DistinctPlanTest {
    private static final LocalQueryRunner RUNNER = new LocalQueryRunner(
            CatalogLoader.load(Configuration.of(Map.of())), new PlanningLimits(4, 2, 64 << 20, 128 << 20));

    /** 150,000 rows with nulls in keys and values, a frequent key, a frequent value, and a group whose values are all null. */
    private static final String INPUT = """
    (SELECT nullif(c_nationkey, 3) a, IF(c_custkey % 2 = 0, 'hot', nullif(c_mktsegment, 'BUILDING')) b, c_custkey / 3 fine,
        CASE WHEN c_nationkey = 5 THEN NULL WHEN c_custkey % 4 = 0 THEN 7 ELSE c_custkey % 50021 END x,
        substr(c_name, 1, 17) text, IF(c_nationkey <> 6, c_acctbal) amount
    FROM tpch.sf1.customer)""";

    private static final String PLAIN_CALLS =
            "count(*), count(x), sum(x), sum(amount), avg(amount), max(text), min(a), sum(amount) FILTER (WHERE x > 40000), bool_or(x = 9)";

    @AfterAll
    static void closeRunner() {
        RUNNER.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        a, b, grouping(a, b), count(DISTINCT x)                                    | true                  | ROLLUP (a, b)
        a, b, count(DISTINCT x) FILTER (WHERE amount > 0), sum(DISTINCT x)         | true                  | CUBE (a, b)
        a, b, count(DISTINCT text) FILTER (WHERE a = 1)                            | true                  | GROUPING SETS (a, b, b) HAVING count(*) > 5900
        a, count(DISTINCT x)                                                       | a <> 24               | GROUPING SETS (a, (), ())
        fine, count(DISTINCT x), count(DISTINCT text) FILTER (WHERE amount > 0)    | true                  | fine
        """)
    void copiesGiveTheRowsOfOneRead(String columns, String condition, String grouping) {
        String sql = "SELECT %s, %s FROM %s WHERE (%s) GROUP BY %s"
                .formatted(columns, PLAIN_CALLS, INPUT, condition, grouping);
        String singleReadSql = sql.replace(" GROUP BY", " AND random() < 2 GROUP BY");

        assertThat(countScans(sql)).isGreaterThan(1);
        assertThat(countScans(singleReadSql)).isEqualTo(1);
        assertThat(readRows(sql)).isNotEmpty().isEqualTo(readRows(singleReadSql));
    }

    /** The planner expects the join to keep every row. */
    @ParameterizedTest
    @ValueSource(strings = {"ROLLUP (a, b)", "()"})
    void emptyInputHasOneTotal(String grouping) {
        String sql =
                "SELECT count(DISTINCT x), count(*), sum(amount) FROM %s JOIN tpch.sf1.nation ON b = n_name GROUP BY %s"
                        .formatted(INPUT, grouping);

        assertThat(countScans(sql)).isEqualTo(2);
        assertThat(readRows(sql)).containsExactly(List.of(Value.of(0), Value.of(0), Value.NULL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLUP (a, b)", "()"})
    void emptyInputWithAComputedKeyHasOneTotal(String grouping) {
        String sql =
                "SELECT count(DISTINCT x), count(*), sum(amount) FROM %s JOIN tpch.sf1.nation ON a = n_nationkey + 100 GROUP BY %s"
                        .formatted(INPUT, grouping);

        assertThat(readRows(sql)).containsExactly(List.of(Value.of(0), Value.of(0), Value.NULL));
        assertThat(countScans(sql)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE random() < 0.99", "LIMIT 140000", "ORDER BY c_nationkey LIMIT 140000"})
    void inputThatMayDifferIsReadOnce(String clause) {
        String sql =
                "SELECT DISTINCT count(DISTINCT c_custkey) = count(*) FROM (SELECT * FROM tpch.sf1.customer %s) GROUP BY ROLLUP (c_mktsegment)"
                        .formatted(clause);

        assertThat(countScans(sql)).isEqualTo(1);
        assertThat(readRows(sql)).containsExactly(List.of(Value.of(true)));
    }

    /** The values are few, so the operator keeps them as sets, whose value IDs all groups share. */
    @Test
    void eachGroupKeepsItsOwnFormOfAnEqualValue() {
        String sql = """
        SELECT k, CAST(array_agg(DISTINCT v)[1] AS varchar) FROM (VALUES (1, 0e0), (1, 0e0), (2, -0e0), (2, -0e0)) t(k, v) GROUP BY k ORDER BY k""";

        assertThat(execute(sql))
                .containsExactly(List.of(Value.of(1), Value.of("0E0")), List.of(Value.of(2), Value.of("-0E0")));
    }

    private static long countScans(String sql) {
        return Pattern.compile("sf1\\.customer")
                .matcher(execute("EXPLAIN " + sql).toString())
                .results()
                .count();
    }

    private static Multiset<List<Value>> readRows(String sql) {
        return HashMultiset.create(execute(sql));
    }

    private static List<List<Value>> execute(String sql) {
        return RUNNER.execute(sql, TestSessions.createFreightSession("tiny", Map.of("max_task_input_size", "256kB")))
                .rows();
    }
}
