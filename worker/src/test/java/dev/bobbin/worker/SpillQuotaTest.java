package dev.bobbin.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillQuotaTest {
    @Test
    void failsTheAttemptThatSpillsMostAndFreesItsShare(@TempDir Path directory) throws IOException {
        SpillQuota quota = new SpillQuota(directory, 1000);
        try (SpillQuota.Account small = quota.openAccount(createAttemptId(0))) {
            try (SpillQuota.Account large = quota.openAccount(createAttemptId(1))) {
                Files.createFile(large.getDirectory().resolve("spill"));
                large.addUsedBytes(950);
                small.addUsedBytes(100);
                assertThatThrownBy(() -> large.addUsedBytes(1)).isInstanceOfSatisfying(BobbinException.class, e -> {
                    assertThat(e.getFailure().name()).isEqualTo("EXCEEDED_SPILL_LIMIT");
                    assertThat(e.getFailure().retryable()).isFalse();
                });
            }
            small.addUsedBytes(900);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void optionalSpillsLeaveHalfOfTheLimitToOperators(@TempDir Path directory) throws IOException {
        SpillQuota quota = new SpillQuota(directory, 1000);
        try (SpillQuota.Account output = quota.openAccount(createAttemptId(0));
                SpillQuota.Account operators = quota.openAccount(createAttemptId(1))) {
            assertThat(output.tryReserve(400)).isTrue();
            assertThat(output.tryReserve(101)).isFalse();
            operators.addUsedBytes(600);
            assertThat(output.tryReserve(1)).isFalse();
        }
        assertThat(quota.openAccount(createAttemptId(2)).tryReserve(500)).isTrue();
    }

    private static AttemptId createAttemptId(int taskIndex) {
        return new AttemptId(new TaskId(new QueryId("q_c1"), 0, taskIndex), 0, 1, 0);
    }
}
