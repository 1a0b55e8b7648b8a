package dev.bobbin.benchmark.promise.history;

import java.util.List;

/**
 * The record of one run.
 *
 * @param recoveryProblems nodes that did not recover, and resources that were not released
 * @param audits the contents of the written tables, by each way of reading them, and the resumes and undrops
 */
public record History(
        List<ReferenceAnswer> references,
        List<Observation> observations,
        List<Fault> faults,
        List<String> recoveryProblems,
        List<Audit> audits) {
    /** Returns the faults of the observation's cluster while its query was live. */
    List<Fault> listFaultsDuring(Observation observation) {
        return faults.stream()
                .filter(fault ->
                        fault.interval().overlaps(observation.interval()) && isInSameCluster(fault, observation))
                .toList();
    }

    /** A query of an unknown cluster shares a fault's cluster only if all other queries do. */
    private boolean isInSameCluster(Fault fault, Observation observation) {
        return observation
                .findCluster()
                .map(fault::affectsCluster)
                .orElseGet(() -> observations.stream()
                        .flatMap(other -> other.findCluster().stream())
                        .allMatch(fault::affectsCluster));
    }
}
