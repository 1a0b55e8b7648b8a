package dev.bobbin.spi;

import dev.bobbin.core.thread.ThreadControl;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Tells the owner of the current thread how many splits it has listed, so that a large scan can wait before it holds them all. */
public final class SplitListing {
    private static final ScopedValue<IntConsumer> LISTENER = ScopedValue.newInstance();

    private SplitListing() {}

    /** Runs {@code work} on the current thread. {@code listener} gets the argument of each {@link #reportSplits}, and may block. */
    public static <T> T callWithListener(IntConsumer listener, Supplier<T> work) {
        return ScopedValue.where(LISTENER, listener).call(work::get);
    }

    /** Called by {@link Table#listSplits} for each {@code addedCount} further splits. The caller holds no lock. */
    public static void reportSplits(int addedCount) {
        ThreadControl.yieldIfNeeded();
        if (LISTENER.isBound()) {
            LISTENER.get().accept(addedCount);
        }
    }
}
