package dev.bobbin.benchmark.promise.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.testing.process.ChildProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Pins how the stock clients report a connection that is reset before and in a response. */
class TransportErrorTest {
    private static final String SQL = "SELECT 1";

    @ParameterizedTest
    @EnumSource(names = {"JDBC", "PYTHON"})
    void onlyAResponseThatHasBegunIsTruncated(ClientKind kind) throws Exception {
        assertThat(observeError(kind, "")).returns(QueryError.UNANSWERED, QueryError::name);
        assertThat(observeError(
                        kind,
                        "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{\"id\":"))
                .returns(QueryError.TRUNCATED, QueryError::name);
    }

    private static QueryError observeError(ClientKind kind, String partialResponse) throws Exception {
        String python = System.getProperty(ChildProcess.PYTHON_PROPERTY, "");
        assumeFalse(kind == ClientKind.PYTHON && python.isEmpty());
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                Clients clients = new Clients(
                        List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())),
                        Path.of(python),
                        new PrintWriter(Writer.nullWriter()))) {
            var _ = BackgroundThreads.start(() -> {
                while (true) {
                    resetNextConnection(server, partialResponse);
                }
            });
            return clients.observeQuery(kind, ClientQuery.create("query", SQL + "\n", Map.of()))
                    .error();
        }
    }

    private static void resetNextConnection(ServerSocket server, String partialResponse) throws IOException {
        try (Socket socket = server.accept()) {
            socket.setSoLinger(true, 0);
            if (new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .anyMatch(SQL::equals)) {
                socket.getOutputStream().write(partialResponse.getBytes(UTF_8));
            }
        }
    }
}
