package dev.bobbin.benchmark.promise.load;

import com.google.common.base.Throwables;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.StandardErrorCode;
import io.trino.jdbc.TrinoConnection;
import io.trino.jdbc.TrinoStatement;
import java.io.EOFException;
import java.net.SocketException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Runs queries through the stock JDBC driver at its default settings. */
record JdbcClient(URI server) {
    static Connection connect(URI server, String user) throws SQLException {
        return DriverManager.getConnection("jdbc:trino://" + server.getAuthority(), user, null);
    }

    void execute(ClientQuery query, Recorder recorder) {
        try (Connection connection = connect(server, query.user());
                Statement statement = connection.createStatement()) {
            query.sessionProperties().forEach(connection.unwrap(TrinoConnection.class)::setSessionProperty);
            statement
                    .unwrap(TrinoStatement.class)
                    .setProgressMonitor(stats -> recorder.recordStatus(
                            stats.getQueryId(), stats.getCompletedSplits(), stats.getElapsedTimeMillis()));
            if (!statement.execute(query.sql())) {
                recorder.recordRow("[" + statement.getLargeUpdateCount() + "]");
                return;
            }
            try (ResultSet rows = statement.getResultSet()) {
                int columnCount = rows.getMetaData().getColumnCount();
                while (rows.next()) {
                    StringJoiner text = new StringJoiner(",", "[", "]");
                    for (int column = 1; column <= columnCount; column++) {
                        // Double.toString gives different text for different bits.
                        text.add(String.valueOf(rows.getObject(column)));
                    }
                    recorder.recordRow(text.toString());
                }
            }
        } catch (SQLException e) {
            String name = findErrorName(e);
            recorder.recordError(
                    name, e.getErrorCode() == 0 ? e + "; cause: " + Throwables.getRootCause(e) : e.getMessage());
        }
    }

    /** The driver exposes only the number of an error, which is 0 if the server sent none. */
    private static String findErrorName(SQLException exception) {
        return Stream.<ErrorCode>concat(
                        Arrays.stream(CoordinatorErrorCode.values()), Stream.of(StandardErrorCode.TRANSACTION_CONFLICT))
                .filter(code -> code.getNumber() == exception.getErrorCode())
                .map(ErrorCode::name)
                .findFirst()
                .orElse(
                        exception.getErrorCode() == 0
                                ? classifyTransportError(exception)
                                : "ERROR_" + exception.getErrorCode());
    }

    /** The driver has the same messages for a failure before and in a response, so only the stack trace distinguishes them. */
    private static String classifyTransportError(SQLException exception) {
        Throwable cause = Throwables.getRootCause(exception);
        if (cause instanceof SocketException || cause instanceof EOFException) {
            String stackTrace = Throwables.getStackTraceAsString(cause);
            if (stackTrace.contains("ResponseBodySource.read(")) {
                return QueryError.TRUNCATED;
            }
            if (stackTrace.contains("CallServerInterceptor.intercept(")) {
                return QueryError.UNANSWERED;
            }
        }
        return QueryError.UNNAMED;
    }
}
