package dev.bobbin.connectors.iceberg.metastore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.OriginalStore;
import dev.bobbin.core.error.BobbinException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.jdbc.UncheckedSQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link DatabaseOrigin} of one JDBC catalog, and compares it with the present one. */
final class JdbcOrigins {
    private static final Logger LOG = LoggerFactory.getLogger(JdbcOrigins.class);

    /** Insufficient privilege, undefined function, unsupported feature. */
    private static final Pattern UNAVAILABLE_FEATURE_STATE = Pattern.compile("42501|42883|0A000");

    private final JdbcDatabase database;
    private final String catalog;
    private final String uri;
    private final String location;
    private final OriginMarkers markers;
    private volatile boolean isWriteDenied;

    /** Whether an outage has failed the search for markers. Commits of tables outside {@code location} do not repeat it, so that they do not wait. */
    private volatile boolean hasSearchFailed;

    JdbcOrigins(JdbcDatabase database, String catalog, String uri, String location, OriginMarkers markers) {
        this.markers = markers;
        this.database = database;
        this.catalog = catalog;
        this.uri = uri;
        this.location = location;
    }

    /** Only a write stores the origin, so that a reader needs no right to change the database. Each one replaces a deleted or outdated row. */
    void recordOrigin() {
        if ((isWriteDenied && !hasWritePrivilege()) || (hasSearchFailed && isOriginUnknown())) {
            return;
        }
        try {
            if (callIfPermitted(() -> storeOrigin(List.of())).isEmpty()) {
                if (!isWriteDenied && isOriginUnknown()) {
                    var _ = markers.findOrMarkOriginal(readCurrentOrigin(), List.of());
                }
                isWriteDenied = true;
            }
        } catch (BobbinException e) {
            LOG.warn("Deferring the origin of catalog {} until its location is available: {}", catalog, e.getMessage());
            hasSearchFailed = true;
        }
    }

    /** @param fileLocation a metadata file that this node has just written or loaded */
    void noteAvailableFile(String fileLocation) {
        if (IcebergLocations.isInside(fileLocation, location)) {
            hasSearchFailed = false;
        }
    }

    /** An operator can grant the privilege at any time. Unlike a denied write, this query does not close the connection. */
    private boolean hasWritePrivilege() {
        String sql =
                "SELECT 1 WHERE coalesce(has_table_privilege(to_regclass(?), 'INSERT'), has_schema_privilege(current_schema(), 'CREATE'))";
        return callIfPermitted(
                        () -> !database.queryRows(sql, DatabaseOrigin.TABLE).isEmpty())
                .orElse(false);
    }

    /** A backup that is restored in another database is a copy, like a dump. The backup of a copy remains a copy. */
    DatabaseOrigin getOriginOfBackup() {
        return findStoredOrigin()
                .filter(stored -> !stored.equals(DatabaseOrigin.UNKNOWN))
                .orElseGet(this::readCurrentOrigin);
    }

    /** Returns the catalog of which this one may be a copy. With an unreadable row, that may have the same location. */
    Optional<OriginalStore> findOriginal(Collection<String> directories) {
        if (isOriginUnknown() && callIfPermitted(() -> storeOrigin(directories)).isEmpty()) {
            // The markers in another root are found only through a table there, which may be the dropped one.
            return describeIfForeign(markers.findOrMarkOriginal(readCurrentOrigin(), directories))
                    .or(() -> Optional.of(new OriginalStore("", null)));
        }
        return callIfPermitted(() -> findStoredOrigin().flatMap(this::describeIfForeign))
                .orElse(Optional.of(new OriginalStore(location, null)));
    }

    /** Returns empty if {@code origin} is this catalog. */
    private Optional<OriginalStore> describeIfForeign(DatabaseOrigin origin) {
        DatabaseOrigin current = readCurrentOrigin();
        return origin.matches(current)
                ? Optional.empty()
                : Optional.of(new OriginalStore(
                        origin.location(), origin.hasSameDatabase(current) ? null : computeCopyId(origin, current)));
    }

    /** It depends on both databases, since a copy can become the original, and the database of that original its copy. */
    private static String computeCopyId(DatabaseOrigin original, DatabaseOrigin copy) {
        return Hashing.farmHashFingerprint64()
                .hashString(original.databaseId() + "\n" + copy.databaseId(), UTF_8)
                .toString();
    }

    private boolean isOriginUnknown() {
        return callIfPermitted(this::findStoredOrigin)
                .flatMap(stored -> stored)
                .equals(Optional.of(DatabaseOrigin.UNKNOWN));
    }

    private Optional<DatabaseOrigin> findStoredOrigin() {
        if (!database.hasColumn(DatabaseOrigin.TABLE, "location")) {
            return Optional.of(DatabaseOrigin.UNKNOWN);
        }
        return database
                .queryRows(
                        "SELECT %s FROM %s WHERE catalog_name = ?"
                                .formatted(DatabaseOrigin.COLUMNS, DatabaseOrigin.TABLE),
                        catalog)
                .stream()
                .map(row -> new DatabaseOrigin(row.get(0), row.get(1), row.get(2)))
                .findFirst();
    }

    private DatabaseOrigin readCurrentOrigin() {
        if (!database.isPostgres()) {
            String file = database.queryValue("SELECT file FROM pragma_database_list WHERE name = 'main'");
            return new DatabaseOrigin(file, file, location);
        }
        return new DatabaseOrigin(
                callIfPermitted(() -> database.queryValue("SELECT system_identifier FROM pg_control_system()"))
                                .orElse("")
                        + "/"
                        + database.queryValue(
                                "SELECT oid || '/' || 'iceberg_tables'::regclass::oid FROM pg_database WHERE datname = current_database()"),
                // The parameters may have a password.
                uri.replaceFirst("\\?.*", "") + "/" + database.queryValue("SELECT current_schema()"),
                location);
    }

    /** Returns whether the row has changed. A copy keeps the original's row until an operator deletes it. */
    private boolean storeOrigin(Collection<String> directories) {
        if (!database.hasColumn(DatabaseOrigin.TABLE, "location")) {
            createTable();
        }
        DatabaseOrigin current = readCurrentOrigin();
        DatabaseOrigin stored = findStoredOrigin().orElse(null);
        if (DatabaseOrigin.UNKNOWN.equals(stored)) {
            return writeRow(markers.findOrMarkOriginal(current, directories));
        }
        boolean isOutdated = stored == null || (!stored.equals(current) && stored.matches(current));
        return isOutdated && writeRow(current);
    }

    private void createTable() {
        var _ = database.runTransaction(connection -> {
            JdbcDatabase.executeUpdate(connection, DatabaseOrigin.TABLE_DEFINITION);
            JdbcDatabase.executeUpdate(connection, DatabaseOrigin.INITIAL_ROWS_INSERT);
            return true;
        });
    }

    private boolean writeRow(DatabaseOrigin origin) {
        String sql =
                "INSERT INTO %1$s (catalog_name, %2$s) VALUES (?, ?, ?, ?) ON CONFLICT (catalog_name) DO UPDATE SET (%2$s) = (excluded.database_id, excluded.address, excluded.location)"
                        .formatted(DatabaseOrigin.TABLE, DatabaseOrigin.COLUMNS);
        return database.runTransaction(connection -> JdbcDatabase.executeUpdate(
                connection, sql, catalog, origin.databaseId(), origin.address(), origin.location()));
    }

    /** A database user may have rights only to the tables that an earlier release used. */
    private static <T> Optional<T> callIfPermitted(Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (UncheckedSQLException e) {
            if (JdbcDatabase.hasState(e, UNAVAILABLE_FEATURE_STATE)) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
