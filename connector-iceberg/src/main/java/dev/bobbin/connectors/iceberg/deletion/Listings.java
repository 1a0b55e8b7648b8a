package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.StorageErrors;
import java.time.Instant;
import java.util.Map;

/** Lists directories for a cluster whose credentials may cover only some of them. */
final class Listings {
    private Listings() {}

    /** Like {@link FileStorage#listAllFiles}, but returns no files if the access is denied. */
    static Map<String, Instant> listIfPermitted(FileStorage storage, String directory) {
        try {
            return storage.listAllFiles(directory);
        } catch (BobbinException e) {
            if (e.getFailure().retryable() && !StorageErrors.isAccessDenied(e)) {
                throw e;
            }
            return Map.of();
        }
    }
}
