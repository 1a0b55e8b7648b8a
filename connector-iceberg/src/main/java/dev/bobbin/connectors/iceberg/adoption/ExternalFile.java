package dev.bobbin.connectors.iceberg.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.scan.RowGroupMetrics;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.spi.io.ParallelLoader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.MetricsUtil;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * A data file that a table refers to without having written it. The log holds it without metrics, so each commit attempt reads its footer.
 *
 * @param partition one value for each field of the partition spec
 * @param copiedRowCount 0 unless other engines would misread the file, so that the import's tasks copy its rows and the table does not refer to it
 */
public record ExternalFile(FileEntry entry, List<Value> partition, long copiedRowCount) {
    @JsonIgnore
    public boolean isCopied() {
        return copiedRowCount > 0;
    }

    /** Reads the footers of {@code files} in parallel, and passes the schema of each to {@code schemaSink} on any thread. */
    public static List<DataFile> describeFiles(
            FileStorage storage,
            List<ExternalFile> files,
            TableMetadata table,
            Consumer<ParquetField.Struct> schemaSink) {
        MetricsConfig config = MetricsConfig.from(table.properties(), table.schema(), table.sortOrder());
        return files.isEmpty()
                ? List.of()
                : ParallelLoader.loadCancellably(
                        files,
                        ColumnarFile.getFooterConcurrency(files.getFirst().entry.location()),
                        file -> {
                            ParquetFooter footer = FooterCache.readFooter(storage, file.entry);
                            schemaSink.accept(footer.schema());
                            return file.toDataFile(footer, table, config);
                        });
    }

    private DataFile toDataFile(ParquetFooter footer, TableMetadata table, MetricsConfig config) {
        return DataFiles.builder(table.spec())
                .withPath(entry.location())
                .withFormat(footer.rowGroups().getFirst().formatName())
                .withFileSizeInBytes(entry.sizeBytes())
                .withPartition(IcebergTypes.toPartitionData(table.spec(), partition))
                .withMetrics(createMetrics(footer, table.schema(), config))
                .withSplitOffsets(footer.rowGroups().stream()
                        .map(ParquetFooter.RowGroup::getOffset)
                        .sorted()
                        .toList())
                .build();
    }

    private static Metrics createMetrics(ParquetFooter footer, Schema schema, MetricsConfig config) {
        Map<Types.NestedField, ColumnBinding> bindings = new HashMap<>();
        for (Types.NestedField field : schema.columns()) {
            Column column = IcebergTypes.toColumn(field);
            if (!(MetricsUtil.metricsMode(schema, config, field.fieldId()) instanceof MetricsModes.None)) {
                footer.schema()
                        .findField(column.name())
                        .ifPresent(stored -> bindings.put(field, new ColumnBinding.Stored(column, stored)));
            }
        }
        Metrics exact = RowGroupMetrics.createMetrics(footer.rowGroups(), bindings);
        return new Metrics(
                exact.recordCount(),
                null,
                exact.valueCounts(),
                exact.nullValueCounts(),
                null,
                truncateBounds(exact.lowerBounds(), schema, config, UnicodeUtil::truncateStringMin),
                truncateBounds(exact.upperBounds(), schema, config, UnicodeUtil::truncateStringMax));
    }

    private static Map<Integer, ByteBuffer> truncateBounds(
            Map<Integer, ByteBuffer> bounds,
            Schema schema,
            MetricsConfig config,
            BiFunction<String, Integer, @Nullable String> truncator) {
        Map<Integer, ByteBuffer> truncated = new HashMap<>();
        bounds.forEach((id, bound) -> {
            switch (MetricsUtil.metricsMode(schema, config, id)) {
                case MetricsModes.Counts _ -> {}
                case MetricsModes.Truncate mode
                when schema.findType(id) instanceof Types.StringType ->
                    Optional.ofNullable(truncator.apply(UTF_8.decode(bound).toString(), mode.length()))
                            .ifPresent(text -> truncated.put(id, ByteBuffer.wrap(text.getBytes(UTF_8))));
                default -> truncated.put(id, bound);
            }
        });
        return truncated;
    }
}
