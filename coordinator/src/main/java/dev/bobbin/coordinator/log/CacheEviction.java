package dev.bobbin.coordinator.log;

import java.lang.reflect.Field;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Stops the thread that evicts a log's cached segments. Ratis 3.2.1 joins it while it holds the log's write lock, for which
 * that thread may be waiting, so it must end before the server closes. Ratis has no accessor for it.
 */
final class CacheEviction {
    private CacheEviction() {}

    static void stopThread(RaftServer.Division division) {
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            ((AwaitToRun) field.get(division.getRaftLog())).close();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("SegmentedRaftLog has no accessible field cacheEviction", e);
        }
    }
}
