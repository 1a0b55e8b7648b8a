package dev.bobbin.benchmark.promise.load;

import com.google.common.collect.Lists;
import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.history.TableAudit;
import dev.bobbin.benchmark.promise.history.TableAudit.Content;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Numbers batches of rows that all have the same keys, and compares what a reader finds with the outcome of each batch's statement. */
final class Batches {
    static final long ROW_COUNT = 15_000;

    private static final String READ_NAME = "read_batch";
    private static final String AGGREGATES = "count(*), count(DISTINCT id), sum(id)";
    private static final Content EXPECTED = new Content(ROW_COUNT, ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) / 2);
    private static final int MAX_TABLES_PER_QUERY = 50;

    private final AtomicLong batchCount = new AtomicLong();
    private final Map<Long, Observation> statementsByBatch = new ConcurrentHashMap<>();

    /** Returns a statement that creates {@code table} with the batch's rows. */
    static ClientQuery createTableAs(String name, String table, long batch) {
        // The source has two splits, so that a commit has the files of two tasks.
        String sql = """
            CREATE TABLE %s AS SELECT BIGINT '%d' AS batch, c_custkey / 10 AS id FROM tpch.sf1.customer WHERE c_custkey %% 10 = 0""".formatted(table, batch);
        return ClientQuery.create(name, sql, Map.of("max_task_input_size", "16kB"));
    }

    /** Returns a query of a table that must have exactly one batch. */
    static ClientQuery createRead(String table) {
        return ClientQuery.create(READ_NAME, "SELECT %s FROM %s".formatted(AGGREGATES, table), Map.of());
    }

    static List<ReferenceAnswer> listReadReferences() {
        Answer.Builder rows = new Answer.Builder();
        rows.addRow("[%d,%d,%d]".formatted(EXPECTED.rowCount(), EXPECTED.distinctKeyCount(), EXPECTED.keySum()));
        return ReferenceAnswer.createForAllClients(READ_NAME, rows.build());
    }

    long takeBatch() {
        return batchCount.incrementAndGet();
    }

    /** Sets the statement whose outcome decides whether the batch must exist, and returns it. */
    Observation recordOutcome(long batch, Observation statement) {
        statementsByBatch.put(batch, statement);
        return statement;
    }

    /** Reads every table that {@code schema} lists. */
    TableAudit auditSchema(String reader, Clients clients, String schema) throws SQLException {
        try (Connection connection = clients.openJdbcConnection();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SHOW TABLES FROM " + schema)) {
            List<String> scans = new ArrayList<>();
            while (rows.next()) {
                scans.add("SELECT batch, id FROM %s.%s".formatted(schema, rows.getString(1)));
            }
            return auditRelations(
                    reader,
                    connection,
                    Lists.transform(
                            Lists.partition(scans, MAX_TABLES_PER_QUERY),
                            group -> "(" + String.join(" UNION ALL ", group) + ")"));
        }
    }

    /** Reads every Parquet file below {@code directories} with DuckDB, so that a file that no table lists adds rows. */
    TableAudit auditFiles(String reader, List<Path> directories) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
            return auditRelations(
                    reader,
                    connection,
                    Lists.transform(directories, "read_parquet('%s/**/*.parquet', union_by_name = true)"::formatted));
        }
    }

    TableAudit auditRelations(String reader, Connection connection, List<String> relations) throws SQLException {
        Map<Long, Content> contents = new HashMap<>();
        for (String relation : relations) {
            try (Statement statement = connection.createStatement();
                    ResultSet rows = statement.executeQuery(
                            "SELECT batch, %s FROM %s GROUP BY 1".formatted(AGGREGATES, relation))) {
                while (rows.next()) {
                    contents.merge(
                            rows.getLong(1),
                            new Content(rows.getLong(2), rows.getLong(3), rows.getLong(4)),
                            Content::add);
                }
            }
        }
        return new TableAudit(reader, Map.copyOf(statementsByBatch), EXPECTED, contents);
    }
}
