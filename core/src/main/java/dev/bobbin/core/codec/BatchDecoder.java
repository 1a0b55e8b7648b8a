package dev.bobbin.core.codec;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of {@link BatchEncoder}. It skips the columns that are not asked for. */
public final class BatchDecoder {
    private final List<Integer> outputColumns;
    private final @Nullable FrameColumn[] columns;
    private final List<FrameColumn> decodedColumns;

    public BatchDecoder(List<Type> types) {
        this(types, IntStream.range(0, types.size()).boxed().toList());
    }

    /** Creates a decoder that returns {@code outputColumns}, which are indexes into the encoded {@code types}. */
    public BatchDecoder(List<Type> types, List<Integer> outputColumns) {
        this.outputColumns = outputColumns;
        columns = new FrameColumn[types.size()];
        IntegerDecoder integers = new IntegerDecoder();
        outputColumns.forEach(column -> columns[column] = new FrameColumn(types.get(column), integers));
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
        private @Nullable Vector values;

        FrameColumn(Type type, IntegerDecoder integers) {
            plainDecoder = new ColumnDecoder(type, integers);
            transformDecoder = new TransformDecoder(type.getRepresentation(), integers);
            merged = new ColumnBuffer(type);
        }

        void decode(int rowCount) {
            transformDecoder.flush(merged);
            values = transformed ? transformDecoder.read(cursor, rowCount) : plainDecoder.read(cursor, rowCount);
        }

        void merge(int rowCount) {
            if (transformed) {
                transformDecoder.append(cursor, rowCount, merged);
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

    static int peekRowCount(ByteBuffer block) {
        int start = block.position();
        int rowCount = readCount(block);
        block.position(start);
        return rowCount;
    }

    /** Moves the position of {@code block} past a frame of {@code columnCount} columns, and returns its row count. */
    static int skipFrame(ByteBuffer block, int columnCount) {
        int rowCount = readCount(block);
        for (int column = 0; column < columnCount; column++) {
            int header = readCount(block);
            block.position(block.position() + (header < 0 ? ~header : header));
        }
        return rowCount;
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
            column.transformDecoder.flush(column.merged);
            column.values = column.merged.build();
        }
        return createBatch(rowCount);
    }

    /** Returns the frame's row count. */
    private int loadFrame(ByteBuffer block) {
        int rowCount = readCount(block);
        for (FrameColumn column : columns) {
            int header = readCount(block);
            int length = header < 0 ? ~header : header;
            if (column == null) {
                block.position(block.position() + length);
            } else {
                column.cursor.load(block, length);
                column.transformed = header < 0;
            }
        }
        return rowCount;
    }

    private Batch createBatch(int rowCount) {
        Vector[] output = new Vector[outputColumns.size()];
        Arrays.setAll(output, i -> requireNonNull(requireNonNull(columns[outputColumns.get(i)]).values));
        return new Batch(rowCount, output);
    }

    /** Reads a 32-bit value of {@link ByteSink#writeVariableLong}. */
    private static int readCount(ByteBuffer block) {
        int zigzag = 0;
        byte next;
        int shift = 0;
        do {
            next = block.get();
            zigzag |= (next & 0x7F) << shift;
            shift += 7;
        } while (next < 0);
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
