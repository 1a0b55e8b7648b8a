package dev.bobbin.connectors.iceberg.scan;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.bobbin.connectors.iceberg.ImportedName;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.mapping.MappedFields;

/**
 * Selects the name mappings that may apply to the file of {@code split}. An importer stores the file's metrics under the IDs that its
 * columns meant at the import. They outlast that manifest and snapshot, and so exclude the names of other schemas.
 */
record MappingSelector(
        SnapshotDescriptor snapshot, MappedFields storedMapping, ParquetFooter footer, IcebergSplit split) {
    /**
     * The evidence against a mapping, strongest first.
     *
     * @param missingFieldCount the fields that have metrics, but no column
     * @param duplicateColumnCount the columns that map to the field of another column
     * @param sizeMismatchCount the fields whose column has another size than in the metrics
     * @param unmeasuredFieldCount the fields that had a reused name and have a column, but no metrics
     */
    private record Conflicts(
            int missingFieldCount, int duplicateColumnCount, int sizeMismatchCount, int unmeasuredFieldCount) {
        static final Comparator<Conflicts> ORDER = Comparator.comparingInt(Conflicts::missingFieldCount)
                .thenComparingInt(Conflicts::duplicateColumnCount)
                .thenComparingInt(Conflicts::sizeMismatchCount)
                .thenComparingInt(Conflicts::unmeasuredFieldCount);
    }

    /** The recorded moves of a name decide, unless another engine may have changed it too, or the metrics contradict them. */
    List<MappedFields> selectMappings() {
        if (snapshot.reusedNames().isEmpty() || WrittenSchemas.hasFieldIds(footer.schema())) {
            return listMappings(List.of());
        }
        Set<ImportedName> unrecordedNames =
                snapshot.reusedNames().findUnrecordedNames(snapshot.nameHistory(), split.sequenceNumber());
        var expected = findBestMappings(unrecordedNames::contains);
        if (expected.getKey().missingFieldCount() == 0) {
            return expected.getValue();
        }
        var unrestricted = findBestMappings(_ -> true);
        return unrestricted.getKey().missingFieldCount() < expected.getKey().missingFieldCount()
                ? unrestricted.getValue()
                : expected.getValue();
    }

    /** Returns those with the fewest conflicts among the recorded mappings and those with the possible names of each schema. */
    private Map.Entry<Conflicts, List<MappedFields>> findBestMappings(Predicate<ImportedName> isPossible) {
        return Stream.concat(
                        Stream.of(List.<ImportedName>of()),
                        snapshot.reusedNames().versions().stream()
                                .map(version -> version.names().stream()
                                        .filter(isPossible)
                                        .toList()))
                .distinct()
                .flatMap(names -> listMappings(names).stream())
                .distinct()
                .collect(Collectors.groupingBy(
                        this::countConflicts, () -> new TreeMap<>(Conflicts.ORDER), Collectors.toList()))
                .firstEntry();
    }

    /** The names that the split knows take precedence over {@code assumedNames}. */
    private List<MappedFields> listMappings(List<ImportedName> assumedNames) {
        return snapshot.nameHistory()
                .listMappings(
                        storedMapping,
                        snapshot.getSchema(),
                        split.sequenceNumber(),
                        Stream.concat(split.namesAtImport().stream(), assumedNames.stream())
                                .toList());
    }

    private Conflicts countConflicts(MappedFields mapping) {
        ListMultimap<Integer, ParquetField> columns = FieldBinder.indexColumns(footer.schema(), mapping);
        Set<Integer> unmeasuredIds = new HashSet<>(columns.keySet());
        Set<Integer> reusedIds = snapshot.reusedNames().collectFieldIds();
        Map<Integer, Long> fieldSizes = Maps.filterKeys(split.fieldSizes(), reusedIds::contains);
        unmeasuredIds.retainAll(fieldSizes.isEmpty() ? Set.<Integer>of() : reusedIds);
        int missingFieldCount = 0;
        int sizeMismatchCount = 0;
        for (Map.Entry<Integer, Long> metric : fieldSizes.entrySet()) {
            Set<Integer> measuredIds =
                    snapshot.nameHistory().findMeasuredFieldIds(metric.getKey(), split.sequenceNumber());
            unmeasuredIds.removeAll(measuredIds);
            List<Long> sizes = measuredIds.stream()
                    .flatMap(id -> columns.get(id).stream())
                    .map(column -> sumSizeBytes(footer, column))
                    .toList();
            missingFieldCount += sizes.isEmpty() ? 1 : 0;
            sizeMismatchCount += sizes.contains(metric.getValue()) ? 0 : 1;
        }
        return new Conflicts(
                missingFieldCount, columns.size() - columns.keySet().size(), sizeMismatchCount, unmeasuredIds.size());
    }

    static long sumSizeBytes(ParquetFooter footer, ParquetField column) {
        return footer.rowGroups().stream()
                .flatMap(group -> column.getLeafIndexes().mapToObj(group.chunks()::get))
                .mapToLong(ParquetFooter.Chunk::sizeBytes)
                .sum();
    }
}
