package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedListingTest {
    private static final int QUERY_COUNT = 1000;

    @Test
    void aGatewayReadsEveryPageOfALargeListing(@TempDir Path directory) {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            ScriptedCluster cluster = deployment.clusters.getFirst();
            String sql = "wait " + "x".repeat(10_000);
            for (int index = 0; index < QUERY_COUNT; index++) {
                QueryId queryId = new QueryId("q" + index + "_c1");
                cluster.queries.put(
                        queryId,
                        new ScriptedQuery(queryId, sql, Session.of("alice", null, null, System.currentTimeMillis())));
            }
            assertThat(new RawClient(cluster.getUris().getFirst())
                            .getJson(CoordinatorPaths.QUERIES + "?pageBytes=100000")
                            .required("queries")
                            .size())
                    .isBetween(1, 10);

            RawClient client = deployment.startReadyGateway("first");
            Await.until(() -> client.getJson("/api/v1/clusters/c1")
                            .required("liveQueryCount")
                            .asInt()
                    == QUERY_COUNT);
        }
    }
}
