package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecord.Cause;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** The dropped tables whose files the collector has not begun to delete. */
public record DroppedTables(GarbageRecorder garbage) {
    /** @param recordLocation the garbage record of the drop */
    public record DroppedTable(
            QualifiedName name, @Nullable String uuid, String metadataLocation, String recordLocation) {}

    /** Returns the table that was last dropped as {@code name} in this catalog, and not in a copy of it. */
    public DroppedTable getLastDrop(Metastore metastore, QualifiedName name) {
        List<Entry> entries =
                listDrops().filter(entry -> entry.header().name().equals(name)).toList();
        String key = entries.reversed().stream()
                .map(Entry::header)
                .filter(record -> isOwnDrop(metastore, record))
                .findFirst()
                .orElseThrow(() -> createMissingError(name))
                .key();
        FileIO io = new StorageFileIo(garbage.storage());
        // Without a ledger, a drop that overlaps with a commit records two versions.
        Entry last = entries.stream()
                .filter(entry -> entry.header().key().equals(key))
                .max(Comparator.comparingLong(
                                (Entry entry) -> readMetadata(io, entry).lastUpdatedMillis())
                        .thenComparing(entry -> requireNonNull(entry.header().metadataLocation())))
                .orElseThrow();
        TableMetadata table = readMetadata(io, last);
        // After its retention, a table no longer protects the files that it shares with other garbage.
        if (last.isDue(System.currentTimeMillis()) && !hasAllFiles(table, io)) {
            throw createMissingError(name);
        }
        return new DroppedTable(name, table.uuid(), table.metadataFileLocation(), last.location());
    }

    /** Returns {@code table} under {@code name}, if this catalog has dropped it. */
    public Optional<DroppedTable> findDrop(Metastore metastore, QualifiedName name, TableMetadata table) {
        return Streams.findLast(listDrops()
                        .filter(entry -> entry.header().isDropOf(table) && isOwnDrop(metastore, entry.header())))
                .map(entry -> {
                    if (entry.isDue(System.currentTimeMillis())
                            && !hasAllFiles(table, new StorageFileIo(garbage.storage()))) {
                        throw createMissingError(entry.header().name());
                    }
                    return new DroppedTable(name, table.uuid(), table.metadataFileLocation(), entry.location());
                });
    }

    private boolean isOwnDrop(Metastore metastore, GarbageRecord record) {
        Set<String> owners = garbage.claims()
                .listAllOwners(requireNonNull(garbage.store().getWarehouse().root()));
        return metastore.findOutcome(record.key()).isPresent()
                || record.cluster().equals(garbage.claims().cluster().findName().orElse(""))
                || owners.contains(record.cluster())
                || (owners.isEmpty() && !metastore.hasLedger());
    }

    private static TableMetadata readMetadata(FileIO io, Entry entry) {
        return MetadataFiles.findMetadata(io, requireNonNull(entry.header().metadataLocation()))
                .orElseThrow(() -> createMissingError(entry.header().name()));
    }

    private static boolean hasAllFiles(TableMetadata table, FileIO io) {
        return MetadataFiles.readIfValid(() -> TableFiles.list(table, io, false))
                .filter(files -> !ParallelLoader.loadAll(
                                List.copyOf(files.contentFiles()),
                                file -> io.newInputFile(file).exists())
                        .contains(false))
                .isPresent();
    }

    /** Keeps every collector from the files of {@code table} until {@link #releaseFiles}. It throws if one has begun to delete them. */
    public void protectFiles(String key, DroppedTable table) {
        GarbageStore store = garbage.store();
        GarbageRecord drop =
                store.findRecord(table.recordLocation()).orElseThrow(() -> createMissingError(table.name()));
        var _ = store.addRecord(new GarbageRecord(
                key,
                Cause.UNDROP_TABLE,
                drop.name(),
                drop.cluster(),
                System.currentTimeMillis(),
                drop.layout(),
                drop.metadataLocation(),
                List.of()));
        if (!store.isIntact(table.recordLocation())) {
            throw createMissingError(table.name());
        }
        // register_table can name another version than the dropped one, which another catalog has then written.
        if (!IcebergLocations.getFileName(table.metadataLocation())
                .equals(IcebergLocations.getFileName(requireNonNull(drop.metadataLocation())))) {
            garbage.protectFiles(key, table.metadataLocation());
        }
    }

    /** @param isRestored whether the catalog has the table again, so that its drop has left no garbage */
    public void releaseFiles(String key, DroppedTable table, boolean isRestored) {
        GarbageStore store = garbage.store();
        if (isRestored) {
            store.findRecord(table.recordLocation()).ifPresent(drop -> removeRecords(drop.key()));
        }
        removeRecords(key);
    }

    private void removeRecords(String key) {
        garbage.store().listEntries().stream()
                .filter(entry -> entry.header().key().equals(key))
                .forEach(entry -> garbage.store().removeRecord(entry.location()));
    }

    /** Returns the UUIDs of the dropped tables whose location is {@code location}. */
    public Set<String> listUuids(String location) {
        return listDrops()
                .map(entry -> entry.header().layout())
                .filter(layout ->
                        IcebergLocations.normalize(layout.location()).equals(IcebergLocations.normalize(location)))
                .map(RelationLayout::uuid)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    private Stream<Entry> listDrops() {
        return garbage.store().listEntries().stream()
                .filter(entry -> entry.header().cause() == Cause.DROP_TABLE);
    }

    private static BobbinException createMissingError(QualifiedName name) {
        return new BobbinException(
                StandardErrorCode.TABLE_NOT_FOUND,
                "No table '%s' was dropped, or its files are no longer retained".formatted(name));
    }
}
