package dev.bobbin.connectors.iceberg.catalog;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.junit.jupiter.api.Test;

/** A file that is added under the path and with the size of an earlier one is not read through the earlier one's cached contents. */
class ReimportedFileTest extends SharedTableFixture {
    @Test
    void prunesByTheFooterOfTheNewDataFile() throws IOException {
        DataFile data = append(ROWS.formatted(1, 4), FIELD_IDS, "");
        assertThat(readIds(getTable())).containsExactly(1L, 2L, 3L);

        table.newDelete().deleteFile(data).commit();
        replaceFile(Path.of(data.location().substring("file:".length())), writeFile(ROWS.formatted(7, 10), FIELD_IDS));
        table.newAppend().appendFile(data).commit();

        Table loaded = getTable();
        Expression filter = TestPredicates.compare(Operators.EQUAL, 0, SimpleType.INTEGER, Value.of(8));
        assertThat(Scans.readRows(
                        catalog, loaded, new ScanRequest(loaded.getColumns(), List.of(0), List.of(), filter, _ -> {})))
                .contains(List.of(Value.of(8)));
    }

    @Test
    void appliesTheKeysOfTheNewDeleteFile() throws IOException {
        append(ROWS.formatted(1, 4), FIELD_IDS, "");
        Path keys = writeFile("SELECT 1 AS id", "{id: 1}");
        DeleteFile deletes =
                describeDeletes(keys).ofEqualityDeletes(1).withRecordCount(1).build();
        table.newRowDelta().addDeletes(deletes).commit();
        assertThat(readIds(getTable())).containsExactly(2L, 3L);

        table.newRowDelta().removeDeletes(deletes).commit();
        replaceFile(keys, writeFile("SELECT 2 AS id", "{id: 1}"));
        table.newRowDelta().addDeletes(deletes).commit();
        assertThat(readIds(getTable())).containsExactly(1L, 3L);
    }

    @Test
    void readsADataFileAndADeleteFileThatWereOverwrittenInPlace() throws IOException {
        DataFile data = append(ROWS.formatted(1, 4), FIELD_IDS, "");
        Path keys = writeFile("SELECT 1 AS id", "{id: 1}");
        table.newRowDelta()
                .addDeletes(describeDeletes(keys)
                        .ofEqualityDeletes(1)
                        .withRecordCount(1)
                        .build())
                .commit();
        assertThat(readIds(getTable())).containsExactly(2L, 3L);

        replaceFile(Path.of(data.location().substring("file:".length())), writeFile(ROWS.formatted(7, 10), FIELD_IDS));
        replaceFile(keys, writeFile("SELECT 9 AS id", "{id: 1}"));

        Table loaded = getTable();
        Expression filter = TestPredicates.compare(Operators.EQUAL, 0, SimpleType.INTEGER, Value.of(8));
        assertThat(Scans.readRows(
                        catalog, loaded, new ScanRequest(loaded.getColumns(), List.of(0), List.of(), filter, _ -> {})))
                .containsExactly(List.of(Value.of(7)), List.of(Value.of(8)));
    }

    private static void replaceFile(Path file, Path replacement) throws IOException {
        assertThat(replacement).hasSize(Files.size(file));
        Files.move(replacement, file, REPLACE_EXISTING);
    }
}
