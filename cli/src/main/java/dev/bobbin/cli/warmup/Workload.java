package dev.bobbin.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.parquet.write.FieldDefinition;
import dev.bobbin.formats.parquet.write.PageEncoder;
import dev.bobbin.formats.parquet.write.ParquetWriter;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.Catalogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** The synthetic Parquet tables in {@code directory}, and the queries of one round. */
record Workload(Path directory) {
    static final String CATALOG = "files";
    static final int FILE_COUNT = 4;
    private static final String TABLE = "items";
    private static final int CONSTANT_QUERY_COUNT = 100;
    private static final int SHORT_QUERY_REPEAT_COUNT = 3;
    private static final PlanningLimits LIMITS = new PlanningLimits(2, 2, 64 << 20, 64 << 20);

    /** The table is so small that the planner would otherwise broadcast it and use few partitions. */
    private static final Map<String, String> SHUFFLE_PROPERTIES = Map.of(
            SessionProperties.JOIN_DISTRIBUTION_TYPE.name(), "PARTITIONED",
            SessionProperties.HASH_PARTITION_COUNT.name(), "128");

    /** Gives each file of the small table its own task. */
    private static final Map<String, String> SMALL_TASK_PROPERTIES =
            Map.of(SessionProperties.MAX_TASK_INPUT_SIZE.name(), "64kB");

    /** Each size is a schema with one table. */
    enum TableSize {
        /** Exercises the code that runs once for each query or task. */
        SMALL(1),
        /** Exercises the operators. */
        LARGE(60);

        private final int thousandRowsPerFile;

        TableSize(int thousandRowsPerFile) {
            this.thousandRowsPerFile = thousandRowsPerFile;
        }

        String getSchemaName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Query(String sql, TableSize size, Map<String, String> properties) {}

    Map<String, String> getCatalogProperties() {
        String prefix = "catalog." + CATALOG;
        return Map.of(
                prefix + ".type",
                "files",
                prefix + ".location",
                directory.toAbsolutePath().toString());
    }

    static List<Query> listConstantQueries() {
        return Collections.nCopies(CONSTANT_QUERY_COUNT, new Query("SELECT 1", TableSize.SMALL, Map.of()));
    }

    static List<Query> listShortQueries() {
        return parseQueries(
                readResource("short.sql").repeat(SHORT_QUERY_REPEAT_COUNT), TableSize.SMALL, SMALL_TASK_PROPERTIES);
    }

    static List<Query> listLongQueries(TableSize size, int round) {
        return parseQueries(readResource("long.sql"), size, round % 3 == 1 ? Map.of() : SHUFFLE_PROPERTIES);
    }

    private static List<Query> parseQueries(String script, TableSize size, Map<String, String> properties) {
        return Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(script)
                .map(sql -> new Query(sql, size, properties))
                .toList();
    }

    /** Returns false, and writes nothing, if {@code shouldCancel} becomes true while the rows are computed. */
    boolean writeFile(TableSize size, int fileIndex, BooleanSupplier shouldCancel) {
        AtomicBoolean cancelled = new AtomicBoolean();
        try (LocalQueryRunner runner = new LocalQueryRunner(Catalogs.of(Map.of()), LIMITS, () -> {
            if (shouldCancel.getAsBoolean()) {
                cancelled.set(true);
                throw new CancellationException("The node has other work");
            }
        })) {
            String sql = readResource("table.sql").formatted(fileIndex, size.thousandRowsPerFile);
            writeRows(runner.execute(sql, Session.of("system", null, null, 0)), size, fileIndex);
            return true;
        } catch (RuntimeException e) {
            if (!cancelled.get()) {
                throw e;
            }
            return false;
        }
    }

    private void writeRows(LocalQueryRunner.Result result, TableSize size, int fileIndex) {
        List<FieldDefinition> fields = new ArrayList<>();
        List<Vector> vectors = new ArrayList<>();
        for (Column column : result.columns()) {
            int index = fields.size();
            fields.add(new FieldDefinition(column.name(), index + 1, false, column.type(), 0, List.of()));
            vectors.add(Vector.of(column.type(), Lists.transform(result.rows(), row -> row.get(index))));
        }
        int rowCount = result.rows().size();
        Path file = directory.resolve(size.getSchemaName(), TABLE, fileIndex + ".parquet");
        PageEncoder encoder = new PageEncoder(fileIndex == 0 ? "zstd" : "snappy", false);
        try (ParquetWriter writer =
                new ParquetWriter(fields, encoder, () -> new LocalStorage().createFile(file.toString()))) {
            writer.append(
                    new Batch(rowCount, vectors.toArray(Vector[]::new)),
                    Buffers.fillSequence(new int[rowCount], 0, rowCount),
                    rowCount);
            writer.finish(output -> {
                try (output) {
                    output.finish();
                }
            });
        }
    }

    private static String readResource(String name) {
        try {
            return Resources.toString(Resources.getResource(Workload.class, name), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
