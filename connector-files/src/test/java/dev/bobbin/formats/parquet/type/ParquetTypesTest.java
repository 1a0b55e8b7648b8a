package dev.bobbin.formats.parquet.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The type of a column whose files store it differently. The expected values are those of a file that has the expected type. */
class ParquetTypesTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            NULL::DOUBLE               | 7::BIGINT          | NULL
            NULL::INTEGER              | 'text'             | NULL
            NULL::DOUBLE               | 'text'             | NULL
            NULL::ENUM('a', 'b')       | 7                  | NULL
            NULL::DOUBLE               | [DATE '2024-01-01'] | NULL
            NULL::DOUBLE[]             | 'text'             | NULL
            NULL::STRUCT(a INTEGER)    | MAP {'k': 1}       | NULL
            NULL::DOUBLE               | []::BIGINT[]       | NULL
            NULL::DOUBLE               | {a: NULL::BIGINT}  | NULL
            []::DOUBLE[]               | [7]                | []
            [NULL::DOUBLE]             | [{a: 'text'}]      | [NULL]
            {a: 1, b: NULL::DOUBLE}    | {a: 2, b: 'text'}  | {a: 1, b: NULL}
            MAP {'k': NULL::DOUBLE}    | MAP {'k': 7}       | MAP {'k': NULL}
            """)
    void ignoresTheTypeOfAPartWithoutValues(String empty, String value, String expected) throws IOException {
        writeFile("t/a", "SELECT %s AS c".formatted(empty));
        writeFile("t/b", "SELECT %s AS c".formatted(value));
        writeFile("t/c", "SELECT 0.5::DOUBLE AS c WHERE false");
        writeFile("expected/a", "SELECT unnest([%s, %s]) AS c".formatted(expected, value));
        assertTableIsExpected();
    }

    @Test
    void readsTheLevelsOfAFileWithoutStatistics() throws IOException {
        String query =
                "SELECT NULL::%s AS c, NULL::%s AS items, if(i = 4999, 0.5::DOUBLE, NULL) AS sparse FROM range(5000) r(i)";
        writeFile("t/a", query.formatted("DOUBLE", "DOUBLE[]"));
        WriterCalendarTest.rewriteFooter(
                root.resolve("s/t/a.parquet"),
                footer -> footer.row_groups.forEach(
                        group -> group.columns.forEach(column -> column.meta_data.unsetStatistics())));
        writeFile("t/b", "SELECT 7 AS c, 'text' AS items, 1 AS sparse");
        writeFile("expected/a", query.formatted("INTEGER", "VARCHAR"));
        writeFile("expected/b", "SELECT 7 AS c, 'text' AS items, 1::DOUBLE AS sparse");
        assertTableIsExpected();
    }

    @Test
    void columnWithoutAnyValueHasItsStoredTypeOrThatOfThePartitionKey() throws IOException {
        writeFile("t/k=1/a", "SELECT NULL::DATE AS c, 0.5::DOUBLE AS k WHERE false");
        writeFile("t/k=2/a", "SELECT NULL::DOUBLE AS c");
        writeFile("expected/k=2/a", "SELECT NULL::DATE AS c");
        assertTableIsExpected();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            timestamp(6)   | DATE '1960-03-01'              | TIMESTAMP '1960-03-01'    | DATE '5000000-01-01'
            timestamp(9)   | DATE '2024-03-01'              | TIMESTAMP_NS '2024-03-01' | TIME '01:00:00'
            date           | TIMESTAMP '2024-03-01'         | DATE '2024-03-01'         | TIMESTAMP '2024-03-01 00:00:01'
            timestamp(6)   | TIMESTAMP_NS '2024-03-01'      | TIMESTAMP '2024-03-01'    | TIMESTAMP_NS '2024-03-01 00:00:00.000000001'
            integer        | 7::BIGINT                      | 7                         | 3000000000
            integer        | 7::DOUBLE                      | 7                         | 7.5::DOUBLE
            bigint         | 7.00                           | 7::BIGINT                 | 7.01
            real           | 'NaN'::DOUBLE                  | 'NaN'::REAL               | 0.1::DOUBLE
            double         | 0.1                            | 0.1::DOUBLE               | 0.12345678901234567890123
            decimal(4, 2)  | 0.1::DOUBLE                    | 0.1::DECIMAL(4, 2)        | 0.125::DOUBLE
            decimal(4, 2)  | 1.5::DECIMAL(30, 10)           | 1.5::DECIMAL(4, 2)        | 100.0
            varchar        | 7                              | '7'                       | 7::DOUBLE
            bigint         | '7'                            | 7::BIGINT                 | '007'
            varbinary      | 'text'                         | 'text'::BLOB              | 7
            boolean        | 1                              | true                      | 2
            array(integer) | [7::BIGINT]                    | [7]                       | {a: 7}
            """)
    void declaredTypeAcceptsOnlyLosslessValues(String type, String stored, String expected, String lossy)
            throws IOException {
        String query = "SELECT if(i %% 3 = 0, NULL, %s) AS c FROM range(5000) r(i)";
        writeFile("t/a", query.formatted(stored));
        writeFile("expected/a", query.formatted(expected));
        declareType(type);
        assertTableIsExpected();

        writeFile("t/lossy", "SELECT %s AS c".formatted(lossy));
        assertThatThrownBy(() -> readRows("t"))
                .hasMessageContaining("lossy.parquet")
                .matches(failure -> Failure.from(failure).hasCode(ConnectorErrorCode.FILE_SCHEMA_MISMATCH));
    }

    /** The file is the Polars column {@code Series([None, '7'], dtype=Enum(['7', 'unused']))}, with one row in each row group. */
    @Test
    void ignoresUnusedDictionaryEntries() throws IOException {
        Files.write(
                Files.createDirectories(root.resolve("s/t")).resolve("a.parquet"),
                Resources.toByteArray(Resources.getResource("unused-category.parquet")));
        writeFile("expected/a", "SELECT unnest([NULL, 7]) AS c");
        declareType("integer");
        assertTableIsExpected();
    }

    @Test
    void doesNotPruneByBoundsInAnotherOrder() throws IOException {
        writeFile("t/a", "SELECT unnest([1, 9, 10]) AS c");
        declareType("varchar");
        Table table = Scans.getTable(Scans.createFilesCatalog(root), "s", "t");
        assertThat(table.listSplits(
                        table.getColumns(),
                        TestPredicates.compare(Operators.EQUAL, 0, VarcharType.VARCHAR, Value.of("9"))))
                .hasSize(1);
    }

    private void assertTableIsExpected() {
        Catalog catalog = Scans.createFilesCatalog(root);
        assertThat(Scans.getTable(catalog, "s", "t").getColumns())
                .isEqualTo(Scans.getTable(catalog, "s", "expected").getColumns());
        assertThat(readRows("t")).isNotEmpty().isEqualTo(readRows("expected"));
    }

    private List<List<Value>> readRows(String tableName) {
        Catalog catalog = Scans.createFilesCatalog(root);
        return Scans.readRows(catalog, Scans.getTable(catalog, "s", tableName));
    }

    private void writeFile(String name, String query) throws IOException {
        DuckDb.writeParquet(root.resolve("s/" + name + ".parquet"), query, "");
    }

    private void declareType(String type) throws IOException {
        Files.writeString(root.resolve("s/t/_schema.json"), "{\"columns\": {\"c\": \"%s\"}}".formatted(type));
    }
}
