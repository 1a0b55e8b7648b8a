package dev.bobbin.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.base.Ticker;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.NameHeaders;
import dev.bobbin.cli.support.RequestFailures;
import dev.bobbin.http.protocol.ProtocolHeaders;
import io.airlift.units.Duration;
import io.trino.client.ClientSession;
import io.trino.client.Column;
import io.trino.client.QueryError;
import io.trino.client.QueryStatusInfo;
import io.trino.client.ResultRowsDecoder;
import io.trino.client.StatementClient;
import io.trino.client.StatementClientFactory;
import java.net.URI;
import java.net.URLEncoder;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import org.jspecify.annotations.Nullable;

/** Runs statements over the Trino client protocol, and carries the session state from one to the next. */
public final class SqlSession {
    private static final Duration RETRY_TIMEOUT = new Duration(2, MINUTES);
    private static final Set<String> CAPABILITIES = Set.of("PATH", "PARAMETRIC_DATETIME", "NUMBER");

    private final OkHttpClient httpClient;
    /** These are not in {@code session}, because the Trino client refuses a value beyond ASCII. */
    private Map<String, String> properties;

    /** The user, catalog and schema by their headers, for the same reason. */
    private final Map<String, String> namesByHeader = new ConcurrentHashMap<>();

    private ClientSession session;
    private volatile @Nullable StatementClient runningStatement;
    private volatile boolean canceled;

    public SqlSession(OkHttpClient httpClient, ClientSession session, Map<String, String> properties) {
        this.httpClient = httpClient;
        session.getUser().ifPresent(user -> namesByHeader.put(ProtocolHeaders.USER, user));
        session.getCatalog().ifPresent(catalog -> namesByHeader.put(ProtocolHeaders.CATALOG, catalog));
        session.getSchema().ifPresent(schema -> namesByHeader.put(ProtocolHeaders.SCHEMA, schema));
        this.session = ClientSession.builder(session)
                .user(Optional.empty())
                .catalog(null)
                .schema(null)
                .build();
        this.properties = properties;
    }

    public static ClientSession.Builder createSessionBuilder(URI server, String user) {
        return ClientSession.builder()
                .server(server)
                .user(Optional.of(user))
                .source("bobbin-cli")
                .timeZone(ZoneId.systemDefault())
                .locale(Locale.getDefault())
                .clientRequestTimeout(RETRY_TIMEOUT);
    }

    /**
     * Runs one statement and returns its final status.
     *
     * @throws CommandException if it fails or is cancelled
     */
    public QueryStatusInfo execute(String sql, QueryListener listener) {
        if (canceled) {
            throw new CommandException("The remaining statements were cancelled");
        }
        try (StatementClient statement = startStatement(sql, listener)) {
            runningStatement = statement;
            if (canceled) {
                // The cancel arrived during the POST. The statement has not started, because only a poll starts it.
                statement.close();
            }
            while (statement.isRunning()) {
                QueryStatusInfo status = statement.currentStatusInfo();
                listener.onProgress(status);
                List<Column> columns = status.getColumns();
                if (columns != null) {
                    new ResultRowsDecoder()
                            .toRows(DecodableColumns.replaceNestedKeys(columns), statement.currentData())
                            .forEach(row -> listener.onRow(columns, new ArrayList<>(row)));
                }
                advanceStatement(statement);
            }
            if (statement.isClientAborted()) {
                throw new CommandException(
                        "The query was cancelled. A change that had started to commit still takes effect; system.runtime.queries has the outcome");
            }
            updateSession(statement);
            QueryStatusInfo status = statement.finalStatusInfo();
            QueryError error = status.getError();
            if (error != null) {
                throw new CommandException("Query %s failed with %s: %s"
                        .formatted(status.getId(), error.getErrorName(), error.getMessage()));
            }
            return status;
        } finally {
            runningStatement = null;
        }
    }

    /** Cancels the running statement, and every later one until {@link #resetCancellation}. Any thread may call this. */
    public void cancel() {
        canceled = true;
        StatementClient statement = runningStatement;
        if (statement != null) {
            statement.close();
        }
    }

    void resetCancellation() {
        canceled = false;
    }

    public Optional<String> findSchema() {
        return Optional.ofNullable(namesByHeader.get(ProtocolHeaders.SCHEMA));
    }

    private StatementClient startStatement(String sql, QueryListener listener) {
        OkHttpClient.Builder builder = httpClient
                .newBuilder()
                .addInterceptor(new WaitReasonInterceptor(listener::onWait, Ticker.systemTicker()));
        builder.interceptors().addFirst(chain -> chain.proceed(addNames(addProperties(chain.request()))));
        OkHttpClient client = builder.build();
        try {
            return StatementClientFactory.newStatementClient(client, session, sql, Optional.of(CAPABILITIES));
        } catch (RuntimeException e) {
            throw convertException(e);
        }
    }

    private Request addNames(Request request) {
        Request named = request;
        for (Map.Entry<String, String> name : namesByHeader.entrySet()) {
            named = NameHeaders.setName(named, name.getKey(), name.getValue());
        }
        return named;
    }

    private Request addProperties(Request request) {
        Request.Builder builder = request.newBuilder();
        if (request.method().equals("POST")) {
            properties.forEach((name, value) -> builder.addHeader(
                    ProtocolHeaders.SESSION, URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8)));
        }
        return builder.build();
    }

    private void advanceStatement(StatementClient statement) {
        try {
            statement.advance();
        } catch (RuntimeException e) {
            throw convertException(e);
        }
    }

    private CommandException convertException(RuntimeException exception) {
        Throwable cause = exception.getCause() == null ? exception : exception.getCause();
        return RequestFailures.createException(session.getServer(), cause);
    }

    private void updateSession(StatementClient statement) {
        ClientSession.Builder builder = ClientSession.builder(session);
        statement.getSetCatalog().ifPresent(catalog -> namesByHeader.put(ProtocolHeaders.CATALOG, catalog));
        statement.getSetSchema().ifPresent(schema -> namesByHeader.put(ProtocolHeaders.SCHEMA, schema));
        statement.getSetPath().ifPresent(builder::path);
        if (statement.isClearTransactionId()) {
            builder.transactionId(null);
        }
        if (statement.getStartedTransactionId() != null) {
            builder.transactionId(statement.getStartedTransactionId());
        }
        properties =
                updateEntries(properties, statement.getSetSessionProperties(), statement.getResetSessionProperties());
        session = builder.preparedStatements(updateEntries(
                        session.getPreparedStatements(),
                        statement.getAddedPreparedStatements(),
                        statement.getDeallocatedPreparedStatements()))
                .build();
    }

    private static Map<String, String> updateEntries(
            Map<String, String> current, Map<String, String> added, Set<String> removed) {
        Map<String, String> updated = new HashMap<>(current);
        updated.putAll(added);
        updated.keySet().removeAll(removed);
        return updated;
    }
}
