package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.CommitResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Another catalog of the cluster accepts connections, and never answers. */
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
}
