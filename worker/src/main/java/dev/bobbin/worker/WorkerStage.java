package dev.bobbin.worker;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.control.AttemptPriority;
import dev.bobbin.control.SavedObjectColumns;
import dev.bobbin.control.StageDescriptor;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.execution.StageExecution;
import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.Fragment;
import dev.bobbin.plan.stage.TextNotation;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.client.InlineCopy;
import dev.bobbin.worker.output.TaskRunner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A stage as one worker holds it: its descriptor, and its shared inputs while they are loaded. */
final class WorkerStage {
    private final Fragment fragment;

    private final Session session;
    private final InputPrefetcher prefetcher = new InputPrefetcher();
    private final Set<FileFingerprint> sharedFiles = ConcurrentHashMap.newKeySet();
    private final Set<TextNotation> textNotations = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Map<Integer, InlineCopy>> inlineCopies;
    /** By input stage. The records are created on an attempt's thread, so that they never delay a heartbeat. */
    private volatile Map<Integer, Supplier<List<SavedObject>>> inputs;

    @GuardedBy("this")
    private @Nullable StageExecution execution;

    @GuardedBy("this")
    private int runningCount;

    private final AtomicReference<CompletableFuture<Void>> winnerReplaced =
            new AtomicReference<>(new CompletableFuture<>());

    @GuardedBy("this")
    private boolean ended;

    private final Set<AttemptPriority> demotedPriorities = new CopyOnWriteArraySet<>();

    WorkerStage(byte[] encodedDescriptor) {
        StageDescriptor descriptor = RecordCodec.decode(encodedDescriptor, StageDescriptor.class);
        fragment = RecordCodec.decodePlan(descriptor.fragment(), Fragment.class);
        session = descriptor.session();
        inlineCopies = descriptor.inlineCopies();
        inputs = expandLazily(descriptor);
    }

    private static Map<Integer, Supplier<List<SavedObject>>> expandLazily(StageDescriptor descriptor) {
        return Map.copyOf(Maps.transformValues(descriptor.inputs(), columns -> Suppliers.memoize(columns::toList)));
    }

    /** Replaces the locations of the stage's inputs. */
    void redefine(byte[] encodedDescriptor) {
        inputs = expandLazily(RecordCodec.decode(encodedDescriptor, StageDescriptor.class));
    }

    void relocateInputs(SavedObjectColumns objects) {
        int inputStageId = objects.stageId();
        Map<Integer, Supplier<List<SavedObject>>> updated = new HashMap<>(inputs);
        List<SavedObject> previous = getWinners(inputStageId);
        updated.put(inputStageId, Suppliers.ofInstance(objects.replaceIn(previous)));
        inputs = updated;
        if (!objects.listAttemptIds().stream()
                .allMatch(
                        id -> previous.get(id.taskId().taskIndex()).attemptId().equals(id))) {
            winnerReplaced.getAndSet(new CompletableFuture<>()).complete(null);
        }
    }

    SliceReader.Winners watchWinners(int inputStageId) {
        // The future is read first, so that a concurrent replacement is never missed.
        CompletableFuture<Void> replaced = winnerReplaced.get();
        return new SliceReader.Winners(
                getWinners(inputStageId), inlineCopies.getOrDefault(inputStageId, Map.of()), replaced);
    }

    Set<FileFingerprint> getSharedFiles() {
        return sharedFiles;
    }

    /** Every attempt reports the forms of the whole stage, since the one that has loaded a shared input may never succeed. */
    Set<TextNotation> getTextNotations() {
        return textNotations;
    }

    InputPrefetcher getPrefetcher() {
        return prefetcher;
    }

    Session getSession() {
        return session;
    }

    private List<SavedObject> getWinners(int inputStageId) {
        return Objects.requireNonNull(inputs.get(inputStageId)).get();
    }

    long getTaskMemoryBytes() {
        return fragment.taskMemoryBytes();
    }

    long getMaxArrayBytes() {
        return fragment.maxArrayBytes();
    }

    long getEstimatedSharedBytes() {
        return fragment.estimatedSharedBytes();
    }

    synchronized long getLoadedSharedBytes() {
        return execution == null ? 0 : execution.getSharedBytes();
    }

    synchronized boolean isLoaded() {
        return execution != null;
    }

    /** Makes the stage's present and future attempts of {@code priority} long ones. */
    void demote(AttemptPriority priority) {
        demotedPriorities.add(priority);
    }

    boolean isDemoted(AttemptPriority priority) {
        return demotedPriorities.contains(priority);
    }

    boolean hasInputs() {
        return !inputs.isEmpty();
    }

    /** Keeps the shared inputs loaded until {@link #release()}. */
    synchronized TaskRunner acquire() {
        if (execution == null) {
            execution = new StageExecution(fragment);
        }
        runningCount++;
        return new TaskRunner(fragment, execution);
    }

    synchronized void release() {
        runningCount--;
        if (ended) {
            unloadIfIdle();
        }
    }

    synchronized void end() {
        ended = true;
        unloadIfIdle();
    }

    /** Frees the shared inputs unless an attempt uses them. A later attempt computes them again. */
    synchronized void unloadIfIdle() {
        if (runningCount == 0 && execution != null) {
            execution.close();
            execution = null;
        }
    }
}
