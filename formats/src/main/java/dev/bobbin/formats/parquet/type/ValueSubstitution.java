package dev.bobbin.formats.parquet.type;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.math.BigInteger;

/**
 * Replaces each value that a converter refuses with a placeholder. Two reads with different placeholders differ in exactly the rows that have such
 * a value at any depth.
 */
public final class ValueSubstitution {
    private final int placeholder;
    private boolean isUsed;

    /** @param placeholder 0 or 1 */
    public ValueSubstitution(int placeholder) {
        this.placeholder = placeholder;
    }

    /** Returns whether any value has been replaced so far. */
    public boolean isUsed() {
        return isUsed;
    }

    public ValueConverter wrapConverter(ValueConverter converter, Type target) {
        return values -> {
            try {
                return converter.convert(values);
            } catch (RuntimeException e) {
                ParquetErrors.requireValueError(e);
                isUsed = true;
                return convertEachValue(converter, values, target);
            }
        };
    }

    private FlatVector convertEachValue(ValueConverter converter, FlatVector values, Type target) {
        VectorBuilder result = VectorBuilder.create(target, values.size());
        for (int row = 0; row < values.size(); row++) {
            ThreadControl.yieldIfNeeded();
            try {
                result.appendAll(converter.convert(values.slice(row, 1).flatten()));
            } catch (RuntimeException e) {
                ParquetErrors.requireValueError(e);
                result.appendValue(createPlaceholder(target, e));
            }
        }
        return result.build();
    }

    /** A primitive field that the table declares as nested has no placeholder, so {@code failure} is thrown. */
    private Value createPlaceholder(Type type, RuntimeException failure) {
        return switch (type.getRepresentation()) {
            case BOOLEAN -> Value.of(placeholder == 1);
            case LONG -> Value.of((long) placeholder);
            case DOUBLE -> Value.of((double) placeholder);
            case INT128 -> Value.of(BigInteger.valueOf(placeholder));
            case BYTES -> Value.of(String.valueOf(placeholder).repeat(2 * Long.BYTES));
            case ARRAY, MAP, ROW -> throw failure;
        };
    }
}
