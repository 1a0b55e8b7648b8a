package dev.bobbin.spi.write;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes the files that a catalog's statements have recorded as garbage. Any number of processes may run it concurrently. */
public interface GarbageCollector {
    /**
     * Files that one statement has made garbage.
     *
     * @param cause the kind of statement
     * @param location that of the table or view
     * @param waitReason why the files will stay, or have stayed, beyond {@code dueEpochMillis}
     * @param publicWaitReason like {@code waitReason}, without the names and locations of other tables
     * @param recordLocation the file that records the garbage
     */
    record PendingGarbage(
            String schema,
            String table,
            String cause,
            long recordedEpochMillis,
            long dueEpochMillis,
            String location,
            @Nullable String waitReason,
            @Nullable String publicWaitReason,
            String recordLocation) {}

    /** Returns the garbage that is not deleted yet, the oldest first. */
    List<PendingGarbage> listGarbage();

    /** Deletes the garbage whose retention has ended, if this cluster has claimed its storage and nothing refers to it. */
    void collectGarbage();

    /** Replaces {@link #collectGarbage} on a standby, so that the collector knows the clock's jumps when it takes over. */
    void observeClock();

    /** Returns the time between two calls of {@link #collectGarbage}. */
    Duration getInterval();
}
