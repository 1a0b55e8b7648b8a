package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gateway sends status 100 when it starts to read a body, which shows that it has reserved the memory. */
class SubmissionLimitTest {
    private static final int BODY_BYTES = 1_900_000;
    private static final String CONTINUE_STATUS = "HTTP/1.1 100";

    @Test
    void openPostsOfOneUserTakeAtMostAThirtySecondOfTheHeap(@TempDir Path directory) throws Exception {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Closer sockets = Closer.create()) {
            URI gateway = deployment.startReadyGateway("first").server();
            Socket firstPost = sockets.register(sendHeaders(gateway, "alice"));
            assertBodyIsRequested(firstPost);
            for (int count = 1; count < Runtime.getRuntime().maxMemory() / 32 / BODY_BYTES; count++) {
                assertBodyIsRequested(sockets.register(sendHeaders(gateway, "alice")));
            }

            Socket excessPost = sockets.register(sendHeaders(gateway, "alice"));
            assertBodyIsRequested(sockets.register(sendHeaders(gateway, "bob")));
            // A waiting request leaves no state to wait for.
            Thread.sleep(Duration.ofMillis(500));
            assertThat(excessPost.getInputStream().available()).isZero();

            firstPost.close();
            assertBodyIsRequested(excessPost);
        }
    }

    private static Socket sendHeaders(URI gateway, String user) throws IOException {
        Socket socket = new Socket(gateway.getHost(), gateway.getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream()
                .write(
                        "POST /v1/statement HTTP/1.1\r\nHost: localhost\r\nX-Trino-User: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                                .formatted(user, BODY_BYTES)
                                .getBytes(UTF_8));
        return socket;
    }

    private static void assertBodyIsRequested(Socket socket) throws IOException {
        assertThat(socket.getInputStream().readNBytes(CONTINUE_STATUS.length()))
                .asString(UTF_8)
                .isEqualTo(CONTINUE_STATUS);
    }
}
