package dev.bobbin.core.codec;

import dev.bobbin.core.vector.Batch;
import java.util.stream.IntStream;

/**
 * Encodes batches as frames: a {@link FrameHeader}, then each column's length and bytes. A block is any number of frames. Each
 * column takes the {@link IntegerForm} or {@link TextForm} that suits it (journal/row-path.md). The length of a
 * column with a {@link ColumnTransform} is stored with its bits inverted.
 */
public final class BatchEncoder {
    private final BatchTransform transform;
    private final ColumnEncoder[] columns;
    private final int[] latestSizes;
    private final ByteSink columnBytes = new ByteSink();
    private final ByteSink frameBytes = new ByteSink();

    public BatchEncoder(int columnCount) {
        this(BatchTransform.createIdentity(columnCount));
    }

    /** Creates an encoder for batches of the stored columns of {@code transform}. */
    BatchEncoder(BatchTransform transform) {
        this.transform = transform;
        int columnCount = transform.getStoredStart(transform.getColumnCount());
        latestSizes = new int[columnCount];
        columns = IntStream.range(0, columnCount)
                .mapToObj(_ -> new ColumnEncoder())
                .toArray(ColumnEncoder[]::new);
    }

    /** Appends one frame to {@code sink}. */
    public void encode(Batch batch, ByteSink sink) {
        encode(batch, 0, batch.rowCount(), 0, sink);
    }

    /** Appends a frame of {@code count} rows from {@code offset}, which belong to {@code bucket}. */
    void encode(Batch batch, int offset, int count, int bucket, ByteSink sink) {
        frameBytes.reset();
        for (int column = 0; column < transform.getColumnCount(); column++) {
            columnBytes.reset();
            ColumnTransform columnTransform = transform.getTransform(column);
            if (columnTransform != null) {
                TransformDecoder.writeHeader(columnTransform, columnBytes);
            }
            for (int stored = transform.getStoredStart(column);
                    stored < transform.getStoredStart(column + 1);
                    stored++) {
                int start = columnBytes.size();
                columns[stored].write(batch.getColumn(stored), offset, count, columnBytes);
                latestSizes[stored] = columnBytes.size() - start;
            }
            frameBytes.writeVariableLong(columnTransform == null ? columnBytes.size() : ~columnBytes.size());
            frameBytes.writeAll(columnBytes);
        }
        new FrameHeader(count, bucket, frameBytes.size()).write(sink);
        sink.writeAll(frameBytes);
    }

    ColumnEncoder getColumn(int column) {
        return columns[column];
    }

    /** Returns the size of a column in the latest frame. */
    int getLatestSizeBytes(int column) {
        return latestSizes[column];
    }
}
