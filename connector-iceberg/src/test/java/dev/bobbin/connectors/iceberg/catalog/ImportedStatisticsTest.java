package dev.bobbin.connectors.iceberg.catalog;

import static dev.bobbin.testkit.TestPredicates.compare;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import has copied wrong statistics to the manifest. The file has the names {@code aaaa} and {@code zzzz}. */
class ImportedStatisticsTest extends SharedTableFixture {
    @Test
    void ignoresANullCountThatTheFooterDoesNotConfirm() throws IOException {
        importFile(2, "{}", "DuckDB", "Other ", new Metrics(2L, null, Map.of(2, 2L), Map.of(2, 2L), null));

        assertThat(countSplits(getTable(), compareName(Operators.EQUAL, "zzzz")))
                .isEqualTo(1);
        assertThat(deletesWholeFiles(
                        TestPredicates.call(Operators.IS_NULL, new Expression.ColumnReference(1, VarcharType.VARCHAR))))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"{}", "'{id: 1, name: 2}'"})
    void ignoresBoundsThatTheFooterDoesNotConfirm(String fieldIds) throws IOException {
        importFile(2, fieldIds, "DuckDB version", "DuckDB        ", createMetrics("bbbb"));

        assertThat(countSplits(getTable(), compareName(Operators.EQUAL, "zzzz")))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, {}", "2, {}", "2, '{id: 1, name: 2}'"})
    void keepsAFileWhoseFooterConfirmsWrongBounds(int formatVersion, String fieldIds) throws IOException {
        importFile(formatVersion, fieldIds, "zzzz", "bbbb", createMetrics("bbbb"));

        assertThat(deletesWholeFiles(compareName(Operators.LESS_THAN, "c"))).isFalse();
    }

    @Test
    void deletesAFileOfFormatVersion1WhoseRowsAllMatch() throws IOException {
        importFile(1, "{}", "zzzz", "zzzz", createMetrics("zzzz"));

        assertThat(getLakehouse().execute(getLakehouse().prepareDelete("t", compareName(Operators.LESS_THAN, "zzzzz"))))
                .isEqualTo(2);
        assertThat(readIds(getTable())).isEmpty();
    }

    private boolean deletesWholeFiles(Expression filter) {
        return getLakehouse()
                .catalog()
                .beginDeleteFiles(Lakehouse.createKey(), getTable(), filter, null)
                .isPresent();
    }

    private static Expression compareName(String operator, String name) {
        return compare(operator, 1, VarcharType.VARCHAR, Value.of(name));
    }

    private static Metrics createMetrics(String upperBound) {
        Map<Integer, ByteBuffer> lowerBounds = Map.of(2, ISO_8859_1.encode("aaaa"));
        return new Metrics(
                2L, null, Map.of(2, 2L), Map.of(2, 0L), null, lowerBounds, Map.of(2, ISO_8859_1.encode(upperBound)));
    }

    /** Replaces {@code footerText} in the file's footer with {@code replacement}, which has the same length. */
    private void importFile(int formatVersion, String fieldIds, String footerText, String replacement, Metrics metrics)
            throws IOException {
        writer.dropTable(TableIdentifier.of("s", "t"), false);
        table = writer.createTable(
                TableIdentifier.of("s", "t"),
                SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of(
                        TableProperties.FORMAT_VERSION, String.valueOf(formatVersion),
                        TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(SCHEMA))));
        Path file = writeFile("SELECT 1 AS id, unnest(['aaaa', 'zzzz']) AS name", fieldIds);
        String content = Files.readString(file, ISO_8859_1);
        int footerStart = content.indexOf("duckdb_schema");
        assertThat(content.substring(footerStart)).contains(footerText);
        Files.writeString(
                file,
                content.substring(0, footerStart)
                        + content.substring(footerStart).replace(footerText, replacement),
                ISO_8859_1);
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withMetrics(metrics)
                        .build())
                .commit();
    }
}
