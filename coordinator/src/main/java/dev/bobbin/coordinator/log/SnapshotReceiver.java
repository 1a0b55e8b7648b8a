package dev.bobbin.coordinator.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Passes the chunks of a leader's snapshot to Ratis, which does not expect an installation to be interrupted. */
final class SnapshotReceiver {
    /** Longer than the leader waits for the reply to a chunk. */
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);

    private final LogStateMachine stateMachine;

    @GuardedBy("this")
    private long receivedSnapshotIndex = -1;

    /** When the last chunk of an incomplete installation arrived. */
    @GuardedBy("this")
    private @Nullable Long lastChunkNanos;

    SnapshotReceiver(LogStateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    /** Ratis never loads a snapshot that arrives while it loads another, and then applies no entry again. The leader retries. */
    synchronized InstallSnapshotReplyProto receiveChunk(
            RaftServer.Division division, InstallSnapshotRequestProto request) throws IOException {
        if (division.getInfo().getLastAppliedIndex() < receivedSnapshotIndex
                || stateMachine.getLifeCycleState() == LifeCycle.State.STARTING) {
            throw new MemberLinks.CallFailedException(
                    "The member is still loading the snapshot at index " + receivedSnapshotIndex);
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0
                && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
            deleteChunks(division);
        }
        boolean complete = false;
        try {
            InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
            complete = request.getSnapshotChunk().getDone() && reply.getResult() == InstallSnapshotResult.SUCCESS;
            return reply;
        } finally {
            if (complete) {
                receivedSnapshotIndex =
                        request.getSnapshotChunk().getTermIndex().getIndex();
                lastChunkNanos = null;
            } else {
                lastChunkNanos = System.nanoTime();
                stateMachine.resume();
            }
        }
    }

    synchronized void deleteAbandonedChunks(RaftServer.Division division) throws IOException {
        if (lastChunkNanos != null && System.nanoTime() - lastChunkNanos > CHUNK_TIMEOUT.toNanos()) {
            deleteChunks(division);
        }
    }

    @GuardedBy("this")
    private void deleteChunks(RaftServer.Division division) throws IOException {
        LogDirectory.deleteRecursively(
                division.getRaftStorage().getStorageDir().getTmpDir().toPath());
        lastChunkNanos = null;
    }
}
