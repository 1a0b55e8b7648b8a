package dev.bobbin.gateway.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.util.MonotonicTimestamps;
import dev.bobbin.http.HttpCall;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;

/**
 * When a gateway sent the URL of a waiting query to its client.
 *
 * @param timestamp the same time from {@link MonotonicTimestamps}, which no step of the clocks changes
 */
public record IssueTime(long epochMillis, String timestamp) {
    private static final String EPOCH_PARAMETER = "issuedEpochMillis";
    private static final String TIMESTAMP_PARAMETER = "issuedTimestamp";

    static IssueTime createCurrent(ClusterRegistry clusters) {
        return new IssueTime(clusters.getLatestEpochMillis(), MonotonicTimestamps.createTimestamp(Duration.ZERO));
    }

    /** Returns empty for a URL of release 0.4.0 or earlier. */
    public static Optional<IssueTime> findInUrl(HttpCall call) {
        return call.findQueryParameter(EPOCH_PARAMETER)
                .map(Longs::tryParse)
                .map(epochMillis -> new IssueTime(
                        epochMillis,
                        call.findQueryParameter(TIMESTAMP_PARAMETER).orElse("")));
    }

    public String formatQueryString() {
        return "?" + EPOCH_PARAMETER + "=" + epochMillis + "&" + TIMESTAMP_PARAMETER + "="
                + URLEncoder.encode(timestamp, UTF_8);
    }

    /** Returns whether every available clock shows an age over {@code maxAge}. */
    boolean isOlderThan(Duration maxAge, ClusterRegistry clusters) {
        return clusters.hasElapsed(epochMillis, maxAge)
                && MonotonicTimestamps.findAge(timestamp)
                        .filter(age -> age.compareTo(maxAge) <= 0)
                        .isEmpty();
    }
}
