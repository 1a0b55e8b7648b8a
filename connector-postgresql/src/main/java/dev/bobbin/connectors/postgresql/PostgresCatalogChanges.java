package dev.bobbin.connectors.postgresql;

import static com.google.common.base.Verify.verify;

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
    /** Whether a later transaction has updated or deleted a row of the snapshot. {@code xmax} has only the low 32 bits of its ID. */
    private static final String IS_REPLACED = """
            CASE WHEN xmax::text <> '0' THEN (
                SELECT CASE WHEN id_offset < 2147483648 THEN txid_status(first_id + id_offset) = 'committed' END
                FROM txid_snapshot_xmin(txid_current_snapshot()) AS first_id, LATERAL (SELECT (xmax::text::bigint - first_id) & 4294967295 AS id_offset) o)
            END""";

    /**
     * The transaction holds a lock on each relation that it has read. Rows of the catalog tables are the snapshot's, while the functions describe
     * the current catalog. No function describes inheritance, columns, enum labels, foreign options, or a view's query, so {@code replaced} finds the snapshot's rows that a
     * later transaction has updated or deleted; a new child's columns are among them.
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
                UNION ALL SELECT relation, pg_inherits.xmax FROM present JOIN pg_catalog.pg_inherits ON inhparent = relation
                UNION ALL SELECT relation, pg_foreign_table.xmax FROM present JOIN pg_catalog.pg_foreign_table ON ftrelid = relation
                UNION ALL SELECT relation, pg_rewrite.xmax FROM present JOIN pg_catalog.pg_rewrite ON ev_class = relation),
            replaced AS (SELECT relation FROM definitions WHERE %s)
            SELECT array_to_string(object_names, '.'),
                CASE WHEN relfilenode NOT IN (0, pg_relation_filenode(relation)) THEN 'rewritten' ELSE 'replaced or altered' END
            FROM present
            LEFT JOIN pg_catalog.pg_class c ON c.oid = relation
            LEFT JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
            WHERE ARRAY[nspname, relname]::text[] IS DISTINCT FROM object_names OR relfilenode NOT IN (0, pg_relation_filenode(relation))
                OR relation IN (SELECT relation FROM replaced)
            LIMIT 1""".formatted(IS_REPLACED);

    /**
     * Follows each changed function to the views and policies that may call it. The catalog has no dependencies of a body that is text, so a body
     * counts as a caller if it has the name or builds its SQL, and of a cast in any case. A new overload makes {@code to_regproc} null.
     */
    private static final String CHANGED_FUNCTIONS = """
            WITH RECURSIVE uses AS MATERIALIZED (
                SELECT relation, o.classid, o.objid FROM pg_catalog.pg_locks, LATERAL (
                    SELECT 'pg_catalog.pg_rewrite'::regclass, oid FROM pg_catalog.pg_rewrite WHERE ev_class = relation
                    UNION ALL SELECT 'pg_catalog.pg_policy'::regclass, oid FROM pg_catalog.pg_policy WHERE polrelid = relation) o(classid, objid)
                WHERE pid = pg_backend_pid() AND locktype = 'relation' AND EXISTS (
                    SELECT FROM pg_catalog.pg_depend d WHERE (d.classid, d.objid) = (o.classid, o.objid)
                        AND refclassid IN ('pg_catalog.pg_proc'::regclass, 'pg_catalog.pg_operator'::regclass))),
            functions AS MATERIALIZED (
                SELECT p.oid, p.xmax, proname, pronamespace, nspname, lanname, lower(prosrc) AS body,
                    count(*) OVER (PARTITION BY pronamespace, proname) = 1 AS has_unique_name
                FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace JOIN pg_catalog.pg_language l ON l.oid = prolang
                WHERE nspname !~ '^(pg_|information_schema$)' AND EXISTS (TABLE uses)),
            callers(class_id, object_id) AS (
                SELECT 'pg_catalog.pg_proc'::regclass::oid, oid FROM functions
                WHERE CASE WHEN %s OR pronamespace::regnamespace::text <> quote_ident(nspname) THEN true
                    WHEN has_unique_name AND has_schema_privilege(pronamespace, 'USAGE') THEN to_regproc(format('%%I.%%I', nspname, proname)) IS NULL END
                UNION SELECT caller.* FROM callers, LATERAL (
                    SELECT lower(proname) FROM pg_catalog.pg_proc WHERE class_id = 'pg_catalog.pg_proc'::regclass AND oid = object_id
                    UNION ALL SELECT oprname FROM pg_catalog.pg_operator WHERE class_id = 'pg_catalog.pg_operator'::regclass AND oid = object_id
                    UNION ALL SELECT '' WHERE class_id = 'pg_catalog.pg_cast'::regclass) callee(name), LATERAL (
                    SELECT classid, objid FROM pg_catalog.pg_depend WHERE (refclassid, refobjid) = (class_id, object_id)
                    UNION ALL SELECT 'pg_catalog.pg_proc'::regclass, oid FROM functions WHERE lanname NOT IN ('c', 'internal')
                        AND (lanname NOT IN ('sql', 'plpgsql') OR body ~ 'execute|_to_xml' OR strpos(body, name) > 0)) caller)
            SELECT relation::regclass::text, 'affected by the change of a function' FROM uses JOIN callers ON (class_id, object_id) = (classid, objid)
            LIMIT 1""".formatted(IS_REPLACED);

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
        try (PreparedStatement relations = connection.prepareStatement(CHANGED_RELATIONS);
                PreparedStatement functions = connection.prepareStatement(CHANGED_FUNCTIONS)) {
            relations.setString(1, lockedIds);
            checkNoRow(relations);
            checkNoRow(functions);
        }
    }

    private static void checkNoRow(PreparedStatement statement) throws SQLException {
        try (ResultSet rows = statement.executeQuery()) {
            if (rows.next()) {
                throw new SQLException(
                        "%s was %s after the scan took its snapshot".formatted(rows.getString(1), rows.getString(2)),
                        PostgresMetadata.SERIALIZATION_FAILURE_STATE);
            }
        }
    }
}
