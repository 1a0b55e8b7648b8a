package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of tables of files. */
class FileLimitsTest {
    @TempDir
    Path root;

    @Test
    @ExpectedFailure("csv-row-of-nulls-skipped")
    void readsBackARowWhoseCellsAreAllNull() throws IOException {
        assertThat(queryCsv("a,b\n1,x\n,\n2,y\n", "SELECT * FROM t").rows()).hasSize(3);
    }

    private Catalogs loadCatalogs() {
        return CatalogLoader.load(
                Configuration.of(Map.of("catalog.files.type", "files", "catalog.files.location", root.toString())));
    }

    private StatementOutcome queryCsv(String text, String sql) throws IOException {
        Files.writeString(Files.createDirectories(root.resolve("s/t")).resolve("a.csv"), text);
        try (LocalEngine engine = new LocalEngine(loadCatalogs(), "files", "s")) {
            return engine.execute(sql);
        }
    }
}
