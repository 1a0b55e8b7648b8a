package dev.bobbin.connectors.iceberg.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.scan.IcebergSplit.DeletionVector;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.RowGroupSource;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads delete files. Equality deletes apply to many data files, so they are cached. */
final class DeleteLoader {
    private static final int BYTES_PER_KEY_VALUE = 96;
    private static final long MAX_KEY_VALUE_COUNT = Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_KEY_VALUE;

    /** @param keys by the compared fields, a loader for the keys of each delete file. A split that is opened ahead must not hold them yet. */
    record DeletedRows(
            Roaring64NavigableMap positions, Map<List<Types.NestedField>, List<Supplier<Set<List<Value>>>>> keys) {}

    private record KeyFile(FileEntry file, long importId, String version, List<Types.NestedField> fields) {}

    private final FileStorage storage;
    private final FooterCache footers;
    private final Cache<KeyFile, Set<List<Value>>> deletedKeys = Caffeine.newBuilder()
            .maximumWeight(MAX_KEY_VALUE_COUNT)
            .weigher((KeyFile _, Set<List<Value>> keys) ->
                    1 + keys.stream().mapToInt(List::size).sum())
            .build();

    DeleteLoader(FileStorage storage, FooterCache footers) {
        this.storage = storage;
        this.footers = footers;
    }

    /** Of the deleted positions, the result has only those from {@code startRow} to before {@code endRow}. */
    DeletedRows loadDeletes(
            SnapshotDescriptor snapshot,
            List<IcebergSplit.Delete> deletes,
            FileEntry dataFile,
            long startRow,
            long endRow) {
        DeletedRows rows = new DeletedRows(new Roaring64NavigableMap(), new LinkedHashMap<>());
        forEachPosition(deletes, dataFile, position -> {
            if (position >= startRow && position < endRow) {
                rows.positions().addLong(position);
            }
        });
        AtomicLong keyValueCount = new AtomicLong();
        for (IcebergSplit.Delete delete : deletes) {
            if (delete instanceof IcebergSplit.EqualityDeletes(FileEntry file, long importId, List<Integer> fieldIds)) {
                List<Types.NestedField> fields =
                        fieldIds.stream().map(snapshot::getEqualityField).toList();
                FooterCache.CurrentFile current = footers.getCurrentFile(storage, file, importId);
                rows.keys().computeIfAbsent(fields, _ -> new ArrayList<>()).add(() -> {
                    Set<List<Value>> keys = loadKeys(current, importId, fields);
                    checkKeyValueCount(keyValueCount.addAndGet((long) keys.size() * fields.size()), dataFile);
                    return keys;
                });
            }
        }
        return rows;
    }

    PositionDeleteIndex loadPositions(List<IcebergSplit.Delete> deletes, FileEntry dataFile) {
        PositionDeleteIndex positions = Deletes.toPositionIndex(CloseableIterable.<Long>empty());
        forEachPosition(deletes, dataFile, positions::delete);
        return positions;
    }

    private void forEachPosition(List<IcebergSplit.Delete> deletes, FileEntry dataFile, LongConsumer consumer) {
        for (IcebergSplit.Delete delete : deletes) {
            switch (delete) {
                case IcebergSplit.PositionDeletes file -> readPositions(file, dataFile, consumer);
                case DeletionVector vector -> loadVector(vector, dataFile).forEach(consumer);
                case IcebergSplit.EqualityDeletes _ -> {}
            }
        }
    }

    private static void checkKeyValueCount(long count, FileEntry file) {
        if (count > MAX_KEY_VALUE_COUNT) {
            throw new BobbinException(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "The equality deletes of %s have over %d values, which is all that fit in memory; compact the table"
                            .formatted(file.location(), MAX_KEY_VALUE_COUNT));
        }
    }

