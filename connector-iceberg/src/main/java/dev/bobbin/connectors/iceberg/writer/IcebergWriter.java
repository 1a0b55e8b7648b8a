package dev.bobbin.connectors.iceberg.writer;

import com.google.common.io.Closer;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.PendingFiles;
import dev.bobbin.formats.parquet.write.ParquetWriter;
import dev.bobbin.spi.write.TableWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Writes one file at a time for each partition that it sees. Rows are buffered as compressed pages. Over its memory limit
 * it ends the largest row groups, which leaves their files open, so a small limit gives small row groups, not small files.
 */
public final class IcebergWriter implements TableWriter {
    /** A row group is a split, so this bounds the unit of a scan's parallelism. */
    private static final int MAX_ROW_GROUP_ROW_COUNT = 1 << 20;

    /** Bounds file descriptors and multipart uploads. */
    private static final int MAX_STARTED_FILE_COUNT = 128;

    private final class OpenFile {
        private final int partition;
        private final String location = factory.createLocation();
        private final ParquetWriter writer = factory.createWriter(location);
        private long retainedBytes;

        OpenFile(int partition) {
            this.partition = partition;
        }
    }

    private final FileStorage storage;
    private final DataFileFactory factory;
    private final PartitionIndex partitions;
    private final long memoryLimitBytes;
    private final long targetFileBytes;
    private final long targetRowGroupBytes;
    private final Map<Integer, OpenFile> openFiles = new TreeMap<>();

    /** The open files that have output, from the least to the most recently extended. */
    private final SequencedSet<OpenFile> startedFiles = new LinkedHashSet<>();

    private final List<WrittenFile> finishedFiles = new ArrayList<>();
    private final List<String> finishedLocations = new ArrayList<>();
    private final PendingFiles pendingFiles;
    private final RowGrouper grouper = new RowGrouper();
    private int[] rowPartitions = new int[0];
    private long retainedBytes;

    public IcebergWriter(FileStorage storage, String filePrefix, FileLayout layout, long memoryLimitBytes) {
        this.storage = storage;
        this.memoryLimitBytes = memoryLimitBytes / 4 * 3;
        pendingFiles = new PendingFiles(memoryLimitBytes / 4);
        factory = new DataFileFactory(storage, filePrefix, layout);
        partitions = new PartitionIndex(layout.getSpec());
        targetFileBytes = PropertyUtil.propertyAsLong(
                layout.properties(),
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT);
        targetRowGroupBytes = PropertyUtil.propertyAsLong(
                layout.properties(),
                TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES,
                TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES_DEFAULT);
    }

    @Override
    public void append(Batch batch) {
        rowPartitions = Buffers.ensureLength(rowPartitions, batch.rowCount());
        partitions.assignPartitions(batch, rowPartitions);
        grouper.forEachGroup(
                rowPartitions, batch.rowCount(), partitions.getPartitionCount(), (partition, rows, count) -> {
                    OpenFile file = openFiles.computeIfAbsent(partition, OpenFile::new);
                    file.writer.append(batch, rows, count);
                    long bufferedBytes = file.writer.getBufferedBytes();
                    if (file.writer.getWrittenBytes() + bufferedBytes >= targetFileBytes) {
                        finishFile(file);
                    } else if (bufferedBytes >= targetRowGroupBytes
                            || file.writer.getBufferedRowCount() >= MAX_ROW_GROUP_ROW_COUNT) {
                        finishRowGroup(file);
                    } else {
                        setRetainedBytes(file, file.writer.getRetainedBytes());
                    }
                    if (retainedBytes > memoryLimitBytes) {
                        releaseMemory();
                    }
                });
    }

    /** Frees a quarter of the limit, so that the files are not sorted again for every batch. */
    private void releaseMemory() {
        List<OpenFile> largestFirst = new ArrayList<>(openFiles.values());
        largestFirst.sort(Comparator.comparingLong(file -> -file.retainedBytes));
        for (OpenFile file : largestFirst) {
            if (retainedBytes <= memoryLimitBytes / 4 * 3) {
                return;
            }
            long previousBytes = file.retainedBytes;
            if (previousBytes > 0) {
                finishRowGroup(file);
            }
            // What remains is an upload buffer or the writer itself, which only the end of the file frees.
            if (file.retainedBytes > previousBytes / 2) {
                finishFile(file);
            }
        }
    }

    private void finishRowGroup(OpenFile file) {
        file.writer.finishRowGroup();
        setRetainedBytes(file, file.writer.getRetainedBytes());
        startedFiles.addLast(file);
        if (startedFiles.size() > MAX_STARTED_FILE_COUNT) {
            finishFile(startedFiles.getFirst());
        }
    }

    private void finishFile(OpenFile file) {
        finishedLocations.add(file.location);
        finishedFiles.add(factory.describeFile(
                file.location, partitions.getValues(file.partition), file.writer.finish(pendingFiles::add)));
        openFiles.remove(file.partition);
        startedFiles.remove(file);
        setRetainedBytes(file, 0);
    }

    private void setRetainedBytes(OpenFile file, long sizeBytes) {
        retainedBytes += sizeBytes - file.retainedBytes;
        file.retainedBytes = sizeBytes;
    }

    @Override
    public List<byte[]> finish() {
        List.copyOf(openFiles.values()).forEach(this::finishFile);
        pendingFiles.awaitAll();
        return finishedFiles.stream().map(RecordCodec::encode).toList();
    }

    @Override
    public long getWrittenBytes() {
        return finishedFiles.stream().mapToLong(WrittenFile::sizeBytes).sum();
    }

    @Override
    public void abort() {
        try (Closer closer = Closer.create()) {
            pendingFiles.abandonAll();
            closer.register(() -> storage.deleteFiles(finishedLocations));
            openFiles.values().forEach(file -> closer.register(file.writer::close));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            openFiles.clear();
            startedFiles.clear();
        }
    }
}
