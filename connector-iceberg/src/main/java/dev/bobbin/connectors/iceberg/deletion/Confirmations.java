package dev.bobbin.connectors.iceberg.deletion;

/** The empty files by which an operator lets the deletion of one record's files proceed on incomplete evidence. */
record Confirmations(GarbageStore store, GarbageStore.Entry entry) {
    boolean isRecordConfirmed() {
        return store.hasFile(getRecordFile());
    }

    String getRecordFile() {
        return entry.location() + GarbageStore.CONFIRMATION_SUFFIX;
    }

    /**
     * Throws unless the operator has confirmed the record, or {@code subject} for all records.
     *
     * @param subject names the missing evidence, such as an unreadable table
     * @param reason completes "The files stay because"
     */
    void checkConfirmed(String subject, String reason) {
        if (!isConfirmed(subject)) {
            throw new DeferredDeletionException(
                    "%s. Resolve that or, if no table needs the files, create the empty file %s (for all garbage, %s)"
                            .formatted(reason, getRecordFile(), store.getConfirmationFile(subject)));
        }
    }

    boolean isConfirmed(String subject) {
        return isRecordConfirmed() || store.hasFile(store.getConfirmationFile(subject));
    }

    /** Precedes the use of an empty listing in place of a denied one. */
    void checkListingIsOptional(String directory) {
        checkConfirmed(GarbageStore.DENIED_LISTINGS, "the access to list %s is denied".formatted(directory));
    }
}
