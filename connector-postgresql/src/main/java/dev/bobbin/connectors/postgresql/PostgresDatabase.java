package dev.bobbin.connectors.postgresql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.OutageRetry;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PGPropertyMaxResultBufferParser;

/** One node's access to a database. It keeps no idle connection, and is thread-safe. */
final class PostgresDatabase {
    private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(30);

    /** Connection failures, rollbacks, too many connections, an idle timeout, and a server that starts or stops. 08004 is a rejected login. */
    private static final Pattern TRANSIENT_STATES = Pattern.compile("08(?!004)...|40...|53300|25P03|57P0[123]");

    private static final long MAX_FETCH_BYTES = 16 << 20;

    interface Request<T> {
        T execute(Connection connection) throws SQLException;
    }

    private final String catalog;
    private final String url;
    private final Properties properties;
    private final Semaphore connectionPermits;
    private final Semaphore lockWaitPermits;
    private final OutageRetry outageRetry;
    private final Duration readTimeout;
    private final Duration metadataTimeout;
    private final boolean maySendJvmZone;
    private final long fetchBytes;

    PostgresDatabase(
            String catalog,
            String url,
            Properties credentials,
            int maxConnectionCount,
            Duration outageTimeout,
            Duration readTimeout) {
        this.catalog = catalog;
        this.readTimeout = readTimeout;
        metadataTimeout = Collections.min(List.of(METADATA_TIMEOUT, readTimeout));
        connectionPermits = new Semaphore(maxConnectionCount, true);
        lockWaitPermits = new Semaphore(maxConnectionCount / 2);
        outageRetry = new OutageRetry(outageTimeout);
        properties = new Properties(credentials);
        properties.setProperty("ApplicationName", "Bobbin");
        properties.setProperty("socketTimeout", String.valueOf(Math.max(1, metadataTimeout.toSeconds())));
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty(
                "maxResultBuffer", String.valueOf(Runtime.getRuntime().maxMemory() / 32));
        PGProperty.SOCKET_FACTORY.set(properties, StartupFilterSocketFactory.class.getName());
        // The URL's parameters override the properties, and the last of a name wins.
        Properties effective = requireNonNull(Driver.parseURL(url, properties));
        properties.setProperty(
                StartupFilterTlsFactory.DELEGATE_PROPERTY,
                requireNonNull(PGProperty.SSL_FACTORY.getOrDefault(effective)));
        this.url = url + (url.contains("?") ? "&" : "?") + "sslfactory=" + StartupFilterTlsFactory.class.getName();
        maySendJvmZone =
                !StartupFilterSocketFactory.class.getName().equals(PGProperty.SOCKET_FACTORY.getOrDefault(effective))
                        || !Strings.nullToEmpty(PGProperty.GSS_ENC_MODE.getOrDefault(effective))
                                .matches("(?i)allow|disable");
        try {
            long bufferBytes =
                    PGPropertyMaxResultBufferParser.parseProperty(PGProperty.MAX_RESULT_BUFFER.getOrDefault(effective));
            fetchBytes = bufferBytes > 0 ? Math.min(bufferBytes / 2, MAX_FETCH_BYTES) : MAX_FETCH_BYTES;
        } catch (SQLException e) {
            throw createError(e);
        }
    }

    PostgresSession createScanSession() {
        return new PostgresSession(this, readTimeout);
    }

    boolean maySendJvmZone() {
        return maySendJvmZone;
    }

    /** Returns the size of a fetch, which leaves half of the driver's buffer for its last row. */
    long getFetchBytes() {
        return fetchBytes;
    }

    /**
     * Runs {@code request} with a {@code lock_timeout}. Half of the connections may wait in a lock's queue, which consecutive writers cannot starve.
     * The others give up soon, and at once if another request needs a connection.
     */
    <T> T executeWithLockTimeout(Connection connection, Request<T> request) throws SQLException {
        boolean staysInQueue = lockWaitPermits.tryAcquire();
        try (Statement statement = connection.createStatement()) {
            if (!staysInQueue) {
                statement.execute(
                        connectionPermits.hasQueuedThreads()
                                ? PostgresMetadata.SET_LOCK_TIMEOUT
                                : "SET LOCAL lock_timeout = '5s'");
            }
            T result = request.execute(connection);
            statement.execute("SET LOCAL lock_timeout TO DEFAULT");
            return result;
        } finally {
            if (staysInQueue) {
                lockWaitPermits.release();
            }
        }
    }

    /** Runs a short request on a connection of its own, and repeats it during an outage. */
    <T> T queryMetadata(Request<T> request) {
        try (PostgresSession session = new PostgresSession(this, metadataTimeout)) {
            return session.executeFirstRequest(request, outageRetry, PostgresDatabase::isTransient);
        }
    }

    /** Waits for a free connection, and then for the end of an outage. The caller passes the result to {@link #releaseConnection}. */
    Connection acquireConnection(Duration timeout) {
        try {
            if (!connectionPermits.tryAcquire(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new BobbinException(
                        ConnectorErrorCode.JDBC_ERROR,
                        "Catalog %s had no free connection for %d s; raise postgresql.max-connections"
                                .formatted(catalog, timeout.toSeconds()));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The wait for a connection was interrupted");
        }
        try {
            return outageRetry.call(
                    failure -> failure instanceof BobbinException error
                            && error.getFailure().retryable(),
                    this::openConnection);
        } catch (RuntimeException e) {
            connectionPermits.release();
            throw e;
        }
    }

    private Connection openConnection() {
        try {
            return requireNonNull(new Driver().connect(url, properties));
        } catch (SQLException e) {
            throw createError(e);
        }
    }

    /** Closes the socket without waiting for the server, which then rolls the transaction back. */
    void releaseConnection(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw createError(e);
        } finally {
            connectionPermits.release();
        }
    }

    private static boolean isTransient(SQLException error) {
        return TRANSIENT_STATES
                        .matcher(Strings.nullToEmpty(error.getSQLState()))
                        .matches()
                && !exceedsBuffer(error);
    }

    /** The driver reports this with the state of a connection failure. */
    private static boolean exceedsBuffer(SQLException error) {
        return Strings.nullToEmpty(error.getMessage()).startsWith("Result set exceeded maxResultBuffer");
    }

    BobbinException createError(SQLException cause) {
        String detail = cause.getCause() instanceof IOException failure ? " (%s)".formatted(failure) : "";
        if (exceedsBuffer(cause)) {
            detail = ". A row may have a 64th of the heap; raise the workers' memory";
        }
        return new BobbinException(
                isTransient(cause) ? ConnectorErrorCode.JDBC_ERROR : ConnectorErrorCode.JDBC_NON_TRANSIENT_ERROR,
                "A request to the database of catalog %s failed: %s%s".formatted(catalog, cause.getMessage(), detail),
                cause);
    }
}
