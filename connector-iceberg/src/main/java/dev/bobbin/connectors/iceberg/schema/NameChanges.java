package dev.bobbin.connectors.iceberg.schema;

import com.google.common.base.Suppliers;
import dev.bobbin.connectors.iceberg.ManifestEntries;
import dev.bobbin.connectors.iceberg.MappedName;
import dev.bobbin.connectors.iceberg.MovedName;
import dev.bobbin.connectors.iceberg.NameHistory;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Adds the names that a change of the schema gives to fields to the table's {@link NameHistory}. */
public final class NameChanges {
    private final Schema previous;
    private final Supplier<Long> lastSequenceNumber;
    private final List<MappedName> addedNames = new ArrayList<>();
    private final List<MovedName> movedNames = new ArrayList<>();

    private NameChanges(Schema previous, Supplier<Long> lastSequenceNumber) {
        this.previous = previous;
        this.lastSequenceNumber = lastSequenceNumber;
    }

    /** Returns {@code changed}, the successor of {@code base}, with the history's new properties. */
    public static TableMetadata recordNames(TableMetadata base, TableMetadata changed, FileIO io) {
        String json = base.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        if (json == null) {
            return MappedName.recordUnmappedReuse(base, changed);
        }
        NameHistory history = NameHistory.readStorableHistory(base, () -> readAddingSnapshotIds(base, io));
        Map<String, String> properties = new HashMap<>();
        NameChanges changes = new NameChanges(
                base.schema(),
                Suppliers.memoize(() -> base.formatVersion() == 1
                        ? history.addSnapshotGroup(base, readAddingSnapshotIds(base, io), properties)
                        : base.lastSequenceNumber()));
        NameMapping mapping = NameMappingParser.fromJson(json);
        changes.movedNames.addAll(
                history.confirmEndingMoves(base.schema(), changed.schema(), mapping, changes.lastSequenceNumber));
        changes.collectNames(mapping.asMappedFields(), changed.schema().asStruct());
        changes.addedNames.forEach(name -> name.addProperty(base, properties));
        history.addMovedNames(base, changes.movedNames, properties);
        return TableMetadata.buildFrom(changed).setProperties(properties).build();
    }

    /** Returns {@code changed} with properties for the reversals that only the snapshots and schema of {@code base} show. */
    public static TableMetadata recordReversals(TableMetadata base, TableMetadata changed, FileIO io) {
        Map<String, String> properties = new HashMap<>();
        NameHistory.readStorableHistory(base, () -> readAddingSnapshotIds(base, io))
                .addMovedNames(base, List.of(), properties);
        return TableMetadata.buildFrom(changed).setProperties(properties).build();
    }

    /** @param mapping of the fields of {@code type} before the change */
    private void collectNames(@Nullable MappedFields mapping, Type.NestedType type) {
        for (Types.NestedField field : type.fields()) {
            Types.NestedField earlier = previous.findField(field.fieldId());
            if (earlier == null || !earlier.name().equals(field.name())) {
                collectName(mapping == null ? List.of() : mapping.fields(), field);
            }
            if (field.type().isNestedType()) {
                MappedField mapped = mapping == null ? null : mapping.field(field.fieldId());
                collectNames(
                        mapped == null ? null : mapped.nestedMapping(),
                        field.type().asNestedType());
            }
        }
    }

    /** A name that returns to its mapped field is a move too, which ends the earlier ones. */
    private void collectName(List<MappedField> siblings, Types.NestedField field) {
        String lowerCaseName = field.name().toLowerCase(Locale.ROOT);
        List<MovedName> moves = siblings.stream()
                .filter(sibling -> sibling.id() != null)
                .flatMap(sibling -> sibling.names().stream()
                        .filter(name -> name.toLowerCase(Locale.ROOT).equals(lowerCaseName))
                        .map(name -> MovedName.of(sibling.id(), field.fieldId(), name, lastSequenceNumber.get())))
                .toList();
        movedNames.addAll(moves);
        if (moves.isEmpty()) {
            addedNames.add(new MappedName(field.fieldId(), field.name(), lastSequenceNumber.get()));
        }
    }

    /** Returns the IDs of the snapshots that have added the files of {@code table}, expired ones included. */
    private static Set<Long> readAddingSnapshotIds(TableMetadata table, FileIO io) {
        return ParallelLoader.loadAll(
                        TableFiles.listManifests(
                                table, io, location -> io.newInputFile(location).exists()),
                        manifest -> io.newInputFile(manifest.path()).exists()
                                ? Set.copyOf(ManifestEntries.readSnapshotIds(manifest, io)
                                        .values())
                                : Set.<Long>of())
                .stream()
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }
}
