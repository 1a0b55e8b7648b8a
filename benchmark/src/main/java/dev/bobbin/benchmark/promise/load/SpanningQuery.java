package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.history.ReportedAttempt;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A query with more work than one thread does in a given time. Its user must be limited to one attempt at a time. */
public final class SpanningQuery {
    public static final String USER = "spanning";

    private static final int CALIBRATION_SCALE_FACTOR = 4;
    private static final int CALIBRATION_RUN_COUNT = 6;

    /** The sample overstates the CPU time of a row, since it includes the start-up of its tasks. */
    private static final double WORK_MARGIN = 1.5;

    private final ChecksumQuery checksum;
    private final Duration duration;

    private SpanningQuery(ChecksumQuery checksum, Duration duration) {
        this.checksum = checksum;
        this.duration = duration;
    }

    /** Sizes the query by the least CPU time of a small one. */
    public static SpanningQuery calibrate(Clients clients, Duration duration) throws IOException, InterruptedException {
        ChecksumQuery sample = ChecksumQuery.createScan(CALIBRATION_SCALE_FACTOR);
        long minCpuMillis = Long.MAX_VALUE;
        for (int index = 0; index < CALIBRATION_RUN_COUNT; index++) {
            Observation observation =
                    clients.observeWithoutFault(ClientKind.JDBC, sample.query().withUser(USER));
            minCpuMillis = Math.min(minCpuMillis, clients.readCpuMillis(observation));
        }
        double scaleFactor = WORK_MARGIN * CALIBRATION_SCALE_FACTOR * duration.toMillis() / minCpuMillis;
        return new SpanningQuery(ChecksumQuery.createScan((int) Math.ceil(scaleFactor)), duration);
    }

    public List<ReferenceAnswer> computeReferences() {
        return checksum.computeReferences();
    }

    /**
     * Checks that the query ran one attempt at a time until {@code limitEndMillis}. Its end shows a broken limit only if that
     * outweighs {@link #WORK_MARGIN}.
     */
    public static Optional<String> findLimitViolation(Clients clients, Observation observation, long limitEndMillis)
            throws IOException, InterruptedException {
        if (observation.attempts() == null) {
            // The checker reports that.
            return Optional.empty();
        }
        Interval limited = new Interval(observation.interval().startMillis(), limitEndMillis);
        long savedMillis = clients.readAttempts(observation).stream()
                .filter(ReportedAttempt::isSaved)
                .mapToLong(attempt -> attempt.interval().measureOverlapMillis(limited))
                .sum();
        return savedMillis > limited.getLengthMillis()
                ? Optional.of("the spanning query is limited to one attempt, but its winners ran for %d ms within %d ms"
                        .formatted(savedMillis, limited.getLengthMillis()))
                : Optional.empty();
    }

    public Observation observe(Clients clients) throws InterruptedException {
        return clients.observeQuery(
                ClientKind.JDBC,
                checksum.query()
                        .withUser(USER)
                        .withTimeout(duration.multipliedBy(2).plusMinutes(20)));
    }
}
