package dev.bobbin.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.thread.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReloadingFileTest {
    private static final ConfigKey<Path> KEY = ConfigKey.ofPath("test.file", null, "A file with one number.");

    @Test
    void appliesOnlyATextThatLasts(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("users"), "ann bob");
        ReloadingFile<String> users = new ReloadingFile<>(file, text -> text);
        for (String text : List.of("", "", "", "ann", "ann bob eve")) {
            Files.writeString(file, text);
            users.reload();
            assertThat(users.get()).isEqualTo("ann bob");
        }
        users.reload();
        assertThat(users.get()).isEqualTo("ann bob eve");

        Files.writeString(file, "");
        for (int count = 0; count < 60; count++) {
            users.reload();
        }
        assertThat(users.get()).isEmpty();
    }

    @Test
    void appliesValidChangesAndKeepsTheContentOnInvalidOnes(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("number"), "\uFEFF1");
        CountDownLatch invalidTextParses = new CountDownLatch(2);
        ReloadingFile<Integer> number =
                ReloadingFile.open(KEY, Configuration.of(Map.of(KEY.name(), file.toString())), text -> {
                    if (text.equals("one")) {
                        invalidTextParses.countDown();
                    }
                    return Integer.valueOf(text);
                });

        Files.writeString(file, "one");
        invalidTextParses.await();
        assertThat(number.get()).isEqualTo(1);

        Files.writeString(file, "2");
        Polling.requireWithin(Duration.ofSeconds(60), "the file is reloaded", () -> number.get() != 1);
        assertThat(number.get()).isEqualTo(2);
    }
}
