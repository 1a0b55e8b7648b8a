package dev.bobbin.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.bobbin.core.process.ProcessRestarter;
import dev.bobbin.testing.ExpectedFailure;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Restarts a JVM whose heap has no free byte. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProcessRestartTest {
    /** Fills its heap, writes one byte, and restarts once it has read one. The next JVM prints its state and its process ID. */
    public static final class FullHeapProgram {
        private static Object[] leakedChain = new Object[0];

        private FullHeapProgram() {}

        public static void main(String[] arguments) throws IOException {
            if (!ProcessRestarter.getInheritedState().isEmpty()) {
                System.out.print(ProcessRestarter.getInheritedState() + " "
                        + ProcessHandle.current().pid());
                return;
            }
            ProcessRestarter restarter = new ProcessRestarter(2 << 20);
            if (Boolean.parseBoolean(arguments[0])) {
                restarter.enableSigtermDetection();
            }
            Runtime.getRuntime().addShutdownHook(new Thread(restarter::disableRestart));
            Supplier<String> state = Suppliers.ofInstance("restarted");
            FileInputStream input = new FileInputStream(FileDescriptor.in);
            FileOutputStream output = new FileOutputStream(FileDescriptor.out);
            output.write(0);
            var _ = input.read();
            // An error can leave garbage, and only every fourth full collection compacts the whole heap.
            for (int failureCount = 0; failureCount < 8; ) {
                failureCount = tryLeakArray() ? 0 : failureCount + 1;
            }
            output.write(0);
            var _ = input.read();
            restarter.restartProcess(state);
        }

        private static boolean tryLeakArray() {
            try {
                leakedChain = new Object[] {leakedChain};
                return true;
            } catch (OutOfMemoryError _) {
                return false;
            }
        }
    }

    /** Restarts once its state has been read after a change. The state then cannot be created, as if another thread took the reserve. */
    public static final class LostReserveProgram {
        private LostReserveProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            if (!ProcessRestarter.getInheritedState().isEmpty()) {
                System.out.print(ProcessRestarter.getInheritedState());
                return;
            }
            HeapExhaustionMonitor monitor = HeapExhaustionMonitor.create().orElseThrow();
            AtomicReference<String> state = new AtomicReference<>("initial");
            CountDownLatch changeRead = new CountDownLatch(1);
            monitor.start(() -> {
                if (changeRead.getCount() == 0) {
                    throw new OutOfMemoryError();
                }
                String text = state.get();
                if (text.equals("changed")) {
                    changeRead.countDown();
                }
                return text;
            });
            state.set("changed");
            if (changeRead.await(1, TimeUnit.MINUTES)) {
                monitor.awaitRestart();
            }
        }
    }

    @Test
    void nextJvmHasARecentStateIfTheLastCannotBeCreated() throws IOException {
        Process process = startProgram("-XX:+UseG1GC", LostReserveProgram.class, "");

        assertThat(readOutputAfterRestart(process)).isEqualTo("changed");
    }

    @Test
    void nextJvmHasTheStateAndTheProcessId() throws IOException {
        Process process = startWithFullHeap(true);

        assertThat(readOutputAfterRestart(process)).isEqualTo("restarted " + process.pid());
    }

    /** The JVM needs heap to start the thread that handles a signal. */
    @Test
    void sigtermStopsAProcessWhoseHeapIsFull() throws IOException, InterruptedException {
        assertSigtermPreventsRestart(startWithFullHeap(true));
    }

    /** A worker does not enable the detection, with which a repeated signal could skip its drain. */
    @Test
    @ExpectedFailure("sigterm-lost-in-full-heap")
    void sigtermStopsAWorkerWhoseHeapIsFull() throws IOException, InterruptedException {
        assertSigtermPreventsRestart(startWithFullHeap(false));
    }

    private static void assertSigtermPreventsRestart(Process process) throws IOException, InterruptedException {
        process.toHandle().destroy();
        var _ = process.waitFor(2, TimeUnit.SECONDS);

        assertThat(readOutputAfterRestart(process)).isEmpty();
    }

    private static Process startProgram(String collectorOption, Class<?> program, String argument) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx24m",
                        collectorOption,
                        "-Xlog:disable",
                        "-XX:+DisplayVMOutputToStderr",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        argument)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static Process startWithFullHeap(boolean detectsSigterm) throws IOException {
        Process process = startProgram("-XX:+UseSerialGC", FullHeapProgram.class, String.valueOf(detectsSigterm));
        assertThat(process.getInputStream().read()).isZero();
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
        assertThat(process.getInputStream().read()).isZero();
        return process;
    }

    private static String readOutputAfterRestart(Process process) throws IOException {
        process.getOutputStream().close();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}
