package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** The known issues of a JDBC catalog in SQLite. */
class KnownSqliteIssuesTest extends CatalogFixture {
    KnownSqliteIssuesTest() {
        super("iceberg-jdbc");
    }

    /** PostgreSQL ends such a transaction after 5 s. */
    @Test
    @ExpectedFailure("paused-writer-blocks-sqlite-catalog")
    void commitsWhileAnotherWriterIsPausedInItsTransaction() throws SQLException {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        try (ExecutorService client = Executors.newSingleThreadExecutor();
                Connection paused = DriverManager.getConnection(properties.get("uri"));
                Statement statement = paused.createStatement()) {
            statement.execute("BEGIN IMMEDIATE");

            assertThat(client.submit(() -> first.execute(insert))).succeedsWithin(Duration.ofSeconds(7));
        }
    }
}
