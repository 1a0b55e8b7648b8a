package dev.bobbin.connectors.files;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.text.CsvRecords;
import dev.bobbin.formats.text.LargeRowPermit;
import dev.bobbin.formats.text.OrderCheck;
import dev.bobbin.formats.text.OrderVerifier;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.formats.text.TextColumn;
import dev.bobbin.formats.text.TextFile;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.formats.text.TextRecord;
import dev.bobbin.formats.text.TextRecords;
import dev.bobbin.formats.text.TextScanProgress;
import dev.bobbin.formats.text.TextValues;
import dev.bobbin.formats.text.TypeInference;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.scan.ChainedSource;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.EmptySource;
import dev.bobbin.spi.scan.FilteringScan;
import dev.bobbin.spi.scan.RowObjectSource;
import dev.bobbin.spi.statistics.TableSampler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Directories of CSV or JSON Lines files. A split is a range of one file, and types are inferred from the first rows of each file. */
final class TextFormat implements TableFormat {
    /** The rows that are inspected in a table, in equal shares from its files, but no fewer than the minimum from each. */
    private static final int INSPECTED_ROW_COUNT = 50_000;

    private static final int MIN_INSPECTED_ROW_COUNT = 200;
    private static final long MAX_INSPECTED_BYTES_PER_FILE = 64 << 20;
    private static final int FILES_PER_INSPECTION = 128;
    private static final int MAX_COLUMN_COUNT = 50_000;

    /**
     * The rows to scan in one file.
     *
     * @param pathColumns the scanned columns that the file's path has and its first rows lack
     * @param sampledColumns the scanned columns of which the inspected rows say more than the SQL type
     * @param orderChecks by column name, for the parts whose order the query depends on
     * @param requiresKnownFields true for a scan of all columns, which must not omit a field that the inspected rows lack
     */
    record TextSplit(
            DataFile file,
            @Nullable InspectedBytes inspectedBytes,
            RowRange range,
            List<String> pathColumns,
            Map<String, TextColumn> sampledColumns,
            Map<String, List<OrderCheck>> orderChecks,
            boolean requiresKnownFields) {}

    /**
     * The result of inspecting the first rows of a file.
     *
     * @param pathColumns the partition keys that these rows lack
     * @param sampleEndOffset an offset after these rows, or 0 if one is too large for the sample
     * @param complete whether they are all of its rows
     */
    record FileHead(
            FileEntry entry,
            @Nullable InspectedBytes inspectedBytes,
            List<String> pathColumns,
            int inspectedRowCount,
            long sampleEndOffset,
            long estimatedRowCount,
            boolean complete) {}

    /** The start of a file from which the plan has its columns. It is recorded only if other hosts may have copies. */
    record InspectedBytes(long sizeBytes, long contentHash) {}

    private record Inspection(
            FileHead head, Map<String, TypeInference> columns, boolean hasUnnamedData, boolean hasDetectedHeader) {}

    private record TableInspection(List<FileHead> heads, Map<String, TypeInference> columns) {}

    private record Search(Map<String, TypeInference> columns, boolean isComplete) {}

    private static final class LargeRowException extends RuntimeException {}

    interface RecordsOpener {
        TextRecords openRecords(TextFile file, TextOptions options, RowRange range);
    }

    private final FileStorage storage;
    private final ContentHashes hashes;
    private final long maxSearchedBytes;
    private final RecordsOpener opener;

    TextFormat(FileStorage storage, ContentHashes hashes, long maxSearchedBytes, RecordsOpener opener) {
        this.maxSearchedBytes = maxSearchedBytes;
        this.hashes = hashes;
        this.storage = storage;
        this.opener = opener;
    }

