package dev.bobbin.coordinator.scheduler.task;

/** The queues of a stage's tasks that await an attempt, in the order in which they are served. */
enum TaskQueue {
    /**
     * The task was running on a lost or suspected worker, or its saved output is absent and the attempts that wait for it may hold
     * every slot. These may use recovery slots, and are served only at {@code scheduler.retry-rate}.
     */
    INTERRUPTED,
    /** The task was queued on such a worker. The same rate applies. */
    DISPLACED,
    /** The task awaits a retry or a speculative attempt. */
    REPEATED,
    /** The task awaits its first attempt. The order is a {@link TaskOrder}. */
    NEW
}
