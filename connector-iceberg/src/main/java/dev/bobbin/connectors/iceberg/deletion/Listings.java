package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.StorageErrors;
import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;

/** Lists directories for a cluster whose credentials may cover only some of them. */
public final class Listings {
    private Listings() {}

    /** Like {@link FileStorage#listAllFiles}, but returns no files if the access is denied. */
    static Map<String, Instant> listIfPermitted(FileStorage storage, String directory) {
        return listIfPermitted(storage, directory, _ -> {});
    }

    /** @param onDenial receives {@code directory} if the access is denied or fails for good, and throws if the caller depends on its files */
    public static Map<String, Instant> listIfPermitted(
            FileStorage storage, String directory, Consumer<String> onDenial) {
        try {
            return storage.listAllFiles(directory);
        } catch (BobbinException e) {
            if (!CatalogCalls.isPermanent(e) && !StorageErrors.isBucketMissing(e)) {
                throw e;
            }
            onDenial.accept(directory);
            return Map.of();
        }
    }
}
