package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that another statement overtakes between their planning and their commit. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class ConcurrentStatementTest extends CatalogFixture {
    ConcurrentStatementTest(String type) {
        super(type);
    }

    @Test
    void replacementToleratesACompactionOfItsSource() {
        first.execute(first.prepareInsert("t", createRows(0, 4)));
        Write replacement = first.prepareRewrite("t", DEFINITION, first.getTable("t"));
        second.execute(second.prepareOptimize("t"));
        assertThat(getMetadata("t").currentSnapshot().operation()).isEqualTo("replace");

        assertThat(first.execute(replacement)).isEqualTo(8);
        assertThat(second.readRows("t")).hasSize(8);
    }

    @Test
    void replacementConflictsWithAnInsertBeforeACompaction() {
        Write replacement = first.prepareRewrite("t", DEFINITION, first.getTable("t"));
        second.execute(second.prepareInsert("t", createRows(0, 4)));
        second.execute(second.prepareOptimize("t"));

        assertThatThrownBy(() -> first.execute(replacement)).hasMessageContaining("changed rows");
    }

    @Test
    void creationWithIfNotExistsToleratesAWinnerDuringItsSwap() {
        Write loser = first.prepareCreate("u", DEFINITION, SaveMode.IGNORE, createRows(0, 1));

        CommitResult result = first.commit(
                loser,
                pauseOnce(() ->
                        second.execute(second.prepareCreate("u", DEFINITION, SaveMode.IGNORE, createRows(1, 3)))));
        first.catalog().cleanUp(loser.handle(), loser.files(), true);

        assertThat(result).isEqualTo(new CommitResult.Committed(0, List.of()));
        assertRows("u", 1, 3);
    }

    @Test
    void dropOfASchemaKeepsItsTablesAfterACreationBeforeItsCommit() {
        Write drop = Write.of(first.catalog().beginDropSchema(createKey(), "s", List.of("t")));
        second.execute(second.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));

        assertRejected(() -> first.execute(drop), StandardErrorCode.SCHEMA_NOT_EMPTY);
        assertRows("t", 0, 4);
    }

    /** Only a REST catalog drops the tables before it checks the schema for the last time. */
    @Test
    void dropOfASchemaKeepsOrNamesItsTablesAfterACreationDuringItsCommit() {
        Throwable failure = dropSchemaDuringACreation();

        if (server == null) {
            assertThat(failure).hasMessage("Cannot drop non-empty schema 's'");
            assertRows("t", 0, 4);
        } else {
            assertThat(failure).hasMessageEndingWith("has dropped 1 of its tables and views: s.t");
        }
    }

    @Test
    void dropOfASchemaDeletesTheFilesOfAnInsertDuringItsCommit() throws IOException {
        Write drop = Write.of(first.catalog().beginDropSchema(createKey(), "s", List.of("t")));

        first.commit(drop, pauseOnce(() -> second.execute(second.prepareInsert("t", createRows(4, 6)))));
        first.catalog().cleanUp(drop.handle(), List.of(), true);
        first.collectGarbage();

        assertThat(second.catalog().listSchemas()).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void dropOfASchemaKeepsATableThatTakesAPlannedNameDuringItsCommit() {
        Write drop = Write.of(first.catalog().beginDropSchema(createKey(), "s", List.of("t")));

        CommitResult result = first.commit(drop, pauseOnce(() -> {
            second.execute(second.prepareDrop("t"));
            second.execute(second.prepareCreate("t", DEFINITION, SaveMode.FAIL, createRows(4, 6)));
        }));
        first.catalog().cleanUp(drop.handle(), List.of(), false);

        assertThat(result).isInstanceOf(CommitResult.Rejected.class);
        assertRows("t", 4, 6);
    }

    @Test
    void dropOfASchemaKeepsATableThatLeavesItDuringItsCommit() throws IOException {
        second.createSchema("other");
        Write drop = Write.of(first.catalog().beginDropSchema(createKey(), "s", List.of("t")));
        Write rename = Write.of(second.catalog().beginRenameTable(createKey(), "s", "t", "other", "t"));

        var _ = catchThrowable(() -> first.commit(drop, pauseOnce(() -> second.execute(rename))));
        first.catalog().cleanUp(drop.handle(), List.of(), true);

        assertThat(second.catalog().listTables("other")).containsExactly("t");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void cleanUpDeletesTheFilesOfAnIgnoredCreation() throws IOException {
        Write loser = first.prepareCreate("u", DEFINITION, SaveMode.IGNORE, createRows(0, 1));
        second.execute(second.prepareCreate("u", DEFINITION, SaveMode.IGNORE, createRows(1, 3)));
        first.execute(loser);

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(6);
        assertRows("u", 1, 3);
    }

    /** The first attempt stops at its fence for good, as after a kill, and the next leader commits and cleans up. */
    @Test
    void cleanUpDeletesTheManifestListOfAKilledAttempt() {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        List<Path> manifestLists = new ArrayList<>();

        first.commit(insert, pauseOnce(() -> {
            second.execute(insert);
            try {
                manifestLists.addAll(Lakehouse.listFiles(warehouse, ".avro"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));

        assertThat(manifestLists)
                .filteredOn(path -> path.getFileName().toString().startsWith("snap-"))
                .hasSize(2);
        assertThat(manifestLists).as("a list and a manifest for each snapshot").hasSize(4);
        assertRows("t", 0, 5);
    }
}
