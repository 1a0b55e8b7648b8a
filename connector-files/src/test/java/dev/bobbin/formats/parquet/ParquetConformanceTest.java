package dev.bobbin.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.Catalog;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads the files of the apache/parquet-testing project, from the directory that a system property names. */
@EnabledIfSystemProperty(named = ParquetConformanceTest.DIRECTORY_PROPERTY, matches = ".+")
class ParquetConformanceTest {
    static final String DIRECTORY_PROPERTY = "parquet.conformance.directory";

    /** DuckDB cannot read this file. Each of its columns is followed by the same values in the other encoding. */
    private static final String BYTE_STREAM_SPLIT_FILE = "byte_stream_split_extended.gzip.parquet";

    @TempDir
    Path root;

    static List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of(System.getProperty(DIRECTORY_PROPERTY)))) {
            return files.filter(file -> file.toString().endsWith(".parquet") && !file.endsWith(BYTE_STREAM_SPLIT_FILE))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void readsLikeDuckDb(Path file) throws Exception {
        addLink(file);
        ParquetFiles.assertReadsLikeDuckDb(root, file);
    }

    @Test
    void readsByteStreamSplitLikePlain() throws IOException {
        addLink(Path.of(System.getProperty(DIRECTORY_PROPERTY), BYTE_STREAM_SPLIT_FILE));
        Catalog catalog = Scans.createFilesCatalog(root);
        List<List<Value>> rows = Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"));
        assertThat(rows)
                .hasSize(200)
                .allSatisfy(row -> assertThat(Lists.partition(row, 2))
                        .allMatch(pair -> pair.getFirst().equals(pair.getLast())));
    }

    private void addLink(Path file) throws IOException {
        Files.createSymbolicLink(
                Files.createDirectories(root.resolve("s/t")).resolve(file.getFileName()), file.toAbsolutePath());
    }
}
