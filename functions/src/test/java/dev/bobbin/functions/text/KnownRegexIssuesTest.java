package dev.bobbin.functions.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.bobbin.testing.ExpectedFailure;
import io.airlift.slice.Slices;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KnownRegexIssuesTest {
    /** The timeout interrupts the match. */
    @Test
    @ExpectedFailure("exponential-regular-expression")
    void patternWithNestedRepetitionEnds() {
        RegexMatcher matcher = new RegexMatcher("(.*a){30}x").reset(Slices.utf8Slice("a".repeat(60)));
        assertThat(assertTimeoutPreemptively(Duration.ofSeconds(2), matcher::findNext))
                .isFalse();
    }
}
