package dev.bobbin.connectors.iceberg.metastore;

import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Identifies the database of a JDBC catalog. The catalog stores it in its own rows, so a copy of them finds that it is elsewhere.
 *
 * @param databaseId PostgreSQL's identifiers of the server, the database and the catalog's table, or the path of a SQLite file
 * @param address how the database is reached
 * @param location the catalog's configured location; empty if it has none
 */
record DatabaseOrigin(String databaseId, String address, String location) {
    /** The row of a catalog that this release has not written to yet. */
    static final DatabaseOrigin UNKNOWN = new DatabaseOrigin("", "", "");

    static final String TABLE = "bobbin_origins";
    static final String COLUMNS = "database_id, address, location";
    static final String TABLE_DEFINITION = "CREATE TABLE IF NOT EXISTS " + TABLE
            + " (catalog_name VARCHAR(255) PRIMARY KEY, database_id TEXT NOT NULL, address TEXT NOT NULL, location TEXT NOT NULL)";

    /** Gives each catalog {@link #UNKNOWN} in a new table, since a missing row means that an operator has declared the original. */
    static final String INITIAL_ROWS_INSERT =
            "INSERT INTO %1$s (catalog_name, %2$s) SELECT DISTINCT catalog_name, '', '', '' FROM iceberg_tables WHERE NOT EXISTS (SELECT 1 FROM %1$s) ON CONFLICT DO NOTHING"
                    .formatted(TABLE, COLUMNS);

    /**
     * Returns whether {@code current} is this catalog and no copy. An upgrade or a restore of the database changes only its ID, and a
     * failover only its address. A clone on another machine can keep both, so another location always means a copy.
     */
    boolean matches(DatabaseOrigin current) {
        return isSame(location, current.location) && hasSameDatabase(current);
    }

    boolean hasSameDatabase(DatabaseOrigin current) {
        return isSame(databaseId, current.databaseId) || isSame(address, current.address);
    }

    private static boolean isSame(String first, String second) {
        Path firstPath = LocalStorage.findPath(first).filter(Files::exists).orElse(null);
        Path secondPath = LocalStorage.findPath(second).filter(Files::exists).orElse(null);
        try {
            return first.equals(second)
                    || (firstPath != null && secondPath != null && Files.isSameFile(firstPath, secondPath));
        } catch (IOException e) {
            throw FileStorage.createError("read", first, e);
        }
    }
}
