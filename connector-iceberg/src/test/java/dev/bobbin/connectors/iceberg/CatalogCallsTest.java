package dev.bobbin.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.core.error.Failure;
import dev.bobbin.filesystem.OutageRetry;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.jdbc.UncheckedSQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogCallsTest {
    /** The leader repeats a commit with a retryable failure until {@code query.commit-timeout}. */
    @ParameterizedTest
    @CsvSource({"42501, false", "08006, true"})
    void aMissingPrivilegeIsNotRetryable(String sqlState, boolean isRetryable) {
        CatalogCalls calls = new CatalogCalls("lake", List.of(), new OutageRetry(Duration.ZERO));

        Throwable error = catchThrowable(() -> calls.run("read its ledger", () -> {
            throw new UncheckedSQLException(new SQLException("cause", sqlState), "The database failed");
        }));

        assertThat(Failure.from(error).retryable()).isEqualTo(isRetryable);
    }
}
