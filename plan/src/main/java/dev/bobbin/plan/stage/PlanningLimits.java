package dev.bobbin.plan.stage;

/**
 * The cluster's size as logged at admission. Stages are sized by it, never by the live workers.
 *
 * @param width the number of morsel threads in the cluster
 * @param taskMemoryBytes the operator memory of one morsel
 * @param sharedMemoryBytes the memory that the shared inputs of one stage may take on one worker
 */
public record PlanningLimits(int width, int workerCount, long taskMemoryBytes, long sharedMemoryBytes) {
    /** A stage whose morsels would spill may give each this many times {@code taskMemoryBytes}, and still use every thread. */
    public static final int MAX_TASK_MEMORY_FACTOR = 2;
}
