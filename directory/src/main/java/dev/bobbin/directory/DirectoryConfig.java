package dev.bobbin.directory;

import static com.google.common.base.Preconditions.checkArgument;

import dev.bobbin.core.config.ConfigKey;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configuration keys of the user directory, which gateways and coordinators read. */
public final class DirectoryConfig {
    static final String USER_PLACEHOLDER = "${USER}";
    static final String SEARCH_PLACEHOLDER = "{0}";

    public static final ConfigKey<Path> GROUP_FILE = ConfigKey.ofPath(
            "security.group-file", null, "File of group:user,user lines. It is reloaded when it changes.");
    public static final ConfigKey<String> OAUTH2_GROUPS_FIELD = ConfigKey.ofString(
            "gateway.oauth2.groups-field", null, "Claim with the user's groups. Set it on the coordinators too.");
    public static final ConfigKey<String> JWT_GROUPS_FIELD = ConfigKey.ofString(
            "gateway.jwt.groups-field",
            null,
            "Claim of a token with the user's groups. Set it on the coordinators too.");
    static final ConfigKey<Boolean> HAS_ALL_GROUPS = ConfigKey.ofBoolean(
            "security.directory-has-all-groups",
            "false",
            "Whether LDAP and the group file list every membership that restricts a user, so that they suffice without a groups claim.");
    public static final ConfigKey<String> LDAP_URL =
            ConfigKey.ofString("security.ldap.url", null, "Address of the LDAP server, as ldaps://HOST:PORT.");
    static final ConfigKey<Boolean> ALLOW_INSECURE = ConfigKey.ofBoolean(
            "security.ldap.allow-insecure",
            "false",
            "Allow an ldap:// address, to which passwords travel unencrypted.");
    static final ConfigKey<Path> TRUST_STORE = ConfigKey.ofPath(
            "security.ldap.ssl.truststore.path",
            null,
            "PEM file with the certificates that verify the LDAP server. By default the JVM's.");
    static final ConfigKey<String> USER_BIND_PATTERN = createPatternKey(
            "security.ldap.user-bind-pattern",
            null,
            USER_PLACEHOLDER,
            "Colon-separated names with ${USER}, as which a user's password is tried. It turns on LDAP passwords.");
    static final ConfigKey<String> GROUP_AUTH_PATTERN = createPatternKey(
            "security.ldap.group-auth-pattern",
            null,
            USER_PLACEHOLDER,
            "Filter with ${USER} that must find one entry for a user to log in. It turns on LDAP passwords.");
    static final ConfigKey<String> BIND_DN = ConfigKey.ofString(
            "security.ldap.bind-dn",
            "",
            "Service account that searches for users and groups. By default searches are anonymous.");
    static final ConfigKey<String> BIND_PASSWORD =
            ConfigKey.ofString("security.ldap.bind-password", "", "Password of security.ldap.bind-dn.");
    static final ConfigKey<String> USER_BASE_DN =
            ConfigKey.ofString("security.ldap.user-base-dn", null, "Entry below which users are searched.");
    static final ConfigKey<String> USER_SEARCH_FILTER = createPatternKey(
            "security.ldap.user-search-filter",
            "(uid={0})",
            SEARCH_PLACEHOLDER,
            "Filter that finds the entry of the user {0}, for a look-up of groups.");
    static final ConfigKey<String> GROUP_BASE_DN = ConfigKey.ofString(
            "security.ldap.group-base-dn", null, "Entry below which groups are searched. It turns on LDAP groups.");
    static final ConfigKey<String> MEMBER_ATTRIBUTE = ConfigKey.ofString(
            "security.ldap.group-search-member-attribute",
            "member",
            "Attribute of a group with the distinguished names of its members.");
    static final ConfigKey<String> GROUP_NAME_ATTRIBUTE =
            ConfigKey.ofString("security.ldap.group-name-attribute", "cn", "Attribute with the name of a group.");
    static final ConfigKey<Duration> CACHE_TTL = ConfigKey.ofDuration(
            "security.ldap.cache-ttl", "5m", "How long a node caches an accepted password, and a user's groups.");

    public static final List<ConfigKey<?>> KEYS = List.of(
            GROUP_FILE,
            OAUTH2_GROUPS_FIELD,
            JWT_GROUPS_FIELD,
            HAS_ALL_GROUPS,
            LDAP_URL,
            ALLOW_INSECURE,
            TRUST_STORE,
            USER_BIND_PATTERN,
            GROUP_AUTH_PATTERN,
            BIND_DN,
            BIND_PASSWORD,
            USER_BASE_DN,
            USER_SEARCH_FILTER,
            GROUP_BASE_DN,
            MEMBER_ATTRIBUTE,
            GROUP_NAME_ATTRIBUTE,
            CACHE_TTL);

    private DirectoryConfig() {}

    /** A value without {@code placeholder} would map every user to the same entry. */
    private static ConfigKey<String> createPatternKey(
            String name, @Nullable String defaultValue, String placeholder, String description) {
        return new ConfigKey<>(name, defaultValue, description, value -> {
            checkArgument(value.contains(placeholder), "expected the placeholder %s", placeholder);
            return value;
        });
    }
}
