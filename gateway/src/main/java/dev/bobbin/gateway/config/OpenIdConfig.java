package dev.bobbin.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.bobbin.core.config.ConfigKey;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Configuration keys of OpenID Connect. The names after the prefix are Trino's. */
public final class OpenIdConfig {
    public static final ConfigKey<String> ISSUER = new ConfigKey<>(
            "gateway.oauth2.issuer", null, "Issuer URL of the OpenID provider. It turns on OpenID Connect.", value -> {
                checkArgument(
                        value.matches("https://.+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?(/.*)?"),
                        "expected an https URL, or an http URL on loopback");
                return URI.create(value).toString();
            });
    public static final ConfigKey<String> CLIENT_ID =
            ConfigKey.ofString("gateway.oauth2.client-id", null, "The gateways' client at the provider.");
    public static final ConfigKey<String> CLIENT_SECRET =
            ConfigKey.ofString("gateway.oauth2.client-secret", null, "Secret of that client.");
    public static final ConfigKey<List<String>> SCOPES =
            createListKey("gateway.oauth2.scopes", "openid", "Comma-separated scopes that a login requests.");
    public static final ConfigKey<String> PRINCIPAL_FIELD =
            ConfigKey.ofString("gateway.oauth2.principal-field", "sub", "Claim with the user's name.");
    public static final ConfigKey<Boolean> OMITS_EMPTY_GROUPS = ConfigKey.ofBoolean(
            "gateway.oauth2.omits-empty-groups",
            "false",
            "Whether every token of a user with a group has the groups claim, so that its absence means no groups instead of unknown ones.");
    public static final ConfigKey<Duration> EXPIRED_TOKEN_GRACE_PERIOD = ConfigKey.ofDuration(
            "gateway.oauth2.expired-token-grace-period",
            "15m",
            "How long after its expiry a token can still read the result of a submitted statement.");
    public static final ConfigKey<List<String>> ADDITIONAL_AUDIENCES = createListKey(
            "gateway.oauth2.additional-audiences",
            "",
            "Comma-separated audiences, besides the client ID, that a client's own access token may have.");
    public static final ConfigKey<Boolean> USE_USER_INFO = ConfigKey.ofBoolean(
            "gateway.oauth2.oidc.use-userinfo-endpoint",
            "true",
            "Whether a login asks the provider for the claims that its tokens lack.");
    public static final ConfigKey<Path> TRUST_STORE = ConfigKey.ofPath(
            "gateway.oauth2.trust-store",
            null,
            "PEM file with the certificates that verify the provider. By default the JVM's.");

    public static final List<ConfigKey<?>> KEYS = List.of(
            ISSUER,
            CLIENT_ID,
            CLIENT_SECRET,
            SCOPES,
            PRINCIPAL_FIELD,
            OMITS_EMPTY_GROUPS,
            EXPIRED_TOKEN_GRACE_PERIOD,
            ADDITIONAL_AUDIENCES,
            USE_USER_INFO,
            TRUST_STORE);

    private OpenIdConfig() {}

    private static ConfigKey<List<String>> createListKey(String name, String defaultValue, String description) {
        return new ConfigKey<>(
                name, defaultValue, description, Splitter.on(',').trimResults().omitEmptyStrings()::splitToList);
    }
}
