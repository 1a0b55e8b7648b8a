package dev.bobbin.filesystem;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.files.FilesCatalog;
import dev.bobbin.connectors.files.FilesConnector;
import dev.bobbin.connectors.files.LargeTableSettings;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanProgressListener;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file is replaced by one of equal size and modification time. */
class LocalFileVersionsTest {
    /** It ends far beyond the rows that the planner inspects, in a second chunk. */
    private static final String CSV_TEXT = "n\n" + "1000000\n".repeat(600_000);

    @TempDir
    Path root;

    private final List<FileFingerprint> fingerprints = new ArrayList<>();
    private Path file;
    private Catalog catalog;
    private Table table;

    @Test
    void anotherHostNoticesAReplacementOnASharedFileSystem() throws IOException {
        listFile("a.csv", "n\n1\n", true);
        assertThat(scanFirstSplit(table.getHandle())).hasSize(1);
        rewriteFile("n\n2\n");

        assertThatThrownBy(() -> scanFirstSplit(getRemoteHandle())).hasMessageContaining("a.csv changed");
        assertThat(fingerprints).isEmpty();
    }

    @Test
    void theFingerprintOfACopyDependsOnAllOfItsContent() throws IOException {
        listFile("a.csv", CSV_TEXT + "1\n", false);
        List<List<Value>> rows = scanFirstSplit(table.getHandle());
        rewriteFile(CSV_TEXT + "1\n");
        assertThat(scanFirstSplit(getRemoteHandle())).isEqualTo(rows);
        rewriteFile(CSV_TEXT + "2\n");
        assertThat(scanFirstSplit(getRemoteHandle())).isEqualTo(rows);

        assertThat(fingerprints).extracting(FileFingerprint::location).containsOnly(file.toString());
        assertThat(fingerprints.getFirst().contentHash())
                .isEqualTo(fingerprints.get(1).contentHash())
                .isNotEqualTo(fingerprints.get(2).contentHash());
        assertThatThrownBy(() -> scanFirstSplit(table.getHandle())).hasMessageContaining("a.csv changed");
    }

    @Test
    void anotherHostNoticesAReplacementOfItsOwnCopy() throws IOException {
        listFile("a.csv", "n\n1\n", false);
        rewriteFile("n\n2\n");

        assertThatThrownBy(() -> scanFirstSplit(getRemoteHandle())).hasMessageContaining("a.csv changed");
    }

    @Test
    void theOnlyReaderNoticesAReplacementBeyondTheFirstRows() throws IOException {
        listFile(
                "a.csv",
                CSV_TEXT + "1\n",
                new CatalogConfig("files", Configuration.of(Map.of())).getValue(FilesConnector.SHARED_FILE_SYSTEM));
        rewriteFile(CSV_TEXT + "2\n");

        assertThatThrownBy(() -> scanFirstSplit(getRemoteHandle()))
                .hasMessageContainingAll("a.csv changed", "shared-file-system=false");
    }

    @Test
    void theFingerprintOfACopyHasTheTimeOfItsReplacement() throws IOException {
        listFile("a.csv", "n\n1\n", false);
        var _ = scanFirstSplit(getRemoteHandle());
        rewriteFile("n\n1\n");
        var _ = scanFirstSplit(getRemoteHandle());
        Path schema = root.resolve("s");
        do {
            Files.move(Files.move(schema, root.resolve("staged")), schema);
        } while (readChangeMillis(schema) == readChangeMillis(file));
        var _ = scanFirstSplit(getRemoteHandle());

        assertThat(fingerprints)
                .extracting(FileFingerprint::changeEpochMillis)
                .containsExactly(
                        0L, readChangeMillis(file), Math.min(readChangeMillis(schema), readChangeMillis(root)));
    }

    private static long readChangeMillis(Path path) throws IOException {
        return ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis();
    }

    @Test
    void aParquetCopyNeedsThePlannedFooterAndReportsOtherRows() throws Exception {
        listFile("a.parquet", createParquetText("1, 2, 4"), false);
        assertThat(scanFirstSplit(getRemoteHandle())).contains(List.of(Value.of(2)));
        rewriteFile(createParquetText("1, 3, 4"));
        assertThat(scanFirstSplit(getRemoteHandle())).contains(List.of(Value.of(3)));
        assertThat(fingerprints)
                .extracting(FileFingerprint::contentHash)
                .hasSize(2)
                .doesNotHaveDuplicates();

        rewriteFile(createParquetText("1, 3, 5"));
        assertThatThrownBy(() -> scanFirstSplit(getRemoteHandle())).hasMessageContaining("a.parquet changed");
    }

    @Test
    void readsAReplacedDeclarationOfPartitionColumnsAgain() throws IOException {
        String template =
                "{\"columns\": {\"amount\": \"%s\", \"day\": \"bigint\"}, \"inferColumns\": false, \"partitionColumns\": [\"day\"]}";
        listFile("_schema.json", template.formatted("bigint"), true);
        rewriteFile(template.formatted("double"));

        assertThat(Scans.describeColumns(Scans.getTable(catalog, "s", "t"))).contains("amount double");
    }

    private String createParquetText(String values) throws Exception {
        Path output = root.resolve("output.parquet");
        DuckDb.execute("COPY (SELECT unnest([%s]) AS n) TO '%s' (COMPRESSION uncompressed)".formatted(values, output));
        return Files.readString(output, ISO_8859_1);
    }

    private void listFile(String name, String content, boolean isShared) throws IOException {
        file = Files.writeString(Files.createDirectories(root.resolve("s/t")).resolve(name), content, ISO_8859_1);
        catalog = new FilesCatalog(
                "files",
                new LocalStorage(),
                root.toString(),
                new FooterCache(),
                MountChecks.NONE,
                isShared,
                LargeTableSettings.DEFAULT);
        table = Scans.getTable(catalog, "s", "t");
    }

    /** Returns the handle as if another host had listed the table. */
    private TableHandle getRemoteHandle() {
        String hostId = LocalFileVersions.HOST_ID;
        byte[] payload = new String(table.getHandle().payload(), ISO_8859_1)
                .replace(hostId, "x".repeat(hostId.length()))
                .getBytes(ISO_8859_1);
        return new TableHandle("files", "s", "t", payload);
    }

    private List<List<Value>> scanFirstSplit(TableHandle handle) {
        ScanRequest request =
                new ScanRequest(table.getColumns(), List.of(0), List.of(), Expression.TRUE, new ScanProgressListener() {
                    @Override
                    public void recordInput(int rowCount) {}

                    @Override
                    public void recordFile(Split split, Supplier<FileFingerprint> fingerprint) {
                        fingerprints.add(fingerprint.get());
                    }
                });
        return Scans.readRows(catalog.openSplit(
                handle, table.listSplits(request.columns(), Expression.TRUE).getFirst(), request));
    }

    /** Keeps the size and the modification time, and changes the status change time. */
    private void rewriteFile(String content) throws IOException {
        assertThat(file).hasSize(content.length());
        FileTime modificationTime = Files.getLastModifiedTime(file);
        Object changeTime = Files.getAttribute(file, "unix:ctime");
        do {
            Files.setLastModifiedTime(Files.writeString(file, content, ISO_8859_1), modificationTime);
        } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));
    }
}
