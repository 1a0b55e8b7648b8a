package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column listing skips a table that is permanently damaged. */
class DamagedTableListingTest {
    private static final String LISTING = "SELECT table_name FROM information_schema.columns WHERE table_schema = 's'";

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"\0\0\0\0\0\0\0\0", "{\"a\":", "{}", "[]"})
    void skipsATableWithInvalidMetadata(String content) throws IOException {
        try (LocalEngine engine = createEngine("iceberg")) {
            engine.execute("CREATE SCHEMA s");
            engine.execute("CREATE TABLE good (a bigint)");
            engine.execute("CREATE TABLE damaged (a bigint)");
        }
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(path -> path.toString().matches(".*/damaged-.*metadata\\.json"))
                    .toList()) {
                Files.writeString(file, content);
            }
        }

        assertListsOneColumn("iceberg");
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted.csv", ".", "link.csv"})
    void skipsATableWithADanglingOrCyclicLink(String target) throws IOException {
        for (String table : List.of("good", "damaged")) {
            Files.writeString(
                    Files.createDirectories(root.resolve("s/" + table)).resolve("a.csv"), "a\n1\n");
        }
        Files.createSymbolicLink(root.resolve("s/damaged/link.csv"), Path.of(target));

        assertListsOneColumn("files");
    }

    private void assertListsOneColumn(String type) {
        try (LocalEngine engine = createEngine(type)) {
            assertThat(engine.execute(LISTING).rows())
                    .map(row -> row.get(0).asString())
                    .containsExactly("good");
        }
    }

    private LocalEngine createEngine(String type) {
        return new LocalEngine(
                CatalogLoader.load(
                        Configuration.of(Map.of("catalog.lake.type", type, "catalog.lake.location", root.toString()))),
                "lake",
                "s");
    }
}
