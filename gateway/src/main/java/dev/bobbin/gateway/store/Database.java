package dev.bobbin.gateway.store;

import com.google.common.util.concurrent.Uninterruptibles;
import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.HikariPoolMXBean;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.gateway.config.GatewayConfig;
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
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.MigrationInfo;
import org.flywaydb.core.api.configuration.FluentConfiguration;
import org.jspecify.annotations.Nullable;

/** The store's connection pool. It connects and migrates on first use, so a gateway starts while the store is down. */
public final class Database implements AutoCloseable {
    /** The highest migration. It is also the version of the records in the JSON columns. */
    public static final int SCHEMA_VERSION = 5;

    private static final int POOL_SIZE = 8;
    private static final long CONNECTION_TIMEOUT_MILLIS = 2000;
    private static final int SOCKET_TIMEOUT_SECONDS = 10;
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(4);

    /** Maps the current row of a result. */
    @FunctionalInterface
    public interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    @FunctionalInterface
    private interface StatementAction<T> {
        T apply(PreparedStatement statement) throws SQLException;
    }

    private final HikariDataSource pool = new HikariDataSource();
    /** SQLite has one writer at a time. Waiting here is fair, and leaves the connections to the readers. */
    private final Semaphore writePermits;

    private final Semaphore migrationLock = new Semaphore(1);
    private volatile boolean migrated;

    Database(String url, String user, String password) {
        boolean embedded = isEmbedded(url);
        writePermits = new Semaphore(embedded ? 1 : POOL_SIZE, true);
        pool.setPoolName("store");
        pool.setJdbcUrl(url);
        pool.setUsername(user);
        pool.setPassword(password);
        pool.setMaximumPoolSize(POOL_SIZE);
        pool.setMinimumIdle(1);
        pool.setConnectionTimeout(CONNECTION_TIMEOUT_MILLIS);
        pool.setValidationTimeout(CONNECTION_TIMEOUT_MILLIS / 2);
        if (embedded) {
            pool.setDataSourceProperties(EmbeddedStore.createConnectionProperties(LOCK_TIMEOUT));
        } else {
            pool.addDataSourceProperty("connectTimeout", CONNECTION_TIMEOUT_MILLIS / 1000);
            pool.addDataSourceProperty("loginTimeout", SOCKET_TIMEOUT_SECONDS);
            pool.addDataSourceProperty("socketTimeout", SOCKET_TIMEOUT_SECONDS);
        }
    }

    public static Database open(Configuration configuration) {
        Path dataDirectory = configuration.get(NodeConfig.DATA_DIRECTORY);
        String url = configuration.find(GatewayConfig.STORE_URL).orElse(null);
        if (url == null) {
            url = EmbeddedStore.prepare(dataDirectory, configuration);
        } else if (isEmbedded(url)) {
            EmbeddedStore.loadNativeLibrary(dataDirectory);
        } else if (!url.startsWith("jdbc:postgresql:")) {
            throw new ConfigurationException("Invalid value for %s: expected jdbc:postgresql://HOST:PORT/DATABASE"
                    .formatted(GatewayConfig.STORE_URL.name()));
        }
        return new Database(
                url, configuration.get(GatewayConfig.STORE_USER), configuration.get(GatewayConfig.STORE_PASSWORD));
    }

    /** Returns the collation that orders ASCII text as {@link String#compareTo} does. */
    public String getBinaryCollation() {
        return isEmbedded(pool.getJdbcUrl()) ? "BINARY" : "\"C\"";
    }

    private static boolean isEmbedded(String url) {
        return url.startsWith(EmbeddedStore.URL_PREFIX);
    }

    public <T> List<T> query(String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
        return executeStatement(sql, statement -> {
            bindParameters(statement, parameters);
            List<T> values = new ArrayList<>();
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    values.add(mapper.map(rows));
                }
            }
            return values;
        });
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
        executeWrite(sql, statement -> {
            Connection connection = statement.getConnection();
            try {
                // The pool restores auto-commit when the connection returns.
                connection.setAutoCommit(false);
                for (@Nullable Object[] parameters : parameterLists) {
                    bindParameters(statement, parameters).addBatch();
                }
                int[] rowCounts = statement.executeBatch();
                connection.commit();
                return rowCounts;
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

    private static PreparedStatement bindParameters(PreparedStatement statement, @Nullable Object[] parameters)
            throws SQLException {
        for (int index = 0; index < parameters.length; index++) {
            // PostgreSQL rejects U+0000 in text.
            statement.setObject(
                    index + 1,
                    parameters[index] instanceof String text ? text.replace('\0', '\uFFFD') : parameters[index]);
        }
        return statement;
    }

    private <T> T executeStatement(String sql, StatementAction<T> action) {
        try {
            migrateOnce();
            try (Connection connection = pool.getConnection();
                    PreparedStatement statement = connection.prepareStatement(sql)) {
                return action.apply(statement);
            }
        } catch (SQLException | FlywayException e) {
            throw new StoreUnavailableException(e);
        }
    }

    static FluentConfiguration configureMigrations(String url) {
        String root = "classpath:dev/bobbin/gateway/store/";
        return Flyway.configure(Database.class.getClassLoader())

                // Flyway would otherwise refuse a schema that has other tables, such as those of a JDBC catalog.
                .baselineOnMigrate(true)
                .baselineVersion("0")
                .javaMigrations(new HistoryMigration())
                .locations(root + "common", root + (isEmbedded(url) ? "sqlite" : "postgresql"));
    }

    void migrateOnce() throws SQLException {
        if (migrated) {
            return;
        }
        if (!Uninterruptibles.tryAcquireUninterruptibly(migrationLock, Duration.ofSeconds(SOCKET_TIMEOUT_SECONDS))) {
            throw new SQLException("The schema migration has not finished");
        }
        try {
            if (!migrated) {
                Flyway flyway =
                        configureMigrations(pool.getJdbcUrl()).dataSource(pool).load();
                MigrationInfo current = flyway.info().current();
                if (current != null && current.getVersion().isNewerThan(Integer.toString(SCHEMA_VERSION))) {
                    throw new SQLException(
                            "A newer release has migrated it to schema version %s; this gateway supports version %d"
                                    .formatted(current.getVersion(), SCHEMA_VERSION));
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

    @Override
    public void close() {
        pool.close();
    }
}
