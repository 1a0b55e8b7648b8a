package dev.bobbin.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileVersionsTest {
    @Test
    @ExpectedFailure("file-replaced-with-equal-size-and-time")
    void anotherHostNoticesAReplacementOfEqualSizeAndTime(@TempDir Path root) throws IOException {
        Path file = Files.writeString(root.resolve("a.csv"), "1");
        FileTime modificationTime = Files.getLastModifiedTime(file);
        String remoteVersion = LocalFileVersions.readListedVersion(
                        file, Files.readAttributes(file, BasicFileAttributes.class))
                .replace("@", "@remote");

        Files.setLastModifiedTime(Files.writeString(file, "2"), modificationTime);

        assertThat(LocalFileVersions.hasVersion(
                        file, Files.readAttributes(file, BasicFileAttributes.class), remoteVersion))
                .isFalse();
    }
}
