package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.filesystem.StorageConfig;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.registry.Connector;
import dev.bobbin.spi.registry.ConnectorContext;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.postgresql.Driver;

/** Creates the catalogs of type {@code postgresql}. Where Trino has a key, it has Trino's name after the prefix. */
public final class PostgresConnector implements Connector {
    private static final ConfigKey<String> URL = ConfigKey.ofString(
            "catalog.<name>.connection-url",
            null,
            "Database of a postgresql catalog, as jdbc:postgresql://host:port/database.");
    private static final ConfigKey<String> USER =
            ConfigKey.ofString("catalog.<name>.connection-user", null, "Role as which a postgresql catalog connects.");
    private static final ConfigKey<String> PASSWORD =
            ConfigKey.ofString("catalog.<name>.connection-password", null, "Password of that role.");
    private static final ConfigKey<Integer> MAX_CONNECTIONS = ConfigKey.ofInteger(
            "catalog.<name>.postgresql.max-connections",
            "4",
            1,
            "Most connections of one node to the database. Further queries wait.");
    private static final ConfigKey<Duration> READ_TIMEOUT = ConfigKey.ofDuration(
            "catalog.<name>.postgresql.read-timeout",
            "10m",
            "How long a scan waits for the database's next rows, or for a free connection.");
    private static final ConfigKey<String> UNSUPPORTED_TYPES = ConfigKey.ofString(
            "catalog.<name>.unsupported-type-handling",
            "CONVERT_TO_VARCHAR",
            "Whether a PostgreSQL column of an unsupported type is read as text or omitted: CONVERT_TO_VARCHAR or IGNORE.");
    private static final ConfigKey<Integer> DECIMAL_SCALE = ConfigKey.ofInteger(
            "catalog.<name>.decimal-default-scale",
            null,
            0,
            "Scale of the decimal(38) as which a PostgreSQL numeric without a precision, or with one over 38, is read. Without this key, it is read as number.");

    /** The driver logs a URL that lacks this form, with any password in it. */
    private static final Pattern URL_FORM =
            Pattern.compile("jdbc:postgresql://[^/@?]+/[^/?]*(\\?([^%]++|%\\p{XDigit}{2})*+)?");

    @Override
    public List<String> getCatalogTypes() {
        return List.of("postgresql");
    }

    @Override
    public List<ConfigKey<?>> getConfigKeys() {
        return List.of(
                URL,
                USER,
                PASSWORD,
                MAX_CONNECTIONS,
                READ_TIMEOUT,
                UNSUPPORTED_TYPES,
                DECIMAL_SCALE,
                StorageConfig.OUTAGE_TIMEOUT);
    }

    @Override
    public Map<String, Catalog> createCatalogs(List<CatalogConfig> configs, ConnectorContext context) {
        return configs.stream()
                .collect(Collectors.toMap(
                        CatalogConfig::name,
                        config -> new PostgresCatalog(config.name(), createDatabase(config), createTypes(config))));
    }

    private static PostgresDatabase createDatabase(CatalogConfig config) {
        String url = config.getValue(URL);
        if (!URL_FORM.matcher(url).matches() || !new Driver().acceptsURL(url)) {
            throw config.createError(URL, "jdbc:postgresql://host:port/database");
        }
        Properties credentials = new Properties();
        config.findValue(USER).ifPresent(user -> credentials.setProperty("user", user));
        config.findValue(PASSWORD).ifPresent(password -> credentials.setProperty("password", password));
        return new PostgresDatabase(
                config.name(),
                url,
                credentials,
                config.getValue(MAX_CONNECTIONS),
                config.getValue(StorageConfig.OUTAGE_TIMEOUT),
                config.getValue(READ_TIMEOUT));
    }

    private static PostgresTypes createTypes(CatalogConfig config) {
        String handling = config.getValue(UNSUPPORTED_TYPES).toUpperCase(Locale.ROOT);
        if (!handling.matches("CONVERT_TO_VARCHAR|IGNORE")) {
            throw config.createError(UNSUPPORTED_TYPES, "CONVERT_TO_VARCHAR or IGNORE");
        }
        Optional<Integer> scale = config.findValue(DECIMAL_SCALE);
        if (scale.orElse(0) > DecimalType.MAX_PRECISION) {
            throw config.createError(DECIMAL_SCALE, "at most 38");
        }
        return new PostgresTypes(
                handling.equals("IGNORE"),
                scale.<Type>map(digits -> new DecimalType(DecimalType.MAX_PRECISION, digits))
                        .orElse(SimpleType.NUMBER));
    }
}
