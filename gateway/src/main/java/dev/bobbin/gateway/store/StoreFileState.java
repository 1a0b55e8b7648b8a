package dev.bobbin.gateway.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;

/**
 * What decides between the embedded store and its replica if SQLite reports no corruption in either.
 *
 * @param writeCount the number of row changes in the replicated tables. SQLite commits the store before the replica, so an
 *     undamaged store never has the lower count.
 * @param invalidJsonCount the number of values in the JSON columns of those tables that do not parse
 */
record StoreFileState(long writeCount, long invalidJsonCount) {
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
            long invalidJsonCount = 0;
            for (String table : StoreReplica.DATA_TABLES) {
                for (String column : StoreReplica.listColumns(statement, tablePrefix + table)) {
                    if (column.endsWith("_json")) {
                        invalidJsonCount += queryLong(
                                statement,
                                "SELECT count(*) FROM %s WHERE NOT json_valid(%s)"
                                        .formatted(tablePrefix + table, column));
                    }
                }
            }
            return Optional.of(new StoreFileState(
                    queryLong(statement, "SELECT max(write_count) FROM " + counterTable), invalidJsonCount));
        }
    }

    boolean supersedes(StoreFileState other) {
        return writeCount > other.writeCount
                || (writeCount == other.writeCount && invalidJsonCount < other.invalidJsonCount);
    }

    private static long queryLong(Statement statement, String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getLong(1);
        }
    }
}
