package dev.bobbin.connectors.iceberg.writer;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.PendingFiles;
import dev.bobbin.formats.parquet.write.ParquetWriter;
import dev.bobbin.spi.write.TableWriter;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.CloseableIterable;

/** Writes the new rows of a DELETE, an UPDATE or a MERGE to data files, and the positions of the old ones to a delete file for each data file. */
public final class RowChangeWriter implements TableWriter {
    /** Upper estimates for the compressed bitmaps. */
    private static final int BYTES_PER_POSITION = 4;

    private static final int BYTES_PER_DATA_FILE = 2048;

    private static final class Deletions {
        private final PositionDeleteIndex positions = Deletes.toPositionIndex(CloseableIterable.<Long>empty());
        private long removedRowCount;
    }

    private final FileStorage storage;
    private final IcebergWriter rowWriter;
    private final DataFileFactory factory;
    private final PendingFiles pendingFiles;
    private final int[] dataColumns;
    private final long positionLimitBytes;
    private final Map<String, Deletions> deletionsByFile = new TreeMap<>();
    private final List<WrittenFile> deleteFiles = new ArrayList<>();
    private final List<String> deleteLocations = new ArrayList<>();
    private long positionBytes;

    public RowChangeWriter(FileStorage storage, String filePrefix, FileLayout layout, long memoryLimitBytes) {
        this.storage = storage;
        rowWriter = new IcebergWriter(storage, filePrefix, layout, memoryLimitBytes / 4 * 3);
        factory = new DataFileFactory(storage, filePrefix, layout);
        pendingFiles = new PendingFiles(memoryLimitBytes / 8);
        positionLimitBytes = memoryLimitBytes / 8;
        dataColumns =
                IntStream.range(0, layout.getFileSchema().columns().size()).toArray();
    }

    public static BobbinException createMultipleMatchesError() {
        return new BobbinException(
                StandardErrorCode.MERGE_TARGET_ROW_MULTIPLE_MATCHES,
                "One MERGE target table row matched more than one source row");
    }

    @Override
    public void append(Batch batch) {
        Vector paths = batch.getColumn(dataColumns.length);
        Vector positions = batch.getColumn(dataColumns.length + 1);
        boolean[] addsRow =
                ((BooleanVector) batch.getColumn(dataColumns.length + 2).flatten()).values();
        BytesVector pathValues = (BytesVector) paths.getBase();
        int[] addedRows = new int[batch.rowCount()];
        int addedCount = 0;
        Deletions deletions = null;
        int previousPath = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (addsRow[row]) {
                addedRows[addedCount++] = row;
            }
            if (paths.isNull(row)) {
                continue;
            }
            int path = paths.getBaseRow(row);
            if (deletions == null
                    || (path != previousPath && !pathValues.hasEqualBytes(path, pathValues, previousPath))) {
                deletions = deletionsByFile.computeIfAbsent(pathValues.getString(path), _ -> {
                    positionBytes += BYTES_PER_DATA_FILE;
                    return new Deletions();
                });
                previousPath = path;
            }
            long position = ((LongVector) positions.getBase()).values()[positions.getBaseRow(row)];
            if (deletions.positions.isDeleted(position)) {
                throw createMultipleMatchesError();
            }
            deletions.positions.delete(position);
            deletions.removedRowCount += addsRow[row] ? 0 : 1;
            positionBytes += BYTES_PER_POSITION;
        }
        if (addedCount > 0) {
            Batch rows = batch.selectColumns(dataColumns);
            rowWriter.append(addedCount == rows.rowCount() ? rows : rows.gather(addedRows, addedCount));
        }
        if (positionBytes > positionLimitBytes) {
            writeDeleteFiles();
        }
    }

    private void writeDeleteFiles() {
        deletionsByFile.forEach(this::writeDeleteFile);
        deletionsByFile.clear();
        positionBytes = 0;
    }

    private void writeDeleteFile(String dataFile, Deletions deletions) {
        String location = factory.createLocation();
        deleteLocations.add(location);
        try (ParquetWriter writer = factory.createDeleteWriter(location)) {
            int[] rows = IntStream.range(0, Batch.TARGET_ROW_COUNT).toArray();
            LongBuffer positions = LongBuffer.allocate(rows.length);
            Runnable flush = () -> {
                int count = positions.position();
                writer.append(
                        new Batch(
                                count,
                                ConstantVector.of(VarcharType.VARCHAR, Value.of(dataFile), count),
                                new LongVector(count, positions.array(), null)),
                        rows,
                        count);
                positions.clear();
                ThreadControl.yieldIfNeeded();
            };
            deletions.positions.forEach(position -> {
                if (!positions.hasRemaining()) {
                    flush.run();
                }
                positions.put(position);
            });
            flush.run();
            ParquetWriter.Summary summary = writer.finish(pendingFiles::add);
            deleteFiles.add(new WrittenFile(
                    location,
                    summary.sizeBytes(),
                    summary.rowCount(),
                    List.of(),
                    List.of(),
                    List.of(),
                    new WrittenFile.Deletion(dataFile, deletions.removedRowCount)));
        }
    }

    @Override
    public List<byte[]> finish() {
        writeDeleteFiles();
        List<byte[]> files = new ArrayList<>(rowWriter.finish());
        pendingFiles.awaitAll();
        deleteFiles.forEach(file -> files.add(RecordCodec.encode(file)));
        return files;
    }

    @Override
    public long getWrittenBytes() {
        return rowWriter.getWrittenBytes()
                + deleteFiles.stream().mapToLong(WrittenFile::sizeBytes).sum();
    }

    @Override
    public void abort() {
        pendingFiles.abandonAll();
        try {
            storage.deleteFiles(deleteLocations);
        } finally {
            rowWriter.abort();
        }
    }
}
