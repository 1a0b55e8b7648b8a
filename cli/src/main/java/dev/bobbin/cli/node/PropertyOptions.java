package dev.bobbin.cli.node;

import dev.bobbin.core.config.Configuration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that give configuration properties. */
public final class PropertyOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A properties file. Repeatable: a later file overrides an earlier one.")
    List<Path> files = new ArrayList<>();

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A property, which overrides the files. Repeatable.")
    Map<String, String> overrides = new LinkedHashMap<>();

    public static PropertyOptions ofFiles(List<Path> files) {
        PropertyOptions options = new PropertyOptions();
        options.files.addAll(files);
        return options;
    }

    /** Returns the merged and validated properties. */
    public Configuration load() {
        Map<String, String> properties = new HashMap<>();
        files.forEach(file -> properties.putAll(ConfigurationFiles.read(file).properties()));
        properties.putAll(overrides);
        Configuration configuration = Configuration.of(properties);
        ConfigurationSchema.validate(configuration);
        return configuration;
    }

    /** Returns the last file that sets {@code key}. */
    public Optional<Path> findFile(String key) {
        return files.reversed().stream()
                .filter(file -> ConfigurationFiles.read(file).properties().containsKey(key))
                .findFirst();
    }
}
