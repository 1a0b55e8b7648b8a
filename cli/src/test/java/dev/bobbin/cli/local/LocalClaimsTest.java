package dev.bobbin.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.cli.warehouse.ClaimWarehouseCommand;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.coordinator.identity.TokenExchange;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.membership.CoordinatorDiscovery;
import dev.bobbin.spi.write.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class LocalClaimsTest {
    @TempDir
    Path root;

    private final Map<String, String> properties = new HashMap<>();
    private Path warehouse;
    private String uri;

    @BeforeEach
    void claimWarehouse() throws IOException {
        warehouse = Files.createDirectory(root.resolve("lake"));
        properties.put("node.cluster", "c1");
        properties.put("node.coordinators", "127.0.0.1:1");
        properties.put("node.rpc-port", "1");
        properties.put("node.data-directory", root.toString());
        properties.put("catalog.lake.type", "iceberg-jdbc");
        uri = "jdbc:sqlite:file:" + root.resolve("production");
        properties.put("catalog.lake.uri", uri + "?password=old");
        properties.put("catalog.lake.location", warehouse.toString());
        LocalWarehouses.addWarehouseIds(
                new StateDirectory(root), properties, DeploymentOptions.parse(List.of("--no-mount")).mounts);
        startDeployment();
        assertThat(hasClaim()).isTrue();
    }

    @Test
    void aRestartWithAnotherPasswordRenewsTheClaim() throws IOException {
        properties.put("catalog.lake.uri", uri + "?password=new");
        assertThat(hasClaim()).isTrue();

        startDeployment();

        assertThat(hasClaim()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"uri, %s-copy", "uri, %s?password=old&currentSchema=copy", "jdbc.catalog-name, copy"})
    void anotherCatalogAddressEndsTheClaim(String key, String value) throws IOException {
        properties.put("catalog.lake." + key, value.formatted(uri));
        assertThat(hasClaim()).isFalse();

        startDeployment();

        assertThat(hasClaim()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"add-files", "register-table"})
    void aStartWithoutACatalogThatMayHaveAdoptedFilesHasNoClaim(String procedure) throws IOException {
        addCatalog("own");
        addCatalog("importer");
        warehouse = root.resolve("own");
        String key = "catalog.importer.iceberg.%s-procedure.enabled".formatted(procedure);
        properties.put(key, "true");
        startDeployment();
        properties.remove(key);
        startDeployment();
        Map<String, String> withImporter = Map.copyOf(properties);

        properties.keySet().removeIf(name -> name.startsWith("catalog.importer."));
        startDeployment();
        assertThat(hasClaim()).isFalse();
        startDeployment();
        assertThat(hasClaim()).isFalse();

        properties.putAll(withImporter);
        startDeployment();
        assertThat(hasClaim()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"importer, location, %s/other", "lake, uri, jdbc:sqlite:%s/other", "lake, jdbc.catalog-name, other"})
    void aStartWithAnotherCatalogUnderTheNameOfAnImporterHasNoClaim(String catalog, String key, String value)
            throws IOException {
        addCatalog("own");
        addCatalog("importer");
        warehouse = root.resolve("own");
        properties.put("catalog.%s.iceberg.add-files-procedure.enabled".formatted(catalog), "true");
        startDeployment();
        Map<String, String> withImporter = Map.copyOf(properties);

        properties.put("catalog.%s.%s".formatted(catalog, key), value.formatted(root));
        startDeployment();
        assertThat(hasClaim()).isFalse();

        properties.clear();
        properties.putAll(withImporter);
        startDeployment();
        assertThat(hasClaim()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theClaimOfALogStaysBoundToTheDatabaseOfAnImporter(boolean isImporter) throws IOException {
        addCatalog("own");
        warehouse = root.resolve("own");
        properties.put("catalog.lake.iceberg.add-files-procedure.enabled", String.valueOf(isImporter));
        startDeployment();
        Map<String, String> originalIds = IcebergConnector.readDatabaseIds(Configuration.of(properties));
        replaceWithCopy("production");

        startDeployment();

        StorageClaims claims = new StorageClaims(new LocalStorage(), ClusterIdentity.NONE);
        String owner = Iterables.getOnlyElement(claims.listOwners(warehouse.toString()));
        assertThat(claims.listDatabaseIds(warehouse.toString(), owner))
                .isEqualTo(isImporter ? originalIds : IcebergConnector.readDatabaseIds(Configuration.of(properties)));
    }

    /** Release 0.4.0 recorded no importers, and any catalog of its last start may have been one at an earlier start. */
    @Test
    void theFirstStartAfterAnUpgradeWithoutAnImporterHasNoClaim() throws IOException {
        addCatalog("own");
        warehouse = root.resolve("own");
        startDeployment();
        Path identities = root.resolve("cluster-identities");
        Files.writeString(identities, Files.readString(identities).replace(" - ", " "));
        LocalClaims.addImporters(root, Configuration.of(properties));

        properties.keySet().removeIf(name -> name.startsWith("catalog.lake."));
        startDeployment();

        assertThat(hasClaim()).isFalse();
    }

    @Test
    void aStartWithoutAnyOtherCatalogRenewsTheClaimOfALog() throws IOException {
        addCatalog("own");
        warehouse = root.resolve("own");
        startDeployment();
        LocalClaims.addImporters(root, Configuration.of(properties));

        properties.keySet().removeIf(name -> name.startsWith("catalog.lake."));
        startDeployment();

        assertThat(hasClaim()).isTrue();
    }

    private void addCatalog(String name) throws IOException {
        properties.put("catalog.%s.type".formatted(name), "iceberg");
        properties.put(
                "catalog.%s.location".formatted(name),
                Files.createDirectory(root.resolve(name)).toString());
        LocalWarehouses.addWarehouseIds(
                new StateDirectory(root), properties, DeploymentOptions.parse(List.of("--no-mount")).mounts);
    }

    @Test
    void aRestoreOfTheStateDirectoryAtItsPathHasNoClaim() throws IOException {
        replaceWithCopy("cluster-identities.anchor");

        startDeployment();
        startDeployment();

        assertThat(hasClaim()).isFalse();
    }

    @Test
    void aRestartDoesNotBindTheClaimToACopyOfTheDatabase() throws IOException {
        String originalId =
                IcebergConnector.readDatabaseIds(Configuration.of(properties)).get("lake");
        replaceWithCopy("production");

        startDeployment();

        assertThat(IcebergConnector.readDatabaseIds(Configuration.of(properties)))
                .doesNotContainValue(originalId);
        assertThat(warehouse.resolve(StorageClaims.DIRECTORY_NAME).toFile().list())
                .filteredOn(name -> name.endsWith(".database"))
                .singleElement()
                .asString()
                .contains(originalId);
    }

    private void replaceWithCopy(String name) throws IOException {
        Files.copy(Files.move(root.resolve(name), root.resolve("original")), root.resolve(name));
    }

    @Test
    void aCloneOfTheDisksAtOtherAddressesHasNoClaim() {
        properties.put("node.coordinators", "127.0.0.1:3");

        assertThat(hasClaim()).isFalse();
    }

    @Test
    void theCommandClaimsNoEmptyMountPoint() throws IOException {
        Path file = root.resolve("node.properties");
        ConfigurationFiles.write(file, Configuration.of(properties));
        Files.move(warehouse, root.resolve("unmounted"));
        Files.createDirectory(warehouse);

        assertThat(new CommandLine(new ClaimWarehouseCommand()).execute("--config=" + file, "lake"))
                .isNotZero();
        assertThat(warehouse).isEmptyDirectory();
    }

    private void startDeployment() throws IOException {
        Files.deleteIfExists(root.resolve("cluster-token"));
        Configuration configuration = Configuration.of(properties);
        try (RpcTransport transport = new RpcTransport(configuration, "test", 1);
                TokenExchange tokens = new TokenExchange(
                        configuration,
                        transport,
                        CoordinatorDiscovery.createForCoordinator(configuration, transport))) {
            tokens.start();
        }
        LocalClaims.claimWarehouses(new StateDirectory(root), List.of(Configuration.of(properties)));
    }

    private boolean hasClaim() {
        String name = TokenExchange.readIdentity(Configuration.of(properties))
                .findName()
                .orElseThrow();
        return Files.exists(warehouse.resolve(StorageClaims.DIRECTORY_NAME).resolve(name));
    }
}
