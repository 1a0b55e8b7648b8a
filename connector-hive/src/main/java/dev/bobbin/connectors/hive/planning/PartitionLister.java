package dev.bobbin.connectors.hive.planning;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import dev.bobbin.connectors.hive.schema.HiveOptions;
import dev.bobbin.connectors.hive.schema.HiveSchema;
import dev.bobbin.connectors.hive.schema.PartitionFormat;
import dev.bobbin.connectors.hive.serde.HiveValues;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.table.FooterReservation;
import dev.bobbin.formats.table.PartitionNames;
import dev.bobbin.formats.table.TransactionalFormats;
import dev.bobbin.metastore.HiveMetastore;
import dev.bobbin.metastore.KeyConstraint;
import dev.bobbin.metastore.MetastorePartition;
import dev.bobbin.metastore.MetastoreStorage;
import dev.bobbin.metastore.MetastoreTable;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.RangePruner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Lists the partitions and files of one table for one query. A partition keeps the files that it had when the query first listed it. */
public final class PartitionLister {
    private static final int MAX_CONCURRENT_LISTINGS = 64;

    /** The spellings of a date that a metastore is asked for. */
    private static final Pattern DATE_KEY = Pattern.compile("\\d{4}-\\d\\d?-\\d\\d?");

    private static final Pattern REPEATED_SLASHES = Pattern.compile("(^\\w+:/)?/+");

    private static final Type NANOSECOND_TIMESTAMP = new TimestampType(9, false);

    private interface PartitionQuery<T> {
        List<T> listMatches(
                MetastoreTable table, List<KeyConstraint> constraints, Predicate<List<String>> filter, int maxCount);
    }

    private final HiveMetastore metastore;
    private final FileStorage storage;
    private final HiveOptions options;
    private final MetastoreTable table;
    private final HiveSchema schema;
    private final Map<MetastoreStorage, PartitionFormat> formats = new ConcurrentHashMap<>();
    private final Map<List<String>, ListedPartition> listedPartitions = new ConcurrentHashMap<>();

    public PartitionLister(HiveContext context, MetastoreTable table, HiveSchema schema) {
        metastore = context.metastore();
        storage = context.storage();
        options = context.options();
        this.table = table;
        this.schema = schema;
    }

    /** Returns the values of the partitions that may match {@code filter}, a predicate over the partition keys. */
    public List<List<Value>> listValues(Expression filter) {
        return queryMetastore(metastore::listPartitionValues, filter, Integer.MAX_VALUE, _ -> true).stream()
                .map(this::parseValues)
                .toList();
    }

    /** @param exactFilter is evaluated only for the partitions that the cheaper comparisons in {@code filter} leave */
    List<MetastorePartition> selectPartitions(Expression filter, int maxCount, Predicate<List<Value>> exactFilter) {
        if (schema.partitionColumns().isEmpty()) {
            return exactFilter.test(List.of())
                    ? List.of(MetastorePartition.create(List.of(), table.storage(), table.parameters()))
                    : List.of();
        }
        return queryMetastore(metastore::listPartitions, filter, maxCount, exactFilter);
    }

