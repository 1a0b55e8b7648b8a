package dev.bobbin.coordinator.state;

import java.util.List;

/**
 * A stage in the form in which it is logged and sent to workers. The scheduler never decodes it.
 *
 * @param description the operators as indented text
 * @param fragment an encoded {@code Fragment}
 * @param taskInputs an encoded {@code TaskInputs} for each task
 * @param taskInputSizesBytes the estimated input size of each task
 * @param taskAffinityKeys equal for tasks that are likely to read the same remote splits; empty if the stage reads none
 * @param estimatedOutputBytes the expected size of one replica of the output
 * @param takesSnapshot whether the stage reads the volatile tables of a catalog, as they are when it runs
 */
public record StagePlan(
        int id,
        String description,
        byte[] fragment,
        List<byte[]> taskInputs,
        long[] taskInputSizesBytes,
        int[] taskAffinityKeys,
        List<Integer> inputStageIds,
        long estimatedOutputBytes,
        boolean takesSnapshot) {

    /** Returns what is still needed when the query has ended. */
    StagePlan withoutInputs(String keptDescription) {
        return new StagePlan(
                id,
                keptDescription,
                new byte[0],
                List.of(),
                new long[0],
                new int[0],
                inputStageIds,
                estimatedOutputBytes,
                takesSnapshot);
    }
}
