package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import org.jspecify.annotations.Nullable;

public record ColumnDefinition(
        String name, Type type, boolean nullable, @Nullable String comment) {
    public Column toColumn() {
        return new Column(name, type);
    }
}
