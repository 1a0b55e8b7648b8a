package dev.bobbin.connectors.iceberg.metastore;

import dev.bobbin.connectors.iceberg.metastore.PointerStore.Kind;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.SwapPointer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.ClientPool;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.jdbc.JdbcClientPool;
import org.apache.iceberg.jdbc.UncheckedInterruptedException;
import org.apache.iceberg.jdbc.UncheckedSQLException;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the Iceberg library's JDBC catalog, in PostgreSQL or SQLite, and a ledger beside them. The library's own
 * updates cannot share a transaction with the ledger, and its DROP and RENAME are not conditional on what was read.
 */
public final class JdbcPointerStore implements PointerStore {
    /** A SQLSTATE of the class 08, so that a statement waits as for any other outage. */
    private static final String CONNECTION_CLOSED_STATE = "08003";

    private static final String TABLES = "iceberg_tables";
    private static final String LEDGER = "bobbin_commits";
    private static final String BY_SCHEMA = " WHERE catalog_name = ? AND table_namespace = ?";
    private static final String BY_NAME = BY_SCHEMA + " AND table_name = ?";
    private static final String BY_POINTER = BY_NAME + " AND metadata_location = ?";

    private final String catalog;
    private final JdbcClientPool connections;
    private final boolean isPostgres;

    /** Whether the catalog has the library's second schema version, which adds the column that marks views. */
    private final boolean hasViews;

    private volatile boolean ledgerExists;

    /** @param properties with the Iceberg library's property names */
    public JdbcPointerStore(String catalog, String uri, Map<String, String> properties) {
        this.catalog = catalog;
        isPostgres = uri.startsWith("jdbc:postgresql:");
        connections = new JdbcClientPool(uri, properties);
        if (!hasColumn(TABLES, "table_name")) {
            try (JdbcCatalog creator = new JdbcCatalog(_ -> new InMemoryFileIO(), null, true)) {
                Map<String, String> creatorProperties = new HashMap<>(properties);
                creatorProperties.putAll(Map.of("uri", uri, "warehouse", "unused", "jdbc.schema-version", "V1"));
                creator.initialize(catalog, creatorProperties);
            }
        }
        hasViews = hasColumn(TABLES, "iceberg_type");
    }

    @Override
    public List<String> listSchemas() {
        return runAction(this::listSchemas);
    }

    private List<String> listSchemas(Connection connection) throws SQLException {
        String sql = "SELECT table_namespace FROM iceberg_tables WHERE catalog_name = ?"
                + " UNION SELECT namespace FROM iceberg_namespace_properties WHERE catalog_name = ?";
        return queryRows(connection, sql, catalog, catalog).stream()
                .map(row -> row.getFirst().replaceFirst("\\..*", ""))
                .distinct()
                .toList();
    }

    @Override
    public List<Pointer> listPointers(String schema) {
        return queryPointers(BY_SCHEMA, catalog, schema);
    }

    @Override
    public List<Pointer> listAllPointers() {
        return queryPointers(" WHERE catalog_name = ?", catalog);
    }

    /** A schema without a row exists through its tables, so the two queries need no common transaction. */
    @Override
    public Checkpoint createCheckpoint() {
        List<Pointer> pointers = listAllPointers();
        JdbcRestoreScript script = new JdbcRestoreScript(
                catalog,
                hasViews,
                pointers,
                queryRows(
                        "SELECT namespace, property_key, property_value FROM iceberg_namespace_properties WHERE catalog_name = ?",
                        catalog));
        return new Checkpoint(pointers, script::write);
    }

    @Override
    public Optional<Pointer> findPointer(QualifiedName name) {
        return queryPointers(BY_NAME, catalog, name.schema(), name.name()).stream()
                .findFirst();
    }

