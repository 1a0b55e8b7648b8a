package dev.bobbin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.bobbin.connectors.registry.Catalogs;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.plan.node.Values;
import dev.bobbin.plan.stage.Fragment;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.client.SpoolClient;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.worker.protocol.StageDescriptor;
import dev.bobbin.worker.protocol.WorkerControlMessage.AnnounceLeader;
import dev.bobbin.worker.protocol.WorkerControlMessage.CancelAttempts;
import dev.bobbin.worker.protocol.WorkerControlMessage.DefineStage;
import dev.bobbin.worker.protocol.WorkerControlMessage.StartAttempt;
import dev.bobbin.worker.protocol.WorkerInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class KnownWorkerIssuesTest {
    private static final QueryId QUERY_ID = new QueryId("q_c1");
    private static final long LOG_ID = 1;
    private static final long MEMORY_BYTES = 1 << 24;
    private static final int POLICY_FIELD_INDEX = 40;
    private static final String SCHED_IDLE = "5";

    private final RpcTransport transport = new RpcTransport(Configuration.of(Map.of()), "test", 1);

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    /** The executor runs no attempt, so none returns. */
    @Test
    @ExpectedFailure("canceled-attempt-keeps-slot")
    void canceledAttemptThatNeverReturnsLosesItsSlot(@TempDir Path directory) {
        AtomicInteger startedCount = new AtomicInteger();
        AttemptResources resources = new AttemptResources(new SpoolClient(transport), new CpuScheduler(1));
        Worker worker = new Worker(
                new WorkerContext(
                        new WorkerInfo("w1", "r1", "127.0.0.1", 1, MEMORY_BYTES, MEMORY_BYTES),
                        Catalogs.of(Map.of()),
                        resources,
                        resources,
                        new FaultInjector(0, 0, Optional.empty()),
                        new SpillQuota(directory, MEMORY_BYTES)),
                (_, _) -> startedCount.incrementAndGet());
        Fragment fragment =
                new Fragment(new Values(List.of(), List.of()), List.of(), new StageOutput.Single(), MEMORY_BYTES);
        StageDescriptor stage = new StageDescriptor(
                RecordCodec.encode(fragment), Session.of("test", null, null, 0), Map.of(), Map.of());
        StartAttempt stuck = createStartCommand(0);
        Stream.of(
                        new AnnounceLeader(1, LOG_ID),
                        new DefineStage(1, QUERY_ID, 0, RecordCodec.encode(stage)),
                        stuck,
                        new CancelAttempts(1, List.of(stuck.attemptId())),
                        createStartCommand(1))
                .forEach(command -> worker.handle(command, LOG_ID, _ -> {}));
        var _ = Polling.waitUntil(Duration.ofSeconds(3), () -> {
            worker.sendHeartbeat();
            return startedCount.get() == 2;
        });
        assertThat(startedCount).as("the started attempts").hasValue(2);
    }

    /** All transports of a process share the threads that look up names. An idle one of an earlier test hides the bug. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @ExpectedFailure(value = "pool-threads-inherit-idle-priority", isIntermittent = true)
    void sharedThreadDoesNotInheritThePriorityOfALongAttempt() throws IOException {
        transport.startThreads();
        int port = transport
                .listen(0, List.of(new Service<>(SpoolControlMessage.PROTOCOL, _ -> {})))
                .port();
        try (AttemptThreads threads = new AttemptThreads(true, transport.getScheduler())) {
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

    private static StartAttempt createStartCommand(int taskIndex) {
        return new StartAttempt(
                1, new AttemptId(new TaskId(QUERY_ID, 0, taskIndex), 0, 1, 0), new byte[0], 0, false, List.of());
    }
}
