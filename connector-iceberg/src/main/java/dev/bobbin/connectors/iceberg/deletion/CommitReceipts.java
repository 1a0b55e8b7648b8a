package dev.bobbin.connectors.iceberg.deletion;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Collections2;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.StorageErrors;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Empty files in the storage that name the last commits of a catalog. A copy of the catalog with the original's address and database ID,
 * as in a clone of a machine, lacks the commits that the original has made since. Either of them that finds a receipt of the other leaves
 * a marker, which stops the collectors of both.
 *
 * <p>With a ledger, a receipt has the commit's key, which the database also keeps outside the ledger. Otherwise each table's name has a directory, and a receipt has a hash of
 * the table's UUID and the sequence number and ID of its last snapshot. Every check lists the receipts before it reads the catalog.
 */
public final class CommitReceipts {
    private static final String DIRECTORY_NAME = ".receipts";
    private static final String DIVERGENCE_MARKER = "diverged";
    private static final Pattern SNAPSHOT_RECEIPT = Pattern.compile("[0-9a-f]+_(\\d{1,18})_(-?\\d+)");

    private final FileStorage storage;
    private final Metastore metastore;
    private final String directory;

    private CommitReceipts(FileStorage storage, Metastore metastore, String directory) {
        this.storage = storage;
        this.metastore = metastore;
        this.directory = directory;
    }

    /** Returns empty for a catalog that has no location, or that cannot be copied without its storage. */
    public static Optional<CommitReceipts> findReceipts(GarbageStore store, Metastore metastore) {
        return Optional.ofNullable(store.getWarehouse().root())
                .flatMap(root -> metastore
                        .findStableId()
                        .map(id -> String.join("/", root, GarbageStore.DIRECTORY_NAME, DIRECTORY_NAME, id)))
                .map(directory -> new CommitReceipts(store.getStorage(), metastore, directory));
    }

    /** Follows the commit of {@code key} in a ledger. */
    public void addReceipt(String key) {
        Set<String> earlier = listReceipts(directory);
        if (metastore.findOutcome(key).isEmpty()) {
            return;
        }
        String receipt = directory + "/" + key;
        if (!fitsLedger(earlier)) {
            markDivergence();
        } else if (!earlier.contains(receipt)) {
            // The key is in the database for as long as its receipt exists.
            metastore.addReceiptKey(key);
            if (replaceReceipts(earlier, receipt)) {
                metastore.removeReceiptKeys(Collections2.transform(earlier, IcebergLocations::getFileName));
            }
        }
    }

    /** Follows a commit to the table {@code name} without a ledger. Format version 1 has no sequence numbers. */
    public void addReceipt(QualifiedName name) {
        Set<String> earlier = listReceipts(getTableDirectory(name));
        metastore
                .findTable(name)
                .filter(table -> table.lastSequenceNumber() > 0)
                .ifPresent(table -> findSnapshotId(table, table.lastSequenceNumber())
                        .ifPresent(id -> {
                            String receipt = "%s/%s_%d_%d"
                                    .formatted(
                                            getTableDirectory(name),
                                            hashText(table.uuid()),
                                            table.lastSequenceNumber(),
                                            id);
                            if (!fitsTable(earlier, table)) {
                                markDivergence();
                            } else if (!earlier.contains(receipt)) {
                                var _ = replaceReceipts(earlier, receipt);
                            }
                        }));
    }

    /** Precedes a drop or a rename without a ledger, after which the receipts of {@code name} are removed. */
    public void compareWithTable(QualifiedName name) {
        Set<String> receipts = listReceipts(getTableDirectory(name));
        if (!receipts.isEmpty()
                && metastore
                        .findTable(name)
                        .filter(table -> !fitsTable(receipts, table))
                        .isPresent()) {
            markDivergence();
        }
    }

    /** Follows a registration, which may give {@code name} an earlier version of its table. */
    public void removeReceipts(QualifiedName name) {
        storage.cleanDirectory(getTableDirectory(name), Set.of());
    }

    /** Returns false if {@code earlier} stay, because this cluster may not delete them. */
    private boolean replaceReceipts(Set<String> earlier, String receipt) {
        new StorageFileIo(storage).createEmptyFileIfMissing(receipt);
        try {
            storage.deleteFiles(List.copyOf(earlier));
            return true;
        } catch (BobbinException e) {
            if (!StorageErrors.isAccessDenied(e)) {
                throw e;
            }
            return false;
        }
    }

