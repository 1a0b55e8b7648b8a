package dev.bobbin.formats.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.FieldColumns;
import dev.bobbin.spi.ScanFilter;
import dev.bobbin.spi.ScanProgressListener;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.io.PrefetchQueue;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.EmptySource;
import dev.bobbin.spi.scan.FilteringScan;
import dev.bobbin.spi.scan.Predicates;
import dev.bobbin.spi.scan.RangePruner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one row group. A page is not decoded until one of its rows is needed. Page headers bound a batch's bytes. */
public final class RowGroupSource implements ColumnSource {
    private final InputFile file;
    private final ParquetFooter.RowGroup rowGroup;
    private final List<ColumnBinding> bindings;
    private final Map<Integer, Column> extractedFields;
    private final RowGroupLayout layout;
    private final @Nullable ColumnReader[] readers;
    private final @Nullable FlatVector[] constants;
    private final long[] readerPositions;
    private final int[] variableWidthColumns;
    private final IntPredicate isReadAfterFilters;
    private final IntPredicate isFlagged;
    private final ScanProgressListener progressListener;
    private final PrefetchQueue.SplitFetches fetches = PrefetchQueue.getCurrentSplit();

    /** Whether few rows are expected to pass, so that not even the page headers of the other columns are read before one does. */
    private final boolean isKeyLookup;

    private boolean hasMatch;

    /** The batch of the last {@link #advance}, of which {@link #selectRange} makes a part the current one. */
    private long fullBatchStart;

    private int fullBatchSize;
    private long batchStart;
    private int batchSize;

    /** Takes ownership of {@code file}, and closes it with this source. */
    public RowGroupSource(InputFile file, ParquetFooter.RowGroup rowGroup, List<ColumnBinding> bindings) {
        this(
                file,
                rowGroup,
                new FieldSelection(bindings, Map.of(), Expression.TRUE),
                _ -> false,
                _ -> false,
                false,
                _ -> {});
    }

    private RowGroupSource(
            InputFile file,
            ParquetFooter.RowGroup rowGroup,
            FieldSelection selection,
            IntPredicate isReadAfterFilters,
            IntPredicate isFlagged,
            boolean isKeyLookup,
            ScanProgressListener progressListener) {
        this.progressListener = progressListener;
        this.isKeyLookup = isKeyLookup;
        this.isFlagged = isFlagged;
        this.isReadAfterFilters = isReadAfterFilters;
        this.file = file;
        this.rowGroup = rowGroup;
        bindings = selection.bindings();
        extractedFields = selection.extractedFields();
        readers = new ColumnReader[bindings.size()];
        constants = new FlatVector[bindings.size()];
        readerPositions = new long[bindings.size()];
        variableWidthColumns = IntStream.range(0, bindings.size())
                .filter(column -> switch (bindings.get(column).column().type().getRepresentation()) {
                    case BYTES, ARRAY, MAP, ROW -> true;
                    default -> false;
                })
                .toArray();
        IntPredicate isDeferred = fetches.expectsMatch(!isKeyLookup) ? _ -> false : isReadAfterFilters;
        try {
            layout = rowGroup.layoutOpener().openLayout(file, rowGroup, bindings, selection.pruningPredicate());
            Set<InputFile.Range> ranges = collectByteRanges(isDeferred.negate());
            file.prefetch(List.copyOf(ranges), List.copyOf(Sets.difference(collectByteRanges(isDeferred), ranges)));
        } catch (RuntimeException e) {
            file.close();
            throw describeFailure("rows from " + rowGroup.firstRow(), e);
        }
    }

    private Set<InputFile.Range> collectByteRanges(IntPredicate includesColumn) {
        Set<InputFile.Range> ranges = new TreeSet<>(Comparator.comparingLong(InputFile.Range::offset));
        for (int column = 0; column < bindings.size(); column++) {
            if (includesColumn.test(column) && bindings.get(column) instanceof ColumnBinding.Stored stored) {
                ranges.addAll(layout.listByteRanges(stored));
            }
        }
        return ranges;
    }

    /** Scans a row group, and does not open the file if the group's statistics rule out a match. */
    public static BatchSource openScan(
            FileStorage storage,
            FileEntry file,
            ParquetFooter.RowGroup rowGroup,
            List<ColumnBinding> bindings,
            ScanRequest request) {
        return openScan(() -> storage.openFile(file), rowGroup, bindings, request);
    }

