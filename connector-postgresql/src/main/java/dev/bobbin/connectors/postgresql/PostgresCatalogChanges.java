package dev.bobbin.connectors.postgresql;

import static com.google.common.base.Verify.verify;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Finds the relations whose definition has changed since a transaction's snapshot. PostgreSQL resolves names, files and partitions in its
 * current catalog, but reads rows with the snapshot, so a query of such a relation returns a state that was never committed.
 */
final class PostgresCatalogChanges {
    /**
     * The transaction holds a lock on each relation that it has read. Rows of the catalog tables are the snapshot's, while the functions describe
     * the current catalog. No function describes inheritance, columns, enum labels, or a view's query and functions, so {@code replaced} finds the snapshot's rows that a
     * later transaction has updated or deleted; a new child's columns are among them. {@code xmax} has only the low 32 bits of that transaction's ID.
     */
    private static final String CHANGED_RELATIONS = """
            WITH locked AS MATERIALIZED (
                SELECT DISTINCT relation FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'),
            present AS MATERIALIZED (
                SELECT relation, object_names FROM locked, pg_identify_object_as_address('pg_catalog.pg_class'::regclass, relation, 0)
                WHERE type IN ('table', 'view', 'materialized view', 'foreign table')),
            definitions AS (
                SELECT relation, pg_attribute.xmax FROM present JOIN pg_catalog.pg_attribute ON attrelid = relation AND attnum > 0
                WHERE relation <> ALL (?::oid[])
                UNION ALL SELECT relation, pg_enum.xmax FROM present JOIN pg_catalog.pg_attribute ON attrelid = relation
                JOIN pg_catalog.pg_type t ON t.oid = atttypid JOIN pg_catalog.pg_enum ON enumtypid IN (t.oid, typelem, typbasetype)
                UNION ALL SELECT relation, p.xmax FROM present JOIN pg_catalog.pg_rewrite r ON ev_class = relation
                JOIN pg_catalog.pg_depend ON classid = 'pg_catalog.pg_rewrite'::regclass AND objid = r.oid
                JOIN pg_catalog.pg_proc p ON refclassid = 'pg_catalog.pg_proc'::regclass AND p.oid = refobjid
                UNION ALL SELECT relation, pg_inherits.xmax FROM present JOIN pg_catalog.pg_inherits ON inhparent = relation
                UNION ALL SELECT relation, pg_rewrite.xmax FROM present JOIN pg_catalog.pg_rewrite ON ev_class = relation),
            replaced AS (
                SELECT relation FROM definitions, txid_snapshot_xmin(txid_current_snapshot()) AS first_id,
                    LATERAL (SELECT (xmax::text::bigint - first_id) & 4294967295 AS id_offset) o
                WHERE CASE WHEN xmax::text <> '0' AND id_offset < 2147483648 THEN txid_status(first_id + id_offset) = 'committed' END)
            SELECT array_to_string(object_names, '.'),
                CASE WHEN relfilenode NOT IN (0, pg_relation_filenode(relation)) THEN 'rewritten' ELSE 'replaced or altered' END
            FROM present
            LEFT JOIN pg_catalog.pg_class c ON c.oid = relation
            LEFT JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
            WHERE ARRAY[nspname, relname]::text[] IS DISTINCT FROM object_names OR relfilenode NOT IN (0, pg_relation_filenode(relation))
                OR relation IN (SELECT relation FROM replaced)
            LIMIT 1""";

    /** An array of the relations that were locked before the snapshot. Only a GRANT can have updated their columns. */
    private final String lockedIds;

    /** Takes the transaction's snapshot. */
    PostgresCatalogChanges(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT ARRAY(SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')::text")) {
            verify(rows.next());
            lockedIds = rows.getString(1);
        }
    }

    /** The error is retryable, and the retry takes a new snapshot. */
    void checkNoChange(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(CHANGED_RELATIONS)) {
            statement.setString(1, lockedIds);
            ResultSet rows = statement.executeQuery();
            if (rows.next()) {
                throw new BobbinException(
                        ConnectorErrorCode.JDBC_ERROR,
                        "%s was %s after the scan took its snapshot".formatted(rows.getString(1), rows.getString(2)));
            }
        }
    }
}
