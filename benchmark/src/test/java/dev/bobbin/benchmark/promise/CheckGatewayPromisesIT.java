package dev.bobbin.benchmark.promise;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.process.ChildProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short promise check that kills the only gateway, which has the embedded store and no proxy. */
class CheckGatewayPromisesIT {
    private static final String GATEWAY_KILL_PREFIX = "VIOLATION GATEWAY_KILL ";

    private static List<String> violations;

    @BeforeAll
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void runCheck(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        // A limit of two live queries keeps the other clients' statements in the store's queue during each kill.
        List<String> arguments =
                new ArrayList<>(List.of("--state-dir", directory.toString(), "--max-live-queries", "2"));
        arguments.addAll(List.of("--seed", "1", "--fault-count", "4", "--faults", "kill_gateway", "--clients", "6"));
        arguments.addAll(List.of("--queries", "short_aggregate,ordered_pages", "--client-kinds", "http"));
        // The stock clients run as other users, so that a query that one of them abandons takes none of the two slots.
        String python = System.getProperty(ChildProcess.PYTHON_PROPERTY, "");
        arguments.add("--short-clients");
        arguments.addAll(python.isEmpty() ? List.of("jdbc") : List.of("jdbc,python", "--python", python));
        arguments.addAll(
                List.of("--", "--workers", "2", "--worker-threads", "1", "--set", "query.result-retention=15s"));

        violations = CheckPromisesIT.findViolations(arguments);
    }

    /**
     * Whether a kill hits a stock client is chance. {@code KnownSubmissionIssuesTest} and {@code TruncatedResponseIT} show each of the three
     * ways in which it can, and the checker gives no other failure that prefix.
     */
    @Test
    void theOtherPromisesHold() {
        assertThat(violations).allMatch(violation -> violation.startsWith(GATEWAY_KILL_PREFIX));
    }
}
