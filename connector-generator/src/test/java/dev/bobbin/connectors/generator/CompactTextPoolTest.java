package dev.bobbin.connectors.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.Distributions;
import io.trino.tpch.TextPool;
import org.junit.jupiter.api.Test;

class CompactTextPoolTest {
    @Test
    void hasTheTextOfTheReferenceGenerator() {
        int size = 3_000_001;
        TextPool expected = new TextPool(size, Distributions.getDefaultDistributions());
        TextPool actual = new CompactTextPool(size);
        assertThat(actual.getText(0, size).equals(expected.getText(0, size))).isTrue();
        for (int begin = 0; begin < 2000; begin++) {
            assertThat(actual.getText(begin, begin + begin % 97))
                    .isEqualTo(expected.getText(begin, begin + begin % 97));
        }
    }
}
