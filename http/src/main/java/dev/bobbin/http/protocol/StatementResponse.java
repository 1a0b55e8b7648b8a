package dev.bobbin.http.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.SourceLocation;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.result.SegmentEncoding;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds a response of the Trino client protocol. Clients take a response with neither {@code nextUri} nor
 * {@code error} for the successful end of a query, so the ways to finish a response are explicit.
 */
public final class StatementResponse {
    public static final String STATEMENT_PATH = "/v1/statement";
    /** The token is the index of a result page. */
    public static final String PAGE_PATH = STATEMENT_PATH + "/executing/{queryId}/{slug}/{token}";

    /** A poll of this URL continues at the first page of the query, for its user or an administrator. */
    public static final String ATTACH_PATH = STATEMENT_PATH + "/attach/{queryId}";

    /** A spooled segment is the page with this index. */
    public static final String SEGMENT_PATH = "/v1/spooled/{queryId}/{readerId}/{pageIndex}";

    public static final String ACKNOWLEDGEMENT_SUFFIX = "/ack";

    /** The ID in the response to a statement that was refused before it became a query. */
    private static final QueryId REFUSED_QUERY_ID = new QueryId("refused_none");

    private static final byte[] DATA_PROPERTY = ",\"data\":".getBytes(UTF_8);

    /** Trino sends these in every response, and clients such as ConnectorX fail if one is absent. */
    private static final List<String> COUNTER_NAMES = List.of(
            "nodes",
            "totalSplits",
            "queuedSplits",
            "runningSplits",
            "completedSplits",
            "planningTimeMillis",
            "analysisTimeMillis",
            "cpuTimeMillis",
            "wallTimeMillis",
            "queuedTimeMillis",
            "elapsedTimeMillis",
            "finishingTimeMillis",
            "physicalInputTimeMillis",
            "processedRows",
            "processedBytes",
            "physicalInputBytes",
            "physicalWrittenBytes",
            "internalNetworkInputBytes",
            "peakMemoryBytes",
            "spilledBytes");

    private final ObjectNode body = Json.MAPPER.createObjectNode();
    private final ObjectNode statistics;
    private byte @Nullable [] rows;

    public StatementResponse(String baseUri, QueryId queryId, String state) {
        body.put("id", queryId.value()).put("infoUri", baseUri + "/ui/query.html?" + queryId);
        statistics = body.putObject("stats")
                .put("state", state)
                .put("queued", state.equals("QUEUED"))
                .put("scheduled", false);
        COUNTER_NAMES.forEach(name -> statistics.put(name, 0));
        body.putArray("warnings");
    }

    /** Returns the response to a statement that no cluster will run. */
    public static HttpReply refuse(String baseUri, Failure failure) {
        return new StatementResponse(baseUri, REFUSED_QUERY_ID, "FAILED").fail(failure);
    }

    /** Returns the failure of a reply from {@link #refuse}. */
    public static Optional<Failure> findRefusal(HttpReply reply) {
        if (reply.status() != HttpStatus.OK_200) {
            return Optional.empty();
        }
        return Optional.of(reply.parseJson(ObjectNode.class))
                .filter(response -> response.path("id").asString().equals(REFUSED_QUERY_ID.value()))
                .map(response -> response.required("error"))
                .map(error -> new Failure(
                        error.required("errorName").asString(),
                        error.required("errorCode").asInt(),
                        ErrorType.valueOf(error.required("errorType").asString()),
                        false,
                        error.required("message").asString(),
                        null));
    }

    /** Returns the {@code stats} object, for the caller to add counters. */
    public ObjectNode getStatistics() {
        return statistics;
    }

    public void setColumns(JsonNode columns) {
        body.set("columns", columns);
    }

    public void setUpdateType(String updateType) {
        body.put("updateType", updateType);
    }

    public void addWarning(int code, String name, String message) {
        addWarning(body, code, name, message);
    }

    /** Adds a warning to the parsed {@code body} of a response. */
    public static void addWarning(ObjectNode body, int code, String name, String message) {
        body.withArrayProperty("warnings")
                .addObject()
                .put("message", message)
                .putObject("warningCode")
                .put("code", code)
                .put("name", name);
    }

    public void setUpdateCount(long updateCount) {
        body.put("updateCount", updateCount);
    }

    /** @param encodedRows a JSON array of rows, which is copied into the response without being parsed */
    public void setRows(byte[] encodedRows) {
        rows = encodedRows;
    }

    public void setSegments(SegmentEncoding encoding, List<ObjectNode> segments) {
        body.putObject("data")
                .put("encoding", encoding.getProtocolName())
                .putArray("segments")
                .addAll(segments);
    }

    public HttpReply continueAt(String nextUri) {
        body.put("nextUri", nextUri);
        return createReply();
    }

    public HttpReply succeed() {
        return createReply().withHeader(ProtocolHeaders.LAST_RESPONSE, "true");
    }

    /** Ends the client's statement successfully, while the query stays live. */
    public HttpReply detach() {
        return createReply();
    }

    public HttpReply fail(Failure failure) {
        statistics.put("state", "FAILED").put("queued", false);
        ObjectNode error = body.putObject("error")
                .put("message", failure.message())
                .put("errorCode", failure.number())
                .put("errorName", failure.name())
                .put("errorType", failure.type().name());
        ObjectNode info = error.putObject("failureInfo")
                .put("type", BobbinException.class.getName())
                .put("message", failure.message());
        info.putArray("suppressed");
        info.putArray("stack");
        SourceLocation location = failure.location();
        if (location != null) {
            for (ObjectNode parent : List.of(error, info)) {
                parent.putObject("errorLocation")
                        .put("lineNumber", location.line())
                        .put("columnNumber", location.column());
            }
        }
        return createReply().withHeader(ProtocolHeaders.LAST_RESPONSE, "true");
    }

    /** The rows come last, because Java clients decode them in one pass if they have seen the columns. */
    private HttpReply createReply() {
        byte[] json = Json.MAPPER.writeValueAsBytes(body);
        if (rows != null) {
            json = ByteBuffer.allocate(json.length + DATA_PROPERTY.length + rows.length)
                    .put(json, 0, json.length - 1)
                    .put(DATA_PROPERTY)
                    .put(rows)
                    .put((byte) '}')
                    .array();
        }
        return HttpReply.ofContent(HttpStatus.OK_200, HttpReply.JSON_TYPE, json);
    }
}
