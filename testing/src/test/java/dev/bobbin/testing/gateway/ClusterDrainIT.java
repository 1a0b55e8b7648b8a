package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.Main;
import dev.bobbin.testing.ProcessCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A drain of a cluster of real processes waits for its unread results. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterDrainIT {
    private static final String SQL = "SELECT * FROM tpch.tiny.lineitem";

    @Test
    void drainNamesAndAwaitsUnreadResultsAfterAFailover(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(directory, "--workers", "1")) {
            RawClient client = new RawClient(cluster.getUri());
            String attachedId = submitQuery(client, SQL);
            String killedId = submitQuery(client, "SELECT 1");
            JsonNode reader = client.post(SQL);
            JsonNode firstPage = client.pollForRows(reader);
            String readerId = RawClient.getId(reader);
            cluster.restart(cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER));
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            Await.until(() -> fetchCluster(client).required("liveQueryCount").asInt() == 0);

            assertThat(runAdmin(cluster, "drain", "c1")).contains(attachedId, killedId, readerId, "c1 is DRAINING");

            assertThat(client.finish(firstPage).has("error")).isFalse();
            assertThat(client.finish(client.post("CALL system.runtime.attach_query('%s')".formatted(attachedId)))
                            .has("error"))
                    .isFalse();
            Await.until(() -> fetchCluster(client)
                    .required("blockingQueryIds")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList()
                    .equals(List.of(killedId)));
            assertThat(fetchCluster(client).required("state").asString()).isEqualTo("DRAINING");

            runAdmin(cluster, "kill", killedId);
            assertThat(runAdmin(cluster, "drain", "c1", "--wait")).contains("c1 is DRAINED");
        }
    }

    private static JsonNode fetchCluster(RawClient client) {
        return client.getJson("/api/v1/clusters/c1");
    }

    private static String submitQuery(RawClient client, String sql) {
        return client.readLastPage(client.post("CALL system.runtime.submit_query('%s')".formatted(sql)))
                .requiredAt("/data/0/0")
                .asString();
    }

    private static String runAdmin(ProcessCluster cluster, String... arguments) {
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(Stream.concat(
                                Stream.of("admin", "--server", cluster.getUri().toString()), Stream.of(arguments))
                        .toArray(String[]::new));
        assertThat(exitCode).isZero();
        return output.toString();
    }
}
