package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE TABLE declares.
 *
 * @param properties by name; a property that is set to DEFAULT has {@link Value#NULL}
 */
public record TableDefinition(
        List<ColumnDefinition> columns, @Nullable String comment, SortedMap<String, Value> properties) {
    public static TableDefinition ofColumns(List<Column> columns) {
        List<ColumnDefinition> definitions = columns.stream()
                .map(column -> new ColumnDefinition(column.name(), column.type(), true, null))
                .toList();
        return new TableDefinition(definitions, null, Collections.emptySortedMap());
    }
}
