package dev.bobbin.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.gateway.util.Deadline;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SubmissionMemoryTest {
    private static final long MEGABYTE = 1 << 20;

    @Test
    void oneUserTakesAtMostHalfAndSmallStatementsNeverWait() throws InterruptedException {
        SubmissionMemory memory = new SubmissionMemory(2 * MEGABYTE);
        Deadline now = Deadline.after(Duration.ZERO);
        assertThat(memory.reserveBytes("alice", MEGABYTE, now)).isTrue();
        assertThat(memory.reserveBytes("alice", MEGABYTE, now)).isFalse();
        assertThat(memory.reserveBytes("bob", 3 * MEGABYTE, now)).isTrue();
        assertThat(memory.reserveBytes("carol", MEGABYTE, now)).isFalse();
        assertThat(memory.reserveBytes("alice", 1000, now)).isTrue();
        memory.releaseBytes("alice", MEGABYTE);
        assertThat(memory.reserveBytes("carol", MEGABYTE, now)).isTrue();
    }
}
