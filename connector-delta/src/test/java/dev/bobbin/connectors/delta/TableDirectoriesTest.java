package dev.bobbin.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.spi.DirectoryCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableDirectoriesTest {
    @Test
    void findsOnlyTheDirectoriesThatHaveALog(@TempDir Path root) throws IOException {
        TestDeltaTable table = new TestDeltaTable(root);
        table.setSchema("long").commitVersion(0);
        Files.createDirectories(root.resolve("s/other/data"));
        DirectoryCatalog catalog = (DirectoryCatalog) table.createCatalog();

        assertThat(catalog.findTablesByDirectory(_ -> true)).isEqualTo(Map.of(root + "/s/T", "s.t"));
        assertThat(catalog.findTablesByDirectory(_ -> false)).isEmpty();
    }
}
