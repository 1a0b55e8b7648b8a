package dev.bobbin.testing.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.filesystem.OutputFile;
import dev.bobbin.filesystem.S3Storage;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.objectstore.SlowObjectStore;
import dev.bobbin.testing.objectstore.StoreFault;
import dev.bobbin.testing.objectstore.StoreRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeats queries until the store gets no read of a data file, and checks their rows before and after the data changes. */
class DataCacheIT {
    private static final AtomicInteger DATA_READ_COUNT = new AtomicInteger();

    @TempDir
    static Path directory;

    private static SlowObjectStore store;
    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        store = new SlowObjectStore(
                Files.createDirectories(directory.resolve("buckets/lake")).getParent(), 0, Duration.ZERO, 0);
        store.setFaultSelector(request -> {
            if (request.getKind() == StoreRequest.Kind.GET && request.key().matches(".*\\.(csv|parquet)")) {
                DATA_READ_COUNT.incrementAndGet();
            }
            return StoreFault.NONE;
        });
        cluster = ProcessCluster.start(
                directory.resolve("state"),
                "--workers=2",
                "--spool-nodes=2",
                "--set=worker.cache.min-free-space=0B",
                "--set=catalog.store.type=files",
                "--set=catalog.store.location=s3://lake/files",
                "--set=catalog.store.s3.endpoint=" + store.getEndpoint(),
                "--set=catalog.lake.type=iceberg-jdbc",
                "--set=catalog.lake.uri=jdbc:sqlite:" + directory.resolve("catalog.db"),
                "--set=catalog.lake.location=s3://lake/warehouse",
                "--set=catalog.lake.s3.endpoint=" + store.getEndpoint());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
        store.close();
    }

    @Test
    void aReplacedFileOfEqualSizeIsReadAgain() {
        S3Storage storage = new S3Storage(new S3Storage.Settings("us-east-1", store.getEndpoint(), Duration.ZERO));
        for (long value = 1; value <= 2; value++) {
            byte[] content = ("a\n" + value + "\n").getBytes(UTF_8);
            try (OutputFile file = storage.createFile("s3://lake/files/s/t/a.csv")) {
                file.write(content, 0, content.length);
                file.finish();
            }
            repeatUntilCached("SELECT sum(a) FROM store.s.t", value);
        }
    }

    @Test
    void cachesTheDataFilesAndDeleteFilesOfAnIcebergTable() throws SQLException {
        try (Connection connection = cluster.connect("lake", "s");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA s");
            statement.execute("CREATE TABLE t AS SELECT a FROM UNNEST(sequence(1, 100)) u(a)");
            repeatUntilCached("SELECT sum(a) FROM lake.s.t", 5050);
            statement.execute("DELETE FROM t WHERE a = 50");
            repeatUntilCached("SELECT sum(a) FROM lake.s.t", 5000);
        }
    }

    @Test
    void anOverwrittenIcebergDataFileIsReadAgain() throws Exception {
        try (Connection connection = cluster.connect("lake", "repairs");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA repairs");
            statement.execute("CREATE TABLE one AS SELECT 1 AS a");
            statement.execute("CREATE TABLE two AS SELECT 2 AS a");
        }
        repeatUntilCached("SELECT sum(a) FROM lake.repairs.one", 1);

        S3Storage storage = new S3Storage(new S3Storage.Settings("us-east-1", store.getEndpoint(), Duration.ZERO));
        String pathQuery = "SELECT \"$path\" FROM lake.repairs.";
        storage.moveFile((String) cluster.query(pathQuery + "two").getFirst().getFirst(), (String)
                cluster.query(pathQuery + "one").getFirst().getFirst());

        repeatUntilCached("SELECT sum(a) FROM lake.repairs.one", 2);
    }

    private static void repeatUntilCached(String sql, long expected) {
        ProcessCluster.waitUntil("the cache serves " + sql, () -> {
            DATA_READ_COUNT.set(0);
            try {
                assertThat(cluster.query(sql)).isEqualTo(List.of(List.of(expected)));
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
            return DATA_READ_COUNT.get() == 0;
        });
    }
}
