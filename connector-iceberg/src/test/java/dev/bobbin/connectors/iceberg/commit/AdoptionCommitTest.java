package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The warehouse is claimed and garbage has no retention, so every statement is followed by the deletions that it allows. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class AdoptionCommitTest extends CatalogFixture {
    AdoptionCommitTest(String type) {
        super(type);
    }

    @BeforeEach
    void enableProcedures() {
        properties.put("iceberg.register-table-procedure.enabled", "true");
        properties.put("iceberg.add-files-procedure.enabled", "true");
        first = Lakehouse.connect(properties);
    }

    @Test
    void unregistersWithoutGarbageAndRegistersOnce() throws IOException {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        first.execute(first.prepareCall("unregister_table", "t", Map.of()));
        assertThat(second.catalog().listTables("s")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".garbage")).isEmpty();

        Write registration = first.prepareCall("register_table", "u", arguments);
        CommitResult resumed = first.commit(registration, Lakehouse.LEADER);
        second.execute(second.prepareInsert("u", createRows(4, 6)));
        assertThat(second.commit(registration, Lakehouse.LEADER))
                .isEqualTo(resumed)
                .isInstanceOf(CommitResult.Committed.class);
        assertRows("u", 0, 6);
    }

    @Test
    void registersADroppedTableOnlyBeforeItsDeletion() {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        first.commit(first.prepareDrop("t"), Lakehouse.LEADER);
        first.commit(first.prepareCall("register_table", "u", arguments), pauseOnce(second::collectGarbage));
        second.collectGarbage();
        assertRows("u", 0, 4);

        first.commit(first.prepareDrop("u"), Lakehouse.LEADER);
        Write late = first.prepareCall("register_table", "v", arguments);
        second.collectGarbage();
        assertRejected(() -> first.execute(late), StandardErrorCode.TABLE_NOT_FOUND);
    }

    @Test
    void theDropOfASecondNameNeverDeletesAnUnregisteredTable() throws IOException {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        first.execute(first.prepareCall("register_table", "u", arguments));
        first.commit(first.prepareDrop("u"), Lakehouse.LEADER);
        first.commit(first.prepareCall("unregister_table", "t", Map.of()), Lakehouse.LEADER);
        second.collectGarbage();
        first.execute(first.prepareCall("register_table", "v", arguments));
        assertRows("v", 0, 4);

        MoreFiles.deleteRecursively(warehouse.resolve(".bobbin-garbage/.protected"));
        first.execute(first.prepareDrop("v"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void deletesOnlyTheFilesWrittenAfterARegistration() throws IOException {
        Path location = Path.of(IcebergLocations.normalize(getMetadata("t").location()));
        Map<String, String> arguments = Map.of("table_location", location.toString());
        first.execute(first.prepareCall("unregister_table", "t", Map.of()));
        // Without these lists, the table equals one of another catalog.
        MoreFiles.deleteRecursively(Files.createDirectories(warehouse.resolve(".bobbin-garbage/.protected")));
        Path unreferenced = Files.createFile(location.resolve("data/unreferenced.parquet"));
        Files.setLastModifiedTime(unreferenced, FileTime.fromMillis(0));
        List<Path> originalFiles = Lakehouse.listFiles(location, "");
        List<Path> originalDataFiles = Lakehouse.listFiles(location, ".parquet");

        first.execute(first.prepareCall("register_table", "u", arguments));
        first.execute(first.prepareDelete("u", Expression.TRUE));
        first.execute(first.prepareInsert("u", createRows(4, 6)));
        first.execute(prepareFullExpiry("u"));
        first.execute(Write.of(first.catalog().beginRemoveOrphanFiles(Lakehouse.createKey(), "s", "u", Duration.ZERO)));
        assertThat(Lakehouse.listFiles(location, "")).containsAll(originalFiles);
        first.execute(first.prepareDrop("u"));
        assertThat(first.listGarbage()).isEmpty();
        assertThat(Lakehouse.listFiles(location, "")).containsAll(originalFiles);
        assertThat(Lakehouse.listFiles(location, ".parquet")).hasSameElementsAs(originalDataFiles);

        first.execute(first.prepareCall("register_table", "v", arguments));
        assertRows("v", 0, 4);
    }

    /** @param isPartial whether only the first record of a large expiry has been collected */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegistrationConflictsWithAnEndedDeletionOfItsSnapshot(boolean isPartial) throws IOException {
        Write registration = first.prepareCall(
                "register_table", "u", Map.of("table_location", getMetadata("t").location()));
        Path file = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
        first.execute(first.prepareDelete("t", Expression.TRUE));
        first.commit(prepareFullExpiry("t"), Lakehouse.LEADER);
        if (isPartial) {
            Files.delete(file);
        } else {
            first.collectGarbage();
        }

        assertRejected(() -> first.execute(registration), StandardErrorCode.TRANSACTION_CONFLICT);
    }

    @Test
    void aRejectedRegistrationProtectsNoFiles() throws IOException {
        Write registration = first.prepareCall(
                "register_table", "t", Map.of("table_location", getMetadata("t").location()));
        assertRejected(() -> first.execute(registration), StandardErrorCode.TABLE_ALREADY_EXISTS);
        first.execute(first.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void anUnregisteredSecondNameKeepsItsFiles() {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        first.execute(first.prepareCall("register_table", "u", arguments));
        first.execute(first.prepareCall("unregister_table", "u", Map.of()));
        first.execute(first.prepareDrop("t"));
        first.execute(first.prepareCall("register_table", "v", arguments));
        assertRows("v", 0, 4);
    }

    @Test
    void anUnregisteredTableKeepsTheFilesThatItImported() throws IOException {
        Path file = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
        first.execute(first.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        first.execute(first.prepareCall("add_files", "flat", Map.of("location", file.toString(), "format", "PARQUET")));
        first.execute(first.prepareCall("unregister_table", "flat", Map.of()));
        first.execute(first.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).containsExactly(file);
    }

    @Test
    void refusesBothProceduresWithoutALocation() {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        // A directory catalog always has a location, so a JDBC catalog without one stands beside it.
        Map<String, String> settings = new HashMap<>(properties);
        settings.remove("location");
        if (type.equals("iceberg")) {
            settings.putAll(Map.of("type", "iceberg-jdbc", "uri", "jdbc:sqlite:" + root.resolve("catalog.db")));
        }
        Lakehouse node = Lakehouse.connect(settings);
        assertRejected(() -> node.prepareCall("register_table", "u", arguments), StandardErrorCode.NOT_SUPPORTED);
        assertRejected(() -> node.prepareCall("unregister_table", "t", Map.of()), StandardErrorCode.NOT_SUPPORTED);
    }

    @Test
    void protectsTheFilesOfACommitDuringAnUnregistration() throws IOException {
        Path file = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
        first.execute(first.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        Write addition =
                first.prepareCall("add_files", "flat", Map.of("location", file.toString(), "format", "PARQUET"));
        first.commit(
                first.prepareCall("unregister_table", "flat", Map.of()), pauseOnce(() -> second.execute(addition)));

        first.execute(first.prepareDrop("t"));
        assertThat(second.catalog().listTables("s")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).containsExactly(file);
    }

    @Test
    void aRejectedUnregistrationKeepsTheDropsOfOtherNamesAndProtectsNoFiles() throws IOException {
        first.execute(first.prepareCall(
                "register_table", "u", Map.of("table_location", getMetadata("t").location())));
        first.commit(first.prepareDrop("u"), Lakehouse.LEADER);
        List<Path> lists = Lakehouse.listFiles(warehouse.resolve(".bobbin-garbage"), ".json");

        assertThat(first.commit(
                        first.prepareCall("unregister_table", "t", Map.of()),
                        pauseOnce(() -> second.commit(second.prepareRename("t", "v"), Lakehouse.LEADER))))
                .isInstanceOf(CommitResult.Rejected.class);
        first.execute(Write.of(first.catalog().beginUndropTable(Lakehouse.createKey(), "s", "u")));
        assertRows("u", 0, 4);
        assertThat(Lakehouse.listFiles(warehouse.resolve(".bobbin-garbage"), ".json"))
                .hasSameElementsAs(lists);
    }

    @Test
    void refusesToUnregisterATableWithInvalidMetadata() throws IOException {
        Files.writeString(Path.of(IcebergLocations.normalize(getMetadata("t").metadataFileLocation())), "{}");
        if (server != null) {
            // The server itself would retry the file for minutes before this answer.
            server.interceptReads(path -> {
                if (path.endsWith("/tables/t")) {
                    var _ = TableMetadataParser.fromJson("{}");
                }
                return 0;
            });
        }
        Lakehouse node = Lakehouse.connect(properties);
        assertRejected(() -> node.prepareCall("unregister_table", "t", Map.of()), ConnectorErrorCode.FILE_CORRUPT);
    }

    @Test
    void refusesToUnregisterATableWithAnInvalidManifestList() throws IOException {
        Files.writeString(
                Path.of(IcebergLocations.normalize(
                        getMetadata("t").currentSnapshot().manifestListLocation())),
                "invalid");
        assertRejected(
                () -> first.execute(first.prepareCall("unregister_table", "t", Map.of())),
                ConnectorErrorCode.ICEBERG_COMMIT_REFUSED);
        assertThat(second.catalog().listTables("s")).containsExactly("t");
    }

    @Test
    void aSecondRegistrationProtectsWhatTheOwnerHasWrittenSinceTheDrop() throws IOException {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        Map<String, String> settings =
                new HashMap<>(Map.of("type", "iceberg-jdbc", "uri", "jdbc:sqlite:" + root.resolve("owner.db")));
        settings.putAll(Map.of("location", root.toString(), "iceberg.register-table-procedure.enabled", "true"));
        Lakehouse owner = Lakehouse.connectCluster("c2-1", settings);
        owner.createSchema("s");
        first.execute(first.prepareCall("unregister_table", "t", Map.of()));
        runBeforeTheClaim(() -> owner.execute(owner.prepareCall("register_table", "t", arguments)));

        first.execute(first.prepareCall("register_table", "u", arguments));
        first.commit(first.prepareDrop("u"), Lakehouse.LEADER);
        owner.execute(owner.prepareInsert("t", createRows(4, 6)));
        first.execute(first.prepareCall("register_table", "u", arguments));
        first.execute(first.prepareDrop("u"));
        assertThat(owner.readRows("t")).hasSameElementsAs(createRows(0, 6));
    }

    @Test
    void deleteAfterCommitDeletesNoMetadataFileOfARegisteredTable() throws IOException {
        TableMetadata table = getMetadata("t");
        Map<String, String> arguments = Map.of("table_location", table.location());
        first.execute(first.prepareCall("unregister_table", "t", Map.of()));
        Files.writeString(
                Path.of(table.location(), "metadata", "00001-other.metadata.json"),
                TableMetadataParser.toJson(TableMetadata.buildFrom(table)
                        .setProperties(Map.of(
                                TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true",
                                TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1"))
                        .build()));
        List<Path> files = Lakehouse.listFiles(warehouse, ".metadata.json");

        if (server == null) {
            first.execute(first.prepareCall("register_table", "t", arguments));
            first.execute(first.prepareInsert("t", createRows(4, 5)));
        } else {
            assertRejected(() -> first.prepareCall("register_table", "t", arguments), StandardErrorCode.NOT_SUPPORTED);
        }
        assertThat(files).allMatch(Files::exists);
    }

    @Test
    void theLibraryDeletesOnlyTheFilesThatItHasCreated() throws IOException {
        List<Path> files = Lakehouse.listFiles(warehouse, "");
        StorageFileIo io = new StorageFileIo(new LocalStorage());
        io.createEmptyFile(warehouse + "/uncommitted");

        io.deleteFile(warehouse + "/uncommitted");
        CatalogUtil.dropTableData(io, getMetadata("t"));

        assertThat(Lakehouse.listFiles(warehouse, "")).hasSameElementsAs(files);
    }

    @Test
    void addsFilesOnceAndNeverDeletesThem() throws IOException {
        Path file = copyDataFile();
        Write addition = prepareAddition(file);
        Write repetition = prepareAddition(file);
        assertThat(first.commit(addition, pauseOnce(() -> second.execute(addition))))
                .isEqualTo(new CommitResult.Committed(1));
        assertRejected(() -> first.execute(repetition), StandardErrorCode.ALREADY_EXISTS);
        assertThat(second.readRows("flat")).hasSize(1).isSubsetOf(createRows(0, 4));

        first.execute(first.prepareDelete("flat", Expression.TRUE));
        first.execute(prepareFullExpiry("flat"));
        first.execute(prepareAddition(file));
        first.execute(first.prepareDrop("flat"));
        assertThat(first.listGarbage()).isEmpty();
        assertThat(file).exists();
    }

    @Test
    void rejectsAFileThatIsRemovedBeforeTheCommit() throws IOException {
        Path file = copyDataFile();
        Write addition = prepareAddition(file);
        Files.delete(file);
        assertRejected(() -> first.execute(addition), StandardErrorCode.TRANSACTION_CONFLICT);
    }

    @Test
    void mapsEachSpellingOfAnAddedColumn() throws IOException {
        first.execute(prepareAddition(writeLandingFile("SELECT 1::BIGINT AS ID, 'r' AS Region", "")));

        NameMapping mapping =
                NameMappingParser.fromJson(getMetadata("flat").property(TableProperties.DEFAULT_NAME_MAPPING, ""));
        assertThat(mapping.find(1).names()).containsExactlyInAnyOrder("id", "ID");
        assertThat(mapping.find(2).names()).containsExactlyInAnyOrder("region", "Region");

        first.execute(Write.of(first.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(),
                        "s",
                        "flat",
                        new TableAlteration.RenameColumn(List.of("region"), "area", false))));
        first.execute(Write.of(first.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(),
                        "s",
                        "flat",
                        new TableAlteration.AddColumn(
                                List.of(),
                                new ColumnDefinition("region", VarcharType.VARCHAR, true, null),
                                false,
                                null,
                                false))));
        assertThat(second.readRows("flat"))
                .containsExactly(List.of(Value.of(1), Value.of("r"), Value.NULL, Value.NULL));
    }

    @Test
    void refusesAFileInWhichOnlySomeColumnsHaveIds() throws IOException {
        Path file = writeLandingFile("SELECT 1::BIGINT AS id, 'r' AS region", ", FIELD_IDS {id: 1}");
        assertThatThrownBy(() -> prepareAddition(file)).hasMessageContaining("only some of its fields have IDs");
    }

    @Test
    void anAdditionConflictsWithARenameDuringItsCommit() throws IOException {
        Write addition = prepareAddition(copyDataFile());
        Write rename = Write.of(second.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(),
                        "s",
                        "flat",
                        new TableAlteration.RenameColumn(List.of("region"), "area", false)));
        assertThat(first.commit(addition, pauseOnce(() -> second.execute(rename))))
                .isInstanceOf(CommitResult.Rejected.class);
    }

    private Path writeLandingFile(String query, String options) throws IOException {
        Path file = copyDataFile();
        DuckDb.writeParquet(file, query, "ROW_GROUP_SIZE 4096" + options);
        return file;
    }

    private Path copyDataFile() throws IOException {
        first.execute(first.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        return Files.copy(
                Lakehouse.listFiles(warehouse, ".parquet").getFirst(),
                Files.createDirectory(warehouse.resolve("landing")).resolve("a.parquet"));
    }

    private Write prepareAddition(Path file) {
        return first.prepareCall(
                "add_files", "flat", Map.of("location", file.getParent().toString(), "format", "PARQUET"));
    }
}
