package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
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

    @Test
    @ExpectedFailure("registration-in-invisible-catalog")
    void anImportFailsIfADeletionOutsideTheOwnersLocationHasBegun() throws IOException {
        insertIntoClaimedDataDirectory();

        List<CommitResult> results = commitDuringDeletion(prepareAdoption("add_files"), dataFile.toString());

        assertThat(results).singleElement().asString().contains("whose deletion has begun");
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
        Path directory = Files.createDirectory(root.resolve("data"));
        Lakehouse.claimDirectory(Lakehouse.OWNER, directory);
        TableMetadata table = getMetadata("flat");
        Files.writeString(
                Path.of(IcebergLocations.normalize(table.metadataFileLocation())),
                TableMetadataParser.toJson(table)
                        .replace(
                                "\"properties\":{",
                                "\"properties\":{\"write.data.path\":\"%s/flat\",".formatted(directory)));
        first = Lakehouse.connect(properties);
        first.execute(first.prepareInsert("flat", createRows(4, 5)));
        dataFile = Lakehouse.listFiles(directory, ".parquet").getFirst();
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
