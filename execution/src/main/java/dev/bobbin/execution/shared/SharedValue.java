package dev.bobbin.execution.shared;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.execution.task.MorselContext;
import dev.bobbin.execution.task.Parallelizer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A value that the first morsel to need it computes, while the morsels that wait for it run its units of work. A unit has
 * no yield point, so a helping morsel is never suspended or cancelled while the others depend on it.
 */
public final class SharedValue<T> {
    private volatile @Nullable T value;

    @GuardedBy("this")
    private boolean computing;

    @GuardedBy("this")
    private @Nullable UnitGroup units;
    /** Completes at the next change of the fields above. */
    @GuardedBy("this")
    private CompletableFuture<Boolean> change = new CompletableFuture<>();

    @Nullable
    T getIfComputed() {
        return value;
    }

    /** Returns the value. If {@code computation} throws, the next caller runs its own. */
    public T get(MorselContext morsel, Function<Parallelizer, T> computation) {
        while (true) {
            CompletableFuture<Boolean> nextChange;
            UnitGroup currentUnits;
            synchronized (this) {
                T result = value;
                if (result != null) {
                    return result;
                }
                if (!computing) {
                    computing = true;
                    break;
                }
                nextChange = change;
                currentUnits = units;
            }
            if (currentUnits != null) {
                currentUnits.runUnclaimedUnits();
            }
            morsel.getEnvironment().await(nextChange.copy());
        }
        try {
            T result = morsel.getEnvironment().runSharedWork(() -> computation.apply(this::runUnits));
            value = result;
            return result;
        } finally {
            publishState(false, null);
        }
    }

    private void runUnits(int unitCount, IntConsumer unit) {
        UnitGroup group = new UnitGroup(unitCount, unit);
        if (unitCount > 1) {
            publishState(true, group);
        }
        group.runUnclaimedUnits();
        group.awaitCompletion();
    }

    private void publishState(boolean stillComputing, @Nullable UnitGroup group) {
        CompletableFuture<Boolean> previousChange;
        synchronized (this) {
            computing = stillComputing;
            units = group;
            previousChange = change;
            change = new CompletableFuture<>();
        }
        previousChange.complete(true);
    }

    private static final class UnitGroup {
        private final int unitCount;
        private final IntConsumer unit;
        private final AtomicInteger claimedCount = new AtomicInteger();
        private final CountDownLatch remaining;
        private volatile @Nullable Throwable failure;

        UnitGroup(int unitCount, IntConsumer unit) {
            this.unitCount = unitCount;
            this.unit = unit;
            remaining = new CountDownLatch(unitCount);
        }

        void runUnclaimedUnits() {
            for (int index = claimedCount.getAndIncrement();
                    index < unitCount;
                    index = claimedCount.getAndIncrement()) {
                try {
                    int unitIndex = index;
                    ThreadControl.runWithYieldHook(() -> {}, () -> unit.accept(unitIndex));
                } catch (RuntimeException | Error e) {
                    // The computing thread rethrows the failure.
                    failure = e;
                } finally {
                    remaining.countDown();
                }
                ThreadControl.yieldIfNeeded();
            }
        }

        void awaitCompletion() {
            Uninterruptibles.awaitUninterruptibly(remaining);
            Throwable cause = failure;
            if (cause != null) {
                throw new CompletionException(cause);
            }
        }
    }
}
