package dev.bobbin.connectors.hive;

import static dev.bobbin.connectors.hive.FakeMetastore.JSON;
import static dev.bobbin.connectors.hive.FakeMetastore.ORC;
import static dev.bobbin.connectors.hive.FakeMetastore.PARQUET;
import static dev.bobbin.connectors.hive.FakeMetastore.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The table's columns have changed since its partition was written. */
class OlderPartitionTest {
    @TempDir
    Path root;

    private FakeMetastore metastore;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            char(5) | string | 'ab   ' | ab
            varchar(2) | string | abc | ab
            boolean | string | true | TRUE
            int | string | 007 | 7
            int | string | x | NULL
            int | double | 1.5 | 1.0
            decimal(4,2) | string | 1.5 | 1.50
            decimal(4,1) | decimal(30,2) | 0.14 | Int128Value[high=0, low=10]
            date | string | 2020-1-2 | 2020-01-02
            date | timestamp | 1970-01-02 10:00:00 | 86400000000
            timestamp | string | 2020-01-01 10:00:00.000000120 | 2020-01-01 10:00:00.00000012
            float | double | 0.1 | 0.10000000149011612
            float | string | 0.10 | 0.1
            string | boolean | x | true
            string | boolean | Off | false
            string | int | 7 | 7
            array<boolean> | array<string> | false | ArrayValue[elements=[FALSE]]
            map<string,int> | map<int,string> | x | MapValue[keys=[], values=[]]
            struct<x:timestamp> | struct<x:timestamp,y:int> | 1970-01-01 00:00:00.0015 | RowValue[fields=[2000, NULL]]
            """)
    void parsesTextAsThePartitionsType(String storedType, String type, String text, String expected)
            throws IOException {
        Files.writeString(createPartition(TEXT, "a " + storedType, "a " + type), text);
        assertThat(metastore.readRows("a")).isEqualTo("[[" + expected + "]]");
    }

    @Test
    void formatsParquetValuesAsHiveDoes() throws IOException {
        DuckDb.writeParquet(
                createPartition(PARQUET, "a timestamp; b boolean; c timestamp", "a string; b varchar(9); c string"),
                "SELECT TIMESTAMP '2020-01-01 10:00:00' AS a, false AS b, TIMESTAMP_NS '1969-01-01 10:00:00.00000012' AS c",
                "");
        assertThat(metastore.readRows("a", "b", "c"))
                .isEqualTo("[[2020-01-01 10:00:00, FALSE, 1969-01-01 10:00:00.00000012]]");
    }

    @Test
    void formatsOrcValuesAsHiveDoes() throws IOException {
        copyResource(
                "timestamp-boolean-binary.orc",
                createPartition(ORC, "a timestamp; b boolean; c binary", "a string; b string; c string"));
        assertThat(metastore.readRows("a", "b", "c")).isEqualTo("[[2020-01-01 10:00:00.00000012, TRUE, 61 62 63]]");
    }

    @Test
    void namesTheColumnsOfAnOrcFileAfterThoseOfItsPartition() throws IOException {
        copyResource(
                "unnamed-columns.orc",
                createPartition(
                        ORC,
                        "id bigint; quantity bigint; price bigint",
                        "quantity bigint; added bigint; price bigint"));
        metastore.settings.put("hive.orc.use-column-names", "true");
        assertThat(metastore.readRows("quantity", "added", "price")).isEqualTo("[[2, NULL, 30]]");
    }

    @Test
    void refusesToNameTheColumnsOfAnOrcFileAfterOneWasDropped() throws IOException {
        String columns = "quantity bigint; price bigint";
        copyResource("unnamed-columns.orc", createPartition(ORC, columns, columns));
        metastore.settings.put("hive.orc.use-column-names", "true");
        assertThatThrownBy(() -> metastore.readRows("price")).hasMessageContaining("3 columns without names");
    }

    @Test
    void namesInternalJsonKeysAfterTheColumnsOfTheirPartition() throws IOException {
        Files.writeString(createPartition(JSON, "id int; price int", "price int"), "{\"_col0\": 1, \"_col1\": 30}");
        assertThat(metastore.readRows("price")).isEqualTo("[[30]]");
    }

    private Path createPartition(List<String> format, String storedColumns, String columns) throws IOException {
        metastore = new FakeMetastore(root, format, columns);
        return metastore.addPartition(format, storedColumns, Map.of()).resolve("000000_0");
    }

    private static void copyResource(String name, Path file) throws IOException {
        Files.write(file, Resources.toByteArray(Resources.getResource("orc/" + name)));
    }
}
