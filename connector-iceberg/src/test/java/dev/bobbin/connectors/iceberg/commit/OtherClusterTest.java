package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.scan.IcebergSnapshot;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another cluster, whose catalog the owner lacks, registers or imports the files of the owner's table {@code flat}. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class OtherClusterTest extends CatalogFixture {
    private Lakehouse other;
    private Path dataFile;

    OtherClusterTest(String type) {
        super(type);
    }

    @BeforeEach
    void connectOtherCluster() throws IOException {
        first.execute(first.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, createRows(0, 4)));
        dataFile = Lakehouse.listFiles(Path.of(getMetadata("flat").location()), ".parquet")
                .getFirst();
        Files.createDirectory(root.resolve("other"));
        connectAs("other-1");
        other.createSchema("s");
    }

    @ParameterizedTest
    @CsvSource({"register_table, true", "register_table, false", "add_files, true", "add_files, false"})
    void theOwnerKeepsTheSharedFiles(String procedure, boolean isDrop) {
        other.execute(prepareAdoption(procedure));

        first.execute(first.prepareDelete("flat", Expression.TRUE));
        first.commit(isDrop ? first.prepareDrop("flat") : prepareFullExpiry("flat"), LEADER);

        assertThat(first.purgeGarbage("flat"))
                .singleElement()
                .asString()
                .contains(getListDirectory().toString());
        assertThat(other.readRows("u")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
    }

    @ParameterizedTest
    @ValueSource(strings = {"register_table", "add_files"})
    void aStatementThatIsNeverCommittedProtectsNothing(String procedure) {
        Write adoption = prepareAdoption(procedure);

        var _ = other.commit(adoption, pauseOnce(() -> other.catalog().cleanUp(adoption.handle(), List.of(), false)));
        first.execute(first.prepareDrop("flat"));

        assertThat(dataFile).doesNotExist();
    }

    @Test
    void theOwnerKeepsAnImportedFileInAClaimedDataDirectory() throws IOException {
        insertIntoClaimedDataDirectory();
        other.execute(prepareAdoption("add_files"));

        first.execute(first.prepareDrop("flat"));

        assertThat(first.listGarbage()).isEmpty();
        assertThat(other.readRows("u")).isEqualTo(createRows(4, 5));
    }

    /** The owner has read the lists, and is about to delete its first file. */
    @ParameterizedTest
    @CsvSource({"register_table, true", "register_table, false", "add_files, true", "add_files, false"})
    void eitherTheStatementOrTheOwnersDeletionFails(String procedure, boolean hasDeletionBegun) {
        Write adoption = prepareAdoption(procedure);

        List<CommitResult> results =
                commitDuringDeletion(adoption, hasDeletionBegun ? dataFile.toString() : ".bobbin-deletion-probe");

        if (hasDeletionBegun) {
            assertThat(results).singleElement().asString().contains("whose deletion has begun");
        } else {
            assertThat(results).singleElement().isInstanceOf(CommitResult.Committed.class);
            assertThat(other.readRows("u")).hasSize(4);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anImportFailsIfADeletionOutsideTheOwnersLocationHasBegun(boolean isDrop) throws IOException {
        insertIntoClaimedDataDirectory();
        Write adoption = prepareAdoption("add_files");
        first.execute(first.prepareDelete("flat", Expression.TRUE));
        first.commit(isDrop ? first.prepareDrop("flat") : prepareFullExpiry("flat"), LEADER);

        List<CommitResult> results = commitDuringCollection(adoption, "deleteFiles", dataFile.toString());

        assertThat(results).singleElement().asString().contains("whose deletion has begun");
        assertThat(dataFile).doesNotExist();
        assertThat(root.resolve("data/.bobbin-garbage/.deleting")).isEmptyDirectory();
    }

    /** The owner has read the lists and marked its record, and is about to write its own list. */
    @Test
    void anImportThatPrecedesADeletionOutsideTheOwnersLocationKeepsItsFile() throws IOException {
        insertIntoClaimedDataDirectory();
        Write adoption = prepareAdoption("add_files");
        first.commit(first.prepareDrop("flat"), LEADER);

        List<CommitResult> results = commitDuringCollection(adoption, "createFile", ".deleting");

        assertThat(results).singleElement().isInstanceOf(CommitResult.Committed.class);
        assertThat(other.readRows("u")).isEqualTo(createRows(4, 5));
        assertThat(first.listGarbage()).isEmpty();
        assertThat(root.resolve("data/.bobbin-garbage/.deleting")).isEmptyDirectory();
    }

    /** The claim is on the parent of the owner's location. */
    @ParameterizedTest
    @ValueSource(strings = {"register_table", "add_files"})
    void theStatementFailsIfADeletionUnderAnInheritedClaimHasBegun(String procedure) throws IOException {
        Files.move(warehouse.resolve(StorageClaims.DIRECTORY_NAME), root.resolve(StorageClaims.DIRECTORY_NAME));
        Lakehouse.claimDirectory("other-1", root.resolve("other"));

        List<CommitResult> results = commitDuringDeletion(prepareAdoption(procedure), dataFile.toString());

        assertThat(results).singleElement().asString().contains("whose deletion has begun");
    }

    @Test
    void anImportFailsIfADeletionInAnEarlierDataDirectoryHasBegun() throws IOException {
        insertIntoDataDirectory(warehouse.resolve("earlier"), 4);
        Write adoption = prepareAdoption("add_files");
        Path earlierFile = dataFile;
        insertIntoDataDirectory(warehouse.resolve("present"), 5);

        List<CommitResult> results = commitDuringDeletion(adoption, earlierFile.toString());

        assertThat(results).singleElement().asString().contains("whose deletion has begun");
    }

    @Test
    void anInterruptedDeletionRefusesImportsUntilItsRepetitionEnds() throws IOException {
        insertIntoClaimedDataDirectory();
        Write adoption = prepareAdoption("add_files");
        first.commit(first.prepareDrop("flat"), LEADER);
        connectWithFailures("deleteFiles.*\\.parquet.*", "delete", new IOException("outage"))
                .collectGarbage();

        assertRejected(() -> other.execute(adoption), StandardErrorCode.TRANSACTION_CONFLICT);
        first.collectGarbage();

        assertThat(dataFile).doesNotExist();
        assertThat(Lakehouse.listFiles(root.resolve("data/.bobbin-garbage"), ""))
                .isEmpty();
    }

    @Test
    void theOwnerDeletesGarbageOnAFullVolume() throws IOException {
        insertIntoClaimedDataDirectory();
        first.commit(first.prepareDrop("flat"), LEADER);

        connectWithFailures(
                        "createFile.*/data/\\.bobbin-garbage/.*", "write", new IOException("No space left on device"))
                .collectGarbage();

        assertThat(dataFile).doesNotExist();
    }

    @Test
    @ExpectedFailure("import-during-deletion-outside-location")
    void anImportFailsIfAnOwnerThatCannotWriteItsListHasBegunTheDeletion() throws IOException {
        insertIntoClaimedDataDirectory();
        Files.createFile(
                Files.createDirectory(root.resolve("data/.bobbin-garbage")).resolve(".deleting"));

        List<CommitResult> results = commitDuringDeletion(prepareAdoption("add_files"), dataFile.toString());

        assertThat(results).singleElement().asString().contains("whose deletion has begun");
    }

    @Test
    void theOwnerKeepsFilesThatAreImportedFromSeveralClaimedDirectories() throws IOException {
        other.execute(prepareImportFromTwoClaimedDirectories());

        first.execute(first.prepareDrop("flat"));

        assertThat(first.listGarbage()).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse.resolve("s"), ".parquet")).hasSize(4);
        assertThat(other.readRows("u")).containsExactlyInAnyOrderElementsOf(createRows(4, 6));
    }

    @Test
    void anImportFromSeveralClaimedDirectoriesFailsIfADeletionHasBegun() throws IOException {
        List<CommitResult> results =
                commitDuringDeletion(prepareImportFromTwoClaimedDirectories(), dataFile.toString());

        assertThat(results).singleElement().asString().contains("whose deletion has begun");
    }

    @Test
    void anImportFromSeveralClaimedDirectoriesThatIsNeverCommittedProtectsNothing() throws IOException {
        Write adoption = prepareImportFromTwoClaimedDirectories();

        var _ = other.commit(adoption, pauseOnce(() -> other.catalog().cleanUp(adoption.handle(), List.of(), false)));
        first.execute(first.prepareDrop("flat"));

        assertThat(Lakehouse.listFiles(root.resolve("data"), ".parquet")).isEmpty();
    }

    /** The registered table is that of a third cluster, whose import has no list, and whose own directory has no claim. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegistrationListsTheFilesThatItsTableHasImported(boolean isCommitted) throws IOException {
        other.execute(prepareAdoption("add_files"));
        MoreFiles.deleteRecursively(getListDirectory());
        String location = IcebergSnapshot.find(other.getTable("u"))
                .orElseThrow()
                .getMetadata()
                .location();
        Write registration = other.prepareCall("register_table", "v", Map.of("table_location", location));

        var _ = other.commit(
                registration,
                isCommitted
                        ? LEADER
                        : pauseOnce(() -> other.catalog().cleanUp(registration.handle(), List.of(), false)));
        first.execute(first.prepareDrop("flat"));

        assertThat(Files.exists(dataFile)).isEqualTo(isCommitted);
    }

    @Test
    void aRefusedRepetitionLeavesOnlyTheFirstList() throws IOException {
        other.execute(prepareAdoption("add_files"));

        assertRejected(() -> other.execute(prepareImport()), StandardErrorCode.ALREADY_EXISTS);

        assertThat(Lakehouse.listFiles(getListDirectory(), "")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"register_table", "add_files"})
    void theStatementSucceedsIfItCannotWriteToTheOwnersStorage(String procedure) throws IOException {
        Files.createDirectories(getListDirectory().getParent());
        Files.createFile(getListDirectory());

        other.execute(prepareAdoption(procedure));

        assertThat(other.readRows("u")).hasSize(4);
    }

    /** The workers copy a file that has timestamps in milliseconds, so the table never refers to it. */
    @Test
    void aFileThatIsCopiedIsNotListed() throws IOException {
        dataFile = warehouse.resolve("milliseconds.parquet");
        DuckDb.writeParquet(
                dataFile, "SELECT 1::BIGINT AS id, '2024-06-01'::TIMESTAMP_MS AS \"at\"", "COMPRESSION zstd");
        List<Boolean> hasLists = new ArrayList<>();

        var _ = other.commit(prepareAdoption("add_files"), () -> hasLists.add(Files.exists(getListDirectory())));

        assertThat(hasLists).containsOnly(false);
    }

    /** The catalogs of a claiming cluster are visible to the collector, so a list would only prevent an erasure. */
    @ParameterizedTest
    @ValueSource(strings = {"register_table", "add_files"})
    void anOwnerWritesNoList(String procedure) {
        connectAs(Lakehouse.OWNER);

        other.execute(prepareAdoption(procedure));

        assertThat(getListDirectory()).doesNotExist();
    }

    private void insertIntoClaimedDataDirectory() throws IOException {
        Lakehouse.claimDirectory(Lakehouse.OWNER, root.resolve("data"));
        insertIntoDataDirectory(root.resolve("data"), 4);
    }

    /** Makes {@code directory} the parent of the data directory of {@code flat}, and inserts one row. */
    private void insertIntoDataDirectory(Path directory, int id) throws IOException {
        TableMetadata table = getMetadata("flat");
        Files.writeString(
                Path.of(IcebergLocations.normalize(table.metadataFileLocation())),
                TableMetadataParser.toJson(table)
                        .replaceFirst("\"write.data.path\":\"[^\"]*\",", "")
                        .replace(
                                "\"properties\":{",
                                "\"properties\":{\"write.data.path\":\"%s/flat\",".formatted(directory)));
        first = Lakehouse.connect(properties);
        first.execute(first.prepareInsert("flat", createRows(id, id + 1)));
        dataFile = Lakehouse.listFiles(directory, ".parquet").getFirst();
    }

    /** The parent of the two directories has no claim. */
    private Write prepareImportFromTwoClaimedDirectories() throws IOException {
        for (int id : List.of(4, 5)) {
            Path directory = root.resolve("data/" + id);
            Lakehouse.claimDirectory(Lakehouse.OWNER, directory);
            insertIntoDataDirectory(directory, id);
        }
        other.execute(other.prepareCreate("u", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        return other.prepareCall(
                "add_files",
                "u",
                Map.of(
                        "location",
                        root.resolve("data").toString(),
                        "format",
                        "PARQUET",
                        "recursive_directory",
                        "true"));
    }

    /** Drops {@code flat}, and commits {@code adoption} just before the owner deletes {@code file}. */
    private List<CommitResult> commitDuringDeletion(Write adoption, String file) {
        first.commit(first.prepareDrop("flat"), LEADER);
        return commitDuringCollection(adoption, "deleteFiles", file);
    }

    /** Commits {@code adoption} just before the owner's collector first calls the storage's {@code method} for {@code file}. */
    private List<CommitResult> commitDuringCollection(Write adoption, String method, String file) {
        List<CommitResult> results = new ArrayList<>();
        CommitFence commitOnce = pauseOnce(() -> results.add(other.commit(adoption, LEADER)));

        connectWith(
                        interceptStorage(call -> {
                            if (call.startsWith(method) && call.contains(file)) {
                                commitOnce.checkLeadership();
                            }
                        }),
                        new RetentionClock(InstantSource.system(), Ticker.systemTicker(), Duration.ZERO),
                        () -> {})
                .collectGarbage();
        return results;
    }

    private void connectAs(String cluster) {
        other = Lakehouse.connectCluster(
                cluster,
                Map.of(
                        "type", "iceberg-jdbc",
                        "uri", "jdbc:sqlite:" + root.resolve("other.db"),
                        "location", root.resolve("other").toString(),
                        "iceberg.register-table-procedure.enabled", "true",
                        "iceberg.add-files-procedure.enabled", "true"));
    }

    private Write prepareAdoption(String procedure) {
        if (procedure.equals("register_table")) {
            return other.prepareCall(
                    procedure, "u", Map.of("table_location", getMetadata("flat").location()));
        }
        other.execute(other.prepareCreate("u", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        return prepareImport();
    }

    private Write prepareImport() {
        return other.prepareCall("add_files", "u", Map.of("location", dataFile.toString(), "format", "PARQUET"));
    }

    private Path getListDirectory() {
        return warehouse.resolve(".bobbin-garbage/.protected");
    }
}
