package dev.bobbin.spi;

import dev.bobbin.core.vector.Value;

/** Inclusive bounds of all values of a column other than null and NaN. */
public record ColumnBounds(Value minimum, Value maximum) {}
