package dev.bobbin.formats.text;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import java.util.Collections;
import java.util.List;

/** Bounds the elements and fields that are decoded from one row, since one byte of text can stand for a whole struct. */
public final class NestedValueCounter {
    public static final long MAX_COUNT = Runtime.getRuntime().maxMemory() / 512;

    /** A null field has entries in a list and in a vector, but no object, so it counts as half a value. */
    private long halfValueCount;

    public void addValues(int count) {
        addHalfValues(2L * count);
    }

    /** Adds the fields of one struct. */
    public void addFields(List<RowType.Field> fields, List<Value> values) {
        addHalfValues(2L * values.size() - Collections.frequency(values, Value.NULL));
        for (int index = 0; index < values.size(); index++) {
            var _ = addFieldsOfNull(fields.get(index).type(), values.get(index));
        }
    }

    /** Returns {@code value}. If it is a null struct, this adds the nulls that a vector has for its fields. */
    public Value addFieldsOfNull(Type type, Value value) {
        if (type instanceof RowType row && Value.isNull(value)) {
            addFields(row.fields(), Collections.nCopies(row.fields().size(), Value.NULL));
        }
        return value;
    }

    private void addHalfValues(long count) {
        halfValueCount += count;
        if (halfValueCount > 2 * MAX_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "A row of a text file has more than %d nested values, the limit for this node's heap. Raise the heap, or declare fewer fields or a text type for the column"
                            .formatted(MAX_COUNT));
        }
    }

    public void resetCount() {
        halfValueCount = 0;
    }
}
