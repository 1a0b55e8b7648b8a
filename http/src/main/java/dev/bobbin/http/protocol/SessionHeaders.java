package dev.bobbin.http.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.core.session.SessionUpdate;
import dev.bobbin.http.HttpReply;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.jspecify.annotations.Nullable;

/** Reads a client's session from request headers, and writes session updates to response headers. */
public final class SessionHeaders {
    private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();
    private static final Pattern USER_NAME = Pattern.compile("[!-~]([ -~]{0,254}[!-~])?");
    private static final String NO_TRANSACTION = "NONE";
    private static final List<String> JAVA_CLIENT_SOURCES = List.of("trino-jdbc", "trino-cli");
    private static final String JAVA_CLIENT_CAPABILITY = "PATH";
    private static final CharMatcher HEADER_CHARACTERS =
            CharMatcher.inRange(' ', '~').or(CharMatcher.inRange('¡', 'ÿ'));

    /** OkHttp, in the Java clients, reads 256 KiB of response headers, and retries a larger response for two minutes. */
    private static final int MAX_PREPARED_BYTES = 255 << 10;

    private static final double PREPARED_HEADER_FRACTION = 0.95;
    private static final int PREPARED_HEADER_OVERHEAD_BYTES = (ProtocolHeaders.PREPARED_STATEMENT + ": =\r\n").length();

    private SessionHeaders() {}

