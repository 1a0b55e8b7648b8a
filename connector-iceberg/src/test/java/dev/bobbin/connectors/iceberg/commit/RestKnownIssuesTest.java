package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.connectors.iceberg.FutureTimes;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.Failure;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.eclipse.jetty.http.HttpStatus;
import org.junit.jupiter.api.Test;

/** The known issues of tables in REST catalogs. */
class RestKnownIssuesTest extends CatalogFixture {
    RestKnownIssuesTest() {
        super("iceberg-rest");
    }

    @Test
    @ExpectedFailure("drop-schema-cascade-not-atomic")
    void dropOfASchemaKeepsItsTablesAfterACreationDuringItsCommit() {
        var _ = dropSchemaDuringACreation();

        assertThat(first.catalog().listTables("s")).contains("t");
    }

    /** While the table has its temporary name, another engine takes both the old and the new name. */
    @Test
    @ExpectedFailure("rest-failed-rename-strands-table")
    void aFailedRenameLeavesNoTemporaryName() {
        Write rename = first.prepareRename("t", "u");
        Schema schema = getMetadata("t").schema();
        var _ = catchThrowable(() -> first.commit(rename, () -> {
            if (!second.catalog().listTables("s").contains("t")) {
                useCatalogAsOtherEngine(other ->
                        List.of("u", "t").forEach(name -> other.createTable(TableIdentifier.of("s", name), schema)));
            }
        }));
        first.catalog().cleanUp(rename.handle(), List.of(), false);

        assertThat(first.catalog().listTables("s")).containsExactly("t", "u");
    }

    @Test
    @ExpectedFailure("rest-failed-rename-strands-table")
    void restoresTheNameOfATableThatTheSecondReleaseHasLeft() {
        useCatalogAsOtherEngine(other -> other.renameTable(
                TableIdentifier.of("s", "t"),
                TableIdentifier.of("s", "bobbin_moving_" + Lakehouse.createKey() + "_1f")));

        assertThat(first.catalog().findTable(Scans.SESSION, "s", "t")).isPresent();
    }

    /** A column listing skips a table only if its failure is not retryable. */
    @Test
    @ExpectedFailure("rest-damaged-table-fails-listing")
    void aDamagedTableIsNotAnOutageIfTheServerHidesTheCause() {
        server.interceptReads(path -> path.endsWith("/tables/t") ? HttpStatus.INTERNAL_SERVER_ERROR_500 : 0);

        assertThat(Failure.from(catchThrowable(() -> second.getTable("t"))).retryable())
                .isFalse();
    }

    /** The server withholds its verdict on {@code t}, as does one that tries to parse the file for minutes. */
    @Test
    @ExpectedFailure("rest-damaged-table-fails-listing")
    void aDeletionDoesNotWaitForTheVerdictOnAnotherTable() {
        first.execute(first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        CompletableFuture<Integer> status = new CompletableFuture<>();
        server.interceptReads(path -> path.endsWith("/tables/t")
                ? status.completeOnTimeout(0, 3, TimeUnit.SECONDS).join()
                : 0);

        first.execute(first.prepareDrop("u"));

        assertThat(status).isNotDone();
    }

    @Test
    @ExpectedFailure("clock-error-blocks-table-writes")
    void writesATableWhoseLastCommitIsInTheFuture() throws IOException {
        TableMetadata metadata = getMetadata("t");
        Files.writeString(
                Path.of(IcebergLocations.normalize(metadata.metadataFileLocation())),
                TableMetadataParser.toJson(FutureTimes.shiftTimes(metadata, TimeUnit.HOURS.toMillis(2))));

        assertThat(second.commit(second.prepareInsert("t", createRows(4, 5)), Lakehouse.LEADER))
                .isInstanceOf(CommitResult.Committed.class);
    }

    @Test
    @ExpectedFailure("earlier-release-drops-registered-files")
    void marksATableThatTheFourthReleaseHasRegistered() throws IOException {
        var _ = EarlierRegistrationTest.writeEarlierList(this);

        Lakehouse.connect(properties).collectGarbage();

        assertThat(EarlierRegistrationTest.allowsDeletion(this, "t")).isFalse();
    }

    @Test
    @ExpectedFailure("rest-commit-markers-stay")
    void cleanUpDeletesTheCommitMarkers() throws IOException {
        assertThat(Lakehouse.listFiles(warehouse, ".commit")).isEmpty();
    }

    @Test
    @ExpectedFailure("partition-field-name-collision")
    void renamesAColumnToTheNameOfAPartitionField() {
        Write rename = Write.of(first.catalog()
                .beginAlterTable(
                        Lakehouse.createKey(),
                        "s",
                        "t",
                        new TableAlteration.RenameColumn(List.of("id"), "at_day", false)));

        assertThat(first.commit(rename, Lakehouse.LEADER)).isInstanceOf(CommitResult.Committed.class);
    }
}