    private <T> List<T> queryMetastore(
            PartitionQuery<T> query, Expression filter, int maxCount, Predicate<List<Value>> exactFilter) {
        RangePruner pruner = RangePruner.compile(filter);
        List<T> partitions = query.listMatches(
                table,
                KeyConstraints.deriveConstraints(schema.partitionColumns(), filter),
                texts -> {
                    ThreadControl.yieldIfNeeded();
                    return pruner.mayMatch(key ->
                                    parseValue(texts, key).map(ColumnRange::of).orElse(ColumnRange.UNKNOWN))
                            && exactFilter.test(parseValues(texts));
                },
                (int) Math.min(maxCount, options.maxPartitionCount() + 1L));
        if (partitions.size() > options.maxPartitionCount()) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "The scan of %s has more than %d partitions; filter on its partition keys, or raise hive.max-partitions-per-scan"
                            .formatted(table.getQualifiedName(), options.maxPartitionCount()));
        }
        return partitions;
    }

    List<Value> parseValues(List<String> texts) {
        return IntStream.range(0, schema.partitionColumns().size())
                .mapToObj(key -> parseValue(texts, key)
                        .orElseThrow(() -> new BobbinException(
                                ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                                "Partition %s of %s has no valid %s for the key %s"
                                        .formatted(
                                                texts,
                                                table.getQualifiedName(),
                                                schema.partitionColumns()
                                                        .get(key)
                                                        .type(),
                                                schema.partitionColumns()
                                                        .get(key)
                                                        .name()))))
                .toList();
    }

    private Optional<Value> parseValue(List<String> texts, int key) {
        if (texts.size() != schema.partitionColumns().size()) {
            return Optional.empty();
        }
        String text = texts.get(key);
        Type type = schema.partitionColumns().get(key).type();
        if (text.equals(PartitionNames.NULL_VALUE)) {
            return Optional.of(Value.NULL);
        }
        if (type == SimpleType.DATE && !DATE_KEY.matcher(text).matches()) {
            return Optional.empty();
        }
        // A truncated value would match filters that the metastore has applied to the whole one.
        return HiveValues.parsePartitionValue(type, text)
                .filter(value ->
                        !(type instanceof VarcharType) || value.toString().equals(text));
    }

    List<ListedPartition> listFiles(List<MetastorePartition> partitions) {
        try (FooterReservation reservation = new FooterReservation()) {
            return ParallelLoader.loadCancellably(partitions, MAX_CONCURRENT_LISTINGS, partition -> {
                ListedPartition listed = Objects.requireNonNullElseGet(
                        listedPartitions.get(partition.values()), () -> listPartition(partition));
                reservation.reserveBytes(
                        (long) HiveFileSet.BYTES_PER_FILE * listed.files().size(), table.getQualifiedName());
                return listedPartitions.computeIfAbsent(partition.values(), _ -> listed);
            });
        }
    }

    /** Lists the files for a table that stores their partition values, whose timestamps must therefore not be rounded. */
    List<ListedPartition> listFilesWithExactValues(List<MetastorePartition> partitions) {
        return Streams.zip(
                        partitions.stream(),
                        listFiles(partitions).stream(),
                        (partition, listed) -> listed.withValues(
                                IntStream.range(0, listed.values().size())
                                        .mapToObj(key -> getExactValue(
                                                listed, key, partition.values().get(key)))
                                        .toList()))
                .toList();
    }

    private Value getExactValue(ListedPartition partition, int key, String text) {
        Value rounded = partition.values().get(key);
        if (Value.isNull(rounded)
                || !(schema.partitionColumns().get(key).type() instanceof TimestampType type)
                || type.precision() > TimestampType.MAX_SHORT_PRECISION) {
            return rounded;
        }
        // The low word of a long timestamp has the digits after the microseconds.
        if (HiveValues.parsePartitionValue(NANOSECOND_TIMESTAMP, text).orElseThrow() instanceof Value.Int128Value exact
                && exact.low() == 0) {
            return Value.of(exact.high());
        }
        throw new BobbinException(
                ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                "Partition %s of %s cannot be added, because its value of '%s' has more than 6 fraction digits"
                        .formatted(
                                partition.name(),
                                table.getQualifiedName(),
                                schema.partitionColumns().get(key).name()));
    }

    private ListedPartition listPartition(MetastorePartition partition) {
        String name = Streams.zip(
                        schema.partitionColumns().stream(),
                        partition.values().stream(),
                        (key, value) -> PartitionNames.escapeText(key.name()) + "=" + PartitionNames.escapeText(value))
                .collect(Collectors.joining("/"));
        PartitionFormat format =
                formats.computeIfAbsent(partition.format(), stored -> PartitionFormat.create(table, stored, options));
        Optional<Path> localPath = LocalStorage.findPath(partition.location());
        String storedLocation =
                localPath.map(Path::toString).orElse(CharMatcher.is('/').trimTrailingFrom(partition.location()));
        // Hadoop collapses repeated slashes in an object key, while Trino's S3 client preserves them.
        String location = REPEATED_SLASHES.matcher(storedLocation).replaceAll("$1/");
        List<FileEntry> files = listDataFiles(location);
        if (files.isEmpty() && !location.equals(storedLocation)) {
            location = storedLocation;
            files = listDataFiles(location);
        }
        if (files.isEmpty()
                && !options.ignoresAbsentPartitions()
                && localPath.isPresent()
                && !Files.isDirectory(localPath.get())) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_MISSING,
                    "The directory %s of %s does not exist; restore it, or set hive.ignore-absent-partitions"
                            .formatted(location, table.getQualifiedName()));
        }
        return new ListedPartition(
                name, parseValues(partition.values()), location, format, partition.storedSize(), files);
    }

    /** A location may name one object, which a listing of it as a directory omits. */
    private Optional<FileEntry> findObject(String location) {
        if (location.matches("\\w+://[^/]*")) {
            return Optional.empty();
        }
        try {
            return Optional.of(storage.describeFile(location)).filter(file -> file.sizeBytes() > 0);
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(ConnectorErrorCode.FILE_MISSING)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private List<FileEntry> listDataFiles(String location) {
        List<FileEntry> entries = storage.listFiles(
                location,
                name -> {
                    TransactionalFormats.rejectMarker(name, location);
                    return !(name.startsWith(".") || name.startsWith("_"))
                            || TransactionalFormats.isDatabricksMarker(name);
                },
                name -> name.endsWith("_$folder$"),
                Boolean.FALSE.equals(options.readsSubdirectories())
                        ? path -> path.isEmpty() ? DirectoryFilter.Match.SOME : DirectoryFilter.Match.NONE
                        : DirectoryFilter.INCLUDE_ALL);
        if (entries.isEmpty() && LocalStorage.findPath(location).isEmpty()) {
            return findObject(location).stream().toList();
        }
        TransactionalFormats.rejectStaleFiles(storage, entries);
        List<FileEntry> files = entries.stream()
                .filter(file -> file.sizeBytes() > 0
                        && !file.location().startsWith("_", file.location().lastIndexOf('/') + 1))
                .toList();
        for (FileEntry file : files) {
            if (options.readsSubdirectories() == null && file.location().lastIndexOf('/') > location.length()) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "File %s of %s is in a subdirectory, which some engines read and others ignore; set hive.recursive-directories to true or false"
                                .formatted(file.location(), table.getQualifiedName()));
            }
        }
        return files;
    }
}
