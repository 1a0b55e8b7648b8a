package dev.bobbin.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaMigrationTest {
    @Test
    void replacesTheTablesThatARestoredDumpHasLeft(@TempDir Path directory) throws SQLException {
        EmbeddedStore.loadNativeLibrary(directory);
        String url = EmbeddedStore.formatUrl(directory.resolve(EmbeddedStore.FILE_NAME));
        Database.configureMigrations(url)
                .dataSource(url, "", "")
                .target("5")
                .load()
                .migrate();
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE pending_start AS SELECT 'stale' AS query_id");
            statement.execute("CREATE TABLE gateway_registration AS SELECT 'stale' AS gateway_id");
        }
        try (Database database = new Database(url, "", "")) {
            assertThat(database.query("SELECT query_id FROM pending_start", row -> row.getString(1)))
                    .isEmpty();
        }
    }
}