    /** Lets a copy know of the divergence before its garbage is due. */
    void compareWithLedger() {
        if (metastore.hasLedger() && !fitsLedger(listReceipts(directory))) {
            markDivergence();
        }
    }

    /** Returns the result of {@code lister}, or empty if the catalog lacks a commit. It removes the receipts of the tables that are gone. */
    Optional<List<RelationSummary>> listIfCurrent(Supplier<List<RelationSummary>> lister) {
        Set<String> receipts = listReceipts(directory);
        List<RelationSummary> relations = lister.get();
        Map<String, RelationSummary> relationsByDirectory = relations.stream()
                .collect(Collectors.toMap(
                        relation -> getTableDirectory(relation.name()), relation -> relation, (first, _) -> first));
        Set<String> catalogReceipts = Sets.filter(
                receipts, receipt -> IcebergLocations.getParent(receipt).equals(directory));
        if (!fitsLedger(catalogReceipts)) {
            markDivergence();
            return Optional.empty();
        }
        for (String receipt : Sets.difference(receipts, catalogReceipts)) {
            String parent = IcebergLocations.getParent(receipt);
            RelationSummary table = relationsByDirectory.get(parent);
            if (table != null
                    && hasUuid(receipt, table.uuid())
                    && parseSequenceNumber(receipt) > table.lastSequenceNumber()) {
                markDivergence();
                return Optional.empty();
            }
            if (table == null) {
                storage.deleteFiles(List.of(receipt));
                storage.deleteEmptyDirectories(parent);
            }
        }
        return Optional.of(relations);
    }

    public void removeAll() {
        Set<String> receipts = listReceipts(directory);
        storage.cleanDirectory(directory, Set.of());
        metastore.removeReceiptKeys(Collections2.transform(receipts, IcebergLocations::getFileName));
    }

    private void markDivergence() {
        new StorageFileIo(storage).createEmptyFileIfMissing(directory + "/" + DIVERGENCE_MARKER);
    }

    /** Returns whether the catalog has the commits of {@code receipts}, none of which is the marker. */
    private boolean fitsLedger(Set<String> receipts) {
        Set<String> keys = receipts.isEmpty() ? Set.of() : metastore.listReceiptKeys();
        return receipts.stream().allMatch(receipt -> {
            String key = IcebergLocations.getFileName(receipt);
            // A later commit may have removed the receipt and its key since the listing.
            return keys.contains(key)
                    || metastore.findOutcome(key).isPresent()
                    || !listReceipts(directory).contains(receipt);
        });
    }

    private static boolean fitsTable(Set<String> receipts, TableMetadata table) {
        return receipts.stream().allMatch(receipt -> !hasUuid(receipt, table.uuid()) || isInTable(receipt, table));
    }

    private static boolean isInTable(String receipt, TableMetadata table) {
        long number = parseSequenceNumber(receipt);
        return number <= table.lastSequenceNumber()
                && findSnapshotId(table, number)
                        .map(id -> receipt.endsWith("_" + id))
                        .orElse(true);
    }

    private static Optional<Long> findSnapshotId(TableMetadata table, long sequenceNumber) {
        return table.snapshots().stream()
                .filter(snapshot -> snapshot.sequenceNumber() == sequenceNumber)
                .map(Snapshot::snapshotId)
                .findFirst();
    }

    /** Returns -1 for a file that is no receipt. */
    private static long parseSequenceNumber(String receipt) {
        Matcher name = SNAPSHOT_RECEIPT.matcher(IcebergLocations.getFileName(receipt));
        return name.matches() ? Long.parseLong(name.group(1)) : -1;
    }

    private Set<String> listReceipts(String parent) {
        return Listings.listIfPermitted(storage, parent).keySet();
    }

    private String getTableDirectory(QualifiedName name) {
        return directory + "/" + hashText(name.toString());
    }

    private static boolean hasUuid(String receipt, @Nullable String uuid) {
        return IcebergLocations.getFileName(receipt).startsWith(hashText(uuid));
    }

    private static String hashText(@Nullable String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(String.valueOf(text), UTF_8)
                .toString();
    }
}
