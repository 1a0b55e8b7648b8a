package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RoutineLoopTest {
    /** The loop never ends for 0, which is in the table's sample. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLoopDoesNotRunForARowThatAFilterExcludes(@TempDir Path root) throws IOException {
        Files.writeString(Files.createDirectories(root.resolve("s/t")).resolve("a.csv"), "n\n0\n1\n4\n");
        Configuration configuration =
                Configuration.of(Map.of("catalog.f.type", "files", "catalog.f.location", root.toString()));
        try (LocalQueryRunner runner = new LocalQueryRunner(CatalogLoader.load(configuration))) {
            assertThat(runner.execute("""
                    WITH FUNCTION count_steps(n bigint) RETURNS integer BEGIN
                        DECLARE i integer DEFAULT 0; WHILE n <> 1 DO SET n = n / 2; SET i = (i + 1) % 100; END WHILE; RETURN i;
                    END
                    SELECT n FROM t WHERE n > 0 AND count_steps(n) = 2""", Session.of("test", "f", "s", 0)).rows())
                    .containsExactly(List.of(Value.of(4)));
        }
    }
}
