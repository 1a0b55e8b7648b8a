package dev.bobbin.cli.warehouse;

import com.google.common.base.CharMatcher;
import dev.bobbin.cli.node.PropertyOptions;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.coordinator.identity.TokenExchange;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.filesystem.S3Storage;
import dev.bobbin.filesystem.StorageConfig;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.write.ClusterIdentity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "claim",
        description =
                "Let a cluster delete garbage in a catalog's storage. This declares that its catalogs list every table that uses the files there. Run it on a coordinator's machine, with that coordinator's configuration.")
public final class ClaimWarehouseCommand implements Callable<Integer> {
    @Mixin
    PropertyOptions properties = new PropertyOptions();

    @Option(
            names = "--join",
            description =
                    "Share the storage with the clusters that have claimed it. They must use the same catalog, and not a copy.")
    boolean joins;

    @Option(names = "--replace", description = "End the claims of all other clusters.")
    boolean replaces;

    @Parameters(index = "0", paramLabel = "CATALOG", description = "The catalog's name.")
    String catalog = "";

    @Parameters(
            index = "1..*",
            paramLabel = "DIRECTORY",
            description = "A directory or s3://bucket/prefix. The default is the catalog's location.")
    List<String> directories = new ArrayList<>();

    @Override
    public Integer call() {
        if (joins && replaces) {
            throw new CommandException("--join and --replace exclude each other");
        }
        Configuration configuration = properties.load();
        ClusterIdentity identity = TokenExchange.readIdentity(configuration);
        StorageClaims claims = IcebergConnector.createClaims(configuration, catalog, identity);
        IcebergConnector.listWarehouses(configuration).stream()
                .filter(warehouse -> warehouse.catalog().equals(catalog))
                .flatMap(warehouse -> warehouse.findMismatch().stream())
                .findFirst()
                .ifPresent(mismatch -> {
                    throw new CommandException(mismatch + ". Mount the warehouse first");
                });
        String cluster = identity.findName()
                .orElseThrow(() -> new CommandException(
                        "%s has no valid cluster token. Start the cluster, and run this command with the configuration of one of its coordinators"
                                .formatted(configuration.get(NodeConfig.DATA_DIRECTORY))));
        CatalogConfig config = new CatalogConfig(catalog, configuration);
        List<String> locations = directories.isEmpty()
                ? List.of(StorageConfig.getRoot(config))
                : directories.stream().map(ClaimWarehouseCommand::toLocation).toList();
        for (String location : locations) {
            Set<String> owners = claims.listOwners(location);
            if (!owners.isEmpty() && !owners.contains(cluster) && !joins && !replaces) {
                throw new CommandException(
                        "%s is claimed by %s. If this cluster uses a copy of their catalog, do not claim it. Otherwise add --join or --replace"
                                .formatted(location, String.join(", ", new TreeSet<>(owners))));
            }
        }
        // A cluster that was emptied or got other addresses has a new identity, so its earlier claim ends.
        String earlierPrefix = configuration.get(NodeConfig.CLUSTER) + "-";
        Map<String, String> databaseIds = IcebergConnector.readDatabaseIds(configuration);
        locations.forEach(location -> {
            claims.claimDirectory(location, databaseIds, owner -> replaces || owner.startsWith(earlierPrefix));
            System.out.printf(
                    "%s is claimed by %s.%n", location, String.join(", ", new TreeSet<>(claims.listOwners(location))));
        });
        IcebergConnector.removeReceipts(configuration, catalog);
        IcebergConnector.linkEarlierRecords(
                        configuration,
                        catalog,
                        locations,
                        root -> claims.listOwners(root).contains(cluster))
                .forEach(root -> System.out.printf(
                        "%s also has garbage records or protected files. Claim it too if it was this catalog's location, and not that of a copy's original.%n",
                        root));
        System.out.println("""
            A claim declares sole ownership: the owners' catalogs list every table that uses these files.
            A table that is only registered or imported in another catalog leaves no trace here, and loses its files
            after a DROP or an expiry. Add that catalog to the cluster, or set the table's gc.enabled to false.""");
        return ExitCode.OK;
    }

    private static String toLocation(String directory) {
        if (S3Storage.isS3Location(directory)) {
            return CharMatcher.is('/').trimTrailingFrom(directory);
        }
        if (!Files.isDirectory(Path.of(directory))) {
            throw new CommandException(directory + " is not a directory");
        }
        return Path.of(directory).toAbsolutePath().normalize().toString();
    }
}
