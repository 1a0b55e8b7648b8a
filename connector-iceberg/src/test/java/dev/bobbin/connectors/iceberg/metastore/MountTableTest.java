package dev.bobbin.connectors.iceberg.metastore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountTableTest {
    @TempDir
    Path root;

    @Test
    void findsADeclaredMountThatIsMissing() throws IOException {
        Path mountPoint = Files.createDirectory(root.toRealPath().resolve("shared data"));
        Files.createFile(mountPoint.resolve("README"));
        String entry = "server:/export\t%s/shared\\040data  nfs defaults 0 0\n".formatted(root.toRealPath());
        MountTable table = createTable(Files.writeString(
                root.resolve("fstab"), "# old %s\n/swap none swap\n/dev/a / ext4\n%s".formatted(root, entry)));
        Path warehouse =
                Files.createSymbolicLink(root.resolve("link"), mountPoint).resolve("new/warehouse");

        assertThat(table.findMissingMount(warehouse)).contains(mountPoint);
        assertThat(table.findMissingMount(root.resolve("other"))).isEmpty();
        Files.writeString(table.mountedFile(), entry);
        assertThat(table.findMissingMount(warehouse)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"system/data.mount | [Mount]\\nWhere = %s", "auto.master | +auto.master\\n%s /etc/auto.data"})
    void findsAMissingMountOfSystemdOrAutofs(String name, String template) throws IOException {
        Path mountPoint = Files.createDirectory(root.toRealPath().resolve("data"));
        Files.createDirectory(root.resolve("system"));
        Files.writeString(root.resolve(name), template.translateEscapes().formatted(mountPoint));
        MountTable table = createTable(root.resolve("fstab"));

        assertThat(table.findMissingMount(mountPoint.resolve("warehouse"))).contains(mountPoint);
        Files.writeString(table.mountedFile(), "server:/export %s nfs".formatted(mountPoint));
        assertThat(table.findMissingMount(mountPoint.resolve("warehouse"))).isEmpty();
    }

    private MountTable createTable(Path fstab) throws IOException {
        return new MountTable(
                fstab, root.resolve("system"), root.resolve("auto.master"), Files.createFile(root.resolve("mounts")));
    }

    /** A script mounts the directory later, so nothing tells it from an ordinary one. */
    @Test
    @ExpectedFailure("unseen-mount-point-becomes-warehouse")
    void refusesAnUndeclaredMountPointThatHoldsAFile() throws IOException {
        Files.createFile(root.resolve("NOT_MOUNTED"));
        WarehouseIdentity identity = new WarehouseIdentity("lake", "warehouse-id", null, root, null, true);
        assertThatThrownBy(() -> identity.createWarehouse(false)).hasMessageContaining("gets no warehouse");
    }
}
