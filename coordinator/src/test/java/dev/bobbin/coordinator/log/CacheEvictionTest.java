package dev.bobbin.coordinator.log;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheEvictionTest {
    /** The log's lock is fair, so holding it queues the closing thread ahead of the eviction. */
    @Test
    void memberClosesWhileAnEvictionIsDue(@TempDir Path directory) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, Map.of())) {
            cluster.start(0, 1, 2);
            var _ = cluster.commitName("first");
            cluster.stop(1, 2);
            waitUntil("the member has no majority", () -> cluster.findLeader().isEmpty());
            RaftLog memberLog = cluster.getMember(0).log;
            // The monitor would wait for the held lock, and the closing thread for the monitor.
            ((ExecutorService) readField(memberLog, "monitorExecutor")).close();
            RatisServer server = (RatisServer) readField(memberLog, "server");
            SegmentedRaftLog log = (SegmentedRaftLog) server.getDivision().getRaftLog();
            Object cache = readField(log, "cache");
            getField(cache, "maxCachedSegments").setInt(cache, -1);
            AwaitToRun eviction = (AwaitToRun) readField(log, "cacheEviction");
            Thread evictionThread = (Thread) ((AtomicReference<?>) readField(eviction, "daemon")).get();
            FutureTask<Void> closing = new FutureTask<>(() -> {
                cluster.stop(0);
                return null;
            });

            try (var _ = log.writeLock()) {
                Thread.ofPlatform().daemon().start(closing);
                waitUntil(
                        "the closing thread waits for the lock",
                        () -> Thread.getAllStackTraces().keySet().stream()
                                .anyMatch(thread -> isWaitingIn(thread, "close")));
                eviction.signal();
                waitUntil(
                        "the eviction has ended or waits for the lock",
                        () -> !evictionThread.isAlive() || isWaitingIn(evictionThread, "checkAndEvictCache"));
            }

            assertThat(closing).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    private static boolean isWaitingIn(Thread thread, String methodName) {
        return thread.getState() == Thread.State.WAITING
                && Arrays.stream(thread.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().equals(SegmentedRaftLog.class.getName())
                                && frame.getMethodName().equals(methodName));
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        return getField(owner, name).get(owner);
    }

    private static Field getField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
