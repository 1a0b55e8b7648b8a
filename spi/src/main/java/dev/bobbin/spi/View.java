package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored query.
 *
 * @param columns a catalog may store wider types, such as varchar for varchar(3); the planner casts to them
 * @param catalog the default for the names in {@code sql}, like {@code schema}
 * @param owner the user whose access rights {@code sql} runs with, or null for SECURITY INVOKER
 * @param outerNames each use of a name that a sub-query's tables lacked at the view's creation, and an enclosing query had, with its level; null if unknown
 */
public record View(
        String sql,
        List<Column> columns,
        @Nullable String catalog,
        @Nullable String schema,
        @Nullable String owner,
        @Nullable String comment,
        Map<String, String> columnComments,
        @Nullable List<String> outerNames) {
    public View(
            String sql,
            List<Column> columns,
            @Nullable String catalog,
            @Nullable String schema,
            @Nullable String owner,
            @Nullable String comment,
            Map<String, String> columnComments) {
        this(sql, columns, catalog, schema, owner, comment, columnComments, null);
    }

    public TableDefinition toDefinition() {
        return new TableDefinition(
                columns.stream()
                        .map(column -> new ColumnDefinition(
                                column.name(), column.type(), true, columnComments.get(column.name())))
                        .toList(),
                comment,
                Collections.emptySortedMap());
    }
}
