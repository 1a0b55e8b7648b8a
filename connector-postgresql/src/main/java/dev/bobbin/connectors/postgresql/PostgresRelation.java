package dev.bobbin.connectors.postgresql;

import java.util.List;

/**
 * A table or a view, as the payload of its handle.
 *
 * @param sqlName qualified and quoted
 * @param isLockable whether the role may name it in {@code LOCK TABLE}
 * @param isUtf8 whether the database's encoding is UTF-8
 * @param readsForeignTable whether another server, whose collations and types may differ from the declared ones, may evaluate its conditions
 * @param computesColumns whether a column may be an expression, which can fail
 */
record PostgresRelation(
        String sqlName,
        boolean isLockable,
        boolean isUtf8,
        boolean readsForeignTable,
        boolean computesColumns,
        List<PostgresColumn> columns) {}
