package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition key that is read as text is not ordered if that misorders its numbers or dates. {@code ~} separates values. */
class PartitionOrderTest {
    private static final List<String> TABLES = List.of("csv", "parquet");

    @TempDir
    Path root;

    private void writePartitions(String values) throws IOException {
        for (String value : values.split("~", -1)) {
            Files.writeString(
                    Files.createDirectories(root.resolve("s/csv/k=" + value)).resolve("a.csv"), "id\n1\n");
            DuckDb.writeParquet(
                    Files.createDirectories(root.resolve("s/parquet/k=" + value))
                            .resolve("a.parquet"),
                    "SELECT 1 AS id",
                    "COMPRESSION uncompressed");
        }
    }

    private List<List<Value>> executeQuery(String sql) {
        Configuration configuration =
                Configuration.of(Map.of("catalog.f.type", "files", "catalog.f.location", root.toString()));
        try (LocalQueryRunner runner = new LocalQueryRunner(CatalogLoader.load(configuration))) {
            return runner.execute(sql, Session.of("test", "f", "s", 0)).rows();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "9.0~10.0~12.0, numbers, 9.0",
        "7.5~9~12, numbers, 9",
        "9~10~null, markers, null",
        "31.12.23~01.01.24, dates, 31.12.23",
        "950.000.000~1.200.000.000, separators, 950.000.000",
        "31.12.2023~19.04.2024, dates, 31.12.2023"
    })
    void refusesTheOrderUntilTheKeyIsDeclared(String values, String cause, String maximum) throws IOException {
        writePartitions(values);
        for (String table : TABLES) {
            assertThatThrownBy(() -> executeQuery("SELECT max(k) FROM " + table))
                    .hasMessageContainingAll("Cannot order or compare column k", cause, "_schema.json");
            assertThat(executeQuery("SELECT id FROM %s WHERE k = '%s'".formatted(table, maximum)))
                    .hasSize(1);
            Files.writeString(root.resolve("s/" + table + "/_schema.json"), "{\"columns\": {\"k\": \"varchar\"}}");
            assertThat(executeQuery("SELECT max(k) FROM " + table))
                    .isEqualTo(executeQuery("VALUES '%s'".formatted(maximum)));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "01~09~12, 12",
        "9~10, 10",
        "1.0~2.5, 2.5",
        "2023~2024~unknown, unknown",
        "2024-01-01~2024-02-01~null, null",
        "2024-09~2024-10, 2024-10",
        "23.10.12~24.01.15, 24.01.15",
        "1.100.200~1.101.300, 1.101.300",
        "9~10~EU, EU"
    })
    void ordersAKeyThatIsTextOrInOrder(String values, String maximum) throws IOException {
        writePartitions(values);
        for (String table : TABLES) {
            assertThat(executeQuery("SELECT CAST(max(k) AS varchar) FROM " + table))
                    .isEqualTo(executeQuery("VALUES '%s'".formatted(maximum)));
        }
    }
}
