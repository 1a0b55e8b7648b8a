package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.PromiseChecker;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.history.TableAudit;
import dev.bobbin.benchmark.promise.load.ProtocolClient.Behavior;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A partitioned Iceberg table, into which each INSERT writes the same keys under a new batch number. */
public final class InsertTable {
    private static final String QUERY_NAME = "insert";
    private static final String MERGE_NAME = "merge";
    private static final String OPTIMIZE_NAME = "optimize";
    private static final String SCHEMA = "iceberg.promise_check";

    private final Clients clients;
    /** The catalog may still have the table of an earlier deployment. */
    private final String name = "batches_" + System.currentTimeMillis();

    private final Batches batches = new Batches();

    InsertTable(Clients clients) {
        this.clients = clients;
    }

    static List<ReferenceAnswer> listReferences() {
        return Stream.of(
                        ReferenceAnswer.createForAllClients(QUERY_NAME, Answer.ofValue(Batches.ROW_COUNT)),
                        ReferenceAnswer.createForAllClients(MERGE_NAME, Answer.ofValue(2 * Batches.ROW_COUNT)),
                        ReferenceAnswer.createForAllClients(OPTIMIZE_NAME, new Answer.Builder().build()))
                .flatMap(List::stream)
                .toList();
    }

    void create() throws SQLException {
        try (Connection connection = clients.openJdbcConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA IF NOT EXISTS " + SCHEMA);
            statement.execute(
                    "CREATE TABLE %s.%s (batch BIGINT, id BIGINT, part BIGINT) WITH (partitioning = ARRAY['part'])"
                            .formatted(SCHEMA, name));
        }
    }

    Observation insertBatch(ClientKind kind, Behavior behavior) throws InterruptedException {
        long batch = batches.takeBatch();
        return batches.recordOutcome(batch, clients.observeQuery(kind, createInsert(batch), behavior));
    }

    Batches getBatches() {
        return batches;
    }

    ClientQuery createInsert(long batch) {
        String sql = "INSERT INTO %s.%s SELECT %d, c_custkey, c_custkey %% 3 FROM tpch.\"sf0.1\".customer"
                .formatted(SCHEMA, name, batch);
        return ClientQuery.create(QUERY_NAME, sql, Map.of("max_task_input_size", "16kB"));
    }

    /**
     * Adds a batch, and permutes the keys of the first one. That keeps its content only if each row is updated exactly once. The new
     * batch matches no row, so the audit finds it twice if a submission that reported a conflict has committed.
     */
    List<Observation> mergeBatch(ClientKind kind, Behavior behavior) throws InterruptedException {
        long batch = batches.takeBatch();
        String sql = """
    MERGE INTO %s.%s t USING (SELECT batch, c_custkey AS id FROM tpch."sf0.1".customer, (VALUES 1, %d) b(batch)) s
    ON t.batch = s.batch AND t.id = s.id AND s.batch = 1 WHEN MATCHED THEN UPDATE SET id = t.id %% %d + 1
    WHEN NOT MATCHED THEN INSERT VALUES (s.batch, s.id, s.id %% 3)""".formatted(SCHEMA, name, batch, Batches.ROW_COUNT);
        List<Observation> submissions =
                observeUntilNoConflict(kind, ClientQuery.create(MERGE_NAME, sql, Map.of()), behavior);
        batches.recordOutcome(batch, submissions.getLast());
        return submissions;
    }

    List<Observation> optimizeTable() throws InterruptedException {
        return observeUntilNoConflict(
                ClientKind.HTTP,
                ClientQuery.create(
                        OPTIMIZE_NAME, "ALTER TABLE %s.%s EXECUTE optimize".formatted(SCHEMA, name), Map.of()),
                Behavior.READ_ONCE);
    }

    /** Returns every submission. All but the last failed with a conflict. */
    private List<Observation> observeUntilNoConflict(ClientKind kind, ClientQuery query, Behavior behavior)
            throws InterruptedException {
        List<Observation> observations = new ArrayList<>();
        do {
            observations.add(clients.observeQuery(kind, query, behavior));
        } while (observations.getLast().hasConflict() && observations.size() < PromiseChecker.MAX_SUBMISSION_COUNT);
        return observations;
    }

    /** Leaves each row in one data file, and no delete file. A file that no snapshot has listed stays, for the audit to find. */
    public void deleteReplacedFiles() throws SQLException {
        try (Connection connection = clients.openJdbcConnection();
                Statement statement = connection.createStatement()) {
            for (String procedure : List.of("optimize", "expire_snapshots(retention_threshold => '0s')")) {
                statement.execute("ALTER TABLE %s.%s EXECUTE %s".formatted(SCHEMA, name, procedure));
            }
            statement.execute("CALL iceberg.system.purge_garbage('promise_check', '%s')".formatted(name));
        }
    }

    public TableAudit auditTable() throws SQLException {
        try (Connection connection = clients.openJdbcConnection()) {
            return batches.auditRelations("the table", connection, List.of(SCHEMA + "." + name));
        }
    }

    public TableAudit auditFiles(Path stateDirectory) throws IOException, SQLException {
        try (Stream<Path> directories = Files.find(
                stateDirectory.resolve("warehouse"),
                3,
                (path, _) -> path.getFileName().toString().startsWith(name))) {
            Path directory =
                    directories.findFirst().orElseThrow(() -> new IOException("No directory of table " + name));
            return batches.auditFiles("the data files", List.of(directory));
        }
    }
}
