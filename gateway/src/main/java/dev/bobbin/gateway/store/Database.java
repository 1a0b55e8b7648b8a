package dev.bobbin.gateway.store;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.HikariPoolMXBean;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.util.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.MigrationInfo;
import org.flywaydb.core.api.configuration.FluentConfiguration;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** The store's connection pool. It connects and migrates on first use, so a gateway starts while the store is down. */
public final class Database implements AutoCloseable {
    /** The highest migration. It is also the version of the records in the JSON columns. */
    public static final int SCHEMA_VERSION = 8;

    private static final int POOL_SIZE = 8;
    private static final long CONNECTION_TIMEOUT_MILLIS = 2000;
    private static final int LOGIN_TIMEOUT_SECONDS = 10;
    private static final int SOCKET_TIMEOUT_SECONDS = 30;
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration REPAIR_START_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REPAIR_POLL_INTERVAL = Duration.ofMillis(10);

    /** Maps the current row of a result. */
    @FunctionalInterface
    public interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    /** A statement that changes rows, with its parameters. */
    public record Update(String sql, List<? extends @Nullable Object> parameters) {}

    @FunctionalInterface
    private interface StatementAction<T> {
        T apply(PreparedStatement statement) throws SQLException;
    }

    private final String url;
    private final String user;
    private final String password;
    /** Null unless the store is a SQLite file. */
    private volatile @Nullable StoreMonitor monitor;

    /** SQLite has one writer at a time. Waiting here is fair, and leaves the connections to the readers. */
    private final Semaphore writePermits;
    /** Statements share this lock, and a repair holds it alone while it replaces the pool. */
    private final ReadWriteLock poolLock = new ReentrantReadWriteLock();

    private final Semaphore migrationLock = new Semaphore(1);
    private volatile HikariDataSource pool;
    private volatile boolean migrated;
    private volatile boolean unreachable;
    private volatile boolean closing;

    Database(String url, String user, String password) {
        this.url = url;
        this.user = user;
        this.password = password;
        writePermits = new Semaphore(isEmbedded(url) ? 1 : POOL_SIZE, true);
        pool = createPool(url, user, password);
    }

    private static HikariDataSource createPool(String url, String user, String password) {
        HikariDataSource pool = new HikariDataSource();
        pool.setPoolName("store");
        pool.setJdbcUrl(url);
        pool.setUsername(user);
        pool.setPassword(password);
        pool.setMaximumPoolSize(POOL_SIZE);
        pool.setMinimumIdle(1);
        pool.setConnectionTimeout(CONNECTION_TIMEOUT_MILLIS);
        pool.setValidationTimeout(CONNECTION_TIMEOUT_MILLIS / 2);
        if (isEmbedded(url)) {
            pool.setDataSourceProperties(EmbeddedStore.createConnectionProperties(LOCK_TIMEOUT));
        } else {
            // The driver ignores a value that is not a string.
            pool.addDataSourceProperty("connectTimeout", Long.toString(CONNECTION_TIMEOUT_MILLIS / 1000));
            pool.addDataSourceProperty("loginTimeout", Integer.toString(LOGIN_TIMEOUT_SECONDS));
            pool.addDataSourceProperty("socketTimeout", Integer.toString(SOCKET_TIMEOUT_SECONDS));
        }
        return pool;
    }

    public static Database open(Configuration configuration) {
        Path dataDirectory = configuration.get(NodeConfig.DATA_DIRECTORY);
        String url = configuration.find(GatewayConfig.STORE_URL).orElse(null);
        boolean shared = url != null;
        if (!shared && configuration.get(GatewayConfig.STORE_SHARED)) {
            throw new ConfigurationException("%s is true, so set %s to the PostgreSQL database of all gateways"
                    .formatted(GatewayConfig.STORE_SHARED.name(), GatewayConfig.STORE_URL.name()));
        }
        if (url == null) {
            url = EmbeddedStore.prepare(dataDirectory, configuration);
        } else if (isEmbedded(url)) {
            EmbeddedStore.loadNativeLibrary(dataDirectory);
        } else if (!url.startsWith("jdbc:postgresql:")) {
            throw new ConfigurationException("Invalid value for %s: expected jdbc:postgresql://HOST:PORT/DATABASE"
                    .formatted(GatewayConfig.STORE_URL.name()));
        }
        Database database = new Database(
                url, configuration.get(GatewayConfig.STORE_USER), configuration.get(GatewayConfig.STORE_PASSWORD));
        if (isEmbedded(url)) {
            StoreMonitor monitor = new StoreMonitor(EmbeddedStore.parseUrl(url), shared, database::runWithClosedPool);
            database.monitor = monitor;
            monitor.start();
        }
        return database;
    }

    /** Returns the collation that orders ASCII text as {@link String#compareTo} does. */
    public String getBinaryCollation() {
        return isEmbedded(url) ? "BINARY" : "\"C\"";
    }

    private static boolean isEmbedded(String url) {
        return url.startsWith(EmbeddedStore.URL_PREFIX);
    }

