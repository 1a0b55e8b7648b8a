package dev.bobbin.connectors.files;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.text.OrderCheck;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.formats.text.TextColumn;
import dev.bobbin.formats.text.TextFile;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ColumnPart;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.split.ListedSplit;
import dev.bobbin.spi.split.SplitSource;
import dev.bobbin.spi.statistics.TableSampler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A fixed list of CSV or JSON Lines files, whose scans apply the {@code orderChecks} of the {@code orderedParts}. */
record TextFileTable(
        List<Column> columns,
        boolean infersColumns,
        Map<String, TextColumn> sampledColumns,
        Map<String, Map<List<Integer>, String>> orderErrors,
        Map<String, List<OrderCheck>> orderChecks,
        Set<ColumnPart> orderedParts,
        TableDirectory directory,
        List<TextFormat.FileHead> files,
        UnreadableFiles unreadableFiles,
        TableSampler sampler)
        implements TableContents {
    /** A table has about this many splits, within the limits on their size. */
    private static final int TARGET_SPLIT_COUNT = 16;

    private static final long MIN_SPLIT_BYTES = 4 << 20;

    /** A split of a CSV file without quotes also scans the 34 MB before it; see {@code CsvBoundaries}. */
    private static final long MAX_SPLIT_BYTES = 128 << 20;

    @Override
    public boolean canRefuseValues(Column column) {
        return !isPathColumn(column);
    }

    @Override
    public boolean isPathColumn(Column column) {
        return files.stream().allMatch(head -> findPartitionValue(head, column).isPresent());
    }

    @Override
    public List<Column> getColumns() {
        return columns;
    }

    @Override
    public long getRowCount() {
        return files.stream().mapToLong(TextFormat.FileHead::estimatedRowCount).sum();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        return sampler.getSample(column).estimateStatistics(getRowCount());
    }

    @Override
    public Map<List<Integer>, String> getOrderErrors(Column column) {
        return orderErrors.getOrDefault(column.name(), Map.of());
    }

    @Override
    public List<List<Integer>> listUnverifiedOrders(Column column) {
        return Lists.transform(orderChecks.getOrDefault(column.name(), List.of()), OrderCheck::path);
    }

    @Override
    public TableContents verifyOrders(Set<ColumnPart> parts) {
        return new TextFileTable(
                columns,
                infersColumns,
                sampledColumns,
                orderErrors,
                orderChecks,
                parts,
                directory,
                files,
                unreadableFiles,
                sampler);
    }

    @Override
    public List<Column> getHiddenColumns() {
        return directory.getHiddenColumns();
    }

    @Override
    public Batch getSample(List<Column> sampledColumns) {
        return sampler.getRows(sampledColumns);
    }

    @Override
    public SplitSource openSplitSource(Session session, List<Column> scannedColumns, Expression filter) {
        PartitionPruner partitionPruner = new PartitionPruner(filter, session);

        unreadableFiles.requirePruned(directory, partitionPruner, scannedColumns);
        List<TextFormat.FileHead> heads = files.stream()
                .filter(head -> partitionPruner.mayMatch(index -> findPartitionValue(head, scannedColumns.get(index))))
                .toList();
        long totalBytes =
                heads.stream().mapToLong(head -> head.entry().sizeBytes()).sum();
        long splitBytes = Math.clamp(Math.ceilDiv(totalBytes, TARGET_SPLIT_COUNT), MIN_SPLIT_BYTES, MAX_SPLIT_BYTES);
        Set<String> scannedNames = scannedColumns.stream().map(Column::name).collect(Collectors.toSet());
        Map<String, TextColumn> scannedSampledColumns =
                new TreeMap<>(Maps.filterKeys(sampledColumns, scannedNames::contains));
        Map<String, List<OrderCheck>> scannedChecks = new TreeMap<>();
        for (String name : scannedNames) {
            orderChecks.getOrDefault(name, List.of()).stream()
                    .filter(check -> orderedParts.contains(new ColumnPart(name, check.path())))
                    .forEach(check -> scannedChecks
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(check));
        }
        boolean requiresKnownFields =
                infersColumns && columns.stream().allMatch(column -> scannedNames.contains(column.name()));
        return SplitSource.of(heads.stream().mapMulti((head, splits) -> {
            long sizeBytes = head.entry().sizeBytes();
            long count = TextFile.isCompressed(head.entry()) ? 1 : Math.max(1, Math.ceilDiv(sizeBytes, splitBytes));
            long rangeBytes = sizeBytes / count;
            List<String> pathColumns =
                    head.pathColumns().stream().filter(scannedNames::contains).toList();
            for (long index = 0; index < count; index++) {
                RowRange range = new RowRange(
                        index * rangeBytes, index == count - 1 ? RowRange.ALL.end() : (index + 1) * rangeBytes);
                TextFormat.TextSplit split = new TextFormat.TextSplit(
                        directory.toDataFile(head.entry()),
                        head.inspectedBytes(),
                        range,
                        pathColumns,
                        scannedSampledColumns,
                        scannedChecks,
                        requiresKnownFields);
                splits.accept(new ListedSplit(
                        new Split(rangeBytes, head.estimatedRowCount() / count, RecordCodec.encode(split)), 0));
            }
        }));
    }

    private Optional<Value> findPartitionValue(TextFormat.FileHead head, Column column) {
        return head.pathColumns().contains(column.name()) || getHiddenColumns().contains(column)
                ? Optional.of(directory.getPartition(head.entry()).getValue(column, head.entry()))
                : Optional.empty();
    }
}
