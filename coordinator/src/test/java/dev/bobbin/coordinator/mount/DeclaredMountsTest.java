package dev.bobbin.coordinator.mount;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

    @Test
    void resolvesTheLinksOfADeclaredMountPoint() throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("mnt")));
        String declared = "server:/export ROOT/link nfs";

        assertThatThrownBy(() -> createMounts(declared, "").checkMounted(link.resolve("warehouse")))
                .hasMessageContaining("has not mounted");
        assertThatCode(() ->
                        createMounts(declared, "server:/export ROOT/mnt nfs4").checkMounted(link))
                .doesNotThrowAnyException();
    }

    @Test
    void readsDeclarationsThatAreNotUtf8() throws IOException {
        DeclaredMounts mounts = createMounts("server:/export ROOT/mnt nfs", "");
        Files.writeString(root.resolve("fstab"), "\n# München", StandardCharsets.ISO_8859_1, StandardOpenOption.APPEND);

        assertThatThrownBy(() -> mounts.checkMounted(root.resolve("mnt"))).hasMessageContaining("has not mounted");
    }

    @Test
    void refusesAPathBelowTheMissingMountOfASystemdUnit() throws IOException {
        Files.writeString(
                root.resolve("mnt.mount"), "[Mount]\nWhat=server:/export\nWhere=%s/mnt\n".formatted(root.toRealPath()));

        assertThatThrownBy(() -> createMounts("", "").checkMounted(root.resolve("mnt/warehouse")))
                .hasMessageContaining("mnt.mount");
        assertThatCode(() -> createMounts("", "server:/export ROOT/mnt nfs4").checkMounted(root.resolve("mnt")))
                .doesNotThrowAnyException();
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
                root,
                Files.writeString(root.resolve("mounts"), active.replace("ROOT", directory)));
    }
}
