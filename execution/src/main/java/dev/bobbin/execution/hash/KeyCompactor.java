package dev.bobbin.execution.hash;

import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shortens keys of several columns. The text columns that have few values, and would take two {@link KeyWords} each, become
 * one BIGINT column of their dictionary IDs.
 */
final class KeyCompactor {
    private static final int MAX_CODED_COLUMN_COUNT = (Long.SIZE - 1) / TextInterner.ID_BIT_COUNT;

    private final List<Type> types;
    private final SortedMap<Integer, TextInterner> internersByColumn = new TreeMap<>();
    private long[] codes = new long[0];

    KeyCompactor(List<Type> types) {
        this.types = types;
        for (int column = 0; types.size() > 1 && column < types.size(); column++) {
            if (types.get(column).getRepresentation() == Representation.BYTES
                    && internersByColumn.size() < MAX_CODED_COLUMN_COUNT) {
                internersByColumn.put(column, new TextInterner(types.get(column)));
            }
        }
    }

    List<Type> getCompactTypes() {
        List<Type> compactTypes = selectUncodedColumns(types);
        if (!internersByColumn.isEmpty()) {
            compactTypes.add(SimpleType.BIGINT);
        }
        return compactTypes;
    }

    /**
     * Returns the compact keys, valid until the next call. It returns null if a column has reached too many values, which
     * changes the compact types and invalidates all earlier compact keys.
     */
    @Nullable
    Batch compactKeys(Batch keys) {
        if (internersByColumn.isEmpty()) {
            return keys;
        }
        int rowCount = keys.rowCount();
        codes = Buffers.ensureLength(codes, rowCount);
        Arrays.fill(codes, 0, rowCount, 0);
        for (Map.Entry<Integer, TextInterner> entry : internersByColumn.entrySet()) {
            Vector interned = entry.getValue().intern(keys.getColumn(entry.getKey()));
            if (!entry.getValue().isInterned(interned)) {
                internersByColumn.remove(entry.getKey());
                return null;
            }
            appendIds(((DictionaryVector) interned).ids(), rowCount, codes);
        }
        return selectUncodedColumns(keys).appendColumns(new LongVector(rowCount, codes, null));
    }

    /** Returns the compact keys without their last column of IDs, if there is one. */
    Batch selectUncodedColumns(Batch keys) {
        return new Batch(
                keys.rowCount(),
                selectUncodedColumns(Arrays.asList(keys.columns())).toArray(Vector[]::new));
    }

    private <T> List<T> selectUncodedColumns(List<T> columns) {
        List<T> selected = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            if (!internersByColumn.containsKey(column)) {
                selected.add(columns.get(column));
            }
        }
        return selected;
    }

    private static void appendIds(int[] ids, int rowCount, long[] codes) {
        for (int row = 0; row < rowCount; row++) {
            codes[row] = codes[row] << TextInterner.ID_BIT_COUNT | ids[row];
        }
    }
}
