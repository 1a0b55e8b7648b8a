package dev.bobbin.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.iceberg.metastore.WarehouseIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalWarehousesTest {
    @TempDir
    Path root;

    @Test
    void aLaterStartRefusesAnEmptyMountPoint() throws IOException {
        String id = getWarehouseId();
        assertThat(getWarehouseId()).isNotNull().isEqualTo(id);
        Files.move(root.resolve("warehouse"), root.resolve("unmounted"));
        Path mountPoint = Files.createDirectory(root.resolve("warehouse"));

        assertThatThrownBy(this::getWarehouseId).hasMessageContaining("had a warehouse at an earlier start");
        assertThat(mountPoint).isEmptyDirectory();
    }

    @Test
    void aDeletedDefaultWarehouseIsCreatedAgain() throws IOException {
        String id = getWarehouseId();
        Files.move(root.resolve("warehouse"), root.resolve("deleted"));

        assertThat(getWarehouseId()).isNotNull().isNotEqualTo(id);
    }

    @Test
    void aRestoredBackupWithoutTheIdGetsOne() throws IOException {
        var _ = getWarehouseId();
        Path idFile = root.resolve("warehouse").resolve(WarehouseIdentity.FILE_NAME);
        Files.delete(idFile);

        assertThat(getWarehouseId()).isEqualTo(Files.readString(idFile).strip());
    }

    private String getWarehouseId() throws IOException {
        StateDirectory directory = new StateDirectory(root);
        Map<String, String> properties =
                new DeploymentOptions().createSharedProperties(directory.getWarehouseDirectory());
        LocalWarehouses.addWarehouseIds(directory, properties);
        return properties.get("catalog.iceberg.warehouse-id");
    }
}
