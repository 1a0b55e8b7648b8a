package dev.bobbin.connectors.files;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * @param location the directory of the indexes, or null to keep them only in memory
 * @param maxAge how long after a complete listing its schema may be used; zero disables the indexes
 * @param minFileCount the size from which a table has an index
 * @param chunkFileCount about the most footers that an update holds at once, if the heap allows
 */
public record SchemaIndexSettings(@Nullable String location, Duration maxAge, int minFileCount, int chunkFileCount) {
    public static final SchemaIndexSettings DISABLED = new SchemaIndexSettings(null, Duration.ZERO);

    private static final int MIN_FILE_COUNT = 10_000;
    private static final int CHUNK_FILE_COUNT = 250_000;

    SchemaIndexSettings(@Nullable String location, Duration maxAge) {
        this(location, maxAge, MIN_FILE_COUNT, CHUNK_FILE_COUNT);
    }
}
