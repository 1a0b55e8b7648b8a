package dev.bobbin.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Configuration keys of a gateway. */
public final class GatewayConfig {
    public static final ConfigKey<List<ClusterDefinition>> CLUSTERS = new ConfigKey<>(
            "gateway.clusters",
            "",
            "Clusters and their coordinators' HTTP addresses, as c1=URL,URL,URL;c2=URL,URL,URL. The admin API can add more.",
            ClusterDefinition::parseList);
    public static final ConfigKey<Boolean> INHERIT_SOCKET = ConfigKey.ofBoolean(
            "gateway.inherit-socket",
            "false",
            "Accept on the listening socket that a supervisor passes as standard input.");
    public static final ConfigKey<String> PUBLIC_URI = ConfigKey.ofString(
            "gateway.public-uri",
            null,
            "Scheme and authority that clients use, if a proxy changes them. By default they come from each request.");
    public static final ConfigKey<Duration> HOLD_TIME = ConfigKey.ofDuration(
            "gateway.hold-time",
            "8s",
            "How long one request waits for a cluster's leader before the gateway tells the client to poll again.");
    public static final ConfigKey<Duration> FAILOVER_TIMEOUT = ConfigKey.ofDuration(
            "gateway.failover-timeout",
            "5m",
            "How long a cluster may be without a leader before its reads without rows move, and other clients get CLUSTER_UNAVAILABLE or COMMIT_OUTCOME_UNKNOWN.");
    public static final ConfigKey<Duration> DRAIN_TIMEOUT = ConfigKey.ofDuration(
            "gateway.drain-timeout", "30s", "How long a stopping gateway lets open requests finish.");
    public static final ConfigKey<Integer> QUEUE_CAPACITY = ConfigKey.ofInteger(
            "gateway.queue.capacity",
            "2000",
            0,
            "Queries that may wait in the gateways for a cluster or for their user's limit.");
    public static final ConfigKey<Long> QUEUE_MAX_SIZE = ConfigKey.ofSize(
            "gateway.queue.max-size",
            "1GB",
            "Total size of the waiting queries' text and headers in the store. One user may take half.");
    public static final ConfigKey<Duration> QUEUE_TIMEOUT =
            ConfigKey.ofDuration("gateway.queue.timeout", "1h", "How long a query may wait in the gateways.");
    public static final ConfigKey<Duration> HISTORY_RETENTION = ConfigKey.ofDuration(
            "gateway.history.retention", "30d", "How long a query stays in the history after it has ended.");
    public static final ConfigKey<Path> EVENTS_FILE = ConfigKey.ofPath(
            "gateway.events.file", null, "File to which each completed query is appended as a line of JSON.");
    public static final ConfigKey<URI> EVENTS_URI = new ConfigKey<>(
            "gateway.events.uri", null, "URL to which each completed query is posted as JSON.", value -> {
                URI uri = URI.create(value);
                checkArgument(value.matches("https?://.+") && uri.getHost() != null, "expected an http or https URL");
                return uri;
            });
    public static final ConfigKey<String> EVENTS_SECRET = ConfigKey.ofString(
            "gateway.events.authorization-secret",
            null,
            "Value of the Authorization header for gateway.events.uri, such as Bearer TOKEN.");
    public static final ConfigKey<String> STORE_URL = ConfigKey.ofString(
            "gateway.store.url",
            null,
            "JDBC URL of the PostgreSQL database that gateways share. By default SQLite in node.data-directory.");
    public static final ConfigKey<Boolean> STORE_SHARED = ConfigKey.ofBoolean(
            "gateway.store.shared",
            "false",
            "Whether the deployment has other gateways, so that gateway.store.url is required.");
    public static final ConfigKey<String> STORE_USER =
            ConfigKey.ofString("gateway.store.user", "bobbin", "User of the store.");
    public static final ConfigKey<String> STORE_PASSWORD =
            ConfigKey.ofString("gateway.store.password", "", "Password of the store.");
    public static final ConfigKey<Path> TLS_KEY_STORE = ConfigKey.ofPath(
            "gateway.tls.key-store",
            null,
            "PKCS #12 file with the gateway's key and certificate. It turns on TLS for clients.");
    public static final ConfigKey<String> TLS_KEY_STORE_PASSWORD =
            ConfigKey.ofString("gateway.tls.key-store-password", "", "Password of gateway.tls.key-store.");
    public static final ConfigKey<Path> PASSWORD_FILE = ConfigKey.ofPath(
            "gateway.password-file",
            null,
            "File of user:bcrypt-hash lines. It turns on password authentication, and is reloaded when it changes.");
    public static final ConfigKey<Path> JWT_KEY_FILE = ConfigKey.ofPath(
            "gateway.jwt.key-file",
            null,
            "JSON Web Key Set that verifies bearer tokens. It turns on JWT authentication, and is reloaded when it changes.");
    public static final ConfigKey<String> JWT_ISSUER =
            ConfigKey.ofString("gateway.jwt.issuer", null, "Required iss claim of a token.");
    public static final ConfigKey<String> JWT_AUDIENCE =
            ConfigKey.ofString("gateway.jwt.audience", "bobbin", "Required aud claim of a token.");
    public static final ConfigKey<String> JWT_PRINCIPAL_FIELD =
            ConfigKey.ofString("gateway.jwt.principal-field", "sub", "Claim of a token with the user's name.");
    public static final ConfigKey<Boolean> JWT_OMITS_EMPTY_GROUPS = ConfigKey.ofBoolean(
            "gateway.jwt.omits-empty-groups",
            "false",
            "Whether every token of a user with a group has the groups claim, so that its absence means no groups instead of unknown ones.");
    public static final ConfigKey<Boolean> ALLOW_INSECURE = ConfigKey.ofBoolean(
            "gateway.allow-insecure",
            "false",
            "Listen beyond loopback without authentication or TLS. Only for an isolated network.");

    public static final List<ConfigKey<?>> KEYS = List.of(
            CLUSTERS,
            INHERIT_SOCKET,
            PUBLIC_URI,
            HOLD_TIME,
            FAILOVER_TIMEOUT,
            DRAIN_TIMEOUT,
            QUEUE_CAPACITY,
            QUEUE_MAX_SIZE,
            QUEUE_TIMEOUT,
            HISTORY_RETENTION,
            EVENTS_FILE,
            EVENTS_URI,
            EVENTS_SECRET,
            STORE_URL,
            STORE_SHARED,
            STORE_USER,
            STORE_PASSWORD,
            TLS_KEY_STORE,
            TLS_KEY_STORE_PASSWORD,
            PASSWORD_FILE,
            JWT_KEY_FILE,
            JWT_ISSUER,
            JWT_AUDIENCE,
            JWT_PRINCIPAL_FIELD,
            JWT_OMITS_EMPTY_GROUPS,
            ALLOW_INSECURE);

    private GatewayConfig() {}
}
