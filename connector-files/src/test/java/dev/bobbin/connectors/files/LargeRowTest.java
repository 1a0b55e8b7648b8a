package dev.bobbin.connectors.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeRowTest extends TextTableFixture {
    private static final String POINT = "{\"x\":1,\"y\":[\"a\",null]}";

    private static String formatRow(int pointCount, String lastPoint) {
        return "{\"id\":1,\"track\":{\"n\":-2.5,\"points\":[%s%s]}}\n"
                .formatted((POINT + ",").repeat(pointCount - 1), lastPoint);
    }

    /** Plans a scan of the table in the directory that is the argument. */
    static void main(String[] arguments) {
        Table table = Scans.getTable(Scans.createFilesCatalog(Path.of(arguments[0])), "s", "t");
        table.getColumns().forEach(table::getColumnStatistics);
        System.out.println(Scans.describeColumns(table));
        System.exit(0);
    }

    @Test
    void plansATableOfLargeRowsWithASmallHeap() throws IOException, InterruptedException {
        String row = formatRow(300_000, POINT);
        for (int index = 0; index < 16; index++) {
            writeFile(index + ".json", row);
        }
        assertThat(planWithSmallHeap()).contains("id bigint", "points");
    }

    @Test
    void plansATableOfLongParquetListsWithASmallHeap() throws IOException, InterruptedException {
        Path first = writeFile("0.parquet", "");
        DuckDb.writeParquet(first, "SELECT list(n % 100) AS samples FROM range(4000000) t(n)", "");
        for (int index = 1; index < 16; index++) {
            Files.copy(first, first.resolveSibling(index + ".parquet"));
        }
        assertThat(planWithSmallHeap()).contains("samples array");
    }

    private String planWithSmallHeap() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeRowTest.class.getName(),
                        root.toString())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
            return output;
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void readsALargeValueLikeASmallOne() throws IOException {
        writeFile("a.json", formatRow(1, POINT) + formatRow(10_000, POINT));
        List<List<Value>> tracks = readRows().stream()
                .map(row -> ((Value.RowValue) row.get(1)).fields())
                .toList();
        assertThat(tracks).map(List::getFirst).containsOnly(Value.of(-2.5));
        assertThat(((Value.ArrayValue) tracks.getLast().getLast()).elements())
                .hasSize(10_000)
                .isSubsetOf(((Value.ArrayValue) tracks.getFirst().getLast()).elements());
    }

    @Test
    void refusesARepeatedKeyInsideALargeValue() throws IOException {
        writeFile("a.json", formatRow(10_000, "{\"x\":1,\"x\":2}"));
        assertThatThrownBy(this::readRows).hasMessageContainingAll("line 1", "the key 'x' is repeated");
    }
}
