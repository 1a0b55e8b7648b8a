package dev.bobbin.spi;

import dev.bobbin.core.session.Session;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/** A catalog whose tables never change. */
public abstract class FixedCatalog implements Catalog {
    /** Returns the schema's tables by name, or none if it does not exist. */
    protected abstract SortedMap<String, ? extends Table> getTables(String schema);

    @Override
    public final List<String> listTables(String schema) {
        return List.copyOf(getTables(schema).keySet());
    }

    @Override
    public final Optional<Table> findTable(Session session, String schema, String table) {
        return Optional.ofNullable(getTables(schema).get(table));
    }
}
