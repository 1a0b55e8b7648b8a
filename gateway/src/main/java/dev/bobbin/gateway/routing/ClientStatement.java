package dev.bobbin.gateway.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.gateway.util.MonotonicTimestamps;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SegmentOptions;
import dev.bobbin.http.protocol.SessionHeaders;
import dev.bobbin.http.protocol.StatementResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a client posted it.
 *
 * @param baseUri the scheme and authority by which the client reaches the gateways
 * @param headers the protocol headers, with the authenticated user and their groups
 */
public record ClientStatement(String sql, String baseUri, List<Header> headers, Session session) {
    private static final String EXTRA_CREDENTIAL = "X-Trino-Extra-Credential";

    /** Only gateways read this header, whose value comes from {@link MonotonicTimestamps}. */
    private static final String ARRIVAL_TIMESTAMP = "X-Bobbin-Arrival-Timestamp";

    /** Bounds the values that stay in the heap whole while a query waits or is listed. PostgreSQL indexes at most 2,704 bytes. */
    private static final int MAX_NAME_BYTES = 2048;

    public record Header(String name, String value) {}

    /** @throws BobbinException if a session header is missing or malformed */
    public static ClientStatement create(String sql, String baseUri, HttpFields requestHeaders) {
        return create(sql, baseUri, SegmentOptions.restrictOffer(requestHeaders), System.currentTimeMillis());
    }

    private static ClientStatement create(
            String sql, String baseUri, HttpFields requestHeaders, long startEpochMillis) {
        checkLength(ProtocolHeaders.USER, requestHeaders.get(ProtocolHeaders.USER));
        requestHeaders
                .getValuesList(ProtocolHeaders.ROUTING_GROUP)
                .forEach(group -> checkLength(ProtocolHeaders.ROUTING_GROUP, group));
        checkLength("Host", baseUri);
        // No connector uses extra credentials, and a queued statement is written to the store.
        List<Header> headers = requestHeaders.stream()
                .filter(field -> field.is(ProtocolHeaders.GROUPS)
                        || (field.getLowerCaseName().startsWith(Ascii.toLowerCase(ProtocolHeaders.TRINO_PREFIX))
                                && !field.is(EXTRA_CREDENTIAL)))
                .map(ClientStatement::createHeader)
                .toList();
        return new ClientStatement(
                        sql, baseUri, headers, SessionHeaders.parseSession(requestHeaders, startEpochMillis, 0))
                .withHeader(ARRIVAL_TIMESTAMP, MonotonicTimestamps.createTimestamp(Duration.ZERO));
    }

    /** Returns the time since the statement arrived. On the machine that has received it, a jump of the clock ahead does not count. */
    public Duration getWaitTime() {
        Duration wallTime = Duration.ofMillis(Math.max(0, System.currentTimeMillis() - session.startEpochMillis()));
        return headers.stream()
                .filter(header -> header.name().equals(ARRIVAL_TIMESTAMP))
                .flatMap(header -> MonotonicTimestamps.findAge(header.value()).stream())
                .reduce(wallTime, Comparators::min);
    }

    /** Returns this statement as one that has arrived {@code waitTime} ago, by the present clocks. */
    public ClientStatement withWaitTime(Duration waitTime) {
        return new ClientStatement(
                        sql,
                        baseUri,
                        withoutHeaders(Set.of(ARRIVAL_TIMESTAMP)).headers(),
                        SessionHeaders.parseSession(
                                createFields(), System.currentTimeMillis() - waitTime.toMillis(), 0))
                .withHeader(ARRIVAL_TIMESTAMP, MonotonicTimestamps.createTimestamp(waitTime));
    }

    private static Header createHeader(HttpField field) {
        return new Header(field.getName(), Strings.nullToEmpty(field.getValue()));
    }

    private static void checkLength(String headerName, @Nullable String value) {
        int sizeBytes = value == null ? 0 : value.getBytes(UTF_8).length;
        if (sizeBytes > MAX_NAME_BYTES) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    "Header %s has %d bytes in UTF-8, above the limit of %d"
                            .formatted(headerName, sizeBytes, MAX_NAME_BYTES));
        }
    }

    /** Returns the statement that {@code CALL system.runtime.submit_query(submittedSql)} stands for in this session. */
    public ClientStatement createSubmission(String submittedSql) {
        ClientStatement detached = create(
                submittedSql,
                baseUri,
                createFields().add(ProtocolHeaders.SESSION, SessionProperties.DETACHED.name() + "=true"));
        return detached.withHeader(ProtocolHeaders.SUBMIT_ONLY, "true");
    }

    /** Replaces {@code oldId} in the text and in the prepared statements. URL encoding does not change a query ID. */
    public ClientStatement replaceQueryId(QueryId oldId, QueryId newId) {
        HttpFields.Mutable fields = HttpFields.build();
        for (Header header : headers) {
            fields.add(
                    header.name(),
                    header.name().equalsIgnoreCase(ProtocolHeaders.PREPARED_STATEMENT)
                            ? header.value().replace(oldId.value(), newId.value())
                            : header.value());
        }
        return new ClientStatement(
                sql.replace(oldId.value(), newId.value()),
                baseUri,
                fields.stream().map(ClientStatement::createHeader).toList(),
                SessionHeaders.parseSession(fields, session.startEpochMillis(), 0));
    }

    public Optional<SegmentOptions> findSegmentOptions() {
        return SegmentOptions.findInHeaders(createFields(), session);
    }

    /** Adds a header for the cluster. {@link #session} does not change. */
    public ClientStatement withHeader(String name, String value) {
        List<Header> allHeaders = Stream.concat(headers.stream(), Stream.of(new Header(name, value)))
                .toList();
        return new ClientStatement(sql, baseUri, allHeaders, session);
    }

    public boolean hasHeader(String name) {
        return headers.stream().anyMatch(header -> header.name().equals(name));
    }

    /** Removes headers that {@link #withHeader} has added. */
    public ClientStatement withoutHeaders(Set<String> names) {
        return new ClientStatement(
                sql,
                baseUri,
                headers.stream()
                        .filter(header -> !names.contains(header.name()))
                        .toList(),
                session);
    }

    @Nullable
    public String getRequestedGroup() {
        return headers.stream()
                .filter(header -> header.name().equalsIgnoreCase(ProtocolHeaders.ROUTING_GROUP)
                        && !header.value().isBlank())
                .map(Header::value)
                .findFirst()
                .orElse(null);
    }

    /** @param unlessDraining whether a draining cluster must refuse the statement */
    OutgoingRequest toRequest(boolean unlessDraining) {
        HttpFields.Mutable fields = createFields()
                .add(ProtocolHeaders.BASE_URI, baseUri)
                .add(ProtocolHeaders.GATEWAY_WAIT_MILLIS, getWaitTime().toMillis());
        if (unlessDraining) {
            fields.add(ProtocolHeaders.UNLESS_DRAINING, "true");
        }
        return new OutgoingRequest("POST", StatementResponse.STATEMENT_PATH, fields, sql);
    }

    private HttpFields.Mutable createFields() {
        HttpFields.Mutable fields = HttpFields.build();
        headers.forEach(header -> fields.add(header.name(), header.value()));
        return fields;
    }
}
