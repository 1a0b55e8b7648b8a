package dev.bobbin.connectors.registry;

import dev.bobbin.connectors.Catalog;
import dev.bobbin.connectors.ConnectorsConfig;
import dev.bobbin.connectors.generator.FreightGenerator;
import dev.bobbin.connectors.generator.GeneratorCatalog;
import dev.bobbin.connectors.generator.TpcdsGenerator;
import dev.bobbin.connectors.generator.TpchGenerator;
import dev.bobbin.connectors.iceberg.backup.CatalogBackup;
import dev.bobbin.connectors.iceberg.catalog.WritableIcebergCatalog;
import dev.bobbin.connectors.parquet.FooterCache;
import dev.bobbin.connectors.storage.MountChecks;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Creates a node's catalogs: the generators, and those that its configuration declares. */
public final class CatalogLoader {
    private static final Pattern CATALOG_KEY = Pattern.compile("catalog\\.([a-z][a-z0-9_]*)\\..+");
    private static final String SYSTEM_CATALOG = "system";

    private CatalogLoader() {}

    /** @throws ConfigurationException if a {@code catalog.} key is unknown, missing or invalid */
    public static Catalogs load(Configuration configuration) {
        return load(configuration, MountChecks.NONE);
    }

    public static Catalogs load(Configuration configuration, MountChecks mountChecks) {
        Map<String, Catalog> catalogs = new TreeMap<>();
        catalogs.put("tpcds", new GeneratorCatalog("tpcds", TpcdsGenerator::createAll));
        catalogs.put("tpch", new GeneratorCatalog("tpch", TpchGenerator::createAll));
        catalogs.put(
                "freight",
                new GeneratorCatalog(
                        "freight", scale -> FreightGenerator.createAll(scale, FreightGenerator.DEFAULT_SEED)));
        FooterCache footers = new FooterCache();
        Map<String, WritableIcebergCatalog> icebergCatalogs = new TreeMap<>();
        Set<String> sharedNames = new TreeSet<>();
        for (String name : findCatalogNames(configuration)) {
            if (catalogs.containsKey(name) || name.equals(SYSTEM_CATALOG)) {
                throw new ConfigurationException("Invalid key %s: catalog '%s' is built in"
                        .formatted(
                                ConnectorsConfig.forCatalog(ConnectorsConfig.TYPE, name)
                                        .name(),
                                name));
            }
            CatalogSettings settings = new CatalogSettings(name, configuration, mountChecks);
            Catalog catalog = settings.createCatalog(
                    footers,
                    () -> icebergCatalogs.entrySet().stream()
                            .filter(peer -> !peer.getKey().equals(name))
                            // Either catalog may hold the registration, and the other one the original.
                            .filter(peer -> sharedNames.contains(name) || sharedNames.contains(peer.getKey()))
                            .map(Map.Entry::getValue)
                            .toList());
            catalogs.put(name, catalog);
            if (catalog instanceof WritableIcebergCatalog iceberg) {
                icebergCatalogs.put(name, iceberg);
            }
            if (settings.acceptsRegistrations()) {
                sharedNames.add(name);
            }
        }
        return Catalogs.of(catalogs);
    }

    /** The backup refuses a catalog that does not exist yet, which is how an empty mount point looks. */
    public static CatalogBackup createBackup(Configuration configuration, String name) {
        if (!findCatalogNames(configuration).contains(name)) {
            throw new ConfigurationException("The configuration has no catalog '%s'".formatted(name));
        }
        MountChecks existenceChecks = (_, path, identityReader) -> () -> {
            if (identityReader.get().isEmpty()) {
                throw new ConfigurationException(
                        "Catalog '%s' does not exist at %s; check that it is mounted".formatted(name, path));
            }
        };
        return new CatalogSettings(name, configuration, existenceChecks).createBackup();
    }

    private static SortedSet<String> findCatalogNames(Configuration configuration) {
        SortedSet<String> names = new TreeSet<>();
        for (String key : configuration.properties().keySet()) {
            if (!ConnectorsConfig.isCatalogKey(key)) {
                continue;
            }
            Matcher matcher = CATALOG_KEY.matcher(key);
            if (!matcher.matches()) {
                throw new ConfigurationException(
                        "Invalid key %s: expected catalog.<name>.<property>, with a lower-case name".formatted(key));
            }
            String name = matcher.group(1);
            if (ConnectorsConfig.KEYS.stream()
                    .noneMatch(known ->
                            ConnectorsConfig.forCatalog(known, name).name().equals(key))) {
                throw new ConfigurationException("Unknown configuration key " + key);
            }
            names.add(name);
        }
        return names;
    }
}
