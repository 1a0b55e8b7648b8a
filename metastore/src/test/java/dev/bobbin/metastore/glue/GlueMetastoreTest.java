package dev.bobbin.metastore.glue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.bobbin.filesystem.OutageRetry;
import dev.bobbin.metastore.KeyConstraint;
import dev.bobbin.metastore.MetastoreCalls;
import dev.bobbin.metastore.MetastoreColumn;
import dev.bobbin.metastore.MetastorePartition;
import dev.bobbin.metastore.MetastoreStorage;
import dev.bobbin.metastore.MetastoreTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of the client against a server that refuses requests. HiveInteroperabilityIT tests it against an emulator. */
class GlueMetastoreTest {
    @ParameterizedTest
    @ValueSource(strings = {"InvalidInputException", "InvalidStateException"})
    void listsAllPartitionsIfGlueCannotEvaluateTheExpression(String errorType) throws IOException {
        assertListsPartition(errorType, request -> request.contains("Expression"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"OperationTimeoutException", "FederationSourceRetryableException"})
    void repeatsARequestAfterATransientErrorWithStatus400(String errorType) throws IOException {
        AtomicBoolean isFirstRequest = new AtomicBoolean(true);
        assertListsPartition(errorType, _ -> isFirstRequest.getAndSet(false));
    }

    private static void assertListsPartition(String errorType, Predicate<String> isRefused) throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        boolean fails = isRefused.test(
                                new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                        byte[] response = (fails
                                        ? "{\"__type\": \"%s\"}".formatted(errorType)
                                        : "{\"Partitions\": [{\"Values\": [\"7\"], \"StorageDescriptor\": {\"Location\": \"file:/t/7\"}}]}")
                                .getBytes(UTF_8);
                        exchange.sendResponseHeaders(fails ? 400 : 200, response.length);
                        exchange.getResponseBody().write(response);
                    }
                });
        server.start();
        try {
            GlueMetastore glue = new GlueMetastore(
                    "us-east-1",
                    URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                    null,
                    new MetastoreCalls("test", new OutageRetry(Duration.ofMinutes(1))));
            MetastoreTable table = new MetastoreTable(
                    "s",
                    "t",
                    "EXTERNAL_TABLE",
                    null,
                    new MetastoreStorage(List.of(), "file:/t", "", "", Map.of(), List.of(), -1),
                    List.of(new MetastoreColumn("batch", "int", null)),
                    Map.of(),
                    "");
            KeyConstraint constraint = new KeyConstraint(KeyConstraint.Kind.INTEGER, List.of("7"), null, null);
            assertThat(glue.listPartitions(table, List.of(constraint), _ -> true, 10))
                    .extracting(MetastorePartition::values)
                    .containsExactly(List.of("7"));
        } finally {
            server.stop(0);
        }
    }
}