    /** Returns null for PostgreSQL, where a gateway of an earlier release may change {@code text} without its checksum. */
    public @Nullable Long computeChecksum(String text) {
        return isEmbedded(url) ? RowChecksum.computeChecksum(text) : null;
    }

    /** Returns the SQL condition that {@code checksumColumn} is null or the {@link #computeChecksum} of {@code textColumn}. */
    public String formatChecksumCondition(String textColumn, String checksumColumn) {
        return isEmbedded(url) ? "coalesce(row_checksum(%s) = %s, TRUE)".formatted(textColumn, checksumColumn) : "TRUE";
    }

    public <T> List<T> query(String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
        if (!isEmbedded(url) || !VerifiedRead.readsReplicatedTable(sql)) {
            return executeStatement(sql, statement -> mapRows(statement, mapper, parameters));
        }
        return executeStatement(sql, statement -> VerifiedRead.readRows(statement, sql, mapper, parameters, false))
                .orElseGet(() -> executeWrite(
                        sql,
                        statement -> VerifiedRead.readRows(statement, sql, mapper, parameters, true)
                                .orElseThrow(() -> new SQLiteException(
                                        StoreReplica.MISMATCH_MESSAGE, SQLiteErrorCode.SQLITE_CORRUPT))));
    }

    static <T> List<T> mapRows(PreparedStatement statement, RowMapper<T> mapper, @Nullable Object[] parameters)
            throws SQLException {
        List<T> values = new ArrayList<>();
        try (ResultSet rows = bindParameters(statement, parameters).executeQuery()) {
            while (rows.next()) {
                values.add(mapper.map(rows));
            }
        }
        return values;
    }

    /** Returns the number of changed rows. The change is on disk when this returns. */
    public int update(String sql, @Nullable Object... parameters) {
        return executeWrite(
                sql, statement -> bindParameters(statement, parameters).executeUpdate());
    }

    /** Runs one statement for each parameter list, in one transaction. */
    public void updateAll(String sql, List<@Nullable Object[]> parameterLists) {
        if (parameterLists.isEmpty()) {
            return;
        }
        executeTransaction(sql, statement -> {
            for (@Nullable Object[] parameters : parameterLists) {
                bindParameters(statement, parameters).addBatch();
            }
            return statement.executeBatch();
        });
    }

    /**
     * Runs {@code updates} and then {@code dependents} in one transaction. If one of {@code updates} changes no row, it changes nothing
     * and returns false.
     */
    public boolean updateWithDependents(List<Update> updates, List<Update> dependents) {
        return executeTransaction(updates.getFirst().sql(), statement -> {
            Connection connection = statement.getConnection();
            for (int index = 0; index < updates.size(); index++) {
                if (executeUpdate(connection, updates.get(index)) == 0) {
                    if (index > 0) {
                        connection.rollback();
                    }
                    return false;
                }
            }
            for (Update dependent : dependents) {
                executeUpdate(connection, dependent);
            }
            return true;
        });
    }

