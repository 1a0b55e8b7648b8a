package dev.bobbin.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.bobbin.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class DrainCommandTest {
    /** The fields of a drained cluster that a gateway of release 0.2.0 sends. */
    private static final String PREVIOUS_RELEASE_FIELDS = """
            "id": "c1", "coordinators": [], "routingGroup": "default", "maxLiveQueries": 0, "state": "DRAINED",
            "liveQueryCount": 0, "problems": {}
            """;

    @Test
    void clusterWithoutUnreadResultsIsReportedAsDrained() throws IOException {
        assertThat(runDrain(PREVIOUS_RELEASE_FIELDS + ", \"blockingQueryIds\": []"))
                .isEqualTo("c1 is DRAINED\n");
    }

    @Test
    void clusterWhoseUnreadResultsAreUnknownIsNotReportedAsDrained() throws IOException {
        assertThat(runDrain(PREVIOUS_RELEASE_FIELDS))
                .contains("Upgrade the gateways")
                .doesNotContain("c1 is DRAINED");
    }

    /** Returns both output streams of a drain through a gateway that describes the cluster with {@code clusterFields}. */
    private static String runDrain(String clusterFields) throws IOException {
        byte[] body = ("{" + clusterFields + "}").getBytes(UTF_8);
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        gateway.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        gateway.start();
        try {
            StringWriter output = new StringWriter();
            String serverUrl = "http://127.0.0.1:" + gateway.getAddress().getPort();
            Main.createCommandLine()
                    .setOut(new PrintWriter(output))
                    .setErr(new PrintWriter(output))
                    .execute("admin", "--server", serverUrl, "drain", "c1", "--wait");
            return output.toString();
        } finally {
            gateway.stop(0);
        }
    }
}
