package dev.bobbin.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FooterMemoryTest {
    private static final Duration READ_TIME = Duration.ofMillis(100);

    private final LocalStorage storage = new LocalStorage();

    @TempDir
    Path directory;

    @Test
    void theSplitsOfAFileShareOneRead() throws IOException {
        Path file = directory.resolve("a.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id", "");
        AtomicInteger openCount = new AtomicInteger();
        FileStorage slowStorage = Reflection.newProxy(FileStorage.class, (_, method, arguments) -> {
            openCount.incrementAndGet();
            Uninterruptibles.sleepUninterruptibly(READ_TIME);
            return method.invoke(storage, arguments);
        });
        FooterCache cache = new FooterCache();
        List<FileEntry> splits = Collections.nCopies(16, storage.describeFile(file.toString()));
        assertThat(ParallelLoader.loadAll(splits, entry -> cache.getFooter(slowStorage, entry)))
                .hasSize(16);
        assertThat(openCount).hasValue(1);
    }

    @Test
    void aFullCacheKeepsALargeFooterForItsNextSplit() throws IOException {
        Path smallFile = directory.resolve("small.parquet");
        Path largeFile = directory.resolve("large.parquet");
        DuckDb.writeParquet(smallFile, "SELECT 1 AS id", "");
        DuckDb.writeParquet(
                largeFile, "SELECT i AS a, i AS b, i AS c, i AS d FROM range(2048 * 100) t(i)", "ROW_GROUP_SIZE 2048");
        FileEntry small = storage.describeFile(smallFile.toString());
        FileEntry large = storage.describeFile(largeFile.toString());
        FooterCache cache = new FooterCache(64 << 10);
        for (int index = 0; index < 1000; index++) {
            var _ = cache.getFooter(storage, small, index % 90);
        }
        assertThat(cache.getFooter(storage, large)).isSameAs(cache.getFooter(storage, large));
    }

    @Test
    void largeFootersOfOneStoreAreReadInTurn() {
        AtomicInteger readerCount = new AtomicInteger();
        List<FileEntry> files = Collections.nCopies(4, new FileEntry("a.parquet", 0, ""));
        assertThat(ParallelLoader.loadAll(
                        files,
                        file -> FooterMemory.loadFooter(
                                file,
                                Runtime.getRuntime().maxMemory() / 100,
                                () -> countConcurrentCalls(readerCount),
                                count -> count)))
                .containsOnly(1);
    }

    @Test
    void largeFootersOfAllStoresAreParsedInTurn() {
        AtomicInteger parserCount = new AtomicInteger();
        List<FileEntry> files = IntStream.range(0, 4)
                .mapToObj(index -> new FileEntry("s3://bucket-%d/a.parquet".formatted(index / 2), 0, ""))
                .toList();
        assertThat(ParallelLoader.loadAll(
                        files,
                        file -> FooterMemory.loadFooter(
                                file,
                                Runtime.getRuntime().maxMemory() / 100,
                                () -> 0,
                                _ -> countConcurrentCalls(parserCount))))
                .containsOnly(1);
    }

    @Test
    void refusesAFooterThatTheHeapCannotHold() throws IOException {
        int length = Math.toIntExact(Runtime.getRuntime().maxMemory() / 20);
        Path file = directory.resolve("a.parquet");
        try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
            sparseFile.seek(length);
            sparseFile.writeInt(Integer.reverseBytes(length));
            sparseFile.write("PAR1".getBytes(US_ASCII));
        }
        assertThatThrownBy(() -> FooterCache.readFooter(storage, storage.describeFile(file.toString())))
                .hasMessageContaining("this node's heap allows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/data/b.parquet", "s3://available/b.parquet"})
    @Timeout(60)
    void aBlockedReadDelaysNoFooterOfAnotherStore(String location) throws Exception {
        long sizeBytes = Runtime.getRuntime().maxMemory() / 50;
        CountDownLatch isReading = new CountDownLatch(1);
        CompletableFuture<String> response = new CompletableFuture<>();
        Thread blockedReader = Thread.ofVirtual()
                .start(() -> FooterMemory.loadFooter(
                        new FileEntry("s3://unavailable/a.parquet", 0, ""),
                        sizeBytes,
                        () -> {
                            isReading.countDown();
                            return response.join();
                        },
                        String::length));
        try {
            isReading.await();
            assertThat(FooterMemory.loadFooter(
                            new FileEntry(location, 0, ""), sizeBytes, () -> "footer", String::length))
                    .isEqualTo(6);
        } finally {
            response.complete("");
            blockedReader.join();
        }
    }

    private static int countConcurrentCalls(AtomicInteger callCount) {
        int count = callCount.incrementAndGet();
        Uninterruptibles.sleepUninterruptibly(READ_TIME);
        callCount.decrementAndGet();
        return count;
    }
}
