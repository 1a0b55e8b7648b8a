package dev.bobbin.execution.hash;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Re-encodes a text column with one dictionary that stays valid and only grows, for as long as it has few short values. */
final class TextInterner {
    static final int ID_BIT_COUNT = 10;
    private static final int MAX_ENTRY_COUNT = 1 << ID_BIT_COUNT;
    private static final int MAX_AVERAGE_ENTRY_BYTES = 64;

    private @Nullable GroupTable entries;
    private FlatVector dictionary;
    private int[] ids = new int[0];

    TextInterner(Type type) {
        entries = new GroupTable(List.of(type), 0);
        dictionary = Vector.of(type, List.of());
    }

    /** Returns the dictionary, in which all IDs so far are valid. */
    FlatVector getDictionary() {
        return dictionary;
    }

    /** Returns whether {@code values} is the latest result of {@link #intern}, or part of it. */
    @SuppressWarnings("ReferenceEquality")
    boolean isInterned(Vector values) {
        return values instanceof DictionaryVector && values.getBase() == dictionary;
    }

    /** Returns {@code values} over the dictionary, valid until the next call, or unchanged once it has too many entries. */
    Vector intern(Vector values) {
        GroupTable table = entries;
        if (table == null || isInterned(values)) {
            return values;
        }
        ids = Buffers.ensureLength(ids, values.size());
        table.getOrAddIds(new Batch(values.size(), values), ids);
        if (table.getGroupCount() > dictionary.size()) {
            FlatVector extended = table.getKeys().getColumn(0).flatten();
            if (extended.size() > MAX_ENTRY_COUNT
                    || extended.getLogicalSizeBytes() > (long) MAX_AVERAGE_ENTRY_BYTES * extended.size()) {
                entries = null;
                return values;
            }
            dictionary = extended;
        }
        return new DictionaryVector(values.size(), dictionary, ids);
    }
}
