package dev.bobbin.gateway.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;

/**
 * What decides between the embedded store and its replica if SQLite reports no corruption in either.
 *
 * @param writeCount the number of row changes in the replicated tables. SQLite commits the store before the replica, so an
 *     undamaged store never has the lower count.
 * @param checksumValid whether the rows of those tables match the {@link RowChecksum} that their writes have left,
 *     and their indexes
 * @param outdated whether the file has the tables of an earlier schema version
 */
record StoreFileState(long writeCount, boolean checksumValid, boolean outdated) {
    /** Returns empty if {@code file} is missing or has no write counter, like the stores of releases 0.1.0 and 0.2.0. */
    static Optional<StoreFileState> readFile(Path file, String tablePrefix) throws SQLException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try (Connection connection = DriverManager.getConnection(EmbeddedStore.formatUrl(file));
                Statement statement = connection.createStatement()) {
            // All reads use one snapshot.
            connection.setAutoCommit(false);
            String counterTable = tablePrefix + StoreReplica.COUNTER_TABLE;
            if (StoreReplica.listColumns(statement, counterTable).isEmpty()) {
                return Optional.empty();
            }
            RowChecksum.registerFunction(connection);
            long problemCount = 0;
            List<String> tables = StoreReplica.listChecksumTables(statement, tablePrefix);
            for (String table : tables) {
                problemCount += queryLong(
                        statement,
                        "SELECT count(*) FROM pragma_integrity_check('%s') WHERE integrity_check <> 'ok'"
                                .formatted(table));
            }
            return Optional.of(new StoreFileState(
                    queryLong(statement, "SELECT max(write_count) FROM " + counterTable),
                    problemCount == 0
                            && queryLong(statement, "SELECT max(checksum) FROM " + counterTable)
                                    == queryLong(
                                            statement,
                                            "SELECT " + RowChecksum.formatFileChecksum(statement, tablePrefix)),
                    tables.size() != StoreReplica.DATA_TABLES.size()));
        }
    }

    boolean supersedes(StoreFileState other) {
        return writeCount > other.writeCount || (checksumValid && !other.checksumValid);
    }

    private static long queryLong(Statement statement, String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getLong(1);
        }
    }
}
