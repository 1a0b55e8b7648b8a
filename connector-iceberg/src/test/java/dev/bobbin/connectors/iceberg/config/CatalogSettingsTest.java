package dev.bobbin.connectors.iceberg.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogSettingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            catalog.a.type=hive                                     | catalog.a.type
            catalog.a.type=files                                    | catalog.a.location
            catalog.a.type=files,catalog.a.location=/no/such/path   | catalog.a.location
            catalog.a.type=files,catalog.a.locaton=/                | catalog.a.locaton
            catalog.a.type=files,catalog.a.s3.endpoint=localhost    | catalog.a.s3.endpoint
            catalog.a.type=iceberg-rest,catalog.a.uri=localhost     | catalog.a.uri
            catalog.A.type=files                                    | catalog.A.type
            catalog.tpch.type=files,catalog.tpch.location=/         | catalog.tpch.type
            """)
    void namesTheInvalidKey(String properties, String key) {
        Configuration configuration =
                Configuration.of(Splitter.on(',').withKeyValueSeparator('=').split(properties));
        assertThatThrownBy(() -> CatalogLoader.load(configuration))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(key);
    }

    @Test
    void keepsSecretsOutOfErrors() {
        Catalog catalog = CatalogLoader.load(Configuration.of(Map.of(
                        "catalog.a.type",
                        "iceberg-jdbc",
                        "catalog.a.uri",
                        "jdbc:postgresql://127.0.0.1:port/db?password=hunter2")))
                .getCatalog("a");
        assertThatThrownBy(catalog::listSchemas)
                .hasMessageContaining("<redacted>")
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
    }

    /** With a rollback journal, only the level EXTRA, which is 3, keeps a commit through a power loss. */
    @Test
    void sqliteCatalogSyncsTheDeletionOfItsJournal(@TempDir Path warehouse) throws SQLException {
        String uri = "jdbc:sqlite:" + warehouse.resolve("catalog.db");
        Lakehouse lakehouse =
                Lakehouse.connect(Map.of("type", "iceberg-jdbc", "uri", uri, "location", warehouse.toString()));
        lakehouse.createSchema("first");
        try (Connection connection = DriverManager.getConnection(uri);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE levels (level integer)");
            statement.execute(
                    "CREATE TRIGGER record_level AFTER INSERT ON bobbin_commits BEGIN INSERT INTO levels SELECT * FROM pragma_synchronous; END");
            lakehouse.createSchema("second");
            assertThat(statement.executeQuery("SELECT level FROM levels").getInt(1))
                    .isEqualTo(3);
        }
    }
}
