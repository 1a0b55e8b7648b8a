package dev.bobbin.coordinator.planning;

import dev.bobbin.spi.io.PlanningSlot;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One job's use of the slots of a {@link PlanningQueue}. A slot is a thread of {@code slots}, which {@link #holdSlot} occupies. */
final class JobSlot extends PlanningSlot {
    private static final long SLOT_TIMEOUT_MILLIS = 100;

    /** Most calls of a local catalog end between two polls, so their jobs do not queue again. */
    private static final long POLL_INTERVAL_MILLIS = 1;

    private final Executor slots;
    private final CountDownLatch released = new CountDownLatch(1);

    /** The slot's thread clears this flag to take the slot away, and the job's thread to keep it. */
    private final AtomicBoolean isWaiting = new AtomicBoolean();

    JobSlot(Executor slots) {
        this.slots = slots;
    }

    /** Blocks a slot's thread until the job waits, releases the slot or exceeds the timeout. */
    void holdSlot() {
        try {
            for (long elapsedMillis = 0; elapsedMillis < SLOT_TIMEOUT_MILLIS; elapsedMillis += POLL_INTERVAL_MILLIS) {
                if (released.await(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS) || isWaiting.getAndSet(false)) {
                    return;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        releaseSlot();
    }

    /** Lets the job run to its end without a slot. */
    void releaseSlot() {
        released.countDown();
    }

    @Override
    protected void beginWait() {
        isWaiting.set(true);
    }

    @Override
    protected void endWait() {
        if (isWaiting.getAndSet(false) || released.getCount() == 0) {
            return;
        }
        CountDownLatch granted = new CountDownLatch(1);
        slots.execute(() -> {
            granted.countDown();
            holdSlot();
        });
        try {
            granted.await();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
