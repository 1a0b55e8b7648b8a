package dev.bobbin.testing.objectstore;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** What a {@link SlowObjectStore} does to one request. */
public enum StoreFault {
    NONE,
    /** Status 503, without effect. */
    THROTTLE,
    /** Status 500, without effect. */
    INTERNAL_ERROR,
    /** The request takes effect, and the connection is reset instead of a response. */
    RESET,
    /** The request takes effect, and the connection is closed after half of the response body. */
    TRUNCATE,
    /** The response is delayed by {@link #STALL_DURATION}. */
    STALL;

    static final Duration STALL_DURATION = Duration.ofSeconds(2);
    private static final List<StoreFault> FAILURES = List.of(THROTTLE, INTERNAL_ERROR, RESET, TRUNCATE);

    /** Fails the fraction {@code failureRate} of requests, in equal parts of each kind, and stalls {@code stallRate}. */
    public static Function<StoreRequest, StoreFault> createRandomSelector(
            double failureRate, double stallRate, long seed) {
        var random = new Random(seed);
        return _ -> {
            double sample = random.nextDouble();
            if (sample < failureRate) {
                return FAILURES.get(random.nextInt(FAILURES.size()));
            }
            return sample < failureRate + stallRate ? STALL : NONE;
        };
    }
}
