package dev.bobbin.coordinator.simulation;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.control.AttemptPriority;
import dev.bobbin.control.AttemptProgress;
import dev.bobbin.control.AttemptStatistics;
import dev.bobbin.control.CacheUsage;
import dev.bobbin.control.SavedObjectColumns;
import dev.bobbin.control.StageDescriptor;
import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.control.WorkerControlMessage.AcknowledgeResults;
import dev.bobbin.control.WorkerControlMessage.AnnounceLeader;
import dev.bobbin.control.WorkerControlMessage.AttemptFailed;
import dev.bobbin.control.WorkerControlMessage.AttemptResult;
import dev.bobbin.control.WorkerControlMessage.AttemptStarted;
import dev.bobbin.control.WorkerControlMessage.AttemptSucceeded;
import dev.bobbin.control.WorkerControlMessage.CancelAttempts;
import dev.bobbin.control.WorkerControlMessage.Command;
import dev.bobbin.control.WorkerControlMessage.DefineStage;
import dev.bobbin.control.WorkerControlMessage.EndQuery;
import dev.bobbin.control.WorkerControlMessage.EndStage;
import dev.bobbin.control.WorkerControlMessage.Heartbeat;
import dev.bobbin.control.WorkerControlMessage.Register;
import dev.bobbin.control.WorkerControlMessage.StartAttempt;
import dev.bobbin.control.WorkerInfo;
import dev.bobbin.coordinator.scheduler.worker.SlotClass;
import dev.bobbin.coordinator.simulation.QuerySpec.Behavior;
import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import dev.bobbin.coordinator.simulation.SimulatedSpoolNode.StoredObject;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.StageErrorCode;
import dev.bobbin.plan.stage.TextNotation;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spool.DiskStatus;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import dev.bobbin.spool.SpoolErrorCode;
import dev.bobbin.spool.client.InlineCopy;
import dev.bobbin.worker.WorkerErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A model of the worker's side of {@link WorkerControlMessage}, whose attempts take simulated time. */
final class SimulatedWorker extends SimulatedProcess {
    /** The scanned size, written size and peak memory of each successful attempt. */
    static final long REPORTED_BYTES = 1024;

    static final long TASK_MEMORY_BYTES = 1 << 30;
    private static final int STRAGGLER_SLOWDOWN = 10;

    private static final Failure OUT_OF_MEMORY = new Failure(
            WorkerControlMessage.OUT_OF_MEMORY_ERROR_NAME,
            0,
            ErrorType.INTERNAL_ERROR,
            true,
            "Simulated failure",
            null);

    private record StageKey(QueryId queryId, int stageId) {
        static StageKey of(AttemptId attemptId) {
            return new StageKey(attemptId.taskId().queryId(), attemptId.taskId().stageId());
        }
    }

    private static final class Attempt {
        final StartAttempt command;
        final StageDescriptor descriptor;
        final long queueMillis;
        AttemptPriority priority;
        List<SpoolEndpoint> spoolNodes;
        boolean writeRefused;

        /** Whether it has released its slot, and only waits for the spool nodes' disks. */
        boolean syncing;

        boolean started;
        long startMillis;
        /** Its time without contention. */
        long durationMillis;

        /** Null unless attempts contend for their machines. */
        SimulatedMachines.Job job;

        /** Whether it gets a tenth of the CPU time, as an injected straggler does. */
        boolean starved;

        Attempt(StartAttempt command, StageDescriptor descriptor, long queueMillis) {
            this.queueMillis = queueMillis;
            this.command = command;
            this.spoolNodes = command.spoolNodes();
            this.priority = command.priority();
            this.descriptor = descriptor;
        }

        SlotClass getSlotClass() {
            return command.recovery() ? SlotClass.RECOVERY : SlotClass.valueOf(priority.name());
        }
    }

    /** Whether every attempt fails at once, as on a machine with a broken disk. */
    boolean broken;

    /** Whether the worker registers with half the memory, in which no task fits. */
    boolean isSmall;

    /** Whether the worker sees none of the tables' files. */
    boolean isUnmounted;

    /** The files that every attempt reports. Their times are those of the event queue, which is far behind the leader's clock. */
    List<FileFingerprint> files = List.of();

    List<TextNotation> textNotations = List.of();

    /** If not null, every attempt fails at once with this error. */
    ErrorCode immediateError;

    /** Whether attempts report no progress, as when a read hangs. */
    boolean stalled;

