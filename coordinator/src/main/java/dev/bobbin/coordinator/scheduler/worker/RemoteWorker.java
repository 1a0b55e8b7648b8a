package dev.bobbin.coordinator.scheduler.worker;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.control.WorkerInfo;
import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.coordinator.scheduler.term.StateMachine;
import java.util.HashMap;
import java.util.Map;

/** A registered worker, for the duration of one connection. Only {@link WorkerPool} changes what it is sorted by. */
public final class RemoteWorker {
    enum Phase implements StateMachine<Phase> {
        RESPONSIVE,
        SUSPECTED,
        DISCONNECTED;

        @Override
        public boolean canPrecede(Phase next) {
            return this != DISCONNECTED && this != next;
        }
    }

    /** The weight of a new sample in the geometric moving average {@code timeFactor}. */
    private static final double TIME_FACTOR_WEIGHT = 0.2;

    /** Samples are relative to the other workers' factors, so without this decay toward 1 all factors could drift together. */
    private static final double TIME_FACTOR_DECAY = 0.02;

    /** Bounds each sample and its reciprocal, because a task can be expensive or cheap for its input size. */
    private static final double MAX_TIME_FACTOR = 4;

    private final WorkerInfo info;
    private final Peer<WorkerControlMessage> peer;
    private final Multiset<SlotClass> usedSlots = EnumMultiset.create(SlotClass.class);
    private int attemptCount;
    private int longRunningCount;
    private final Map<String, Long> lastFailureMillisByErrorName = new HashMap<>();
    private int consecutiveBlockedCount;
    private double timeFactor = 1;
    private Phase phase = Phase.RESPONSIVE;
    private boolean shuttingDown;
    private long startMillis;
    private long freeDiskBytes;
    private boolean savedTask;
    private long lastHeartbeatMillis;
    private long lastProgressMillis;
    private long lastAssignmentNumber;

    RemoteWorker(WorkerInfo info, Peer<WorkerControlMessage> peer, long nowMillis) {
        this.info = info;
        this.peer = peer;
        this.lastHeartbeatMillis = nowMillis;
        this.startMillis = nowMillis;
    }

    public String getId() {
        return info.nodeId();
    }

    public WorkerInfo getInfo() {
        return info;
    }

    /** @throws BobbinException if the command cannot be encoded or exceeds the transport's size limit */
    public void send(WorkerControlMessage.Command command) {
        peer.send(command);
    }

    public boolean hasSavedTask() {
        return savedTask;
    }

    public void recordFailure(String errorName, long nowMillis) {
        lastFailureMillisByErrorName.put(errorName, nowMillis);
    }

    /** Returns whether an attempt of any query has failed here with {@code errorName} at or after {@code startMillis}. */
    public boolean hasFailedSince(String errorName, long startMillis) {
        return lastFailureMillisByErrorName.getOrDefault(errorName, Long.MIN_VALUE) >= startMillis;
    }

    public boolean isSuspected() {
        return phase == Phase.SUSPECTED;
    }

    public int getUsedSlotCount(SlotClass slotClass) {
        return usedSlots.count(slotClass);
    }

    public int getAttemptCount() {
        return attemptCount;
    }

    /** An attempt has a slot for each of its unfinished morsels, up to the thread count. */
    public int getUsedSlotCount() {
        return usedSlots.size();
    }

    /** Returns the number of used slots for each thread. */
    public double getLoad() {
        return (double) getUsedSlotCount() / info.threadCount();
    }

    /** Returns the time of its recent winners, relative to that of other winners with the same stage and input size. */
    public double getTimeFactor() {
        return timeFactor;
    }

    /** Ranks workers by the time of a further attempt. Attempts share the link and the cores, so one on a full worker takes about twice as long. */
    public double getLoadedTimeFactor(int usedSlotCount) {
        return timeFactor * (1 + (double) usedSlotCount / info.threadCount());
    }

    public void recordTimeFactor(double sample) {
        timeFactor *= StrictMath.pow(Math.clamp(sample, 1 / MAX_TIME_FACTOR, MAX_TIME_FACTOR), TIME_FACTOR_WEIGHT)
                / StrictMath.pow(timeFactor, TIME_FACTOR_WEIGHT + TIME_FACTOR_DECAY);
    }

    /** Returns when any of its attempts last made progress. */
    public long getLastProgressMillis() {
        return lastProgressMillis;
    }

    public void recordProgress(long nowMillis) {
        lastProgressMillis = nowMillis;
    }

    @Override
    public String toString() {
        return "Worker " + getId();
    }

    Peer<WorkerControlMessage> getPeer() {
        return peer;
    }

    Phase getPhase() {
        return phase;
    }

    void enterPhase(Phase next) {
        phase = phase.checkTransition(next, this);
    }

    /** Counts an attempt that waited for the spool for longer than another worker took for the whole task. */
    public void recordBlockedAttempt() {
        consecutiveBlockedCount++;
    }

    public int getConsecutiveBlockedCount() {
        return consecutiveBlockedCount;
    }

    void recordSavedTask() {
        consecutiveBlockedCount = 0;
        savedTask = true;
    }

    boolean isShuttingDown() {
        return shuttingDown;
    }

    void markShuttingDown() {
        shuttingDown = true;
    }

    /** Returns the age of the worker's process, which a failover does not reset. */
    public long getUptimeMillis(long nowMillis) {
        return nowMillis - startMillis;
    }

    void recordUptime(long uptimeMillis, long nowMillis) {
        startMillis = nowMillis - uptimeMillis;
    }

    /** Returns the space for spill files, or 0 before the first heartbeat. */
    public long getFreeDiskBytes() {
        return freeDiskBytes;
    }

    void setFreeDiskBytes(long newFreeDiskBytes) {
        freeDiskBytes = newFreeDiskBytes;
    }

    long getLastHeartbeatMillis() {
        return lastHeartbeatMillis;
    }

    /** Every report counts as a heartbeat. */
    void recordHeartbeat(long nowMillis) {
        lastHeartbeatMillis = nowMillis;
    }

    /** Orders equally loaded workers, so that they get attempts round-robin. */
    long getLastAssignmentNumber() {
        return lastAssignmentNumber;
    }

    void addLongRunningSlots(int delta) {
        longRunningCount += delta;
    }

    /**
     * An attempt is queued only behind one that is about to end. Behind others it would wait for minutes, and the next free
     * thread would go to it instead of the query whose turn it is by then.
     */
    boolean hasFreeSlot(SlotClass slotClass) {
        return (slotClass != SlotClass.LONG || longRunningCount < info.threadCount())
                && getUsedSlotCount(slotClass) < slotClass.getSlotCount(info.threadCount());
    }

    void addAttempt(long assignmentNumber) {
        attemptCount++;
        lastAssignmentNumber = assignmentNumber;
    }

    void removeAttempt() {
        checkState(attemptCount-- > 0, "%s has no attempt", this);
    }

    void addSlots(SlotClass slotClass, int delta) {
        usedSlots.setCount(slotClass, usedSlots.count(slotClass) + delta);
    }
}
