package dev.bobbin.spi;

import static com.google.common.base.Preconditions.checkArgument;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@link Table.DeferredColumn deferred columns} of a {@link StoredTable}. A connector sees the stored column in place of both parts, and
 * {@code FilteringScan} produces them. The prefixes are in upper case, unlike the name of any stored column.
 */
public final class DeferredColumns {
    private static final String VALUE_PREFIX = "DEFERRED_VALUE ";
    private static final String FLAG_PREFIX = "DEFERRED_FLAG ";

    private DeferredColumns() {}

    static Table.DeferredColumn deferColumn(Column stored) {
        return new Table.DeferredColumn(
                new Column(VALUE_PREFIX + stored.name(), stored.type()),
                new Column(FLAG_PREFIX + stored.name(), SimpleType.BOOLEAN),
                StandardErrorCode.INVALID_CAST_ARGUMENT,
                "A file has a value of column %s that cannot be read as %s".formatted(stored.name(), stored.type()));
    }

    static boolean isDeferred(Column column) {
        return column.name().startsWith(VALUE_PREFIX) || isFlag(column);
    }

    static boolean isFlag(Column column) {
        return column.name().startsWith(FLAG_PREFIX);
    }

    /** Returns the column that a deferred value reads, and any other column itself. */
    static Column getStoredColumn(Column column) {
        return column.name().startsWith(VALUE_PREFIX)
                ? new Column(column.name().substring(VALUE_PREFIX.length()), column.type())
                : column;
    }

    /** Replaces both parts of each deferred column of a scan with the stored column. */
    public static List<Column> listStoredColumns(List<Column> columns) {
        return columns.stream()
                .map(column -> getStoredColumn(isFlag(column) ? columns.get(findValueIndex(columns, column)) : column))
                .toList();
    }

    /** Returns {@link ScanRequest#valueColumnsByFlag} for a scan of {@code columns}. */
    public static Map<Integer, Integer> mapFlagsToValues(List<Column> columns) {
        Map<Integer, Integer> valueColumns = new TreeMap<>();
        for (int index = 0; index < columns.size(); index++) {
            if (isFlag(columns.get(index))) {
                valueColumns.put(index, findValueIndex(columns, columns.get(index)));
            }
        }
        return valueColumns;
    }

    private static int findValueIndex(List<Column> columns, Column flag) {
        String name = VALUE_PREFIX + flag.name().substring(FLAG_PREFIX.length());
        int index = columns.stream().map(Column::name).toList().indexOf(name);
        checkArgument(index >= 0, "A scan reads %s without its value", flag.name());
        return index;
    }
}
