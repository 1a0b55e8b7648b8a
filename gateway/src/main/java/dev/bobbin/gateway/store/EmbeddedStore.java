package dev.bobbin.gateway.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.flywaydb.core.api.FlywayException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteJDBCLoader;

/** The SQLite file that is the store unless {@code gateway.store.url} is set. The gateways of one machine can share it. */
public final class EmbeddedStore {
    static final String URL_PREFIX = "jdbc:sqlite:";
    static final String FILE_NAME = "store.sqlite";
    static final int MAX_LOG_BYTES = 4 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedStore.class);

    private EmbeddedStore() {}

    /**
     * Creates, migrates or repairs the store in {@code directory}, and returns its JDBC URL. Flyway has no lock on SQLite, so
     * gateways that share the file start only after this call.
     *
     * @param configuration has the user and password with which release 0.1.0 created its H2 file
     */
    public static String prepare(Path directory, Configuration configuration) {
        loadNativeLibrary(directory);
        Path file = directory.toAbsolutePath().resolve(FILE_NAME);
        try {
            StoreRepair repair = new StoreRepair(file);
            repair.completeInterruptedRepair();
            new H2Migration(file, configuration).runIfNeeded();
            repair.reconcileWithReplica();
            initializeFile(file);
            try (Database database = new Database(formatUrl(file), "", "")) {
                database.migrateOnce();
            }
        } catch (IOException | SQLException | FlywayException e) {
            if (!StoreRepair.isCorruption(e)) {
                throw new ConfigurationException("Cannot open the gateway's store in %s: %s".formatted(directory, e));
            }
            repairFiles(file, e);
            return formatUrl(file);
        }
        try {
            StoreReplica.synchronize(file);
        } catch (IOException | SQLException e) {
            if (StoreRepair.isCorruption(e)) {
                repairFiles(file, e);
            } else {
                LOG.warn("Cannot synchronize the replica of {}", file, e);
            }
        }
        return formatUrl(file);
    }

    /**
     * Moves the store in {@code source}, if there is one, to {@code target}, unless that has its own. No gateway may have it
     * open. The next call completes an interrupted move.
     */
    public static void moveStore(Path source, Path target, Configuration configuration) throws IOException {
        if (!containsStore(source) && Files.notExists(source.resolve(StoreReplica.FILE_NAME))) {
            return;
        }
        if (containsStore(target)) {
            LOG.warn("Using the store in {}, and leaving the one in {} unchanged", target, source);
            return;
        }
        // This converts an H2 store. Closing the last connection moves the write-ahead logs into their files.
        prepare(source, configuration);
        List<String> fileNames = List.of(StoreReplica.FILE_NAME, FILE_NAME);
        for (String fileName : fileNames) {
            Path logFile = source.resolve(fileName + "-wal");
            if (Files.exists(logFile) && Files.size(logFile) > 0) {
                throw new ConfigurationException(
                        "Cannot move the gateway's store to %s: %s is in use or corrupt".formatted(target, logFile));
            }
        }
        Files.createDirectories(target);
        new StoreRepair(target.resolve(FILE_NAME)).archiveReplica();
        for (String fileName : fileNames) {
            if (Files.exists(source.resolve(fileName))) {
                H2Migration.renameDurably(source.resolve(fileName), target.resolve(fileName));
            }
        }
    }

    public static boolean containsStore(Path directory) {
        return Stream.of(FILE_NAME, H2Migration.H2_FILE_NAME, H2Migration.COPY_FILE_NAME)
                .anyMatch(fileName -> Files.exists(directory.resolve(fileName)));
    }

    /** No connection to {@code file} may be open. If the repair fails, the store stays down, and live queries keep routing. */
    static void repairFiles(Path file, Exception corruption) {
        LOG.error("{} or its replica is corrupt: {}", file, corruption.toString());
        try {
            new StoreRepair(file).repairFiles();
        } catch (IOException | SQLException | FlywayException e) {
            LOG.error("Cannot repair {}; the store is down until the file is restored or moved away", file, e);
        }
    }

    static Path parseUrl(String url) {
        String location = url.substring(URL_PREFIX.length()).replaceFirst("\\?.*", "");
        return location.startsWith("file:/")
                ? Path.of(URI.create(location))
                : Path.of(location).toAbsolutePath();
    }

    static String formatUrl(Path file) {
        return URL_PREFIX + file.toUri().toASCIIString();
    }

    /** Creates the file if it is absent, and sets the persistent pragmas. The log gets the permissions of the file. */
    static void initializeFile(Path file) throws IOException, SQLException {
        if (Files.notExists(file)) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        try (Connection connection = DriverManager.getConnection(formatUrl(file));
                Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA auto_vacuum = FULL");
            statement.execute("PRAGMA journal_mode = WAL");
        }
    }

    /** Returns the pragmas of each connection: a commit is synced, and a checkpoint truncates the log to 4 MB. */
    static Properties createConnectionProperties(Duration lockTimeout) {
        Properties properties = new Properties();
        properties.setProperty("busy_timeout", Long.toString(lockTimeout.toMillis()));
        properties.setProperty("synchronous", "FULL");
        properties.setProperty("journal_size_limit", Integer.toString(MAX_LOG_BYTES));
        return properties;
    }

    /** By default the driver extracts its library to the temporary directory, where each killed process leaves a copy. */
    static synchronized void loadNativeLibrary(Path dataDirectory) {
        Path libraryDirectory = dataDirectory.resolve("sqlite-library");
        try {
            System.setProperty(
                    "org.sqlite.tmpdir",
                    Files.createDirectories(libraryDirectory).toString());
            SQLiteJDBCLoader.initialize();
            MoreFiles.deleteRecursively(libraryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (Exception e) {
            throw new ConfigurationException(
                    "Cannot load SQLite's native library from %s: %s".formatted(libraryDirectory, e));
        }
    }
}
