package dev.bobbin.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileVersionsTest {
    @Test
    void anotherHostNoticesAReplacementOfEqualSizeAndTimeOnASharedFileSystem(@TempDir Path root) throws IOException {
        Path file = Files.writeString(root.resolve("a.csv"), "1");
        FileTime modificationTime = Files.getLastModifiedTime(file);
        String remoteVersion = LocalFileVersions.readListedVersion(
                        file, Files.readAttributes(file, BasicFileAttributes.class))
                .replace("@", "@remote");

        Set<String> sharedTypes = Set.of(Files.getFileStore(file).type());
        assertThat(hasVersion(file, remoteVersion, sharedTypes)).isTrue();

        Object changeTime = Files.getAttribute(file, "unix:ctime");
        do {
            Files.setLastModifiedTime(Files.writeString(file, "2"), modificationTime);
        } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));

        assertThat(hasVersion(file, remoteVersion, sharedTypes)).isFalse();
        assertThat(hasVersion(file, remoteVersion, Set.of())).isTrue();
    }

    private static boolean hasVersion(Path file, String version, Set<String> sharedTypes) throws IOException {
        return LocalFileVersions.hasVersion(
                file, Files.readAttributes(file, BasicFileAttributes.class), version, sharedTypes);
    }
}
