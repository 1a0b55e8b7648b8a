package dev.bobbin.connectors.generator;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.registry.Connector;
import dev.bobbin.spi.registry.ConnectorContext;
import java.util.List;
import java.util.Map;

/** Provides the built-in catalogs of generated data. */
public final class GeneratorConnector implements Connector {
    @Override
    public List<String> getCatalogTypes() {
        return List.of();
    }

    @Override
    public List<ConfigKey<?>> getConfigKeys() {
        return List.of();
    }

    @Override
    public Map<String, Catalog> createCatalogs(List<CatalogConfig> configs, ConnectorContext context) {
        return Map.of(
                "tpcds",
                new GeneratorCatalog("tpcds", TpcdsGenerator::createAll),
                "tpch",
                new GeneratorCatalog("tpch", TpchGenerator::createAll),
                "freight",
                new GeneratorCatalog(
                        "freight", scale -> FreightGenerator.createAll(scale, FreightGenerator.DEFAULT_SEED)));
    }
}
