package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecord.Cause;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tells from a catalog's ledger and pending requests which of its garbage records are in effect. */
record RetainedRecords(CatalogCalls calls, Supplier<Metastore> metastore, GarbageRecorder recorder) {
    /** The leader of a drop writes its record within this time, unless it is lost or paused. */
    private static final Duration MIN_INTENT_AGE = Duration.ofSeconds(30);

    /** Lists the records, after it has completed those of the changes that the ledger has decided, whose cluster may be lost. */
    GarbageStore.Listing completeRecords() {
        long maxEpochMillis = recorder.store().getClock().readWallMillis() - MIN_INTENT_AGE.toMillis();
        return completeRecords(intent -> intent.epochMillis() <= maxEpochMillis);
    }

    /** Like {@link #completeRecords()}, for a statement that needs every drop of {@code name}. */
    GarbageStore.Listing completeRecords(QualifiedName name) {
        return completeRecords(intent -> intent.name().equals(name));
    }

    private GarbageStore.Listing completeRecords(Predicate<GarbageRecord> includesIntent) {
        GarbageStore store = recorder.store();
        GarbageStore.Listing listing = store.listRecords();
        boolean isChanged = false;
        for (Entry entry : listing.entries()) {
            Cause cause = entry.header().cause();
            if (!cause.isGarbage()
                    && (cause != Cause.DROP_INTENT
                            || (listing.isPendingDrop(entry) && includesIntent.test(entry.header())))) {
                Optional<ChangeOutcome> outcome = findOutcome(entry.header().key());
                outcome.ifPresent(found -> completeRecord(entry, found));
                isChanged |= outcome.isPresent();
            }
        }
        return isChanged ? store.listRecords() : listing;
    }

    private void completeRecord(Entry entry, ChangeOutcome outcome) {
        GarbageRecord header = entry.header();
        String location = outcome.droppedMetadataLocation();
        if (outcome.rejection() != null) {
            recorder.discardChange(header.key());
        } else if (header.cause() == Cause.UNDROP_TABLE) {
            recorder.store()
                    .findRecord(entry.location())
                    .ifPresent(undrop -> new DroppedTables(recorder).finishUndrop(header.key(), undrop.files()));
        } else if (header.cause() == Cause.DROP_INTENT && location != null) {
            var _ = recorder.recordDrop(header.key(), new Pointer(header.name(), PointerStore.Kind.TABLE, location));
        } else {
            recorder.store().removeRecords(header.key());
        }
    }

    /** Returns the entries whose files or whose own removal are due at {@code epochMillis}. An intent stays as long as its drop's record. */
    List<Entry> selectDue(GarbageStore.Listing listing, long epochMillis) {
        return listing.listWithoutRecordedIntents().stream()
                .filter(entry -> isDue(entry, epochMillis))
                .toList();
    }

    /**
     * Returns the dropped tables and views that are not due at {@code epochMillis}, and the records of running changes. It includes every
     * table that a cluster can restore. Only a ledger proves that a drop was that of a copy of the catalog, which retains nothing.
     */
    List<Entry> selectRetained(GarbageStore.Listing listing, long epochMillis) {
        Predicate<GarbageRecord> isOwnDrop = new DroppedTables(recorder).createOwnDropTest(metastore);
        return listing.listWithoutRecordedIntents().stream()
                .filter(entry -> !isDue(entry, epochMillis))
                .filter(entry -> switch (entry.header().cause()) {
                    case EXPIRE_SNAPSHOTS, REMOVE_ORPHAN_FILES -> false;
                    case UNDROP_TABLE, IMPORT_FILES -> true;
                    case DROP_TABLE, DROP_VIEW, DROP_INTENT ->
                        calls.callOnce(
                                "read its ledger",
                                () -> !metastore.get().hasLedger() || isOwnDrop.test(entry.header()));
                })
                .toList();
    }

    private boolean isDue(Entry entry, long epochMillis) {
        return entry.isDue(epochMillis)
                && (entry.header().cause() != Cause.UNDROP_TABLE
                        || findPendingRequest(entry.header().key()).isEmpty());
    }

    Optional<String> findPendingRequest(String key) {
        return calls.callOnce("list its pending requests", () -> metastore.get().findPendingRequest(key));
    }

    Optional<ChangeOutcome> findOutcome(String key) {
        return calls.callOnce("read its ledger", () -> metastore.get().findOutcome(key));
    }
}
