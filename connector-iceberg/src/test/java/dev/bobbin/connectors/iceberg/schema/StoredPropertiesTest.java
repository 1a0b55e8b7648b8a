package dev.bobbin.connectors.iceberg.schema;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.vector.Value;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredPropertiesTest {
    @ParameterizedTest
    @CsvSource({
        "commit.retry.num-retries, 0, many",
        "commit.retry.num-retries, 4, -1",
        "commit.retry.total-timeout-ms, 1800000, 3000000000",
        "commit.manifest.min-count-to-merge, 100, 1.5",
        "write.metadata.previous-versions-max, 10, ten",
        "history.expire.max-snapshot-age-ms, 3000000000, 7d"
    })
    void rejectsAnInvalidNumber(String key, String validValue, String invalidValue) {
        validateProperty(key, validValue);
        assertThatThrownBy(() -> validateProperty(key, invalidValue))
                .isInstanceOf(BobbinException.class)
                .hasMessageContaining("'%s' must be an integer", key);
    }

    @Test
    void rejectsDeleteAfterCommit() {
        assertThatThrownBy(() -> validateProperty("write.metadata.delete-after-commit.enabled", "true"))
                .isInstanceOf(BobbinException.class);
    }

    private static void validateProperty(String key, String value) {
        StoredProperties.listDeclarations(Set.of("*"))
                .getLast()
                .validator()
                .accept(new Value.MapValue(List.of(Value.of(key)), List.of(Value.of(value))));
    }
}
