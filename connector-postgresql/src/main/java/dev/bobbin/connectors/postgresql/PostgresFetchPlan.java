package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The SQL of a cursor whose fetches have a bounded size. The protocol limits a fetch only by rows, so the server follows each large row
 * with filler rows in proportion to its size. A fetch of n rows then has at most n times {@code rowBytes}, plus one row.
 *
 * @param hasFillers whether the rows have a last column that is 0 except in a filler
 */
record PostgresFetchPlan(String sql, long rowBytes, boolean hasFillers) {
    /** Bounds the text of a number, a time or a UUID. */
    private static final int VALUE_BYTES = 48;

    private static final int MAX_CHARACTER_BYTES = 4;

    static PostgresFetchPlan create(PostgresQuery query, List<Column> columns) {
        long fixedBytes = VALUE_BYTES;
        List<String> names = new ArrayList<>();
        List<String> sizes = new ArrayList<>();
        for (Column column : columns) {
            names.add("c" + names.size());
            formatSize(names.getLast(), column.type()).ifPresent(sizes::add);
            fixedBytes += VALUE_BYTES
                    + (column.type() instanceof CharType text ? (long) MAX_CHARACTER_BYTES * text.length() : 0);
        }
        if (sizes.isEmpty()) {
            return new PostgresFetchPlan(query.formatSelect(columns), fixedBytes, false);
        }
        // OFFSET 0 keeps the server from evaluating a column twice.
        String sql =
                "SELECT %s, filler FROM (SELECT *, generate_series(0, (%s) / %d) AS filler FROM (%s OFFSET 0) t(%s)) t"
                        .formatted(
                                String.join(
                                        ", ",
                                        names.stream()
                                                .map("CASE WHEN filler = 0 THEN %s END"::formatted)
                                                .toList()),
                                String.join(" + ", sizes),
                                fixedBytes,
                                query.formatSelect(columns),
                                String.join(", ", names));
        return new PostgresFetchPlan(sql, 2 * fixedBytes, true);
    }

    /** Returns the SQL for the bytes that the server sends for {@code column}, or empty if its type bounds them. */
    private static Optional<String> formatSize(String column, Type type) {
        if (type == SimpleType.VARBINARY) {
            return Optional.of("2 * coalesce(octet_length(%s), 0)::bigint".formatted(column));
        }
        return type == SimpleType.JSON
                        || type instanceof ArrayType
                        || (type instanceof VarcharType text && text.length() > VALUE_BYTES / MAX_CHARACTER_BYTES)
                ? Optional.of("coalesce(octet_length(%s::text), 0)::bigint".formatted(column))
                : Optional.empty();
    }
}
