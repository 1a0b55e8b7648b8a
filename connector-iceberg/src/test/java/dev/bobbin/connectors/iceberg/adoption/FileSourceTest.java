package dev.bobbin.connectors.iceberg.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSourceTest {
    @Test
    void refusesAFileThatTwoPartitionsShare(@TempDir Path root) throws IOException {
        Path file = root.resolve("a.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id", "");
        LocalStorage storage = new LocalStorage();
        TableMetadata target = TableMetadata.newTableMetadata(
                new Schema(Types.NestedField.optional(1, "id", Types.IntegerType.get())),
                PartitionSpec.unpartitioned(),
                root.resolve("t").toString(),
                Map.of());
        FileSource source =
                FileSource.ofLocation(storage, file.toString(), "PARQUET", FileSource.Recursion.FAIL, target);
        FileSource repeated = new FileSource(
                source.columns(),
                List.of(),
                Collections.nCopies(2, source.files().getFirst()));

        assertThat(source.validateFiles(storage, target)).hasSize(1);
        assertThatThrownBy(() -> repeated.validateFiles(storage, target))
                .hasMessageContaining("File %s is in several partitions", file);
    }
}
