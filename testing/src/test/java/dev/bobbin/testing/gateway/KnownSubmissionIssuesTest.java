package dev.bobbin.testing.gateway;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.gateway.GatewayNode;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownSubmissionIssuesTest {
    /** A bare socket stands for the killed gateway. Its successor already listens when the client notices the kill. */
    @Test
    @ExpectedFailure("gateway-kill-fails-jdbc-post")
    void jdbcSubmissionSurvivesTheKillOfItsGateway(@TempDir Path directory) throws IOException {
        int port = LoopbackPorts.allocatePort();
        FutureTask<Long> rowCount = new FutureTask<>(() -> {
            try (Connection connection = new RawClient(URI.create("http://127.0.0.1:" + port)).connectJdbc();
                    Statement statement = connection.createStatement()) {
                return ScriptedResults.readRows(statement.executeQuery("pages 1 5"));
            }
        });
        Socket submission;
        try (ServerSocket listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(rowCount);
            submission = listener.accept();
        }
        try (submission;
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                GatewayNode _ =
                        GatewayNode.start(Configuration.of(deployment.createGatewayProperties("gateway", port)))) {
            checkState(
                    new String(submission.getInputStream().readNBytes(4), UTF_8).equals("POST"),
                    "The first request is no POST");
            submission.close();
            assertThat(rowCount).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(5L);
        }
    }
}
