package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.scheduler.capacity.SpaceShortages;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Fails a query whose output cannot fit in the spool, long before it has filled it. A projection only starts an {@link OutputSample}, and
 * that decides. {@code journal/spool-projection.md} has the measurements.
 */
final class OversizeDetector {
    /** @param stages those whose tasks {@code sample} covers */
    private record Suspect(List<StageRun> stages, OutputSample sample) {}

    private final LeaderContext context;
    private final TaskRegistry registry;
    private final SpaceShortages shortages;
    private final Map<QueryRun, Suspect> suspects = new HashMap<>();

    OversizeDetector(LeaderContext context, TaskRegistry registry, SpaceShortages shortages) {
        this.context = context;
        this.registry = registry;
        this.shortages = shortages;
    }

    void checkQuery(QueryRun run) {
        Suspect suspect = suspects.get(run);
        if (suspect != null && !suspect.stages().equals(listPeakStages(run))) {
            suspects.remove(run);
            suspect = null;
        }
        if (suspect == null) {
            if (shortages.mayBeOversized(run)) {
                suspects.put(run, drawSample(listPeakStages(run)));
            }
        } else if (suspect.sample().exceeds(shortages.getMaxOutputBytes())) {
            shortages.failOversizedQuery(run);
        }
    }

    Optional<TaskRun> findSampledTask(QueryRun run) {
        return Optional.ofNullable(suspects.get(run))
                .flatMap(suspect -> suspect.sample().findNextTask());
    }

    void removeQuery(QueryRun run) {
        suspects.remove(run);
    }

    private Suspect drawSample(List<StageRun> stages) {
        Map<Boolean, List<TaskRun>> tasksByIsNew = stages.stream()
                .flatMap(stage -> stage.getTasks().stream())
                .collect(Collectors.partitioningBy(
                        task -> task.getStage().getQueue(TaskQueue.NEW).contains(task) && task.isDivisible()));
        return new Suspect(
                stages,
                new OutputSample(
                        tasksByIsNew.getOrDefault(true, List.of()),
                        tasksByIsNew.getOrDefault(false, List.of()),
                        context.getRandom()));
    }

    /** Returns the stages that are needed when the step's last task is saved, whichever stage that is in. */
    private List<StageRun> listPeakStages(QueryRun run) {
        Query query = run.getState();
        return registry.getStages(run).stream()
                .filter(stage -> {
                    int stageId = stage.getState().getId();
                    return stage.getState().isNeeded()
                            && (stageId >= query.getStep().firstStageId()
                                    || query.getStep().retainedStageIds().contains(stageId)
                                    || query.getStepStages().stream()
                                            .allMatch(reader -> reader.isSaved()
                                                    || reader.getPlan()
                                                            .inputStageIds()
                                                            .contains(stageId)));
                })
                .toList();
    }
}
