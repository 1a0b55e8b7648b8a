package dev.bobbin.cli.node;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.bobbin.coordinator.node.CoordinatorNode;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.GatewayNode;
import dev.bobbin.spool.node.SpoolNode;
import dev.bobbin.worker.WorkerNode;
import java.util.Locale;

/** The kinds of node. */
public enum Role {
    GATEWAY,
    COORDINATOR,
    WORKER,
    SPOOL;

    AutoCloseable startNode(Configuration configuration) {
        return switch (this) {
            case GATEWAY -> GatewayNode.start(configuration);
            case COORDINATOR -> CoordinatorNode.start(configuration);
            case WORKER -> WorkerNode.start(configuration);
            case SPOOL -> SpoolNode.start(configuration)::drainAndClose;
        };
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
