package dev.bobbin.coordinator.mount;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclaredMountsTest {
    @TempDir
    Path root;

    @Test
    void refusesAPathBelowAMissingMount() throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("shared disk")));
        DeclaredMounts mounts = createMounts("server:/export\tROOT/shared\\040disk/ nfs nofail 0 0", "");

        assertThatThrownBy(() -> mounts.checkMounted(root.resolve("shared disk")))
                .hasMessageContaining("has not mounted");
        assertThatThrownBy(() -> mounts.checkMounted(link.resolve("catalog.db")))
                .hasMessageContaining("has not mounted");
    }

    @ParameterizedTest
    @CsvSource({
        "server:/export ROOT/mnt nfs, server:/export ROOT/mnt nfs4",
        "/dev/absent ROOT/mnt auto nofail, server:/export ROOT/mnt/warehouse nfs4",
        "'#server:/export ROOT/mnt nfs', ''",
        "server:/export ROOT/mnt/ware nfs, ''",
        "/dev/root / ext4, ''"
    })
    void acceptsAPathWithoutAMissingMount(String declared, String active) throws IOException {
        DeclaredMounts mounts = createMounts(declared, active);

        assertThatCode(() -> mounts.checkMounted(root.resolve("mnt/warehouse"))).doesNotThrowAnyException();
    }

    private DeclaredMounts createMounts(String declared, String active) throws IOException {
        String directory = root.toRealPath().toString();
        return new DeclaredMounts(
                Files.writeString(root.resolve("fstab"), declared.replace("ROOT", directory)),
                Files.writeString(root.resolve("mounts"), active.replace("ROOT", directory)));
    }
}
