package dev.bobbin.testing.objectstore;

import static dev.bobbin.testing.objectstore.StoreResponse.createError;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.testing.objectstore.StoreResponse.BytesBody;
import dev.bobbin.testing.objectstore.StoreResponse.FileBody;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * An S3-compatible server on loopback that serves a directory with the latency and bandwidth of object storage.
 *
 * <p>The directory is indexed once, so later changes must go through the S3 API. Signatures are ignored, and uploads
 * are buffered on the heap. {@code GET /_stats} returns the {@link StoreStatistics}, and {@code POST /_stats/reset}
 * resets them.
 */
public final class SlowObjectStore implements AutoCloseable {
    private static final int ACCEPT_BACKLOG = 4096;
    private static final int TRANSFER_CHUNK_BYTES = 256 << 10;
    private static final long MAX_BURST_NANOS = 5_000_000;

    private final DirectoryBuckets buckets;
    private final Duration firstByteDelay;
    private final double nanosPerByte;
    private final ServerSocketChannel server;
    private final Set<SocketChannel> connections = ConcurrentHashMap.newKeySet();
    private final StoreStatistics statistics = new StoreStatistics();
    private volatile Function<StoreRequest, StoreFault> faultSelector = _ -> StoreFault.NONE;

    /**
     * @param port 0 selects a free port
     * @param megabytesPerSecond the bandwidth of each connection in each direction, or 0 for no limit
     */
    public SlowObjectStore(Path directory, int port, Duration firstByteDelay, int megabytesPerSecond)
            throws IOException {
        buckets = new DirectoryBuckets(directory);
        this.firstByteDelay = firstByteDelay;
        nanosPerByte = megabytesPerSecond == 0 ? 0 : 1000.0 / megabytesPerSecond;
        server = ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), ACCEPT_BACKLOG);
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    public URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + server.socket().getLocalPort());
    }

    public StoreStatistics getStatistics() {
        return statistics;
    }

    /** Sets the function that chooses the fault of each later request. It is called concurrently, and may block. */
    public void setFaultSelector(Function<StoreRequest, StoreFault> faultSelector) {
        this.faultSelector = faultSelector;
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (SocketChannel connection : connections) {
            connection.close();
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                SocketChannel socket = server.accept();
                connections.add(socket);
                // A platform thread can block in sendfile, which takes the least CPU time from the client under test.
                Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
            }
        } catch (IOException e) {
            if (server.isOpen()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void serveConnection(SocketChannel socket) {
        try (socket) {
            socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
            var input = new BufferedInputStream(socket.socket().getInputStream());
            StoreRequest request;
            do {
                request = StoreRequestReader.readRequest(input, socket);
                if (request.bucket().equals("_stats")) {
                    StoreResponse response = handleStatisticsRequest(request);
                    sendResponse(request, response, response.body().length(), socket);
                } else {
                    serveS3Request(request, socket);
                }
            } while (!request.getHeader("connection").equalsIgnoreCase("close"));
        } catch (IOException _) {
            // The client has closed the connection, possibly to abort a response.
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            System.err.println("Closed a connection after a malformed HTTP request: " + e);
        } finally {
            connections.remove(socket);
        }
    }

    private StoreResponse handleStatisticsRequest(StoreRequest request) {
        if (request.method().equals("POST") && request.key().equals("reset")) {
            statistics.reset();
        } else if (!request.method().equals("GET") || !request.key().isEmpty()) {
            return createError(404, "NotFound", "Expected GET /_stats or POST /_stats/reset");
        }
        return new StoreResponse(
                200,
                Map.of("Content-Type", "application/json"),
                new BytesBody(statistics.toJson().getBytes(UTF_8)));
    }

    private void serveS3Request(StoreRequest request, SocketChannel socket) throws IOException {
        long firstByteNanos =
                System.nanoTime() + firstByteDelay.toNanos() + computeTransferNanos(request.body().length);
        statistics.startRequest(request.getKind());
        try {
            StoreFault fault = faultSelector.apply(request);
            StoreResponse response = switch (fault) {
                case THROTTLE -> createError(503, "SlowDown", "Injected throttling");
                case INTERNAL_ERROR -> createError(500, "InternalError", "Injected error");
                case NONE, RESET, TRUNCATE, STALL -> executeRequest(request);
            };
            sleepUntil(firstByteNanos + (fault == StoreFault.STALL ? StoreFault.STALL_DURATION.toNanos() : 0));
            long bodyBytes = response.body().length();
            switch (fault) {
                case RESET ->
                    socket.setOption(StandardSocketOptions.SO_LINGER, 0).close();
                case TRUNCATE -> {
                    sendResponse(request, response, bodyBytes / 2, socket);
                    socket.close();
                }
                case NONE, THROTTLE, INTERNAL_ERROR, STALL -> sendResponse(request, response, bodyBytes, socket);
            }
        } finally {
            statistics.finishRequest();
        }
    }

    private StoreResponse executeRequest(StoreRequest request) {
        try {
            return buckets.routeRequest(request);
        } catch (IllegalArgumentException e) {
            return createError(400, "InvalidArgument", e.toString());
        } catch (IOException e) {
            return createError(500, "InternalError", e.toString());
        }
    }

    /** Sends the headers and the first {@code prefixBytes} of the body. */
    private void sendResponse(StoreRequest request, StoreResponse response, long prefixBytes, SocketChannel socket)
            throws IOException {
        var head = new StringBuilder(
                "HTTP/1.1 " + response.status() + (response.status() < 300 ? " OK" : " Error") + "\r\n");
        response.headers().forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        socket.write(UTF_8.encode(head + "Content-Length: " + response.body().length() + "\r\n\r\n"));
        if (request.method().equals("HEAD")) {
            return;
        }
        switch (response.body()) {
            case FileBody body -> sendFile(new FileBody(body.file(), body.offset(), prefixBytes), socket);
            case BytesBody body -> {
                sleepUntil(System.nanoTime() + computeTransferNanos(prefixBytes));
                socket.write(ByteBuffer.wrap(body.bytes(), 0, (int) prefixBytes));
            }
        }
    }

    private void sendFile(FileBody body, SocketChannel socket) throws IOException {
        try (FileChannel file = FileChannel.open(body.file())) {
            long deadlineNanos = System.nanoTime();
            for (long sentBytes = 0; sentBytes < body.length(); ) {
                long chunkBytes = Math.min(TRANSFER_CHUNK_BYTES, body.length() - sentBytes);
                // MAX_BURST_NANOS compensates for late wake-ups, but a stalled client does not accumulate bandwidth.
                deadlineNanos =
                        Math.max(deadlineNanos, System.nanoTime() - MAX_BURST_NANOS) + computeTransferNanos(chunkBytes);
                sleepUntil(deadlineNanos);
                long transferredBytes = file.transferTo(body.offset() + sentBytes, chunkBytes, socket);
                if (transferredBytes == 0) {
                    throw new EOFException(body.file() + " was truncated during the response");
                }
                statistics.addBytesSent(transferredBytes);
                sentBytes += transferredBytes;
            }
        }
    }

    private long computeTransferNanos(long byteCount) {
        return (long) (byteCount * nanosPerByte);
    }

    private static void sleepUntil(long deadlineNanos) {
        for (long remainingNanos; (remainingNanos = deadlineNanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(remainingNanos);
        }
    }
}
