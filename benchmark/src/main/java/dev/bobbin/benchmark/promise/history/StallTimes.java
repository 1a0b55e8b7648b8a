package dev.bobbin.benchmark.promise.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Measures how long each query made no progress. A limited query waits behind its user's other queries in the same cluster,
 * so their saved tasks and rows count as its progress while a leader answers it.
 */
final class StallTimes {
    private record Group(String user, Optional<String> cluster) {}

    private final History history;
    private final Map<Group, NavigableSet<Long>> progressMillisByGroup = new HashMap<>();

    StallTimes(History history) {
        this.history = history;
        for (Observation observation : history.observations()) {
            // The end of a failed or canceled query is no progress for the others.
            if (observation.query().isLimited() && observation.error() == null) {
                observation
                        .stalls()
                        .forEach(stall -> getGroupProgress(observation).add(stall.endMillis()));
            }
        }
    }

    /** Returns the observation's longest stall, less the time in which a fault stopped its whole cluster. */
    long measureLongestStallMillis(Observation observation) {
        List<Interval> stops = history.listFaultsDuring(observation).stream()
                .filter(fault -> fault.kind().stopsQuery(observation.query()))
                .map(Fault::interval)
                .toList();
        return listStalls(observation).stream()
                .mapToLong(stall -> stall.getLengthMillis()
                        - stops.stream().mapToLong(stall::measureOverlapMillis).sum())
                .max()
                .orElse(0);
    }

    private List<Interval> listStalls(Observation observation) {
        List<Interval> stalls = new ArrayList<>(observation.silences());
        for (Interval stall : observation.stalls()) {
            long startMillis = stall.startMillis();
            for (long progressMillis : getGroupProgress(observation).subSet(startMillis, stall.endMillis())) {
                stalls.add(new Interval(startMillis, progressMillis));
                startMillis = progressMillis;
            }
            stalls.add(new Interval(startMillis, stall.endMillis()));
        }
        return stalls;
    }

    private NavigableSet<Long> getGroupProgress(Observation observation) {
        return progressMillisByGroup.computeIfAbsent(
                new Group(observation.query().user(), observation.findCluster()), _ -> new TreeSet<>());
    }
}
