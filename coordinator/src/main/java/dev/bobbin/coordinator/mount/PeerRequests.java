package dev.bobbin.coordinator.mount;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.spi.ConnectorErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** Sends a request to all other coordinators. Requests are rare, so each has its own connections. */
final class PeerRequests {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /** How long a request waits for the other peers once one has answered. */
    private static final long REMAINING_PEER_TIMEOUT_MILLIS = 1000;

    private final RpcTransport transport;
    private final List<NodeAddress> peers;

    PeerRequests(Configuration configuration, RpcTransport transport) {
        this.transport = transport;
        NodeAddress self = new NodeAddress(configuration.get(NodeConfig.HOST), configuration.get(NodeConfig.RPC_PORT));
        peers = NodeAddress.parseList(configuration.get(NodeConfig.COORDINATORS)).stream()
                .filter(address -> !address.equals(self))
                .toList();
    }

    /** Throws if there are peers and none answers. A leader has a majority, so it can get one answer. */
    <R extends MountMessage> List<R> fetchResponses(MountMessage request, Class<R> responseType) {
        CompletableFuture<Void> timeout = new CompletableFuture<>();
        Queue<R> responses = new ConcurrentLinkedQueue<>();
        CompletableFuture<?>[] calls = peers.stream()
                .map(peer -> callPeer(peer, request, responseType).thenAccept(response -> {
                    responses.add(response);
                    var _ = timeout.completeOnTimeout(null, REMAINING_PEER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
                }))
                .toArray(CompletableFuture<?>[]::new);
        Optional<Throwable> failure = CompletableFuture.anyOf(CompletableFuture.allOf(calls), timeout)
                .handle((_, thrown) -> Optional.ofNullable(thrown))
                .join();
        if (responses.isEmpty() && failure.isPresent()) {
            throw new BobbinException(
                    ConnectorErrorCode.STORAGE_ERROR,
                    "No other coordinator answered %s: %s"
                            .formatted(request, failure.get().getMessage()));
        }
        return List.copyOf(responses);
    }

    private <R extends MountMessage> CompletableFuture<R> callPeer(
            NodeAddress peer, MountMessage request, Class<R> responseType) {
        return transport
                .connect(peer, MountMessage.PROTOCOL, incoming -> {
                    throw new IllegalStateException("Unexpected request on " + incoming.connection());
                })
                .thenCompose(connection -> connection
                        .request(request, responseType, REQUEST_TIMEOUT)
                        .whenComplete((_, _) -> connection.close()));
    }
}
