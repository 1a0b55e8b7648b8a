package dev.bobbin.coordinator.log;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.log.RaftMessage.Description;
import dev.bobbin.rpc.Connection;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.MessageHandler;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.ReconnectingClient;
import dev.bobbin.rpc.RpcTransport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.ratis.protocol.RaftPeerId;

/** The connections to the other coordinators. */
final class MemberLinks implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /** Ratis logs a failed call with its stack trace, which is useless if the peer is down. */
    static final class CallFailedException extends IOException {
        CallFailedException(String message) {
            super(message);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private final Map<RaftPeerId, ReconnectingClient<RaftMessage>> clients = new LinkedHashMap<>();
    private final Map<RaftPeerId, Description> descriptions = new ConcurrentHashMap<>();

    /** Each peer's wall clock minus this process's monotonic clock. A delayed response only lowers it. */
    private final Map<RaftPeerId, Long> clockOffsetsMillis = new ConcurrentHashMap<>();

    MemberLinks(Members members, RpcTransport transport) {
        for (int index : members.getOtherIndexes()) {
            RaftPeerId peerId = Members.getPeerId(index);
            NodeAddress address = members.addresses().get(index);
            descriptions.put(peerId, new Description(address.toString(), "", address.host()));
            clients.put(peerId, transport.connectPersistently(address, RaftMessage.PROTOCOL, createHandler(peerId)));
        }
    }

    /** Returns the other coordinators. One that has never answered is named by its address. */
    List<NodeStatus> describePeers() {
        List<RaftPeerId> connectedIds = getConnectedPeerIds();
        return clients.keySet().stream()
                .map(peerId -> {
                    Description peer = Objects.requireNonNull(descriptions.get(peerId));
                    NodeState state = connectedIds.contains(peerId) ? NodeState.ACTIVE : NodeState.DEAD;
                    return new NodeStatus(
                            peer.nodeId(), "coordinator", peer.rack(), peer.host(), state, false, 0, 0, 0, 0);
                })
                .toList();
    }

    void requestPeerTimes() {
        clients.forEach(
                (peerId, client) -> client.findConnection().ifPresent(connection -> requestTime(peerId, connection)));
    }

    LongStream getPeerEpochMillis() {
        return clockOffsetsMillis.values().stream().mapToLong(offsetMillis -> offsetMillis + getMonotonicMillis());
    }

    List<RaftPeerId> getConnectedPeerIds() {
        return clients.keySet().stream()
                .filter(peerId -> getClient(peerId).findConnection().isPresent())
                .toList();
    }

    <R extends RaftMessage> R call(RaftPeerId peerId, RaftMessage request, Class<R> responseType) throws IOException {
        return call(peerId, request, responseType, REQUEST_TIMEOUT);
    }

    <R extends RaftMessage> R call(RaftPeerId peerId, RaftMessage request, Class<R> responseType, Duration timeout)
            throws IOException {
        Connection<RaftMessage> connection = getClient(peerId)
                .findConnection()
                .orElseThrow(() -> new CallFailedException("No connection to " + peerId));
        try {
            return connection.request(request, responseType, timeout).get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while calling " + peerId);
        } catch (ExecutionException e) {
            throw new CallFailedException("Call to %s failed: %s".formatted(peerId, e.getMessage()));
        }
    }

    @Override
    public void close() {
        clients.values().forEach(ReconnectingClient::close);
    }

    private void requestTime(RaftPeerId peerId, Connection<RaftMessage> connection) {
        var _ = connection
                .request(new RaftMessage.GetTime(), RaftMessage.Time.class, REQUEST_TIMEOUT)
                .thenAccept(time -> clockOffsetsMillis.put(peerId, time.epochMillis() - getMonotonicMillis()));
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private MessageHandler<RaftMessage> createHandler(RaftPeerId peerId) {
        return new MessageHandler<>() {
            @Override
            public void onOpen(Connection<RaftMessage> connection) {
                requestTime(peerId, connection);
                // If the request fails, the previous description stays until the next connection.
                var _ = connection
                        .request(new RaftMessage.Describe(), Description.class, REQUEST_TIMEOUT)
                        .thenAccept(description -> descriptions.put(peerId, description));
            }

            @Override
            public void onMessage(Incoming<RaftMessage> incoming) {
                throw new IllegalStateException("Unexpected request on " + incoming.connection());
            }
        };
    }

    private ReconnectingClient<RaftMessage> getClient(RaftPeerId peerId) {
        return Objects.requireNonNull(clients.get(peerId), () -> peerId + " is not in the configured member list");
    }
}
