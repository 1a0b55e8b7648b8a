package dev.bobbin.formats.parquet;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.bobbin.core.type.Type;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.plan.expression.Expression;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Selects the parts of a Parquet row group that a scan needs: the chunks of its columns, within the pages that may match. */
final class ParquetLayout implements RowGroupLayout {
    static final Opener OPENER = ParquetLayout::new;

    /** Fetching an index costs about as much as fetching and decoding a smaller scan. */
    private static final long MIN_INDEXED_SCAN_BYTES = 512 << 10;

    private final InputFile file;
    private final ParquetFooter.RowGroup rowGroup;
    private final PageIndexes pageIndexes;
    private final RangeSet<Long> excludedRows;

    private ParquetLayout(
            InputFile file, ParquetFooter.RowGroup rowGroup, List<ColumnBinding> bindings, Expression predicate) {
        this.file = file;
        this.rowGroup = rowGroup;
        pageIndexes = new PageIndexes(file, rowGroup);
        if (bindings.stream()
                        .mapToLong(binding -> binding.getMaxSizeBytes(rowGroup))
                        .sum()
                < MIN_INDEXED_SCAN_BYTES) {
            excludedRows = ImmutableRangeSet.of();
        } else if (BloomFilters.mayMatch(file, rowGroup, bindings, predicate)) {
            excludedRows = pageIndexes.findExcludedRows(bindings, predicate);
        } else {
            excludedRows = ImmutableRangeSet.of(Range.closedOpen(0L, rowGroup.rowCount()));
        }
    }

    @Override
    public boolean hasExcludedRows() {
        return !excludedRows.isEmpty();
    }

    @Override
    public boolean excludesRows(long firstRow, int rowCount) {
        return hasExcludedRows() && excludedRows.encloses(Range.closedOpen(firstRow, firstRow + rowCount));
    }

    @Override
    public int limitBatchSize(long firstRow, int rowCount) {
        if (!hasExcludedRows()) {
            return rowCount;
        }
        Range<Long> run = Objects.requireNonNull(
                (excludedRows.contains(firstRow) ? excludedRows : excludedRows.complement()).rangeContaining(firstRow));
        return run.hasUpperBound() ? (int) Math.min(rowCount, run.upperEndpoint() - firstRow) : rowCount;
    }

    @Override
    public List<InputFile.Range> listByteRanges(ColumnBinding.Stored binding) {
        if (excludedRows.encloses(Range.closedOpen(0L, rowGroup.rowCount()))) {
            return List.of();
        }
        return binding.field()
                .getLeafIndexes()
                .mapToObj(rowGroup.chunks()::get)
                .flatMap(chunk -> selectBytes(chunk, findLocations(binding)).asRanges().stream())
                .map(range -> new InputFile.Range(range.lowerEndpoint(), range.upperEndpoint() - range.lowerEndpoint()))
                .toList();
    }

    private @Nullable PageLocations findLocations(ColumnBinding.Stored binding) {
        return hasExcludedRows() && binding.field() instanceof ParquetField.Primitive field
                ? pageIndexes.findLocations(field).orElse(null)
                : null;
    }

    /** Returns the dictionary and one span of pages. The read-ahead memory is bounded only for a few ranges in each column. */
    private RangeSet<Long> selectBytes(ParquetFooter.Chunk chunk, @Nullable PageLocations pages) {
        Range<Long> chunkBytes = Range.closedOpen(chunk.offset(), chunk.offset() + chunk.sizeBytes());
        if (pages == null) {
            return ImmutableRangeSet.of(chunkBytes);
        }
        Range<Long> rows = excludedRows
                .complement()
                .subRangeSet(Range.closedOpen(0L, rowGroup.rowCount()))
                .span();
        RangeSet<Long> bytes = TreeRangeSet.create();
        if (pages.offsets()[0] > chunk.offset()) {
            bytes.add(Range.closedOpen(chunk.offset(), pages.offsets()[0] + PageReader.HEADER_READ_BYTES));
        }
        bytes.add(Range.closedOpen(
                pages.offsets()[pages.findPage(rows.lowerEndpoint())],
                pages.offsets()[pages.findPage(rows.upperEndpoint() - 1) + 1] + PageReader.HEADER_READ_BYTES));
        return bytes.subRangeSet(chunkBytes);
    }

    @Override
    public ColumnReader createReader(ColumnBinding.Stored binding) {
        Type type = binding.column().type();
        if (binding.field() instanceof ParquetField.Primitive primitive) {
            ParquetFooter.Chunk chunk = rowGroup.chunks().get(primitive.leafIndex());
            checkFormat(chunk.valueCount() == rowGroup.rowCount(), "a column has more values than rows");
            PageCursor cursor = new PageCursor(file, chunk, primitive, type);
            PageLocations pages = findLocations(binding);
            if (pages != null) {
                cursor.enableSeeking(pages, selectBytes(chunk, pages));
            }
            return new FlatColumnReader(cursor, type, primitive.header().definitionLevel());
        }
        return new NestedColumnReader(file, rowGroup, binding.field(), type);
    }
}
