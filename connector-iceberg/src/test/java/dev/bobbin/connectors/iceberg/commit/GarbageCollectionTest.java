package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.GarbageCollector.PendingGarbage;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements only record garbage. The collector deletes it after its retention, and until then a drop can be undone. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class GarbageCollectionTest extends CatalogFixture {
    /** A node with the default retention. For the fixture's nodes, every retention has ended. */
    private Lakehouse lake;

    GarbageCollectionTest(String type) {
        super(type);
    }

    @BeforeEach
    void connectWithRetention() {
        properties.put("garbage-retention", "7d");
        lake = Lakehouse.connect(properties);
    }

    @Test
    void noStatementDeletesAFileBeforeItsRetentionEnds() throws IOException {
        lake.execute(lake.prepareCreate("t", DEFINITION, SaveMode.REPLACE, createRows(4, 6)));
        Path orphan = Files.createFile(Path.of(getMetadata("t").location(), "data", "orphan.parquet"));
        Files.setLastModifiedTime(orphan, FileTime.fromMillis(0));
        List<Path> files = Lakehouse.listFiles(warehouse.resolve("s"), "");
        lake.execute(prepareView("v", "TABLE t", SaveMode.FAIL));

        lake.execute(prepareFullExpiry("t"));
        lake.execute(Write.of(lake.catalog().beginRemoveOrphanFiles(createKey(), "s", "t", Duration.ofDays(1))));
        lake.execute(Write.of(lake.catalog().beginDropSchema(createKey(), "s", List.of("t", "v"))));

        assertThat(Lakehouse.listFiles(warehouse.resolve("s"), "")).containsAll(files);
        assertThat(lake.listGarbage())
                .allMatch(garbage -> garbage.waitReason() == null
                        && garbage.dueEpochMillis() - garbage.recordedEpochMillis()
                                == Duration.ofDays(7).toMillis())
                .extracting(PendingGarbage::cause)
                .containsExactlyInAnyOrder("expire_snapshots", "remove_orphan_files", "drop_table", "drop_view");
        second.collectGarbage();
        assertThat(Lakehouse.listFiles(warehouse.resolve("s"), "")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse.resolve(GarbageStore.DIRECTORY_NAME), ""))
                .isEmpty();
    }

    @Test
    void undropRestoresTheLastDropWithACommitThatOverlappedIt() {
        lake.execute(lake.prepareDrop("t"));
        long firstDropEpochMillis = System.currentTimeMillis();
        lake.execute(lake.prepareCreate("t", DEFINITION, SaveMode.FAIL, createRows(4, 6)));
        assertRejected(() -> lake.execute(prepareUndrop()), StandardErrorCode.TABLE_ALREADY_EXISTS);
        while (System.currentTimeMillis() <= firstDropEpochMillis) {
            Thread.onSpinWait();
        }
        lake.commit(lake.prepareDrop("t"), pauseOnce(() -> lake.execute(lake.prepareInsert("t", createRows(6, 8)))));

        Write undrop = prepareUndrop();
        lake.execute(undrop);
        assertThat(second.commit(undrop, LEADER)).isEqualTo(new CommitResult.Committed(0));
        lake.execute(lake.prepareRename("t", "later"));
        lake.execute(prepareUndrop());
        assertThat(lake.listGarbage()).isEmpty();
        second.execute(second.prepareInsert("t", createRows(4, 5)));

        assertRows("later", 4, 8);
        assertRows("t", 0, 5);
    }

    /** The removal of the drop's record stands for a kill after its commit. Meanwhile, an expiry's record that names its files is due. */
    @Test
    void aDropThatIsCommittedButNotRecordedKeepsItsFiles() throws IOException {
        assumeTrue(type.equals("iceberg-jdbc"));
        lake.execute(lake.prepareRename("t", "u"));
        useCatalogAsOtherEngine(other -> other.registerTable(
                TableIdentifier.of("s", "t"), getMetadata("u").metadataFileLocation()));
        Write drop = lake.prepareDrop("t");
        lake.commit(drop, LEADER);
        Files.delete(Path.of(lake.listGarbage().getFirst().recordLocation()));

        second.execute(second.prepareDelete("u", Expression.TRUE));
        second.execute(prepareFullExpiry("u"));

        Lakehouse.connect(properties).catalog().cleanUp(drop.handle(), List.of(), false);
        lake.execute(prepareUndrop());
        assertRows("t", 0, 4);
    }

    @Test
    void aDropThatIsNotCommittedLeavesNoRecord() throws IOException {
        Write drop = lake.prepareDrop("t");
        assertThatThrownBy(() -> lake.commit(drop, () -> {
                    throw new IllegalStateException("not the leader");
                }))
                .hasMessage("not the leader");

        second.catalog().cleanUp(drop.handle(), List.of(), false);

        assertThat(Lakehouse.listFiles(warehouse, ".garbage")).isEmpty();
    }

    @Test
    void undropFailsOnceTheDeletionHasBegun() throws IOException {
        Path file = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
        lake.execute(lake.prepareDrop("t"));
        Write undrop = prepareUndrop();
        // A directory with a file cannot be deleted, so the collector stops after the other data files.
        Files.delete(file);
        Path obstacle = Files.createFile(Files.createDirectory(file).resolve("child"));
        second.collectGarbage();

        assertRejected(() -> lake.execute(undrop), StandardErrorCode.TABLE_NOT_FOUND);
        Files.delete(obstacle);
        second.collectGarbage();
        assertRejected(this::prepareUndrop, StandardErrorCode.TABLE_NOT_FOUND);
        assertThat(Lakehouse.listFiles(warehouse.resolve("s"), "")).isEmpty();
    }

    @Test
    void theCollectorKeepsTheFilesOfAnUndropInProgress() {
        lake.execute(lake.prepareDrop("t"));

        assertThat(lake.commit(prepareUndrop(), pauseOnce(second::collectGarbage)))
                .isEqualTo(new CommitResult.Committed(0));
        second.collectGarbage();

        assertRows("t", 0, 4);
        assertThat(lake.listGarbage()).isEmpty();
    }

    @Test
    void purgeDeletesOnlyTheGarbageOfItsTableAlsoAfterARename() throws IOException {
        lake.execute(lake.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 2)));
        lake.execute(lake.prepareDelete("u", Expression.TRUE));
        lake.execute(prepareFullExpiry("u"));
        lake.execute(lake.prepareRename("u", "renamed"));
        lake.execute(lake.prepareDrop("t"));

        lake.purgeGarbage("renamed");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        lake.purgeGarbage("t");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
        assertThat(lake.listGarbage()).isEmpty();
    }

    @Test
    void aClusterWithoutAClaimWarnsAndDeletesNothingUntilItClaims() throws IOException {
        properties.put("garbage-retention", "0s");
        Lakehouse emptied = Lakehouse.connectCluster("c1-2", properties);
        lake.execute(lake.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 2)));
        lake.execute(lake.prepareDrop("u"));

        assertThat(emptied.commit(emptied.prepareDrop("t"), LEADER))
                .asString()
                .contains("has not claimed " + warehouse);
        assertRejected(() -> emptied.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(6);

        Lakehouse.claimDirectory("c1-2", warehouse);
        first.collectGarbage();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet"))
                .as("after a pass of the earlier owner")
                .hasSize(6);
        emptied.collectGarbage();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void theNearestClaimDecides() throws IOException {
        Lakehouse.claimDirectory("other-1", warehouse.resolve("s"));

        first.execute(first.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        assertThat(first.listGarbage()).singleElement().asString().contains("has not claimed");
    }

    @Test
    void aSuccessorReplacesTheIncompleteRecordOfAKilledLeader() throws IOException {
        Write drop = lake.prepareDrop("t");
        lake.commit(drop, LEADER);
        Files.writeString(Path.of(lake.listGarbage().getFirst().recordLocation()), "{\"key\":");
        second.collectGarbage();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);

        second.execute(drop);

        assertThat(Lakehouse.listFiles(warehouse.resolve("s"), "")).isEmpty();
    }

    @Test
    void buildsThatSwapTablesLeaveOnlyTheLastOne() throws IOException {
        for (int build = 0; build < 4; build++) {
            lake.execute(lake.prepareCreate("t__dbt_tmp", DEFINITION, SaveMode.FAIL, createRows(build, build + 2)));
            lake.execute(lake.prepareRename("t", "t__dbt_backup"));
            lake.execute(lake.prepareRename("t__dbt_tmp", "t"));
            lake.execute(lake.prepareDrop("t__dbt_backup"));
        }
        second.collectGarbage();

        assertRows("t", 3, 5);
        Set<String> live = TableFiles.list(getMetadata("t"), new StorageFileIo(new LocalStorage()), false)
                .getNormalizedLocations();
        Set<String> others = Lakehouse.listFiles(warehouse.resolve("s"), "").stream()
                .map(Path::toString)
                .filter(file -> !live.contains(file))
                .collect(Collectors.toSet());
        assertThat(others).allMatch(IcebergLocations::isCommitMarker);
        assertThat(IcebergLocations.getWriteKeys(others)).isSubsetOf(IcebergLocations.getWriteKeys(live));
    }

    @Test
    void aNewTableCanHaveTheLocationOfADroppedOne() throws IOException {
        Path location = warehouse.resolve("s/fixed");
        TableDefinition definition =
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), null, location.toString());
        lake.execute(lake.prepareCreate("u", definition, SaveMode.FAIL, createRows(0, 2)));
        lake.execute(lake.prepareDrop("u"));

        lake.execute(lake.prepareCreate("u", definition, SaveMode.FAIL, createRows(2, 4)));
        assertRejected(
                () -> lake.prepareCreate("w", definition, SaveMode.FAIL, List.of()),
                StandardErrorCode.INVALID_TABLE_PROPERTY);
        second.collectGarbage();

        assertRows("u", 2, 4);
        assertThat(Lakehouse.listFiles(location, ".parquet")).hasSize(1);
    }

    @Test
    void keepsTheFilesOfARunningCreationInTheLocationOfADroppedTable() throws IOException {
        String location = getMetadata("t").location();
        List<Path> droppedFiles = Lakehouse.listFiles(warehouse, "");
        lake.execute(lake.prepareDrop("t"));
        Write creation = lake.prepareCreate(
                "t",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), null, location),
                SaveMode.FAIL,
                createRows(4, 6));
        // The file system's clock can be one tick behind.
        FileTime laterTime = FileTime.fromMillis(lake.listGarbage().getLast().recordedEpochMillis() + 1000);
        for (Path file : Lakehouse.listFiles(warehouse, ".parquet")) {
            if (!droppedFiles.contains(file)) {
                Files.setLastModifiedTime(file, laterTime);
            }
        }

        second.collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(1);
        lake.execute(creation);
        assertRows("t", 4, 6);
    }

    @Test
    void purgeErasesRowsOfATableThatWasRestoredAfterItsDrop() throws IOException {
        String location = getMetadata("t").metadataFileLocation();
        lake.execute(lake.prepareDrop("t"));
        useCatalogAsOtherEngine(other -> other.registerTable(TableIdentifier.of("s", "t"), location));
        expireAllRows();

        lake.purgeGarbage("t");

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
        assertThat(lake.listGarbage()).isEmpty();
        assertRows("t", 0, 0);
    }

    @Test
    void expiredFilesStayGarbageWhileADroppedRegistrationUsesThem() throws IOException {
        registerCopy();
        lake.execute(lake.prepareDrop("copy"));
        expireAllRows();

        assertThatThrownBy(() -> lake.purgeGarbage("t")).hasMessageContaining("the dropped table s.copy");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);

        lake.purgeGarbage("copy");
        lake.purgeGarbage("t");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
        assertThat(lake.listGarbage()).isEmpty();
    }

    @Test
    void keepsTheFilesOfARegistrationThatIsDroppedDuringTheListing() {
        assumeTrue(server != null, "Only the REST server can delay a listing");
        registerCopy();
        lake.execute(lake.prepareDrop("copy"));
        Write drop = lake.prepareDrop("t");
        CommitFence dropOnce = pauseOnce(() -> second.commit(drop, LEADER));
        server.interceptReads(path -> {
            if (path.endsWith("/namespaces")) {
                dropOnce.checkLeadership();
            }
            return 0;
        });

        lake.purgeGarbage("copy");

        lake.execute(prepareUndrop());
        assertRows("t", 0, 4);
    }

    @Test
    void keepsANewFileWithTheNameOfAnOrphan() throws IOException {
        Path file = Files.createFile(Path.of(getMetadata("t").location(), "data", "part-0.parquet"));
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        lake.execute(Write.of(lake.catalog().beginRemoveOrphanFiles(createKey(), "s", "t", Duration.ofDays(1))));
        Files.setLastModifiedTime(
                file, FileTime.fromMillis(lake.listGarbage().getFirst().recordedEpochMillis() + 1000));

        second.collectGarbage();

        assertThat(file).exists();
        assertThat(lake.listGarbage()).isEmpty();
    }

    /** The JSON is the stored format, without the optional version and checksum. */
    @Test
    void collectsAStoredRecord() throws IOException {
        Path file = Files.createFile(warehouse.resolve("s/expired.parquet"));
        Path directory = warehouse.resolve(".bobbin-garbage").resolve(type.equals("iceberg") ? "catalog-log" : "lake");
        Files.writeString(Files.createDirectories(directory).resolve("a-b.garbage"), """
                {"key": "a", "cause": "EXPIRE_SNAPSHOTS", "name": {"schema": "s", "name": "u"}, "cluster": "c1-1", "epochMillis": 1,
                 "layout": {"uuid": "b", "location": "%1$s/u", "metadataDirectory": "%1$s/u/metadata",
                            "directories": ["%1$s/u/data"], "mayImportFiles": false},
                 "metadataLocation": null, "files": ["%2$s"]}""".formatted(warehouse, file));
        Files.setLastModifiedTime(directory.resolve("a-b.garbage"), FileTime.fromMillis(1));

        lake.collectGarbage();

        assertThat(file).doesNotExist();
    }

    private void registerCopy() {
        useCatalogAsOtherEngine(other -> other.registerTable(
                TableIdentifier.of("s", "copy"), getMetadata("t").metadataFileLocation()));
    }

    private void expireAllRows() {
        lake.execute(lake.prepareDelete("t", Expression.TRUE));
        lake.execute(prepareFullExpiry("t"));
    }

    private Write prepareUndrop() {
        return Write.of(lake.catalog().beginUndropTable(createKey(), "s", "t"));
    }
}
