package dev.bobbin.connectors.iceberg.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataCachesTest {
    @ParameterizedTest
    @CsvSource({"20000, 1", "1, 1000000"})
    void aVersionWeighsMoreThanItsJson(int nestedFieldCount, int propertyLength) {
        Schema schema = new Schema(Types.NestedField.optional(
                1,
                "detail",
                Types.StructType.of(IntStream.range(2, 2 + nestedFieldCount)
                        .mapToObj(id -> Types.NestedField.optional(id, "field_" + id, Types.LongType.get()))
                        .toList())));
        TableMetadata table = TableMetadata.newTableMetadata(
                schema, PartitionSpec.unpartitioned(), "/t", Map.of("text", "x".repeat(propertyLength)));
        Cache<String, TableMetadata> cache = MetadataCaches.create(value -> value);

        cache.put("t", table);

        assertThat(cache.policy().eviction().orElseThrow().weightOf("t").orElseThrow())
                .isGreaterThan(TableMetadataParser.toJson(table).length());
    }
}
