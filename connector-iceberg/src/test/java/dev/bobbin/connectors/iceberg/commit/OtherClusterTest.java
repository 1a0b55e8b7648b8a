package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.scan.IcebergSnapshot;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    @CsvSource({"register_table, false", "register_table, true", "add_files, false", "add_files, true"})
    void refusesTheOwnersFiles(String procedure, boolean isClaimInherited) throws IOException {
        if (isClaimInherited) {
            Files.move(warehouse.resolve(StorageClaims.DIRECTORY_NAME), root.resolve(StorageClaims.DIRECTORY_NAME));
            Lakehouse.claimDirectory("other-1", root.resolve("other"));
        }

        assertRefused(prepareAdoption(procedure), isClaimInherited ? root : warehouse);

        first.execute(first.prepareDrop("flat"));
        assertThat(dataFile).doesNotExist();
    }

    @Test
    void refusesAFileBehindASymbolicLink() throws IOException {
        dataFile = Files.createSymbolicLink(root.resolve("other/link"), dataFile.getParent())
                .resolve(dataFile.getFileName());

        assertRefused(prepareAdoption("add_files"), warehouse);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesASymbolicLinkToAClaimedFile(boolean isOwner) throws IOException {
        if (isOwner) {
            connectAs(Lakehouse.OWNER);
        }
        dataFile = Files.createSymbolicLink(
                Files.createDirectory(root.resolve("links")).resolve("link.parquet"), dataFile);
        Write adoption = prepareAdoption("add_files");

        assertThatThrownBy(() -> other.execute(adoption)).hasMessageContaining("is a symbolic link to");
    }

    @Test
    void anImportFailsIfAnOwnerThatCannotWriteItsListHasBegunTheDeletion() throws IOException {
        insertIntoClaimedDataDirectory();
        Files.createFile(root.resolve("data/.bobbin-garbage"));

        List<CommitResult> results = commitDuringDeletion(prepareAdoption("add_files"), dataFile.toString());

        assertThat(results).singleElement().asString().contains("which another cluster has claimed");
    }

    @Test
    void refusesFilesFromSeveralClaimedDirectories() throws IOException {
        assertRefused(prepareImportFromTwoClaimedDirectories(), root.resolve("data/4"));
    }

    /** The table's own directory has no claim, and its import has preceded the owner's claim. */
    @Test
    void refusesToRegisterATableThatHasImportedTheOwnersFiles() throws IOException {
        runBeforeTheClaim(() -> other.execute(prepareAdoption("add_files")));
        String location = IcebergSnapshot.find(other.getTable("u"))
                .orElseThrow()
                .getMetadata()
                .location();

        assertRefused(other.prepareCall("register_table", "v", Map.of("table_location", location)), warehouse);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOwnerKeepsTheFilesThatAnEarlierReleaseHasListed(boolean isDrop) throws IOException {
        runBeforeTheClaim(() -> other.execute(prepareAdoption("add_files")));
        Files.writeString(
                Files.createDirectories(getListDirectory().resolve("key")).resolve("0.2.json"),
                "[\"%s\"]".formatted(dataFile));

        first.execute(first.prepareDelete("flat", Expression.TRUE));
        first.commit(isDrop ? first.prepareDrop("flat") : prepareFullExpiry("flat"), LEADER);

        assertThat(first.purgeGarbage("flat"))
                .singleElement()
                .asString()
                .contains(getListDirectory().toString());
        assertThat(other.readRows("u")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
    }

    @Test
    void theOwnerKeepsAListedFileInAClaimedDataDirectory() throws IOException {
        insertIntoClaimedDataDirectory();
        Files.writeString(
                Files.createDirectories(root.resolve("data/.bobbin-garbage/.protected/key"))
                        .resolve("0.2.json"),
                "[\"%s\"]".formatted(dataFile));

        first.execute(first.prepareDrop("flat"));

        assertThat(first.listGarbage()).isEmpty();
        assertThat(dataFile).exists();
    }

    @Test
    void takesOverAnUnregisteredTableWhoseDirectoryItHasClaimed() {
        String location = getMetadata("flat").location();
        first.execute(first.prepareCall("unregister_table", "flat", Map.of()));
        new StorageClaims(new LocalStorage(), () -> Optional.of("other-1"))
                .claimDirectory(location, Map.of(), _ -> true);

        other.execute(other.prepareCall("register_table", "u", Map.of("table_location", location)));

        assertThat(other.readRows("u")).hasSize(4);
    }

    /** The workers copy a file that has timestamps in milliseconds, so the table never refers to it. */
    @Test
    void aFileThatIsCopiedPassesTheCheckOfClaims() throws IOException {
        dataFile = warehouse.resolve("milliseconds.parquet");
        DuckDb.writeParquet(
                dataFile, "SELECT 1::BIGINT AS id, '2024-06-01'::TIMESTAMP_MS AS \"at\"", "COMPRESSION zstd");

        // This fixture has no workers, so the later check of their copies fails.
        assertThatThrownBy(() -> other.execute(prepareAdoption("add_files"))).hasMessageContaining("other row counts");
    }

    /** The catalogs of a claiming cluster are visible to the collector, so a list would only prevent an erasure. */
    @ParameterizedTest
    @ValueSource(strings = {"register_table", "add_files"})
    void anOwnerWritesNoList(String procedure) {
        connectAs(Lakehouse.OWNER);

        other.execute(prepareAdoption(procedure));

        assertThat(getListDirectory()).doesNotExist();
    }

    private void assertRefused(Write adoption, Path claimedDirectory) {
        assertThatThrownBy(() -> other.execute(adoption))
                .hasMessageContainingAll(claimedDirectory + ", which another cluster has claimed", "CREATE TABLE AS");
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
        List<CommitResult> results = new ArrayList<>();
        CommitFence commitOnce = pauseOnce(() -> results.add(other.commit(adoption, LEADER)));

        connectWith(
                        interceptStorage(call -> {
                            if (call.startsWith("deleteFiles") && call.contains(file)) {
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
