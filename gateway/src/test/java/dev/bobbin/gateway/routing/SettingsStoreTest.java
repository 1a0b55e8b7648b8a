package dev.bobbin.gateway.routing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsStoreTest {
    @Test
    void theStoreIsDownUntilARestoreHasLoadedTheRules(@TempDir Path directory) {
        try (Database database = Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())))) {
            SettingsStore store = new SettingsStore(database);
            RoutingRules rules = store.load().rules();
            database.update("DELETE FROM routing_rules");

            assertThatThrownBy(store::load).isInstanceOf(StoreUnavailableException.class);
            assertThatThrownBy(() -> store.saveRules(rules)).isInstanceOf(StoreUnavailableException.class);
        }
    }
}
