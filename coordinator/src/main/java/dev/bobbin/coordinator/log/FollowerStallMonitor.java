package dev.bobbin.coordinator.log;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers a connected follower that lags without progress, as it does when a file that the leader must send is damaged.
 * It restores the snapshot file, and then takes a new snapshot, which replaces the log segments. One thread calls it.
 */
final class FollowerStallMonitor {
    static final long CHECK_INTERVAL_MILLIS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(FollowerStallMonitor.class);
    private static final int CHECK_COUNT_BEFORE_SNAPSHOT = 6;

    private record Stall(long matchIndex, int checkCount) {}

    private final Followers followers;
    private final SnapshotStore snapshots;
    private final LogStateMachine stateMachine;
    private final Runnable emptyEntrySubmitter;
    private Map<RaftPeerId, Stall> stalls = Map.of();

    FollowerStallMonitor(
            Followers followers, SnapshotStore snapshots, LogStateMachine stateMachine, Runnable emptyEntrySubmitter) {
        this.followers = followers;
        this.snapshots = snapshots;
        this.stateMachine = stateMachine;
        this.emptyEntrySubmitter = emptyEntrySubmitter;
    }

    void checkFollowers(DivisionInfo info) {
        if (!info.isLeader()) {
            return;
        }
        Map<RaftPeerId, Stall> previousStalls = stalls;
        stalls = new HashMap<>();
        followers.getConnectedMatchIndexes().forEach((peerId, matchIndex) -> {
            if (matchIndex < info.getLastAppliedIndex()) {
                Stall previous = previousStalls.get(peerId);
                int checkCount =
                        previous != null && previous.matchIndex() == matchIndex ? previous.checkCount() + 1 : 0;
                stalls.put(peerId, new Stall(matchIndex, checkCount));
                handleStall(peerId, checkCount);
            }
        });
        if (stateMachine.isSnapshotRequested()) {
            // Ratis calls takeSnapshot only after it has applied an entry.
            emptyEntrySubmitter.run();
        }
    }

    private void handleStall(RaftPeerId peerId, int checkCount) {
        // The interval doubles, because the check reads the whole snapshot.
        if (Integer.bitCount(checkCount) == 1) {
            try {
                snapshots.restoreIfDamaged();
            } catch (IOException e) {
                LOG.warn("Cannot restore the snapshot for {}: {}", peerId, e.toString());
            }
        }
        if (checkCount == CHECK_COUNT_BEFORE_SNAPSHOT) {
            LOG.info("{} makes no progress; taking a snapshot to send instead of the log", peerId);
            stateMachine.requestSnapshot();
        }
    }
}
