package dev.bobbin.formats.parquet.encoding;

import dev.bobbin.core.vector.BooleanVectorBuilder;
import dev.bobbin.core.vector.BytesVectorBuilder;
import dev.bobbin.core.vector.DoubleVectorBuilder;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVectorBuilder;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.PageBuffer;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import dev.bobbin.formats.parquet.type.PrimitiveTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.bitpacking.ByteBitPackingValuesReader;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** Decodes the less common encodings with parquet-java, one value at a time. */
public final class LibraryDecoder implements ValueDecoder {
    private final SchemaElement element;
    private final ValuesReader reader;
    private final VectorBuilder builder;

    public LibraryDecoder(SchemaElement element, Encoding encoding, ByteRange input, int maxValueCount) {
        this.element = element;
        builder = VectorBuilder.create(PrimitiveTypes.getPhysicalType(element), 0);
        PrimitiveType type = new PrimitiveType(
                org.apache.parquet.schema.Type.Repetition.REQUIRED,
                element.type == org.apache.parquet.format.Type.BYTE_ARRAY
                        ? PrimitiveType.PrimitiveTypeName.BINARY
                        : PrimitiveType.PrimitiveTypeName.valueOf(element.type.name()),
                element.type_length,
                element.name);
        reader = org.apache.parquet.column.Encoding.valueOf(encoding.name())
                .getValuesReader(new ColumnDescriptor(new String[] {element.name}, type, 0, 0), ValuesType.VALUES);
        try {
            if (input.length() > 0) {
                reader.initFromPage(
                        maxValueCount,
                        ByteBufferInputStream.wrap(input.toByteBuffer().slice()));
            }
        } catch (IOException e) {
            throw new ParquetErrors.FormatException("a " + encoding + " page is invalid", e);
        }
    }

    /** Re-encodes {@code count} levels from the deprecated BIT_PACKED encoding for a {@link HybridDecoder}. */
    public static ByteRange convertBitPackedLevels(ByteRange input, int maxLevel, int count) {
        ValuesReader levels = new ByteBitPackingValuesReader(maxLevel, Packer.BIG_ENDIAN);
        try (RunLengthBitPackingHybridEncoder encoder = new RunLengthBitPackingHybridEncoder(
                BytesUtils.getWidthFromMaxInt(maxLevel), 1024, 1 << 20, HeapByteBufferAllocator.getInstance())) {
            levels.initFromPage(
                    count, ByteBufferInputStream.wrap(input.toByteBuffer().slice()));
            for (int i = 0; i < count; i++) {
                encoder.writeInt(levels.readInteger());
            }
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            encoder.toBytes().writeAllTo(output);
            return new ByteRange(
                    Arrays.copyOf(output.toByteArray(), output.size() + PageBuffer.PADDING_BYTES), 0, output.size());
        } catch (IOException e) {
            throw new ParquetErrors.FormatException("BIT_PACKED levels are invalid", e);
        }
    }

    @Override
    public void skip(int valueCount) {
        for (int i = 0; i < valueCount; i++) {
            reader.skip();
        }
    }

    @Override
    public FlatVector read(int valueCount, int @Nullable [] rows, int count) {
        builder.reset();
        int consumedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows == null ? i : rows[i];
            skip(row - consumedCount);
            appendValue();
            consumedCount = row + 1;
        }
        skip(valueCount - consumedCount);
        return builder.build();
    }

    private void appendValue() {
        switch (element.type) {
            case BOOLEAN -> ((BooleanVectorBuilder) builder).appendBoolean(reader.readBoolean());
            case INT32 -> ((LongVectorBuilder) builder).appendLong(reader.readInteger());
            case INT64 -> ((LongVectorBuilder) builder).appendLong(reader.readLong());
            case FLOAT -> ((DoubleVectorBuilder) builder).appendDouble(reader.readFloat());
            case DOUBLE -> ((DoubleVectorBuilder) builder).appendDouble(reader.readDouble());
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
                ((BytesVectorBuilder) builder).appendBytes(reader.readBytes().getBytesUnsafe());
        }
    }
}
