package dev.bobbin.connectors.delta;

import dev.bobbin.connectors.delta.planning.DeltaLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Maps the names of a catalog's tables to their directories. */
interface TableLocator {
    List<String> listSchemas();

    List<String> listTables(String schema);

    Optional<DeltaLog> findLog(String schema, String table);

    /** Returns the name of the table in each directory that passes {@code includesDirectory}. */
    Map<String, String> findTablesByDirectory(String schema, Predicate<String> includesDirectory);
}
