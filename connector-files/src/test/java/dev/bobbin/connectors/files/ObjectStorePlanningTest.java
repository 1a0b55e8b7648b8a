package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.S3Storage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.testing.objectstore.SlowObjectStore;
import dev.bobbin.testing.objectstore.StoreFault;
import dev.bobbin.testing.objectstore.StoreRequest;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Counts the requests that planning sends to an object store. */
@Timeout(300)
class ObjectStorePlanningTest {
    @TempDir
    static Path root;

    private static final int FILE_COUNT = 1200;

    @BeforeAll
    static void writeTable() throws IOException {
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test-secret");
        Path first = root.resolve("lake/s/t/first.parquet");
        DuckDb.writeParquet(first, "SELECT 1 AS id", "");
        List<String> directories = List.of("a", "a-b", "a/b", "a b/c");
        for (int index = 1; index < FILE_COUNT; index++) {
            Path directory =
                    first.resolveSibling(index < 1100 ? "a/large" : directories.get(index % directories.size()));
            Files.copy(first, Files.createDirectories(directory).resolve(index + ".parquet"));
        }
        Files.copy(
                first,
                Files.createDirectories(first.resolveSibling("_temporary")).resolve("hidden.parquet"));
    }

    @Test
    void dividedListingHasTheFilesOfALocalOne() throws IOException {
        try (SlowObjectStore store = new SlowObjectStore(root, 0, Duration.ZERO, 0)) {
            Table remote = Scans.getTable(connect(store), "s", "t");
            Table local = Scans.getTable(Scans.createFilesCatalog(root.resolve("lake")), "s", "t");

            assertThat(listPaths(remote)).hasSize(FILE_COUNT).isEqualTo(listPaths(local));
        }
    }

    /** A caller reserves memory when it tests a name, and may refuse the listing. */
    @Test
    void aRefusedNameEndsAListingBeforeItsNextPage() throws IOException {
        try (SlowObjectStore store = new SlowObjectStore(root, 0, Duration.ZERO, 0)) {
            AtomicInteger requestCount = new AtomicInteger();
            store.setFaultSelector(_ -> {
                requestCount.incrementAndGet();
                return StoreFault.NONE;
            });
            FileStorage storage =
                    new S3Storage(new S3Storage.Settings("us-east-1", store.getEndpoint(), Duration.ofMinutes(1)));

            assertThatThrownBy(() -> storage.listFiles(
                            "s3://lake/s/t/a/large",
                            _ -> true,
                            _ -> {
                                throw new IllegalStateException("no memory");
                            },
                            DirectoryFilter.INCLUDE_ALL))
                    .hasMessage("no memory");
            assertThat(requestCount).hasValue(1);
        }
    }

    @Test
    void concurrentQueriesShareOneLoad() throws IOException {
        try (SlowObjectStore store = new SlowObjectStore(root, 0, Duration.ZERO, 0)) {
            Catalog catalog = connect(store);

            List<TableContents> tables = ParallelLoader.loadAll(
                    List.of(1, 2, 3, 4), _ -> ((StoredTable) Scans.getTable(catalog, "s", "t")).contents());

            assertThat(tables).containsOnly(tables.getFirst());
            assertThat(tables.getFirst().getRowCount()).isEqualTo(FILE_COUNT);
        }
    }

    @Test
    void interruptEndsALoadWhoseRequestsHang() throws IOException, InterruptedException {
        try (SlowObjectStore store = new SlowObjectStore(root, 0, Duration.ZERO, 0)) {
            CountDownLatch requested = new CountDownLatch(1);
            CompletableFuture<StoreFault> response = new CompletableFuture<>();
            store.setFaultSelector(request -> {
                if (request.getKind() != StoreRequest.Kind.GET) {
                    return StoreFault.NONE;
                }
                requested.countDown();
                return response.join();
            });
            Catalog catalog = connect(store);
            FutureTask<Table> load = new FutureTask<>(() -> Scans.getTable(catalog, "s", "t"));
            Thread planner = Thread.ofPlatform().start(load);
            requested.await();
            planner.interrupt();
            planner.join();
            response.complete(StoreFault.NONE);

            assertThat(load.exceptionNow()).isInstanceOf(CancellationException.class);
            assertThat(Scans.getTable(catalog, "s", "t").getRowCount()).isEqualTo(FILE_COUNT);
        }
    }

    private static List<String> listPaths(Table table) {
        return table.listSplits(List.of(), Expression.TRUE).stream()
                .map(split -> RecordCodec.decode(split.payload(), ParquetSplit.RowGroupSplit.class)
                        .file()
                        .path())
                .toList();
    }

    private static Catalog connect(SlowObjectStore store) {
        return CatalogLoader.load(Configuration.of(Map.of(
                        "catalog.files.type", "files",
                        "catalog.files.location", "s3://lake",
                        "catalog.files.s3.endpoint", store.getEndpoint().toString())))
                .getCatalog("files");
    }
}