    private void readPositions(IcebergSplit.PositionDeletes deletes, FileEntry dataFile, LongConsumer consumer) {
        Value path = Value.of(dataFile.location());
        Expression.Literal literal = new Expression.Literal(VarcharType.VARCHAR, path);
        Expression isOwnPath = new Expression.Call(
                Operators.EQUAL,
                List.of(new Expression.ColumnReference(0, VarcharType.VARCHAR), literal),
                SimpleType.BOOLEAN);
        BytesVector ownPath = (BytesVector) Vector.of(VarcharType.VARCHAR, List.of(path));
        readBatches(
                footers.getCurrentFile(storage, deletes.file(), deletes.importId()),
                deletes.importId(),
                List.of(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS),
                isOwnPath,
                batch -> selectPositions(
                        batch.getColumn(0), (LongVector) batch.getColumn(1).flatten(), ownPath, consumer));
    }

    private static void selectPositions(
            Vector paths, LongVector positions, BytesVector ownPath, LongConsumer consumer) {
        BytesVector pathValues = (BytesVector) paths.getBase();
        int matchingEntry = -1;
        for (int row = 0; row < positions.size(); row++) {
            int entry = paths.getBaseRow(row);
            if (entry == matchingEntry || (!paths.isNull(row) && ownPath.hasEqualBytes(0, pathValues, entry))) {
                if (positions.isNull(row)) {
                    throw new BobbinException(
                            ConnectorErrorCode.FILE_CORRUPT,
                            "A delete file of %s has a null position".formatted(ownPath.getString(0)));
                }
                matchingEntry = entry;
                consumer.accept(positions.values()[row]);
            }
        }
    }

    private PositionDeleteIndex loadVector(DeletionVector vector, FileEntry dataFile) {
        byte[] bytes = new byte[Math.toIntExact(vector.sizeBytes())];
        try (InputFile file = storage.openFile(vector.file())) {
            file.read(vector.offset(), bytes, 0, bytes.length);
        }
        return DeletionVectors.parseVector(
                bytes,
                FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                        .ofPositionDeletes()
                        .withFormat(FileFormat.PUFFIN)
                        .withPath(vector.file().location())
                        .withFileSizeInBytes(vector.file().sizeBytes())
                        .withRecordCount(vector.rowCount())
                        .withReferencedDataFile(dataFile.location())
                        .withContentOffset(vector.offset())
                        .withContentSizeInBytes(vector.sizeBytes())
                        .build());
    }

    private Set<List<Value>> loadKeys(FooterCache.CurrentFile file, long importId, List<Types.NestedField> fields) {
        KeyFile deletes = new KeyFile(file.entry(), importId, file.version(), fields);
        return deletedKeys.get(deletes, _ -> {
            Set<List<Value>> keys = new HashSet<>();
            readBatches(file, importId, fields, Expression.TRUE, batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                    keys.add(IcebergTypes.getRow(batch, row));
                    checkKeyValueCount((long) keys.size() * deletes.fields().size(), deletes.file());
                }
            });
            return keys;
        });
    }

    private void readBatches(
            FooterCache.CurrentFile current,
            long importId,
            List<Types.NestedField> fields,
            Expression pruningPredicate,
            Consumer<Batch> consumer) {
        FileEntry file = current.entry();
        ParquetFooter footer = current.footer();
        List<ColumnBinding> bindings = fields.stream()
                .map(new FieldBinder(footer.schema(), null, _ -> Optional.empty(), null)::bind)
                .toList();
        if (!bindings.stream().allMatch(ColumnBinding.Stored.class::isInstance)) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CORRUPT,
                    "Delete file %s lacks one of the fields %s".formatted(file.location(), fields));
        }
        ScanRequest all = ScanRequest.ofColumns(
                bindings.stream().map(ColumnBinding::column).toList());
        ScanRequest request = new ScanRequest(
                all.columns(), all.outputColumns(), List.of(), pruningPredicate, all.progressListener());
        for (ParquetFooter.RowGroup rowGroup : footer.rowGroups()) {
            try (BatchSource scan =
                    RowGroupSource.openScan(() -> storage.openFile(file, importId), rowGroup, bindings, request)) {
                for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
                    consumer.accept(batch);
                }
            }
        }
    }
}
