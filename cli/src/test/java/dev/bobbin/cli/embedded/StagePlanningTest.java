package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that every way of cutting a plan into stages gives the rows of the plan in one task. */
class StagePlanningTest {
    private static final Catalogs CATALOGS = CatalogLoader.load(Configuration.of(Map.of()));
    private static final LocalQueryRunner RUNNER =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(8, 4, 64 << 20, 128 << 20));
    private static final Map<String, String> GROUPED_PARTITION_SETTINGS = Map.of(
            "max_task_input_size", "1kB", "join_distribution_type", "PARTITIONED", "hash_partition_count", "128");
    private static final List<Map<String, String>> DISTRIBUTED_SETTINGS = List.of(
            Map.of("max_task_input_size", "4kB"),
            Map.of("max_task_input_size", "4kB", "join_distribution_type", "PARTITIONED"),
            Map.of("max_task_input_size", "1B", "join_distribution_type", "PARTITIONED", "hash_partition_count", "4"),
            GROUPED_PARTITION_SETTINGS,
            Map.of("max_task_input_size", "16kB", "join_distribution_type", "BROADCAST"));

    @AfterAll
    static void closeRunner() {
        RUNNER.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT customer_id, count(*), count(DISTINCT origin_depot_id) FROM shipments GROUP BY 1 ORDER BY 1",
                "SELECT s.customer_id, count(*), count(c.name) FROM shipments s LEFT JOIN customers c ON s.customer_id = c.customer_id GROUP BY 1 ORDER BY 1",
                "SELECT c.customer_id, count(*), count(s.shipment_id) FROM shipments s RIGHT JOIN customers c ON s.customer_id = c.customer_id AND s.shipment_id % 50 = 0 GROUP BY 1 ORDER BY 1",
                "SELECT s.shipment_id, i.shipment_id, count(*) FROM shipments s FULL JOIN invoices i ON s.shipment_id = i.shipment_id AND i.amount > 100 GROUP BY 1, 2 ORDER BY 1, 2",
                "SELECT count(*) FROM (SELECT DISTINCT customer_id FROM shipments) s JOIN invoices i ON s.customer_id IS NOT DISTINCT FROM i.customer_id",
                "SELECT count(*) FROM shipments s WHERE NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.amount > 50)",
                "SELECT count(*) FROM customers c WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.shipment_id % 9 = 0)",
                "SELECT shipment_id IN (SELECT shipment_id FROM invoices WHERE amount > 50), count(*) FROM shipments GROUP BY 1 ORDER BY 1",
                "SELECT s.shipment_id IN (SELECT shipment_id FROM invoices i WHERE i.customer_id = s.customer_id), count(*) FROM shipments s GROUP BY 1 ORDER BY 1",
                "SELECT c.segment, count(*) FROM scan_events e JOIN shipments s ON e.tracking_number = s.tracking_number JOIN customers c ON s.customer_id = c.customer_id WHERE c.country = 'DE' GROUP BY 1 ORDER BY 1",
                "SELECT tracking_number, event_id FROM scan_events ORDER BY 1 DESC NULLS FIRST, 2",
                "SELECT event_id FROM scan_events ORDER BY event_time, event_id OFFSET 1000 LIMIT 70",
                "SELECT count(*) FROM (SELECT * FROM scan_events WHERE event_id % 3 = 0 LIMIT 9000)",
                "SELECT * FROM (SELECT customer_id, shipment_id, rank() OVER (PARTITION BY customer_id ORDER BY origin_depot_id) r FROM shipments) WHERE r <= 2 ORDER BY 1, 2",
                "SELECT sum(r * shipment_id) FROM (SELECT shipment_id, row_number() OVER (PARTITION BY customer_id ORDER BY shipment_id) r FROM shipments)",
                "SELECT shipment_id, rank() OVER w, dense_rank() OVER w, count(carrier_id) OVER w, sum(carrier_id) OVER w, min(carrier_id) OVER w, max(tracking_number) OVER w FROM shipments WINDOW w AS (PARTITION BY customer_id ORDER BY origin_depot_id DESC) ORDER BY 1",
                "SELECT invoice_id, lag(paid_date) OVER w, lead(paid_date) OVER w, first_value(paid_date) OVER w, last_value(amount) OVER w, sum(amount) OVER w FROM invoices WINDOW w AS (PARTITION BY customer_id ORDER BY invoice_date, invoice_id) ORDER BY 1",
                "SELECT invoice_id, row_number() OVER w, last_value(paid_date) OVER w, sum(amount) OVER w, max(paid_date) OVER w FROM invoices WINDOW w AS (ORDER BY invoice_number ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) ORDER BY 1",
                "SELECT invoice_id, avg(amount) OVER (PARTITION BY customer_id), count(*) OVER () FROM invoices ORDER BY 1",
                "SELECT count(DISTINCT previous) FROM (SELECT lag(invoice_id) OVER (PARTITION BY invoice_type ORDER BY invoice_date) previous FROM invoices)",
                "SELECT x, count(*) FROM (SELECT count(*) x FROM shipments UNION ALL VALUES 1, 2 UNION ALL SELECT customer_id FROM invoices) GROUP BY 1 ORDER BY 1",
                "WITH t AS (SELECT customer_id, sum(amount) a FROM invoices GROUP BY 1) SELECT customer_id FROM t WHERE a > (SELECT avg(a) FROM t) ORDER BY 1",
                "SELECT count(*) FROM depots a FULL JOIN depots b ON a.capacity < b.capacity - 100",
                "SELECT status, count(DISTINCT tracking_number), count(DISTINCT carrier_id), array_sort(array_agg(DISTINCT service_level)), sum(DISTINCT piece_count) FILTER (WHERE is_fragile), count(*) FROM shipments GROUP BY ROLLUP (status) ORDER BY 1",
                "SELECT count(DISTINCT event_id), count(DISTINCT CASE WHEN depot_id < 9 THEN event_id END), sum(DISTINCT event_id / 2) FILTER (WHERE dwell_minutes > 600), count(DISTINCT (depot_id, event_type)) FROM scan_events",
                "SELECT count(*), count(d.code) FROM shipments s LEFT JOIN depots d ON d.depot_id = s.origin_depot_id OR d.capacity = s.shipment_id",
                "SELECT customer_id, r % 3, sum(s) FROM (SELECT *, sum(r) OVER (PARTITION BY customer_id ORDER BY invoice_id) s FROM (SELECT customer_id, invoice_id, rank() OVER (PARTITION BY customer_id ORDER BY amount) r FROM invoices) WHERE r % 5 > 0) GROUP BY 1, 2 ORDER BY 1, 2",
                "SELECT count(*), max(shipment_id) FROM shipments WHERE shipment_id < 0"
            })
    void distributedPlansReturnTheSameRows(String sql) {
        LocalQueryRunner.Result expected = execute(sql, "tiny", Map.of());

        for (Map<String, String> settings : DISTRIBUTED_SETTINGS) {
            assertThat(execute(sql, "tiny", settings).rows()).as("%s", settings).isEqualTo(expected.rows());
        }
    }

    /** The planner underestimates {@code t}, whose keys have nulls and a hot value, and so stores too few partitions. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), sum(n * n), sum(m) FROM (SELECT count(*) n, max(x) m FROM t GROUP BY k)",
                "SELECT count(*), sum(n * n) FROM (SELECT count(*) n FROM t GROUP BY CAST(k AS varchar), x % 2)",
                "SELECT count(*), count(x), sum(x * amount) FROM t FULL JOIN invoices ON k = invoice_id",
                "SELECT count(*), sum(x * amount) FROM t JOIN invoices ON k IS NOT DISTINCT FROM nullif(invoice_id, 3)",
                "SELECT count(*), sum(n) FROM (SELECT max(x * amount) n FROM t LEFT JOIN invoices ON k = invoice_id GROUP BY k)",
                "SELECT count(*) FROM t WHERE NOT EXISTS (SELECT 1 FROM invoices WHERE invoice_id = k AND amount > x)"
            })
    void consumersSeparatePartitionsThatWereStoredTogether(String query) {
        String sql = """
        WITH t AS (
            SELECT CASE x % 20 WHEN 0 THEN NULL WHEN 1 THEN 7 ELSE (shipment_id * 7919 + x * x * 31) % 300007 END k, x
            FROM shipments, UNNEST(sequence(1, 40 + shipment_id % 3)) u(x)
            WHERE sign(x + shipment_id) = 1 AND sign(x * shipment_id) = 1)
        """ + query;
        LocalQueryRunner.Result result = execute(
                sql,
                "tiny",
                Map.of(
                        "max_task_input_size",
                        "4kB",
                        "join_distribution_type",
                        "PARTITIONED",
                        "hash_partition_count",
                        "256"));

        assertThat(result.stages().stream()
                        .flatMap(profile -> profile.stage().morsels().stream())
                        .flatMap(task -> task.slices().values().stream())
                        .filter(slice ->
                                slice.buckets() != null && slice.buckets().fraction() < 1)
                        .count())
                .isPositive();
        assertThat(result.rows()).isEqualTo(execute(sql, "tiny", Map.of()).rows());
    }

    /** SQL leaves these rows or their order open, and a retry that chose differently would lose or repeat rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT random(50), count(*), sum(sqrt(shipment_id)) FROM shipments GROUP BY 1",
                "SELECT uuid(), now(), shuffle(ARRAY[1, 2, 3, shipment_id]) FROM shipments WHERE shipment_id % 1000 = 0",
                "SELECT count(*), sum(shipment_id) FROM shipments TABLESAMPLE BERNOULLI (10)",
                "SELECT sum(shipment_id) FROM (SELECT shipment_id FROM shipments OFFSET 200000 LIMIT 200000)",
                "SELECT sum(r * invoice_id) FROM (SELECT invoice_id, row_number() OVER (ORDER BY invoice_type) r FROM invoices)",
                "SELECT origin_depot_id, any_value(shipment_id), approx_percentile(weight_kg, 0.5) FROM shipments GROUP BY 1",
                "SELECT count(*), sum(sqrt(invoice_id)) FROM invoices JOIN (SELECT * FROM shipments WHERE random() < 0.01) USING (shipment_id)",
                "SELECT segment, sum(sqrt(shipment_id)) FROM shipments s JOIN customers c ON s.customer_id = c.customer_id GROUP BY 1"
            })
    void secondRunWithTheSameSeedWritesTheSameOutput(String sql) {
        Map<String, String> settings = Map.of("max_task_input_size", "1MB", "join_distribution_type", "PARTITIONED");
        LocalQueryRunner.Result first = execute(sql, "sf1", settings);
        LocalQueryRunner.Result second = execute(sql, "sf1", settings);

        assertThat(first.stages()).anyMatch(profile -> profile.stage().morsels().size() > 1);
        assertThat(second.rows()).isNotEmpty().isEqualTo(first.rows());
        assertThat(second.stages())
                .usingRecursiveFieldByFieldElementComparatorOnFields("outputRowCount", "outputBytes")
                .isEqualTo(first.stages());
    }

    @Test
    void nondeterministicBuildSideIsComputedOnceForAHotKey() {
        String sql = """
        SELECT count(DISTINCT token) = count(DISTINCT k)
        FROM (SELECT IF(event_id % 2 = 0, 1, event_id) k FROM scan_events)
        JOIN (SELECT shipment_id k, uuid() token FROM shipments GROUP BY 1) USING (k)""";
        for (Map<String, String> settings : DISTRIBUTED_SETTINGS) {
            assertThat(execute(sql, "tiny", settings).rows())
                    .as("%s", settings)
                    .containsExactly(List.of(Value.of(true)));
        }
    }

    /** Both inputs are estimated at millions of rows, which makes the first query's join partitionable. A limit rules that out. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x, x IN (SELECT x FROM b), x NOT IN (SELECT y FROM b), x IN (SELECT x FROM b WHERE x + y < 0 OR x - y > 99) FROM a",
                "SELECT x, y FROM a WHERE x NOT IN (SELECT y + 3 FROM b)",
                "SELECT a.x, b.y FROM a FULL JOIN b ON a.x = b.x + 4 OR (a.y = b.y AND a.x < b.y)",
                "SELECT x, EXISTS (SELECT * FROM b WHERE a.x = b.x + 4 OR a.y = b.y + 6) FROM a",
                "SELECT x, y FROM a WHERE NOT EXISTS (SELECT * FROM b WHERE a.x = b.x + 4 OR a.y = b.y + 6)"
            })
    void partitionableJoinReturnsTheRowsOfTheOriginal(String query) {
        String sql = """
        WITH a AS (SELECT nullif(o_custkey, 2) x, c_custkey y FROM tpch.tiny.orders JOIN tpch.tiny.customer ON o_custkey < 9 - c_custkey),
        b AS (SELECT * FROM a %s) %s ORDER BY 1, 2""";
        String rewritten = sql.formatted("", query);
        assertThat(execute("EXPLAIN " + rewritten, "tiny", Map.of()).rows().toString())
                .doesNotContain("NULL_AWARE")
                .containsPattern("(?s)(tiny.orders.*){3}");
        assertThat(execute(rewritten, "tiny", Map.of()).rows())
                .isNotEmpty()
                .isEqualTo(execute(sql.formatted("LIMIT 1000000", query), "tiny", Map.of())
                        .rows());
    }

    /** A limit in the first table rules the rewrite out. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE o_totalprice > (SELECT 1.1 * avg(o_totalprice) FROM orders b WHERE b.o_custkey = a.o_custkey AND b.o_orderstatus = a.o_orderstatus)",
                "JOIN (SELECT o_custkey k, o_orderdate d, max(o_totalprice) m FROM orders GROUP BY 1, 2 HAVING count(*) > 1) ON k = o_custkey AND d = o_orderdate AND m = o_totalprice WHERE o_orderkey % 2 = 0"
            })
    void joinWithOwnAggregateBecomesAWindow(String clause) {
        String sql =
                "WITH orders AS (TABLE tpch.sf1.orders) SELECT count(*), sum(o_orderkey) FROM (TABLE orders %s) a %s";
        String rewritten = sql.formatted("", clause);
        assertThat(execute("EXPLAIN " + rewritten, "tiny", Map.of()).rows().toString())
                .contains("Window")
                .doesNotContain("Join");
        assertThat(execute(rewritten, "tiny", Map.of()).rows())
                .isEqualTo(execute(sql.formatted("LIMIT 9000000", clause), "tiny", Map.of())
                        .rows());
    }

    /** The calls of {@code reverse} hide from the upper operators that the rows are still in the order of the lowest window. */
    @Test
    void operatorsAboveAWindowReuseItsOrder() {
        String sql = """
                WITH gaps AS (SELECT *, IF(lag(depot_id) OVER (PARTITION BY tracking_number ORDER BY event_time, event_id) < depot_id, 0, 1) gap FROM scan_events),
                sessions AS (SELECT *, sum(gap) OVER (PARTITION BY %s ORDER BY event_time) session FROM gaps WHERE event_id %% 9 > 0)
                SELECT %1$s, session, count(*), sum(event_id) FROM sessions GROUP BY 1, 2 ORDER BY 1, 2""";

        assertThat(execute(sql.formatted("tracking_number"), "tiny", Map.of()).rows())
                .isEqualTo(execute(sql.formatted("reverse(reverse(tracking_number))"), "tiny", Map.of())
                        .rows());
    }

    /** The inputs of the join are too large to broadcast. The addition hides that the counted value is its key. */
    @Test
    void distinctValuesOfAPartitionKeyAreMarkedByAWindow() {
        String sql = """
                SELECT status, count(DISTINCT %s), sum(DISTINCT %1$s) FILTER (WHERE dwell_minutes > 60), count(DISTINCT event_time),
                    max(s.tracking_number || service_level || event_type || e.tracking_number)
                FROM scan_events e JOIN shipments s ON s.shipment_id = event_id / 3 GROUP BY 1 ORDER BY 1""";

        assertThat(execute("EXPLAIN " + sql.formatted("s.shipment_id"), "sf1", Map.of())
                        .rows()
                        .toString())
                .contains("Window")
                .doesNotContain("Expand");
        assertThat(execute(sql.formatted("s.shipment_id"), "sf1", Map.of()).rows())
                .isEqualTo(execute(sql.formatted("s.shipment_id + 0 * event_id"), "sf1", Map.of())
                        .rows());
    }

    @Test
    void smallQueryRunsAsOneTask() {
        List<StageProfile> stages = execute(
                        "SELECT region, count(*) FROM shipments JOIN depots ON origin_depot_id = depot_id GROUP BY 1 ORDER BY 2",
                        "tiny",
                        Map.of())
                .stages();

        assertThat(stages)
                .singleElement()
                .satisfies(profile -> assertThat(profile.stage().morsels()).hasSize(1));
    }

    @Test
    void filterAboveRepeatedAggregateIsSavedWithIt() {
        List<StageProfile> stages =
                execute("""
     WITH t AS (SELECT customer_id FROM invoices GROUP BY 1 HAVING count(*) < 0)
     SELECT * FROM t UNION ALL SELECT * FROM t""", "tiny", Map.of("max_task_input_size", "4kB")).stages();
        assertThat(stages).hasSize(3);
        assertThat(stages.get(1).outputRowCount()).isZero();
    }

    /** The join is estimated at millions of rows, which makes the first query cascade. DISTINCT rules that out. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void cascadedRollupReturnsTheRowsOfAnExpandedOne(int keySumLimit) {
        String sql = """
     SELECT c_mktsegment, o_orderstatus, c_custkey, o_orderkey, grouping(o_orderstatus, o_orderkey),
       count(*), sum(o_totalprice), avg(c_acctbal), max(%s o_clerk), count(%1$s o_orderkey * 10000 + c_custkey)
     FROM tpch.tiny.orders JOIN tpch.tiny.customer ON o_custkey + c_custkey < %d
     GROUP BY ROLLUP (c_mktsegment, o_orderstatus, c_custkey, o_orderkey) ORDER BY 1, 2, 3, 4""";
        String cascaded = sql.formatted("", keySumLimit);
        assertThat(execute("EXPLAIN " + cascaded, "tiny", Map.of()).rows().toString())
                .containsPattern("(?s)Expand.*tiny.customer.*tiny.customer");
        assertThat(execute(cascaded, "tiny", Map.of()).rows())
                .isEqualTo(execute(sql.formatted("DISTINCT", keySumLimit), "tiny", Map.of())
                        .rows());
    }

    @Test
    void limitStopsBeforeReadingEverySplit() {
        LocalQueryRunner.Result result =
                execute("SELECT event_id FROM scan_events WHERE event_id % 1000 = 7 LIMIT 5", "sf1000", Map.of());

        assertThat(result.rows()).hasSize(5);
        assertThat(result.stages().getFirst().stage().morsels()).hasSizeLessThanOrEqualTo(8);
        assertThat(result.stages()).hasSize(2);
    }

    @Test
    void hotJoinKeyIsDividedAmongTasks() {
        List<StageProfile> stages = execute(
                        "SELECT max(name), max(tracking_number) FROM shipments s JOIN customers c ON s.customer_id = c.customer_id AND c.name > s.tracking_number",
                        "sf1",
                        Map.of("join_distribution_type", "PARTITIONED"))
                .stages();

        List<ExchangeSlice> slices = stages.stream()
                .flatMap(profile -> profile.stage().morsels().stream())
                .flatMap(task -> task.slices().values().stream())
                .toList();
        assertThat(slices).anyMatch(slice -> slice.getStartOffset(slice.partitionStart()) > 0);
    }

    @Test
    void hotWindowPartitionIsDividedIntoRanges() {
        List<StageProfile> stages = execute(
                        "SELECT max(r) FROM (SELECT row_number() OVER (PARTITION BY invoice_type ORDER BY invoice_number) r FROM invoices)",
                        "sf1",
                        Map.of())
                .stages();

        assertThat(stages).anyMatch(profile -> profile.stage().fragment().output() instanceof StageOutput.WindowRanges);
    }

    @Test
    void buildKeysFilterTheProbeScan() {
        List<StageProfile> stages = execute(
                        "SELECT count(*) FROM invoices i JOIN shipments s ON i.shipment_id = s.shipment_id WHERE s.origin_depot_id = 399",
                        "sf1",
                        Map.of())
                .stages();

        assertThat(stages)
                .anyMatch(profile -> hasRuntimeFilter(profile.stage().fragment().root()));
    }

    @Test
    void largeSortIsPartitionedByRange() {
        LocalQueryRunner.Result result =
                execute("SELECT invoice_id FROM invoices ORDER BY invoice_id DESC", "sf1", Map.of());

        assertThat(result.stages())
                .anyMatch(profile -> profile.stage().fragment().output() instanceof StageOutput.Range);
        assertThat(result.stages().getLast().stage().morsels()).hasSizeGreaterThan(4);
        assertThat(result.rows().stream()
                        .map(row -> -((Value.LongValue) row.getFirst()).value())
                        .toList())
                .hasSize(1_200_000)
                .isSorted();
    }

    private static boolean hasRuntimeFilter(PlanNode node) {
        return node instanceof RuntimeFilter || node.getInputs().stream().anyMatch(StagePlanningTest::hasRuntimeFilter);
    }

    private static LocalQueryRunner.Result execute(String sql, String schema, Map<String, String> properties) {
        return RUNNER.execute(sql, TestSessions.createFreightSession(schema, properties));
    }
}
