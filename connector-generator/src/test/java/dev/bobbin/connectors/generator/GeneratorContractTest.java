package dev.bobbin.connectors.generator;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.testkit.ConnectorContract;
import java.nio.file.Path;
import java.util.Map;

class GeneratorContractTest extends ConnectorContract {
    @Override
    protected Fixture createFixture(Path directory) {
        return new Fixture(() -> CatalogLoader.load(Configuration.of(Map.of())).getCatalog("tpch"), "sf0.1", "orders");
    }
}
