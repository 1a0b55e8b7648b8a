package dev.bobbin.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testing.sql.QueryEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares the TPC-DS queries on {@code tpcds.tiny} with a digest of Trino's column names, types and rows. Trino takes
 * minutes to answer them, so the digests are stored; {@code -Drecord=true} writes them again.
 */
class TpcdsTest {
    private static final Path DIGESTS = Path.of("src/test/resources/tpcds-tiny.txt");

    @TestFactory
    Stream<DynamicTest> queriesReturnTrinosRows() throws IOException {
        if (Boolean.getBoolean("record")) {
            recordDigests();
        }
        Catalog tpcds = new CachingCatalog(
                CatalogLoader.load(Configuration.of(Map.of())).getCatalog("tpcds"));
        LocalEngine bobbin = new LocalEngine(Catalogs.of(Map.of("tpcds", tpcds)), "tpcds", "tiny");
        List<String> lines = Files.readAllLines(DIGESTS);
        assertThat(lines).hasSameSizeAs(TpcdsQueries.listNames());
        return lines.stream()
                .map(line -> dynamicTest(line, () -> {
                    List<String> parts = Splitter.on(' ').splitToList(line);
                    assertThat(computeDigest(bobbin, parts.getFirst(), Integer.parseInt(parts.get(1))))
                            .isEqualTo(line);
                }))
                .onClose(bobbin::close);
    }

    private static void recordDigests() throws IOException {
        QueryEngine trino = TrinoOracle.connect("memory", "tpcds");
        TrinoOracle.executeUpdate(trino, "CREATE SCHEMA tpcds");
        trino.execute("SHOW TABLES FROM tpcds.tiny").rows().stream()
                .map(row -> row.get(0).asString())
                .filter(table -> !table.equals("dbgen_version"))
                .forEach(table -> TrinoOracle.executeUpdate(
                        trino, "CREATE TABLE %s AS TABLE tpcds.tiny.%s".formatted(table, table)));
        List<String> lines = new ArrayList<>();
        for (String name : TpcdsQueries.listNames()) {
            int columnCount = trino.execute("DESCRIBE OUTPUT (" + TpcdsQueries.readQuery(name) + ")")
                    .rows()
                    .size();
            assertThat(columnCount).as("Columns of %s in Trino", name).isPositive();
            lines.add(computeDigest(trino, name, columnCount));
        }
        Files.write(DIGESTS, lines);
    }

    /** Returns the name, the column count, and the error or the row count and a hash. */
    private static String computeDigest(QueryEngine engine, String name, int columnCount) {
        StatementOutcome outcome =
                engine.execute(TpcdsQueries.addTieBreakers(TpcdsQueries.readQuery(name), columnCount));
        String text = outcome.columns()
                + outcome.rows().stream()
                        .map(OutcomeComparison::formatRounded)
                        .toList()
                        .toString();
        return "%s %s %s"
                .formatted(
                        name,
                        columnCount,
                        outcome.errorName() != null
                                ? outcome.errorName()
                                : outcome.rows().size() + " "
                                        + Hashing.murmur3_128().hashString(text, UTF_8));
    }
}
