package dev.bobbin.connectors.files;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.filesystem.StorageConfig;
import dev.bobbin.formats.parquet.FooterCache;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.registry.Connector;
import dev.bobbin.spi.registry.ConnectorContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates the catalogs whose tables are directories of Parquet, CSV or JSON files. */
public final class FilesConnector implements Connector {
    public static final ConfigKey<Boolean> SHARED_FILE_SYSTEM = ConfigKey.ofBoolean(
            "catalog.<name>.shared-file-system",
            null,
            "Whether all nodes see the same local files of a files catalog. Otherwise each worker hashes a file before its first scan. Without this key, true on NFS, Lustre, CephFS and GPFS, and with `up`.");

    @Override
    public List<String> getCatalogTypes() {
        return List.of("files");
    }

    @Override
    public List<ConfigKey<?>> getConfigKeys() {
        return Stream.concat(StorageConfig.KEYS.stream(), Stream.of(SHARED_FILE_SYSTEM))
                .toList();
    }

    @Override
    public Map<String, Catalog> createCatalogs(List<CatalogConfig> configs, ConnectorContext context) {
        FooterCache footers = context.getSharedInstance(FooterCache.class, FooterCache::new);
        return configs.stream()
                .collect(Collectors.toMap(
                        CatalogConfig::name,
                        config -> new FilesCatalog(
                                config.name(),
                                StorageConfig.createStorage(config),
                                StorageConfig.getRoot(config),
                                footers,
                                context.getMountChecks(),
                                config.findValue(SHARED_FILE_SYSTEM).orElse(null))));
    }
}
