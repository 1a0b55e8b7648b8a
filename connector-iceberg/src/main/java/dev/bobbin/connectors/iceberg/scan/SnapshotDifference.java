package dev.bobbin.connectors.iceberg.scan;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.schema.PartitionFields;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.PartitionValues;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/** Finds the files by which the rows of a table's current snapshot differ from those of another. It reads only the manifests that differ. */
final class SnapshotDifference {
    /** An entry takes up to about 512 bytes, and all may have a sixteenth of the heap. */
    private static final long MAX_ENTRY_COUNT = Runtime.getRuntime().maxMemory() / 16 / 512;

    private static final Set<TypeID> KEY_TYPES = Set.of(
            TypeID.BOOLEAN, TypeID.INTEGER, TypeID.LONG, TypeID.DECIMAL, TypeID.DATE, TypeID.TIMESTAMP, TypeID.STRING);
    private static final Set<String> KEY_TRANSFORMS = Set.of("identity", "year", "month", "day", "hour");

    /** Data files of {@code snapshot} at {@code locations}, all of which are in {@code manifests}. */
    record AddedFiles(SnapshotDescriptor snapshot, ManifestSelection manifests, Set<String> locations) {}

    /** A data or delete file. Its sequence number decides which deletes apply, and a deletion vector is a part of its file. */
    private record Entry(
            String location,
            boolean isData,
            @Nullable Long sequenceNumber,
            @Nullable Long contentOffset,
            Map<Expression, Value> partition) {}

    private final TableMetadata table;
    private final SplitReader reader;
    private final Interner<Map<Expression, Value>> partitionInterner = Interners.newStrongInterner();
    private final Set<Map<Expression, Value>> changedPartitions = new LinkedHashSet<>();
    private final List<AddedFiles> addedFiles = new ArrayList<>();
    private boolean hasOnlyAdditions = true;
    private long entryCount;

    private SnapshotDifference(TableMetadata table, SplitReader reader) {
        this.table = table;
        this.reader = reader;
    }

    /**
     * Returns empty if the manifests that differ are too large.
     *
     * @param start null for the table without rows
     */
    static Optional<SnapshotDifference> find(TableMetadata table, @Nullable Snapshot start, SplitReader reader) {
        SnapshotDifference difference = new SnapshotDifference(table, reader);
        Long startId = start == null ? null : start.snapshotId();
        // A compaction changes files but no rows, so only the runs of other snapshots between compactions are compared.
        Snapshot runEnd = table.currentSnapshot();
        boolean isDescendant = runEnd != null
                && (startId == null || SnapshotUtil.isAncestorOf(runEnd.snapshotId(), startId, table::snapshot));
        Snapshot snapshot = isDescendant ? runEnd : null;
        while (snapshot != null && !Objects.equals(snapshot.snapshotId(), startId)) {
            Snapshot parent = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId());
            if (parent != null && DataOperations.REPLACE.equals(snapshot.operation())) {
                if (!difference.addRun(snapshot, runEnd)) {
                    return Optional.empty();
                }
                runEnd = parent;
            }
            snapshot = parent;
        }
        return difference.addRun(start, runEnd) ? Optional.of(difference) : Optional.empty();
    }

    private boolean addRun(@Nullable Snapshot start, @Nullable Snapshot end) {
        if (Objects.equals(start, end)) {
            return true;
        }
        SnapshotDescriptor endDescriptor = SnapshotDescriptor.of(table, end, table.schema());
        ManifestScanner before = reader.createScanner(SnapshotDescriptor.of(table, start, table.schema()));
        ManifestScanner after = reader.createScanner(endDescriptor);
        List<ManifestFile> oldManifests = before.listManifestsAbsentFrom(after);
        List<ManifestFile> newManifests = after.listManifestsAbsentFrom(before);
        entryCount +=
                new ManifestSelection(oldManifests).countFiles() + new ManifestSelection(newManifests).countFiles();
        if (entryCount > MAX_ENTRY_COUNT) {
            return false;
        }
        Multiset<Entry> oldEntries = readEntries(before, oldManifests);
        Multiset<Entry> newEntries = readEntries(after, newManifests);
        List<Entry> added = List.copyOf(Multisets.difference(newEntries, oldEntries));
        List<Entry> removed = List.copyOf(Multisets.difference(oldEntries, newEntries));
        Iterables.concat(added, removed).forEach(entry -> changedPartitions.add(entry.partition()));
        Set<String> locations = added.stream().map(Entry::location).collect(Collectors.toSet());
        // A location does not select the added entry of a file that the table now has twice.
        hasOnlyAdditions &= removed.isEmpty()
                && added.stream().allMatch(Entry::isData)
                && oldEntries.stream().noneMatch(entry -> locations.contains(entry.location()));
        if (hasOnlyAdditions && !added.isEmpty()) {
            List<ManifestFile> dataManifests = newManifests.stream()
                    .filter(manifest -> manifest.content() == ManifestContent.DATA)
                    .toList();
            addedFiles.add(new AddedFiles(endDescriptor, new ManifestSelection(dataManifests), locations));
        }
        return true;
    }

    private Multiset<Entry> readEntries(ManifestScanner scanner, List<ManifestFile> manifests) {
        Multiset<Entry> entries = LinkedHashMultiset.create();
        ParallelLoader.loadAll(manifests, manifest -> scanner.readManifest(manifest, this::toEntry))
                .forEach(entries::addAll);
        return entries;
    }

    private Entry toEntry(ContentFile<?> file, PartitionSpec spec) {
        Map<Expression, Value> partition = new LinkedHashMap<>();
        for (int index = 0; index < spec.fields().size(); index++) {
            PartitionField field = spec.fields().get(index);
            Types.NestedField source = table.schema().asStruct().field(field.sourceId());
            if (source != null
                    && KEY_TYPES.contains(source.type().typeId())
                    && KEY_TRANSFORMS.contains(field.transform().toString())) {
                Expression key = PartitionFields.toExpression(table.schema(), field);
                partition.put(
                        key, IcebergTypes.toValue(key.type(), file.partition().get(index, Object.class)));
            }
        }
        return new Entry(
                file.location(),
                file.content() == FileContent.DATA,
                file.dataSequenceNumber(),
                file instanceof DeleteFile deletes ? deletes.contentOffset() : null,
                partitionInterner.intern(partition));
    }

    /** Returns empty if rows may also have been removed. */
    Optional<List<AddedFiles>> findAddedFiles() {
        return hasOnlyAdditions ? Optional.of(addedFiles) : Optional.empty();
    }

    /** Returns the keys that all changed files are partitioned by. A delete file applies only within its partition. */
    List<PartitionValues> listChangedPartitions() {
        return changedPartitions.stream()
                .limit(1)
                .flatMap(partition -> partition.keySet().stream())
                .filter(key -> changedPartitions.stream().allMatch(partition -> partition.containsKey(key)))
                .map(key -> new PartitionValues(
                        key,
                        changedPartitions.stream()
                                .map(partition -> partition.get(key))
                                .distinct()
                                .toList()))
                .toList();
    }
}