    /** Whether no attempt can start, as when canceled ones never return their threads. */
    boolean threadsStuck;

    /** The queries whose attempts cannot start, as when their broadcasts do not fit beside those of a running stage. */
    final Set<QueryId> queryIdsWithoutSharedMemory = new HashSet<>();

    long freeDiskBytes = 1L << 40;
    int slowdown = 1;

    @Nullable
    CacheUsage cacheUsage;
    /** Multiplies the time of each attempt. It models the machine's hardware, whereas {@code slowdown} models a fault. */
    double timeFactor = 1;
    /** The fraction of its time that an attempt reports as spent waiting for the spool. */
    double blockedFraction;

    private final Map<StageKey, StageDescriptor> stages = new LinkedHashMap<>();
    private final SequencedMap<AttemptId, Attempt> attempts = new LinkedHashMap<>();
    private final Map<AttemptId, AttemptResult> results = new LinkedHashMap<>();
    private Consumer<WorkerControlMessage> leader;
    private long term;
    private WorkerControlMessage.LogSequenceRecorded recordedSequence;
    private long startMillis;
    private Long stopMillis;

    SimulatedWorker(SimulatedCluster cluster, String id, String rack) {
        super(cluster, id, rack);
    }

    boolean isEmpty() {
        return stages.isEmpty() && attempts.isEmpty() && results.isEmpty();
    }

    /** Fails the attempt as the heap guard does beside an attempt of another query. */
    void evictAttempt(AttemptId attemptId) {
        attempts.remove(attemptId);
        report(new AttemptFailed(
                attemptId,
                Failure.of(WorkerErrorCode.WORKER_MEMORY_CONTENTION, "Simulated failure"),
                null,
                createStatistics(0)));
    }

    List<AttemptId> getStartedAttemptIds() {
        return listProgress().stream()
                .filter(AttemptProgress::started)
                .map(AttemptProgress::attemptId)
                .toList();
    }

    @Override
    void onStart() {
        stages.clear();
        attempts.clear();
        results.clear();
        leader = _ -> {};
        term = 0;
        recordedSequence = null;
        startMillis = events.getMillis();
        stopMillis = null;
        for (SimulatedCoordinator coordinator : cluster.coordinators) {
            Link.<WorkerControlMessage>connectPersistently(this, coordinator, link -> {
                link.client.onMessage = message -> handleCommand((Command) message, link);
                coordinator.acceptWorker(link);
            });
        }
        repeat(WorkerControlMessage.HEARTBEAT_INTERVAL_MILLIS, this::sendHeartbeat);
    }

    /** Acts on SIGTERM. */
    void terminate(long timeoutMillis) {
        stopMillis = events.getMillis() + timeoutMillis;
        sendHeartbeat();
        repeat(10, () -> {
            if (events.getMillis() >= stopMillis || (attempts.isEmpty() && results.isEmpty())) {
                crash(true);
            }
        });
    }

    private void sendHeartbeat() {
        leader.accept(new Heartbeat(
                listProgress().stream().filter(AttemptProgress::started).toList(),
                attempts.values().stream()
                        .filter(attempt -> awaitsSharedMemory(attempt)
                                && events.getMillis() - attempt.queueMillis >= attempt.priority.getMaxCpuMillis())
                        .map(attempt -> attempt.command.attemptId())
                        .toList(),
                freeDiskBytes,
                events.getMillis() - startMillis,
                stopMillis == null ? null : stopMillis - events.getMillis(),
                cacheUsage));
        attempts.forEach((attemptId, attempt) -> {
            if (attempt.writeRefused) {
                leader.accept(new WorkerControlMessage.WriteRefused(
                        attemptId,
                        cluster.options.refusedWriteBytes.getOrDefault(
                                attemptId.taskId().queryId(), 0L)));
            }
        });
    }

    private boolean awaitsSharedMemory(Attempt attempt) {
        return !attempt.started
                && queryIdsWithoutSharedMemory.contains(
                        attempt.command.attemptId().taskId().queryId());
    }

    private List<AttemptId> listAttemptIds(SlotClass slotClass) {
        return attempts.values().stream()
                .filter(attempt -> attempt.getSlotClass() == slotClass)
                .map(attempt -> attempt.command.attemptId())
                .toList();
    }

