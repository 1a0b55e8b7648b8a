package dev.bobbin.metastore.thrift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.Failure;
import dev.bobbin.filesystem.OutageRetry;
import dev.bobbin.metastore.MetastoreCalls;
import dev.bobbin.metastore.MetastoreColumn;
import dev.bobbin.metastore.MetastoreStorage;
import dev.bobbin.metastore.MetastoreTable;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The behavior of the client against servers that fail. HiveInteroperabilityIT tests it against Hive. */
class ThriftMetastoreTest {
    private interface Responder {
        void writeResponse(ThriftCodec.Message request, Socket socket) throws IOException;
    }

    private final List<ServerSocket> servers = new ArrayList<>();

    @AfterEach
    void closeServers() throws IOException {
        for (ServerSocket server : servers) {
            server.close();
        }
    }

    @Test
    void failsOverToTheNextServerAndReplacesAClosedConnection() throws IOException {
        ThriftMetastore metastore = createClient(
                Duration.ofMinutes(1),
                startServer((_, _) -> {}),
                startServer(
                        (request, socket) -> socket.getOutputStream().write(encodeReply(request, 0, List.of("a")))));
        assertThat(metastore.listDatabases()).containsExactly("a");
        assertThat(metastore.listDatabases()).containsExactly("a");
    }

    @Test
    void failsOverFromAServerWhoseDatabaseIsDown() throws IOException {
        ThriftMetastore metastore = createClient(
                Duration.ofMinutes(1),
                startServer((request, socket) -> socket.getOutputStream()
                        .write(encodeReply(
                                request,
                                1,
                                ThriftStruct.of("javax.jdo.JDODataStoreException: Communications link failure")))),
                startServer(
                        (request, socket) -> socket.getOutputStream().write(encodeReply(request, 0, List.of("a")))));
        assertThat(metastore.listDatabases()).containsExactly("a");
    }

    @Test
    void silentServerGivesANamedError() throws IOException {
        ThriftMetastore metastore = createClient(
                Duration.ofMillis(50),
                startServer((_, socket) -> socket.getInputStream().readAllBytes()));
        assertThatThrownBy(metastore::listDatabases)
                .hasMessageContaining("Catalog test failed to list its schemas: thrift://127.0.0.1")
                .matches(e -> Failure.from(e).hasCode(ConnectorErrorCode.HIVE_METASTORE_ERROR));
    }

    @Test
    void interruptEndsTheCallAndClosesItsConnection() throws IOException {
        Thread caller = Thread.currentThread();
        CompletableFuture<Integer> nextByte = new CompletableFuture<>();
        ThriftMetastore metastore = createClient(Duration.ofHours(1), startServer((_, socket) -> {
            caller.interrupt();
            nextByte.complete(socket.getInputStream().read());
        }));
        assertThatThrownBy(metastore::listDatabases).isInstanceOf(CancellationException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(nextByte).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(-1);
    }

    @Test
    void onlyNoSuchObjectMeansThatATableIsAbsent() throws IOException {
        ThriftMetastore metastore = createClient(
                Duration.ofMinutes(1),
                startServer((request, socket) -> socket.getOutputStream()
                        .write(encodeReply(
                                request,
                                request.body().getStruct(1).getString(2).equals("absent") ? 2 : 1,
                                ThriftStruct.of("no access")))));
        assertThat(metastore.findTable("s", "absent")).isEmpty();
        assertThatThrownBy(() -> metastore.findTable("s", "t"))
                .hasMessage("Catalog test failed to load s.t: no access");
    }

    @Test
    void requestsFewPartitionsOfAWideTableAtOnce() throws IOException {
        List<Integer> batchSizes = new CopyOnWriteArrayList<>();
        ThriftMetastore metastore = createClient(Duration.ofMinutes(1), startServer((request, socket) -> {
            boolean listsNames = request.method().equals("get_partition_names");
            if (!listsNames) {
                batchSizes.add(request.body().getList(3, String.class).size());
            }
            socket.getOutputStream()
                    .write(encodeReply(
                            request,
                            listsNames ? 0 : 1,
                            listsNames
                                    ? IntStream.range(0, 100)
                                            .mapToObj(day -> "day=" + day)
                                            .toList()
                                    : ThriftStruct.of("refused")));
        }));
        MetastoreColumn column = new MetastoreColumn("day", "int", null);
        MetastoreStorage storage =
                new MetastoreStorage(Collections.nCopies(2500, column), "", "", "", Map.of(), List.of(), 0);
        MetastoreTable table =
                new MetastoreTable("s", "t", "EXTERNAL_TABLE", null, storage, List.of(column), Map.of(), "");
        assertThatThrownBy(() -> metastore.listPartitions(table, List.of(), _ -> true, 100))
                .hasMessageContaining("refused");
        assertThat(batchSizes).containsOnly(10);
    }

    @Test
    void corruptMessageIsDecodedOrRefused() throws IOException {
        byte[] original = encodeReply(
                new ThriftCodec.Message(ThriftCodec.CALL, "m", 1, ThriftStruct.of()),
                0,
                List.of(ThriftStruct.of("text", 1L, 2.0, true, Map.of("k", List.of(3)))));
        Random random = new Random(3);
        int failureCount = 0;
        for (int run = 0; run < 5000; run++) {
            byte[] bytes = original.clone();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                assertThat(ThriftCodec.readMessage(new ByteArrayInputStream(bytes))
                                .body())
                        .isNotNull();
            } catch (IOException | IllegalArgumentException _) {
                failureCount++;
            }
        }
        assertThat(failureCount).isPositive();
    }

    private static byte[] encodeReply(ThriftCodec.Message request, int fieldId, Object value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ThriftCodec.writeMessage(
                bytes,
                new ThriftCodec.Message(
                        ThriftCodec.REPLY,
                        request.method(),
                        request.sequenceNumber(),
                        ThriftStruct.of().withField(fieldId, value)));
        return bytes.toByteArray();
    }

    private static ThriftMetastore createClient(Duration timeout, URI... addresses) {
        return new ThriftMetastore(
                new ThriftClient(List.of(addresses), timeout), new MetastoreCalls("test", new OutageRetry(timeout)));
    }

    /** The server closes each connection after one request. */
    private URI startServer(Responder responder) throws IOException {
        ServerSocket server = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
        servers.add(server);
        Thread.ofPlatform().daemon().start(() -> {
            while (!server.isClosed()) {
                try (Socket socket = server.accept()) {
                    responder.writeResponse(ThriftCodec.readMessage(socket.getInputStream()), socket);
                } catch (IOException _) {
                    // The client has closed the connection, or the test has closed the server.
                }
            }
        });
        return URI.create("thrift://127.0.0.1:" + server.getLocalPort());
    }
}
