package dev.bobbin.filesystem;

/** A new file that one thread writes from start to end. Every failure is a {@link BobbinException} that names it. */
public interface OutputFile extends AutoCloseable {
    void write(byte[] bytes, int offset, int length);

    /** Returns the heap that written bytes still occupy. */
    long getRetainedBytes();

    /** Completes the file. When this returns, the file and its name survive a power loss. */
    void finish();

    /** Returns whether {@link #finish} waits for a network, so that a task should give up its CPU meanwhile. */
    default boolean isRemote() {
        return false;
    }

    /** Discards the file unless it was finished. */
    @Override
    void close();
}