    private void handleCommand(Command command, Link<WorkerControlMessage> link) {
        if (command instanceof AnnounceLeader announcement
                && recordedSequence != null
                && recordedSequence.logId() == announcement.logId()) {
            link.client.send(recordedSequence);
        }
        if (command.term() < term) {
            return;
        }
        term = command.term();
        switch (command) {
            case AnnounceLeader _ -> {
                leader = link.client::send;
                WorkerInfo info = new WorkerInfo(
                        id,
                        rack,
                        id,
                        0,
                        cluster.options.threadCount,
                        TASK_MEMORY_BYTES / (isSmall ? 2 : 1),
                        TASK_MEMORY_BYTES);
                List<QueryId> queryIds = stages.keySet().stream()
                        .map(StageKey::queryId)
                        .distinct()
                        .toList();
                leader.accept(new Register(
                        term,
                        info,
                        listProgress(),
                        listAttemptIds(SlotClass.SHORT),
                        listAttemptIds(SlotClass.MEDIUM),
                        List.copyOf(results.values()),
                        queryIds));
                if (stopMillis != null) {
                    sendHeartbeat();
                }
            }
            case WorkerControlMessage.RecordLogSequence request -> {
                recordedSequence = new WorkerControlMessage.LogSequenceRecorded(
                        id, cluster.checker.state.getLogId(), term, request.sequence());
                link.client.send(recordedSequence);
            }
            case DefineStage define ->
                stages.put(
                        new StageKey(define.queryId(), define.stageId()),
                        cluster.decodeDescriptor(define.descriptor()));
            case WorkerControlMessage.RelocateInputs relocate ->
                stages.computeIfPresent(
                        new StageKey(relocate.queryId(), relocate.stageId()),
                        (_, stage) -> relocateInputs(stage, relocate.objects()));
            case StartAttempt start -> queueAttempt(start);
            case WorkerControlMessage.AssignSpoolNodes assign -> {
                Attempt attempt = attempts.get(assign.attemptId());
                if (attempt != null && attempt.writeRefused) {
                    attempt.spoolNodes = assign.spoolNodes();
                    resumeWrite(attempt);
                }
            }
            case CancelAttempts cancel -> dropAttempts(cancel.attemptIds()::contains);
            case AcknowledgeResults acknowledge -> acknowledge.attemptIds().forEach(results::remove);
            case EndStage end -> endStages(new StageKey(end.queryId(), end.stageId())::equals);
            case EndQuery end -> endStages(key -> key.queryId().equals(end.queryId()));
        }
        startAttempts();
    }

    /** A command of an earlier connection can end a stage after a later one has defined it. The real worker reports that. */
    private void queueAttempt(StartAttempt start) {
        AttemptId attemptId = start.attemptId();
        if (attempts.containsKey(attemptId) || results.containsKey(attemptId)) {
            return;
        }
        StageDescriptor descriptor = stages.get(StageKey.of(attemptId));
        if (descriptor == null) {

            report(createFailure(attemptId, StandardErrorCode.GENERIC_INTERNAL_ERROR, null, 0));
        } else {
            cluster.checker.onAttemptAssigned(start, descriptor);
            cluster.assignments.add(new SimulatedCluster.StartedAttempt(attemptId, this, events.getMillis()));
            if (attemptId.number() > 0) {
                attempts.putFirst(attemptId, new Attempt(start, descriptor, events.getMillis()));
            } else {
                attempts.putLast(attemptId, new Attempt(start, descriptor, events.getMillis()));
            }
        }
    }

    private static StageDescriptor relocateInputs(StageDescriptor stage, SavedObjectColumns objects) {
        Map<Integer, SavedObjectColumns> inputs = new TreeMap<>(stage.inputs());
        inputs.compute(objects.stageId(), (_, winners) -> SavedObjectColumns.of(objects.replaceIn(winners.toList())));
        return new StageDescriptor(stage.fragment(), stage.session(), inputs, Map.of());
    }

    private void endStages(Predicate<StageKey> matches) {
        dropAttempts(attemptId -> matches.test(StageKey.of(attemptId)));
        stages.keySet().removeIf(matches);
    }

    private void dropAttempts(Predicate<AttemptId> matches) {
        attempts.keySet().removeIf(matches);
        results.keySet().removeIf(matches);
    }

