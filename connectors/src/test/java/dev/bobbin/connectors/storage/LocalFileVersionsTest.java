package dev.bobbin.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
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
