package dev.bobbin.core.thread;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The hooks that the owner of the current thread has installed, such as a task attempt. They are bound to the thread, so
 * that functions, accumulators and vector builders reach them without a context argument. Without an owner they do nothing.
 */
public final class ThreadControl {
    /** Smaller arrays are not checked, because they fit in the memory of every task. */
    private static final long MIN_CHECKED_ARRAY_BYTES = 8 << 20;

    private static final ScopedValue<ThreadControl> CURRENT = ScopedValue.newInstance();
    private static final ThreadControl UNOWNED = new ThreadControl(() -> {}, _ -> {});

    private final Runnable yieldHook;
    private final LongConsumer arraySizeCheck;

    /** {@code yieldHook} implements {@link #yieldIfNeeded()}, and {@code arraySizeCheck} {@link #checkArraySize}. */
    public ThreadControl(Runnable yieldHook, LongConsumer arraySizeCheck) {
        this.yieldHook = yieldHook;
        this.arraySizeCheck = arraySizeCheck;
    }

    /** Runs {@code work} on the current thread with these hooks, and returns its result. */
    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /**
     * Yields the CPU to work of higher priority, and throws if this work was cancelled. A loop that can run for more than a few
     * milliseconds calls it about every 10 to 1,000 microseconds; a call takes up to 40 ns. The caller holds no lock. The
     * exception is not a {@code BobbinException}, so {@code TRY} does not catch it.
     */
    public static void yieldIfNeeded() {
        CURRENT.orElse(UNOWNED).yieldHook.run();
    }

    /** Runs {@code work} with {@code yieldHook} in place of the current one. */
    public static void runWithYieldHook(Runnable yieldHook, Runnable work) {
        ScopedValue.where(CURRENT, new ThreadControl(yieldHook, CURRENT.orElse(UNOWNED).arraySizeCheck))
                .run(work);
    }

    /** Returns the result of {@code work}, in which {@code addedHook} runs after the current yield hook. */
    public static <T> T callWithAddedYieldHook(Runnable addedHook, Supplier<T> work) {
        ThreadControl current = CURRENT.orElse(UNOWNED);
        Runnable bothHooks = () -> {
            current.yieldHook.run();
            addedHook.run();
        };
        return new ThreadControl(bothHooks, current.arraySizeCheck).call(work);
    }

    /** Throws if this work may not allocate one array of {@code sizeBytes}. Call it where the input decides the size. */
    public static void checkArraySize(long sizeBytes) {
        if (sizeBytes >= MIN_CHECKED_ARRAY_BYTES) {
            CURRENT.orElse(UNOWNED).arraySizeCheck.accept(sizeBytes);
        }
    }
}
