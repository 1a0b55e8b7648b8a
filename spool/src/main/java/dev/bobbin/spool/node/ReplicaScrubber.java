package dev.bobbin.spool.node;

import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.AttemptId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies replicas in the background, so that a corrupt one is repaired while the object's other replica still exists. */
final class ReplicaScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrubber.class);
    /** The rate is counted in these units, rounded up, since a small replica also costs a disk access. */
    private static final int UNIT_BYTES = 64 << 10;

    private final ObjectStore store;
    private final RateLimiter limiter;

    @GuardedBy("this")
    private final SequencedSet<AttemptId> queue = new LinkedHashSet<>();

    ReplicaScrubber(ObjectStore store, long bytesPerSecond) {
        this.store = store;
        this.limiter = RateLimiter.create((double) bytesPerSecond / UNIT_BYTES);
    }

    /** An object that is already queued keeps its position, so that repeated requests starve no object. */
    synchronized void enqueueObjects(List<AttemptId> objectIds) {
        queue.addAll(objectIds);
    }

    /** Verifies queued replicas until the rate limit is reached. It blocks only on the disk. */
    void scrubReplicas() {
        for (Optional<StoredReplica> next = pollReplica(); next.isPresent(); next = pollReplica()) {
            try {
                store.verifyReplica(next.get());
            } catch (BobbinException e) {
                LOG.debug("The replica of {} is gone: {}", next.get().getAttemptId(), e.getMessage());
            }
        }
    }

    private Optional<StoredReplica> pollReplica() {
        for (Optional<AttemptId> objectId = peekObjectId(); objectId.isPresent(); objectId = peekObjectId()) {
            Optional<StoredReplica> replica = store.getCatalog().findSealed(objectId.get());
            if (replica.isPresent()
                    && !limiter.tryAcquire(
                            (int) Math.ceilDiv(replica.get().getHeader().getStoredBytes(), UNIT_BYTES))) {
                break;
            }
            removeFirstObjectId();
            if (replica.isPresent()) {
                return replica;
            }
        }
        return Optional.empty();
    }

    // The catalog calls enqueueObjects under its own lock, so this lock is never held during a call of the catalog.
    private synchronized Optional<AttemptId> peekObjectId() {
        return queue.stream().findFirst();
    }

    private synchronized void removeFirstObjectId() {
        queue.removeFirst();
    }
}
