package dev.bobbin.connectors.files;

import com.google.common.base.CharMatcher;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.StorageConfig;
import dev.bobbin.formats.footer.FooterCache;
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
            "true",
            "Whether all nodes see the same local files of a files catalog, with one status change time. `false` states that the hosts have equal copies. Each worker then hashes a file before its first scan.");

    public static final ConfigKey<String> SCHEMA_INDEX_LOCATION = ConfigKey.ofString(
            "catalog.<name>.schema-index.location",
            null,
            "An absolute directory or s3://bucket/prefix, writable by all coordinators, for the schema indexes of a files catalog's large Parquet tables. Without it, a coordinator reads their footers again after a restart or a failover. `up` sets it.");

    public static final ConfigKey<Boolean> WRITABLE = ConfigKey.ofBoolean(
            "catalog.<name>.writable",
            "false",
            "Whether `CREATE TABLE AS` may export a query to a new directory of a files catalog.");

    @Override
    public List<String> getCatalogTypes() {
        return List.of("files");
    }

    @Override
    public List<ConfigKey<?>> getConfigKeys() {
        return Stream.concat(
                        StorageConfig.KEYS.stream(), Stream.of(SHARED_FILE_SYSTEM, SCHEMA_INDEX_LOCATION, WRITABLE))
                .toList();
    }

    @Override
    public Map<String, Catalog> createCatalogs(List<CatalogConfig> configs, ConnectorContext context) {
        return configs.stream()
                .collect(Collectors.toMap(CatalogConfig::name, config -> createCatalog(config, context)));
    }

    private static Catalog createCatalog(CatalogConfig config, ConnectorContext context) {
        FooterCache footers = context.getSharedInstance(FooterCache.class, FooterCache::new);
        FileStorage storage = StorageConfig.createStorage(config, context.getRangeCache());
        String root = StorageConfig.getRoot(config);
        boolean isShared = config.getValue(SHARED_FILE_SYSTEM);
        LargeTableSettings settings = new LargeTableSettings(
                config.findValue(SCHEMA_INDEX_LOCATION)
                        .map(CharMatcher.is('/')::trimTrailingFrom)
                        .orElse(null),
                LargeTableSettings.DEFAULT.maxFooterCount(),
                LargeTableSettings.DEFAULT.maxSearchedBytes());
        if (!config.getValue(WRITABLE)) {
            return new FilesCatalog(
                    config.name(), storage, root, footers, context.getMountChecks(), isShared, settings);
        }
        if (!isShared) {
            throw config.createError(SHARED_FILE_SYSTEM, "true for a writable catalog");
        }
        return new WritableFilesCatalog(config.name(), storage, root, footers, context.getMountChecks(), settings);
    }
}
