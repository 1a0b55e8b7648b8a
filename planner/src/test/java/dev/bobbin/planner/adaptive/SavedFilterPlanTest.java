package dev.bobbin.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.Stage;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans joins for 250 workers of 10 GB without running them. */
class SavedFilterPlanTest {
    private static final PlanningLimits LIMITS = new PlanningLimits(1000, 250, 400L << 20, 1600L << 20);
    private static final int SAVED_ROW_BYTES = 8;
    private static final long SAMPLE_ROW_COUNT = 32_768;

    @Test
    void filterOfABillionKeysFitsInSharedMemory() {
        List<RuntimeFilter> filters = listScanFilters(
                "SELECT max(event_time), max(s.customer_id) FROM scan_events JOIN shipments s USING (tracking_number) WHERE origin_depot_id = 7",
                "sf37000",
                1_000_000_000,
                0);

        assertThat(filters)
                .singleElement()
                .satisfies(filter -> assertThat(filter.bloomWordCount()).isBetween(90_000_000, 100_000_000));
    }

    @ParameterizedTest
    @CsvSource({"0.98, 0", "0.2, 1"})
    void sampleDecidesWhetherAScanLoadsItsFilter(double passedFraction, int expectedFilterCount) {
        List<RuntimeFilter> filters = listScanFilters(
                "SELECT max(event_time), max(tracking_number), max(c.name) FROM scan_events JOIN customers c ON event_id = customer_id",
                "sf2000",
                100_000_000,
                (long) (passedFraction * SAMPLE_ROW_COUNT));

        assertThat(filters).hasSize(expectedFilterCount);
    }

    /** Returns the runtime filters outside of samples. A sample saves {@code passedRowCount} rows, and any other stage {@code rowCount}. */
    private static List<RuntimeFilter> listScanFilters(String sql, String schema, long rowCount, long passedRowCount) {
        Session session = Session.of("test", "freight", schema, 0);
        Planner planner = new Planner(CatalogLoader.load(Configuration.of(Map.of())));
        AdaptivePlanner.Start start =
                AdaptivePlanner.start((PlannedStatement.Query) planner.plan(sql, session), session, LIMITS);
        SyntheticStages saved = new SyntheticStages();
        List<RuntimeFilter> filters = new ArrayList<>();
        for (RemainingPlan plan = start.remainingPlan(); plan != null; ) {
            PlanningStep step = AdaptivePlanner.planNextStep(start.inputs(), plan, saved);
            for (Stage stage : step.stages()) {
                boolean isSample =
                        PlanTrees.streamNodes(stage.fragment().root()).anyMatch(Limit.class::isInstance);
                long savedRowCount = isSample ? passedRowCount : rowCount;
                saved.addStage(
                        savedRowCount,
                        SyntheticStages.divideEqually(
                                SAVED_ROW_BYTES * savedRowCount,
                                stage.fragment().output().getPartitionCount()));
                PlanTrees.streamNodes(stage.fragment().root())
                        .filter(node -> node instanceof RuntimeFilter && !isSample)
                        .forEach(node -> filters.add((RuntimeFilter) node));
            }
            plan = step.remainingPlan();
        }
        return filters;
    }
}
