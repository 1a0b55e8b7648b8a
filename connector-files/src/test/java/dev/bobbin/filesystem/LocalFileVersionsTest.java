package dev.bobbin.filesystem;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileVersionsTest {
    private Path file;
    private String remoteVersion;

    @BeforeEach
    void listFileOnAnotherHost(@TempDir Path root) throws IOException {
        file = Files.writeString(root.resolve("a.csv"), "1");
        remoteVersion = LocalFileVersions.readListedVersion(file, Files.readAttributes(file, BasicFileAttributes.class))
                .replace("@", "@remote");
    }

    @Test
    void anotherHostNoticesAReplacementOfEqualSizeAndTimeOnASharedFileSystem() throws IOException {
        Set<String> sharedTypes = Set.of(Files.getFileStore(file).type());
        assertThat(hasVersion(file, remoteVersion, sharedTypes)).isTrue();

        rewriteFile("2");

        assertThat(hasVersion(file, remoteVersion, sharedTypes)).isFalse();
    }

    @Test
    void anotherHostAcceptsItsOwnCopy() throws IOException {
        rewriteFile("1");

        assertThat(hasVersion(file, remoteVersion, Set.of())).isTrue();
    }

    @Test
    @ExpectedFailure("file-replaced-with-equal-size-and-time")
    void anotherHostNoticesAReplacementOfItsOwnCopy() throws IOException {
        rewriteFile("2");

        assertThat(hasVersion(file, remoteVersion, Set.of())).isFalse();
    }

    @Test
    void anotherHostNoticesAReplacementAfterItsFirstScanOfTheQuery(@TempDir Path root) throws IOException {
        file = Files.writeString(Files.createDirectories(root.resolve("s/t")).resolve("a.csv"), "n\n1\n");
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        ScanRequest request = ScanRequest.ofColumns(table.getColumns());
        Split split = changeListingHost(
                table.listSplits(request.columns(), Expression.TRUE).getFirst());
        rewriteFile("n\n1\n");
        Function<Session, List<List<Value>>> scan = session ->
                Scans.readRows(catalog.openSplit(catalog.beginScan(session, table.getHandle()), split, request));
        assertThat(scan.apply(Scans.SESSION)).containsExactly(List.of(Value.of(1)));

        // The file system's clock can be one tick behind.
        FileTime scanTime = FileTime.from(Instant.now());
        do {
            rewriteFile("n\n2\n");
        } while (((FileTime) Files.getAttribute(file, "unix:ctime")).compareTo(scanTime) <= 0);

        assertThatThrownBy(() -> scan.apply(Scans.SESSION)).hasMessageContaining("a.csv changed");
        assertThat(scan.apply(Session.of("test", null, null, 1))).containsExactly(List.of(Value.of(2)));
    }

    /** Replaces the first digit of the host's tag in the file's version. */
    private static Split changeListingHost(Split split) {
        byte[] payload = new String(split.payload(), ISO_8859_1)
                .replaceFirst("(\\d{10}@)\\p{XDigit}", "$1x")
                .getBytes(ISO_8859_1);
        assertThat(payload).isNotEqualTo(split.payload());
        System.arraycopy(payload, 0, split.payload(), 0, payload.length);
        return split;
    }

    /** Keeps the modification time, and changes the status change time. */
    private void rewriteFile(String content) throws IOException {
        FileTime modificationTime = Files.getLastModifiedTime(file);
        Object changeTime = Files.getAttribute(file, "unix:ctime");
        do {
            Files.setLastModifiedTime(Files.writeString(file, content), modificationTime);
        } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));
    }

    private static boolean hasVersion(Path file, String version, Set<String> sharedTypes) throws IOException {
        return LocalFileVersions.hasVersion(
                file, Files.readAttributes(file, BasicFileAttributes.class), version, sharedTypes);
    }
}
