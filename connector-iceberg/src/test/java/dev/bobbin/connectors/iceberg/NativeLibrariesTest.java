package dev.bobbin.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.write.SaveMode;
import io.airlift.compress.v3.lz4.Lz4NativeCompressor;
import io.airlift.compress.v3.snappy.SnappyNativeCompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
    /** Reads manifests through a SQLite catalog, and ends without its shutdown hooks. */
    static final class KilledNode {
        private KilledNode() {}

        public static void main(String[] arguments) {
            Lakehouse lake = Lakehouse.connect(Map.of(
                    "type",
                    "iceberg-jdbc",
                    "uri",
                    "jdbc:sqlite:" + arguments[0] + "/catalog.db",
                    "location",
                    arguments[0]));
            lake.createSchema("s");
            lake.execute(lake.prepareCreate(
                    "t",
                    Lakehouse.defineTable(List.of(new Column("id", SimpleType.BIGINT))),
                    SaveMode.FAIL,
                    List.of(List.of(Value.of(1)))));
            boolean hasNativeCodecs = ZstdNativeCompressor.isEnabled()
                    && Lz4NativeCompressor.isEnabled()
                    && SnappyNativeCompressor.isEnabled();
            Runtime.getRuntime().halt(hasNativeCodecs && lake.readRows("t").size() == 1 ? 0 : 1);
        }
    }

    @Test
    void aKilledProcessLeavesNoTemporaryFile(@TempDir Path warehouse, @TempDir Path temporaryDirectory)
            throws Exception {
        Path log = warehouse.resolve("node.log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "--add-modules=jdk.incubator.vector",
                        "--add-opens=java.base/java.io=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        KilledNode.class.getName(),
                        warehouse.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();

        assertThat(process.waitFor()).as(Files.readString(log)).isZero();
        assertThat(temporaryDirectory).isEmptyDirectory();
    }
}