    private static int executeUpdate(Connection connection, Update update) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(update.sql())) {
            return bindParameters(statement, update.parameters().toArray()).executeUpdate();
        }
    }

    private <T> T executeTransaction(String sql, StatementAction<T> action) {
        return executeWrite(sql, statement -> {
            Connection connection = statement.getConnection();
            try {
                // The pool restores auto-commit when the connection returns.
                connection.setAutoCommit(false);
                T result = action.apply(statement);
                connection.commit();
                return result;
            } catch (SQLException e) {
                // SQLite may have ended the transaction without its driver's knowledge. The pool's rollback would then
                // fail, and leave the connection with neither auto-commit nor a transaction.
                pool.evictConnection(connection);
                throw e;
            }
        });
    }

    private <T> T executeWrite(String sql, StatementAction<T> action) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(writePermits, LOCK_TIMEOUT)) {
            throw new StoreUnavailableException(new SQLException(
                    "Earlier writes have not finished within %d s".formatted(LOCK_TIMEOUT.toSeconds())));
        }
        try {
            return executeStatement(sql, action);
        } finally {
            writePermits.release();
        }
    }

    static PreparedStatement bindParameters(PreparedStatement statement, @Nullable Object[] parameters)
            throws SQLException {
        for (int index = 0; index < parameters.length; index++) {
            // PostgreSQL rejects U+0000 in text.
            statement.setObject(
                    index + 1,
                    parameters[index] instanceof String text ? text.replace('\0', '\uFFFD') : parameters[index]);
        }
        return statement;
    }

    /** A statement that finds damage is repeated once after the repair. */
    private <T> T executeStatement(String sql, StatementAction<T> action) {
        HikariDataSource initialPool = pool;
        try {
            return attemptStatement(sql, action);
        } catch (StoreUnavailableException e) {
            if (monitor == null || !StoreRepair.isCorruption(e) || !awaitRepair(initialPool)) {
                throw e;
            }
            return attemptStatement(sql, action);
        }
    }

    /** Returns whether a repair has begun, which closes {@code initialPool}. */
    private static boolean awaitRepair(HikariDataSource initialPool) {
        Deadline deadline = Deadline.after(REPAIR_START_TIMEOUT);
        while (!initialPool.isClosed() && !deadline.hasPassed()) {
            Uninterruptibles.sleepUninterruptibly(REPAIR_POLL_INTERVAL);
        }
        return initialPool.isClosed();
    }

    private <T> T attemptStatement(String sql, StatementAction<T> action) {
        checkNotAborted();
        // Unlike the form without a timeout, this does not overtake a waiting repair.
        if (!Uninterruptibles.tryLockUninterruptibly(poolLock.readLock(), LOCK_TIMEOUT)) {
            throw new StoreUnavailableException(new SQLException("It is being repaired"));
        }
        StoreMonitor storeMonitor = monitor;
        try {
            if (storeMonitor != null) {
                storeMonitor.acquireAccess();
            }
            migrateOnce();
            try (Connection connection = pool.getConnection()) {
                unreachable = false;
                return executeOnConnection(connection, sql, action);
            }
        } catch (SQLException | FlywayException e) {
            unreachable = Throwables.getCausalChain(e).stream().anyMatch(IOException.class::isInstance);
            if (storeMonitor != null && StoreRepair.isCorruption(e)) {
                storeMonitor.reportCorruption(e);
            }
            throw new StoreUnavailableException(e);
        } finally {
            poolLock.readLock().unlock();
        }
    }

    private <T> T executeOnConnection(Connection connection, String sql, StatementAction<T> action)
            throws SQLException {
        try {
            if (isEmbedded(url)) {
                StoreReplica.installTriggers(connection);
            } else {
                checkNotRestoring(connection);
            }
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                return action.apply(statement);
            }
        } catch (SQLException e) {
            if (isEmbedded(url) && !connection.isClosed()) {
                // It may have an open transaction, only some of the triggers, or those of another schema.
                pool.evictConnection(connection);
            }
            throw e;
        }
    }

    /** {@code pg_restore} creates a table's indexes after its rows. Until then, a missing statement, cluster or move must decide nothing. */
    private static void checkNotRestoring(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(
                        "SELECT name FROM unnest(ARRAY['queued_query_outcome', 'cluster_definition_pkey', 'query_transfer_pkey']) AS name WHERE to_regclass(name) IS NULL");
                ResultSet row = statement.executeQuery()) {
            if (row.next()) {
                throw new SQLException("The index %s is missing, as during a pg_restore".formatted(row.getString(1)));
            }
        }
    }

    private void runWithClosedPool(Runnable action) {
        poolLock.writeLock().lock();
        try {
            pool.close();
            // The new pool connects on its first use.
            pool = createPool(url, user, password);
            action.run();
        } finally {
            poolLock.writeLock().unlock();
        }
    }

    static FluentConfiguration configureMigrations(String url) {
        String root = "classpath:dev/bobbin/gateway/store/";
        return Flyway.configure(Database.class.getClassLoader())

                // Flyway would otherwise refuse a schema that has other tables, such as those of a JDBC catalog.
                .baselineOnMigrate(true)
                .baselineVersion("0")
                // Migration 1.1 is younger than the stores that it is applied to.
                .outOfOrder(true)
                .javaMigrations(new HistoryMigration())
                .locations(root + "common", root + (isEmbedded(url) ? "sqlite" : "postgresql"));
    }

    void migrateOnce() throws SQLException {
        if (migrated) {
            return;
        }
        if (!Uninterruptibles.tryAcquireUninterruptibly(migrationLock, Duration.ofSeconds(LOGIN_TIMEOUT_SECONDS))) {
            throw new SQLException("The schema migration has not finished");
        }
        try {
            checkNotAborted();
            if (!migrated) {
                Flyway flyway = configureMigrations(url).dataSource(pool).load();
                MigrationInfo current = flyway.info().current();
                if (current != null && current.getVersion().isNewerThan(Integer.toString(SCHEMA_VERSION))) {
                    throw new SQLException(
                            "A newer release has migrated it to schema version %s; this gateway supports version %d"
                                    .formatted(current.getVersion(), SCHEMA_VERSION));
                }
                if (!isEmbedded(url) && flyway.info().pending().length > 0) {
                    // The migration of a large history outlasts the pool's socket timeout.
                    flyway = configureMigrations(url)
                            .dataSource(url, user, password)
                            .load();
                }
                flyway.migrate();
                migrated = true;
            }
        } catch (FlywayException e) {
            // As in updateAll, a failed transaction leaves its connection in an unknown state.
            Optional.ofNullable(pool.getHikariPoolMXBean()).ifPresent(HikariPoolMXBean::softEvictConnections);
            throw e;
        } finally {
            migrationLock.release();
        }
    }

    private void checkNotAborted() {
        if (closing && unreachable) {
            throw new StoreUnavailableException(
                    new SQLException("The last connection attempt failed, and the gateway is stopping"));
        }
    }

    /** Makes statements fail at once while the store is unreachable, so that the components' connection timeouts do not add up. */
    public void prepareClose() {
        closing = true;
    }

    @Override
    public void close() {
        StoreMonitor storeMonitor = monitor;
        if (storeMonitor == null) {
            closePool();
        } else {
            storeMonitor.close(this::closePool);
        }
    }

    private void closePool() {
        pool.close();
    }
}
