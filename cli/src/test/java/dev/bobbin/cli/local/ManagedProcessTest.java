package dev.bobbin.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManagedProcessTest {
    @TempDir
    Path directory;

    @Test
    void staysAliveWhileItExecutesOtherPrograms() throws IOException {
        ManagedProcess process = new ManagedProcess(directory);
        List<String> command = new ArrayList<>(Collections.nCopies(200, "env"));
        command.addAll(List.of(
                "sh",
                "-c",
                "touch \"$0\"; exec sleep 600",
                process.getStartedFile().toString()));
        Files.write(directory.resolve("command"), command);

        process.start();
        try {
            do {
                assertThat(process.isAlive()).isTrue();
            } while (!process.hasStarted());
        } finally {
            process.kill();
        }
        assertThat(process.isAlive()).isFalse();
    }

    @Test
    void ignoresAnotherProcessThatHasReusedTheId() throws IOException {
        long pid = ProcessHandle.current().pid();
        Files.writeString(directory.resolve("pid"), String.valueOf(pid));
        Files.writeString(directory.resolve("start-time"), "another start time");

        ManagedProcess process = new ManagedProcess(directory);
        assertThat(process.findPid()).contains(pid);
        assertThat(process.findHandle()).isEmpty();
    }

    @Test
    void copyOfTheDirectoryDoesNotNameTheProcess(@TempDir Path copy) throws IOException {
        ManagedProcess process = new ManagedProcess(directory);
        Files.write(directory.resolve("command"), List.of("sleep", "600"));
        process.start();
        try {
            for (Path file : MoreFiles.listFiles(directory)) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
            new ManagedProcess(copy).kill();
            assertThat(process.isAlive()).isTrue();
        } finally {
            process.kill();
        }
    }
}
