package dev.bobbin.formats.parquet.type;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each file's statistics exclude its last row, so a scan finds that row only if it ignores them. */
class StatisticsPolicyTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "parquet-cpp version 1.5.1-SNAPSHOT, DECIMAL(38), false",
        "parquet-cpp version 1.5.1-SNAPSHOT, VARCHAR, false",
        "parquet-cpp version 1.5.1-SNAPSHOT, BIGINT, true",
        "parquet-cpp-arrow version 10.0.1, VARCHAR, false",
        "parquet-cpp-arrow version 10.0.1, DECIMAL(38), true",
        "parquet-cpp-arrow version 11.0.0, VARCHAR, true",
        "Polars, DECIMAL(38), false",
        "Polars, UBIGINT, false",
        "Polars, VARCHAR, true",
        "Polars, BIGINT, true",
        "Polars, DOUBLE, false",
        "Polars, FLOAT, false",
        "parquet-mr version 1.8.1 (build 0), DOUBLE, false",
        "parquet-mr version 1.8.1 (build 0), BIGINT, true",
        "parquet-mr version 1.10.0 (build 0), DOUBLE, true",
        "parquet-cpp version 1.3.1, FLOAT, false",
        "DuckDB, VARCHAR, false",
        "DuckDB version v1.5.1 (build 0), VARCHAR, true",
        "unknown-writer 1.0, BIGINT, false",
        ", DOUBLE, false",
        "parquet-rs version 5.0.0 (build 0), VARCHAR, false",
        "parquet-rs version 57.0.0, VARCHAR, true",
        "Parquet.Net version 6.0.3 (build 0), BLOB, false",
        "Parquet.Net version 6.0.3 (build 0), BIGINT, true",
        "hyparquet, DECIMAL(6), false",
        "fastparquet-python version 2025.12.0 (build 0), BIGINT, false",
        "Arrow2 - Native Rust implementation of Arrow, BIGINT, false",
        "parquet-mr version 1.13.1 (build 0), DECIMAL(38), true"
    })
    void prunesByBoundsThatTheWriterComputesCorrectly(String writer, String type, boolean expectsPruning)
            throws IOException {
        writeFile(
                writer,
                "['1', '200']::%s[]".formatted(type),
                statistics -> statistics.setMax_value(statistics.getMin_value()));
        assertThat(isLastRowPruned()).isEqualTo(expectsPruning);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "parquet-cpp version 1.5.1-SNAPSHOT | [1, NULL] | 0 | false",
                "parquet-cpp-arrow version 5.0.0 | [1, NULL] | 0 | false",
                "parquet-cpp-arrow version 6.0.0 | [1, NULL] | 0 | true",
                "parquet-mr version 1.8.1 (build 0) | [1, NULL] | 0 | false",
                "parquet-mr version 1.10.0 (build 0) | [1, NULL] | 0 | true",
                "Polars | [NULL, 1] | 2 | false",
                " | [NULL, 1] | 2 | false"
            })
    void prunesByNullCountsOfTrustedWriters(String writer, String values, long nullCount, boolean expectsPruning)
            throws IOException {
        writeFile(writer, values, statistics -> statistics.setNull_count(nullCount));
        assertThat(isLastRowPruned()).isEqualTo(expectsPruning);
    }

    private void writeFile(String writer, String values, Consumer<Statistics> change) throws IOException {
        Path file = root.resolve("s/t/a.parquet");
        DuckDb.writeParquet(file, "SELECT unnest(%s) AS a".formatted(values), "");
        WriterCalendarTest.rewriteFooter(file, footer -> {
            footer.setCreated_by(writer).setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
            change.accept(footer.row_groups.getFirst().columns.getFirst().meta_data.statistics);
        });
    }

    private boolean isLastRowPruned() {
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        Type type = table.getColumns().getFirst().type();
        Value value = Scans.readRows(catalog, table).getLast().getFirst();
        Expression predicate = Value.isNull(value)
                ? TestPredicates.call(Operators.IS_NULL, new Expression.ColumnReference(0, type))
                : TestPredicates.compare(Operators.EQUAL, 0, type, value);
        return Scans.readRows(
                        catalog, table, new ScanRequest(table.getColumns(), List.of(0), List.of(), predicate, _ -> {}))
                .isEmpty();
    }
}
