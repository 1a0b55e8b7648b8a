package dev.bobbin.connectors.iceberg.metastore;

import dev.bobbin.core.error.Failure;
import org.jspecify.annotations.Nullable;

/**
 * How a change ended. It is stored in ledgers as JSON.
 *
 * @param rejection null if the change was committed
 * @param filesDigest identifies the set of data files that the change added; null if it added none
 * @param droppedMetadataLocation the last metadata file of the table or view that the change dropped, if any
 */
public record ChangeOutcome(
        long rowCount,
        @Nullable Failure rejection,
        @Nullable String filesDigest,
        @Nullable String droppedMetadataLocation) {
    public static ChangeOutcome ofRows(long rowCount, @Nullable String filesDigest) {
        return new ChangeOutcome(rowCount, null, filesDigest, null);
    }

    public static ChangeOutcome ofDrop(@Nullable String metadataLocation) {
        return new ChangeOutcome(0, null, null, metadataLocation);
    }

    public static ChangeOutcome ofRejection(Failure rejection) {
        return new ChangeOutcome(0, rejection, null, null);
    }
}
