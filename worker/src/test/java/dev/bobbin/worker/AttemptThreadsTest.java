package dev.bobbin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.bobbin.core.thread.NormalPriorityExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class AttemptThreadsTest {
    private static final int POLICY_FIELD_INDEX = 40;
    private static final String SCHED_IDLE = "5";

    @Test
    @EnabledOnOs(OS.LINUX)
    void shortAttemptDoesNotInheritThePriorityOfTheLongOneThatStartsIt() throws Exception {
        FutureTask<String> longPolicy = new FutureTask<>(AttemptThreadsTest::readPolicy);
        FutureTask<String> shortPolicy = new FutureTask<>(AttemptThreadsTest::readPolicy);
        try (AttemptThreads threads = new AttemptThreads(true)) {
            String normalPolicy = readPolicy();

            threads.execute(
                    () -> {
                        longPolicy.run();
                        threads.execute(shortPolicy, true);
                    },
                    false);

            assertThat(longPolicy.get()).isEqualTo(SCHED_IDLE);
            assertThat(shortPolicy.get()).isEqualTo(normalPolicy);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void sharedThreadDoesNotInheritThePriorityOfALongAttempt() throws Exception {
        FutureTask<String> sharedPolicy = new FutureTask<>(AttemptThreadsTest::readPolicy);
        try (ExecutorService pool = Executors.newCachedThreadPool();
                AttemptThreads threads = new AttemptThreads(true)) {
            threads.execute(() -> new NormalPriorityExecutor(pool).execute(sharedPolicy), false);

            assertThat(sharedPolicy.get()).isEqualTo(readPolicy());
        }
    }

    private static String readPolicy() throws IOException {
        return Splitter.on(' ')
                .splitToList(Files.readString(Path.of("/proc/thread-self/stat")))
                .get(POLICY_FIELD_INDEX);
    }
}
