package dev.bobbin.coordinator.log;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The ID of this member's log: the time of its first committed entry, plus one for each recovery. A cluster that is emptied gets a new one, and Raft calls between
 * members with different IDs are refused, since their terms and indexes cannot be compared.
 */
final class LogIdentity {
    /** The ID of a member that knows of no committed entry. */
    static final long NONE = 0;

    private final LogDirectory directory;
    private final String clusterId;
    private final int memberIndex;
    private volatile long logId;
    private volatile boolean foreignCallSeen;

    /** Claims and repairs the directory, before Ratis opens {@code groupDirectory} in it. */
    LogIdentity(LogDirectory directory, Path groupDirectory, String clusterId, int memberIndex) throws IOException {
        this.directory = directory;
        this.clusterId = clusterId;
        this.memberIndex = memberIndex;
        directory.claim(clusterId, memberIndex);
        logId = directory.readLogId();
        // Without an ID, the entries are those of a first election, or of a log that was found obsolete.
        StorageRepair.Result repair = StorageRepair.repairDirectory(groupDirectory, logId == NONE);
        if (repair.damaged()) {
            directory.discardRecoveryRequest("the log was damaged since");
        }
        if (!repair.hasEntries() && logId != NONE) {
            directory.writeLogId(clusterId, memberIndex, NONE);
            logId = NONE;
        }
    }

    long getLogId() {
        return logId;
    }

    /** Stores the ID, unless this member has one. */
    void adoptLogId(long newLogId) throws IOException {
        if (logId == NONE && newLogId != NONE) {
            synchronized (this) {
                if (logId == NONE) {
                    directory.writeLogId(clusterId, memberIndex, newLogId);
                    logId = newLogId;
                }
            }
        }
    }

    /**
     * Increments the ID if it is {@code expectedLogId}. A recovery without one member does this, since the log may then diverge from that
     * member's.
     */
    synchronized void advanceLogId(long expectedLogId) throws IOException {
        if (logId == expectedLogId) {
            directory.writeLogId(clusterId, memberIndex, expectedLogId + 1);
            logId = expectedLogId + 1;
        }
    }

    /** Refuses a call from a member of another log. */
    void checkCaller(long callerLogId) throws IOException {
        if (isForeign(logId, callerLogId)) {
            foreignCallSeen = true;
            throw new MemberLinks.CallFailedException(
                    "The caller has the log %d, and this member has the log %d".formatted(callerLogId, logId));
        }
    }

    /** Returns whether {@link #checkCaller} has refused a call since the last call of this method. */
    boolean pollForeignCall() {
        boolean seen = foreignCallSeen;
        foreignCallSeen = false;
        return seen;
    }

    /** Makes the next start delete the log. This process keeps its ID, so that it still refuses the peers' calls. */
    void markObsolete() throws IOException {
        directory.writeLogId(clusterId, memberIndex, NONE);
    }

    static boolean isForeign(long logId, long otherLogId) {
        return logId != NONE && otherLogId != NONE && logId != otherLogId;
    }
}
