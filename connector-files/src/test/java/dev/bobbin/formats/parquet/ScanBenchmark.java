package dev.bobbin.formats.parquet;

import com.google.common.io.MoreFiles;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** The time to read one value of a column, from the page cache into a vector. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 500, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 4, time = 300, timeUnit = TimeUnit.MILLISECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-XX:+UseParallelGC", "--enable-native-access=ALL-UNNAMED"})
public class ScanBenchmark {
    private static final int ROW_COUNT = 4 * 491_520;

    public enum ColumnKind {
        RANDOM_KEY("(hash(i) % 2000000)::BIGINT"),
        SORTED_KEY("sum((hash(i) % 4 = 0)::INTEGER) OVER (ORDER BY i)::BIGINT"),
        DICTIONARY_DATE("DATE '1992-01-01' + (hash(i) % 2500)::INTEGER"),
        NULLABLE_DICTIONARY("CASE WHEN hash(i, 1) % 5 > 0 THEN (hash(i) % 700)::INTEGER END"),
        DICTIONARY_TEXT("'mode ' || hash(i) % 7"),
        UNIQUE_TEXT("'BB' || md5(i::VARCHAR)[:12]");

        private final String expression;

        ColumnKind(String expression) {
            this.expression = expression;
        }
    }

    @Param
    public ColumnKind column;

    @Param({"snappy", "zstd", "uncompressed"})
    public String codec;

    private Path root;
    private Catalog catalog;
    private Table table;

    @Setup
    public void writeTable() throws IOException {
        root = Files.createTempDirectory("scan-benchmark");
        DuckDb.writeParquet(
                root.resolve("s/t/data.parquet"),
                "SELECT %s AS c FROM range(%d) r(i)".formatted(column.expression, ROW_COUNT),
                "ROW_GROUP_SIZE 491520, DICTIONARY_SIZE_LIMIT 50000, COMPRESSION " + codec);
        catalog = Scans.createFilesCatalog(root);
        table = Scans.getTable(catalog, "s", "t");
    }

    @TearDown
    public void deleteTable() throws IOException {
        MoreFiles.deleteRecursively(root);
    }

    @Benchmark
    @OperationsPerInvocation(ROW_COUNT)
    public void readColumn(Blackhole consumer) {
        ScanRequest request = ScanRequest.ofColumns(table.getColumns());
        for (Split split : table.listSplits(request.columns(), Expression.TRUE)) {
            try (BatchSource scan = catalog.openSplit(table.getHandle(), split, request)) {
                for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
                    consumer.consume(batch);
                }
            }
        }
    }
}
