package dev.bobbin.spi;

import dev.bobbin.spi.io.BackgroundIo;

/** What the scan of a table waits for, which decides the threads that open its splits. */
public enum ReadLatency {
    /** The task opens each split when it needs it. */
    NONE,
    /** The task opens its first split, and the later ones are opened early, in the background. */
    DISK,
    /**
     * All splits are opened in the background. Their sources wait only through {@link BackgroundIo#awaitCancellably}, and hold no lock
     * meanwhile, since the task then gives its CPU to another.
     */
    NETWORK
}
