package dev.bobbin.cli.local;

import dev.bobbin.cli.node.Role;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.routing.SettingsStore;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.gateway.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the gateways' store over from the previous deployment in the state directory. */
final class LocalGatewayStore {
    private static final Logger LOG = LoggerFactory.getLogger(LocalGatewayStore.class);

    private LocalGatewayStore() {}

    /**
     * Returns the properties to add to each gateway's configuration. A single gateway keeps the store in its data directory,
     * where it can repair it while it runs.
     */
    static Map<String, String> prepareStore(LocalDeployment deployment) throws IOException {
        List<LocalNode> gateways = deployment.getNodes(Role.GATEWAY);
        Configuration configuration = gateways.getFirst().readConfiguration();
        Path exclusiveDirectory = gateways.getFirst().getDataDirectory();
        Path sharedDirectory = deployment.getDirectory().getGatewayStoreDirectory();
        Map<String, String> addedProperties = new HashMap<>();
        if (configuration.find(GatewayConfig.STORE_URL).isPresent()) {
            endDrains(configuration);
        } else if (gateways.size() == 1) {
            EmbeddedStore.moveStore(sharedDirectory, exclusiveDirectory, configuration);
            if (EmbeddedStore.containsStore(exclusiveDirectory)) {
                endDrains(configuration);
            }
        } else {
            EmbeddedStore.moveStore(exclusiveDirectory, sharedDirectory, configuration);
            addedProperties.put(GatewayConfig.STORE_URL.name(), EmbeddedStore.prepare(sharedDirectory, configuration));
            Map<String, String> properties = new HashMap<>(configuration.properties());
            properties.putAll(addedProperties);
            endDrains(Configuration.of(properties));
        }
        return addedProperties;
    }

    /** The clusters start empty, so a drain of their predecessors does not apply to them. */
    private static void endDrains(Configuration configuration) {
        try (Database database = Database.open(configuration)) {
            SettingsStore store = new SettingsStore(database);
            for (ClusterDefinition cluster : configuration.get(GatewayConfig.CLUSTERS)) {
                store.updateCluster(cluster.id(), stored -> stored.withDrainStart(0));
            }
        } catch (StoreUnavailableException | CorruptRecordException e) {
            LOG.warn("Cannot end the drains of the previous deployment: {}", e.getMessage());
        }
    }
}
