package dev.bobbin.gateway.store;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.gateway.config.GatewayConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the H2 store of release 0.1.0 to SQLite. The commit point is the renaming of the H2 file: after a crash before it
 * the copy starts again, and after it the finished copy only has to get its final name. The H2 file is never written.
 */
final class H2Migration {
    static final String H2_FILE_NAME = "store.mv.db";
    static final String BACKUP_FILE_NAME = "store.mv.db.backup";
    static final String COPY_FILE_NAME = "store-copy.sqlite";

    private static final Logger LOG = LoggerFactory.getLogger(H2Migration.class);
    private static final String H2_SCHEMA_VERSION = "2";
    private static final String H2_SETTINGS =
            ";MODE=PostgreSQL;DATABASE_TO_LOWER=TRUE;IFEXISTS=TRUE;ACCESS_MODE_DATA=r;LAZY_QUERY_EXECUTION=TRUE";

    private final Path storeFile;
    private final Path h2File;
    private final Path copyFile;
    private final Configuration configuration;

    H2Migration(Path storeFile, Configuration configuration) {
        this.storeFile = storeFile;
        this.configuration = configuration;
        h2File = storeFile.resolveSibling(H2_FILE_NAME);
        copyFile = storeFile.resolveSibling(COPY_FILE_NAME);
    }

    void runIfNeeded() throws IOException, SQLException {
        if (Files.exists(h2File)) {
            if (Files.exists(storeFile)) {
                throw new ConfigurationException(
                        "Both %s and %s exist; move away the one that the gateway should not use"
                                .formatted(h2File, storeFile));
            }
            copyStore();
            renameDurably(h2File, h2File.resolveSibling(BACKUP_FILE_NAME));
        }
        if (Files.exists(copyFile) && Files.notExists(storeFile)) {
            renameDurably(copyFile, storeFile);
            LOG.info(
                    "Migrated the H2 store to {}; {} is needed only to return to release 0.1.0",
                    storeFile,
                    BACKUP_FILE_NAME);
        }
    }

    private void copyStore() throws IOException, SQLException {
        for (String suffix : List.of("-journal", "-wal", "-shm", "")) {
            Files.deleteIfExists(copyFile.resolveSibling(COPY_FILE_NAME + suffix));
        }
        String copyUrl = EmbeddedStore.formatUrl(copyFile);
        try (Connection source = openH2()) {
            EmbeddedStore.initializeFile(copyFile);
            Database.configureMigrations(copyUrl)
                    .dataSource(copyUrl, "", "")
                    .target(H2_SCHEMA_VERSION)
                    .load()
                    .migrate();
            try (Connection target = DriverManager.getConnection(copyUrl);
                    Statement statement = target.createStatement()) {
                // With a rollback journal, the commit leaves every row in the one file that is renamed.
                statement.execute("PRAGMA journal_mode = DELETE");
                statement.execute("PRAGMA synchronous = EXTRA");
                target.setAutoCommit(false);
                if (hasCompleteSchema(source)) {
                    for (String table :
                            List.of("cluster_definition", "routing_rules", "query_history", "queued_query")) {
                        copyTable(source, target, table);
                    }
                }
                target.commit();
            }
        }
    }

    /** The store that the gateways of {@code bobbin up} shared has its password in a file. */
    private Connection openH2() throws IOException, SQLException {
        String url = "jdbc:h2:file:" + storeFile.resolveSibling("store") + H2_SETTINGS;
        Path passwordFile = storeFile.resolveSibling("password");
        return Files.exists(passwordFile)
                ? DriverManager.getConnection(url, "bobbin", Files.readString(passwordFile))
                : DriverManager.getConnection(
                        url,
                        configuration.get(GatewayConfig.STORE_USER),
                        configuration.get(GatewayConfig.STORE_PASSWORD));
    }

    /** A gateway that was killed during its first start has stored nothing. */
    private static boolean hasCompleteSchema(Connection source) throws SQLException {
        try (ResultSet columns = source.getMetaData().getColumns(null, null, "queued_query", "claim_expiry_millis")) {
            return columns.next();
        }
    }

    /** Both schemas have the columns in the same order. H2 reads a {@code TEXT} column as a string. */
    private static void copyTable(Connection source, Connection target, String table) throws SQLException {
        try (Statement select = source.createStatement();
                ResultSet rows = select.executeQuery("SELECT * FROM " + table);
                Statement delete = target.createStatement()) {
            delete.execute("DELETE FROM " + table);
            insertRows(rows, target, "INSERT INTO " + table);
        }
    }

    /** @param insertClause the statement's text before {@code VALUES} */
    static void insertRows(ResultSet rows, Connection target, String insertClause) throws SQLException {
        int columnCount = rows.getMetaData().getColumnCount();
        try (PreparedStatement insert =
                target.prepareStatement("%s VALUES (?%s)".formatted(insertClause, ", ?".repeat(columnCount - 1)))) {
            while (rows.next()) {
                for (int column = 1; column <= columnCount; column++) {
                    insert.setObject(column, rows.getObject(column));
                }
                insert.executeUpdate();
            }
        }
    }

    static void renameDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(requireNonNull(target.getParent()))) {
            directory.force(true);
        }
    }
}
