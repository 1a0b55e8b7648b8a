package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE TABLE declares.
 *
 * @param partitioning entries such as {@code region}, {@code day(event_time)} or {@code bucket(id, 16)}
 * @param sortedBy entries such as {@code id} or {@code amount DESC NULLS LAST}
 * @param formatVersion of Iceberg; null for the catalog's default, or if the table is of another kind
 * @param location null for the catalog's default, or if the table is of another kind
 */
public record TableDefinition(
        List<ColumnDefinition> columns,
        @Nullable String comment,
        List<String> partitioning,
        List<String> sortedBy,
        @Nullable Integer formatVersion,
        @Nullable String location) {
    public static TableDefinition ofColumns(List<Column> columns) {
        List<ColumnDefinition> definitions = columns.stream()
                .map(column -> new ColumnDefinition(column.name(), column.type(), true, null))
                .toList();
        return new TableDefinition(definitions, null, List.of(), List.of(), null, null);
    }
}
