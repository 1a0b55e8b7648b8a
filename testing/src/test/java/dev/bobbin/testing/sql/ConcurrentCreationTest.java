package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentCreationTest {
    private static final int CLIENT_COUNT = 4;

    @Test
    void losersOfACreationWithIfNotExistsSucceedWithoutRows(@TempDir Path root) {
        Catalogs catalogs = CatalogLoader.load(
                Configuration.of(Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", root.toString())));
        executeStatement(catalogs, "CREATE SCHEMA s");

        List<Long> rowCounts = IntStream.range(0, CLIENT_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        CLIENT_COUNT,
                        _ -> queryCount(
                                catalogs,
                                "CREATE TABLE IF NOT EXISTS t AS SELECT * FROM UNNEST(sequence(1, 1000)) v(a)")))
                .toList();

        assertThat(rowCounts).containsExactlyInAnyOrder(1000L, 0L, 0L, 0L);
        assertThat(queryCount(catalogs, "SELECT count(*) FROM t")).isEqualTo(1000);
    }

    private static long queryCount(Catalogs catalogs, String sql) {
        return executeStatement(catalogs, sql).rows().getFirst().get(0).asLong();
    }

    private static StatementOutcome executeStatement(Catalogs catalogs, String sql) {
        try (LocalEngine engine = new LocalEngine(catalogs, "lake", "s")) {
            return engine.execute(sql);
        }
    }
}