    private List<AttemptProgress> listProgress() {
        List<AttemptProgress> progress = new ArrayList<>(attempts.size());
        attempts.forEach((attemptId, attempt) -> {
            long elapsedMillis = attempt.started ? events.getMillis() - attempt.startMillis : 0;
            long uncontendedMillis =
                    attempt.job == null ? elapsedMillis : (long) (attempt.job.getFraction() * attempt.durationMillis);
            long activeMillis = stalled ? 0 : Math.min(uncontendedMillis, attempt.durationMillis);
            double fraction =
                    Math.min(1, activeMillis / Math.max(1, cluster.options.inputTimeFraction * attempt.durationMillis));
            long cpuMillis = attempt.starved ? activeMillis / STRAGGLER_SLOWDOWN : activeMillis;
            progress.add(new AttemptProgress(
                    attemptId,
                    attempt.started,
                    fraction,
                    elapsedMillis,
                    cpuMillis,
                    (long) (blockedFraction * activeMillis)
                            + Math.max(0, uncontendedMillis - attempt.durationMillis)
                            + getStalledMillis(attempt)));
        });
        return progress;
    }

    private long getStalledMillis(Attempt attempt) {
        return attempt.job == null ? 0 : attempt.job.getStalledMillis(events.getMillis());
    }

    void startAttempts() {
        int threadCount = cluster.options.threadCount;
        Multiset<SlotClass> running = EnumMultiset.create(SlotClass.class);
        attempts.values()
                .forEach(attempt -> running.add(attempt.getSlotClass(), attempt.started && !attempt.syncing ? 1 : 0));
        for (Attempt attempt : attempts.values()) {
            if (!attempt.started
                    && !threadsStuck
                    && !awaitsSharedMemory(attempt)
                    && running.count(attempt.getSlotClass()) < threadCount
                    && running.count(SlotClass.SHORT)
                                    + Math.min(running.count(SlotClass.LONG), threadCount)
                                    + running.count(SlotClass.RECOVERY)
                            < 2 * threadCount) {
                running.add(attempt.getSlotClass());
                startAttempt(attempt);
            }
        }
    }

    private void startAttempt(Attempt attempt) {
        AttemptId attemptId = attempt.command.attemptId();
        StageSpec stage = getStage(attemptId.taskId());
        SimulatedMachines.Demand demand =
                cluster.options.taskDemands == null ? null : cluster.options.taskDemands.apply(attemptId.taskId());
        double taskMillis = demand == null
                ? (double) stage.taskMillis()
                        * stage.scale().applyAsLong(attemptId.taskId().taskIndex())
                : demand.cpuMillis();
        long plannedMillis = Math.round(timeFactor * taskMillis * slowdown);
        attempt.started = true;
        attempt.startMillis = events.getMillis();
        attempt.durationMillis =
                broken || immediateError != null ? 1 : plannedMillis + events.random.nextLong(1 + plannedMillis / 4);
        boolean straggles = events.drawChance(cluster.options.stragglerRate);
        attempt.starved = straggles && !cluster.options.stragglersUseCpu;
        attempt.durationMillis *= straggles ? STRAGGLER_SLOWDOWN : 1;
        cluster.startedAttempts.add(new SimulatedCluster.StartedAttempt(attemptId, this, events.getMillis()));
        leader.accept(new AttemptStarted(attemptId));
        AttemptPriority priority = attempt.priority;
        long demotionMillis = attempt.starved ? priority.getMaxElapsedMillis() : priority.getMaxCpuMillis();
        if (attempt.durationMillis > demotionMillis) {
            schedule(demotionMillis, () -> demoteStage(attemptId, priority));
        }
        Runnable finish = () -> {
            if (attempt.equals(attempts.get(attemptId))) {
                finishAttempt(attempt);
                startAttempts();
            } else if (events.drawChance(0.2)) {
                // A canceled attempt sometimes seals its object before it notices.
                var _ = runAttempt(attempt, stage);
            }
        };
        if (demand == null) {
            schedule(attempt.durationMillis, finish);
        } else {
            attempt.job = new SimulatedMachines.Job(
                    demand, attempt.durationMillis, () -> attempt.equals(attempts.get(attemptId)), finish);
            cluster.machines.startJob(this, attempt.job);
        }
    }

    /** A refused write waits for other nodes, except when both replicas lose their prefix, which is drawn at random. */
    private void resumeWrite(Attempt attempt) {
        if (cluster.options.resumedWriteMillis == 0) {
            finishAttempt(attempt);
            return;
        }
        attempt.writeRefused = false;
        schedule(cluster.options.resumedWriteMillis, () -> {
            if (attempts.containsValue(attempt)) {
                finishAttempt(attempt);
            }
        });
    }

