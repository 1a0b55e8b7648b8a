package dev.bobbin.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.node.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodeTest {
    private LocalNode node;
    private Path dataFile;

    @BeforeEach
    void createNode(@TempDir Path directory) throws IOException {
        node = new LocalNode("spool", Role.SPOOL, "c1", "r1", directory);
        dataFile =
                Files.createFile(Files.createDirectory(node.getDataDirectory()).resolve("1.object"));
    }

    @Test
    void wipeRequestHoldsOnlyUntilItIsClosed() throws IOException {
        node.requestWipe().close();
        node.wipeIfRequested();
        assertThat(dataFile).exists();

        try (Closeable _ = node.requestWipe()) {
            node.wipeIfRequested();
        }
        assertThat(dataFile).doesNotExist();
    }

    @Test
    void wipeRequestOfAProcessThatHasExitedIsIgnored() throws IOException {
        Files.writeString(
                node.directory().resolve("wipe"),
                new ProcessIdentity(ProcessHandle.current().pid(), "an earlier start time").format());

        node.wipeIfRequested();

        assertThat(dataFile).exists();
    }

    @Test
    void interruptedDeletionIsCompletedOnce() throws IOException {
        Files.createFile(node.directory().resolve("wiping"));
        node.wipeIfRequested();
        assertThat(dataFile).doesNotExist();

        Files.createFile(dataFile);
        node.wipeIfRequested();
        assertThat(dataFile).exists();
    }
}
