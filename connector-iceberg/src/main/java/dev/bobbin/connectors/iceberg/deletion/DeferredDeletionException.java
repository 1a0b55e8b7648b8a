package dev.bobbin.connectors.iceberg.deletion;

import org.jspecify.annotations.Nullable;

/** The files of a garbage record stay for now, and so does the record. The message completes "The files stay because". */
final class DeferredDeletionException extends RuntimeException {
    DeferredDeletionException(String reason) {
        super(reason);
    }

    DeferredDeletionException(String reason, @Nullable RuntimeException cause) {
        super(reason, cause);
    }
}
