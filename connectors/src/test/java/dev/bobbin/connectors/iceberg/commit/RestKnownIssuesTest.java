package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.write.CommitResult;
import dev.bobbin.connectors.write.SaveMode;
import dev.bobbin.connectors.write.TableAlteration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The known issues of tables in REST catalogs. */
class RestKnownIssuesTest extends CatalogFixture {
    RestKnownIssuesTest() {
        super("iceberg-rest");
    }

    @Test
    @ExpectedFailure("rest-repeated-commit-after-drop")
    void anAppliedInsertIsNotRejectedAfterADrop() {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        server.repeatNextChange(() -> second.execute(second.prepareDrop("t")));

        assertThat(String.valueOf(catchThrowable(() -> first.execute(insert))))
                .doesNotContain("was dropped or renamed");
    }

    /** While the table has its temporary name, other statements take both the old and the new name. */
    @Test
    @ExpectedFailure("rest-failed-rename-strands-table")
    void aFailedRenameLeavesTheRowsUnderTheOldName() {
        Write rename = first.prepareRename("t", "u");

        var _ = catchThrowable(() -> first.commit(rename, () -> {
            if (!second.catalog().listTables("s").contains("t")) {
                second.execute(second.prepareCreate("u", DEFINITION, SaveMode.FAIL, List.of()));
                second.execute(second.prepareCreate("t", DEFINITION, SaveMode.IGNORE, List.of()));
            }
        }));
        first.catalog().cleanUp(rename.handle(), List.of(), false);

        assertRows("t", 0, 4);
    }

    @Test
    @ExpectedFailure("rest-commit-markers-stay")
    void cleanUpDeletesTheCommitMarkers() throws IOException {
        assertThat(Lakehouse.listFiles(warehouse, ".commit")).isEmpty();
    }

    @Test
    @ExpectedFailure("rest-ignored-creation-keeps-files")
    void cleanUpDeletesTheFilesOfAnIgnoredCreation() throws IOException {
        Write loser = first.prepareCreate("u", DEFINITION, SaveMode.IGNORE, createRows(0, 1));
        second.execute(second.prepareCreate("u", DEFINITION, SaveMode.FAIL, List.of()));

        first.execute(loser);

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    /** A column listing skips a table only if its failure is not retryable. */
    @Test
    @ExpectedFailure("rest-damaged-table-fails-listing")
    void invalidMetadataIsNotAnOutage() throws IOException {
        for (Path file : Lakehouse.listFiles(warehouse, ".metadata.json")) {
            Files.writeString(file, "{\"a\":");
        }

        Throwable failure = Objects.requireNonNull(catchThrowable(() -> second.getTable("t")));

        assertThat(Failure.from(failure).retryable()).isFalse();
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
