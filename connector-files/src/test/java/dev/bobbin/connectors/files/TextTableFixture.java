package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;

/** Writes and reads the text table {@code s.t}. */
abstract class TextTableFixture {
    @TempDir
    Path root;

    Catalog createCatalog() {
        return Scans.createFilesCatalog(root);
    }

    Path writeFile(String name, String text) throws IOException {
        Path file = root.resolve("s/t").resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    String formatRows() {
        return readRows().stream()
                .map(row -> row.stream().map(TextTableFixture::formatValue).collect(Collectors.joining(",")))
                .collect(Collectors.joining("~"));
    }

    private static String formatValue(Value value) {
        return switch (value) {
            case Value.NullValue _ -> "NULL";
            case Value.LongValue(long number) -> String.valueOf(number);
            case Value.DoubleValue(double number) -> String.valueOf(number);
            case Value.Int128Value number -> number.toBigInteger().toString();
            default -> value.toString().replace("NULL", "'NULL'");
        };
    }

    String describeColumns() {
        return Scans.describeColumns(Scans.getTable(createCatalog(), "s", "t"));
    }

    List<List<Value>> readRows() {
        Catalog catalog = createCatalog();
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(table.getSample(table.getColumns()).rowCount()).isPositive();
        return Scans.readRows(catalog, table);
    }
}
