package dev.bobbin.connectors.iceberg.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import dev.bobbin.connectors.iceberg.ImportedName;
import dev.bobbin.connectors.iceberg.ManifestEntries;
import dev.bobbin.connectors.iceberg.NameHistory;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;

/**
 * Finds the fields that reused names meant when each file of a snapshot was imported. The schema of that time is in the header of the
 * manifest that the import wrote, and in each metadata file that has the import's snapshot.
 */
final class ImportSchemas {
    /**
     * @param movedNames see {@link NameHistory#listNamesAtImport}
     * @param reusedNames those whose reuse the table's schemas show
     * @param remappedNames see {@link ImportedName#findRemappedNames}; empty unless schemas were removed
     * @param successorIds the fields that have {@code remappedNames} now, and their descendants
     */
    private record Names(
            List<ImportedName> movedNames,
            List<ImportedName> reusedNames,
            List<ImportedName> remappedNames,
            Set<Integer> successorIds) {}

    /** @param mayHaveForeignIds see {@link Manifest#mayHaveForeignIds} */
    private record Import(Names names, boolean mayHaveForeignIds) {}

    private record Manifest(ManifestFile file, Schema header, Map<String, Long> snapshotIds) {
        /** An importer can write the schema of its source, which has the ID 0. For an unpartitioned table, Spark writes an empty one. */
        boolean mayHaveForeignIds() {
            return header.columns().isEmpty()
                    || (header.schemaId() == 0
                            && (file.partitions() == null || !file.partitions().isEmpty()));
        }

        boolean isWrittenBy(Long snapshotId) {
            return snapshotId.equals(file.snapshotId());
        }
    }

    private final SnapshotDescriptor descriptor;
    private final Supplier<Map<String, Import>> importsByLocation;

    ImportSchemas(
            SnapshotDescriptor descriptor, Supplier<List<ManifestFile>> manifests, FileIO files, MetadataLog log) {
        this.descriptor = descriptor;
        importsByLocation = Suppliers.memoize(() -> readImports(manifests.get(), files, log));
    }

    /** Returns the fields that had the reused names at the import of {@code file}, or none if nothing records that schema. */
    List<ImportedName> listNames(DataFile file, long sequenceNumber) {
        NameHistory history = descriptor.nameHistory();
        boolean followsMove = !history.movedNames().isEmpty() && history.needsImportSchema(sequenceNumber);
        Import found = descriptor.nameMappingJson() != null && (followsMove || descriptor.mayHaveReusedNames())
                ? importsByLocation.get().get(file.location())
                : null;
        if (found == null) {
            return List.of();
        }
        Names names = found.names();
        boolean hasTableIds =
                names.remappedNames().isEmpty() || !found.mayHaveForeignIds() || isConfirmedByMetrics(names, file);
        return Stream.of(
                        followsMove ? names.movedNames() : List.<ImportedName>of(),
                        names.reusedNames(),
                        hasTableIds ? names.remappedNames() : List.<ImportedName>of())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** An importer stores metrics under the table's field IDs, so it has none for a field to which a name has moved since. */
    private boolean isConfirmedByMetrics(Names names, DataFile file) {
        Set<Integer> measuredIds =
                requireNonNullElse(file.valueCounts(), Map.<Integer, Long>of()).keySet();
        return !measuredIds.isEmpty() && Collections.disjoint(measuredIds, names.successorIds());
    }

    private Map<String, Import> readImports(List<ManifestFile> manifestFiles, FileIO files, MetadataLog log) {
        List<Manifest> manifests = ParallelLoader.loadAll(
                manifestFiles,
                file -> new Manifest(
                        file,
                        ManifestEntries.readHeaderSchema(file, files),
                        ManifestEntries.readSnapshotIds(file, files)));
        Set<Long> undatedIds = new HashSet<>();
        for (Manifest manifest : manifests) {
            manifest.snapshotIds().values().stream()
                    .filter(id -> !manifest.isWrittenBy(id) || manifest.mayHaveForeignIds())
                    .forEach(undatedIds::add);
        }
        Map<Long, Schema> loggedSchemas = log.findSchemas(descriptor.metadataLocations(), undatedIds);
        NameMapping mapping = NameMappingParser.fromJson(requireNonNull(descriptor.nameMappingJson()));
        IdentityHashMap<Schema, Names> namesBySchema = new IdentityHashMap<>();
        Map<String, Import> imports = new HashMap<>();
        for (Manifest manifest : manifests) {
            manifest.snapshotIds().forEach((location, id) -> {
                Schema logged = loggedSchemas.get(id);
                if (logged != null || manifest.isWrittenBy(id)) {
                    Names names = namesBySchema.computeIfAbsent(
                            requireNonNullElse(logged, manifest.header()), schema -> collectNames(schema, mapping));
                    imports.put(location, new Import(names, logged == null && manifest.mayHaveForeignIds()));
                }
            });
        }
        return imports;
    }

    private Names collectNames(Schema schema, NameMapping mapping) {
        Map<ImportedName, Integer> successors = descriptor.hasRemovedSchemas()
                ? ImportedName.findRemappedNames(schema, descriptor.getSchema(), mapping)
                : Map.of();
        return new Names(
                descriptor.nameHistory().listNamesAtImport(schema),
                descriptor.reusedNames().listNamesAtImport(schema),
                List.copyOf(successors.keySet()),
                TypeUtil.getProjectedIds(TypeUtil.select(descriptor.getSchema(), Set.copyOf(successors.values()))));
    }
}
