package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.coordinator.scheduler.Environment;
import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.coordinator.scheduler.SpoolPinger;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.SpoolEndpoint;
import java.util.HashMap;
import java.util.Map;

/** Finds the spool nodes whose heartbeats arrive, but to which this coordinator cannot connect. A silent node is not counted. */
final class SpoolReachability {
    private static final long PING_INTERVAL_MILLIS = 1000;
    private static final long UNREACHABLE_TIMEOUT_MILLIS = 5000;

    private static final class Probe {
        /** The time of the first ping since the last answer. */
        long startMillis;

        boolean answered;
        boolean inFlight;
        boolean unreachable;

        Probe(long startMillis) {
            this.startMillis = startMillis;
        }
    }

    private final Environment environment;
    private final SpoolPinger pinger;
    private final Map<Peer<SpoolControlMessage>, Probe> probes = new HashMap<>();

    SpoolReachability(Environment environment, SpoolPinger pinger) {
        this.environment = environment;
        this.pinger = pinger;
    }

    void onHeartbeat(Peer<SpoolControlMessage> peer, SpoolEndpoint node) {
        long nowMillis = environment.getMillis();
        Probe probe = probes.computeIfAbsent(peer, _ -> new Probe(nowMillis));
        if (probe.answered && nowMillis - probe.startMillis >= PING_INTERVAL_MILLIS) {
            probe.answered = false;
            probe.startMillis = nowMillis;
        }
        probe.unreachable = nowMillis - probe.startMillis >= UNREACHABLE_TIMEOUT_MILLIS;
        if (!probe.answered && !probe.inFlight) {
            probe.inFlight = true;
            var _ = pinger.pingNode(node)
                    .whenCompleteAsync(
                            (_, thrown) -> {
                                probe.inFlight = false;
                                probe.answered = thrown == null;
                            },
                            environment);
        }
    }

    void removeConnection(Peer<SpoolControlMessage> peer) {
        probes.remove(peer);
    }

    int countUnreachableNodes() {
        return (int) probes.values().stream().filter(probe -> probe.unreachable).count();
    }
}
