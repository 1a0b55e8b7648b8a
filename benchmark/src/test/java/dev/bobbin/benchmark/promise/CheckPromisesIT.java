package dev.bobbin.benchmark.promise;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.process.ChildProcess;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * A short promise check with real processes. Only HAProxy hides a gateway's kill from the Python client, so that fault needs the
 * tools that {@code .ci/run} installs; without them the test restarts a gateway gracefully.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CheckPromisesIT {
    @Test
    void thePromisesHoldWhileNodesOfEachRoleFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        List<String> arguments = new ArrayList<>(List.of("--state-dir", directory.toString()));
        arguments.addAll(List.of("--seed", "1", "--fault-count", "4", "--outage", "1s", "--clients", "3"));
        arguments.addAll(List.of("--queries", "short_aggregate,three_way_join,ordered_pages", "--damage-files"));
        String python = System.getProperty(ChildProcess.PYTHON_PROPERTY, "");
        if (python.isEmpty()) {
            arguments.addAll(List.of("--faults", "kill_rack,pause_leader,corrupt_spool,restart_gateway"));
        } else {
            arguments.addAll(List.of("--python", python, "--haproxy", "../deploy/haproxy.cfg"));
            arguments.addAll(List.of("--faults", "kill_rack,pause_leader,corrupt_spool,kill_gateways_without_store"));
        }
        arguments.addAll(List.of("--", "--worker-threads", "1", "--set", "query.result-retention=15s"));
        assertThat(findViolations(arguments)).isEmpty();
    }

    @Test
    void resumesExportsAndUndropsHoldWhileCommitsPauseAndTheObjectStoreFails(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        List<String> arguments = new ArrayList<>(List.of("--state-dir", directory.toString()));
        // A pause of 6 s outlasts the election, so the successor repeats the commit before the paused leader continues
        // it.
        arguments.addAll(List.of("--seed", "1", "--fault-count", "8", "--outage", "6s", "--clients", "0"));
        arguments.addAll(List.of("--resume-clients", "1", "--export-clients", "1", "--undrop-clients", "1"));
        // The think time makes the number of statements, whose outcomes the heaps still hold at the end, independent of
        // the cores.
        arguments.addAll(List.of("--think-time", "2s"));
        arguments.addAll(
                List.of("--faults", "pause_before_commit,pause_during_commit,pause_after_commit,fail_object_store"));
        arguments.addAll(List.of("--", "--workers", "2", "--worker-threads", "1"));

        assertThat(findViolations(arguments)).isEmpty();
    }

    /** Runs a check with {@code --fault-count}, and returns the report's lines of violations. */
    static List<String> findViolations(List<String> arguments) {
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new CheckPromisesCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(output, true))
                .execute(arguments.toArray(String[]::new));

        String report = output.toString();
        System.out.print(report);
        List<String> violations =
                report.lines().filter(line -> line.startsWith("VIOLATION ")).toList();
        assertThat(report)
                .contains("violations: " + violations.size() + " ")
                .contains("faults: " + arguments.get(arguments.indexOf("--fault-count") + 1) + " ")
                .containsPattern("finished=[1-9]");
        assertThat(exitCode).isEqualTo(violations.isEmpty() ? 0 : 1);
        return violations;
    }
}
