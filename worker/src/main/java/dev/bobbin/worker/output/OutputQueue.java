package dev.bobbin.worker.output;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.execution.buffer.BlockFile;
import dev.bobbin.plan.stage.Fragment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Puts the output of a task's concurrent morsels in morsel order, and cuts it into runs for one writing thread. A run ends with the chunk
 * that fills it, so the runs depend only on the morsels that are saved, and not on their timing or on why the task ends there.
 */
public final class OutputQueue implements AutoCloseable {
    /** A larger run makes larger blocks, but is sent later. */
    private static final long TARGET_BLOCK_BYTES = 128 << 10;

    /** The first run has this for each partition, even if that needs the local disk. */
    private static final long MIN_BLOCK_BYTES = 16 << 10;

    private static final long MIN_BACKLOG_BYTES = 4 << 20;

    private final long maxRunBytes;
    private final OutputMemory memory;
    private final BlockFile spillFile;
    private final LongPredicate diskReservation;

    /** The chunks of the morsels after {@code finishedPrefixLength}, by morsel offset. */
    @GuardedBy("this")
    private final ListMultimap<Integer, OutputChunk> earlyChunks = ArrayListMultimap.create();

    @GuardedBy("this")
    private final Deque<OutputChunk> orderedChunks = new ArrayDeque<>();

    @GuardedBy("this")
    private final Set<OutputChunk> chunksInMemory = Sets.newIdentityHashSet();

    @GuardedBy("this")
    private final BitSet finishedMorsels = new BitSet();

    @GuardedBy("this")
    private int morselCount;

    @GuardedBy("this")
    private int finishedPrefixLength;

    /** The number of morsels up to the last one with a chunk in a run. */
    @GuardedBy("this")
    private int sentMorselCount;

    @GuardedBy("this")
    private long orderedBytes;

    /** The size of the next run. It doubles, so that a small task sends its output early, and a large one has large blocks. */
    @GuardedBy("this")
    private long runBytes;

    @GuardedBy("this")
    private boolean writing;

    @GuardedBy("this")
    private boolean closed;

    @GuardedBy("this")
    private CompletableFuture<Void> runReady = new CompletableFuture<>();

    @GuardedBy("this")
    private CompletableFuture<Void> runWritten = new CompletableFuture<>();

    /** @param diskReservation tries to reserve bytes in {@code spillDirectory}, which the caller releases */
    public OutputQueue(
            Fragment fragment,
            int morselCount,
            OutputMemory memory,
            Supplier<Path> spillDirectory,
            LongPredicate diskReservation) {
        long partitionCount = fragment.output().getPartitionCount();
        runBytes = partitionCount * MIN_BLOCK_BYTES;
        maxRunBytes = Math.clamp(
                fragment.taskMemoryBytes() / 4, partitionCount * MIN_BLOCK_BYTES, partitionCount * TARGET_BLOCK_BYTES);
        this.morselCount = morselCount;
        this.memory = memory;
        this.diskReservation = diskReservation;
        spillFile = new BlockFile(spillDirectory::get);
    }

    /** @param waiter blocks until a future is complete, while the writing thread is behind */
    public ChunkSink openMorsel(int morselOffset, Consumer<CompletableFuture<?>> waiter) {
        return new ChunkSink(morselOffset, chunk -> addChunk(chunk, waiter));
    }

    /**
     * Without memory, a chunk waits for the writing thread if that has work, and else is spilled, since an earlier morsel may take long.
     * Without disk space either, it waits for the earlier morsels. The first unfinished morsel then exceeds the memory by one run.
     */
    private void addChunk(OutputChunk chunk, Consumer<CompletableFuture<?>> waiter) {
        while (true) {
            CompletableFuture<Void> progress;
            synchronized (this) {
                if (orderedBytes < runBytes + Math.max(maxRunBytes, MIN_BACKLOG_BYTES)
                        && memory.tryReserve(chunk.getSizeBytes())) {
                    chunksInMemory.add(chunk);
                    enqueueChunk(chunk);
                    return;
                }
                if (!writing && orderedBytes < runBytes) {
                    if (diskReservation.test(chunk.getSizeBytes())) {
                        break;
                    }
                    if (chunk.getMorselOffset() <= finishedPrefixLength) {
                        enqueueChunk(chunk);
                        return;
                    }
                }
                progress = runWritten;
            }
            waiter.accept(progress);
        }
        chunk.spillTo(spillFile);
        synchronized (this) {
            enqueueChunk(chunk);
        }
    }

