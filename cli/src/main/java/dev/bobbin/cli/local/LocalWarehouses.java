package dev.bobbin.cli.local;

import com.google.common.base.Joiner;
import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.cli.node.PrivateDirectories;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.metastore.WarehouseIdentity;
import dev.bobbin.core.config.Configuration;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Creates a local deployment's warehouses at its first start, and remembers their IDs for the later ones. */
final class LocalWarehouses {
    private LocalWarehouses() {}

    /** Adds the ID of each warehouse for which {@code sharedProperties} has none. */
    static void addWarehouseIds(
            StateDirectory directory, Map<String, String> sharedProperties, boolean allowsEmptyDirectory)
            throws IOException {
        Path file = directory.root().resolve("warehouse-ids.properties");
        Map<String, String> idsByPath =
                new HashMap<>(Files.exists(file) ? ConfigurationFiles.read(file).properties() : Map.of());
        boolean isOwnDirectoryNew = Files.notExists(directory.getWarehouseDirectory());
        if (isOwnDirectoryNew) {
            // A directory that was deleted is no mount point.
            idsByPath.keySet().removeIf(path -> Path.of(path).startsWith(directory.getWarehouseDirectory()));
        }
        Set<String> rememberedKeys = new HashSet<>();
        List<String> refusals = new ArrayList<>();
        for (WarehouseIdentity warehouse : IcebergConnector.listWarehouses(Configuration.of(sharedProperties))) {
            String paths = Joiner.on(File.pathSeparatorChar).join(warehouse.listIdFiles())
                    + File.pathSeparatorChar
                    + warehouse.catalog();
            boolean isInOwnDirectory = warehouse.listIdFiles().stream()
                    .allMatch(path -> path.startsWith(directory.getWarehouseDirectory()));
            if (warehouse.listIdFiles().stream().anyMatch(path -> path.startsWith(directory.getWarehouseDirectory()))) {
                PrivateDirectories.createDirectory(directory.getWarehouseDirectory());
            }
            if (warehouse.configuredId() == null) {
                boolean mayBeEmpty = allowsEmptyDirectory || (isInOwnDirectory && isOwnDirectoryNew);
                // A restored backup may lack the ID, but is no empty mount point.
                if (idsByPath.containsKey(paths) && !warehouse.hasContent()) {
                    rememberedKeys.add(warehouse.keyName());
                } else if (!mayBeEmpty && wasUsedByEarlierRelease(directory, warehouse) && !warehouse.hasContent()) {
                    refusals.add(
                            "Catalog '%s' existed before the upgrade, but its storage is empty. Mount it, or pass %s to start a new warehouse"
                                    .formatted(warehouse.catalog(), WarehouseIdentity.EMPTY_DIRECTORY_OPTION));
                    continue;
                } else {
                    if (!allowsEmptyDirectory) {
                        warehouse.checkDeclaredMounts();
                    }
                    idsByPath.put(paths, warehouse.createWarehouse(mayBeEmpty));
                }
                sharedProperties.put(warehouse.keyName(), idsByPath.get(paths));
            }
        }
        ConfigurationFiles.write(file, Configuration.of(idsByPath));
        if (!refusals.isEmpty()) {
            throw new CommandException(refusals.getFirst());
        }
        for (WarehouseIdentity warehouse : IcebergConnector.listWarehouses(Configuration.of(sharedProperties))) {
            warehouse
                    .findMismatch()
                    .filter(_ -> rememberedKeys.contains(warehouse.keyName()))
                    .ifPresent(mismatch -> {
                        throw new CommandException(
                                "Catalog '%s' had a warehouse at an earlier start, but %s. Mount it, check that no later mount hides it, or delete %s to use what is there"
                                        .formatted(warehouse.catalog(), mismatch, file));
                    });
        }
    }

    /** Returns whether a node of the last start had this catalog without a warehouse ID. */
    private static boolean wasUsedByEarlierRelease(StateDirectory directory, WarehouseIdentity warehouse)
            throws IOException {
        for (LocalNode node : directory.findTopology().map(directory::listNodes).orElse(List.of())) {
            Map<String, String> properties = Files.exists(node.getConfigurationFile())
                    ? node.readConfiguration().properties()
                    : Map.of();
            if (!properties.containsKey(warehouse.keyName())
                    && properties.containsKey("catalog.%s.type".formatted(warehouse.catalog()))) {
                return true;
            }
        }
        return false;
    }
}
