package dev.bobbin.worker;

import com.google.common.hash.Hashing;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.AttemptId;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Chooses the attempts that fail or straggle on purpose. The choice is a function of the attempt's ID. */
record FaultInjector(double failureRate, double stragglerRate, Optional<Path> holdFile) {
    static final int STRAGGLER_SLOWDOWN = 10;
    private static final Duration HOLD_POLL_INTERVAL = Duration.ofMillis(10);

    /**
     * The faults of one attempt.
     *
     * @param failureProgress the attempt fails once it has read this fraction of its input, or never if it is above 1
     */
    record Faults(double failureProgress, boolean failsAfterSaving, boolean straggles) {}

    static FaultInjector of(Configuration configuration) {
        return new FaultInjector(
                configuration.get(WorkerConfig.TASK_FAILURE_RATE),
                configuration.get(WorkerConfig.TASK_STRAGGLER_RATE),
                configuration.find(WorkerConfig.HOLD_FILE));
    }

    Faults chooseFaults(AttemptId attemptId) {
        SplittableRandom random = new SplittableRandom(Hashing.farmHashFingerprint64()
                .hashString(attemptId.toString(), StandardCharsets.UTF_8)
                .asLong());
        boolean fails = random.nextDouble() < failureRate;
        boolean afterSaving = random.nextBoolean();
        return new Faults(
                fails && !afterSaving ? random.nextDouble() : Double.POSITIVE_INFINITY,
                fails && afterSaving,
                random.nextDouble() < stragglerRate);
    }

    boolean isHeld() {
        return holdFile.filter(Files::exists).isPresent();
    }

    /** Returns when the hold file does not exist, and throws if the morsel is cancelled first. */
    void awaitRelease(MorselRun morsel) {
        while (isHeld()) {
            morsel.throwIfCancelled();
            LockSupport.parkNanos(HOLD_POLL_INTERVAL.toNanos());
        }
    }

    static BobbinException createFailure(AttemptId attemptId, String phase) {
        return new BobbinException(
                WorkerErrorCode.INJECTED_TASK_FAILURE,
                "Attempt %s failed %s because of %s"
                        .formatted(attemptId, phase, WorkerConfig.TASK_FAILURE_RATE.name()));
    }
}
