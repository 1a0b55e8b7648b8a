package dev.bobbin.spi.registry;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import java.util.Optional;

/** The configuration of one catalog. Its methods take keys in which {@code <name>} stands for the catalog's name. */
public record CatalogConfig(String name, Configuration configuration) {
    public static final ConfigKey<String> TYPE = ConfigKey.ofString("catalog.<name>.type", null, "Kind of the catalog");

    public static <T> ConfigKey<T> forCatalog(ConfigKey<T> key, String catalog) {
        return new ConfigKey<>(
                key.name().replace("<name>", catalog), key.defaultValue(), key.description(), key.parser());
    }

    public String getKeyName(ConfigKey<?> key) {
        return forCatalog(key, name).name();
    }

    public <T> T getValue(ConfigKey<T> key) {
        return configuration.get(forCatalog(key, name));
    }

    public <T> Optional<T> findValue(ConfigKey<T> key) {
        return configuration.find(forCatalog(key, name));
    }

    /** The message omits the value, which may be a secret. */
    public ConfigurationException createError(ConfigKey<?> key, String expected) {
        return new ConfigurationException("Invalid value for %s: expected %s".formatted(getKeyName(key), expected));
    }
}
