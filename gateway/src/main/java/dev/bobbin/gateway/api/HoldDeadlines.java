package dev.bobbin.gateway.api;

import dev.bobbin.gateway.util.Deadline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Creates the deadlines until which requests wait for a leader or for the store. They pass soon after the gateway begins to stop, because new
 * connections wait in the supervisor's socket until it has answered those requests.
 */
public final class HoldDeadlines {
    /** Outlasts an ordinary failover, so that a held cancel still precedes the new leader's first commit. */
    private static final Duration MAX_HOLD_TIME_AFTER_STOP = Duration.ofSeconds(5);

    private volatile @Nullable Deadline stopDeadline;

    Deadline createDeadline(Duration holdTime) {
        return new Deadline(Deadline.after(holdTime).nanoTime(), this::hasStopDeadlinePassed);
    }

    public void beginStop() {
        stopDeadline = Deadline.after(MAX_HOLD_TIME_AFTER_STOP);
    }

    private boolean hasStopDeadlinePassed() {
        Deadline deadline = stopDeadline;
        return deadline != null && deadline.hasPassed();
    }
}