    public static BatchSource openScan(
            Supplier<InputFile> fileOpener,
            ParquetFooter.RowGroup rowGroup,
            List<ColumnBinding> rowBindings,
            ScanRequest request) {
        FieldSelection selection = FieldSelection.of(rowGroup, rowBindings, request);
        List<ColumnBinding> bindings = selection.bindings();
        if (!RangePruner.compile(selection.pruningPredicate())
                .mayMatch(column -> bindings.get(column).getRange(rowGroup))) {
            return new EmptySource();
        }
        BitSet filterColumns = new BitSet();
        request.filters().forEach(filter -> filter.columns().forEach(filterColumns::set));
        IntPredicate isReadAfterFilters = column -> !request.filters().isEmpty() && !filterColumns.get(column);
        boolean isKeyLookup = filterColumns.stream()
                .anyMatch(column -> hasManyDistinctValues(rowGroup, bindings.get(column))
                        && Predicates.findAllowedValues(selection.pruningPredicate(), column)
                                .isPresent());
        RowGroupSource source = new RowGroupSource(
                fileOpener.get(),
                rowGroup,
                selection,
                isReadAfterFilters,
                request::isDeferred,
                isKeyLookup,
                request.progressListener());
        return new FilteringScan(source, source.layout.hasExcludedRows() ? source.addIndexFilter(request) : request);
    }

    /** Drops the excluded batches before a column is read. The leading filters without columns still see them, since they count rows. */
    private ScanRequest addIndexFilter(ScanRequest request) {
        List<ScanFilter> filters = new ArrayList<>(request.filters());
        filters.add(
                (int) filters.stream()
                        .takeWhile(filter -> filter.columns().isEmpty())
                        .count(),
                new ScanFilter(List.of(), (batch, selectedRows) -> {
                    int count = layout.excludesRows(fullBatchStart, fullBatchSize) ? 0 : batch.rowCount();
                    var _ = Buffers.fillSequence(selectedRows, 0, count);
                    return count;
                }));
        return request.withFilters(request.columns(), filters);
    }

    /** Few writers store distinct counts, but a column with few distinct values takes less than one byte a row. */
    private static boolean hasManyDistinctValues(ParquetFooter.RowGroup rowGroup, ColumnBinding binding) {
        return binding instanceof ColumnBinding.Stored stored
                && stored.field() instanceof ParquetField.Primitive primitive
                && rowGroup.chunks().get(primitive.leafIndex()).sizeBytes() >= rowGroup.rowCount();
    }

    @Override
    public int advance() {
        fullBatchStart += fullBatchSize;
        batchStart = fullBatchStart;
        batchSize = layout.limitBatchSize(
                batchStart, (int) Math.min(Batch.TARGET_ROW_COUNT, rowGroup.rowCount() - batchStart));
        boolean isExcluded = layout.excludesRows(batchStart, batchSize);
        for (int i = 0; i < variableWidthColumns.length && batchSize > 1 && !isExcluded; i++) {
            int column = variableWidthColumns[i];
            if (!(isKeyLookup && isReadAfterFilters.test(column))) {
                batchSize = Math.min(batchSize, getRowLimit(column, isReadAfterFilters.test(column)));
            }
        }
        fullBatchSize = batchSize;
        return batchSize;
    }

    /** The size of nested rows is known only after the preceding ones are decoded, which waits until a row passes the filters. */
    @Override
    public int selectRange(int firstRow, int maxRowCount) {
        hasMatch = true;
        batchStart = fullBatchStart + firstRow;
        batchSize = maxRowCount;
        for (int column : variableWidthColumns) {
            boolean mayBeNested =
                    readers[column] instanceof NestedColumnReader || readers[column] instanceof FlaggingColumnReader;
            if ((isKeyLookup || mayBeNested) && isReadAfterFilters.test(column)) {
                batchSize = Math.min(batchSize, getRowLimit(column, false));
            }
        }
        return batchSize;
    }

    private int getRowLimit(int column, boolean isEstimate) {
        int maxBytes = Math.min(TARGET_COLUMN_BYTES, TARGET_BATCH_BYTES / variableWidthColumns.length);
        try {
            return switch (bindings.get(column)) {
                case ColumnBinding.Constant constant ->
                    ColumnSource.getRowLimit(
                            maxBytes, constant.value() instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0);
                case ColumnBinding.RowPosition _, ColumnBinding.Inherited _ -> Batch.TARGET_ROW_COUNT;
                case ColumnBinding.Stored stored
                when canStayUnopened(column, stored, maxBytes) -> Batch.TARGET_ROW_COUNT;
                case ColumnBinding.Stored stored ->
                    isEstimate
                            ? seekReader(column, stored).estimateRowLimit(maxBytes)
                            : seekReader(column, stored).getRowLimit(maxBytes);
            };
        } catch (RuntimeException e) {
            throw describeFailure(column, e);
        }
    }