    private List<Pointer> queryPointers(String condition, String... parameters) {
        String sql = "SELECT table_namespace, table_name, %s, metadata_location FROM iceberg_tables%s"
                .formatted(hasViews ? "coalesce(iceberg_type, 'TABLE')" : "'TABLE'", condition);
        return queryRows(sql, parameters).stream()
                .map(row ->
                        new Pointer(new QualifiedName(row.get(0), row.get(1)), Kind.valueOf(row.get(2)), row.get(3)))
                .toList();
    }

    @Override
    public Optional<ChangeOutcome> findOutcome(String key) {
        createLedger();
        return queryRows("SELECT outcome FROM bobbin_commits WHERE idempotency_key = ?", key).stream()
                .map(row ->
                        LedgerFormat.decode(row.getFirst(), ChangeOutcome.class, "Row %s of %s".formatted(key, LEDGER)))
                .findFirst();
    }

    /** The first write creates the ledger, so that a reader needs no right to create tables. */
    private void createLedger() {
        if (!ledgerExists && !hasColumn(LEDGER, "outcome")) {
            var _ = runAction(connection -> executeUpdate(
                    connection,
                    "CREATE TABLE IF NOT EXISTS bobbin_commits (idempotency_key VARCHAR(255) PRIMARY KEY,"
                            + " outcome TEXT NOT NULL, committed_at TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP)"));
        }
        ledgerExists = true;
    }

    @Override
    public boolean apply(String key, ChangeOutcome outcome, Mutation mutation) {
        createLedger();
        return runTransaction(connection -> {
            if (isPostgres) {
                // The server ends the transaction of a paused coordinator, whose locks would block its successor.
                executeUpdate(connection, "SET LOCAL idle_in_transaction_session_timeout = '5s'");
            }
            String record =
                    "INSERT INTO bobbin_commits (idempotency_key, outcome) VALUES (?, ?) ON CONFLICT DO NOTHING";
            return executeUpdate(connection, record, key, LedgerFormat.encode(outcome))
                    && applyMutation(connection, mutation);
        });
    }

    /**
     * Commits if {@code action} returns true. Any failure closes the connection: SQLite may have ended the transaction without
     * its driver's knowledge, and would then commit each statement of the next transaction separately.
     */
    private boolean runTransaction(ClientPool.Action<Boolean, Connection, SQLException> action) {
        return runAction(connection -> {
            boolean isReusable = false;
            try {
                connection.setAutoCommit(false);
                boolean isApplied = action.run(connection);
                if (isApplied) {
                    connection.commit();
                } else {
                    connection.rollback();
                }
                connection.setAutoCommit(true);
                isReusable = true;
                return isApplied;
            } finally {
                if (!isReusable) {
                    connection.close();
                }
            }
        });
    }

    private boolean applyMutation(Connection connection, Mutation mutation) throws SQLException {
        return switch (mutation) {
            case AddSchema(String schema) ->
                executeUpdate(
                        connection,
                        "INSERT INTO iceberg_namespace_properties (catalog_name, namespace, property_key, property_value)"
                                + " VALUES (?, ?, 'exists', 'true') ON CONFLICT DO NOTHING",
                        catalog,
                        schema);
            case RemoveSchema(String schema) -> {
                lockSchema(connection, schema);
                yield executeUpdate(
                        connection,
                        "DELETE FROM iceberg_namespace_properties WHERE catalog_name = ? AND namespace = ?"
                                + " AND NOT EXISTS (SELECT 1 FROM iceberg_tables" + BY_SCHEMA + ")",
                        catalog,
                        schema,
                        catalog,
                        schema);
            }
            case SwapPointer(Pointer removed, Pointer added) ->
                hasTargetSchema(connection, removed, added) && swapPointer(connection, removed, added);
        };
    }

    private boolean hasTargetSchema(Connection connection, @Nullable Pointer removed, @Nullable Pointer added)
            throws SQLException {
        if (added == null
                || (removed != null
                        && removed.name().schema().equals(added.name().schema()))) {
            return true;
        }
        lockSchema(connection, added.name().schema());
        return listSchemas(connection).contains(added.name().schema());
    }

