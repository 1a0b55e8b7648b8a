package dev.bobbin.connectors.iceberg.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.PointerStore;
import dev.bobbin.connectors.iceberg.scan.IcebergSnapshot;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc"})
class CatalogBackupTest {
    private static final TableDefinition DEFINITION =
            Lakehouse.defineTable(List.of(new Column("id", SimpleType.BIGINT)));
    private static final String QUOTED_NAME = "it's";

    private final String type;
    private Path warehouse;
    private Path target;
    private Map<String, String> properties;
    private Lakehouse lake;

    CatalogBackupTest(String type) {
        this.type = type;
    }

    @BeforeEach
    void createTables(@TempDir Path root) throws IOException {
        warehouse = Files.createDirectory(root.resolve("warehouse"));
        target = root.resolve("backup");
        properties = Map.of(
                "type",
                type,
                "location",
                warehouse.toString(),
                "uri",
                "jdbc:sqlite:" + warehouse.resolve("catalog.db"));
        lake = Lakehouse.connect(properties);
        lake.createSchema("s");
        lake.createSchema("empty");
        for (String table : List.of("t", QUOTED_NAME)) {
            lake.execute(lake.prepareCreate(table, DEFINITION, SaveMode.FAIL, createRows(1)));
            lake.execute(lake.prepareInsert(table, createRows(2)));
        }
    }

    @Test
    void restoresTablesWhoseFilesWereDeletedDuringTheBackup() throws Exception {
        CatalogBackup.Summary summary = copyWhile(
                () -> {
                    lake.execute(lake.prepareOptimize("t"));
                    lake.execute(Write.of(
                            lake.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "t", Long.MAX_VALUE, 1)));
                },
                () -> {
                    lake.execute(lake.prepareCreate("new", DEFINITION, SaveMode.FAIL, lake.readRows("t")));
                    lake.execute(lake.prepareDrop("t"));
                    lake.execute(lake.prepareRename("new", "t"));
                },
                () -> lake.execute(lake.prepareInsert("t", createRows(3))));
        Lakehouse restored = restoreBackup();

