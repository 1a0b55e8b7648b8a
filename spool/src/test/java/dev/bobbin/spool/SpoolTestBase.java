package dev.bobbin.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.spool.SpoolControlMessage.Inventory;
import dev.bobbin.spool.SpoolControlMessage.ListInventory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three spool nodes for each test. An object goes to nodes 0 and 1 unless one of them fails. */
abstract class SpoolTestBase {
    /** Fits a shared segment. */
    static final TestObject SMALL = TestObject.generate(1, 2, 4, 1000);
    /** About 25 MB, which is several times the writer's window. */
    static final TestObject LARGE = TestObject.generate(2, 12, 4, 900_000);

    TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(
                directory, 3, Map.of("spool.compaction-delay", "100ms", "spool.cache-threshold", "1MB"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    void assertReadable(SavedObject object, TestObject content) {
        assertThat(TestObject.readBlocks(cluster.getClient(), object)).isEqualTo(content.getBlocks());
    }

    /** Reads the object from each of its replicas alone. */
    void assertReplicated(SavedObject object, TestObject content, String... expectedNodeIds) {
        assertThat(object.replicas()).extracting(SpoolEndpoint::nodeId).containsExactlyInAnyOrder(expectedNodeIds);
        object.replicas().forEach(replica -> assertReadable(object.withReplicas(List.of(replica)), content));
    }

    static void assertFails(ThrowingCallable callable, ErrorCode code) {
        assertThatThrownBy(callable)
                .satisfies(e ->
                        assertThat(Failure.from(e).name()).as(e.getMessage()).isEqualTo(code.name()));
    }

    /** Also waits until the node has handled the commands sent before. */
    List<AttemptId> listInventory(int nodeIndex, long term) throws InterruptedException {
        cluster.sendCommand(nodeIndex, new ListInventory(term));
        return cluster.takeReport(Inventory.class).objects();
    }

    SavedObject selectReplica(SavedObject object, int nodeIndex) {
        return object.withReplicas(List.of(cluster.getNode(nodeIndex).getEndpoint()));
    }

    long getUsedBytes(int nodeIndex) {
        return cluster.getNode(nodeIndex).getStatus().disk().usedBytes();
    }

    Path findLargestFile(int nodeIndex) throws IOException {
        return MoreFiles.listFiles(cluster.getDirectory(nodeIndex)).stream()
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
    }

    static void flipBit(Path file, long position) throws IOException {
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.seek(position);
            int value = access.read();
            access.seek(position);
            access.write(value ^ 4);
        }
    }

    static void truncate(Path file, long sizeBytes) throws IOException {
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.setLength(sizeBytes);
        }
    }
}