    private void finishAttempt(Attempt attempt) {
        AttemptId attemptId = attempt.command.attemptId();
        AttemptResult result = runAttempt(attempt, getStage(attemptId.taskId()));
        attempt.writeRefused = result instanceof AttemptFailed failed
                && failed.failure().hasCode(SpoolErrorCode.SPOOL_FULL)
                && events.drawChance(cluster.options.resumableWriteChance);
        if (attempt.writeRefused) {
            return;
        }
        long writeMillis = result
                        instanceof
                        AttemptSucceeded(
                                AttemptId _,
                                SavedObject output,
                                boolean _,
                                InlineCopy _,
                                long[] _,
                                var _,
                                var _,
                                long _,
                                AttemptStatistics _)
                ? output.replicas().stream()
                        .flatMap(replica -> cluster.findReachableNode(this, replica).stream())
                        .mapToLong(node -> node.reserveWriteMillis(output.sizeBytes()))
                        .max()
                        .orElse(0)
                : 0;
        Runnable end = () -> {
            if (attempts.remove(attemptId, attempt)) {
                report(
                        result instanceof AttemptSucceeded succeeded
                                ? new AttemptSucceeded(
                                        attemptId,
                                        succeeded.output(),
                                        false,
                                        InlineCopy.NONE,
                                        new long[0],
                                        files,
                                        textNotations,
                                        events.getMillis(),
                                        new AttemptStatistics(
                                                events.getMillis() - attempt.startMillis,
                                                attempt.durationMillis,
                                                0,
                                                getStalledMillis(attempt),
                                                writeMillis,
                                                0,
                                                REPORTED_BYTES,
                                                REPORTED_BYTES,
                                                REPORTED_BYTES,
                                                0,
                                                List.of()))
                                : result);
            }
        };
        attempt.syncing = true;
        if (writeMillis == 0) {
            end.run();
        } else {
            schedule(writeMillis, end);
        }
    }

    private void demoteStage(AttemptId attemptId, AttemptPriority priority) {
        if (!stalled && attempts.containsKey(attemptId)) {
            attempts.forEach((otherId, other) -> {
                long longCount = attempts.values().stream()
                        .filter(each -> each.started && each.getSlotClass() == SlotClass.LONG)
                        .count();
                if (StageKey.of(otherId).equals(StageKey.of(attemptId))
                        && other.priority == priority
                        && (!other.started || longCount < 2L * cluster.options.threadCount)) {
                    other.priority = AttemptPriority.LONG;
                }
            });
            startAttempts();
        }
    }

    private void report(AttemptResult result) {
        results.put(result.attemptId(), result);
        leader.accept(result);
    }

    private StageSpec getStage(TaskId taskId) {
        return cluster.getSpec(taskId.queryId()).getStages().get(taskId.stageId());
    }

