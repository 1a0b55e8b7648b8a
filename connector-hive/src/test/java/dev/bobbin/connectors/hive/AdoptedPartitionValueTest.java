package dev.bobbin.connectors.hive;

import static dev.bobbin.connectors.hive.FakeMetastore.PARQUET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.ColumnarTable;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.TableContents;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the partition values that {@code migrate} and {@code add_files_from_table} get from a table with the default precision. */
class AdoptedPartitionValueTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "1970-01-01 00:00:00.123456, 123456",
        "1969-12-31 23:59:59.999999000, -1",
        "1970-01-01 00:00:01, 1000000"
    })
    void keepsTheMicrosecondsOfATimestamp(String text, long expectedMicros) throws IOException {
        assertThat(getAdoptedValue(text)).isEqualTo(Value.of(expectedMicros));
    }

    @Test
    void keepsANullTimestamp() throws IOException {
        assertThat(getAdoptedValue("__HIVE_DEFAULT_PARTITION__")).isEqualTo(Value.NULL);
    }

    @Test
    void refusesNanoseconds() {
        assertThatThrownBy(() -> getAdoptedValue("1970-01-01 00:00:00.123456789"))
                .hasMessageContaining("more than 6 fraction digits");
    }

    @Test
    void selectsPartitionsByTheirMicroseconds() throws IOException {
        FakeMetastore metastore = new FakeMetastore(root, PARQUET, "id int");
        metastore.keyType = "timestamp";
        for (String fraction : List.of("1226", "123", "1234")) {
            DuckDb.writeParquet(
                    metastore
                            .addPartition("1970-01-01 00:00:00." + fraction, PARQUET, "id int", Map.of())
                            .resolve("a"),
                    "SELECT 1 AS id",
                    "");
        }
        StoredTable table = (StoredTable) Scans.getTable(metastore.createCatalog(), "s", "t");
        TableContents unrounded =
                ((ColumnarTable) table.contents()).findUnroundedTable().orElseThrow();
        Column key = unrounded.getColumns().getLast();
        Expression condition = new Expression.Call(
                Operators.EQUAL,
                List.of(
                        new Expression.ColumnReference(0, key.type()),
                        new Expression.Literal(key.type(), Value.of(123_000))),
                SimpleType.BOOLEAN);

        TableContents selected = unrounded
                .applyFilter(Scans.SESSION, new Pushdown.Selection(List.of(key), condition))
                .orElseThrow()
                .table();

        assertThat(((ColumnarTable) selected).listColumnarFiles().files()).hasSize(1);
    }

    private Value getAdoptedValue(String text) throws IOException {
        FakeMetastore metastore = new FakeMetastore(root, PARQUET, "id int");
        metastore.keyType = "timestamp";
        DuckDb.writeParquet(
                metastore.addPartition(text, PARQUET, "id int", Map.of()).resolve("a"), "SELECT 1 AS id", "");
        StoredTable table = (StoredTable) Scans.getTable(metastore.createCatalog(), "s", "t");
        ColumnarTable.FileListing listing = ((ColumnarTable) table.contents()).listColumnarFiles();
        ColumnarTable.ListedFile file = listing.files().getFirst();
        return file.binder()
                .apply(FooterCache.readFooter(new LocalStorage(), file.entry()))
                .bindColumns(listing.partitionColumns())
                .getFirst()
                .findConstant()
                .orElseThrow();
    }
}
