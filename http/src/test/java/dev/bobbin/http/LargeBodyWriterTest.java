package dev.bobbin.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeBodyWriterTest {
    private static final int PAGE_BYTES = 32 << 20;

    /** A missing data directory fails the move of the unread page to a file, as a full disk does. */
    @Test
    @ExpectedFailure("stalled-reader-blocks-large-pages")
    void unreadPageDelaysNoOtherUserWithoutDiskSpace(@TempDir Path directory) throws IOException, InterruptedException {
        ResponseBudget budget = new ResponseBudget(PAGE_BYTES, PAGE_BYTES);
        Routes routes = new Routes();
        routes.add("GET", "/page", call -> {
            checkState(call.openLease(budget, "slow").tryResize(PAGE_BYTES), "The first page has no room");
            return HttpReply.ofContent(200, HttpReply.JSON_TYPE, new byte[PAGE_BYTES]);
        });
        Configuration configuration = Configuration.of(Map.of(
                "node.http-port",
                "0",
                "node.data-directory",
                directory.resolve("missing").toString()));
        try (HttpServer server = HttpServer.start(configuration, routes, HttpServer.Options.DEFAULT);
                Socket socket = new Socket()) {
            socket.setReceiveBufferSize(4096);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
            socket.getOutputStream().write("GET /page HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(UTF_8));
            String status = new String(socket.getInputStream().readNBytes(12), UTF_8);
            checkState(status.equals("HTTP/1.1 200"), "The first page has the status %s", status);

            ResponseBudget.Lease other = budget.openLease("other");
            assertThat(other.tryResize(PAGE_BYTES) || other.awaitRoom(Duration.ofSeconds(3)))
                    .isTrue();
        }
    }
}
