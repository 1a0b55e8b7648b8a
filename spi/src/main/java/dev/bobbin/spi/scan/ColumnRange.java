package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.Value;
import java.util.Optional;

/**
 * The guaranteed bounds of a column in a part of a table.
 *
 * @param minimum a lower bound of the values other than NaN, or NULL if unknown; likewise {@code maximum}
 */
public record ColumnRange(Value minimum, Value maximum, boolean mayHaveNull, boolean mayHaveValue) {
    public static final ColumnRange UNKNOWN = new ColumnRange(Value.NULL, Value.NULL, true, true);

    /** Returns the range of a column that has {@code value} in every row. */
    public static ColumnRange of(Value value) {
        boolean isNan = value instanceof Value.DoubleValue(double number) && Double.isNaN(number);
        return isNan ? UNKNOWN : new ColumnRange(value, value, Value.isNull(value), !Value.isNull(value));
    }

    public boolean hasBounds() {
        return !Value.isNull(minimum) && !Value.isNull(maximum);
    }

    /** Returns the range of a column that has {@code constant} in every row, or else is unknown. */
    public static ColumnRange ofConstant(Optional<Value> constant) {
        return constant.map(ColumnRange::of).orElse(UNKNOWN);
    }
}
