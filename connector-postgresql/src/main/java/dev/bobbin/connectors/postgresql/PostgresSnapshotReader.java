package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.OutageRetry;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.combined.SnapshotReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the queries of all members in one transaction. */
final class PostgresSnapshotReader implements SnapshotReader {
    private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";

    private final PostgresDatabase database;
    private final PostgresSession session;
    private final PostgresTypes types;
    private final List<Pushdown.Member> members;
    private final List<PostgresCursor> cursors = new ArrayList<>();
    private @Nullable PostgresCatalogChanges catalogChanges;

    PostgresSnapshotReader(PostgresDatabase database, PostgresTypes types, List<Pushdown.Member> members) {
        this.database = database;
        session = database.createScanSession();
        this.types = types;
        this.members = members;
    }

    @Override
    public Batch readBatch(int memberIndex) {
        PostgresCatalogChanges changes = getChanges();
        return session.executeRequest(connection -> {
            if (cursors.size() == memberIndex) {
                openNextCursor(connection, changes);
            }
            Batch batch = cursors.getLast().readBatch();
            if (batch.rowCount() == 0) {
                // A function in a view opens its tables only when it runs.
                changes.checkNoChange(connection);
            }
            return batch;
        });
    }

    private void openNextCursor(Connection connection, PostgresCatalogChanges changes) throws SQLException {
        Pushdown.Member member = members.get(cursors.size());
        PostgresCursor cursor = new PostgresCursor(connection, member, database.getFetchBytes());
        changes.checkNoChange(connection);
        checkRelation(connection, member);
        cursors.add(cursor);
    }

    /**
     * Takes the snapshot and opens the first cursor at the first call. It starts again after a change of the catalog, since it has returned no row, and after a
     * lock timeout. In between it frees its connection, which the scans of other tables may need.
     */
    private PostgresCatalogChanges getChanges() {
        if (catalogChanges == null) {
            catalogChanges = session.executeFirstRequest(
                    connection -> {
                        PostgresCatalogChanges changes =
                                database.executeWithLockTimeout(connection, this::takeSnapshot);
                        openNextCursor(connection, changes);
                        return changes;
                    },
                    new OutageRetry(session.getTimeout()),
                    error -> PostgresMetadata.LOCK_TIMEOUT_STATE.equals(error.getSQLState())
                            || PostgresMetadata.SERIALIZATION_FAILURE_STATE.equals(error.getSQLState()));
        }
        return catalogChanges;
    }

    private PostgresCatalogChanges takeSnapshot(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            lockRelations(connection);
            PostgresCatalogChanges changes = new PostgresCatalogChanges(connection);
            PostgresRoleDefaults.applyDefaults(connection, database.maySendJvmZone());
            // Only a query tests the lock of a materialized view, which a view may read too. The rollback frees that
            // lock.
            statement.execute(members.stream()
                    .map(member ->
                            "EXPLAIN " + PostgresQuery.create(member.table()).formatSelect(member.columns()))
                    .collect(Collectors.joining("; ", "SAVEPOINT probe; ", "; ROLLBACK TO probe; RELEASE probe")));
            return changes;
        }
    }

    /**
     * The locks precede the snapshot, so that TRUNCATE and ALTER TABLE wait for the scan instead of causing its retry. A relation that the role
     * cannot lock is locked by its cursor.
     */
    private void lockRelations(Connection connection) throws SQLException {
        List<String> names = members.stream()
                .map(PostgresSnapshotReader::decodeRelation)
                .filter(PostgresRelation::isLockable)
                .map(PostgresRelation::sqlName)
                .distinct()
                .sorted()
                .toList();
        for (String name : names) {
            Savepoint savepoint = connection.setSavepoint();
            try (Statement statement = connection.createStatement()) {
                statement.execute("LOCK TABLE %s IN ACCESS SHARE MODE".formatted(name));
            } catch (SQLException e) {
                // The lock of a view needs a privilege on each whole table below it, while its query needs one on some
                // columns.
                if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
                    throw e;
                }
                connection.rollback(savepoint);
            }
            connection.releaseSavepoint(savepoint);
        }
    }

    private void checkRelation(Connection connection, Pushdown.Member member) throws SQLException {
        PostgresRelation planned = decodeRelation(member);
        PostgresRelation current = new PostgresMetadata(connection, types)
                .describeTable(planned.sqlName())
                .relation();
        if (!current.columns().containsAll(planned.columns())) {
            throw new BobbinException(
                    ConnectorErrorCode.JDBC_NON_TRANSIENT_ERROR,
                    "The columns of %s changed after the query was planned".formatted(planned.sqlName()));
        }
        // Planning would have pushed down less, or with a fence between the filters.
        if (!member.table().pushdowns().isEmpty()
                && ((current.readsForeignTable() && !planned.readsForeignTable())
                        || (current.computesColumns() && !planned.computesColumns()))) {
            throw new BobbinException(
                    ConnectorErrorCode.JDBC_NON_TRANSIENT_ERROR,
                    "%s became a view or began to read a foreign table after the query was planned; repeat the query"
                            .formatted(planned.sqlName()));
        }
    }

    private static PostgresRelation decodeRelation(Pushdown.Member member) {
        return RecordCodec.decode(member.table().payload(), PostgresRelation.class);
    }

    @Override
    public void close() {
        session.close();
    }
}
