package dev.bobbin.filesystem;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.spi.io.OutageDetector;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ThreadLocalRandom;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Delays every request for a directory in which the store has recently throttled one, since S3 limits the request rate of a prefix.
 * The delay grows while more than about a tenth of the responses are throttled, so isolated ones cost almost nothing.
 */
final class PrefixBackoff implements ExecutionInterceptor {
    private static final double MIN_DELAY_MILLIS = 2;
    private static final double MAX_DELAY_MILLIS = 2000;
    private static final double GROWTH_FACTOR = 1.5;
    private static final double DECAY_FACTOR = 0.95;

    private final ConcurrentMap<String, Double> delaysMillis = Caffeine.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(Duration.ofMinutes(1))
            .<String, Double>build()
            .asMap();

    @Override
    public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
        delayRequest(context.httpRequest());
    }

    void delayRequest(SdkHttpRequest request) {
        long delayMillis = getDelayMillis(request);
        if (delayMillis > 0) {
            OutageDetector.reportBackoff();
            try {
                Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis + 1));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw AbortedException.create("The wait for a throttled prefix was interrupted", e);
            }
        }
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        recordResponse(context.httpRequest(), context.httpResponse().statusCode());
    }

    long getDelayMillis(SdkHttpRequest request) {
        return delaysMillis.getOrDefault(getPrefix(request), 0.0).longValue();
    }

    void recordResponse(SdkHttpRequest request, int status) {
        if (status == HttpStatusCode.SERVICE_UNAVAILABLE || status == HttpStatusCode.THROTTLING) {
            delaysMillis.merge(
                    getPrefix(request),
                    MIN_DELAY_MILLIS * GROWTH_FACTOR,
                    (delay, _) -> Math.min(MAX_DELAY_MILLIS, delay * GROWTH_FACTOR));
        } else {
            delaysMillis.computeIfPresent(
                    getPrefix(request), (_, delay) -> delay < MIN_DELAY_MILLIS ? null : delay * DECAY_FACTOR);
        }
    }

    private static String getPrefix(SdkHttpRequest request) {
        String path = request.encodedPath();
        return request.host() + ":" + request.port() + path.substring(0, path.lastIndexOf('/') + 1);
    }
}
