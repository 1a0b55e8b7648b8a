package dev.bobbin.spi.write;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import java.util.function.Consumer;

/**
 * A property of CREATE TABLE ... WITH and ALTER TABLE ... SET PROPERTIES.
 *
 * @param type VARCHAR, BIGINT, BOOLEAN, or an array of one of them
 * @param isAlterable whether it can be set for an existing table
 * @param validator throws for an unsupported value. Values have {@code type}, and neither are nor contain nulls.
 */
public record TableProperty(String name, Type type, boolean isAlterable, Consumer<Value> validator) {
    public TableProperty(String name, Type type, boolean isAlterable) {
        this(name, type, isAlterable, _ -> {});
    }
}
