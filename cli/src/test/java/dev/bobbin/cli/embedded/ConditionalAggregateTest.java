package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares aggregates whose input is filtered by the conditions of their calls with aggregates of all rows. */
class ConditionalAggregateTest {
    private static final LocalQueryRunner RUNNER = new LocalQueryRunner(CatalogLoader.load(Configuration.of(Map.of())));

    /** The keys have nulls and a frequent value, and the conditions and values have nulls. A random call makes the conditions immovable. */
    private static final String QUERY = """
    WITH t AS (
        SELECT k, x, a = 1 %1$s p, b = 2 %1$s q
        FROM (SELECT customer_id k, IF(invoice_id %% 3 > 0, amount) x, day(paid_date) a, day(invoice_date) b FROM invoices)),
    g AS (SELECT k, %2$s FROM t GROUP BY k),
    s AS (SELECT shipment_id id, customer_id, weight_kg FROM shipments WHERE shipment_id %% 10 = 0)
    %3$s""";

    @AfterAll
    static void closeRunner() {
        RUNNER.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | SELECT * FROM g WHERE u IS NOT NULL
        true  | SELECT * FROM g WHERE u > 10 OR v > 10
        false | SELECT * FROM g WHERE u > 10 OR v IS NULL
        false | SELECT * FROM g WHERE u > 10 OR k > 5
        false | SELECT * FROM g
        false | SELECT * FROM (SELECT *, count(*) OVER () n FROM g) WHERE u > v
        false | SELECT * FROM (SELECT * FROM g ORDER BY k LIMIT 100) WHERE u > 0
        true  | SELECT id, k, v FROM s JOIN g ON k = customer_id WHERE u > weight_kg
        false | SELECT id, u, v FROM s JOIN g ON k = customer_id
        true  | SELECT id, u, coalesce(v, 0) FROM s LEFT JOIN g ON k = customer_id
        true  | SELECT id, u, v FROM s LEFT JOIN g ON k IS NOT DISTINCT FROM customer_id AND (u IS NULL OR id > 99)
        true  | SELECT id, k, v FROM s LEFT JOIN g ON k = customer_id AND u > weight_kg
        true  | SELECT id, w FROM s LEFT JOIN (SELECT k, u - v w FROM g) ON k = customer_id
        false | SELECT id, w FROM s LEFT JOIN (SELECT k, coalesce(u, v, 0) w FROM g) ON k = customer_id
        false | SELECT id, u, w FROM s LEFT JOIN (SELECT k, u, 1 w FROM g) ON k = customer_id
        false | SELECT id, k, u, v FROM s LEFT JOIN g ON k = customer_id
        false | SELECT id, u, v FROM s LEFT JOIN g ON k / 2 = customer_id
        false | SELECT id, u, v FROM s RIGHT JOIN g ON k = customer_id AND u > weight_kg
        false | SELECT id, u, v FROM s FULL JOIN g ON k = customer_id AND u > weight_kg
        true  | SELECT id FROM s WHERE NOT EXISTS (SELECT 1 FROM g WHERE k = customer_id AND u > weight_kg)
        false | SELECT * FROM g WHERE NOT EXISTS (SELECT 1 FROM s WHERE k = customer_id AND u > weight_kg)
        false | SELECT id, weight_kg IN (SELECT u FROM g WHERE k = customer_id) FROM s
        true  | SELECT count_if(p), count(DISTINCT x) FILTER (WHERE q), avg(IF(p, x)) FROM t
        """)
    void inputIsFilteredOnlyIfEmptyGroupsAreIgnored(boolean expectsFilter, String query) {
        assertSameRows(expectsFilter, "max(CASE WHEN p THEN x END) u, sum(x) FILTER (WHERE q) v", query);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | count_if(p) u, count(DISTINCT x) FILTER (WHERE q)                    | u > 0
        false | count_if(p) u, count(DISTINCT x) FILTER (WHERE q)                    | u < 2
        true  | count_if(p) u, count(CASE WHEN p THEN x WHEN q THEN 1 END)           | u > 0
        true  | count_if(p) u, array_agg(x ORDER BY x) FILTER (WHERE q)              | u > 0
        false | count_if(p) u, cardinality(array_agg(IF(q, x)))                      | u > 0
        false | count_if(p) u, sum(IF(p, x, 0))                                      | u > 0
        false | count_if(p) u, count(*)                                              | u > 0
        """)
    void inputIsFilteredOnlyIfEveryCallSkipsTheRows(boolean expectsFilter, String calls, String condition) {
        assertSameRows(expectsFilter, calls, "SELECT * FROM g WHERE " + condition);
    }

    @Test
    void groupingKeyFailsForRowsThatNoCallReads() {
        assertThatThrownBy(() -> execute(
                        "SELECT 100 / (invoice_id - 7) FROM invoices GROUP BY 1 HAVING count_if(invoice_id = 1) > 0"))
                .hasMessageContaining("by zero");
    }

    private static void assertSameRows(boolean expectsFilter, String calls, String query) {
        String sql = QUERY.formatted("", calls, query);
        String unfilteredSql = QUERY.formatted("AND random() < 2", calls, query);
        LocalQueryRunner.Result result = execute(sql);

        assertThat(hasFilteredScan(sql)).isEqualTo(expectsFilter);
        assertThat(hasFilteredScan(unfilteredSql)).isFalse();
        assertThat(result.stages()).hasSizeGreaterThan(1);
        assertThat(HashMultiset.create(result.rows()))
                .isNotEmpty()
                .isEqualTo(HashMultiset.create(execute(unfilteredSql).rows()));
    }

    private static boolean hasFilteredScan(String sql) {
        return execute("EXPLAIN " + sql).rows().toString().matches("(?s).*tiny\\.invoices \\[[^]]*] where.*");
    }

    private static LocalQueryRunner.Result execute(String sql) {
        return RUNNER.execute(
                sql,
                TestSessions.createFreightSession(
                        "tiny", Map.of("max_task_input_size", "64B", "join_distribution_type", "PARTITIONED")));
    }
}
