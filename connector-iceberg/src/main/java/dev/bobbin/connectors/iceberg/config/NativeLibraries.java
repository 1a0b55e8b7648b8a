package dev.bobbin.connectors.iceberg.config;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each of these libraries extracts a file to the temporary directory, and deletes it only in a shutdown hook, which a killed process skips. */
final class NativeLibraries {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);

    /** Avro loads Snappy with the first manifest, whatever its codec. */
    private static final Supplier<Boolean> CODECS = Suppliers.memoize(
            () -> loadLibrary("org.xerial.snappy.tempdir", () -> Class.forName("org.xerial.snappy.Snappy"))
                    & loadLibrary("aircompressor.tmpdir", NativeLibraries::loadParquetCodecs));

    private static final Supplier<Boolean> SQLITE = Suppliers.memoize(() -> loadLibrary(
            "org.sqlite.tmpdir",
            () -> Class.forName("org.sqlite.SQLiteJDBCLoader")
                    .getMethod("initialize")
                    .invoke(null)));

    private NativeLibraries() {}

    static void loadCodecs() {
        var _ = CODECS.get();
    }

    static void loadSqlite() {
        var _ = SQLITE.get();
    }

    /** Their loader keeps its first directory, so every codec that has a native implementation in use is loaded now. */
    private static List<Class<?>> loadParquetCodecs() throws ClassNotFoundException {
        return List.of(
                Class.forName("io.airlift.compress.v3.lz4.Lz4Native"),
                Class.forName("io.airlift.compress.v3.snappy.SnappyNative"),
                Class.forName("io.airlift.compress.v3.zstd.ZstdNative"));
    }

    /** A failure must not stop the node, which may never need the library. */
    private static boolean loadLibrary(String directoryProperty, Callable<?> loader) {
        if (System.getProperty(directoryProperty) != null) {
            return false;
        }
        try {
            Path directory = Files.createTempDirectory("bobbin-library");
            System.setProperty(directoryProperty, directory.toString());
            try {
                var _ = loader.call();
            } finally {
                System.clearProperty(directoryProperty);
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            return true;
        } catch (Exception | Error e) {
            LOG.warn("Cannot load the native library of {}: {}", directoryProperty, e.toString());
            return false;
        }
    }
}
