package dev.bobbin.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.cli.warehouse.ClaimWarehouseCommand;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.coordinator.log.LogDirectory;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.io.ChecksummedFile;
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
import picocli.CommandLine;

class LocalClaimsTest {
    @TempDir
    Path root;

    private final Map<String, String> properties = new HashMap<>();
    private Path warehouse;

    @BeforeEach
    void claimWarehouse() throws IOException {
        warehouse = Files.createDirectory(root.resolve("lake"));
        properties.put("node.cluster", "c1");
        properties.put("node.coordinators", "127.0.0.1:1");
        properties.put("node.data-directory", root.toString());
        properties.put("catalog.lake.type", "iceberg-jdbc");
        properties.put("catalog.lake.uri", "jdbc:postgresql://127.0.0.1:2/production?password=old");
        properties.put("catalog.lake.location", warehouse.toString());
        LocalWarehouses.addWarehouseIds(new StateDirectory(root), properties);
        startWithLog(1);
        assertThat(hasClaim()).isTrue();
    }

    @Test
    void aRestartWithAnotherPasswordRenewsTheClaim() throws IOException {
        properties.put("catalog.lake.uri", "jdbc:postgresql://127.0.0.1:2/production?password=new");
        assertThat(hasClaim()).isTrue();

        startWithLog(2);

        assertThat(hasClaim()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "uri, jdbc:postgresql://127.0.0.1:2/copy",
        "uri, jdbc:postgresql://127.0.0.1:2/production?password=old&currentSchema=copy",
        "jdbc.catalog-name, copy"
    })
    void anotherCatalogAddressEndsTheClaim(String key, String value) throws IOException {
        properties.put("catalog.lake." + key, value);
        assertThat(hasClaim()).isFalse();

        startWithLog(2);

        assertThat(hasClaim()).isFalse();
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

    private void startWithLog(int logId) throws IOException {
        new ChecksummedFile(root.resolve("format")).write("cluster c1, member 0\nlog-id=" + logId);
        LocalClaims.claimWarehouses(new StateDirectory(root), List.of(Configuration.of(properties)));
    }

    private boolean hasClaim() {
        String name = LogDirectory.getClusterIdentity(Configuration.of(properties))
                .findName()
                .orElseThrow();
        return Files.exists(warehouse.resolve(StorageClaims.DIRECTORY_NAME).resolve(name));
    }
}
