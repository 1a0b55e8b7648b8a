package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog keeps its address and its database's ID, but its content is replaced by that of a copy. */
@ParameterizedClass
@ValueSource(strings = {"iceberg-jdbc", "iceberg-rest"})
class DivergedCatalogTest extends CatalogFixture {
    private Path database;
    private byte[] copy;
    private List<Path> files;

    DivergedCatalogTest(String type) {
        super(type);
    }

    @BeforeEach
    void copyDatabase() throws IOException {
        files = Lakehouse.listFiles(warehouse, ".parquet");
        assertThat(files).hasSize(4);
        first.execute(first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        database = root.resolve("catalog.db");
        copy = Files.readAllBytes(database);
    }

    /** The copy's own commits can reach the sequence number of the original's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aCopyThatLacksACommitToAnotherTableDeletesNothing(int laterCommitCount) throws IOException {
        first.execute(first.prepareInsert("u", createRows(1, 2)));
        Files.write(database, copy);
        for (int index = 0; index < laterCommitCount; index++) {
            second.execute(second.prepareInsert("u", createRows(2, 3)));
        }

        second.execute(second.prepareDrop("t"));

        assertThat(files).allMatch(Files::exists);
        assertThat(second.listGarbage()).singleElement().asString().contains("lacks a commit");
        assertRejected(() -> second.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
    }

    @Test
    void theDeletionOfTheReceiptsAcceptsARestore() throws IOException {
        first.execute(first.prepareInsert("u", createRows(1, 2)));
        Files.write(database, copy);
        second.execute(second.prepareDrop("t"));

        IcebergConnector.removeReceipts(Lakehouse.toConfiguration(properties), "lake");
        second.purgeGarbage("t");

        assertThat(files).noneMatch(Files::exists);
    }

    /** The collector removes the receipts of a name without a table. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyThatDropsOrRenamesTheTableWithTheMissingCommitDeletesNothing(boolean drops) throws IOException {
        first.execute(first.prepareInsert("u", createRows(1, 2)));
        Files.write(database, copy);

        second.execute(drops ? second.prepareDrop("u") : second.prepareRename("u", "v"));
        second.execute(second.prepareDrop("t"));

        assertThat(files).allMatch(Files::exists);
    }

    @Test
    void keepsOneReceipt() throws IOException {
        first.execute(first.prepareInsert("u", createRows(1, 2)));
        second.execute(second.prepareInsert("u", createRows(2, 3)));
        second.execute(second.prepareDrop("t"));

        assertThat(new LocalStorage().listAllFiles(warehouse + "/.bobbin-garbage/.receipts"))
                .hasSize(1);
    }
}
