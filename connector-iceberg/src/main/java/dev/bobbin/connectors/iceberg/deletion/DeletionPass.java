package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.core.error.BobbinException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The validity of one listing of the catalogs, as an empty marker file that precedes the listing. A statement that is about to refer to
 * garbage writes its record, cancels the passes by deleting their markers, and then looks for begun deletions. A pass marks a deletion as
 * begun, and then looks for its own marker. So at least one of the two sees the other, and a pass that deletes nothing leaves no trace.
 */
record DeletionPass(GarbageStore store, String markerLocation) implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionPass.class);

    /** The catalogs must be listed again. */
    static final class CanceledPassException extends RuntimeException {
        CanceledPassException() {
            super("undrop_table or add_files is in progress");
        }
    }

    /** Returns the latest time that the storage's own clock allows. */
    long readMaxEpochMillis() {
        try {
            return store.getStorage().getModificationTime(markerLocation).toEpochMilli()
                    + GarbageStore.MAX_CLOCK_SKEW.toMillis();
        } catch (BobbinException e) {
            checkNotCanceled();
            throw e;
        }
    }

    /** Precedes the deletion of the first file of {@code entry}. It throws if none may be deleted. */
    void beginDeletion(GarbageStore.Entry entry) {
        checkNotCanceled();
        store.markDeletion(entry);
        if (!store.hasFile(entry.location())) {
            store.removeRecord(entry.location());
            throw new CanceledPassException();
        }
        checkNotCanceled();
        // The undrop_table of release 0.4.0 cancels no pass.
        if (entry.header().cause() == GarbageRecord.Cause.DROP_TABLE
                && (store.listEntries().stream()
                                .anyMatch(other -> other.header().isUndropOf(entry.header()))
                        || !store.hasFile(entry.location()))) {
            throw new CanceledPassException();
        }
    }

    void checkNotCanceled() {
        if (!store.hasFile(markerLocation)) {
            throw new CanceledPassException();
        }
    }

    @Override
    public void close() {
        try {
            store.getStorage().deleteFiles(List.of(markerLocation));
        } catch (BobbinException e) {
            LOG.warn("The marker {} stays for a day: {}", markerLocation, e.getMessage());
        }
    }
}
