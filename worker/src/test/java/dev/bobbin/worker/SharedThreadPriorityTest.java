package dev.bobbin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.spool.SpoolControlMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SharedThreadPriorityTest {
    private static final int POLICY_FIELD_INDEX = 40;
    private static final String SCHED_IDLE = "5";

    private final RpcTransport transport = new RpcTransport(Configuration.of(Map.of()), "test", 1);

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    /** All transports of a process share the threads that look up names. An idle one of an earlier test hides the bug. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void sharedThreadDoesNotInheritThePriorityOfALongAttempt() throws IOException {
        transport.startThreads();
        int port = transport
                .listen(0, List.of(new Service<>(SpoolControlMessage.PROTOCOL, _ -> {})))
                .port();
        try (AttemptThreads threads = new AttemptThreads(true)) {
            threads.execute(
                    () -> transport
                            .connect(new NodeAddress("localhost", port), SpoolControlMessage.PROTOCOL, _ -> {})
                            .join(),
                    false);
        }
        assertThat(readLookupThreadPolicies()).doesNotContain(SCHED_IDLE);
    }

    private static List<String> readLookupThreadPolicies() throws IOException {
        List<String> policies = new ArrayList<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    String status = Files.readString(thread.resolve("stat"));
                    if (status.contains("(name-lookup")) {
                        policies.add(Splitter.on(' ').splitToList(status).get(POLICY_FIELD_INDEX));
                    }
                } catch (IOException _) {
                    // The thread has ended since the listing.
                }
            }
        }
        return policies;
    }
}
