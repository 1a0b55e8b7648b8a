package dev.bobbin.testing.process;

import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP relay that delays long responses and can cut them. On loopback the kernel takes a whole page at once, so without
 * it a killed gateway almost never leaves a response incomplete.
 */
public final class SlowLink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SlowLink.class);
    private static final int CHUNK_BYTES = 32 << 10;
    private static final Duration CHUNK_DELAY = Duration.ofMillis(5);

    private final ServerSocket listener = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Semaphore fullChunks = new Semaphore(0);
    private final Semaphore drops = new Semaphore(0);
    private volatile CountDownLatch stall = new CountDownLatch(0);

    public SlowLink(int targetPort) throws IOException {
        startThread(() -> {
            while (!listener.isClosed()) {
                Socket client = listener.accept();
                startThread(() -> relay(client, targetPort));
            }
            return null;
        });
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Stops every long response in its body, and returns when there are {@code count} of them. */
    public void stallResponses(int count) {
        stall = new CountDownLatch(1);
        fullChunks.drainPermits();
        ProcessCluster.waitUntil(count + " long responses are stalled", () -> fullChunks.availablePermits() >= count);
    }

    /** Closes the next {@code count} connections before their requests are relayed. */
    public void dropConnections(int count) {
        drops.release(count);
    }

    /** Returns when another long response passes. */
    public void awaitResponse() {
        fullChunks.drainPermits();
        ProcessCluster.waitUntil("a long response passes", () -> fullChunks.availablePermits() > 0);
    }

    /** Closes every connection, and discards what it has not relayed. */
    public void cutConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        stall.countDown();
    }

    private Void relay(Socket client, int targetPort) throws IOException, InterruptedException {
        if (drops.tryAcquire()) {
            client.close();
            return null;
        }
        sockets.add(client);
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            startThread(() -> {
                try (server) {
                    return client.getInputStream().transferTo(server.getOutputStream());
                }
            });
            byte[] chunk = new byte[CHUNK_BYTES];
            for (int length = server.getInputStream().read(chunk);
                    length > 0;
                    length = server.getInputStream().read(chunk)) {
                client.getOutputStream().write(chunk, 0, length);
                if (length == CHUNK_BYTES) {
                    fullChunks.release();
                    stall.await();
                    Thread.sleep(CHUNK_DELAY);
                }
            }
            return null;
        } finally {
            sockets.remove(client);
        }
    }

    private static void startThread(Callable<?> action) {
        Thread.startVirtualThread(() -> {
            try {
                action.call();
            } catch (Exception e) {
                LOG.debug("A relayed connection ended", e);
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        cutConnections();
    }
}
