package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Starts a gateway on the PostgreSQL store that release 0.1.0 wrote. */
@EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
class ReleasedPostgresStoreIT {
    @Test
    void servesTheHistoryAndDispatchesTheWaitingStatements(
            @TempDir Path directory, @TempDir Path postgresDirectory, @TempDir Path releasedMigrations)
            throws Exception {
        try (PostgresServer postgres = new PostgresServer(postgresDirectory);
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement();
                ScriptedDeployment deployment = new ScriptedDeployment(
                        directory,
                        1,
                        Map.of(
                                "gateway.store.url",
                                postgres.getUrl(),
                                "gateway.queue.timeout",
                                "36500d",
                                "gateway.history.retention",
                                "36500d"))) {
            statement.execute(Files.readString(Path.of("../gateway/src/test/resources/golden/0.1.0/postgresql.sql")));
            RawClient client = deployment.startGateway("gateway");

            assertThat(client.getJson("/api/v1/queries")).hasSizeGreaterThanOrEqualTo(4);
            assertThat(client.getJson("/api/v1/queries?text=z%C3%BCrich%22+from"))
                    .hasSize(1);
            assertThat(client.getJson("/api/v1/routing-rules").required("userLimits"))
                    .hasSize(2);
            client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            Map<QueryId, ScriptedQuery> queries = deployment.clusters.getFirst().queries;
            Await.until(() -> queries.size() == 3);
            assertThat(new TreeMap<>(queries).values())
                    .extracting(query -> query.sql)
                    .containsExactly("SELECT 'first'", "SELECT 'second'", "SELECT 'third'");

            for (String name : List.of("postgresql/V1__create_tables.sql", "common/V2__claim_queued_queries.sql")) {
                Path source = Path.of("../gateway/src/main/resources/dev/bobbin/gateway/store", name);
                Files.copy(source, releasedMigrations.resolve(source.getFileName()));
            }
            Flyway releasedGateway = Flyway.configure()
                    .dataSource(postgres.getUrl(), "bobbin", "")
                    .locations("filesystem:" + releasedMigrations)
                    .load();
            assertThatThrownBy(releasedGateway::migrate).hasMessageContaining("not resolved locally: 1.1");
        }
    }
}
