package dev.bobbin.coordinator.api;

import dev.bobbin.core.session.SessionUpdate;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.http.Json;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result metadata of a finished query.
 *
 * @param columns empty for a statement that returns no rows
 * @param pageCount 0 if there are no rows
 * @param updateType Trino's name for a statement that is not a query, such as {@code USE}
 * @param warnings about files that the statement was to delete and has kept
 * @param describesChange true for EXPLAIN ANALYZE of a write that found its change already made
 * @param spooledBytes the size of one replica of the pages, or 0 if they are in the log
 */
public record QueryResult(
        List<Column> columns,
        long pageCount,
        @Nullable String updateType,
        @Nullable SessionUpdate sessionUpdate,
        List<String> warnings,
        boolean describesChange,
        long spooledBytes) {
    public QueryResult(
            List<Column> columns, long pageCount, @Nullable String updateType, @Nullable SessionUpdate sessionUpdate) {
        this(columns, pageCount, updateType, sessionUpdate, List.of(), false, 0);
    }

    /** A statement that changes rows returns their number as its one bigint column, here in the JSON {@code page}. */
    public Optional<Long> findUpdateCount(byte[] page) {
        return updateType != null && columns.size() == 1 && columns.getFirst().type() == SimpleType.BIGINT
                ? Optional.of(Json.MAPPER.readTree(page).required(0).required(0).asLong())
                : Optional.empty();
    }
}
