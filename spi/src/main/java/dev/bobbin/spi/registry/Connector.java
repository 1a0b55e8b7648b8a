package dev.bobbin.spi.registry;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.spi.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Creates the catalogs of some types. {@link java.util.ServiceLoader} finds the implementations. */
public interface Connector {
    /** Returns the values of {@link CatalogConfig#TYPE} that select this connector. */
    List<String> getCatalogTypes();

    /** Returns the keys of a catalog, in which {@code <name>} stands for its name. */
    List<ConfigKey<?>> getConfigKeys();

    /**
     * Returns a catalog for each of {@code configs}, and any built-in ones, by name. A node calls this once, as it starts, so it must not wait for a service.
     *
     * @throws dev.bobbin.core.config.ConfigurationException if a key is missing or invalid
     */
    Map<String, Catalog> createCatalogs(List<CatalogConfig> configs, ConnectorContext context);

    /** Returns where a catalog lists its tables, without credentials, if a copy of that list could refer to the same files. */
    default Optional<String> findCatalogAddress(CatalogConfig config) {
        return Optional.empty();
    }
}
