package dev.bobbin.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.config.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationSchemaTest {
    @ParameterizedTest
    @CsvSource({
        "worker.thread, worker.threads",
        "spool.capacty, spool.capacity",
        "task-failure-rate, fault-injection.task-failure-rate",
        "catalog.lake.locaton, catalog.lake.location"
    })
    void anUnknownKeySuggestsTheNearest(String key, String expected) {
        assertThatThrownBy(() -> ConfigurationSchema.validate(Configuration.of(Map.of(key, "1"))))
                .hasMessage("Unknown configuration key %s; did you mean %s?", key, expected);
    }

    @Test
    void anInvalidValueNamesItsKey() {
        assertThatThrownBy(() -> ConfigurationSchema.validate(Configuration.of(Map.of("spool.capacity", "much"))))
                .hasMessageStartingWith("Invalid value 'much' for spool.capacity");
    }

    @Test
    void keysAreUniqueAndTheirDefaultsParse() {
        List<ConfigKey<?>> keys = ConfigurationSchema.SECTIONS.values().stream()
                .flatMap(List::stream)
                .toList();
        assertThat(keys).extracting(ConfigKey::name).doesNotHaveDuplicates();
        assertThat(keys)
                .allSatisfy(
                        key -> assertThat(Configuration.of(Map.of()).find(key).isPresent())
                                .isEqualTo(key.defaultValue() != null));
    }

    @Test
    void theReferenceMatchesTheCode() {
        assertThat(Path.of("../docs/configuration.md"))
                .content()
                .as("run: bin/bobbin config-reference > docs/configuration.md")
                .isEqualTo(ConfigurationReferenceCommand.renderReference());
    }

    @Test
    void aFileKeepsSpecialCharacters(@TempDir Path directory) throws IOException {
        Configuration configuration = Configuration.of(Map.of("node.data-directory", "/a b\\c=ü#:", "jvm.options", ""));
        ConfigurationFiles.write(directory.resolve("file"), configuration);
        assertThat(ConfigurationFiles.read(directory.resolve("file"))).isEqualTo(configuration);
    }

    @Test
    void collectionThatPlanningRequestsDoesNotPauseTheCoordinator() {
        assertThat(JvmOptions.create(Role.COORDINATOR, Configuration.of(Map.of())))
                .contains("-XX:+UseG1GC", "-XX:+ExplicitGCInvokesConcurrent");
    }

    @Test
    void jvmOptionsDivideTheWorkersMemoryAndCanBeOverriddenByRole() {
        Configuration configuration =
                Configuration.of(Map.of("worker.memory", "4GB", "jvm.options.worker", "-XX:+UseG1GC -Xss2m"));
        assertThat(JvmOptions.create(Role.WORKER, configuration))
                .contains("-Xmx2952m", "-XX:MaxDirectMemorySize=1144m")
                .endsWith("-XX:+UseG1GC", "-Xss2m")
                .doesNotContain("-XX:+UseParallelGC");
        assertThat(JvmOptions.create(Role.SPOOL, configuration)).doesNotContain("-Xss2m");
    }
}
