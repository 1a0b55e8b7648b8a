package dev.bobbin.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
    private static final int STATEMENT_COUNT = 32;
    private static final int STATEMENT_LENGTH = 1_000_000;

    @Test
    void writingASnapshotMakesNoCopyOfItInTheHeap(@TempDir Path directory) throws IOException {
        String sql = "x".repeat(STATEMENT_LENGTH);
        ClusterState state = new ClusterState();
        for (int index = 0; index < STATEMENT_COUNT; index++) {
            state.apply(new LogEntry(
                    1,
                    1,
                    List.of(new QueryRegistered(
                            new QueryId("q" + index + "_c1"),
                            new byte[0],
                            sql,
                            Session.of("user", null, null, 0),
                            "default",
                            null,
                            List.of()))));
        }
        Path draftFile = directory.resolve("snapshot-draft");
        SnapshotStore store = new SnapshotStore(draftFile);
        // The first call loads classes.
        var _ = store.writeDraft(TermIndex.valueOf(1, 1), state.createSnapshot());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        var _ = store.writeDraft(TermIndex.valueOf(1, 1), state.createSnapshot());

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(Files.size(draftFile) / 4);
        assertThat(Files.size(draftFile)).isGreaterThan(STATEMENT_COUNT * STATEMENT_LENGTH);
    }
}
