package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.coordinator.state.StageTotals;
import java.util.HashMap;
import java.util.Map;

/** Projects the output that a query has yet to save. Adjacent tasks read similar input, so its latest tasks count as well as all of them. */
final class GrowthProjection {
    private static final int MIN_SAMPLE_MORSEL_COUNT = 4;

    /**
     * @param end the stage's totals at the end of the latest sample
     * @param bytesPerInputByte the ratio of the sample's output to its input
     */
    private record Sample(StageTotals end, double bytesPerInputByte) {}

    private final Query query;
    private final Map<Integer, Sample> samplesByStageId = new HashMap<>();

    GrowthProjection(Query query) {
        this.query = query;
    }

    /** Takes new samples, and returns both replicas of the unsaved output of the needed stages whose saved tasks are representative. */
    long updateProjection() {
        double growthBytes = 0;
        for (StageState stage : query.getStages()) {
            if (stage.isNeeded() && stage.hasRepresentativeOutput()) {
                double recentBytes = updateSample(stage).bytesPerInputByte()
                        * Math.max(
                                0, stage.getInputSizeBytes() - stage.getTotals().savedInputBytes());
                growthBytes += Math.max(recentBytes, (double) (stage.estimateOutputBytes() - stage.getSavedBytes()));
            }
        }
        return (long) (ClusterState.REPLICA_COUNT * growthBytes);
    }

    private Sample updateSample(StageState stage) {
        StageTotals totals = stage.getTotals();
        Sample sample = samplesByStageId.computeIfAbsent(stage.getId(), _ -> new Sample(totals, 0));
        long inputBytes = totals.savedInputBytes() - sample.end().savedInputBytes();
        if (inputBytes > 0
                && totals.completedMorselCount() - sample.end().completedMorselCount() >= MIN_SAMPLE_MORSEL_COUNT) {
            sample = new Sample(
                    totals, (double) (totals.outputBytes() - sample.end().outputBytes()) / inputBytes);
            samplesByStageId.put(stage.getId(), sample);
        }
        return sample;
    }
}
