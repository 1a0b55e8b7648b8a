package dev.bobbin.coordinator.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ID of this member's log: the time of its first committed entry, or of its latest recovery. A cluster that is emptied gets a new one, and Raft calls between
 * members with different IDs are refused, since their terms and indexes cannot be compared.
 */
final class LogIdentity {
    /** The ID of a member that knows of no committed entry. */
    static final long NONE = 0;

    private final LogDirectory directory;
    private final String clusterId;
    private final boolean repaired;
    private final int memberIndex;
    private volatile long logId;
    private volatile List<Recovery> recoveries;
    private volatile boolean foreignCallSeen;

    /** Claims and repairs the directory, before Ratis opens {@code groupDirectory} in it. */
    LogIdentity(LogDirectory directory, Path groupDirectory, String clusterId, int memberIndex) throws IOException {
        this.directory = directory;
        this.clusterId = clusterId;
        this.memberIndex = memberIndex;
        directory.claim(clusterId, memberIndex);
        logId = directory.readLogId();
        recoveries = directory.readRecoveries();
        // Without an ID, the entries are those of a first election, or of a log that was found obsolete.
        StorageRepair.Result repair = StorageRepair.repairDirectory(groupDirectory, logId == NONE);
        repaired = repair.damaged();
        if (repaired) {
            directory.discardRecoveryRequest("the log was damaged since");
        }
        if (!repair.hasEntries()) {
            directory.getConfigurationCopy().deleteEntry();
        }
        directory.getConfigurationCopy().restoreEntry(groupDirectory);
        if (!repair.hasEntries() && logId != NONE) {
            directory.writeLogId(clusterId, memberIndex, NONE);
            logId = NONE;
        }
    }

    /** Returns whether a damaged part of the log was discarded at this start. */
    boolean wasRepaired() {
        return repaired;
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

    /** Takes the new ID of {@code recovery} if this member has its old ID or none, since the log may then diverge from the missing member's. */
    synchronized void advanceLogId(Recovery recovery) throws IOException {
        if (logId == recovery.logId() || logId == NONE) {
            addRecoveries(List.of(recovery));
            directory.writeLogId(clusterId, memberIndex, recovery.newLogId());
            logId = recovery.newLogId();
        }
    }

    /** Returns the recoveries that have led to this member's log ID, the earliest first. */
    List<Recovery> getRecoveries() {
        List<Recovery> ancestors = new ArrayList<>();
        long descendantId = logId;
        for (Recovery recovery : recoveries.reversed()) {
            if (recovery.newLogId() == descendantId) {
                ancestors.addFirst(recovery);
                descendantId = recovery.logId();
            }
        }
        return ancestors;
    }

    synchronized void addRecoveries(List<Recovery> added) throws IOException {
        Map<Long, Recovery> byLogId = new TreeMap<>();
        Stream.concat(recoveries.stream(), added.stream())
                .forEach(recovery -> byLogId.put(recovery.newLogId(), recovery));
        List<Recovery> merged = List.copyOf(byLogId.values());
        if (!merged.equals(recoveries)) {
            directory.writeRecoveries(merged);
            recoveries = merged;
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