    /** Orders a schema's removal and the new names in it until the transaction ends. SQLite has only one writer at a time. */
    private void lockSchema(Connection connection, String schema) throws SQLException {
        if (isPostgres) {
            var _ = queryRows(connection, "SELECT pg_advisory_xact_lock(hashtext(?), hashtext(?))", catalog, schema);
        }
    }

    private boolean swapPointer(Connection connection, @Nullable Pointer removed, @Nullable Pointer added)
            throws SQLException {
        if (removed == null) {
            return added == null || insertPointer(connection, added);
        }
        QualifiedName name = removed.name();
        if (added != null && added.name().equals(name)) {
            return executeUpdate(
                    connection,
                    "UPDATE iceberg_tables SET previous_metadata_location = metadata_location, metadata_location = ?"
                            + BY_POINTER,
                    added.metadataLocation(),
                    catalog,
                    name.schema(),
                    name.name(),
                    removed.metadataLocation());
        }
        return executeUpdate(
                        connection,
                        "DELETE FROM iceberg_tables" + BY_POINTER,
                        catalog,
                        name.schema(),
                        name.name(),
                        removed.metadataLocation())
                && (added == null || insertPointer(connection, added));
    }

    private boolean insertPointer(Connection connection, Pointer pointer) throws SQLException {
        String sql =
                "INSERT INTO iceberg_tables (catalog_name, table_namespace, table_name, metadata_location%s) VALUES (?, ?, ?, ?%s) ON CONFLICT DO NOTHING"
                        .formatted(hasViews ? ", iceberg_type" : "", hasViews ? ", '" + pointer.kind() + "'" : "");
        return executeUpdate(
                connection,
                sql,
                catalog,
                pointer.name().schema(),
                pointer.name().name(),
                pointer.metadataLocation());
    }

    @Override
    public boolean supportsViews() {
        return hasViews;
    }

    /** Resolves {@code table} as a statement does. JDBC's metadata would also find it in schemas outside the search path. */
    private boolean hasColumn(String table, String column) {
        String sql = isPostgres
                ? "SELECT 1 FROM pg_attribute WHERE attrelid = to_regclass(?) AND attname = ?"
                : "SELECT 1 FROM pragma_table_info(?) WHERE name = ?";
        return !queryRows(sql, table, column).isEmpty();
    }

    private List<List<String>> queryRows(String sql, String... parameters) {
        return runAction(connection -> queryRows(connection, sql, parameters));
    }

    private static List<List<String>> queryRows(Connection connection, String sql, String... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            setParameters(statement, parameters);
            ResultSet result = statement.executeQuery();
            List<List<String>> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(new ArrayList<>());
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    rows.getLast().add(result.getString(column));
                }
            }
            return rows;
        }
    }

    /** Returns whether a row changed. */
    private static boolean executeUpdate(Connection connection, String sql, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            setParameters(statement, parameters);
            return statement.executeUpdate() > 0;
        }
    }

    private static void setParameters(PreparedStatement statement, String[] parameters) throws SQLException {
        for (int i = 0; i < parameters.length; i++) {
            statement.setString(i + 1, parameters[i]);
        }
    }

    /** The pool repeats an action on a new connection if the old one broke. The ledger makes that safe. */
    private <T> T runAction(ClientPool.Action<T, Connection, SQLException> action) {
        try {
            return connections.run(connection -> {
                if (connection.isClosed()) {
                    throw new SQLTransientConnectionException(
                            "The connection was closed after a failed transaction", CONNECTION_CLOSED_STATE);
                }
                return action.run(connection);
            });
        } catch (SQLException e) {
            throw new UncheckedSQLException(e, "The catalog's database failed");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedInterruptedException(e, "Interrupted while waiting for a database connection");
        }
    }
}