    /**
     * A small chunk of an output column is not opened until a row passes the filters. The footer bounds the memory of its
     * first batch, in which rows share long dictionary entries, and the consumer divides a batch that is too large to copy.
     */
    private boolean canStayUnopened(int column, ColumnBinding.Stored binding, long maxBytes) {
        return readers[column] == null
                && isReadAfterFilters.test(column)
                && binding.field() instanceof ParquetField.Primitive primitive
                && rowGroup.chunks().get(primitive.leafIndex()).uncompressedSizeBytes()
                        <= FlatColumnReader.MAX_OVERSHOOT_FACTOR * maxBytes;
    }

    @Override
    public Vector readColumn(int column, int @Nullable [] rows, int count) {
        return switch (bindings.get(column)) {
            case ColumnBinding.Constant constant -> {
                FlatVector value = constants[column];
                if (value == null) {
                    value = Vector.of(constant.column().type(), List.of(constant.value()));
                    constants[column] = value;
                }
                yield new ConstantVector(count, value);
            }
            case ColumnBinding.RowPosition _ -> getRowPositions(rows, count);
            case ColumnBinding.Inherited inherited -> readInherited(column, inherited, rows, count);
            case ColumnBinding.Stored stored -> {
                Vector values = readStored(column, stored, rows, count);
                Column field = extractedFields.get(column);
                yield field == null
                        ? values
                        : FieldColumns.extractField(field, stored.column().type(), values);
            }
        };
    }

    @Override
    public FlaggedValues readFlaggedColumn(int column, int @Nullable [] rows, int count) {
        if (!(bindings.get(column) instanceof ColumnBinding.Stored stored)) {
            return ColumnSource.super.readFlaggedColumn(column, rows, count);
        }
        Vector values = readStored(column, stored, rows, count);
        return new FlaggedValues(values, ((FlaggingColumnReader) requireNonNull(readers[column])).getUnreadableFlags());
    }

    private Vector readInherited(int column, ColumnBinding.Inherited binding, int @Nullable [] rows, int count) {
        LongVector result = getRowPositions(rows, count);
        long[] values = result.values();
        LongVector stored = binding.stored() == null
                ? null
                : (LongVector) readStored(column, binding.stored(), rows, count).flatten();
        for (int i = 0; i < count; i++) {
            values[i] = stored == null || stored.isNull(i)
                    ? binding.base() + binding.step() * values[i]
                    : stored.values()[i];
        }
        return result;
    }

    private LongVector getRowPositions(int @Nullable [] rows, int count) {
        long[] positions = new long[count];
        for (int i = 0; i < count; i++) {
            positions[i] = rowGroup.firstRow() + batchStart + (rows == null ? i : rows[i]);
        }
        return new LongVector(count, positions, null);
    }

    private Vector readStored(int column, ColumnBinding.Stored binding, int @Nullable [] rows, int count) {
        try {
            ColumnReader reader = seekReader(column, binding);
            readerPositions[column] += batchSize;
            return reader.read(batchSize, rows, count);
        } catch (RuntimeException e) {
            throw describeFailure(column, e);
        }
    }

    /** Returns the reader of {@code column}, positioned at the start of the batch. */
    private ColumnReader seekReader(int column, ColumnBinding.Stored binding) {
        ColumnReader reader = readers[column];
        if (reader == null) {
            reader = isFlagged.test(column) ? new FlaggingColumnReader(layout, binding) : layout.createReader(binding);
            readers[column] = reader;
            progressListener.recordBytes(layout.listByteRanges(binding).stream()
                    .mapToLong(InputFile.Range::length)
                    .sum());
        }
        reader.skip(batchStart - readerPositions[column]);
        readerPositions[column] = batchStart;
        return reader;
    }

    private RuntimeException describeFailure(int column, RuntimeException failure) {
        return describeFailure("column " + bindings.get(column).column().name(), failure);
    }

    private RuntimeException describeFailure(String part, RuntimeException failure) {
        if (failure instanceof CancellationException) {
            return failure;
        }
        file.invalidateCache();
        return ParquetErrors.describeFailure(rowGroup.formatName(), file.getEntry(), part, failure);
    }

    @Override
    public void close() {
        for (ColumnReader reader : readers) {
            if (reader != null) {
                reader.close();
            }
        }
        fetches.recordFilterResult(hasMatch);
        file.close();
    }
}
