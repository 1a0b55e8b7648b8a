package dev.bobbin.connectors.iceberg.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.RestCatalogServer;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a heap of 128 MB, in a process of its own, uses tables that are too large for it. */
class SmallHeapTest extends CatalogFixture {
    private static final String REFUSAL = "GENERIC_INSUFFICIENT_RESOURCES";
    private static final String SUCCESS = "The action has succeeded";

    /** Stands for a coordinator's queries and caches. */
    private static final int OTHER_STATE_BYTES = 80 << 20;

    SmallHeapTest() {
        super("iceberg-jdbc");
    }

    /** Its arguments are an action on the table {@code t}, and the catalog's properties. */
    static final class SmallNode {
        private SmallNode() {}

        public static void main(String[] arguments) {
            Lakehouse lake = Lakehouse.connect(Arrays.stream(arguments)
                    .skip(1)
                    .map(argument -> argument.split("=", 2))
                    .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1])));
            try {
                switch (arguments[0]) {
                    case "read" -> lake.readRows("t");
                    case "insert" -> {
                        byte[] otherState = new byte[OTHER_STATE_BYTES];
                        try {
                            for (int id = 4; id < 7; id++) {
                                lake.execute(lake.writeRows(
                                        lake.catalog().beginInsert("f".repeat(31) + id, "s", "t", null),
                                        createRows(id, id + 1)));
                            }
                        } finally {
                            Reference.reachabilityFence(otherState);
                        }
                    }
                    case "comment" ->
                        lake.execute(Write.of(lake.catalog()
                                .beginAlterTable(
                                        "f".repeat(32),
                                        "s",
                                        "t",
                                        new TableAlteration.SetComment(null, "{".repeat(300_000)))));
                    default -> {
                        lake.collectGarbage();
                        System.out.println("Garbage: " + lake.listGarbage());
                    }
                }
                System.out.println(SUCCESS);
            } catch (BobbinException e) {
                System.out.println(e.getFailure());
            }
            Runtime.getRuntime().halt(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip"})
    void refusesMetadataThatDoesNotFitInTheHeap(String codec) throws Exception {
        changeAsOtherEngine(table -> addSchemas(table, codec, 300));

        assertThat(runNode("read", properties)).contains(REFUSAL, ".metadata.json");
    }

    @Test
    @ExpectedFailure("large-iceberg-metadata-restarts-coordinators")
    void refusesMetadataOfARestCatalogThatDoesNotFitInTheHeap() throws Exception {
        try (RestCatalogServer rest = new RestCatalogServer(root.resolve("rest.db"), warehouse);
                JdbcCatalog backend = openAsOtherEngine("backend", root.resolve("rest.db"))) {
            addSchemas(
                    backend.registerTable(
                            TableIdentifier.of("s", "t"), getMetadata("t").metadataFileLocation()),
                    "none",
                    300);

            assertThat(runNode(
                            "read",
                            Map.of(
                                    "type",
                                    "iceberg-rest",
                                    "uri",
                                    rest.getUri().toString(),
                                    "rest.token",
                                    RestCatalogServer.TOKEN)))
                    .contains(REFUSAL);
        }
    }

    @Test
    void theCollectorListsManyTablesThatEachFitInTheHeap() throws Exception {
        first.execute(first.prepareCreate("small", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        first.commit(first.prepareDrop("small"), Lakehouse.LEADER);
        changeAsOtherEngine(table -> addSchemas(table, "none", 50));
        String location = getMetadata("t").metadataFileLocation();
        useCatalogAsOtherEngine(other -> IntStream.range(0, 16)
                .forEach(index -> other.registerTable(TableIdentifier.of("s", "copy" + index), location)));

        assertThat(runNode("collect", properties)).contains("Garbage: []");
    }

    @Test
    void readsATableWhoseMetadataIsTooLargeForACommit() throws Exception {
        changeAsOtherEngine(table -> addSchemas(table, "none", 90));

        assertThat(runNode("read", properties)).contains(SUCCESS);
    }

    /** The metadata is at over 90% of the limit. Its parsed form alone exceeds what the other state leaves. */
    @Test
    @ExpectedFailure("large-iceberg-metadata-restarts-coordinators")
    void aCommitBelowTheLimitExhaustsNoHeap() throws Exception {
        changeAsOtherEngine(table -> addSchemas(table, "none", 155));

        assertThat(runNode("insert", properties)).containsAnyOf(SUCCESS, REFUSAL);
    }

    @Test
    void noCommitMakesATableUnreadable() throws Exception {
        assertThat(runNode("comment", properties)).contains(REFUSAL);

        assertThat(runNode("read", properties)).contains(SUCCESS);
    }

    @Test
    void theGarbageOfATableWithTooManyFilesExhaustsNoHeap() throws Exception {
        dropTableWithManyFiles();

        assertThat(runNode("collect", properties)).contains(SUCCESS, "half of the coordinator's heap");
    }

    @Test
    @ExpectedFailure("collector-restarts-every-leader")
    void theGarbageOfATableWithTooManyFilesIsDeleted() throws Exception {
        dropTableWithManyFiles();

        assertThat(runNode("collect", properties)).contains("Garbage: []");
    }

    /** Each schema has about 50 kB of JSON. */
    private static void addSchemas(Table table, String codec, int schemaCount) {
        TableOperations operations = ((HasTableOperations) table).operations();
        TableMetadata base = operations.current();
        TableMetadata.Builder builder =
                TableMetadata.buildFrom(base).setProperties(Map.of(TableProperties.METADATA_COMPRESSION, codec));
        List<Types.NestedField> fields = IntStream.range(100, 1200)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList();
        for (int fieldCount = 800; fieldCount < 800 + schemaCount; fieldCount++) {
            builder.addSchema(new Schema(fields.subList(0, fieldCount)));
        }
        operations.commit(base, builder.build());
    }

    /** The locations alone take 150 MB. */
    private void dropTableWithManyFiles() {
        first.execute(first.prepareDrop("t"));
        first.execute(first.prepareCreate("t", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        changeAsOtherEngine(table -> {
            String directory = table.location() + "/data" + ("/" + "d".repeat(240)).repeat(8);
            AppendFiles append = table.newFastAppend();
            for (int manifestIndex = 0; manifestIndex < 250; manifestIndex++) {
                ManifestWriter<DataFile> writer = ManifestFiles.write(
                        2,
                        table.spec(),
                        table.io().newOutputFile("%s/metadata/%d.avro".formatted(table.location(), manifestIndex)),
                        null);
                try (writer) {
                    for (int fileIndex = 0; fileIndex < 300; fileIndex++) {
                        writer.add(DataFiles.builder(table.spec())
                                .withPath("%s/%d-%d.parquet".formatted(directory, manifestIndex, fileIndex))
                                .withFileSizeInBytes(1)
                                .withRecordCount(1)
                                .build());
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                append.appendManifest(writer.toManifestFile());
            }
            append.commit();
        });
        first.commit(first.prepareDrop("t"), Lakehouse.LEADER);
    }

    /** Returns the output of the process. */
    private static String runNode(String action, Map<String, String> properties) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-Djdk.virtualThreadScheduler.parallelism=16",
                "-XX:+ExitOnOutOfMemoryError",
                "--add-modules=jdk.incubator.vector",
                "--add-opens=java.base/java.io=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SmallNode.class.getName(),
                action));
        properties.forEach((key, value) -> command.add(key + "=" + value));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            return new String(process.getInputStream().readAllBytes(), UTF_8);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
