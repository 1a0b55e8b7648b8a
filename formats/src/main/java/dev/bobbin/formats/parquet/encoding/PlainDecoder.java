package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.LittleEndian;
import dev.bobbin.formats.parquet.page.PageContent;
import dev.bobbin.formats.parquet.type.PrimitiveTypes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Decodes PLAIN values of a fixed width, and touches only the selected ones. Binary values point into the page. */
public final class PlainDecoder implements ValueDecoder {
    private final SchemaElement element;
    private final PageContent content;
    private final int valueSize;
    private final ScratchArrays scratch;
    private byte[] data = new byte[0];

    private PlainDecoder(SchemaElement element, PageContent content, ScratchArrays scratch) {
        this.element = element;
        this.content = content;
        this.scratch = scratch;
        valueSize = PrimitiveTypes.getValueSizeBytes(element);
        checkFormat(valueSize > 0, "a fixed-length type has no length");
    }

    public static ValueDecoder create(SchemaElement element, PageContent content, ScratchArrays scratch) {
        return switch (element.type) {
            case BYTE_ARRAY -> new PlainBinaryDecoder(content, scratch);
            case BOOLEAN -> new PlainBooleanDecoder(content.readRest(), scratch);
            default -> new PlainDecoder(element, content, scratch);
        };
    }

    @Override
    public void skip(int valueCount) {
        content.skip((long) valueCount * valueSize);
    }

    @Override
    public FlatVector read(int valueCount, int @Nullable [] rows, int count) {
        ByteRange bytes = content.read((long) valueCount * valueSize);
        data = bytes.data();
        return switch (element.type) {
            case INT64 -> readLongs(bytes.start(), rows, count);
            case INT32 -> readInts(bytes.start(), rows, count);
            case DOUBLE -> readDoubles(bytes.start(), rows, count);
            case FLOAT -> readFloats(bytes.start(), rows, count);
            default -> readBinaries(bytes.start(), rows, count);
        };
    }

    private LongVector readLongs(int position, int @Nullable [] rows, int count) {
        long[] values = scratch.getLongs(count);
        if (rows == null) {
            wrapBytes(position, count).asLongBuffer().get(values, 0, count);
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = LittleEndian.getLong(data, position + rows[i] * Long.BYTES);
            }
        }
        return new LongVector(count, values, null);
    }

    private LongVector readInts(int position, int @Nullable [] rows, int count) {
        long[] values = scratch.getLongs(count);
        if (rows == null) {
            // The JIT vectorizes the widening from an int array, but not from a byte array.
            int[] ints = scratch.getInts(count);
            wrapBytes(position, count).asIntBuffer().get(ints, 0, count);
            for (int i = 0; i < count; i++) {
                values[i] = ints[i];
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = LittleEndian.getInt(data, position + rows[i] * Integer.BYTES);
            }
        }
        return new LongVector(count, values, null);
    }

    private DoubleVector readDoubles(int position, int @Nullable [] rows, int count) {
        double[] values = scratch.getDoubles(count);
        if (rows == null) {
            wrapBytes(position, count).asDoubleBuffer().get(values, 0, count);
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = Double.longBitsToDouble(LittleEndian.getLong(data, position + rows[i] * Double.BYTES));
            }
        }
        return new DoubleVector(count, values, null);
    }

    private DoubleVector readFloats(int position, int @Nullable [] rows, int count) {
        double[] values = scratch.getDoubles(count);
        for (int i = 0; i < count; i++) {
            int row = rows == null ? i : rows[i];
            values[i] = Float.intBitsToFloat(LittleEndian.getInt(data, position + row * Float.BYTES));
        }
        return new DoubleVector(count, values, null);
    }

    private BytesVector readBinaries(int position, int @Nullable [] rows, int count) {
        int[] starts = scratch.getInts(count);
        int[] lengths = scratch.getOtherInts(count);
        for (int i = 0; i < count; i++) {
            starts[i] = position + (rows == null ? i : rows[i]) * valueSize;
        }
        Arrays.fill(lengths, 0, count, valueSize);
        return new BytesVector(count, data, starts, lengths, null);
    }

    private ByteBuffer wrapBytes(int position, int count) {
        return ByteBuffer.wrap(data, position, count * valueSize).order(ByteOrder.LITTLE_ENDIAN);
    }
}
