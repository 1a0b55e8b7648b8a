package dev.bobbin.core.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** Security keys that every role has. */
public final class SecurityConfig {
    private static final int MIN_SECRET_LENGTH = 16;

    public static final ConfigKey<String> SHARED_SECRET = new ConfigKey<>(
            "security.shared-secret",
            null,
            "Secret with which the nodes of a deployment authenticate each other; at least 16 characters.",
            value -> {
                checkArgument(
                        value.length() >= MIN_SECRET_LENGTH, "expected at least %s characters", MIN_SECRET_LENGTH);
                return value;
            });
    public static final ConfigKey<List<String>> ADMIN_USERS = new ConfigKey<>(
            "security.admin-users",
            null,
            "Comma-separated users who may administer the deployment and access other users' queries. "
                    + "If neither this key nor security.shared-secret is set, every user is an administrator.",
            Splitter.on(',').trimResults().omitEmptyStrings()::splitToList);

    public static final ConfigKey<Path> KEY_STORE = ConfigKey.ofPath(
            "security.tls.key-store",
            null,
            "PKCS #12 file with the key and certificate that all nodes share. It turns on TLS between them, and they trust no other certificate.");
    public static final ConfigKey<String> KEY_STORE_PASSWORD =
            ConfigKey.ofString("security.tls.key-store-password", "", "Password of security.tls.key-store.");

    public static final ConfigKey<Path> ACCESS_RULES_FILE = ConfigKey.ofPath(
            "security.access-rules-file",
            null,
            "JSON file with the rules for access to catalogs, schemas and tables. Without it, every user may use all of them.");

    public static final ConfigKey<ZoneId> RULE_TIME_ZONE = new ConfigKey<>(
            "security.rule-time-zone",
            "UTC",
            "Time zone in which a row filter, a mask or a condition in a view of a denied table is evaluated, instead of the session's.",
            value -> {
                try {
                    return ZoneId.of(value);
                } catch (DateTimeException e) {
                    throw new IllegalArgumentException("expected a time zone, such as Europe/Berlin", e);
                }
            });

    public static final List<ConfigKey<?>> KEYS =
            List.of(ACCESS_RULES_FILE, RULE_TIME_ZONE, SHARED_SECRET, ADMIN_USERS, KEY_STORE, KEY_STORE_PASSWORD);

    private SecurityConfig() {}

    /** Returns empty if {@code fileKey} is not set. */
    public static Optional<KeyStore> loadKeyStore(
            Configuration configuration, ConfigKey<Path> fileKey, ConfigKey<String> passwordKey) {
        return configuration.find(fileKey).map(file -> {
            try {
                return KeyStore.getInstance(
                        file.toFile(), configuration.get(passwordKey).toCharArray());
            } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
                throw new ConfigurationException(
                        "Cannot load %s=%s: %s".formatted(fileKey.name(), file, e.getMessage()));
            }
        });
    }
}
