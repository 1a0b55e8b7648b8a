package dev.bobbin.testing.sql;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs statements on a server that speaks the Trino client protocol, and keeps the values as they are on the wire. */
public record ProtocolEngine(URI server, String catalog, String schema, String timeZone) implements QueryEngine {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public ProtocolEngine(URI server, String catalog, String schema) {
        this(server, catalog, schema, "UTC");
    }

    @Override
    public StatementOutcome execute(String sql) {
        List<JsonNode> rows = new ArrayList<>();
        JsonNode response = sendRequest(
                HttpRequest.newBuilder(server.resolve("/v1/statement")).POST(HttpRequest.BodyPublishers.ofString(sql)));
        response.path("data").forEach(rows::add);
        while (response.hasNonNull("nextUri")) {
            response = sendRequest(
                    HttpRequest.newBuilder(URI.create(response.path("nextUri").asString())));
            response.path("data").forEach(rows::add);
        }
        if (response.hasNonNull("error")) {
            JsonNode error = response.path("error");
            return StatementOutcome.ofError(
                    error.path("errorName").asString(), error.path("message").asString(""));
        }
        return StatementOutcome.ofRows(
                response.path("columns")
                        .valueStream()
                        .map(column -> column.path("name").asString() + " "
                                + normalizeType(column.path("type").asString()))
                        .toList(),
                rows);
    }

    /** Trino spells some types differently on the wire than in SQL. */
    public static String normalizeType(String type) {
        return type.replaceAll("(decimal\\(\\d+,) ", "$1")
                .replace("\"", "")
                .replace("INTERVAL YEAR TO MONTH", "interval year to month")
                .replace("INTERVAL DAY TO SECOND", "interval day to second");
    }

    private JsonNode sendRequest(HttpRequest.Builder request) {
        request.header("X-Trino-User", LocalEngine.USER)
                .header("X-Trino-Catalog", catalog)
                .header("X-Trino-Schema", schema)
                .header("X-Trino-Time-Zone", timeZone)
                .header("X-Trino-Client-Capabilities", "PARAMETRIC_DATETIME,NUMBER");
        try {
            HttpResponse<String> response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 200) {
                throw new IOException("%s answered %s: %s".formatted(server, response.statusCode(), response.body()));
            }
            return JsonMapper.shared().readTree(response.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while waiting for " + server, e);
        }
    }
}
