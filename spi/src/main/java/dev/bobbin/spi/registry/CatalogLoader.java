package dev.bobbin.spi.registry;

import com.google.common.collect.MoreCollectors;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.error.Texts;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.io.RangeCache;
import dev.bobbin.spi.write.ClusterIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates a node's catalogs: the built-in ones of its connectors, and those that its configuration declares. */
public final class CatalogLoader {
    private static final Pattern CATALOG_KEY = Pattern.compile("catalog\\.([a-z][a-z0-9_]*)\\..+");
    private static final String SYSTEM_CATALOG = "system";
    private static final List<Connector> CONNECTORS =
            ServiceLoader.load(Connector.class, Connector.class.getClassLoader()).stream()
                    .sorted(Comparator.comparing(provider -> provider.type().getName()))
                    .map(ServiceLoader.Provider::get)
                    .toList();

    private CatalogLoader() {}

    /** Returns the keys of all connectors, in which {@code <name>} stands for a catalog's name. */
    public static List<ConfigKey<?>> listConfigKeys() {
        ConfigKey<?> type = ConfigKey.ofString(
                CatalogConfig.TYPE.name(),
                null,
                "%s: %s.".formatted(CatalogConfig.TYPE.description(), describeTypes()));
        return Stream.concat(
                        Stream.of(type), CONNECTORS.stream().flatMap(connector -> connector.getConfigKeys().stream()))
                .distinct()
                .toList();
    }

    /** @throws ConfigurationException if a {@code catalog.} key is unknown, missing or invalid */
    public static Catalogs load(Configuration configuration) {
        return load(configuration, MountChecks.NONE, ClusterIdentity.NONE);
    }

    public static Catalogs load(Configuration configuration, MountChecks mountChecks, ClusterIdentity cluster) {
        return load(configuration, new ConnectorContext(mountChecks, cluster, RangeCache.NONE));
    }

    public static Catalogs load(Configuration configuration, RangeCache rangeCache) {
        return load(configuration, new ConnectorContext(MountChecks.NONE, ClusterIdentity.NONE, rangeCache));
    }

    private static Catalogs load(Configuration configuration, ConnectorContext context) {
        Map<Connector, List<CatalogConfig>> configs = findCatalogNames(configuration).stream()
                .map(name -> new CatalogConfig(name, configuration))
                .collect(Collectors.groupingBy(CatalogLoader::getConnector));
        Map<String, Catalog> catalogs = new TreeMap<>();
        for (Connector connector : CONNECTORS) {
            connector
                    .createCatalogs(configs.getOrDefault(connector, List.of()), context)
                    .forEach((name, catalog) -> {
                        if (name.equals(SYSTEM_CATALOG) || catalogs.put(name, catalog) != null) {
                            throw new ConfigurationException("Invalid key %s: catalog '%s' is built in"
                                    .formatted(
                                            CatalogConfig.forCatalog(CatalogConfig.TYPE, name)
                                                    .name(),
                                            name));
                        }
                    });
        }
        Catalogs created = Catalogs.of(catalogs);
        context.setCatalogs(created);
        return created;
    }

    /** Returns the results of {@link Connector#findCatalogAddress}. */
    public static SortedSet<String> listCatalogAddresses(Configuration configuration) {
        return findCatalogNames(configuration).stream()
                .map(name -> new CatalogConfig(name, configuration))
                .flatMap(config -> getConnector(config).findCatalogAddress(config).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Connector getConnector(CatalogConfig config) {
        String type = config.getValue(CatalogConfig.TYPE);
        return CONNECTORS.stream()
                .filter(connector -> connector.getCatalogTypes().contains(type))
                .collect(MoreCollectors.toOptional())
                .orElseThrow(() -> config.createError(CatalogConfig.TYPE, describeTypes()));
    }

    private static String describeTypes() {
        return Texts.joinAlternatives(CONNECTORS.stream()
                .flatMap(connector -> connector.getCatalogTypes().stream())
                .toList());
    }

    public static SortedSet<String> findCatalogNames(Configuration configuration) {
        List<ConfigKey<?>> knownKeys = listConfigKeys();
        SortedSet<String> names = new TreeSet<>();
        for (String key : configuration.properties().keySet()) {
            if (!key.startsWith("catalog.")) {
                continue;
            }
            Matcher matcher = CATALOG_KEY.matcher(key);
            if (!matcher.matches()) {
                throw new ConfigurationException(
                        "Invalid key %s: expected catalog.<name>.<property>, with a lower-case name".formatted(key));
            }
            String name = matcher.group(1);
            if (knownKeys.stream()
                    .noneMatch(known ->
                            CatalogConfig.forCatalog(known, name).name().equals(key))) {
                throw new ConfigurationException("Unknown configuration key " + key);
            }
            names.add(name);
        }
        return names;
    }
}
