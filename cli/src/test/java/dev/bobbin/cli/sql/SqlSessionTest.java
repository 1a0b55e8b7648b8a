package dev.bobbin.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.cli.support.CommandException;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.StatementResponse;
import io.trino.client.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.Response;
import okhttp3.ResponseBody;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs statements against an interceptor that answers each with an empty result. */
class SqlSessionTest {
    private static final String SERVER = "http://127.0.0.1:1";
    private static final String COLUMNS = """
            [{"name": "x", "type": "bigint", "typeSignature": {"rawType": "bigint", "arguments": []}}]""";
    private static final String MAP_COLUMNS = """
            [{"name": "x", "type": "map(array(bigint), bigint)", "typeSignature": {"rawType": "map", "arguments": [
              {"kind": "TYPE", "value": {"rawType": "array", "arguments": [{"kind": "TYPE", "value": {"rawType": "bigint", "arguments": []}}]}},
              {"kind": "TYPE", "value": {"rawType": "bigint", "arguments": []}}]}}]""";

    private final List<Request> requests = new ArrayList<>();
    private final SqlSession session = new SqlSession(
            new OkHttpClient.Builder().addInterceptor(this::answerRequest).build(),
            SqlSession.createSessionBuilder(URI.create(SERVER), "alice").build(),
            Map.of("idempotency_key", "Zürich"));
    private Runnable requestListener = () -> {};
    private Consumer<StatementResponse> resultWriter = response -> response.setColumns(Json.MAPPER.readTree(COLUMNS));

    private Response answerRequest(Interceptor.Chain chain) {
        requests.add(chain.request());
        requestListener.run();
        StatementResponse response = new StatementResponse(SERVER, new QueryId("q_c1"), "RUNNING");
        resultWriter.accept(response);
        HttpReply reply =
                chain.request().method().equals("POST") ? response.continueAt(SERVER + "/page") : response.succeed();
        return new Response.Builder()
                .request(chain.request())
                .protocol(Protocol.HTTP_1_1)
                .code(200)
                .message("OK")
                .body(ResponseBody.create(reply.getText().getBytes(UTF_8), MediaType.get("application/json")))
                .build();
    }

    private void executeStatement(ResultPrinter.Format format, Writer output) {
        new ResultPrinter(format, new PrintWriter(output), new ProgressLine(System.err, false))
                .execute(session, "SELECT x FROM t");
    }

    @Test
    void aCancelDuringThePostStopsTheStatementAndTheLaterOnes() {
        requestListener = () -> {
            requestListener = () -> {};
            session.cancel();
        };
        for (int index = 0; index < 2; index++) {
            assertThatThrownBy(() -> executeStatement(ResultPrinter.Format.CSV, new StringWriter()))
                    .hasMessageContaining("cancelled");
        }
        assertThat(requests).extracting(Request::method).containsExactly("POST", "DELETE");

        session.resetCancellation();
        StringWriter output = new StringWriter();
        executeStatement(ResultPrinter.Format.CSV, output);
        assertThat(output).hasToString("x\n");
    }

    @ParameterizedTest
    @EnumSource(names = {"TABLE", "CSV"})
    void failsIfTheLastOutputCannotBeWritten(ResultPrinter.Format format) {
        Writer fullDisk = new Writer() {
            @Override
            public void write(char[] characters, int offset, int length) throws IOException {
                throw new IOException("No space left on device");
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };
        assertThatThrownBy(() -> executeStatement(format, fullDisk)).isInstanceOf(CommandException.class);
    }

    @Test
    void sendsAPropertyBeyondAscii() {
        executeStatement(ResultPrinter.Format.CSV, new StringWriter());
        assertThat(requests.getFirst().headers("X-Trino-Session")).containsExactly("idempotency_key=Z%C3%BCrich");
    }

    @Test
    void sendsNamesBeyondAscii() {
        new ResultPrinter(
                        ResultPrinter.Format.CSV,
                        new PrintWriter(new StringWriter()),
                        new ProgressLine(System.err, false))
                .execute(
                        new SqlSession(
                                new OkHttpClient.Builder()
                                        .addInterceptor(this::answerRequest)
                                        .build(),
                                SqlSession.createSessionBuilder(URI.create(SERVER), "José 100%")
                                        .catalog("a+b")
                                        .schema("zürich")
                                        .build(),
                                Map.of()),
                        "SELECT x FROM t");

        assertThat(requests)
                .extracting(request -> request.header("X-Trino-User"))
                .containsOnly("José 100%");
        assertThat(requests.getFirst().header("X-Trino-Catalog")).isEqualTo("a+b");
        assertThat(requests.getFirst().header("X-Trino-Schema")).isEqualTo("zürich");
    }

    @Test
    void printsAMapWithArraysAsKeys() {
        resultWriter = response -> {
            response.setColumns(Json.MAPPER.readTree(MAP_COLUMNS));
            response.setRows("[[{\"[1]\": 2}]]".getBytes(UTF_8));
        };
        StringWriter output = new StringWriter();
        executeStatement(ResultPrinter.Format.CSV, output);
        assertThat(output.toString()).startsWith("x\n{[1]=2}\n");
    }

    @Test
    void formatsEveryFieldOfARow() {
        Row row = Row.builder()
                .addField("id", 111)
                .addField("id", Arrays.asList(new byte[] {10}, null))
                .build();
        assertThat(ClientValues.toText(row)).isEqualTo("{id=111, id=[0a, null]}");
        assertThat(ClientValues.formatJson(row)).isEqualTo("{\"id\":111,\"id\":[\"0a\",null]}");
    }
}