    private AttemptResult runAttempt(Attempt attempt, StageSpec stage) {
        AttemptId attemptId = attempt.command.attemptId();
        int taskIndex = attemptId.taskId().taskIndex();
        long inputHash = stage.behavior() == Behavior.NOT_DETERMINISTIC ? events.random.nextLong() : 0;
        if (!cluster.options.readsInputs) {
            inputHash = cluster.hashInputs(attempt.descriptor, stage.inputIds());
        }
        for (int inputId : cluster.options.readsInputs ? stage.inputIds() : List.<Integer>of()) {
            for (SavedObject input : attempt.descriptor.inputs().get(inputId).toList()) {
                OptionalLong content = cluster.readObject(this, input);
                StageDescriptor current = stages.get(StageKey.of(attemptId));
                if (content.isEmpty() && current != null && cluster.options.readsRelocatedInputs) {
                    content = cluster.readObject(
                            this,
                            current.inputs()
                                    .get(inputId)
                                    .toList()
                                    .get(input.attemptId().taskId().taskIndex()));
                }
                if (content.isEmpty()) {
                    return createFailure(
                            attemptId,
                            SpoolErrorCode.SPOOL_OBJECT_UNAVAILABLE,
                            input.attemptId(),
                            attempt.durationMillis);
                }
                inputHash = QuerySpec.mix(inputHash, content.getAsLong());
            }
        }
        if (taskIndex == stage.taskCount() - 1 && stage.behavior() == Behavior.OVERFLOWS_SHARED_MEMORY) {
            return createFailure(attemptId, StageErrorCode.EXCEEDED_SHARED_MEMORY_LIMIT, null, attempt.durationMillis);
        }
        if (taskIndex == 0 && stage.behavior() == Behavior.USER_ERROR) {
            return createFailure(attemptId, StandardErrorCode.DIVISION_BY_ZERO, null, attempt.durationMillis);
        }
        if (isSmall
                || stage.behavior() == Behavior.ALWAYS_OUT_OF_MEMORY
                || (stage.behavior() == Behavior.FITS_MEMORY_ALONE
                        && getStartedAttemptIds().stream()
                                        .map(StageKey::of)
                                        .filter(StageKey.of(attemptId)::equals)
                                        .count()
                                > 1)) {
            return new AttemptFailed(attemptId, OUT_OF_MEMORY, null, createStatistics(attempt.durationMillis));
        }
        if (immediateError != null) {
            return createFailure(attemptId, immediateError, null, attempt.durationMillis);
        }
        if (isUnmounted) {
            return createFailure(attemptId, ConnectorErrorCode.FILE_MISSING, null, attempt.durationMillis);
        }
        boolean fails = broken
                || (taskIndex == 0 && stage.behavior() == Behavior.ALWAYS_FAILING)
                || events.drawChance(cluster.options.attemptFailureRate);
        AttemptResult failure =
                createFailure(attemptId, StandardErrorCode.GENERIC_INTERNAL_ERROR, null, attempt.durationMillis);
        if (fails) {
            cluster.evidence.unavoidableFailures.add(attemptId);
        }
        if (fails && events.random.nextBoolean()) {
            return failure;
        }
        long content = cluster.getSpec(attemptId.taskId().queryId()).computeContent(stage.id(), taskIndex, inputHash);
        if (stage.behavior() == Behavior.WRITES_FILES) {
            content = cluster.catalog.writeFile(attemptId, content);
        }
        AttemptResult written = writeOutput(
                attempt,
                new StoredObject(
                        stage.taskOutputBytes() * cluster.options.outputScale.applyAsLong(taskIndex), content));
        return fails ? failure : written;
    }

    private AttemptResult writeOutput(Attempt attempt, StoredObject object) {
        AttemptId attemptId = attempt.command.attemptId();
        List<SpoolEndpoint> replicas = new ArrayList<>();
        ErrorCode error = SpoolErrorCode.SPOOL_WRITE_FAILED;
        for (SpoolEndpoint candidate : attempt.spoolNodes) {
            SimulatedSpoolNode node = cluster.findReachableNode(this, candidate).orElse(null);
            if (node != null && replicas.size() < 2) {
                try {
                    node.writeTaskOutput(attemptId, object);
                    replicas.add(candidate);
                } catch (BobbinException e) {
                    error = e.getFailure().hasCode(SpoolErrorCode.SPOOL_FULL) ? SpoolErrorCode.SPOOL_FULL : error;
                }
            }
        }
        if (replicas.size() < 2) {
            if (cluster.spoolNodes.stream()
                            .filter(node ->
                                    canReach(node) && !node.failsWrites && node.diskHealth == DiskStatus.Health.HEALTHY)
                            .count()
                    < 2) {
                cluster.evidence.unavoidableFailures.add(attemptId);
            }
            return createFailure(attemptId, error, null, attempt.durationMillis);
        }
        int pageCount = QuerySpec.getPageCount(attemptId.taskId().taskIndex());
        SavedObject output = new SavedObject(attemptId, replicas, object.sizeBytes(), 1, pageCount, object.content());
        return new AttemptSucceeded(
                attemptId,
                output,
                false,
                InlineCopy.NONE,
                new long[0],
                files,
                textNotations,
                events.getMillis(),
                createStatistics(attempt.durationMillis));
    }

    private static AttemptFailed createFailure(
            AttemptId attemptId, ErrorCode code, AttemptId input, long elapsedMillis) {
        return new AttemptFailed(
                attemptId, Failure.of(code, "Simulated failure"), input, createStatistics(elapsedMillis));
    }

    private static AttemptStatistics createStatistics(long elapsedMillis) {
        return new AttemptStatistics(elapsedMillis, elapsedMillis, 0, 0, 0, 0, 0, 0, 0, 0, List.of());
    }
}
