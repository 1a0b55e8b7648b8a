package dev.bobbin.coordinator.mount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.coordinator.mount.MountMessage.CatalogView;
import dev.bobbin.coordinator.mount.MountMessage.DirectoryView;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinator has an empty mount point, and a scripted peer has the shared directory. */
class CatalogMountsTest {
    private static final String MESSAGE = "The coordinators see different files in ";

    @AutoClose
    private final RpcTransport transport = new RpcTransport(Configuration.of(Map.of()), "test", 1);

    @TempDir
    Path mountPoint;

    @TempDir
    Path dataDirectory;

    @Test
    void refusesAnEmptyFilesCatalog() {
        Catalogs catalogs = loadCatalog("files", new DirectoryView(true, false));

        assertThatThrownBy(catalogs.getCatalog("lake")::listSchemas).hasMessageContaining(MESSAGE + mountPoint);
    }

    @Test
    void acceptsAFilesCatalogThatIsEmptyEverywhere() {
        assertThat(loadCatalog("files", new DirectoryView(true, true))
                        .getCatalog("lake")
                        .listSchemas())
                .isEmpty();
    }

    @Test
    void refusesAnEmptyIcebergCatalog() {
        Catalogs catalogs = loadCatalog("iceberg", new DirectoryView(true, false));

        assertThatThrownBy(catalogs.getCatalog("lake")::listSchemas).hasMessageContaining("finds no catalog");
    }

    @Test
    void refusesTheFirstTableOfAJdbcCatalog() {
        Catalogs catalogs = loadCatalog("iceberg-jdbc", new DirectoryView(false, true));
        TableDefinition definition = TableDefinition.ofColumns(List.of(new Column("x", SimpleType.BIGINT)));

        assertThatThrownBy(() -> catalogs.getWritableCatalog("lake")
                        .beginCreateTable("key", "s", "t", definition, SaveMode.FAIL, List.of()))
                .hasMessageContaining(MESSAGE + mountPoint);
        assertThat(mountPoint).isEmptyDirectory();
    }

    @Test
    void refusesANewCatalogUntilItsDeclaredFileSystemIsMounted() throws IOException {
        String entry = "server:/export %s nfs".formatted(mountPoint.toRealPath());
        DeclaredMounts mounts = new DeclaredMounts(
                Files.writeString(dataDirectory.resolve("fstab"), entry),
                dataDirectory,
                Files.createFile(dataDirectory.resolve("mounts")));
        Configuration configuration = Configuration.of(Map.of(
                "node.host", "127.0.0.1",
                "node.rpc-port", "1",
                "node.coordinators", "127.0.0.1:1",
                "node.data-directory", dataDirectory.toString(),
                "catalog.lake.type", "iceberg",
                "catalog.lake.location", mountPoint.toString()));
        Catalogs catalogs = CatalogLoader.load(configuration, new CatalogMounts(configuration, transport, mounts));
        assertThatThrownBy(catalogs.getCatalog("lake")::listSchemas).hasMessageContaining("has not mounted");
        assertThat(mountPoint).isEmptyDirectory();

        Files.writeString(mounts.activeMounts(), entry);
        assertThat(catalogs.getCatalog("lake").listSchemas()).isEmpty();
    }

    private Catalogs loadCatalog(String type, DirectoryView peerDirectory) {
        CatalogView peerCatalog = new CatalogView(type.equals("iceberg") ? "shared" : null, null);
        NodeAddress peer = transport.listen(
                0,
                List.of(new Service<>(
                        MountMessage.PROTOCOL,
                        incoming -> incoming.reply(
                                incoming.message() instanceof MountMessage.GetCatalogView
                                        ? peerCatalog
                                        : peerDirectory))));
        Configuration configuration = Configuration.of(Map.of(
                "node.rpc-port",
                "0",
                "node.coordinators",
                peer.toString(),
                "node.data-directory",
                dataDirectory.toString(),
                "catalog.lake.type",
                type,
                "catalog.lake.uri",
                "jdbc:sqlite:" + dataDirectory.resolve("catalog.db"),
                "catalog.lake.location",
                mountPoint.toString()));
        return CatalogLoader.load(configuration, new CatalogMounts(configuration, transport));
    }
}
