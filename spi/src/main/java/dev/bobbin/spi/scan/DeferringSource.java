package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.Vector;
import dev.bobbin.spi.ScanRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Produces both parts of each deferred column from one read; see {@link ScanRequest#valueColumnsByFlag}. */
final class DeferringSource implements ColumnSource {
    private final ColumnSource source;
    private final Map<Integer, Integer> valueColumnsByFlag;

    /** The deferred columns that were read in the current range. */
    private final Map<Integer, FlaggedValues> valuesByColumn = new HashMap<>();

    DeferringSource(ColumnSource source, Map<Integer, Integer> valueColumnsByFlag) {
        this.source = source;
        this.valueColumnsByFlag = valueColumnsByFlag;
    }

    @Override
    public int advance() {
        return source.advance();
    }

    @Override
    public int selectRange(int firstRow, int maxRowCount) {
        valuesByColumn.clear();
        return source.selectRange(firstRow, maxRowCount);
    }

    @Override
    public Vector readColumn(int column, int @Nullable [] rows, int count) {
        int valueColumn = valueColumnsByFlag.getOrDefault(column, column);
        if (!valueColumnsByFlag.containsValue(valueColumn)) {
            return source.readColumn(column, rows, count);
        }
        FlaggedValues result =
                valuesByColumn.computeIfAbsent(valueColumn, _ -> source.readFlaggedColumn(valueColumn, rows, count));
        return column == valueColumn ? result.values() : result.unreadableFlags();
    }

    @Override
    public void close() {
        source.close();
    }
}
