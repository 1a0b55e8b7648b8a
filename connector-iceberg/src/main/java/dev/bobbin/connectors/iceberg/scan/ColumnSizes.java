package dev.bobbin.connectors.iceberg.scan;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;

/** The sizes in bytes that the manifest has for the leaf fields of a data file, as parallel lists. */
record ColumnSizes(List<Integer> fieldIds, List<Long> sizes) {
    static final ColumnSizes NONE = new ColumnSizes(List.of(), List.of());

    /** Limits the size of a split. By default, the library infers metrics for as many columns. */
    private static final int MAX_FIELD_COUNT = 100;

    static ColumnSizes of(DataFile file) {
        Map<Integer, Long> sizesById = file.columnSizes();
        if (sizesById == null) {
            return NONE;
        }
        int[] fieldIds = sizesById.keySet().stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .limit(MAX_FIELD_COUNT)
                .toArray();
        return new ColumnSizes(
                Ints.asList(fieldIds),
                Longs.asList(Arrays.stream(fieldIds)
                        .mapToLong(id -> sizesById.getOrDefault(id, 0L))
                        .toArray()));
    }
}