    /** @throws BobbinException if a header is missing or malformed */
    public static Session parseSession(HttpFields headers, long startEpochMillis, long randomSeed) {
        String user = getValue(headers, ProtocolHeaders.USER);
        if (user == null) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_USER_ERROR, "Header " + ProtocolHeaders.USER + " is required");
        }
        String transactionId = getValue(headers, ProtocolHeaders.TRANSACTION_ID);
        Map<String, String> properties = parseMap(headers, ProtocolHeaders.SESSION);
        SessionProperties.validateProperties(properties);
        return new Session(
                user,
                parseGroups(headers),
                getValue(headers, ProtocolHeaders.SOURCE),
                getValue(headers, ProtocolHeaders.CATALOG),
                getValue(headers, ProtocolHeaders.SCHEMA),
                parseTimeZone(properties.getOrDefault(
                        SessionProperties.TIME_ZONE_ID.name(),
                        requireNonNullElse(getValue(headers, ProtocolHeaders.TIME_ZONE), "UTC"))),
                requireNonNullElse(getValue(headers, ProtocolHeaders.LANGUAGE), "en-US"),
                properties,
                parseMap(headers, ProtocolHeaders.PREPARED_STATEMENT),
                NO_TRANSACTION.equalsIgnoreCase(transactionId) ? null : transactionId,
                parseList(headers, ProtocolHeaders.CLIENT_TAGS),
                parseList(headers, ProtocolHeaders.CLIENT_CAPABILITIES),
                startEpochMillis,
                randomSeed);
    }

    /**
     * A transaction takes the ID of the query that started it, so that the ID names its cluster.
     *
     * @throws BobbinException if the client could not receive {@code update}, or send it back together with {@code session}
     */
    public static HttpReply addUpdate(
            HttpReply reply, SessionUpdate update, QueryId queryId, Session session, int maxHeaderBytes) {
        return switch (update) {
            case SessionUpdate.Use use ->
                reply.withHeader(ProtocolHeaders.SET_CATALOG, checkName(use.catalog(), session))
                        .withHeader(ProtocolHeaders.SET_SCHEMA, checkName(use.schema(), session));
            case SessionUpdate.SetProperty(String name, String value) ->
                value == null
                        ? reply.withHeader(ProtocolHeaders.CLEAR_SESSION, name)
                        : reply.withHeader(
                                ProtocolHeaders.SET_SESSION, name + "=" + encode(checkValue(name, value, session)));
            case SessionUpdate.Prepare prepare ->
                reply.withHeader(ProtocolHeaders.ADDED_PREPARE, encodePrepared(prepare, session, maxHeaderBytes));
            case SessionUpdate.Deallocate deallocate ->
                reply.withHeader(ProtocolHeaders.DEALLOCATED_PREPARE, encode(deallocate.name()));
            case SessionUpdate.StartTransaction _ ->
                reply.withHeader(ProtocolHeaders.STARTED_TRANSACTION_ID, queryId.value());
            case SessionUpdate.EndTransaction _ -> reply.withHeader(ProtocolHeaders.CLEAR_TRANSACTION_ID, "true");
        };
    }

    /** The protocol does not encode these names. Jetty writes other characters as spaces, which could select another schema. */
    private static String checkName(String name, Session session) {
        if (!HEADER_CHARACTERS.matchesAllOf(name) || !name.equals(name.strip())) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "USE cannot select '%s', because an HTTP header holds only Latin-1 text without outer spaces. Qualify the table names instead"
                            .formatted(name));
        }
        if (isJavaClient(session) && !CharMatcher.ascii().matchesAllOf(name)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "USE cannot select '%s', because the client %s can send only ASCII names. Qualify the table names instead"
                            .formatted(name, session.source()));
        }
        return name;
    }

    /** An application can rename the source, but not remove the capability. */
    private static boolean isJavaClient(Session session) {
        return JAVA_CLIENT_SOURCES.contains(requireNonNullElse(session.source(), ""))
                || session.clientCapabilities().contains(JAVA_CLIENT_CAPABILITY);
    }

    /** Trino's Java clients accept such a value, and then fail every later statement of the session. */
    private static String checkValue(String name, String value, Session session) {
        if (isJavaClient(session) && !CharMatcher.ascii().matchesAllOf(value)) {
            throw new BobbinException(
                    StandardErrorCode.INVALID_SESSION_PROPERTY,
                    "The client %s can send only ASCII text as the value of %s".formatted(session.source(), name));
        }
        return value;
    }

    private static String encodePrepared(SessionUpdate.Prepare prepare, Session session, int maxHeaderBytes) {
        // A session above the request limit could not even run DEALLOCATE.
        long usedBytes = session.preparedStatements().entrySet().stream()
                .filter(entry -> !entry.getKey().equals(prepare.name()))
                .mapToLong(entry -> PREPARED_HEADER_OVERHEAD_BYTES
                        + encode(entry.getKey() + entry.getValue()).length())
                .sum();
        long maxBytes =
                Math.clamp((long) (maxHeaderBytes * PREPARED_HEADER_FRACTION) - usedBytes, 0, MAX_PREPARED_BYTES);
        String value = encode(prepare.name()) + "=" + encode(prepare.sql());
        if (value.length() > maxBytes) {
            throw new BobbinException(
                    StandardErrorCode.QUERY_TEXT_TOO_LARGE,
                    "The prepared statement needs %d bytes of HTTP headers, but only %d are available. Deallocate other statements, or use EXECUTE IMMEDIATE (in JDBC, explicitPrepare=false)"
                            .formatted(value.length(), maxBytes));
        }
        return value;
    }

    /**
     * Returns {@code headers} with the user, catalog and schema decoded, if a client has sent a Latin-1 name as UTF-8. The server reads
     * every header as Latin-1, in which such a sequence is no plausible name.
     */
    public static HttpFields.Mutable decodeNames(HttpFields headers) {
        HttpFields.Mutable decoded = HttpFields.build(headers);
        for (String name : List.of(ProtocolHeaders.USER, ProtocolHeaders.CATALOG, ProtocolHeaders.SCHEMA)) {
            String value = headers.get(name);
            if (value != null && !CharMatcher.ascii().matchesAllOf(value)) {
                String text = new String(value.getBytes(ISO_8859_1), UTF_8);
                if (HEADER_CHARACTERS.matchesAllOf(text)) {
                    decoded.put(name, text);
                }
            }
        }
        return decoded;
    }

    /** Returns whether a header carries {@code user} unchanged. */
    public static boolean isValidUser(String user) {
        return USER_NAME.matcher(user).matches();
    }

    /** Returns the value of {@link ProtocolHeaders#GROUPS}. */
    public static String formatGroups(List<String> groups) {
        return groups.stream().map(SessionHeaders::encode).collect(Collectors.joining(","));
    }

    private static @Nullable List<String> parseGroups(HttpFields headers) {
        return headers.contains(ProtocolHeaders.GROUPS)
                ? parseList(headers, ProtocolHeaders.GROUPS).stream()
                        .map(group -> URLDecoder.decode(group, UTF_8))
                        .toList()
                : null;
    }

    private static String encode(String value) {
        return URLEncoder.encode(value, UTF_8);
    }

    private static @Nullable String getValue(HttpFields headers, String name) {
        String value = headers.get(name);
        return value == null || value.isBlank() ? null : value.strip();
    }

    private static String parseTimeZone(String zone) {
        try {
            return ZoneId.of(zone).getId();
        } catch (DateTimeException e) {
            throw new BobbinException(StandardErrorCode.NOT_SUPPORTED, "Time zone not supported: " + zone, e);
        }
    }

    /** Java clients repeat a header, and Python joins its values with commas. */
    private static List<String> parseList(HttpFields headers, String name) {
        return headers.getValuesList(name).stream()
                .flatMap(LIST_SPLITTER::splitToStream)
                .toList();
    }

    private static Map<String, String> parseMap(HttpFields headers, String name) {
        Map<String, String> entries = new TreeMap<>();
        for (String entry : parseList(headers, name)) {
            int separatorIndex = entry.indexOf('=');
            try {
                checkArgument(separatorIndex > 0, "expected name=value");
                entries.put(
                        URLDecoder.decode(entry.substring(0, separatorIndex).strip(), UTF_8),
                        URLDecoder.decode(entry.substring(separatorIndex + 1).strip(), UTF_8));
            } catch (IllegalArgumentException e) {
                throw new BobbinException(
                        StandardErrorCode.GENERIC_USER_ERROR,
                        "Invalid entry '%s' in header %s: %s"
                                .formatted(Texts.truncate(entry, 100, "..."), name, e.getMessage()),
                        e);
            }
        }
        return entries;
    }
}
