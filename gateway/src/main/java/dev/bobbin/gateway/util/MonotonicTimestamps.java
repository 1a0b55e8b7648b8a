package dev.bobbin.gateway.util;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/** Readings of the monotonic clock that outlast a process. Linux has one such clock for all processes until the machine restarts. */
public final class MonotonicTimestamps {
    private static final String PREFIX = readBootId() + "/";

    private MonotonicTimestamps() {}

    private static String readBootId() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                    .getFirst();
        } catch (IOException _) {
            // Only this process can then use its timestamps.
            return UUID.randomUUID().toString();
        }
    }

    public static String createTimestamp(Duration age) {
        return PREFIX + (System.nanoTime() - age.toNanos());
    }

    /** Returns empty if {@code timestamp} comes from another clock. */
    public static Optional<Duration> findAge(String timestamp) {
        return Optional.of(timestamp)
                .filter(value -> value.startsWith(PREFIX))
                .map(value -> Longs.tryParse(value.substring(PREFIX.length())))
                .map(nanoTime -> Duration.ofNanos(System.nanoTime() - nanoTime))
                .filter(age -> !age.isNegative());
    }
}
