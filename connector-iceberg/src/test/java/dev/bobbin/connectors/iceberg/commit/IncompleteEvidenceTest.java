package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.RestCatalogServer;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.catalog.WritableIcebergCatalog;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritePlan;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.http.HttpStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table {@code importer} of a second catalog has one file of the table {@code t}. The collector deletes only on complete evidence. */
class IncompleteEvidenceTest extends CatalogFixture {
    private final Map<String, String> peerProperties = new HashMap<>();
    private Lakehouse lake;
    private Lakehouse peer;
    private Path sharedFile;

    IncompleteEvidenceTest() {
        super("iceberg");
    }

    @Test
    void keepsAnImportAfterItsProcedureIsDisabled() throws IOException {
        createImporter(false);
        peerProperties.remove("iceberg.add-files-procedure.enabled");
        connectCatalogs();
        lake.execute(lake.prepareDrop("t"));

        assertThat(lake.purgeGarbage("t")).singleElement().asString().contains("another table refers to them");

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).containsExactly(sharedFile);
    }

    @ParameterizedTest
    @CsvSource({".metadata.json, true", ".metadata.json, false", ".avro, true", ".avro, false"})
    void garbageWaitsForADamagedImporterUntilItIsConfirmed(String suffix, boolean confirmsRecord) throws IOException {
        createImporter(false);
        for (Path file : Lakehouse.listFiles(root.resolve("peer"), suffix)) {
            Files.delete(file);
        }
        connectCatalogs();
        lake.execute(lake.prepareDrop("t"));

        assertPurgeWaits("peer.s.importer may use them");

        new StorageFileIo(new LocalStorage())
                .createEmptyFile(
                        confirmsRecord
                                ? lake.listGarbage().getFirst().recordLocation() + ".confirmed"
                                : warehouse + "/.bobbin-garbage/.confirmed/peer.s.importer");
        lake.purgeGarbage("t");
        assertThat(sharedFile).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/tables/importer", "/namespaces/s/tables"})
    void garbageWaitsForATableThatTheServerForbids(String forbiddenPath) throws IOException {
        createImporter(true);
        server.interceptReads(path -> path.endsWith(forbiddenPath) ? HttpStatus.FORBIDDEN_403 : 0);
        lake.execute(lake.prepareDrop("t"));

        assertPurgeWaits("may use them");
    }

    @Test
    void aDroppedImporterOfAnUnclaimedRestCatalogKeepsItsFiles() throws IOException {
        createImporter(true);
        peer.execute(peer.prepareDrop("importer"));
        lake.execute(lake.prepareDrop("t"));

        assertPurgeWaits("the dropped table s.importer");

        peer.execute(peer.prepareUndrop("importer"));
        assertThat(peer.readRows("importer")).hasSize(1);
    }

    @Test
    void garbageWaitsForAnInvalidRecord() throws IOException {
        createImporter(false);
        peer.execute(peer.prepareDrop("importer"));
        for (Path record : Lakehouse.listFiles(root.resolve("peer"), ".garbage")) {
            Files.writeString(record, "{");
        }
        connectCatalogs();
        lake.execute(lake.prepareDrop("t"));

        assertPurgeWaits("the invalid record");
    }

    @Test
    void garbageWaitsWhileANearerClaimIsUnreadable() throws IOException {
        Lakehouse.claimDirectory("other-1", warehouse.resolve("s"));
        first.commit(first.prepareDrop("t"), LEADER);

        connectWithFailures("listAllFiles.*/s/.bobbin-claims]", "list", new AccessDeniedException("directory"))
                .collectGarbage();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void aPurgeFailsIfTheDroppedMetadataFileIsInvalid() throws IOException {
        Path metadataFile = Path.of(getMetadata("t").metadataFileLocation());
        first.commit(first.prepareDrop("t"), LEADER);
        Files.writeString(metadataFile, "{");

        assertThatThrownBy(() -> first.purgeGarbage("t")).hasMessageContaining(metadataFile + " is invalid");
    }

    @Test
    void aPurgeFailsIfTheMetadataFileOfADroppedViewIsInvalid() throws IOException {
        List<Path> earlier = Lakehouse.listFiles(warehouse, ".metadata.json");
        first.execute(prepareView("v", "SELECT 1", SaveMode.FAIL));
        first.commit(Write.of(first.catalog().beginDropView(Lakehouse.createKey(), "s", "v")), LEADER);
        Path metadataFile = Lakehouse.listFiles(warehouse, ".metadata.json").stream()
                .filter(file -> !earlier.contains(file))
                .findAny()
                .orElseThrow();
        Files.writeString(metadataFile, "{");

        assertThatThrownBy(() -> first.purgeGarbage("v")).hasMessageContaining(metadataFile + " is invalid");
    }

    @Test
    void keepsExpiredFilesOnceTheirTableForbidsDeletion() throws IOException {
        properties.put("iceberg.allowed-extra-properties", "gc.enabled");
        Lakehouse node = Lakehouse.connect(properties);
        node.execute(node.prepareDelete("t", Expression.TRUE));
        node.commit(prepareFullExpiry("t"), LEADER);
        node.execute(node.prepareGcEnabled("t", false));

        assertThatThrownBy(() -> node.purgeGarbage("t")).hasMessageContaining("gc.enabled=false");
        node.commit(node.prepareDrop("t"), LEADER);
        assertThat(node.purgeGarbage("t")).singleElement().asString().contains("gc.enabled is false");

        node.collectGarbage();
        assertThat(node.listGarbage()).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "orders/day=1", "orders/day=1/a.parquet", "manifest", "orders/metadata"})
    void garbageWaitsWhileATableOfAFilesCatalogReadsItsDirectory(String link) throws IOException {
        Path table = root.resolve("files/raw").resolve(link);
        Files.createDirectories(table.getParent());
        Files.createSymbolicLink(
                table,
                link.endsWith(".parquet")
                        ? Lakehouse.listFiles(warehouse, ".parquet").getFirst()
                        : Path.of(getMetadata("t").location(), "data"));
        peerProperties.putAll(
                Map.of("type", "files", "location", root.resolve("files").toString()));
        connectCatalogs();
        sharedFile = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
        lake.execute(lake.prepareDrop("t"));

        assertPurgeWaits("the table peer.raw.%s reads".formatted(Path.of(link).getName(0)));

        Files.delete(table);
        lake.purgeGarbage("t");
        assertThat(sharedFile).doesNotExist();
    }

    @Test
    void aFilesCatalogOnTheWarehouseKeepsNoGarbage() throws IOException {
        peerProperties.putAll(Map.of("type", "files", "location", warehouse.toString()));
        connectCatalogs();

        lake.execute(lake.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void aPurgeNamesTheFilesOfAWriteWithoutAnOutcome() {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        assertThat(first.purgeGarbage("t"))
                .singleElement()
                .asString()
                .contains(insert.handle().idempotencyKey());

        first.execute(insert);
        assertThat(first.purgeGarbage("t")).isEmpty();
    }

    @Test
    void aPurgeThatMayNotLookForOpenWritesFailsUntilItIsConfirmed() throws IOException {
        Lakehouse restricted =
                connectWithFailures("listAllFiles.*/data]", "list", new AccessDeniedException("directory"));
        Path confirmation = warehouse.resolve(".bobbin-garbage/.confirmed/denied-listings");

        assertRejected(() -> restricted.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        assertThatThrownBy(() -> restricted.purgeGarbage("t")).hasMessageContaining(confirmation.toString());
        MoreFiles.createParentDirectories(confirmation);
        Files.createFile(confirmation);

        assertThat(restricted.purgeGarbage("t")).singleElement().asString().contains("uncommitted writes may stay");
    }

    @Test
    void keepsTheFilesOfAnImporterThatIsDroppedAndRestoredDuringTheListing() throws IOException {
        createImporter(true);
        lake.execute(lake.prepareDrop("t"));
        CommitFence dropOnce = pauseOnce(() -> peer.commit(peer.prepareDrop("importer"), LEADER));
        CommitFence undropOnce = pauseOnce(() -> peer.commit(peer.prepareUndrop("importer"), LEADER));
        AtomicInteger listingCount = new AtomicInteger();
        // A listing of the catalog lists each namespace twice, its views last.
        server.interceptReads(path -> {
            if (path.endsWith("/namespaces")) {
                dropOnce.checkLeadership();
                listingCount.incrementAndGet();
            } else if (path.endsWith("/namespaces/s/views") && listingCount.get() == 2) {
                undropOnce.checkLeadership();
            }
            return 0;
        });

        lake.purgeGarbage("t");

        assertThat(peer.readRows("importer")).hasSize(1);
    }

    @Test
    void twoDroppedTablesThatUseEachOthersFilesCanBePurged() throws IOException {
        createImporter(false);
        peer.execute(peer.prepareInsert("importer", createRows(4, 5)));
        Path peerFile = Lakehouse.listFiles(root.resolve("peer"), ".parquet").getFirst();
        properties.put("iceberg.add-files-procedure.enabled", "true");
        connectCatalogs();
        Lakehouse.claimDirectory(Lakehouse.OWNER, root.resolve("peer"));
        lake.execute(lake.prepareCreate("t", Lakehouse.defineTable(COLUMNS), SaveMode.REPLACE, List.of()));
        lake.execute(lake.prepareCall("add_files", "t", Map.of("location", peerFile.toString(), "format", "PARQUET")));
        lake.execute(lake.prepareDrop("t"));
        peer.execute(peer.prepareDrop("importer"));

        assertPurgeWaits("the dropped table s.importer");
        peer.purgeGarbage("importer");
        lake.purgeGarbage("t");

        assertThat(Lakehouse.listFiles(root, ".parquet")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse.resolve(".bobbin-garbage"), ""))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPurgeFailsIfItsRecordIsInvalid(boolean isCached) throws IOException {
        first.commit(first.prepareDrop("t"), LEADER);
        Path record = Path.of(first.listGarbage().getFirst().recordLocation());
        Files.writeString(record, "{");

        assertThatThrownBy(() -> (isCached ? first : second).purgeGarbage("t"))
                .hasMessageContaining(record + " is invalid");
    }

    /** The coordinator must see the error to stop the catalog's collection, and a manifest that it interrupts is not invalid. */
    @Test
    void aLackOfHeapEndsThePassAndDeletesNothing() throws IOException {
        first.commit(first.prepareDrop("t"), LEADER);
        Lakehouse exhausted = connectWith(
                interceptStorage(call -> {
                    if (call.startsWith("openFile") && call.contains("-m0.avro")) {
                        throw new CompletionException(new OutOfMemoryError());
                    }
                }),
                new RetentionClock(InstantSource.system(), Ticker.systemTicker(), Duration.ZERO),
                () -> {});

        assertThatThrownBy(exhausted::collectGarbage).hasRootCauseInstanceOf(OutOfMemoryError.class);

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void anImportDoesNotWaitForTheStorageOfAnUnrelatedCatalog() throws IOException {
        createImporter(false);
        Path file = Files.copy(
                sharedFile, Files.createDirectory(root.resolve("landing")).resolve("a.parquet"));
        // Its link to itself makes every listing fail.
        Path records = warehouse.resolve(".bobbin-garbage");
        Files.createSymbolicLink(records, records);

        peer.execute(
                peer.prepareCall("add_files", "importer", Map.of("location", file.toString(), "format", "PARQUET")));

        assertThat(peer.readRows("importer")).hasSize(2);
    }

    /** The import runs during the pass, whose deletion the test marks as begun. */
    @Test
    void anImportConflictsWithADeletionOutsideTheLocationOfItsCatalog() throws IOException {
        createImporter(true);
        peer.execute(peer.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        Path file = Lakehouse.listFiles(root.resolve("peer"), ".parquet").getFirst();

        Path records = Files.createDirectory(root.resolve("records"));
        peerProperties.put("location", records.toString());
        properties.put("iceberg.add-files-procedure.enabled", "true");
        Lakehouse.claimDirectory(Lakehouse.OWNER, records);
        connectCatalogs();
        lake.execute(lake.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        peer.execute(peer.prepareDrop("u"));
        Lakehouse.claimDirectory(Lakehouse.OWNER, root.resolve("peer"));
        Write addition =
                lake.prepareCall("add_files", "flat", Map.of("location", file.toString(), "format", "PARQUET"));
        CommitFence importOnce = pauseOnce(() -> {
            new StorageFileIo(new LocalStorage())
                    .createEmptyFile(peer.listGarbage().getFirst().recordLocation() + ".deleting");
            assertThat(lake.commit(addition, LEADER)).asString().contains("whose deletion has begun");
        });
        Write purge = peer.preparePurge("u");
        List<Throwable> failures = new CopyOnWriteArrayList<>();
        server.interceptReads(path -> {
            if (path.endsWith("/namespaces")) {
                failures.add(catchThrowable(importOnce::checkLeadership));
            }
            return 0;
        });

        peer.commit(purge, LEADER);

        assertThat(failures).isNotEmpty().containsOnlyNulls();
        assertThat(file).doesNotExist();
        assertThat(Lakehouse.listFiles(warehouse, ".notice")).isEmpty();
    }

    /** The write stands for a checkpoint whose cluster was emptied. */
    @Test
    void anErasureFailsWhileTheFilesOfAnEarlierWriteStay() throws IOException {
        String key = first.prepareInsert("t", createRows(4, 5)).handle().idempotencyKey();
        Path directory = Path.of(IcebergLocations.getWriteDirectory(getMetadata("t"), key));
        setOlderTime(directory);
        first.execute(first.prepareDelete("t", Expression.TRUE));
        first.execute(prepareFullExpiry("t"));

        assertRejected(() -> first.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        assertThatThrownBy(() -> first.purgeGarbage("t")).hasMessageContaining(directory.toString());
        MoreFiles.deleteRecursively(directory);

        assertThat(first.purgeGarbage("t")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErasureFailsIfAnEarlierWriteCreatesItsFirstFileAfterIt(boolean drops) throws IOException {
        Path location = warehouse.resolve("s/named");
        first.execute(first.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), null, location.toString()),
                SaveMode.FAIL,
                createRows(0, 1)));
        WritePlan plan = first.catalog().beginInsert(Lakehouse.createKey(), "s", "u", null);
        if (drops) {
            first.commit(first.prepareDrop("u"), LEADER);
        } else {
            first.execute(first.prepareDelete("u", Expression.TRUE));
            first.execute(prepareFullExpiry("u"));
        }
        Write insert = first.writeRows(plan, createRows(0, 1));
        for (Path file :
                Lakehouse.listFiles(location.resolve("data/" + insert.handle().idempotencyKey()), "")) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(10)));
        }

        assertRejected(() -> first.purgeGarbage("u"), ConnectorErrorCode.PURGE_INCOMPLETE);
        first.catalog().cleanUp(insert.handle(), List.of(), false);

        assertThat(first.purgeGarbage("u")).isEmpty();
        assertThat(Lakehouse.listFiles(location, ".parquet")).isEmpty();
    }

    /** The collector deletes the other files in a table's own directory. */
    @Test
    void thePurgeOfADroppedTableInItsOwnDirectoryFailsWhileAWriteHasLaterFiles() throws IOException {
        Path location = Path.of(IcebergLocations.normalize(getMetadata("t").location()));
        var _ = first.prepareInsert("t", createRows(4, 5));
        setOlderTime(location);
        Write insert = first.prepareInsert("t", createRows(5, 6));
        first.commit(first.prepareDrop("t"), LEADER);
        for (Path file :
                Lakehouse.listFiles(location.resolve("data/" + insert.handle().idempotencyKey()), "")) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(10)));
        }

        assertRejected(() -> first.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        first.catalog().cleanUp(insert.handle(), List.of(), false);

        assertThat(first.purgeGarbage("t")).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void thePurgeOfADroppedTableFailsWhileTheFilesOfAnEarlierWriteStay() throws IOException {
        String location = warehouse.resolve("s/named").toString();
        first.execute(first.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), null, location),
                SaveMode.FAIL,
                createRows(0, 1)));
        Write insert = first.prepareInsert("u", createRows(4, 5));
        setOlderTime(Path.of(location));
        first.commit(first.prepareDrop("u"), LEADER);

        assertRejected(() -> first.purgeGarbage("u"), ConnectorErrorCode.PURGE_INCOMPLETE);
        first.catalog().cleanUp(insert.handle(), List.of(), false);

        first.purgeGarbage("u");
        assertThat(Lakehouse.listFiles(Path.of(location), ".parquet")).isEmpty();
    }

    /** Modification times are too coarse to order the steps of a test. */
    private static void setOlderTime(Path directory) throws IOException {
        for (Path file : Lakehouse.listFiles(directory, ".parquet")) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(10)));
        }
    }

    private void assertPurgeWaits(String expectedReason) {
        assertThatThrownBy(() -> lake.purgeGarbage("t")).hasMessageContaining(expectedReason);
        assertThat(sharedFile).exists();
    }

    private void createImporter(boolean isInRestCatalog) throws IOException {
        Path location = Files.createDirectory(root.resolve("peer"));
        properties.put("garbage-retention", "7d");
        peerProperties.putAll(properties);
        peerProperties.putAll(Map.of("location", location.toString(), "iceberg.add-files-procedure.enabled", "true"));
        if (isInRestCatalog) {
            try {
                server = new RestCatalogServer(root.resolve("peer.db"), location);
            } catch (Exception e) {
                throw new IOException(e);
            }
            peerProperties.putAll(Map.of(
                    "type", "iceberg-rest", "uri", server.getUri().toString(), "rest.token", RestCatalogServer.TOKEN));
        }
        connectCatalogs();
        sharedFile = Lakehouse.listFiles(warehouse, ".parquet").getFirst();
        peer.createSchema("s");
        peer.execute(peer.prepareCreate("importer", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        peer.execute(peer.prepareCall(
                "add_files", "importer", Map.of("location", sharedFile.toString(), "format", "PARQUET")));
    }

    private void connectCatalogs() {
        Catalogs catalogs = Lakehouse.loadCatalogs(Lakehouse.OWNER, Map.of("lake", properties, "peer", peerProperties));
        lake = new Lakehouse(catalogs.getWritableCatalog("lake"));
        if (catalogs.getCatalog("peer") instanceof WritableIcebergCatalog catalog) {
            peer = new Lakehouse(catalog);
        }
    }
}
