package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.result.ResultEncoder;
import dev.bobbin.core.result.StoredPage;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.spool.SavedPartition;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.client.ObjectWriter;
import dev.bobbin.spool.client.Run;
import dev.bobbin.spool.client.SpoolClient;
import dev.bobbin.spool.node.SpoolNode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The scripted leader reads nothing from the spool nodes, so each request for a block is the gateway's. */
class OversizedSegmentTest {
    /** Makes each object too large for a direct read, whatever the size of its page. */
    private static final int PADDING_BYTES = 4 * ResultEncoder.TARGET_PAGE_BYTES;

    private final RpcTransport transport = new RpcTransport(Configuration.of(Map.of("node.cluster", "c1")), "test", 1);
    private final List<SpoolNode> spoolNodes = new ArrayList<>();

    @TempDir
    private Path directory;

    @BeforeEach
    void startSpoolNodes() {
        NodeAddress coordinator = transport.listen(0, List.of(new Service<>(SpoolControlMessage.PROTOCOL, _ -> {})));
        for (String id : List.of("spool1", "spool2")) {
            spoolNodes.add(SpoolNode.start(Configuration.of(Map.of(
                    "node.id",
                    id,
                    "node.rack",
                    id,
                    "node.cluster",
                    "c1",
                    "node.rpc-port",
                    "0",
                    "node.coordinators",
                    coordinator.toString(),
                    "node.data-directory",
                    directory.resolve(id).toString(),
                    "spool.capacity",
                    "1GB"))));
        }
    }

    @AfterEach
    void stopSpoolNodes() {
        spoolNodes.forEach(SpoolNode::close);
        transport.close();
    }

    /** A block arrives outside the gateway's heap budget, so the leader must relay a large one. */
    @Test
    void gatewayRequestsOnlySmallBlocks() {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            RawClient client = deployment
                    .startReadyGateway("gateway")
                    .withHeader(ProtocolHeaders.QUERY_DATA_ENCODING, "json")
                    .withHeader("X-Trino-Session", "spooling_enabled=true");

            downloadPage(deployment, client, /* rowCount= */ 900_000);
            assertThat(countBlockRequests()).isZero();

            // A slow answer about the sizes makes the leader relay small pages too, for a time.
            Await.until(() -> {
                downloadPage(deployment, client, /* rowCount= */ 10);
                return countBlockRequests() > 0;
            });
        }
    }

    private void downloadPage(ScriptedDeployment deployment, RawClient client, int rowCount) {
        JsonNode response = client.post("pages 1 " + rowCount);
        ScriptedQuery query = deployment.getQuery(response);
        query.pageLocation = savePage(query, rowCount);
        List<JsonNode> segments = new ArrayList<>();
        while (response.has("nextUri")) {
            response = client.getJson(response.required("nextUri").asString());
            response.at("/data/segments").forEach(segments::add);
        }
        assertThat(segments).hasSize(1);
        assertThat(fetchSegment(client, segments.getFirst())).isEqualTo(query.encodePage(0));
    }

    private SavedPartition savePage(ScriptedQuery query, int rowCount) {
        ByteBuffer page = StoredPage.ofJson(query.encodePage(0)).encode();
        int[] sizes = {PADDING_BYTES, page.remaining()};
        try (ObjectWriter writer = new SpoolClient(transport)
                .createWriter(
                        new AttemptId(new TaskId(query.id, 0, 0), 0, 1, 0),
                        spoolNodes.stream().map(SpoolNode::getEndpoint).toList())) {
            writer.append(new Run(
                            RpcTransport.ALLOCATOR
                                    .directBuffer(sizes[0] + sizes[1])
                                    .writeZero(PADDING_BYTES)
                                    .writeBytes(page),
                            2,
                            /* partitions= */ new int[] {0, 1},
                            sizes,
                            /* rowCounts= */ new int[] {1, rowCount}))
                    .join();
            return new SavedPartition(writer.seal(2).join(), 1);
        }
    }

    private long countBlockRequests() {
        return spoolNodes.stream().mapToLong(SpoolNode::getBlockRequestCount).sum();
    }

    private static byte[] fetchSegment(RawClient client, JsonNode segment) {
        return client.withHeader(
                        ProtocolHeaders.SEGMENT_TOKEN,
                        segment.requiredAt("/headers/" + ProtocolHeaders.SEGMENT_TOKEN + "/0")
                                .asString())
                .send("GET", segment.required("uri").asString(), "")
                .body()
                .getBytes(UTF_8);
    }
}