        assertThat(summary.problems()).isEmpty();
        assertThat(restored.catalog().listSchemas()).containsExactly("empty", "s");
        assertThat(restored.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(1, 2));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(3);
        restored.execute(restored.prepareInsert(QUOTED_NAME, createRows(3)));
        assertThat(restored.readRows(QUOTED_NAME)).containsExactlyInAnyOrderElementsOf(createRows(1, 2, 3));
    }

    @Test
    void namesAMissingFileAndCopiesTheOtherTables() throws Exception {
        Path missing = Lakehouse.listFiles(warehouse, ".parquet").stream()
                .filter(file -> file.toString().contains("/s/t-"))
                .findFirst()
                .orElseThrow();
        Files.delete(missing);

        assertThat(copyWhile().problems()).containsExactly("s.t: File %s does not exist".formatted(missing));
        assertThat(restoreBackup().readRows(QUOTED_NAME)).hasSize(2);
    }

    /** The byte at offset 10 is in the first page's header, or in a deletion vector. */
    @ParameterizedTest
    @CsvSource({
        ".parquet, empty",
        ".parquet, header",
        ".parquet, value",
        ".parquet, footer",
        ".puffin, empty",
        ".puffin, header"
    })
    void namesADamagedDataOrDeleteFile(String suffix, String damage) throws Exception {
        lake.execute(lake.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), 3, null),
                SaveMode.FAIL,
                createRows(1, 2, 3)));
        lake.execute(lake.prepareRowDelete("u", Expression.TRUE, List.of(List.of(2))));
        Path file = Lakehouse.listFiles(warehouse, suffix).stream()
                .filter(path -> path.toString().contains("/s/u-"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        ByteArrayInputStream firstPage = new ByteArrayInputStream(bytes, 4, bytes.length);
        switch (damage) {
            case "empty" -> bytes = new byte[0];
            case "header" -> bytes[10] ^= 1;
            case "footer" -> bytes[bytes.length - 40] ^= 1;
            default -> {
                var _ = Util.readPageHeader(firstPage);
                bytes[bytes.length - firstPage.available()] ^= 1;
            }
        }
        Files.write(file, bytes);

        assertThat(copyWhile().problems())
                .singleElement()
                .asString()
                .startsWith("s.u: ")
                .contains(file.toString());
        assertThat(target.resolve(warehouse.relativize(file))).hasBinaryContent(bytes);
    }

    /** Offset 13 is in the number of bitmaps, 22 in the key of the first one, and 34 in a container's cardinality. */
    @ParameterizedTest
    @ValueSource(ints = {13, 22, 34})
    void theChecksumOfADeletionVectorPrecedesItsParsing(int offset) throws Exception {
        lake.execute(lake.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), 3, null),
                SaveMode.FAIL,
                createRows(1, 2, 3)));
        lake.execute(lake.prepareRowDelete("u", Expression.TRUE, List.of(List.of(2))));
        Path file = Lakehouse.listFiles(warehouse, ".puffin").stream()
                .filter(path -> path.toString().contains("/s/u-"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
        String expected = "The deletion vector in %s is corrupt: its checksum does not match".formatted(file);

        assertThat(copyWhile().problems()).containsExactly("s.u: " + expected);
        assertThatThrownBy(() -> lake.readRows("u")).hasMessage(expected);
    }

    @Test
    void aTableOutsideTheLocationWorksOnlyInARestoreAtTheOriginalPath(@TempDir Path otherLocation) throws Exception {
        assumeTrue(type.equals("iceberg-jdbc"), "A directory catalog has no table outside its location");
        Lakehouse other = Lakehouse.connect(
                Map.of("type", type, "location", otherLocation.toString(), "uri", properties.get("uri")));
        other.execute(other.prepareCreate("outside", DEFINITION, SaveMode.FAIL, createRows(1)));
        copyWhile();
        String copyUri = "jdbc:sqlite:" + target.resolveSibling("copy.db");
        restoreRows(copyUri, target);
        Lakehouse copy = Lakehouse.connect(Map.of("type", type, "location", target.toString(), "uri", copyUri));

        for (String table : List.of("t", QUOTED_NAME, "outside")) {
            copy.execute(copy.prepareDrop(table));
        }

        assertThat(lake.readRows("outside")).hasSize(1);
        assertThat(restoreBackup().readRows("outside")).hasSize(1);
    }

    @Test
    void aRestoreDeletesFilesOnlyAfterAClaim() throws Exception {
        assumeTrue(type.equals("iceberg-jdbc"), "A directory catalog has no database");
        copyWhile();
        String copyUri = "jdbc:sqlite:" + target.resolveSibling("copy.db");
        restoreRows(copyUri, target);
        Lakehouse copy = Lakehouse.connectCluster(
                "c1-2", Map.of("type", type, "location", warehouse.toString(), "uri", copyUri));

        copy.execute(copy.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);

        Lakehouse restored = restoreBackup();
        restored.execute(restored.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(2);
    }

    @Test
    void refusesAnEmptyMountPoint() throws IOException {
        PathUtils.deleteDirectory(warehouse);
        Files.createDirectory(warehouse);

        assertThatThrownBy(this::copyWhile).hasMessageContaining("check that it is mounted");
        assertThat(warehouse.getParent().toFile().list()).containsExactly("warehouse");
        assertThat(warehouse).isEmptyDirectory();
    }

    @Test
    void refusesADatabaseWithoutTheCatalog() {
        assumeTrue(type.equals("iceberg-jdbc"), "A directory catalog has no database");
        properties = Map.of("type", type, "uri", properties.get("uri"), "jdbc.catalog-name", "other");

        assertThatThrownBy(this::copyWhile).hasMessageContaining("has no catalog 'other'");
        assertThat(target).doesNotExist();
    }

    @Test
    void copiesACatalogWhoseSchemasWereAllDropped() throws IOException {
        lake.execute(lake.prepareDrop("t"));
        lake.execute(lake.prepareDrop(QUOTED_NAME));
        for (String schema : List.of("s", "empty")) {
            lake.execute(Write.of(lake.catalog().beginDropSchema(Lakehouse.createKey(), schema, List.of())));
        }

        assertThat(copyWhile().relationCount()).isZero();
    }

    /** The steps are those of docs/operations.md. */
    @Test
    void aRestoreIntoASharedLocationKeepsTheOtherCatalog() throws Exception {
        String otherUri = "jdbc:sqlite:" + warehouse.resolveSibling("other.db");
        Lakehouse other =
                Lakehouse.connect(Map.of("type", "iceberg-jdbc", "uri", otherUri, "location", warehouse.toString()));
        other.createSchema("s");
        other.execute(other.prepareCreate("t", DEFINITION, SaveMode.FAIL, createRows(7)));
        var _ = copyWhile();
        lake.execute(lake.prepareDrop("t"));

        if (type.equals("iceberg")) {
            PathUtils.deleteDirectory(warehouse.resolve("catalog-log"));
            PathUtils.deleteDirectory(warehouse.resolve("catalog-log-end"));
        } else {
            restoreRows(properties.get("uri"), target);
        }
        PathUtils.copyDirectory(target, warehouse, StandardCopyOption.REPLACE_EXISTING);

        assertThat(Lakehouse.connect(properties).readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(1, 2));
        assertThat(other.readRows("t")).isEqualTo(createRows(7));
    }

    @Test
    void copiesTheFilesOfATableWithADamagedManifestList() throws Exception {
        String list = Iterables.get(
                        IcebergSnapshot.find(lake.getTable("t"))
                                .orElseThrow()
                                .getMetadata()
                                .snapshots(),
                        0)
                .manifestListLocation();
        Files.writeString(Path.of(IcebergLocations.normalize(list)), "damaged");

        assertThat(copyWhile().problems()).hasSize(1);
        assertThat(restoreBackup().readRows("t")).hasSize(2);
    }

    @Test
    void failsIfItsFilesAreDeletedBeforeItEnds() {
        Path partial = target.resolveSibling("backup.partial");
        assertThatThrownBy(() -> copyWhile(() -> new LocalStorage().cleanDirectory(partial.toString(), Set.of())))
                .hasMessageContaining("were deleted");
        assertThat(target).doesNotExist();
        assertThat(partial).doesNotExist();
    }

    @Test
    void aRestoreKeepsTheListsOfProtectedFiles() throws Exception {
        lake.execute(lake.prepareCall("unregister_table", "t", Map.of()));
        List<Path> lists = Lakehouse.listFiles(warehouse.resolve(".bobbin-garbage/.protected"), ".json");
        var _ = copyWhile();
        var _ = restoreBackup();

        assertThat(lists).isNotEmpty().allMatch(Files::exists);
    }

    @Test
    void copiesTheListsOfAnEarlierLocation(@TempDir Path newLocation) throws Exception {
        assumeTrue(type.equals("iceberg-jdbc"), "A directory catalog has no database");
        lake.execute(lake.prepareCall("unregister_table", "t", Map.of()));
        properties = Map.of("type", type, "location", newLocation.toString(), "uri", properties.get("uri"));
        var _ = copyWhile();

        assertThat(Lakehouse.listFiles(target, ".json"))
                .anyMatch(file -> file.toString().contains("/.protected/"));
    }

    /** No table names the earlier location, or is below it. */
    @Test
    void copiesTheListsOfALinkedLocation(@TempDir Path earlier) throws Exception {
        assumeTrue(type.equals("iceberg-jdbc"), "A directory catalog has no database");
        Files.writeString(
                Files.createDirectories(earlier.resolve(".bobbin-garbage/.protected/key"))
                        .resolve("list.json"),
                "[]");
        var _ = IcebergConnector.linkEarlierRecords(
                Lakehouse.toConfiguration(properties), "lake", List.of(earlier.toString()), _ -> true);

        var _ = copyWhile();

        assertThat(Lakehouse.listFiles(target, "list.json")).hasSize(1);
    }

    @Test
    void reportsListsThatItMayNotList() throws Exception {
        lake.execute(lake.prepareCall("unregister_table", "t", Map.of()));
        CatalogBackup backup = IcebergConnector.createBackup(Lakehouse.toConfiguration(properties), "lake");
        FileStorage storage = Reflection.newProxy(FileStorage.class, (_, method, arguments) -> {
            if (method.getName().equals("listAllFiles")) {
                throw FileStorage.createError("list", "directory", new AccessDeniedException("directory"));
            }
            return method.invoke(backup.storage(), arguments);
        });

        assertThat(new CatalogBackup(
                                backup.store(),
                                storage,
                                backup.warehouse(),
                                backup.identity(),
                                backup.calls(),
                                backup.registeredName())
                        .copyTo(target)
                        .problems())
                .anyMatch(problem -> problem.contains(warehouse + "/.bobbin-garbage/.protected"));
    }

    @Test
    void aCommitThatTheBackupHasIsNotRepeatedAfterARestore() throws Exception {
        Write insert = lake.prepareInsert("t", createRows(3));
        CommitResult result = lake.commit(insert, Lakehouse.LEADER);
        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            var _ = copyWhile();
            Lakehouse restored = restoreBackup();

            assertThat(restored.catalog().commit(insert.handle(), insert.files(), Lakehouse.LEADER))
                    .isEqualTo(result);
            assertThat(restored.readRows("t")).hasSize(3);
        }
    }

    @Test
    void aRestoreRevertsTheLaterCommitsOfOnlyItsCatalog() throws Exception {
        assumeTrue(type.equals("iceberg-jdbc"), "A directory catalog has no database");
        Lakehouse other = Lakehouse.connect(Map.of(
                "type",
                type,
                "location",
                warehouse.toString(),
                "uri",
                properties.get("uri"),
                "jdbc.catalog-name",
                "other"));
        other.createSchema("s");
        var _ = copyWhile();
        Write insert = lake.prepareInsert("t", createRows(3));
        Write creation = other.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(7));
        lake.commit(insert, Lakehouse.LEADER);
        CommitResult result = other.commit(creation, Lakehouse.LEADER);
        restoreRows(properties.get("uri"), target);

        assertThat(lake.commit(insert, Lakehouse.LEADER)).isInstanceOf(CommitResult.Rejected.class);
        assertThat(lake.readRows("t")).hasSize(2);
        assertThat(other.commit(creation, Lakehouse.LEADER)).isEqualTo(result);
    }

    /** The restore takes back the last field ID and schema ID, so the next column gets those of {@code salary}. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteFromBeforeARestoreFillsNoOtherColumn(boolean isImport) throws Exception {
        var _ = copyWhile();
        Map<String, String> importing = new HashMap<>(properties);
        importing.put("iceberg.add-files-procedure.enabled", "true");
        lake = Lakehouse.connect(importing);
        addColumn("salary");
        Write insert = lake.prepareInsert("t", List.of(List.of(Value.of(3), Value.of(90_000))));
        Path file = Lakehouse.listFiles(warehouse, ".parquet").stream()
                .filter(path -> path.toString().contains(insert.handle().idempotencyKey()))
                .findFirst()
                .orElseThrow();
        Path source = Files.copy(file, target.resolveSibling("source.parquet"));
        Write write = isImport
                ? lake.prepareCall("add_files", "t", Map.of("location", source.toString(), "format", "PARQUET"))
                : insert;
        restoreOnlyTheCatalog();
        lake = Lakehouse.connect(importing);
        addColumn("bonus");

        assertThat(lake.commit(write, Lakehouse.LEADER)).asString().contains("columns or partitioning changed");
        assertThat(lake.readRows("t")).hasSize(2);
    }

    /** The table's first schema lacks the column too, so its history does not show the drop. */
    @Test
    void aRewriteFromBeforeARestoreErasesNoRestoredColumn() throws Exception {
        addColumn("salary");
        List<Value> row = List.of(Value.of(3), Value.of(90_000));
        lake.execute(lake.prepareInsert("t", List.of(row)));
        var _ = copyWhile();
        lake.execute(Write.of(lake.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(), "s", "t", new TableAlteration.DropColumn(List.of("salary"), false))));
        Write rewrite = lake.prepareOptimize("t");
        restoreOnlyTheCatalog();
        lake = Lakehouse.connect(properties);

        assertThat(lake.commit(rewrite, Lakehouse.LEADER)).asString().contains("columns or partitioning changed");
        assertThat(lake.readRows("t")).contains(row);
    }

    private void restoreOnlyTheCatalog() throws IOException, SQLException {
        if (type.equals("iceberg")) {
            PathUtils.deleteDirectory(warehouse.resolve("catalog-log"));
            PathUtils.delete(warehouse.resolve("catalog-log-end"));
            PathUtils.copyDirectory(target.resolve("catalog-log"), warehouse.resolve("catalog-log"));
        } else {
            restoreRows(properties.get("uri"), target);
        }
    }

    private void addColumn(String name) {
        ColumnDefinition column = TableDefinition.ofColumns(List.of(new Column(name, SimpleType.BIGINT)))
                .columns()
                .getFirst();
        lake.execute(Write.of(lake.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(),
                        "s",
                        "t",
                        new TableAlteration.AddColumn(List.of(), column, false, null, false))));
    }

    /** Runs one of {@code jobs} between each read of the catalog and the copy of its files. */
    private CatalogBackup.Summary copyWhile(Runnable... jobs) throws IOException {
        CatalogBackup backup = IcebergConnector.createBackup(
                Configuration.of(properties.entrySet().stream()
                        .collect(Collectors.toMap(entry -> "catalog.lake." + entry.getKey(), Map.Entry::getValue))),
                "lake");
        Queue<Runnable> remainingJobs = new ArrayDeque<>(List.of(jobs));
        PointerStore store = Reflection.newProxy(PointerStore.class, (_, _, _) -> {
            PointerStore.Checkpoint checkpoint = backup.store().createCheckpoint();
            if (!remainingJobs.isEmpty()) {
                remainingJobs.remove().run();
            }
            return checkpoint;
        });
        return new CatalogBackup(
                        store,
                        backup.storage(),
                        backup.warehouse(),
                        backup.identity(),
                        backup.calls(),
                        backup.registeredName())
                .copyTo(target);
    }

    private Lakehouse restoreBackup() throws IOException, SQLException {
        PathUtils.deleteDirectory(warehouse);
        Files.move(target, warehouse);
        if (type.equals("iceberg-jdbc")) {
            restoreRows(properties.get("uri"), warehouse);
        }
        return Lakehouse.connect(properties);
    }

    private static void restoreRows(String uri, Path backup) throws IOException, SQLException {
        try (Connection connection = DriverManager.getConnection(uri);
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(Files.readString(backup.resolve("catalog-rows.sql")));
        }
    }

    private static List<List<Value>> createRows(long... ids) {
        return LongStream.of(ids).mapToObj(id -> List.<Value>of(Value.of(id))).toList();
    }
}
