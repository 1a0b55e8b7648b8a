package dev.bobbin.testing.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.node.Role;
import dev.bobbin.core.result.ResultEncoder;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.testing.ProcessCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Reads a result of several groups of pages in each encoding. */
class LargeResultIT {
    private static final int ROW_COUNT = 150_000;
    private static final String SQL = "SELECT * FROM tpch.sf1.customer ORDER BY c_custkey";

    @AutoClose
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();

    @AutoClose
    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.start(directory, "--workers=1");
    }

    @ParameterizedTest
    @CsvSource({"json, false", "json+lz4, false", "json+zstd, false", "json, true", "json+lz4, true", "json+zstd, true"
    })
    void jdbcReadsEveryRowInOrder(String encoding, boolean spooled) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", "alice");
        properties.setProperty("encoding", encoding);
        properties.setProperty("sessionProperties", "spooling_enabled:" + spooled);
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:trino://" + cluster.getUri().getAuthority(), properties);
                ResultSet rows = connection.createStatement().executeQuery(SQL)) {
            long rowCount = 0;
            while (rows.next()) {
                assertThat(rows.getLong(1)).isEqualTo(++rowCount);
            }
            assertThat(rowCount).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    void segmentNeedsItsTokenAndKeepsItsBytesThroughFaults() throws Exception {
        List<JsonNode> segments = new ArrayList<>();
        for (HttpResponse<byte[]> response :
                runQuery("X-Trino-Query-Data-Encoding", "json+zstd", "X-Trino-Session", "spooling_enabled=true")) {
            parseBody(response).path("data").path("segments").forEach(segments::add);
        }
        List<byte[]> contents = new ArrayList<>();
        long rowCount = 0;
        for (JsonNode segment : segments) {
            contents.add(fetchSegment(segment, segment).body());
            assertThat(contents.getLast())
                    .hasSize(segment.at("/metadata/segmentSize").asInt());
            assertThat(segment.at("/metadata/rowOffset").asLong()).isEqualTo(rowCount);
            rowCount += segment.at("/metadata/rowsCount").asLong();
        }
        assertThat(rowCount).isEqualTo(ROW_COUNT);
        assertThat(fetchSegment(segments.getFirst(), segments.getLast()).statusCode())
                .isEqualTo(404);

        cluster.kill(List.of(
                cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER),
                cluster.getNodes(Role.SPOOL).getFirst()));

        for (int index = 0; index < segments.size(); index++) {
            assertThat(fetchSegment(segments.get(index), segments.get(index)).body())
                    .isEqualTo(contents.get(index));
        }
    }

    @ParameterizedTest
    @CsvSource({"Trino JDBC Driver/483, json+zstd", "Trino Python Client/0.333.0, json+lz4"})
    void onlyJavaClientsGetZstdByDefault(String userAgent, String expectedEncoding) throws Exception {
        List<String> encodings = new ArrayList<>();
        for (HttpResponse<byte[]> response :
                runQuery("User-Agent", userAgent, "X-Trino-Query-Data-Encoding", "json+zstd,json+lz4,json")) {
            parseBody(response).at("/data/encoding").stringValueOpt().ifPresent(encodings::add);
        }

        assertThat(encodings).containsOnly(expectedEncoding);
    }

    @Test
    void plainPagesHonorAcceptEncoding() throws Exception {
        List<HttpResponse<byte[]>> responses = runQuery("Accept-Encoding", "zstd;q=0, gzip");
        long rowCount = 0;
        for (HttpResponse<byte[]> response : responses) {
            rowCount += parseBody(response).path("data").size();
        }

        assertThat(rowCount).isEqualTo(ROW_COUNT);
        assertThat(responses)
                .anyMatch(response ->
                        response.headers().allValues("Content-Encoding").contains("gzip"));
    }

    @Test
    void downloadsAnOversizedSegment() throws Exception {
        String columns = IntStream.range(0, 16)
                .mapToObj(
                        "array_join(transform(sequence(1, 10000), n -> to_base64(sha512(to_big_endian_64(n * 100 + r_regionkey + %d)))), '')"
                                ::formatted)
                .collect(joining(", "));
        List<JsonNode> segments = new ArrayList<>();
        for (HttpResponse<byte[]> response : runSql(
                "SELECT " + columns + " FROM tpch.tiny.region WHERE r_regionkey = 1",
                "X-Trino-Query-Data-Encoding",
                "json+zstd",
                "X-Trino-Session",
                "spooling_enabled=true")) {
            parseBody(response).path("data").path("segments").forEach(segments::add);
        }
        JsonNode segment = segments.getFirst();

        assertThat(fetchSegment(segment, segment).body())
                .hasSize(segment.requiredAt("/metadata/segmentSize").asInt())
                .hasSizeGreaterThan(3 * ResultEncoder.TARGET_PAGE_BYTES);
    }

    private static List<HttpResponse<byte[]>> runQuery(String... headers) throws Exception {
        return runSql(SQL, headers);
    }

    private static List<HttpResponse<byte[]>> runSql(String sql, String... headers) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(cluster.getUri().resolve("/v1/statement"))
                .header("X-Trino-User", "alice")
                .headers(headers)
                .POST(HttpRequest.BodyPublishers.ofString(sql));
        List<HttpResponse<byte[]>> responses = new ArrayList<>();
        while (true) {
            responses.add(HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
            JsonNode body = parseBody(responses.getLast());
            if (!body.has("nextUri")) {
                return responses;
            }
            request.GET().uri(URI.create(body.required("nextUri").asString()));
        }
    }

    private static JsonNode parseBody(HttpResponse<byte[]> response) throws IOException {
        InputStream body = new ByteArrayInputStream(response.body());
        return Json.MAPPER.readTree(
                response.headers().firstValue("Content-Encoding").isPresent() ? new GZIPInputStream(body) : body);
    }

    private static HttpResponse<byte[]> fetchSegment(JsonNode segment, JsonNode tokenSource) throws Exception {
        String token = tokenSource
                .at("/headers/" + ProtocolHeaders.SEGMENT_TOKEN + "/0")
                .asString();
        return HTTP.send(
                HttpRequest.newBuilder(URI.create(segment.required("uri").asString()))
                        .header(ProtocolHeaders.SEGMENT_TOKEN, token)
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }
}
