package dev.bobbin.testing.lakehouse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.filesystem.OutputFile;
import dev.bobbin.filesystem.S3Storage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.PostgresServer;
import dev.bobbin.testing.process.SeaweedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Tables on a real S3 server, with their Iceberg catalog in PostgreSQL. */
@EnabledIfSystemProperty(named = SeaweedServer.EXECUTABLE_PROPERTY, matches = ".+")
class ObjectStoreIT {
    private static final String PASSWORD = "jdbc-password-91c4";
    private static final String URI_SECRET = "uri-secret-5d20";

    @TempDir
    static Path directory;

    private static SeaweedServer server;
    private static S3Storage storage;

    @BeforeAll
    static void startServer() throws Exception {
        server = new SeaweedServer(Files.createDirectory(directory.resolve("server")));
        storage = new S3Storage(new S3Storage.Settings("us-east-1", server.getEndpoint(), Duration.ZERO));
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @Test
    void uploadsInPartsAndReadsPrefetchedRanges() {
        byte[] expected = new byte[13_000_000];
        new SplittableRandom(1).nextBytes(expected);
        String location = "s3://lake/parts/city=a%2Fb c/file";
        writeObject(location, expected);
        FileEntry entry = Iterables.getOnlyElement(storage.listFiles("s3://lake/parts"));
        try (InputFile file = storage.openFile(entry)) {
            List<InputFile.Range> ranges = List.of(
                    new InputFile.Range(10, 100),
                    new InputFile.Range(500, 100),
                    new InputFile.Range(1_000_000, 12_000_000));
            file.prefetch(ranges);
            for (InputFile.Range range : ranges.reversed()) {
                byte[] actual = new byte[(int) range.length()];
                file.read(range.offset(), actual, 0, actual.length);
                assertThat(Arrays.equals(
                                actual, Arrays.copyOfRange(expected, (int) range.offset(), (int) range.getEnd())))
                        .isTrue();
            }
        }
    }

    @Test
    void listsAndCleansMoreObjectsThanOnePageHoldsAndAbortsUploads() {
        IntStream.range(0, 1050).parallel().forEach(index -> writeObject("s3://lake/many/" + index, new byte[1]));
        assertThat(storage.listFiles("s3://lake/many")).hasSize(1050);
        OutputFile abandoned = storage.createFile("s3://lake/many/abandoned");
        abandoned.write(new byte[6 << 20], 0, 6 << 20);
        ProcessCluster.waitUntil("the background request has created the upload", () -> server.countUploads() == 1);

        storage.cleanDirectory("s3://lake/many", Set.of("s3://lake/many/7"));
        assertThat(storage.listFiles("s3://lake/many"))
                .extracting(FileEntry::location)
                .containsExactly("s3://lake/many/7");
        assertThat(server.countUploads()).isZero();
    }

    @Test
    void failsIfAnObjectChangesOrDisappearsAfterItWasListed() {
        String location = "s3://lake/root/s/changing/a.csv";
        writeObject(location, "a\n1".getBytes(UTF_8));
        writeObject("s3://lake/root/s/changing/_temporary/b.csv", "a\n2".getBytes(UTF_8));
        Catalog catalog = CatalogLoader.load(Configuration.of(Map.of(
                        "catalog.lake.type",
                        "files",
                        "catalog.lake.location",
                        "s3://lake/root/",
                        "catalog.lake.s3.endpoint",
                        server.getEndpoint().toString())))
                .getCatalog("lake");
        assertThat(catalog.listSchemas()).containsExactly("s");
        Table table = catalog.findTable(Session.of("test", null, null, 0), "s", "changing")
                .orElseThrow();
        Split split = Iterables.getOnlyElement(table.listSplits(List.of(), Expression.TRUE));
        Supplier<Value> readValue = () -> {
            try (BatchSource scan =
                    catalog.openSplit(table.getHandle(), split, ScanRequest.ofColumns(table.getColumns()))) {
                return scan.next().getColumn(0).getValue(0);
            }
        };
        assertThat(readValue.get()).isEqualTo(Value.of(1));
        writeObject(location, "a\n2".getBytes(UTF_8));
        assertThatThrownBy(readValue::get).hasMessageContaining(location + " changed");
        storage.deleteFiles(List.of(location));
        // A server may answer If-Match on a missing object with either 404 or 412.
        assertThatThrownBy(readValue::get)
                .hasMessageMatching("File " + location + " (does not exist|changed or was removed).*");
    }

    @Test
    void keepsTablesThroughARestartAndSecretsOutOfLogsPlansAndErrors(@TempDir Path databaseDirectory) throws Exception {
        Path state = directory.resolve("state");
        String checksum =
                "SELECT count(*), to_hex(checksum(ROW(o_orderkey, o_orderdate, o_totalprice, CAST(o_comment AS varchar)))) FROM ";
        List<String> texts = new ArrayList<>();
        try (PostgresServer database = new PostgresServer(databaseDirectory)) {
            String[] options = Stream.concat(
                            Stream.of("--workers", "1", "--spool-nodes", "2"),
                            Stream.of(
                                            "catalog.lake.type=iceberg-jdbc",
                                            "catalog.lake.uri=" + database.getUrl() + "?sslpassword=" + URI_SECRET,
                                            "catalog.lake.jdbc.user=bobbin",
                                            "catalog.lake.outage-timeout=1s",
                                            "catalog.lake.jdbc.password=" + PASSWORD,
                                            "catalog.lake.location=s3://lake/warehouse",
                                            "catalog.lake.s3.endpoint=" + server.getEndpoint())
                                    .flatMap(property -> Stream.of("--set", property)))
                    .toArray(String[]::new);
            try (ProcessCluster cluster = ProcessCluster.start(state, options);
                    Connection connection = cluster.connect("lake", "s");
                    Statement statement = connection.createStatement()) {
                for (String catalog : List.of("lake", "iceberg")) {
                    statement.execute("CREATE SCHEMA %s.s".formatted(catalog));
                    statement.execute(
                            "CREATE TABLE %s.s.t WITH (partitioning = ARRAY['year(o_orderdate)']) AS SELECT * FROM tpch.tiny.orders"
                                    .formatted(catalog));
                    for (String change : List.of(
                            "SET SESSION %s.remove_orphan_files_min_retention = '0s'",
                            "UPDATE %s.s.t SET o_shippriority = 1 WHERE o_orderkey %% 3 = 0",
                            "ALTER TABLE %s.s.t EXECUTE optimize",
                            "ALTER TABLE %s.s.t EXECUTE expire_snapshots(retention_threshold => '0s')",
                            "ALTER TABLE %s.s.t EXECUTE remove_orphan_files(retention_threshold => '0s')")) {
                        statement.execute(change.formatted(catalog));
                    }
                    statement.execute("DELETE FROM %s.s.t WHERE o_orderdate < DATE '1995-01-01'".formatted(catalog));
                    statement.execute(
                            "INSERT INTO %s.s.t SELECT * FROM tpch.tiny.orders WHERE o_orderdate < DATE '1995-01-01'"
                                    .formatted(catalog));
                }
                assertThat(GarbageCollectionIT.runClaim(cluster, "lake")).isZero();
                int fileCount = storage.listFiles("s3://lake/warehouse/s").size();
                for (String sql : List.of(
                        "DROP TABLE t", "CALL system.undrop_table('s', 't')", "CALL system.purge_garbage('s', 't')")) {
                    statement.execute(sql);
                }
                assertThat(storage.listFiles("s3://lake/warehouse/s")).hasSizeLessThan(fileCount);
                assertThat(storage.listAllFiles("s3://lake/warehouse/.bobbin-garbage")
                                .keySet())
                        .filteredOn(file -> !file.contains("/.receipts/") && !file.endsWith(".address"))
                        .hasSize(2)
                        .allMatch(file -> file.endsWith(".tombstone"));
                texts.add(cluster.query("EXPLAIN ANALYZE SELECT count(o_comment) FROM lake.s.t")
                        .toString());
                database.crash();
                // The first statement finds its connection broken, and the second fails to open one.
                for (int i = 0; i < 2; i++) {
                    assertThatThrownBy(() -> cluster.query("SELECT * FROM lake.s.t"))
                            .hasMessageContaining("Catalog lake failed")
                            .satisfies(error -> texts.add(Throwables.getStackTraceAsString(error)));
                }
                database.start();
                assertThat(cluster.query(checksum + "lake.s.t"))
                        .isEqualTo(cluster.query(checksum + "tpch.tiny.orders"));
                cluster.kill(cluster.getNodes().stream()
                        .filter(node -> node.role() != Role.GATEWAY)
                        .toList());
                texts.addAll(readNodeFiles(cluster));
            }
            try (ProcessCluster cluster = ProcessCluster.start(state, options)) {
                assertThat(cluster.query(checksum + "iceberg.s.t"))
                        .isEqualTo(cluster.query(checksum + "tpch.tiny.orders"));
            }
        }
        assertThat(texts.stream().anyMatch(text -> text.contains("s3://lake/warehouse/s/t-")))
                .as("the replicated log is among the texts")
                .isTrue();
        for (String secret : List.of(PASSWORD, URI_SECRET, System.getenv(SeaweedServer.SECRET_KEY_VARIABLE))) {
            assertThat(texts.stream().noneMatch(text -> text.contains(secret)))
                    .as(secret)
                    .isTrue();
        }
    }

    /** Returns the log of every node, and the data files of the stopped ones. */
    private static List<String> readNodeFiles(ProcessCluster cluster) throws IOException {
        List<String> texts = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
            texts.add(Files.readString(node.getProcess().getLogFile(), ISO_8859_1));
            if (node.role() != Role.GATEWAY) {
                try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
                    for (Path path : paths.filter(Files::isRegularFile).toList()) {
                        texts.add(Files.readString(path, ISO_8859_1));
                    }
                }
            }
        }
        return texts;
    }

    private static void writeObject(String location, byte[] bytes) {
        try (OutputFile file = storage.createFile(location)) {
            file.write(bytes, 0, bytes.length);
            file.finish();
        }
    }
}
