package dev.bobbin.metastore.thrift;

import static com.google.common.base.Preconditions.checkState;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.commons.io.IOUtils;

/** Calls one of several equivalent servers over pooled connections. After a failure, the next call goes to the next server. It is thread-safe. */
public final class ThriftClient {
    private static final int MAX_CONNECTION_COUNT = 32;

    private record Connection(int serverIndex, Socket socket, InputStream input) {}

    private final List<URI> servers;
    private final int timeoutMillis;
    private final Semaphore permits = new Semaphore(MAX_CONNECTION_COUNT, true);
    private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
    private final AtomicInteger serverIndex = new AtomicInteger();
    private final AtomicInteger sequenceNumber = new AtomicInteger();

    /** @param timeout limits each wait: for a free connection, for a new one, and for the next bytes of a reply */
    public ThriftClient(List<URI> servers, Duration timeout) {
        this.servers = servers;
        timeoutMillis = Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
    }

    /**
     * Sends one request. Field 0 of the result is the return value, and any other field a declared exception.
     *
     * @throws UncheckedIOException if the request may or may not have run
     */
    public ThriftStruct callMethod(String method, ThriftStruct arguments) {
        return callMethod(method, arguments, _ -> Optional.empty());
    }

    /** Like {@link #callMethod(String, ThriftStruct)}, and treats a result for which {@code outageFinder} gives a cause like a lost connection. */
    ThriftStruct callMethod(
            String method, ThriftStruct arguments, Function<ThriftStruct, Optional<String>> outageFinder) {
        try {
            if (!permits.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS)) {
                throw new UncheckedIOException(
                        new IOException("All %d connections to %s are busy".formatted(MAX_CONNECTION_COUNT, servers)));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The call of %s was interrupted".formatted(method));
        }
        try {
            return exchangeMessages(
                    new ThriftCodec.Message(ThriftCodec.CALL, method, sequenceNumber.incrementAndGet(), arguments),
                    outageFinder);
        } finally {
            permits.release();
        }
    }

    private ThriftStruct exchangeMessages(
            ThriftCodec.Message request, Function<ThriftStruct, Optional<String>> outageFinder) {
        Connection idle = idleConnections.poll();
        int index = idle == null ? serverIndex.get() : idle.serverIndex();
        Socket socket = idle == null ? new Socket() : idle.socket();
        ThriftCodec.Message reply;
        try {
            Connection connection = idle == null ? connectSocket(socket, index) : idle;
            ThriftCodec.writeMessage(socket.getOutputStream(), request);
            reply = ThriftCodec.readMessage(connection.input());
            if (reply.sequenceNumber() != request.sequenceNumber()) {
                throw new ProtocolException("The reply belongs to another request");
            }
            Optional<String> outage =
                    reply.type() == ThriftCodec.REPLY ? outageFinder.apply(reply.body()) : Optional.empty();
            if (outage.isPresent()) {
                throw new IOException(outage.get());
            }
            idleConnections.add(connection);
        } catch (IOException | IllegalArgumentException e) {
            serverIndex.compareAndSet(index, (index + 1) % servers.size());
            IOUtils.closeQuietly(socket);
            for (Connection other = idleConnections.poll(); other != null; other = idleConnections.poll()) {
                IOUtils.closeQuietly(other.socket());
            }
            throw new UncheckedIOException("%s: %s".formatted(servers.get(index), e), new IOException(e));
        }
        checkState(
                reply.type() == ThriftCodec.REPLY,
                "%s refused %s: %s",
                servers.get(index),
                request.method(),
                reply.body().fields().get(1));
        return reply.body();
    }

    private Connection connectSocket(Socket socket, int index) throws IOException {
        socket.connect(
                new InetSocketAddress(
                        servers.get(index).getHost(), servers.get(index).getPort()),
                timeoutMillis);
        socket.setSoTimeout(timeoutMillis);
        socket.setTcpNoDelay(true);
        return new Connection(index, socket, new BufferedInputStream(socket.getInputStream()));
    }
}
