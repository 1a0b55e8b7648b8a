package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.node.BloomFilterWords;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins whose build sides exceed the shared memory return the rows that they return with ample memory. */
class SharedMemoryPlanningTest {
    private static final Catalogs CATALOGS = CatalogLoader.load(Configuration.of(Map.of()));
    private static final int WIDTH = 8;

    /** No estimate knows the length of the result of {@code rpad}, and its saved bytes are few. */
    @Test
    void joinThatOverflowsIsPlannedAgain() {
        List<StageProfile> stages = executeAndCompare("""
                SELECT count(*) FROM shipments s JOIN customers c
                ON rpad(CAST(s.customer_id AS varchar), 2000, 'x') = rpad(CAST(c.customer_id AS varchar), 2000, 'x')""", "tiny", 300_000);

        assertThat(stages.getLast().stage().id())
                .as("the last stage ID, after abandoned ones")
                .isGreaterThanOrEqualTo(stages.size());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), sum(i.invoice_id) FROM invoices i JOIN shipments s ON i.invoice_id BETWEEN s.shipment_id AND s.shipment_id + 2",
                "SELECT count(*), sum(s.shipment_id) FROM invoices i LEFT JOIN shipments s ON s.shipment_id BETWEEN i.invoice_id AND i.invoice_id + 1",
                "SELECT count(*), sum(s.shipment_id) FROM shipments s RIGHT JOIN invoices i ON s.shipment_id BETWEEN i.invoice_id AND i.invoice_id + 1",
                "SELECT count(*) FROM invoices i WHERE NOT EXISTS (SELECT 1 FROM shipments s WHERE s.shipment_id BETWEEN i.invoice_id AND i.invoice_id + 1)"
            })
    void joinWithoutKeysRunsOnManyTasks(String sql) {
        assertThat(executeAndCompare(sql, "sf1", 1 << 20))
                .filteredOn(profile -> containsNode(profile.stage().fragment().root(), Join.class))
                .isNotEmpty()
                .allMatch(profile -> profile.stage().morsels().size() >= WIDTH / 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), max(e.event_time), sum(e.event_id) FROM scan_events e JOIN shipments s ON e.tracking_number = s.tracking_number WHERE s.shipment_id % 8 = 0",
                "SELECT sum(n) FROM (SELECT tracking_number, max(event_id) n FROM scan_events GROUP BY 1) RIGHT JOIN (SELECT * FROM shipments WHERE shipment_id % 8 = 0) USING (tracking_number)"
            })
    void savedBloomFilterDropsProbeRows(String sql) {
        List<StageProfile> stages = executeAndCompare(sql, "sf1", 4 << 20);

        assertThat(stages)
                .filteredOn(profile -> profile.stage().fragment().root() instanceof BloomFilterWords)
                .hasSize(1);
        assertThat(stages).allMatch(profile -> profile.outputRowCount() < 1_300_000);
    }

    /** The 125,000 keys take 62 kB at 4 bits each, and 156 kB at 10. */
    @Test
    void savedBloomFilterShrinksToItsMemory() {
        List<StageProfile> stages = executeAndCompare(
                "SELECT count(*), sum(e.event_id) FROM scan_events e JOIN shipments s ON e.tracking_number = s.tracking_number WHERE s.shipment_id % 8 = 0",
                "sf1", 150_000);

        assertThat(stages).allMatch(profile -> profile.outputRowCount() < 1_300_000);
    }

    /** No predicate removes shipments, and a quarter of the events have the ID of one. */
    @Test
    void sampleConfirmsAFilterThatOnlyDistinctCountsSuggest() {
        List<StageProfile> stages = executeAndCompare(
                "SELECT count(*), max(e.tracking_number), max(s.tracking_number), max(event_time) FROM scan_events e JOIN shipments s ON event_id = shipment_id",
                "sf1",
                16 << 20);

        assertThat(stages)
                .map(profile -> profile.stage().fragment().root())
                .filteredOn(root -> containsNode(root, RuntimeFilter.class))
                .map(root -> containsNode(root, Limit.class))
                .containsExactly(true, false);
    }

    private static boolean containsNode(PlanNode root, Class<? extends PlanNode> kind) {
        return kind.isInstance(root) || root.getInputs().stream().anyMatch(input -> containsNode(input, kind));
    }

    private static List<StageProfile> executeAndCompare(String sql, String schema, long sharedMemoryBytes) {
        LocalQueryRunner.Result result = execute(sql, schema, sharedMemoryBytes);
        assertThat(result.rows()).isEqualTo(execute(sql, schema, 1 << 30).rows());
        return result.stages();
    }

    private static LocalQueryRunner.Result execute(String sql, String schema, long sharedMemoryBytes) {
        try (LocalQueryRunner runner =
                new LocalQueryRunner(CATALOGS, new PlanningLimits(WIDTH, 2, 256 << 20, sharedMemoryBytes))) {
            return runner.execute(sql, TestSessions.createFreightSession(schema, Map.of()));
        }
    }
}
