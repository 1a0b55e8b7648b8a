package dev.bobbin.benchmark.promise.load;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.benchmark.promise.history.CancellationOutcome;
import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.benchmark.promise.history.ReportedAttempt;
import dev.bobbin.benchmark.promise.load.ProtocolClient.Behavior;
import dev.bobbin.cli.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Runs a query through any kind of client, and returns what that client received. It is thread-safe. */
public final class Clients implements AutoCloseable {
    /** An interpreter runs one thread at a time. With hundreds of queries it falls minutes behind. */
    private static final int MAX_CALLS_PER_INTERPRETER = 24;

    private final GatewayConnection connection;
    private final @Nullable Path pythonInterpreter;

    @GuardedBy("this")
    private final List<PythonClient> pythonClients = new ArrayList<>();

    private final PrintWriter log;

    Clients(List<URI> servers, @Nullable Path pythonInterpreter, PrintWriter log) {
        this.connection = new GatewayConnection(servers);
        this.pythonInterpreter = pythonInterpreter;
        this.log = log;
    }

    public Observation observeQuery(ClientKind kind, ClientQuery query) throws InterruptedException {
        return observeQuery(kind, query, Behavior.READ_ONCE);
    }

    /** Runs a query that must succeed, because no fault is injected meanwhile. */
    Observation observeWithoutFault(ClientKind kind, ClientQuery query) throws InterruptedException {
        Observation observation = observeQuery(kind, query);
        if (observation.error() != null) {
            throw new CommandException(
                    "%s failed without a fault: %s".formatted(observation.describe(), observation.error()));
        }
        return observation;
    }

    /** @param behavior applies to {@link ClientKind#HTTP} only */
    Observation observeQuery(ClientKind kind, ClientQuery query, Behavior behavior) throws InterruptedException {
        Recorder recorder = new Recorder(kind, query);
        Future<Boolean> execution = BackgroundThreads.start(() -> {
            switch (kind) {
                case JDBC -> new JdbcClient(connection.takeServer()).execute(query, recorder);
                case HTTP -> new ProtocolClient(connection, query, recorder).execute(behavior);
                case PYTHON -> takePythonClient().execute(connection.takeServer(), query, recorder);
            }
            return true;
        });
        try {
            execution.get(query.timeout().toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            recorder.recordError(QueryError.UNNAMED, e.toString());
            execution.cancel(true);
        }
        Observation observation = recorder.finish();
        if (observation.error() != null
                && observation.cancel() == CancellationOutcome.NONE
                && !query.allowedErrorNames().contains(observation.error().name())) {
            log.printf("%s: %s%n", observation.describe(), observation.error());
        }
        return addAttempts(observation);
    }

    /** Runs a statement that is not part of the history. */
    void executeStatement(String sql) throws SQLException {
        try (Connection connection = openJdbcConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    Connection openJdbcConnection() throws SQLException {
        return JdbcClient.connect(connection.takeServer(), ClientQuery.DEFAULT_USER);
    }

    long readCpuMillis(Observation observation) throws IOException, InterruptedException {
        return readReport(observation).requiredAt("/statistics/cpuMillis").asLong();
    }

    List<ReportedAttempt> readAttempts(Observation observation) throws IOException, InterruptedException {
        return AttemptReader.parseAttempts(readReport(observation));
    }

    private JsonNode readReport(Observation observation) throws IOException, InterruptedException {
        return new AttemptReader(connection)
                .readReport(observation.query().user(), observation.queryIds().getFirst());
    }

    private synchronized PythonClient takePythonClient() throws IOException {
        Optional<PythonClient> leastBusy = pythonClients.stream()
                .min(Comparator.comparingInt(PythonClient::countCalls))
                .filter(client -> client.countCalls() < MAX_CALLS_PER_INTERPRETER);
        if (leastBusy.isPresent()) {
            return leastBusy.get();
        }
        pythonClients.add(new PythonClient(Objects.requireNonNull(pythonInterpreter)));
        return pythonClients.getLast();
    }

    private Observation addAttempts(Observation observation) throws InterruptedException {
        if (observation.queryIds().stream().allMatch(id -> id.startsWith("refused_"))) {
            return observation;
        }
        try {
            return observation.withAttempts(new AttemptReader(connection)
                    .readAudit(
                            observation.query().user(), observation.queryIds().getFirst()));
        } catch (IOException e) {
            // The checker reports the missing attempts.
            log.printf("Cannot read the attempts of %s: %s%n", observation.describe(), e);
            return observation;
        }
    }

    @Override
    public synchronized void close() {
        connection.close();
        pythonClients.forEach(PythonClient::close);
    }
}
