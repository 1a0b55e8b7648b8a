package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Ticker;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.OtherEngineFileIo;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testkit.TestPredicates;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.eclipse.jetty.http.HttpStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The collector deletes all files that are one table's alone, and no others. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class FileOwnershipTest extends CatalogFixture {
    private static final TableIdentifier COPY = TableIdentifier.of("s", "copy");

    FileOwnershipTest(String type) {
        super(type);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dropKeepsTheOtherTableInItsDirectory(boolean dropsOriginal) throws IOException {
        createCopyInSameDirectory(Map.of());

        first.execute(first.prepareDrop(dropsOriginal ? "t" : "copy"));

        assertRows(dropsOriginal ? "copy" : "t", dropsOriginal ? 4 : 0, dropsOriginal ? 8 : 4);
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        first.execute(first.prepareDrop(dropsOriginal ? "copy" : "t"));
        assertThat(Lakehouse.listFiles(warehouse, ""))
                .allMatch(file -> IcebergLocations.isCommitMarker(file.toString()));
    }

    @Test
    void dropAndExpiryKeepATableThatIsRegisteredUnderASecondName() {
        useCatalogAsOtherEngine(
                other -> other.registerTable(COPY, getMetadata("t").metadataFileLocation()));
        first.execute(first.prepareDelete("t", Expression.TRUE));

        assertThat(expireSnapshots("t")).singleElement().asString().contains("another table refers to them");
        first.execute(first.prepareDrop("t"));

        assertRows("copy", 0, 4);
    }

    @Test
    void repeatedCleanUpKeepsADroppedTableThatWasRegisteredAgain() {
        String location = getMetadata("t").metadataFileLocation();
        Write drop = first.prepareDrop("t");
        first.commit(drop, LEADER);
        useCatalogAsOtherEngine(other -> other.registerTable(COPY, location));
        second.catalog().cleanUp(drop.handle(), List.of(), true);
        second.collectGarbage();

        assertRows("copy", 0, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void expiryAndDropKeepImportedFiles(boolean deletesFromImporter) {
        createImporter();
        String emptied = deletesFromImporter ? "copy" : "t";
        first.execute(first.prepareDelete(emptied, Expression.TRUE));

        assertThat(expireSnapshots(emptied)).singleElement().asString().startsWith("Kept 4 of the files");
        first.execute(first.prepareDrop(emptied));

        assertRows(deletesFromImporter ? "t" : "copy", 0, 4);
    }

    @Test
    void dropKeepsTheFilesOfAnImporterThatExpiresSnapshotsAfterTheListing() {
        createImporter();
        String location = getMetadata("t").metadataFileLocation();
        first.commit(first.prepareDrop("t"), LEADER);

        Runnable maintenanceAfterListing = () -> {
            second.execute(second.prepareInsert("copy", createRows(4, 5)));
            second.execute(prepareFullExpiry("copy"));
        };

        connectWith(new LocalStorage(), maintenanceAfterListing).collectGarbage();

        assertRows("copy", 0, 5);
        assertThat(Path.of(location)).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dropKeepsTheFilesOfATableThatIsUnavailable(boolean isImporter) {
        assumeTrue(server != null, "Only a REST catalog loads the table for its client");
        if (isImporter) {
            createImporter();
        } else {
            useCatalogAsOtherEngine(
                    other -> other.registerTable(COPY, getMetadata("t").metadataFileLocation()));
        }
        Write drop = first.prepareDrop("t");
        // The library does not retry this status.
        server.interceptReads(path -> path.endsWith("/tables/copy") ? HttpStatus.INSUFFICIENT_STORAGE_507 : 0);
        first.commit(drop, LEADER);
        first.collectGarbage();
        server.interceptReads(_ -> 0);
        first.collectGarbage();

        assertRows("copy", 0, 4);
    }

    @Test
    void orphanRemovalKeepsAnUnlistedTableThatExpiresSnapshotsAfterTheListing() throws IOException {
        assumeTrue(type.equals("iceberg-jdbc"), "The collector is the same for all types");
        TableMetadata table = getMetadata("t");
        Path data = Files.createFile(Path.of(table.location(), "data", "unlisted.parquet"));
        try (JdbcCatalog other = new JdbcCatalog(_ -> new OtherEngineFileIo(new LocalStorage()), null, true)) {
            other.initialize(
                    "other",
                    Map.of("uri", "jdbc:sqlite:" + root.resolve("other.db"), "warehouse", warehouse.toString()));
            Table unlisted = other.buildTable(COPY, table.schema())
                    .withLocation(table.location())
                    .create();
            unlisted.newAppend()
                    .appendFile(DataFiles.builder(unlisted.spec())
                            .withPath(data.toString())
                            .withFileSizeInBytes(1)
                            .withRecordCount(1)
                            .build())
                    .commit();
            Runnable maintenanceAfterListing = () -> {
                unlisted.newAppend().commit();
                unlisted.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
            };

            Files.setLastModifiedTime(data, FileTime.fromMillis(0));
            Lakehouse lake = connectWith(new LocalStorage(), maintenanceAfterListing);
            lake.execute(Write.of(lake.catalog().beginRemoveOrphanFiles(createKey(), "s", "t", Duration.ZERO)));
            assertThat(lake.listGarbage()).singleElement().asString().contains("may use them");
        }
        assertThat(data).exists();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dropGoesWithoutAListingOnlyIfItIsDeniedAndConfirmed(boolean isDenied) throws IOException {
        assumeTrue(type.equals("iceberg-jdbc"), "The collector is the same for all types");
        first.commit(first.prepareDrop("t"), LEADER);

        Lakehouse node = connectWithFailures(
                "listAllFiles.*/(data|metadata)]",
                "list",
                isDenied ? new AccessDeniedException("directory") : new EOFException());
        node.collectGarbage();

        assertThat(first.listGarbage()).hasSize(1);
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);

        Files.createFile(Path.of(first.listGarbage().getFirst().recordLocation() + ".confirmed"));
        node.collectGarbage();
        assertThat(first.listGarbage()).hasSize(isDenied ? 0 : 1);
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(isDenied ? 0 : 4);
    }

    @Test
    void dropOfASchemaWithAMixedCaseTableDropsNothing() {
        Schema schema = getMetadata("t").schema();
        useCatalogAsOtherEngine(other -> other.createTable(TableIdentifier.of("s", "Orders"), schema));

        assertThatThrownBy(() -> {
                    Write drop = Write.of(first.catalog().beginDropSchema(Lakehouse.createKey(), "s", List.of("t")));
                    throw ((CommitResult.Rejected) first.commit(drop, () -> {})).cause();
                })
                .hasMessageContaining("upper-case");
        assertRows("t", 0, 4);
    }

    @Test
    void dropOfASchemaKeepsTheFilesOfATableThatAnotherEngineHasUnregistered() throws IOException {
        Write drop = Write.of(first.catalog().beginDropSchema(Lakehouse.createKey(), "s", List.of("t")));
        useCatalogAsOtherEngine(other -> {
            other.dropTable(TableIdentifier.of("s", "t"), false);
            other.dropNamespace(Namespace.of("s"));
        });

        var _ = catchThrowable(() -> first.execute(drop));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void storageThatDeniesWritesFailsADropBeforeItsCommit() {
        Lakehouse denied = connectWithFailures("createFile.*garbage]", "create", new AccessDeniedException("file"));

        assertRejected(() -> denied.execute(denied.prepareDrop("t")), ConnectorErrorCode.ICEBERG_COMMIT_REFUSED);

        second.collectGarbage();
        assertRows("t", 0, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void garbageStaysPendingWhileItsDeletionFails(boolean isDrop) throws IOException {
        first.execute(first.prepareDelete("t", Expression.TRUE));
        Lakehouse denied =
                connectWithFailures("(delete|cleanDirectory).*", "remove", new AccessDeniedException("file"));

        denied.execute(isDrop ? denied.prepareDrop("t") : prepareFullExpiry("t"));

        assertThat(denied.listGarbage()).singleElement().asString().contains("Failed to remove");
        assertThatThrownBy(() -> denied.purgeGarbage("t")).hasMessageContaining("Failed to remove");
        assertThat(second.catalog().listTables("s")).hasSize(isDrop ? 0 : 1);
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        second.collectGarbage();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theCleanUpRecordsGarbageThatTheCommitCouldNot(boolean isDrop) throws IOException {
        first.execute(first.prepareDelete("t", Expression.TRUE));
        Write write = isDrop ? first.prepareDrop("t") : prepareFullExpiry("t");

        CommitResult result = connectWithFailures(
                        "createFile.*(?<!intent)\\.garbage]", "create", new IOException("Internal error"))
                .commit(write, LEADER);

        assertThat(((CommitResult.Committed) result).warnings())
                .singleElement()
                .asString()
                .contains("Internal error");
        second.catalog().cleanUp(write.handle(), List.of(), true);
        second.collectGarbage();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void anUndeletableFileDoesNotKeepTheOtherDataFiles() throws IOException {
        List<String> locations = new ArrayList<>(List.of(warehouse.toString()));
        Lakehouse.listFiles(warehouse, ".parquet").forEach(file -> locations.add(file.toString()));

        assertThatThrownBy(() -> new LocalStorage().deleteFiles(locations)).hasMessageContaining("Failed to remove");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    private Lakehouse connectWith(FileStorage storage, Runnable afterListing) {
        return connectWith(
                storage,
                new RetentionClock(InstantSource.system(), Ticker.systemTicker(), Duration.ZERO),
                afterListing);
    }

    private void createImporter() {
        useCatalogAsOtherEngine(other -> {
            Table source = other.loadTable(TableIdentifier.of("s", "t"));
            Table importer = other.createTable(
                    COPY,
                    source.schema(),
                    source.spec(),
                    Map.of(
                            TableProperties.DEFAULT_NAME_MAPPING,
                            NameMappingParser.toJson(MappingUtil.create(source.schema()))));
            AppendFiles append = importer.newAppend();
            source.newScan().planFiles().forEach(task -> append.appendFile(task.file()));
            append.commit();
        });
    }

    @Test
    void orphanRemovalKeepsATableWhoseMetadataIsElsewhere() throws IOException {
        createCopyInSameDirectory(Map.of(
                TableProperties.WRITE_METADATA_LOCATION,
                root.resolve("metadata").toString()));
        Path orphan = Files.createFile(Path.of(getMetadata("t").location(), "data", "orphan.parquet"));

        assertThat(removeOldOrphans("t")).isEmpty();

        assertThat(orphan).doesNotExist();
        assertRows("copy", 4, 8);
    }

    @Test
    void orphanRemovalKeepsTheViewThatTookTheTablesName() throws IOException {
        first.execute(first.prepareRename("t", "u"));
        first.execute(prepareView("t", "TABLE u", SaveMode.FAIL));

        assertThat(removeOldOrphans("u")).isEmpty();

        assertThat(second.catalog().findView("s", "t")).isPresent();
    }

    @Test
    void orphanRemovalKeepsAllFilesBesideMetadataOfALaterFormatVersion() throws IOException {
        Path directory = Path.of(getMetadata("t").location());
        Path metadata = Files.writeString(
                directory.resolve("metadata/00000-a.metadata.json"),
                "{\"format-version\":99,\"table-uuid\":\"" + UUID.randomUUID() + "\"}");
        Path data = Files.createFile(directory.resolve("data/a.parquet"));

        assertThatThrownBy(() -> removeOldOrphans("t")).hasMessageContaining(metadata.toString());

        assertThat(List.of(metadata, data)).allMatch(Files::exists);
    }

    @Test
    void expiryAndDropReachAnEarlierDataPath() throws IOException {
        Path earlier = Files.createDirectory(root.resolve("earlier"));
        setDataPath(earlier);
        first.execute(first.prepareInsert("t", createRows(4, 6)));
        first.execute(first.prepareInsert("t", createRows(6, 7)));
        expireSnapshots("t");
        setDataPath(Files.createDirectory(root.resolve("later")));
        first.execute(first.prepareDelete(
                "t", TestPredicates.compare(Operators.LESS_THAN, 0, SimpleType.BIGINT, Value.of(6))));
        first.execute(prepareFullExpiry("t"));
        assertThat(first.listGarbage()).singleElement().asString().contains("has not claimed " + earlier);
        assertThat(Lakehouse.listFiles(root, ".parquet")).hasSize(7);

        Lakehouse.claimDirectory(Lakehouse.OWNER, earlier);
        assertThat(first.purgeGarbage("t")).isEmpty();
        assertThat(Lakehouse.listFiles(root, ".parquet")).hasSize(1);
        first.execute(first.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(root, ".parquet")).isEmpty();
    }

    @Test
    void expiryDeletesItsFilesAfterARename() throws IOException {
        first.execute(first.prepareDelete("t", Expression.TRUE));
        Write expiry = prepareFullExpiry("t");
        if (server == null) {
            // The deletion fails once, so it is repeated after the rename.
            Path file = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
            Files.delete(file);
            Path child = Files.createFile(Files.createDirectory(file).resolve("child"));
            first.execute(expiry);
            assertThat(first.listGarbage()).singleElement().asString().contains("Failed to remove");
            first.execute(first.prepareRename("t", "u"));
            Files.delete(child);
            Files.delete(file);
            Files.createFile(file);
        } else {
            server.repeatNextChange(() -> second.execute(second.prepareRename("t", "u")));
        }

        first.execute(expiry);

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void aDamagedManifestEndsMaintenanceWithItsOwnOutcome() throws IOException {
        Path manifest = Lakehouse.listFiles(warehouse, "-m0.avro").getFirst();
        first.execute(first.prepareCreate("t", DEFINITION, SaveMode.REPLACE, createRows(4, 5)));
        Files.write(manifest, new byte[(int) Files.size(manifest)]);
        assertRejected(
                () -> first.execute(
                        Write.of(first.catalog().beginRemoveOrphanFiles(createKey(), "s", "t", Duration.ZERO))),
                ConnectorErrorCode.FILE_CORRUPT);

        assertThat(expireSnapshots("t")).singleElement().asString().contains("The snapshots are expired");

        assertThat(removeOldOrphans("t")).isEmpty();
        assertThat(expireSnapshots("t")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(1);
    }

    @Test
    void dropDeletesTheFilesThatAFailedAttemptOfTheCreationRefersTo() throws IOException {
        TableMetadata table = getMetadata("t");
        Files.writeString(
                Path.of(table.location(), "metadata", "00000-a.metadata.json"),
                TableMetadataParser.toJson(table)
                        .replace(table.uuid(), UUID.randomUUID().toString()));

        first.execute(first.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse.resolve("s"), ""))
                .allMatch(file -> IcebergLocations.isCommitMarker(file.toString()));
    }

    @Test
    void dropFollowsALinkedDirectoryAndKeepsUnrelatedFilesThere() throws IOException {
        Path directory = Path.of(getMetadata("t").location());
        Path target = Files.move(directory, root.resolve("second-disk"));
        Files.createSymbolicLink(directory, target);
        Path unrelated = Files.createFile(target.resolve("unrelated.txt"));

        first.execute(first.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(target, ""))
                .filteredOn(file -> !IcebergLocations.isCommitMarker(file.toString()))
                .containsExactly(unrelated);
    }

    @Test
    void dropDeletesMetadataFilesThatHaveLeftTheLogAndCommitsAfterItsStart() throws IOException {
        changeAsOtherEngine(table -> table.updateProperties()
                .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1")
                .remove("bobbin.owned-location")
                .commit());
        Write drop = first.prepareDrop("t");
        for (int id = 4; id < 8; id++) {
            first.execute(first.prepareInsert("t", createRows(id, id + 1)));
        }

        first.execute(drop);

        assertThat(Lakehouse.listFiles(warehouse, ""))
                .allMatch(file -> IcebergLocations.isCommitMarker(file.toString()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cleanUpKeepsACommitWhoseLedgerRowWasDeleted(boolean expires) throws Exception {
        assumeTrue(type.equals("iceberg-jdbc"), "Only the rows of bobbin_commits may be deleted");
        List<Write> writes = List.of(
                first.prepareInsert("t", createRows(4, 5)),
                first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        writes.forEach(write -> first.commit(write, LEADER));
        first.execute(first.prepareInsert("t", createRows(5, 6)));
        if (expires) {
            expireSnapshots("t");
        }
        first.execute(first.prepareRename("t", "renamed_t"));
        first.execute(first.prepareRename("u", "renamed_u"));
        try (Connection connection = DriverManager.getConnection(properties.get("uri"));
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("DELETE FROM bobbin_commits");
        }

        writes.forEach(write -> second.catalog().cleanUp(write.handle(), write.files(), false));

        assertRows("renamed_t", 0, 6);
        assertRows("renamed_u", 0, 1);
    }

    @Test
    void cleanUpDeletesThePositionDeletesThatBecameAVector() throws IOException {
        createTwoFiles(3);

        first.execute(first.prepareRowDelete("u", Expression.TRUE, List.of(List.of(0))));

        assertThat(Lakehouse.listFiles(Path.of(getMetadata("u").location()), ".parquet"))
                .hasSize(2);
        assertRows("u", 1, 6);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void optimizeRemovesTheEntriesOfRemovedDeleteFiles(int formatVersion) {
        createTwoFiles(formatVersion);
        first.execute(first.prepareRowDelete("u", Expression.TRUE, List.of(List.of(0, 1))));
        Expression inFirstRegion = TestPredicates.compare(Operators.EQUAL, 1, VarcharType.VARCHAR, Value.of("r0"));

        first.execute(first.prepareOptimize("u", inFirstRegion));

        assertThat(getMetadata("u").currentSnapshot().deleteManifests(new StorageFileIo(new LocalStorage())))
                .singleElement()
                .matches(manifest -> !manifest.hasDeletedFiles());
        assertRows("u", 2, 6);
    }

    /** Creates the table {@code u} with three rows in each of two regions. */
    private void createTwoFiles(int formatVersion) {
        first.execute(first.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of("region"), List.of(), formatVersion, null),
                SaveMode.FAIL,
                createRows(0, 6)));
    }

    /** Creates the table {@code copy} with the location and the properties of {@code t}, and four other rows. */
    private void createCopyInSameDirectory(Map<String, String> addedProperties) {
        TableMetadata source = getMetadata("t");
        useCatalogAsOtherEngine(other -> other.buildTable(COPY, source.schema())
                .withPartitionSpec(source.spec())
                .withLocation(source.location())
                .withProperties(source.properties())
                .withProperties(addedProperties)
                .create());
        first.execute(first.prepareInsert("copy", createRows(4, 8)));
    }

    private void setDataPath(Path directory) {
        changeAsOtherEngine(table -> table.updateProperties()
                .set(TableProperties.WRITE_DATA_LOCATION, directory.toString())
                .commit());
    }

    /** Returns the warnings of {@code write} and of a purge after it. */
    private List<String> commitAndPurge(Write write, String table) {
        List<String> warnings = new ArrayList<>(((CommitResult.Committed) first.commit(write, LEADER)).warnings());
        warnings.addAll(first.purgeGarbage(table));
        return warnings;
    }

    private List<String> expireSnapshots(String table) {
        return commitAndPurge(prepareFullExpiry(table), table);
    }

    private List<String> removeOldOrphans(String table) throws IOException {
        for (Path file : Lakehouse.listFiles(warehouse, "")) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(200))));
        }
        Write removal = Write.of(first.catalog().beginRemoveOrphanFiles(createKey(), "s", table, Duration.ofDays(7)));
        return commitAndPurge(removal, table);
    }
}
