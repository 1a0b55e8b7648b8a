package dev.bobbin.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.IteratingNestedCallback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a large body in chunks. If the client is slow, the rest moves to a temporary file, so that others get its heap. */
final class LargeBodyWriter extends IteratingNestedCallback {
    private static final Logger LOG = LoggerFactory.getLogger(LargeBodyWriter.class);
    private static final Duration SPILL_DELAY = Duration.ofSeconds(1);
    private static final int CHUNK_BYTES = 64 << 10;

    /** The node's own files, such as a snapshot of its heap, have priority on the disk. */
    private static final long MIN_FREE_DISK_BYTES =
            Math.max(1L << 30, Runtime.getRuntime().maxMemory());

    private final Response response;
    private final ResponseBudget.Lease lease;
    private final byte[] chunk = new byte[CHUNK_BYTES];
    private InputStream unsentBody;
    private int unsentBytes;

    LargeBodyWriter(Response response, byte[] body, ResponseBudget.Lease lease, Callback callback) {
        super(callback);
        this.response = response;
        this.lease = lease;
        unsentBody = new ByteArrayInputStream(body);
        unsentBytes = body.length;
    }

    void startWriting(Path spillDirectory) {
        response.getRequest()
                .getComponents()
                .getScheduler()
                .schedule(() -> Thread.startVirtualThread(() -> spillBody(spillDirectory)), SPILL_DELAY);
        iterate();
    }

    /** A selector thread must not read the file. */
    @Override
    public InvocationType getInvocationType() {
        return InvocationType.BLOCKING;
    }

    @Override
    protected Action process() throws IOException {
        int length;
        boolean isLast;
        synchronized (this) {
            if (unsentBytes == 0) {
                return Action.SUCCEEDED;
            }
            length = Math.min(CHUNK_BYTES, unsentBytes);
            ByteStreams.readFully(unsentBody, chunk, 0, length);
            unsentBytes -= length;
            isLast = unsentBytes == 0;
        }
        response.write(isLast, ByteBuffer.wrap(chunk, 0, length), this);
        return Action.SCHEDULED;
    }

    private synchronized void spillBody(Path directory) {
        if (unsentBytes == 0) {
            return;
        }
        FileChannel file = null;
        try {
            if (Files.getFileStore(directory).getUsableSpace() - unsentBytes < MIN_FREE_DISK_BYTES) {
                throw new IOException("Less than " + MIN_FREE_DISK_BYTES + " bytes would stay free");
            }
            // Only the owner can read the file, and it loses its name at once.
            file = FileChannel.open(Files.createTempFile(directory, "response", null), READ, WRITE, DELETE_ON_CLOSE);
            unsentBody.mark(unsentBytes);
            try {
                unsentBody.transferTo(Channels.newOutputStream(file));
            } finally {
                unsentBody.reset();
            }
            unsentBody = Channels.newInputStream(file.position(0));
            lease.releaseHeap();
        } catch (IOException e) {
            IO.close(file);
            LOG.warn(
                    "An unread response of {} bytes stays in the heap instead of {}: {}",
                    unsentBytes,
                    directory,
                    e.toString());
        }
    }

    private synchronized void discardBody() {
        IO.close(unsentBody);
        unsentBody = InputStream.nullInputStream();
        unsentBytes = 0;
    }

    @Override
    protected void onCompleted(@Nullable Throwable failure) {
        discardBody();
        super.onCompleted(failure);
    }
}
