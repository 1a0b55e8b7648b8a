package dev.bobbin.coordinator.scheduler;

import dev.bobbin.spool.SpoolEndpoint;
import java.util.concurrent.CompletableFuture;

/** Sends a request on the connection by which this coordinator reads from a spool node. It does not block. */
@FunctionalInterface
public interface SpoolPinger {
    /** The future may complete on any thread. */
    CompletableFuture<?> pingNode(SpoolEndpoint node);
}
