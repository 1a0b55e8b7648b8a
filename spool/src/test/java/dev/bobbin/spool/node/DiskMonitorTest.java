package dev.bobbin.spool.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.bobbin.spool.DiskStatus.Health;
import dev.bobbin.spool.node.DiskMonitor.Kind;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An operation is pending while the test runs inside it. */
class DiskMonitorTest {
    private long nowSeconds;
    private final DiskMonitor monitor = new DiskMonitor(
            new Ticker() {
                @Override
                public long read() {
                    return Duration.ofSeconds(nowSeconds).toNanos();
                }
            },
            Duration.ofSeconds(20));

    @Test
    void syncStallsAlthoughThePageCacheCompletesReadsAndWrites() throws IOException {
        monitor.runOperation(Kind.SYNC, () -> {
            nowSeconds += 20;
            monitor.runOperation(Kind.READ, () -> {});
            monitor.runOperation(Kind.WRITE, () -> {});
            assertThat(monitor.getHealth()).isEqualTo(Health.WRITES_STALLED);
        });

        assertThat(monitor.getHealth()).isEqualTo(Health.HEALTHY);
    }

    @Test
    void idleTimeDoesNotCountTowardAStall() throws IOException {
        nowSeconds += 100;
        monitor.runOperation(Kind.READ, () -> {
            nowSeconds += 19;
            assertThat(monitor.getHealth()).isEqualTo(Health.HEALTHY);
            nowSeconds += 1;
            assertThat(monitor.getHealth()).isEqualTo(Health.READS_STALLED);
        });
    }

    @Test
    void slowDiskThatCompletesOtherSyncsIsHealthy() throws IOException {
        monitor.runOperation(Kind.SYNC, () -> {
            for (int syncCount = 0; syncCount < 10; syncCount++) {
                monitor.runOperation(Kind.SYNC, () -> {
                    nowSeconds += 15;
                    assertThat(monitor.getHealth()).isEqualTo(Health.HEALTHY);
                });
            }
        });
    }
}
