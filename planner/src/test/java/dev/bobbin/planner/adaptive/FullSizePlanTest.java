package dev.bobbin.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.plan.stage.Stage;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans the overnight query of 250 workers without running it. The saved sizes are the estimates, scaled to 8 TB in all. */
class FullSizePlanTest {
    private static final double TERABYTE = 1e12;
    private static final int SAVED_ROW_BYTES = 20;
    private static final int THREADS_PER_WORKER = 4;
    private static final String THREE_TABLE_JOIN = """
        SELECT s.customer_id, sum(i.amount), max(e.dwell_minutes)
        FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id
        LEFT JOIN (SELECT tracking_number, max(dwell_minutes) dwell_minutes FROM scan_events GROUP BY 1) e
        ON e.tracking_number = s.tracking_number GROUP BY 1""";

    @ParameterizedTest
    @ValueSource(strings = {"""
        SELECT s.customer_id, sum(i.amount), sum(e.dwell_minutes), max(e.event_time)
        FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id
        JOIN scan_events e ON e.tracking_number = s.tracking_number AND e.depot_id <> s.origin_depot_id GROUP BY 1""", """
        SELECT s.customer_id, e.event_type, count(*), max(e.event_time)
        FROM shipments s JOIN scan_events e ON e.tracking_number = s.tracking_number GROUP BY 1, 2""", """
        SELECT s.service_level, max(event_time - previous_time) FROM shipments s JOIN (
          SELECT *, lag(event_time) OVER (PARTITION BY tracking_number ORDER BY event_id) previous_time FROM scan_events) e
        ON e.tracking_number = s.tracking_number GROUP BY 1"""})
    void overnightQueryHasManyMorselsForEachThreadWithinTheLimit(String sql) {
        int probeScale = 1000;
        int scale = (int) Math.ceil(probeScale * 30.1 * TERABYTE / sumScannedBytes(planStages(sql, probeScale, 1)));
        double estimatedBytes = planStages(sql, scale, 1).stream()
                .mapToDouble(Stage::estimatedOutputBytes)
                .sum();

        List<Stage> stages = planStages(sql, scale, 8 * TERABYTE / estimatedBytes);

        assertThat(sumScannedBytes(stages)).isGreaterThan(30 * TERABYTE);
        assertThat(stages.stream().map(stage -> stage.morsels().size()))
                .allMatch(count -> count <= StageShapes.MAX_MORSEL_COUNT);
        assertThat(stages.getFirst().morsels().size()).isGreaterThan(8 * 250 * THREADS_PER_WORKER);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 32, 64})
    void firstJoinOfEightTerabytesHasEightMorselsForEachThread(int threadCount) {
        long taskMemoryBytes = 800L << 20;
        PlanningLimits limits =
                new PlanningLimits(250 * threadCount, 250, taskMemoryBytes, taskMemoryBytes * threadCount / 2);
        double estimatedBytes = planStages(THREE_TABLE_JOIN, 150_000, 1, limits).stream()
                .mapToDouble(Stage::estimatedOutputBytes)
                .sum();

        List<Stage> stages = planStages(THREE_TABLE_JOIN, 150_000, 8 * TERABYTE / estimatedBytes, limits);

        Stage join = stages.get(2);
        assertThat(join.inputStageIds()).containsExactly(0, 1);
        assertThat(join.morsels().size()).isGreaterThanOrEqualTo(8 * limits.width());
        assertThat(stages.getFirst().fragment().output().getPartitionCount())
                .isBetween(8 * 250, threadCount == 4 ? 1 << 14 : 1 << 12);
    }

    @Test
    void joinOfFiftyGigabytesHasFewMorsels() {
        List<Stage> stages = planStages(THREE_TABLE_JOIN, 800, 1);

        assertThat(stages.stream().mapToInt(stage -> stage.morsels().size()).sum())
                .isBetween(5_000, 25_000);
    }

    @Test
    void scanStartsAfterTheJoinThatItsOwnJoinAwaits() {
        List<Stage> stages = planStages(THREE_TABLE_JOIN, 10_000, 1);

        assertThat(stages.subList(0, 4))
                .map(Stage::inputStageIds)
                .containsExactly(List.of(), List.of(), List.of(0, 1), List.of());
    }

    @ParameterizedTest
    @CsvSource({"3, 100", "8, 300", "16, 1000", "62, 10000"})
    void planOfALongQueryUsesFourTimesTheWorkers(int workerCount, int scale) {
        int threadCount = 4 * workerCount * THREADS_PER_WORKER;
        double ratio = sumBusiestThreadBytes(planStages(THREE_TABLE_JOIN, scale, 1, workerCount), threadCount)
                / sumBusiestThreadBytes(planStages(THREE_TABLE_JOIN, scale, 1, 4 * workerCount), threadCount);
        assertThat(ratio).isLessThan(1.15);
    }

    /** A morsel has whole splits, so it can exceed an eighth slightly. */
    @ParameterizedTest
    @CsvSource({"18, 800", "108, 4800", "250, 11111"})
    void morselOfALongScanHasAtMostAboutAnEighthOfAThreadsShare(int workerCount, int scale) {
        LongSummaryStatistics morselBytes = summarizeMorselBytes(
                planStages(THREE_TABLE_JOIN, scale, 1, workerCount).getFirst());

        assertThat(morselBytes.getMax()).isLessThan(morselBytes.getSum() / workerCount / THREADS_PER_WORKER / 7);
    }

    @Test
    void scanMorselsOnASmallClusterDoNotGrowWithTheTable() {
        String sql = "SELECT event_type, sum(dwell_minutes) FROM scan_events GROUP BY 1";
        LongSummaryStatistics smaller =
                summarizeMorselBytes(planStages(sql, 10_000, 1, 8).getFirst());
        LongSummaryStatistics larger =
                summarizeMorselBytes(planStages(sql, 100_000, 1, 8).getFirst());

        // The table is 10 times as large. Wave counts are rounded, and a morsel has whole splits.
        assertThat((double) larger.getMax() / smaller.getMax()).isLessThan(1.5);
    }

    private static LongSummaryStatistics summarizeMorselBytes(Stage stage) {
        return stage.morsels().stream()
                .mapToLong(MorselInputs::estimatedSizeBytes)
                .summaryStatistics();
    }

    /** Gives the largest remaining morsel of each stage to the least loaded thread. */
    private static double sumBusiestThreadBytes(List<Stage> stages, int threadCount) {
        double totalBytes = 0;
        for (Stage stage : stages) {
            PriorityQueue<Long> threadBytes = new PriorityQueue<>(Collections.nCopies(threadCount, 0L));
            stage.morsels().stream()
                    .map(MorselInputs::estimatedSizeBytes)
                    .sorted(Comparator.reverseOrder())
                    .forEachOrdered(sizeBytes -> threadBytes.add(threadBytes.remove() + sizeBytes));
            totalBytes += Collections.max(threadBytes);
        }
        return totalBytes;
    }

    private static double sumScannedBytes(List<Stage> stages) {
        return stages.stream()
                .flatMap(stage -> stage.morsels().stream())
                .flatMap(morsel -> morsel.splits().values().stream())
                .flatMap(List::stream)
                .mapToDouble(Split::sizeBytes)
                .sum();
    }

    private static List<Stage> planStages(String sql, int scale, double savedToEstimatedRatio) {
        return planStages(sql, scale, savedToEstimatedRatio, 250);
    }

    private static List<Stage> planStages(String sql, int scale, double savedToEstimatedRatio, int workerCount) {
        return planStages(
                sql,
                scale,
                savedToEstimatedRatio,
                new PlanningLimits(THREADS_PER_WORKER * workerCount, workerCount, 400L << 20, 1600L << 20));
    }

    private static List<Stage> planStages(String sql, int scale, double savedToEstimatedRatio, PlanningLimits limits) {
        Session session = Session.of("test", "freight", "sf" + scale, 0);
        Planner planner = new Planner(CatalogLoader.load(Configuration.of(Map.of())));
        AdaptivePlanner.Start start =
                AdaptivePlanner.start((PlannedStatement.Query) planner.plan(sql, session), session, limits);
        SyntheticStages saved = new SyntheticStages();
        List<Stage> stages = new ArrayList<>();
        for (RemainingPlan plan = start.remainingPlan(); plan != null; ) {
            PlanningStep step = AdaptivePlanner.planNextStep(start.inputs(), plan, saved);
            for (Stage stage : step.stages()) {
                long sizeBytes = (long) (stage.estimatedOutputBytes() * savedToEstimatedRatio);
                saved.addStage(
                        stage.estimatedOutputBytes() / SAVED_ROW_BYTES,
                        SyntheticStages.divideEqually(
                                sizeBytes, stage.fragment().output().getPartitionCount()));
                stages.add(stage);
            }
            plan = step.remainingPlan();
        }
        return stages;
    }
}
