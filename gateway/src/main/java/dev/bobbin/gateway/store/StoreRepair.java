package dev.bobbin.gateway.store;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * Rebuilds a corrupt embedded store from its {@link StoreReplica} and the history that is still readable. No connection to the
 * store may be open. The commit point is the renaming of the new file to {@link #REBUILT_FILE_NAME}.
 */
final class StoreRepair {
    static final String REBUILT_FILE_NAME = "store-rebuilt.sqlite";

    private static final Logger LOG = LoggerFactory.getLogger(StoreRepair.class);
    private static final List<String> FILE_SUFFIXES = List.of("-journal", "-wal", "-shm", "");

    private final Path storeFile;
    private final Path rebuiltFile;

    StoreRepair(Path storeFile) {
        this.storeFile = storeFile;
        rebuiltFile = storeFile.resolveSibling(REBUILT_FILE_NAME);
    }

    static boolean isCorruption(Exception failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof SQLiteException sqlite
                        && (sqlite.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code
                                || sqlite.getErrorCode() == SQLiteErrorCode.SQLITE_NOTADB.code));
    }

    /** Completes an interrupted repair, and repairs a file without content, which SQLite would take for a new store. */
    void runIfNeeded() throws IOException, SQLException {
        if (Files.exists(rebuiltFile)) {
            replaceStore();
        } else if (Files.exists(storeFile)
                && Files.size(storeFile) == 0
                && Files.exists(StoreReplica.getFile(storeFile))) {
            repairFiles();
        }
    }

    /** Rebuilds the store if it is corrupt, and then the replica. A store without a usable replica is left as it is. */
    void repairFiles() throws IOException, SQLException {
        if (Files.notExists(rebuiltFile) && !isStoreIntact()) {
            rebuildStore();
        }
        if (Files.exists(rebuiltFile)) {
            replaceStore();
        }
        deleteDatabase(StoreReplica.getFile(storeFile));
        StoreReplica.synchronize(storeFile);
    }

    private boolean isStoreIntact() throws IOException, SQLException {
        if (Files.size(storeFile) == 0) {
            return false;
        }
        try (Connection connection = DriverManager.getConnection(EmbeddedStore.formatUrl(storeFile));
                Statement statement = connection.createStatement();
                ResultSet problems = statement.executeQuery("PRAGMA integrity_check(1)")) {
            return problems.next() && problems.getString(1).equals("ok");
        } catch (SQLException e) {
            if (!isCorruption(e)) {
                throw e;
            }
            return false;
        }
    }

    private void rebuildStore() throws IOException, SQLException {
        if (Files.notExists(StoreReplica.getFile(storeFile))) {
            throw new IOException("The store has no " + StoreReplica.FILE_NAME);
        }
        Path file = addSuffix(rebuiltFile, ".tmp");
        String url = EmbeddedStore.formatUrl(file);
        deleteDatabase(file);
        EmbeddedStore.initializeFile(file);
        Database.configureMigrations(url).dataSource(url, "", "").load().migrate();
        try (Connection target = DriverManager.getConnection(url);
                Statement statement = target.createStatement()) {
            // With a rollback journal, a commit leaves every row in the one file that is renamed.
            statement.executeQuery("PRAGMA journal_mode = DELETE").close();
            StoreReplica.restoreTables(storeFile, target);
            target.setAutoCommit(false);
            for (String table : List.of("query_history", "query_report")) {
                // A scan ends at the first corrupt page, so one from each end finds the most rows.
                if (!salvageRows(table, "ASC", target)) {
                    salvageRows(table, "DESC", target);
                }
            }
            target.commit();
        }
        H2Migration.renameDurably(file, rebuiltFile);
    }

    /** Returns whether the whole table was readable. */
    private boolean salvageRows(String table, String direction, Connection target) throws SQLException {
        try (Connection source = DriverManager.getConnection(EmbeddedStore.formatUrl(storeFile));
                Statement select = source.createStatement();
                ResultSet rows =
                        select.executeQuery("SELECT * FROM %s ORDER BY rowid %s".formatted(table, direction))) {
            H2Migration.insertRows(rows, target, "INSERT OR IGNORE INTO " + table);
            return true;
        } catch (SQLiteException e) {
            // SQLITE_ERROR means that the table is missing.
            if (!isCorruption(e) && e.getResultCode() != SQLiteErrorCode.SQLITE_ERROR) {
                throw e;
            }
            LOG.warn("Table {} of {} is partly or wholly unreadable: {}", table, storeFile, e.toString());
            return false;
        }
    }

    private void replaceStore() throws IOException, SQLException {
        Path corruptFile = addSuffix(storeFile, ".corrupt-" + System.currentTimeMillis());
        for (String suffix : FILE_SUFFIXES) {
            if (Files.exists(addSuffix(storeFile, suffix))) {
                H2Migration.renameDurably(addSuffix(storeFile, suffix), addSuffix(corruptFile, suffix));
            }
        }
        H2Migration.renameDurably(rebuiltFile, storeFile);
        EmbeddedStore.initializeFile(storeFile);
        LOG.warn("Rebuilt the corrupt {} from its replica; the old file is kept as {}", storeFile, corruptFile);
    }

    private static void deleteDatabase(Path file) throws IOException {
        for (String suffix : FILE_SUFFIXES) {
            Files.deleteIfExists(addSuffix(file, suffix));
        }
    }

    private static Path addSuffix(Path file, String suffix) {
        return file.resolveSibling(file.getFileName() + suffix);
    }
}
