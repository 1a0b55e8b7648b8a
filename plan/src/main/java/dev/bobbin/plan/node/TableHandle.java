package dev.bobbin.plan.node;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One version of a table.
 *
 * @param payload what the catalog needs to list and read this version; small, and free of secrets
 * @param pushdowns the operations that the connector has accepted, in order. Equal handles have equal rows.
 */
public record TableHandle(String catalog, String schema, String table, byte[] payload, List<Pushdown> pushdowns) {
    public TableHandle(String catalog, String schema, String table, byte[] payload) {
        this(catalog, schema, table, payload, List.of());
    }

    public TableHandle withPushdown(Pushdown pushdown) {
        return new TableHandle(
                catalog,
                schema,
                table,
                payload,
                Stream.concat(pushdowns.stream(), Stream.of(pushdown)).toList());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TableHandle handle
                && catalog.equals(handle.catalog)
                && schema.equals(handle.schema)
                && table.equals(handle.table)
                && Arrays.equals(payload, handle.payload)
                && pushdowns.equals(handle.pushdowns);
    }

    @Override
    public int hashCode() {
        return Objects.hash(catalog, schema, table, Arrays.hashCode(payload), pushdowns);
    }

    @Override
    public String toString() {
        return catalog + "." + schema + "." + table;
    }
}
