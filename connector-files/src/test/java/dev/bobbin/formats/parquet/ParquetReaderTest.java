package dev.bobbin.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanFilter;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetReaderTest {
    private static final List<String> EXPRESSIONS = List.of(
            "h % 2 = 0",
            "(h % 200 - 100)::TINYINT",
            "(h % 200)::UTINYINT",
            "(h % 4000000000)::UINTEGER",
            "hash(i)",
            "(h % 1500 - 700)::INTEGER",
            "(h % 2000000000)::INTEGER",
            "-h",
            "i // 3000",
            "(h % 1000 / 8)::REAL",
            "CASE WHEN i % 100 = 0 THEN 'NaN'::DOUBLE ELSE h / 7 END",
            "((h % 100000) / 100 - 500)::DECIMAL(9, 2)",
            "(h % 50)::DECIMAL(15, 2)",
            "(h::HUGEINT * (i - 5000))::DECIMAL(38, 4)",
            "DATE '1960-01-01' + (h % 30000)::INTEGER",
            "make_timestamp(h % 4000000000000000 - 2000000000000000)",
            "make_timestamp(h % 4000000000000 * 1000)::TIMESTAMP_MS",
            "make_timestamp_ns(h % 4000000000000000 - 2000000000000000)",
            "make_timestamptz(h % 4000000000000000)",
            "make_time(i % 24, i % 60, 1.5)",
            "'mode ' || h % 7",
            "repeat('é', i % 5) || h",
            "md5(i::VARCHAR)::UUID",
            "unhex(md5(i::VARCHAR))",
            "[x FOR x IN range(i % 4)]",
            "{'a': nullif(i % 3, 0), 'B': [['x' || i, NULL], [], NULL]}",
            "MAP {'k' || i % 5: [{'v': nullif(i % 2, 0)}], 'other': NULL}");

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "snappy, V1, 0",
        "snappy, V1, 3",
        "zstd, V2, 5",
        "gzip, V2, 0",
        "lz4_raw, V1, 1",
        "brotli, V1, 4000",
        "uncompressed, V1, 2"
    })
    void readsEveryTypeLikeDuckDb(String codec, String version, int nullPeriod) throws Exception {
        String columns = IntStream.range(0, EXPRESSIONS.size())
                .mapToObj(index -> "CASE WHEN %d = 0 OR hash(i, %d) %% %d <> 0 THEN %s END AS c%d"
                        .formatted(nullPeriod, index, Math.max(1, nullPeriod), EXPRESSIONS.get(index), index))
                .collect(Collectors.joining(", "));
        Path file = root.resolve("s/t/data.parquet");
        DuckDb.writeParquet(
                file,
                "SELECT " + columns + " FROM (SELECT i, (hash(i) >> 2)::BIGINT AS h FROM range(9000) r(i))",
                "COMPRESSION %s, PARQUET_VERSION %s, ROW_GROUP_SIZE 8192".formatted(codec, version));
        ParquetFiles.assertReadsLikeDuckDb(root, file);
    }

    @Test
    void readsPagesThatAreLargerThanTheDecompressionWindow() throws Exception {
        Path file = root.resolve("s/t/data.parquet");
        DuckDb.writeParquet(
                file,
                "SELECT nullif(hash(i) % 3000000, 7)::BIGINT AS a, CASE WHEN i % 9 > 0 THEN repeat('ab' || i, if(i % 20000 = 1, 90000, i % 7)) END AS b FROM range(70000) r(i)",
                "");
        ParquetFiles.assertReadsLikeDuckDb(root, file);
    }

    /** A {@code period} of 0 means no filter. Otherwise the filter also drops every batch before the long rows. */
    @ParameterizedTest
    @CsvSource({"0, 0", "50000, 0", "0, 1", "50000, 1", "50000, 3", "50000, 700"})
    void boundsABatchOfArraysThatAreFarLongerThanTheAverage(int firstLongRow, int period) throws IOException {
        DuckDb.writeParquet(
                root.resolve("s/t/data.parquet"),
                "SELECT i, range(i, i + if(i - %d BETWEEN 0 AND 999, 2000, 0)) AS items, -i AS negative FROM range(100000) r(i)"
                        .formatted(firstLongRow),
                "");
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        LongPredicate isSelected = row -> period == 0 || (row >= firstLongRow && row % period == 0);
        List<ScanFilter> filters = period == 0
                ? List.of()
                : List.of(Scans.createFilter(0, value -> isSelected.test(((Value.LongValue) value).value())));
        ScanRequest request =
                new ScanRequest(table.getColumns(), List.of(0, 1, 2, 2), filters, Expression.TRUE, _ -> {});
        PrimitiveIterator.OfLong expectedRows =
                LongStream.range(0, 100_000).filter(isSelected).iterator();
        Split split = table.listSplits(table.getColumns(), Expression.TRUE).getFirst();
        try (BatchSource scan = catalog.openSplit(table.getHandle(), split, request)) {
            for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
                assertThat(batch.getLogicalSizeBytes()).isLessThan(4 << 20);
                for (List<Value> actual : Scans.toRows(batch)) {
                    long row = expectedRows.nextLong();
                    int length = row >= firstLongRow && row < firstLongRow + 1000 ? 2000 : 0;
                    Value items = new Value.ArrayValue(LongStream.range(row, row + length)
                            .<Value>mapToObj(Value::of)
                            .toList());
                    assertThat(actual).isEqualTo(List.of(Value.of(row), items, Value.of(-row), Value.of(-row)));
                }
            }
        }
        assertThat(expectedRows.hasNext()).isFalse();
    }

    @Test
    void readsSkewedMapsAndRowsLikeDuckDb() throws Exception {
        Path file = root.resolve("s/t/data.parquet");
        DuckDb.writeParquet(file, """
                SELECT map(items, list_transform(items, lambda item: 'v' || item)) AS entries, {'id': i, 'lists': [items, NULL]} AS record, 't' || i AS text
                FROM (SELECT i, if(i % 11 = 0, NULL, range(if(i // 100 % 45 = 4, 3200, i % 3))) AS items FROM range(9000) r(i))""", "");
        ParquetFiles.assertReadsLikeDuckDb(root, file);
    }

    @Test
    void reportsEveryDamagedByteAsAnErrorThatNamesTheFile() throws IOException {
        Path file = root.resolve("s/t/data.parquet");
        DuckDb.writeParquet(file, "SELECT i, nullif(i % 3, 0) AS a, 'x' || i AS b, [i] AS c FROM range(60) r(i)", "");
        byte[] original = Files.readAllBytes(file);
        int failureCount = 0;
        for (int position = 0; position < original.length; position++) {
            byte[] damaged = original.clone();
            damaged[position] ^= (byte) (1 << (position % Byte.SIZE));
            Files.write(file, damaged);
            try {
                Catalog catalog = Scans.createFilesCatalog(root);
                Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"));
            } catch (BobbinException e) {
                assertThat(e).hasMessageContaining(file.toString());
                assertThat(e.getFailure().retryable()).isFalse();
                failureCount++;
            }
        }
        assertThat(failureCount).isGreaterThan(original.length / 10);
    }
}
