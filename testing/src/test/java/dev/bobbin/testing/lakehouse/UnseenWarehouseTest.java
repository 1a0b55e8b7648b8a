package dev.bobbin.testing.lakehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.coordinator.mount.CatalogMounts;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mount that no node has seen, and that the machine does not declare, leaves nothing to compare with. */
class UnseenWarehouseTest {
    @TempDir
    Path root;

    @Test
    @ExpectedFailure("unseen-mount-point-becomes-warehouse")
    void aNewClusterWithoutTheMountConfirmsNoSchema() throws IOException {
        Path warehouse = Files.createDirectory(root.resolve("warehouse"));
        createSchemaInNewCluster(warehouse);
        Files.move(warehouse, root.resolve("unmounted"));
        Files.createDirectory(warehouse);

        assertThat(catchThrowable(() -> createSchemaInNewCluster(warehouse))).isNotNull();
    }

    private static void commitChange(WritableCatalog catalog, ChangeHandle change) {
        catalog.cleanUp(
                change, List.of(), catalog.commit(change, List.of(), () -> {}) instanceof CommitResult.Committed);
    }

    private static String createKey() {
        return UUID.randomUUID().toString().replace("-", "");
    }

    /** The cluster has one coordinator, with an empty data directory. */
    private void createSchemaInNewCluster(Path warehouse) throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "node.host", "127.0.0.1",
                "node.rpc-port", "1",
                "node.coordinators", "127.0.0.1:1",
                "node.data-directory", Files.createTempDirectory(root, "data").toString(),
                "catalog.lake.type", "iceberg",
                "catalog.lake.location", warehouse.toString()));
        try (RpcTransport transport = new RpcTransport(configuration, "test", 1);
                CatalogMounts mounts = new CatalogMounts(configuration, transport)) {
            WritableCatalog catalog = CatalogLoader.load(configuration, mounts).getWritableCatalog("lake");
            commitChange(catalog, catalog.beginCreateSchema(createKey(), "s", SaveMode.FAIL));
        }
    }
}
