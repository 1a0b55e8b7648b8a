package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another catalog of the cluster, or its storage, accepts connections, and never answers. */
class HungPeerCatalogTest extends CatalogFixture {
    HungPeerCatalogTest() {
        super("iceberg");
    }

    @Test
    void anExpiryDoesNotWaitForAnUnrelatedCatalog() throws IOException {
        try (ExecutorService client = Executors.newSingleThreadExecutor();
                ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Map<String, String> peerProperties =
                    Map.of("type", "iceberg-rest", "uri", "http://127.0.0.1:" + peer.getLocalPort());
            Lakehouse lake = new Lakehouse(
                    Lakehouse.loadCatalogs(Lakehouse.OWNER, Map.of("lake", properties, "peer", peerProperties))
                            .getWritableCatalog("lake"));
            lake.execute(lake.prepareDelete("t", Expression.TRUE));

            Future<CommitResult> expiry = client.submit(() -> lake.commit(prepareFullExpiry("t"), Lakehouse.LEADER));
            // One request to the peer takes 30 s to time out.
            assertThat(expiry).succeedsWithin(Duration.ofSeconds(5)).isEqualTo(new CommitResult.Committed(0));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"undrop_table", "add_files", "register_table"})
    void aProcedureDoesNotWaitForTheStorageOfAnUnrelatedCatalog(String procedure) throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        properties.putAll(Map.of(
                "iceberg.register-table-procedure.enabled", "true", "iceberg.add-files-procedure.enabled", "true"));
        ExecutorService client = Executors.newSingleThreadExecutor();
        try (ServerSocket store = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Map<String, String> peerProperties = Map.of(
                    "type",
                    "iceberg-jdbc",
                    "uri",
                    "jdbc:sqlite:" + root.resolve("peer.db"),
                    "location",
                    "s3://bucket/peer",
                    "s3.endpoint",
                    "http://127.0.0.1:" + store.getLocalPort());
            Lakehouse lake = new Lakehouse(
                    Lakehouse.loadCatalogs(Lakehouse.OWNER, Map.of("lake", properties, "peer", peerProperties))
                            .getWritableCatalog("lake"));
            Lakehouse.Write call = prepareProcedure(lake, procedure);

            // One request to the store takes 30 s to time out.
            assertThat(client.submit(() -> lake.commit(call, Lakehouse.LEADER)))
                    .succeedsWithin(Duration.ofSeconds(25))
                    .isInstanceOf(CommitResult.Committed.class);
        } finally {
            client.shutdownNow();
        }
    }

    private Lakehouse.Write prepareProcedure(Lakehouse lake, String procedure) throws IOException {
        if (procedure.equals("register_table")) {
            return lake.prepareCall(
                    procedure, "u", Map.of("table_location", getMetadata("t").location()));
        }
        if (procedure.equals("undrop_table")) {
            first.commit(first.prepareDrop("t"), Lakehouse.LEADER);
            return lake.prepareUndrop("t");
        }
        first.execute(first.prepareCreate("flat", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        String file = Lakehouse.listFiles(warehouse, ".parquet").getFirst().toString();
        return lake.prepareCall(procedure, "flat", Map.of("location", file, "format", "PARQUET"));
    }
}
