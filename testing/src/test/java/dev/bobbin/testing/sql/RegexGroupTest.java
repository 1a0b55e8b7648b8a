package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.registry.CatalogLoader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegexGroupTest {
    /** Joni reports a group whose start offset is after its end offset. */
    @Test
    void repeatedGroupCapturesItsEmptyIteration() {
        try (LocalQueryRunner runner = new LocalQueryRunner(CatalogLoader.load(Configuration.of(Map.of())))) {
            LocalQueryRunner.Result result = assertDoesNotThrow(() ->
                    runner.execute("SELECT regexp_extract('a', '(?i)(a|){3}a', 1)", Session.of("test", null, null, 0)));
            assertThat(result.rows()).containsExactly(List.of(Value.of("")));
        }
    }
}
