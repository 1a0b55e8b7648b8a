package dev.bobbin.connectors.iceberg.config;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each of these libraries extracts a file to the temporary directory, and deletes it only in a shutdown hook, which a killed process skips. */
final class NativeLibraries {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);

    /** The directory properties of the libraries that have been tried. */
    @GuardedBy("NativeLibraries.class")
    private static final Set<String> TRIED_PROPERTIES = new HashSet<>();

    private NativeLibraries() {}

    /** Avro loads Snappy with the first manifest, whatever its codec. */
    static void loadCodecs() {
        loadLibrary("org.xerial.snappy.tempdir", () -> Class.forName("org.xerial.snappy.Snappy"));
        loadLibrary("aircompressor.tmpdir", NativeLibraries::loadParquetCodecs);
    }

    static void loadSqlite() {
        loadLibrary(
                "org.sqlite.tmpdir",
                () -> Class.forName("org.sqlite.SQLiteJDBCLoader")
                        .getMethod("initialize")
                        .invoke(null));
    }

    /** Their loader keeps its first directory, so every codec that has a native implementation in use is loaded now. */
    private static List<Class<?>> loadParquetCodecs() throws ClassNotFoundException {
        return List.of(
                Class.forName("io.airlift.compress.v3.lz4.Lz4Native"),
                Class.forName("io.airlift.compress.v3.snappy.SnappyNative"),
                Class.forName("io.airlift.compress.v3.zstd.ZstdNative"));
    }

    /** A failure must not stop the node, which may never need the library. */
    private static synchronized void loadLibrary(String directoryProperty, Callable<?> loader) {
        if (!TRIED_PROPERTIES.add(directoryProperty) || System.getProperty(directoryProperty) != null) {
            return;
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

        } catch (Exception | Error e) {
            LOG.warn("Cannot load the native library of {}: {}", directoryProperty, e.toString());
        }
    }
}
