package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Suppliers;
import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Protects a catalog's tables from a clone of its deployment, which has the same claim. Only their ledgers differ. A cluster holds each
 * record whose change its ledger lacks and whose table it lists. The record's writer then deletes nothing, and the holder collects the
 * record, which keeps the files that it refers to.
 */
final class GarbageHolds {
    private final CatalogCalls calls;
    private final Supplier<Metastore> metastore;
    private final GarbageStore store;
    private final Set<String> examinedLocations = ConcurrentHashMap.newKeySet();

    GarbageHolds(CatalogCalls calls, Supplier<Metastore> metastore, GarbageStore store) {
        this.calls = calls;
        this.metastore = metastore;
        this.store = store;
    }

    /**
     * Examines each record once.
     *
     * @param entries all records of the store
     * @param listUuids lists the tables and views of the cluster's catalogs
     */
    void addHolds(List<Entry> entries, Supplier<Set<String>> listUuids) {
        examinedLocations.retainAll(entries.stream().map(Entry::location).collect(Collectors.toSet()));
        Supplier<Set<String>> listedUuids = Suppliers.memoize(listUuids::get);
        for (Entry entry : entries) {
            if (!examinedLocations.contains(entry.location())
                    && entry.header().cause().isGarbage()
                    && isMissingFromLedger(entry)
                    && isListed(entry, listedUuids)) {
                store.addHold(entry);
            }
            examinedLocations.add(entry.location());
        }
    }

    /** Throws if the record has a hold that may be another catalog's. A purge also passes after the holder has dropped the table. */
    void checkNotHeld(Entry entry, boolean isPurge, Supplier<Set<String>> listedUuids) {
        if (store.hasHold(entry) && !(isMissingFromLedger(entry) && (isPurge || isListed(entry, listedUuids)))) {
            throw new DeferredDeletionException(
                    "a copy of the catalog still has the table; delete %s if that copy is no longer used"
                            .formatted(entry.location() + GarbageStore.HOLD_SUFFIX));
        }
    }

    private static boolean isListed(Entry entry, Supplier<Set<String>> listedUuids) {
        return listedUuids.get().contains(entry.header().layout().uuid());
    }

    private boolean isMissingFromLedger(Entry entry) {
        return calls.callOnce(
                "read its ledger",
                () -> metastore.get().hasLedger()
                        && metastore.get().findOutcome(entry.header().key()).isEmpty());
    }
}
