package dev.bobbin.formats.text;

import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;

/** Bounds the number of files with large rows that the queries of a coordinator inspect at once. One inspection owns an instance. */
public final class LargeRowPermit implements AutoCloseable {
    /** The buffers and the values of a row can take a quarter of this. */
    private static final long HEAP_BYTES_PER_PERMIT = 1L << 30;

    private static final Semaphore PERMITS =
            new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PERMIT), true);

    private boolean isHeld;

    /** Waits for the permit, unless it is held. */
    public void acquire() {
        if (!isHeld) {
            try {
                PERMITS.acquire();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("The wait to inspect a large row was interrupted");
            }
            isHeld = true;
        }
    }

    public boolean isHeld() {
        return isHeld;
    }

    @Override
    public void close() {
        if (isHeld) {
            isHeld = false;
            PERMITS.release();
        }
    }
}
