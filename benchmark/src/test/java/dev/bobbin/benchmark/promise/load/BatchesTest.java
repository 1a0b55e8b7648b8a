package dev.bobbin.benchmark.promise.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants files in a directory of exports or dropped tables. The statement of batch 1 succeeded, and that of batch 2 failed. */
class BatchesTest {
    private final Batches batches = new Batches();

    @TempDir
    Path directory;

    @BeforeEach
    void writeFirstBatch() throws IOException, SQLException {
        Recorder recorder = new Recorder(ClientKind.HTTP, Batches.createTableAs("export", "t", 1));
        batches.recordOutcome(1, recorder.finish());
        recorder.recordError("USER_CANCELED", null);
        batches.recordOutcome(2, recorder.finish());
        writeFile("t1/part-0.parquet", 1, 1, 100);
        writeFile("t1/part-1.parquet", 1, 101, Batches.ROW_COUNT);
    }

    @Test
    void rejectsAMissingFile() throws IOException, SQLException {
        assertThat(findViolations(directory)).isEmpty();
        Files.delete(directory.resolve("t1/part-0.parquet"));
        assertThat(findViolations(directory)).singleElement().asString().contains("batch 1 ");
    }

    @Test
    void rejectsAStagedFileThatStays() throws IOException, SQLException {
        writeFile("t1/.bobbin-export-key/attempt.parquet", 1, 1, 100);
        assertThat(findViolations(directory)).singleElement().asString().contains("batch 1 ");
    }

    @Test
    void rejectsAFileOfAFailedStatement() throws IOException, SQLException {
        writeFile("t2/part-0.parquet", 2, 1, 100);
        assertThat(findViolations(directory)).singleElement().asString().contains("batch 2 ");
    }

    @Test
    void rejectsABatchInTwoDirectories() throws IOException, SQLException {
        writeFile("t3/part-0.parquet", 1, 1, Batches.ROW_COUNT);
        assertThat(findViolations(directory.resolve("t1"), directory.resolve("t3")))
                .hasSize(1);
    }

    private List<Violation> findViolations(Path... directories) throws SQLException {
        return batches.auditFiles("the files", List.of(directories)).findViolations();
    }

    private void writeFile(String name, long batch, long firstId, long lastId) throws IOException, SQLException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (SELECT %d AS batch, id FROM generate_series(%d, %d) t(id)) TO '%s'"
                    .formatted(batch, firstId, lastId, file));
        }
    }
}
