package dev.bobbin.core.codec;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of {@link BatchEncoder}. It skips the columns that are not asked for. */
public final class BatchDecoder {
    private final List<Integer> outputColumns;
    private final @Nullable FrameColumn[] columns;
    private final List<FrameColumn> decodedColumns;

    public BatchDecoder(List<Type> types) {
        this(types, IntStream.range(0, types.size()).boxed().toList(), Map.of());
    }

    /**
     * Creates a decoder that returns {@code outputColumns}, which are indexes into the encoded {@code types}.
     *
     * @param textCodes by encoded column, the code that it has in all frames, and that is returned in place of its text
     */
    public BatchDecoder(List<Type> types, List<Integer> outputColumns, Map<Integer, TextCode> textCodes) {
        this.outputColumns = outputColumns;
        columns = new FrameColumn[types.size()];
        IntegerDecoder integers = new IntegerDecoder();
        outputColumns.forEach(
                column -> columns[column] = new FrameColumn(types.get(column), textCodes.get(column), integers));
        decodedColumns = outputColumns.stream()
                .distinct()
                .map(column -> requireNonNull(columns[column]))
                .toList();
    }

    /** One column of successive frames. */
    private static final class FrameColumn {
        private final ByteCursor cursor = new ByteCursor();
        private final ColumnDecoder plainDecoder;
        private final TransformDecoder transformDecoder;
        private final ColumnBuffer merged;
        private boolean transformed;
        private int bucket;
        private @Nullable Vector values;

        FrameColumn(Type type, @Nullable TextCode code, IntegerDecoder integers) {
            plainDecoder = new ColumnDecoder(type, integers);
            transformDecoder = new TransformDecoder(type.getRepresentation(), code != null, integers);
            merged = new ColumnBuffer(code == null ? type : code.getType());
        }

        void decode(int rowCount) {
            transformDecoder.flush(merged);
            values =
                    transformed ? transformDecoder.read(cursor, rowCount, bucket) : plainDecoder.read(cursor, rowCount);
        }

        void merge(int rowCount) {
            if (transformed) {
                transformDecoder.append(cursor, rowCount, bucket, merged);
            } else {
                decode(rowCount);
                mergeDecoded();
            }
        }

        void mergeDecoded() {
            merged.append(requireNonNull(values));
        }
    }

    /** Reads one frame from the position of {@code block}. The batch is valid until the next call, without the block. */
    public Batch decode(ByteBuffer block) {
        int rowCount = loadFrame(block);
        for (FrameColumn column : decodedColumns) {
            column.decode(rowCount);
        }
        return createBatch(rowCount);
    }

    /** Starts a batch of several frames. */
    void startMerge() {
        decodedColumns.forEach(column -> column.merged.reset());
    }

    /** Adds the next frame of {@code block} to that batch. */
    void mergeFrame(ByteBuffer block) {
        int rowCount = loadFrame(block);
        for (FrameColumn column : decodedColumns) {
            column.merge(rowCount);
        }
    }

    /** Adds the latest result of {@link #decode} to that batch. */
    void mergeDecodedFrame() {
        decodedColumns.forEach(FrameColumn::mergeDecoded);
    }

    /** Does not count transformed columns, whose values are short. */
    long getMergedBytes() {
        long sizeBytes = 0;
        for (FrameColumn column : decodedColumns) {
            sizeBytes += column.merged.getSizeBytes();
        }
        return sizeBytes;
    }

    /** Returns the merged frames, which are valid until the next {@link #startMerge}. */
    Batch finishMerge(int rowCount) {
        for (FrameColumn column : decodedColumns) {
            if (column.transformDecoder.getPendingRowCount() == rowCount) {
                column.values = column.transformDecoder.restorePending();
            } else {
                column.transformDecoder.flush(column.merged);
                column.values = column.merged.build();
            }
        }
        return createBatch(rowCount);
    }

    /** Returns the frame's row count. */
    private int loadFrame(ByteBuffer block) {
        FrameHeader frame = FrameHeader.read(block);
        for (FrameColumn column : columns) {
            int header = FrameHeader.readInt(block);
            int length = header < 0 ? ~header : header;
            if (column == null) {
                block.position(block.position() + length);
            } else {
                column.cursor.load(block, length);
                column.transformed = header < 0;
                column.bucket = frame.bucket();
            }
        }
        return frame.rowCount();
    }

    private Batch createBatch(int rowCount) {
        Vector[] output = new Vector[outputColumns.size()];
        Arrays.setAll(output, i -> requireNonNull(requireNonNull(columns[outputColumns.get(i)]).values));
        return new Batch(rowCount, output);
    }
}