    @Override
    public TableContents loadContents(
            TableDirectory directory,
            TableDeclaration declaration,
            List<FileEntry> files,
            UnreadableFiles unreadableFiles) {
        declaration.columns().forEach((name, type) -> {
            if (!TextValues.isSupported(type)) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Column %s of %s is declared as %s, which text files cannot have; declare varchar and use CAST"
                                .formatted(name, directory.location(), type));
            }
        });
        TableInspection inspection = inspectFiles(directory, declaration, files, unreadableFiles);
        unreadableFiles.requireReadableFile(files.size());
        List<FileHead> heads = inspection.heads();
        boolean isInspectionComplete = heads.stream().allMatch(FileHead::complete);
        Map<String, Type> types = new LinkedHashMap<>();
        Map<String, TextColumn> sampledColumns = new HashMap<>();
        Map<String, Map<List<Integer>, String>> orderErrors = new HashMap<>();
        Map<String, List<OrderCheck>> orderChecks = new HashMap<>();
        Set<String> searchedNames = Set.copyOf(Maps.filterEntries(
                        inspection.columns(),
                        column -> declaration.inferColumns()
                                && column.getValue().needsLaterValues()
                                && !declaration.columns().containsKey(column.getKey()))
                .keySet());
        boolean isSearchComplete = searchValues(directory, inspection, searchedNames, unreadableFiles);
        inspection.columns().forEach((name, inference) -> {
            boolean complete = isInspectionComplete || (isSearchComplete && searchedNames.contains(name));
            TextColumn column = inference.toColumn(name, complete);
            Type type = inference.getType(complete);
            types.put(name, type);
            if (!declaration.inferColumns() || declaration.columns().containsKey(name)) {
                return;
            }
            if (!column.equals(TextColumn.of(name, type, true))) {
                sampledColumns.put(name, column);
            }
            orderChecks.put(name, inference.listOrderChecks(complete));
            orderErrors.put(
                    name,
                    Maps.transformValues(inference.listTextCauses(complete), TableDeclaration::describeOrderError));
        });
        List<PartitionPath> partitions = directory.listPartitions(files);
        List<Column> columns = declaration.resolveColumns(types, partitions);
        orderErrors.putAll(declaration.findPartitionOrderErrors(types.keySet(), partitions));
        TableDirectory table = directory.withHiddenColumns(columns);
        List<FileHead> sampledHeads =
                heads.stream().filter(head -> head.sampleEndOffset() > 0).toList();
        TableSampler sampler = new TableSampler(sampledHeads.size(), index -> {
            FileHead head = sampledHeads.get(index);
            TextSplit split = new TextSplit(
                    directory.toDataFile(head.entry()),
                    null,
                    new RowRange(0, head.sampleEndOffset()),
                    head.pathColumns(),
                    Map.of(),
                    Map.of(),
                    false);
            return new TableSampler.Part(
                    head.inspectedRowCount(),
                    column -> openFile(
                            table, new TextFile(storage, head.entry()), split, ScanRequest.ofColumns(List.of(column))));
        });
        return new TextFileTable(
                columns,
                declaration.inferColumns(),
                sampledColumns,
                orderErrors,
                orderChecks,
                Set.of(),
                table,
                heads,
                unreadableFiles,
                sampler);
    }

    private TableInspection inspectFiles(
            TableDirectory directory,
            TableDeclaration declaration,
            List<FileEntry> files,
            UnreadableFiles unreadableFiles) {
        int rowLimit = Math.max(MIN_INSPECTED_ROW_COUNT, INSPECTED_ROW_COUNT / files.size());
        List<FileHead> heads = new ArrayList<>();
        Map<String, TypeInference> inferences = new LinkedHashMap<>();
        CsvHeaders headers = new CsvHeaders();
        boolean hasUnnamedData = false;
        for (List<FileEntry> group : Lists.partition(files, FILES_PER_INSPECTION)) {
            for (Inspection inspection : unreadableFiles.loadReadable(
                    group,
                    ParallelLoader.MAX_CONCURRENT_READS,
                    entry -> inspectFile(directory, entry, rowLimit, declaration.inferColumns()))) {
                heads.add(inspection.head());
                hasUnnamedData |= inspection.hasUnnamedData();
                if (inspection.hasDetectedHeader()) {
                    headers.addFile(
                            inspection.head().entry(), inspection.columns().keySet());
                }
                inspection
                        .columns()
                        .forEach((name, column) ->
                                getInference(inferences, name, directory).addAll(column));
            }
        }
        if (headers.rejectUnrelatedFiles(unreadableFiles)) {
            List<FileEntry> readableFiles = files.stream()
                    .filter(file -> !unreadableFiles.containsFile(file))
                    .toList();
            return inspectFiles(directory, declaration, readableFiles, unreadableFiles);
        }
        if (!hasUnnamedData) {
            inferences.remove(CsvRecords.UNNAMED_COLUMN);
        }
        return new TableInspection(heads, inferences);
    }

    private Inspection inspectFile(TableDirectory directory, FileEntry entry, int rowLimit, boolean infersColumns) {
        PartitionPath partition = directory.getPartition(entry);
        try (LargeRowPermit permit = new LargeRowPermit();
                TextFile file = new TextFile(storage, entry, permit::acquire)) {
            TextRecords records = openRecords(file, directory.options(), partition, RowRange.ALL);
            Map<String, TypeInference> seen = new LinkedHashMap<>();
            int rowCount = 0;
            for (long sizeBytes = 0;
                    rowCount < rowLimit && sizeBytes < MAX_INSPECTED_BYTES_PER_FILE && records.hasNext();
                    rowCount++) {
                TextRecord record = records.next();
                sizeBytes += record.getSizeBytes();
                record.describeFields(
                        _ -> true,
                        name -> infersColumns || partition.values().containsKey(name)
                                ? getInference(seen, name, directory)
                                : new TypeInference());
            }
            boolean complete = !records.hasNext();
            if (records instanceof CsvRecords csv) {
                csv.checkInspectedRows();
            }
            Map<String, TypeInference> columns = records instanceof CsvRecords csv ? csv.orderColumns(seen) : seen;
            List<String> pathColumns = partition.values().keySet().stream()
                    .filter(key -> !columns.containsKey(key))
                    .toList();
            long readBytes = file.getReadBytes();
            return new Inspection(
                    new FileHead(
                            entry,
                            directory.mayHaveCopies()
                                    ? new InspectedBytes(readBytes, hashes.hashPrefix(entry, readBytes, () -> {}))
                                    : null,
                            pathColumns,
                            rowCount,
                            permit.isHeld() ? 0 : file.getOffset(),
                            Math.round(rowCount / file.getReadFraction()),
                            complete),
                    columns,
                    columns.containsKey(CsvRecords.UNNAMED_COLUMN)
                            && !(records instanceof CsvRecords csv && csv.hasRowNumbers()),
                    records instanceof CsvRecords && directory.options().header() == null);
        }
    }

    /** Adds the later values of the columns {@code names} to their inferences, and returns whether those are all of them. */
    private boolean searchValues(
            TableDirectory directory, TableInspection inspection, Set<String> names, UnreadableFiles unreadableFiles) {
        List<FileEntry> files = inspection.heads().stream()
                .filter(head -> !names.isEmpty() && !head.complete())
                .map(FileHead::entry)
                .toList();
        long maxBytes = Math.min(MAX_INSPECTED_BYTES_PER_FILE, maxSearchedBytes / Math.max(1, files.size()));
        boolean isComplete = true;
        for (List<FileEntry> group : Lists.partition(files, FILES_PER_INSPECTION)) {
            for (Search search : unreadableFiles.loadReadable(group, ParallelLoader.MAX_CONCURRENT_READS, entry -> {
                try (LargeRowPermit permit = new LargeRowPermit()) {
                    return searchFile(directory, entry, names, maxBytes, _ -> false, permit::acquire);
                }
            })) {
                isComplete &= search.isComplete();
                search.columns()
                        .forEach((name, column) -> getInference(inspection.columns(), name, directory)
                                .addAll(column));
            }
        }
        return isComplete;
    }

    /** @param stopCondition is tested after each row */
    private Search searchFile(
            TableDirectory directory,
            FileEntry entry,
            Set<String> names,
            long maxBytes,
            Predicate<Map<String, TypeInference>> stopCondition,
            Runnable largeRowListener) {
        Map<String, TypeInference> seen = new LinkedHashMap<>();
        try (TextFile file = new TextFile(storage, entry, largeRowListener)) {
            file.omitLineNumbers();
            TextRecords records = openRecords(file, directory.options(), directory.getPartition(entry), RowRange.ALL);
            for (long sizeBytes = 0; sizeBytes < maxBytes && !stopCondition.test(seen) && records.hasNext(); ) {
                ThreadControl.yieldIfNeeded();
                TextRecord record = records.next();
                sizeBytes += Math.max(1, record.getSizeBytes());
                record.describeFields(names::contains, name -> getInference(seen, name, directory));
            }
            return new Search(seen, !records.hasNext());
        } catch (BobbinException e) {
            // An invalid row fails only the queries that scan it.
            if (!e.getFailure().hasCode(ConnectorErrorCode.FILE_CORRUPT)) {
                throw e;
            }
            return new Search(seen, false);
        }
    }

    private static TypeInference getInference(
            Map<String, TypeInference> inferences, String name, TableDirectory directory) {
        TypeInference inference = inferences.computeIfAbsent(name, _ -> new TypeInference());
        if (inferences.size() > MAX_COLUMN_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The files in %s have more than %d columns; in %s, declare the needed ones and set inferColumns to false"
                            .formatted(directory.location(), MAX_COLUMN_COUNT, TextOptions.DECLARATION_FILE_NAME));
        }
        return inference;
    }

    @Override
    public BatchSource openSplit(TableDirectory directory, Split split, ScanRequest request) {
        TextSplit target = RecordCodec.decode(split.payload(), TextSplit.class);
        FileEntry entry = directory.toEntry(target.file());
        if (target.inspectedBytes() instanceof InspectedBytes(long sizeBytes, long contentHash)
                && hashes.hashPrefix(entry, sizeBytes, () -> {}) != contentHash) {
            throw entry.createChangedError();
        }
        BatchSource rows = openEarly(listener -> {
            TextFile file = new TextFile(storage, entry, listener);
            if (!request.valueColumnsByFlag().isEmpty()) {
                file.omitLineNumbers();
            }
            return new FilteringScan(
                    openFile(directory, file, target, request),
                    request.withProgressListener(
                            new TextScanProgress(file, target.range(), request.progressListener())));
        });
        return directory.mayHaveCopies()
                ? hashes.addReport(rows, split, entry, target.file(), request.progressListener())
                : rows;
    }

    /**
     * A task opens many splits ahead, so one that would hold a large row is opened again at its first read.
     *
     * @param scanOpener takes the listener for large rows
     */
    private static BatchSource openEarly(Function<Runnable, BatchSource> scanOpener) {
        AtomicBoolean isOpening = new AtomicBoolean(true);
        try {
            return scanOpener.apply(() -> {
                if (isOpening.get()) {
                    throw new LargeRowException();
                }
            });
        } catch (LargeRowException _) {
            List<Supplier<BatchSource>> sources = List.of(EmptySource::new, () -> scanOpener.apply(() -> {}));
            return new ChainedSource(Iterators.transform(sources.iterator(), Supplier::get));
        } finally {
            isOpening.set(false);
        }
    }

    private ColumnSource openFile(TableDirectory directory, TextFile file, TextSplit split, ScanRequest request) {
        List<Column> columns = request.columns();
        FileEntry entry = file.getEntry();
        Set<String> columnNames = columns.stream().map(Column::name).collect(Collectors.toSet());
        Set<String> declaredNames = Set.copyOf(directory.options().columnNames());
        try {
            PartitionPath partition = directory.getPartition(entry);
            TextRecords records = openRecords(file, directory.options(), partition, split.range());
            return new RowObjectSource<>(
                    Iterators.transform(records, record -> {
                        if (split.requiresKnownFields()) {
                            record.requireKnownFields(columnNames);
                        }
                        return record;
                    }),
                    columns,
                    column -> {
                        TextColumn textColumn = split.sampledColumns()
                                .getOrDefault(
                                        column.name(),
                                        TextColumn.of(
                                                column.name(), column.type(), !declaredNames.contains(column.name())));
                        return createAppender(
                                records,
                                textColumn,
                                split.orderChecks().getOrDefault(column.name(), List.of()).stream()
                                        .map(check -> createVerifier(directory, entry, textColumn, check, request))
                                        .collect(Collectors.toCollection(ArrayList::new)),
                                Suppliers.memoize(() -> partition.getValue(column, entry)),
                                split.pathColumns().contains(column.name()));
                    },
                    file::close,
                    TextRecord::getSizeBytes);
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private OrderVerifier createVerifier(
            TableDirectory directory, FileEntry entry, TextColumn column, OrderCheck check, ScanRequest request) {
        OrderVerifier.FileSearch search = condition -> {
            Predicate<Map<String, TypeInference>> isFound =
                    seen -> seen.values().stream().anyMatch(condition);
            return isFound.test(searchFile(directory, entry, Set.of(column.name()), Long.MAX_VALUE, isFound, () -> {})
                    .columns());
        };
        return new OrderVerifier(
                directory.location(), column, check, search, request.progressListener()::recordTextNotation);
    }

    /**
     * @param verifiers loses those that have finished
     * @param prunedByPath whether files are pruned by {@code partitionValue}, so that no row may have another
     */
    private static BiConsumer<TextRecord, VectorBuilder> createAppender(
            TextRecords records,
            TextColumn column,
            List<OrderVerifier> verifiers,
            Supplier<Value> partitionValue,
            boolean prunedByPath) {
        BiPredicate<TextRecord, VectorBuilder> canonicalAppender = records.createCanonicalAppender(column);
        return (row, builder) -> {
            if (!prunedByPath && verifiers.isEmpty() && canonicalAppender.test(row, builder)) {
                return;
            }
            Optional<Value> stored = row.findValue(column);
            if (stored.isPresent() && !verifiers.isEmpty()) {
                verifiers.forEach(verifier -> verifier.verifyValue(row, stored.get()));
                verifiers.removeIf(OrderVerifier::isFinished);
            }
            Value value = stored.orElseGet(partitionValue);
            if (prunedByPath && !value.equals(partitionValue.get())) {
                throw row.createError("the value of %s differs from that in the file's path".formatted(column.name()));
            }
            builder.appendValue(value);
        };
    }

    /** A file without a header has the declared columns that its path lacks. */
    private TextRecords openRecords(TextFile file, TextOptions options, PartitionPath partition, RowRange range) {
        List<String> storedNames = options.columnNames().stream()
                .filter(name -> !partition.values().containsKey(name))
                .toList();
        return opener.openRecords(file, options.withColumnNames(storedNames), range);
    }
}
