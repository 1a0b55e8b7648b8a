package dev.bobbin.benchmark.promise.deployment;

import dev.bobbin.benchmark.promise.load.BackgroundThreads;
import dev.bobbin.cli.local.LocalNode;
import java.io.IOException;
import java.io.Writer;

/** Blocks every sync of one node, by tracing its process with {@code strace}. */
final class DiskStall {
    private static final String SYSTEM_CALLS = "fsync,fdatasync";

    private final Process tracer;

    private DiskStall(Process tracer) {
        this.tracer = tracer;
    }

    /** Returns when {@code strace} has attached to every thread of {@code node}. */
    static DiskStall blockSyncs(LocalNode node) throws IOException, InterruptedException {
        Process tracer = new ProcessBuilder(
                        "strace",
                        "--follow-forks",
                        "--output=/dev/null",
                        "--attach="
                                + node.getProcess().findHandle().orElseThrow().pid(),
                        "--trace=" + SYSTEM_CALLS,
                        "--inject=" + SYSTEM_CALLS + ":delay_enter=3600s")
                .redirectErrorStream(true)
                .start();
        DiskStall stall = new DiskStall(tracer);
        String message = tracer.inputReader().readLine();
        if (message == null || !message.contains(" attached")) {
            stall.releaseSyncs();
            throw new IOException("strace cannot attach to %s: %s".formatted(node.id(), message));
        }
        // It prints a line for each new thread, and would block on a full pipe.
        var _ = BackgroundThreads.start(() -> tracer.inputReader().transferTo(Writer.nullWriter()));
        return stall;
    }

    void releaseSyncs() throws InterruptedException {
        tracer.destroyForcibly().waitFor();
    }
}
