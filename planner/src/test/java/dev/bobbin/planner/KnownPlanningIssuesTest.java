package dev.bobbin.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import dev.bobbin.connectors.registry.Catalogs;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KnownPlanningIssuesTest {
    /** The statement may be refused. Planning runs on other threads, so the allocations of all threads count. */
    @Test
    @ExpectedFailure("planning-exhausts-heap")
    void memoryForPlanningIsNotTheProductOfColumnCountAndNameLength() {
        Planner planner = new Planner(Catalogs.of(Map.of()));
        Session session = Session.of("user", null, null, 0);
        var _ = planner.plan("SELECT t.* FROM (SELECT 1 AS a) t", session);
        String sql = "SELECT %s t.* FROM (SELECT 1 AS %s) t".formatted("t.*,".repeat(1000), "a".repeat(100_000));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getTotalThreadAllocatedBytes();
        assertThat(catchThrowable(() -> planner.plan(sql, session)))
                .matches(thrown -> thrown == null || thrown instanceof BobbinException);
        assertThat(threads.getTotalThreadAllocatedBytes() - startBytes)
                .as("the bytes allocated for %d characters", sql.length())
                .isLessThan(64 << 20);
    }
}
