package dev.bobbin.filesystem;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class PrefixBackoffTest {
    private final PrefixBackoff backoff = new PrefixBackoff();

    @Test
    void throttlingDelaysTheWholeDirectoryUntilRequestsSucceed() {
        recordResponses(30, 503);
        assertThat(backoff.getDelayMillis(createRequest("hot/b"))).isEqualTo(2000);
        assertThat(backoff.getDelayMillis(createRequest("other/a"))).isZero();
        recordResponses(150, 206);
        assertThat(backoff.getDelayMillis(createRequest("hot/b"))).isZero();
    }

    @Test
    void isolatedThrottlingDoesNotAccumulate() {
        for (int round = 0; round < 100; round++) {
            recordResponses(20, 206);
            recordResponses(1, 503);
        }
        assertThat(backoff.getDelayMillis(createRequest("hot/a"))).isEqualTo(3);
    }

    private void recordResponses(int count, int status) {
        for (int index = 0; index < count; index++) {
            backoff.recordResponse(createRequest("hot/a"), status);
        }
    }

    private static SdkHttpRequest createRequest(String key) {
        return SdkHttpRequest.builder()
                .method(SdkHttpMethod.GET)
                .uri(URI.create("http://127.0.0.1/bucket/" + key))
                .build();
    }
}
