package dev.bobbin.connectors.delta.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.bobbin.filesystem.LocalStorage;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitReaderTest {
    @TempDir
    Path directory;

    @Test
    void boundsTheBytesOfABatch() throws IOException {
        List<Integer> rowCounts =
                readRowCounts(writeFile(("{\"stats\": \"" + "x".repeat(200_000) + "\"}\n").repeat(100)));
        assertThat(rowCounts).allMatch(count -> count <= 11);
        assertThat(rowCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(100);
    }

    @Test
    void skipsAFieldThatTheSchemaLacks() throws IOException {
        Path file = writeFile("{\"allFiles\": [" + "{\"a\":1},".repeat(1_000_000) + "{}], \"stats\": \"x\"}");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(readRowCounts(file)).containsExactly(1);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100 << 20);
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("0.json"), text);
    }

    private List<Integer> readRowCounts(Path file) throws IOException {
        LocalStorage storage = new LocalStorage();
        KernelFileSystem fileSystem = new KernelFileSystem(
                storage, directory.toString(), List.of(storage.describeFile(file.toString())), Map.of());
        return new CommitReader(fileSystem, _ -> {})
                .readJsonFiles(
                        fileSystem.listFrom(KernelFileSystem.ROOT),
                        new StructType().add("stats", StringType.STRING),
                        Optional.empty())
                .map(ColumnarBatch::getSize)
                .toInMemoryList();
    }
}
