package dev.bobbin.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.Catalog;
import dev.bobbin.testkit.Scans;
import io.airlift.compress.v3.lzo.LzoCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.bitpacking.ByteBitPackingValuesWriter;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesWriter;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Covers what DuckDB does not write: many pages in a chunk, a dictionary that gives way to plain pages, CRCs, BIT_PACKED
 * levels and LZO. The value of row {@code i} is {@code i % 100}, or NULL.
 */
class PageLayoutTest {
    private static final int ROW_COUNT = 9000;
    private static final int PAGE_ROW_COUNT = 750;
    private static final int FIRST_PLAIN_ROW = 5250;
    private static final int DICTIONARY_SIZE = 100;
    private static final int INDEX_BIT_WIDTH = 7;

    @TempDir
    Path root;

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private int lastPageEnd;

    @ParameterizedTest
    @CsvSource({"UNCOMPRESSED, RLE, 1", "UNCOMPRESSED, BIT_PACKED, 2", "LZO, RLE, 7", "UNCOMPRESSED, RLE, 1700"})
    void readsSelectedRowsAcrossPages(CompressionCodec codec, Encoding levelEncoding, int period) throws IOException {
        writeFile(createFile(codec, levelEncoding));
        assertThat(readRows(row -> row % period == 0))
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .filter(row -> row % period == 0)
                        .mapToObj(row -> List.of(isNull(row) ? Value.NULL : Value.of(row % DICTIONARY_SIZE)))
                        .toList());
    }

    @Test
    void verifiesTheCrcOfOnlyThePagesThatItNeeds() throws IOException {
        byte[] bytes = createFile(CompressionCodec.UNCOMPRESSED, Encoding.RLE);
        bytes[lastPageEnd - 1] ^= 1;
        Path file = writeFile(bytes);
        assertThat(readRows(row -> row < ROW_COUNT - PAGE_ROW_COUNT)).hasSize(ROW_COUNT - PAGE_ROW_COUNT);
        assertThatThrownBy(() -> readRows(_ -> true))
                .hasMessageContainingAll(file.toString(), "does not match its CRC");
    }

    /** The first page has no null, and the third has nothing else. */
    private static boolean isNull(int row) {
        return row >= PAGE_ROW_COUNT && (row % 3 == 1 || row / PAGE_ROW_COUNT == 2);
    }

    private List<List<Value>> readRows(IntPredicate isSelected) {
        Catalog catalog = Scans.createFilesCatalog(root);
        return Scans.readSelectedRows(catalog, Scans.getTable(catalog, "s", "t"), isSelected);
    }

    private Path writeFile(byte[] bytes) throws IOException {
        return Files.write(Files.createDirectories(root.resolve("s/t")).resolve("data.parquet"), bytes);
    }

    private byte[] createFile(CompressionCodec codec, Encoding levelEncoding) throws IOException {
        output.write(ParquetFooter.MAGIC.getBytes(UTF_8));
        int start = output.size();
        writePage(
                new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
                        .setDictionary_page_header(new DictionaryPageHeader(DICTIONARY_SIZE, Encoding.PLAIN)),
                encodePlain(IntStream.range(0, DICTIONARY_SIZE).toArray()),
                codec);
        for (int firstRow = 0; firstRow < ROW_COUNT; firstRow += PAGE_ROW_COUNT) {
            writeDataPage(firstRow, codec, levelEncoding);
        }
        lastPageEnd = output.size();
        ColumnMetaData chunk = new ColumnMetaData(
                Type.INT32, List.of(), List.of("c"), codec, ROW_COUNT, 0, lastPageEnd - start, start);
        List<SchemaElement> schema = List.of(
                new SchemaElement("root").setNum_children(1),
                new SchemaElement("c").setType(Type.INT32).setRepetition_type(FieldRepetitionType.OPTIONAL));
        RowGroup rowGroup = new RowGroup(List.of(new ColumnChunk(start).setMeta_data(chunk)), 0, ROW_COUNT);
        Util.writeFileMetaData(new FileMetaData(1, schema, ROW_COUNT, List.of(rowGroup)), output);
        BytesInput.fromInt(output.size() - lastPageEnd).writeAllTo(output);
        output.write(ParquetFooter.MAGIC.getBytes(UTF_8));
        return output.toByteArray();
    }

    private void writeDataPage(int firstRow, CompressionCodec codec, Encoding levelEncoding) throws IOException {
        HeapByteBufferAllocator allocator = HeapByteBufferAllocator.getInstance();
        ValuesWriter levels = levelEncoding == Encoding.RLE
                ? new RunLengthBitPackingHybridValuesWriter(1, 64, 1 << 20, allocator)
                : new ByteBitPackingValuesWriter(1, Packer.BIG_ENDIAN);
        IntStream.range(firstRow, firstRow + PAGE_ROW_COUNT).forEach(row -> levels.writeInteger(isNull(row) ? 0 : 1));
        int[] values = IntStream.range(firstRow, firstRow + PAGE_ROW_COUNT)
                .filter(row -> !isNull(row))
                .map(row -> row % DICTIONARY_SIZE)
                .toArray();
        RunLengthBitPackingHybridEncoder indexes =
                new RunLengthBitPackingHybridEncoder(INDEX_BIT_WIDTH, 64, 1 << 20, allocator);
        for (int value : values) {
            indexes.writeInt(value);
        }
        boolean plain = firstRow >= FIRST_PLAIN_ROW;
        DataPageHeader header = new DataPageHeader(
                PAGE_ROW_COUNT, plain ? Encoding.PLAIN : Encoding.RLE_DICTIONARY, levelEncoding, Encoding.RLE);
        BytesInput encoded = plain
                ? encodePlain(values)
                : BytesInput.concat(BytesInput.from(new byte[] {INDEX_BIT_WIDTH}), indexes.toBytes());
        writePage(
                new PageHeader(PageType.DATA_PAGE, 0, 0).setData_page_header(header),
                BytesInput.concat(levels.getBytes(), encoded),
                codec);
    }

    private static BytesInput encodePlain(int[] values) {
        return BytesInput.concat(
                IntStream.of(values).mapToObj(BytesInput::fromInt).toList());
    }

    private void writePage(PageHeader header, BytesInput content, CompressionCodec codec) throws IOException {
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        content.writeAllTo(plain);
        byte[] body = codec == CompressionCodec.LZO ? compressToHadoopFrame(plain.toByteArray()) : plain.toByteArray();
        CRC32 checksum = new CRC32();
        checksum.update(body);
        Util.writePageHeader(
                header.setUncompressed_page_size(plain.size())
                        .setCompressed_page_size(body.length)
                        .setCrc((int) checksum.getValue()),
                output);
        output.write(body);
    }

    private static byte[] compressToHadoopFrame(byte[] plain) {
        LzoCompressor compressor = new LzoCompressor();
        byte[] block = new byte[compressor.maxCompressedLength(plain.length)];
        int length = compressor.compress(plain, 0, plain.length, block, 0, block.length);
        return ByteBuffer.allocate(2 * Integer.BYTES + length)
                .putInt(plain.length)
                .putInt(length)
                .put(block, 0, length)
                .array();
    }
}