    @GuardedBy("this")
    private void enqueueChunk(OutputChunk chunk) {
        if (closed || chunk.getMorselOffset() >= morselCount) {
            releaseChunk(chunk);
        } else if (chunk.getMorselOffset() > finishedPrefixLength) {
            earlyChunks.put(chunk.getMorselOffset(), chunk);
        } else {
            orderedChunks.add(chunk);
            orderedBytes += chunk.getSizeBytes();
            signalWriter();
        }
    }

    /** Its sink must have been flushed. */
    public synchronized void finishMorsel(int morselOffset) {
        finishedMorsels.set(morselOffset);
        while (finishedPrefixLength < morselCount && finishedMorsels.get(finishedPrefixLength)) {
            earlyChunks.removeAll(++finishedPrefixLength).forEach(this::enqueueChunk);
        }
        signalWriter();
        signalMorsels();
    }

    /** Drops the morsels from {@code minMorselCount} on, apart from a finished prefix and any that was partly sent. Returns the new count. */
    public synchronized int shorten(int minMorselCount) {
        morselCount = Math.min(morselCount, Ints.max(1, minMorselCount, finishedPrefixLength, sentMorselCount));
        while (!orderedChunks.isEmpty() && orderedChunks.getLast().getMorselOffset() >= morselCount) {
            orderedBytes -= orderedChunks.getLast().getSizeBytes();
            releaseChunk(orderedChunks.removeLast());
        }
        for (int morselOffset : List.copyOf(earlyChunks.keySet())) {
            if (morselOffset >= morselCount) {
                earlyChunks.removeAll(morselOffset).forEach(this::releaseChunk);
            }
        }
        signalWriter();
        signalMorsels();
        return morselCount;
    }

    /** Returns a future that completes when {@link #writeRun} has work. */
    public synchronized CompletableFuture<Void> awaitRun() {
        return runReady;
    }

    /** Passes the next run to {@code writer} if there is one, and returns whether more can follow. Only one thread calls it. */
    public boolean writeRun(RunWriter writer) {
        List<OutputChunk> run = new ArrayList<>();
        boolean isLast;
        synchronized (this) {
            long sizeBytes = 0;
            for (boolean isReady = hasRun(); isReady && sizeBytes < runBytes && !orderedChunks.isEmpty(); ) {
                run.add(orderedChunks.remove());
                sizeBytes += run.getLast().getSizeBytes();
                sentMorselCount = run.getLast().getMorselOffset() + 1;
            }
            orderedBytes -= sizeBytes;
            runBytes = run.isEmpty() ? runBytes : Math.min(maxRunBytes, 2 * runBytes);
            isLast = finishedPrefixLength == morselCount && orderedChunks.isEmpty();
            writing = true;
        }
        writer.writeRun(run);
        synchronized (this) {
            run.forEach(this::releaseChunk);
            writing = false;
            runReady = new CompletableFuture<>();
            signalWriter();
            signalMorsels();
        }
        return !isLast;
    }

    @GuardedBy("this")
    private boolean hasRun() {
        return orderedBytes >= runBytes || finishedPrefixLength == morselCount;
    }

    @GuardedBy("this")
    private void signalWriter() {
        if (hasRun()) {
            runReady.complete(null);
        }
    }

    @GuardedBy("this")
    private void signalMorsels() {
        runWritten.complete(null);
        runWritten = new CompletableFuture<>();
    }

    @GuardedBy("this")
    private void releaseChunk(OutputChunk chunk) {
        if (chunksInMemory.remove(chunk)) {
            memory.release(chunk.getSizeBytes());
        }
    }

    /** Frees the memory, also that of later chunks. The spill file stays until {@link #deleteSpillFile}. */
    @Override
    public synchronized void close() {
        closed = true;
        List.copyOf(chunksInMemory).forEach(this::releaseChunk);
        earlyChunks.clear();
        orderedChunks.clear();
    }

    /** No morsel may be running. */
    public void deleteSpillFile() {
        spillFile.delete();
    }
}
