package dev.bobbin.formats.parquet;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Interner;
import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.LittleEndian;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import dev.bobbin.formats.parquet.page.ThriftChecksum;
import dev.bobbin.formats.parquet.type.StatisticsPolicy;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import io.airlift.compress.v3.xxhash.XxHash64JavaHasher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The parts of a file's metadata that the reader uses, and a hash of all its bytes. */
public record ParquetFooter(ParquetField.Struct schema, List<RowGroup> rowGroups, long contentHash) {
    static final String MAGIC = "PAR1";

    private static final String ENCRYPTED_MAGIC = "PARE";
    private static final String NOT_PARQUET =
            ", so it is truncated, or in another format that _schema.json must declare";
    private static final int TRAILER_BYTES = 8;
    private static final int TAIL_READ_BYTES = 32 * 1024;

    /** Most files of a table have the same schema. */
    private static final Interner<ParquetField.Struct> SCHEMAS = Interner.newWeakInterner();

    /** @param firstRow the position in the file of the group's first row */
    public record RowGroup(
            long firstRow, long rowCount, List<Chunk> chunks, String formatName, RowGroupLayout.Opener layoutOpener) {
        public long getOffset() {
            return chunks.getFirst().offset();
        }

        public long getSizeBytes() {
            return chunks.stream().mapToLong(Chunk::sizeBytes).sum();
        }
    }

    /**
     * One leaf column of one row group.
     *
     * @param nullCount -1 if unknown
     * @param claimsOnlyNulls whether the stored null count, trustworthy or not, includes every value
     * @param minimum a lower bound in the PLAIN encoding, or null if there is no trustworthy one; likewise {@code maximum}
     * @param calendar that of its dates or timestamps
     * @param hasHeaderChecksums whether each page header and page index has a {@link ThriftChecksum}
     */
    public record Chunk(
            long offset,
            long sizeBytes,
            long uncompressedSizeBytes,
            CompressionCodec codec,
            long valueCount,
            long nullCount,
            boolean claimsOnlyNulls,
            byte @Nullable [] minimum,
            byte @Nullable [] maximum,
            WriterCalendar calendar,
            boolean hasHeaderChecksums,
            ChunkIndexes indexes) {
        Chunk withPageStatistics(long pageValueCount, long pageNullCount, byte[] pageMinimum, byte[] pageMaximum) {
            return new Chunk(
                    offset,
                    sizeBytes,
                    uncompressedSizeBytes,
                    codec,
                    pageValueCount,
                    pageNullCount,
                    false,
                    pageMinimum,
                    pageMaximum,
                    calendar,
                    hasHeaderChecksums,
                    indexes);
        }
    }

    public static ParquetFooter read(InputFile file) {
        try {
            byte[] tail = readTail(file, (int) Math.min(file.getEntry().sizeBytes(), TAIL_READ_BYTES));
            int length = getFooterLength(tail, file.getEntry().sizeBytes());
            return FooterMemory.loadFooter(
                    file.getEntry(),
                    length,
                    () -> length > tail.length - TRAILER_BYTES ? readTail(file, length + TRAILER_BYTES) : tail,
                    bytes -> parseFooter(
                            file,
                            new ByteRange(bytes, bytes.length - TRAILER_BYTES - length, bytes.length - TRAILER_BYTES)));
        } catch (RuntimeException e) {
            throw ParquetErrors.describeFailure(file.getEntry(), "footer", e);
        }
    }

    private static ParquetFooter parseFooter(InputFile file, ByteRange footer) {
        long contentHash = XxHash64JavaHasher.hash(footer.data(), footer.start(), footer.length(), 0);
        boolean hasChecksums = ThriftChecksum.isPresent(footer);
        checkFormat(!hasChecksums || ThriftChecksum.isValid(footer), "the footer does not match its checksum");
        FileMetaData metadata = parseMetadata(footer);
        if (metadata.isSetEncryption_algorithm()) {
            throw new ParquetErrors.UnsupportedFeatureException("encryption");
        }
        if (String.valueOf(metadata.created_by).startsWith("fastparquet")) {
            // With has_nulls="infer", it omits the repetition of a column that cannot be null.
            metadata.schema.stream()
                    .filter(element -> !element.isSetRepetition_type())
                    .forEach(element -> element.setRepetition_type(FieldRepetitionType.REQUIRED));
        }
        ParquetField.Struct schema = SCHEMAS.intern(SchemaParser.parse(metadata.schema));
        return new ParquetFooter(schema, toRowGroups(metadata, file.getEntry().sizeBytes(), hasChecksums), contentHash);
    }

    /** Returns the top-level fields with the types of {@link ParquetField#getType(BitSet)}. {@code file} is the footer's, for error messages. */
    public List<Column> getColumns(FileEntry file, BitSet emptyLeaves) {
        try {
            return schema.fields().stream()
                    .map(field -> new Column(field.header().name(), field.getType(emptyLeaves)))
                    .toList();
        } catch (RuntimeException e) {
            throw ParquetErrors.describeFailure(file, "schema", e);
        }
    }

    private static int getFooterLength(byte[] tail, long fileSize) {
        checkFormat(fileSize >= MAGIC.length() + TRAILER_BYTES, "it is too short" + NOT_PARQUET);
        String magic = new String(tail, tail.length - MAGIC.length(), MAGIC.length(), US_ASCII);
        if (magic.equals(ENCRYPTED_MAGIC)) {
            throw new ParquetErrors.UnsupportedFeatureException("encryption");
        }
        checkFormat(magic.equals(MAGIC), "it does not end in PAR1" + NOT_PARQUET);
        int length = LittleEndian.getInt(tail, tail.length - TRAILER_BYTES);
        checkFormat(length > 0 && length <= fileSize - TRAILER_BYTES, "the footer's length exceeds the file's");
        return length;
    }

    private static FileMetaData parseMetadata(ByteRange footer) {
        try {
            // The limit on the message size keeps a corrupt list length from allocating the heap.
            return Util.readFileMetaData(
                    new ByteArrayInputStream(footer.data(), footer.start(), footer.length()),
                    footer.length() + TRAILER_BYTES);
        } catch (IOException e) {
            throw new ParquetErrors.FormatException("the footer is invalid", e);
        }
    }

    private static byte[] readTail(InputFile file, int length) {
        byte[] tail = new byte[length];
        file.read(file.getEntry().sizeBytes() - length, tail, 0, length);
        return tail;
    }

    private static List<RowGroup> toRowGroups(FileMetaData metadata, long fileSize, boolean hasChecksums) {
        List<SchemaElement> leaves = metadata.schema.stream()
                .skip(1)
                .filter(element -> element.num_children <= 0)
                .toList();
        List<WriterCalendar> calendars =
                leaves.stream().map(leaf -> WriterCalendar.find(metadata, leaf)).toList();
        List<StatisticsPolicy> policies = IntStream.range(0, leaves.size())
                .mapToObj(leaf -> StatisticsPolicy.find(metadata, leaves.get(leaf), leaf))
                .toList();
        List<RowGroup> rowGroups = new ArrayList<>();
        long firstRow = 0;
        for (org.apache.parquet.format.RowGroup group : metadata.row_groups) {
            checkFormat(group.num_rows >= 0, "a row group has a negative row count");
            if (group.num_rows == 0) {
                continue;
            }
            checkFormat(group.columns.size() == leaves.size(), "a row group does not match the schema");
            List<Chunk> chunks = new ArrayList<>(leaves.size());
            for (int leaf = 0; leaf < leaves.size(); leaf++) {
                if (group.columns.get(leaf).isSetFile_path()
                        && !group.columns.get(leaf).file_path.isEmpty()) {
                    throw new ParquetErrors.UnsupportedFeatureException("column chunks in other files");
                }
                Chunk chunk = toChunk(
                        group.columns.get(leaf), policies.get(leaf), calendars.get(leaf), hasChecksums, fileSize);
                checkFormat(
                        chunk.offset() >= 0 && chunk.sizeBytes() >= 0 && chunk.sizeBytes() <= fileSize - chunk.offset(),
                        "a column chunk lies outside the file");
                checkFormat(chunk.valueCount() >= group.num_rows, "a column chunk has fewer values than rows");
                chunks.add(chunk);
            }
            rowGroups.add(
                    new RowGroup(firstRow, group.num_rows, chunks, ParquetErrors.FORMAT_NAME, ParquetLayout.OPENER));
            firstRow += group.num_rows;
        }
        // Some writers leave the total at 0.
        checkFormat(
                metadata.num_rows == 0 || firstRow == metadata.num_rows,
                "the row groups do not add up to the file's row count");
        return rowGroups;
    }

    private static Chunk toChunk(
            ColumnChunk chunk, StatisticsPolicy policy, WriterCalendar calendar, boolean hasChecksums, long fileSize) {
        ColumnMetaData column = requireNonNull(chunk.meta_data);
        long offset = column.dictionary_page_offset > 0 && column.dictionary_page_offset < column.data_page_offset
                ? column.dictionary_page_offset
                : column.data_page_offset;
        Statistics statistics = policy.selectStatistics(column.statistics);
        return new Chunk(
                offset,
                column.total_compressed_size,
                column.total_uncompressed_size,
                column.codec,
                column.num_values,
                statistics.isSetNull_count() ? statistics.null_count : -1,
                column.isSetStatistics() && column.statistics.null_count == column.num_values,
                statistics.getMin_value(),
                statistics.getMax_value(),
                calendar,
                hasChecksums,
                ChunkIndexes.of(chunk, policy, fileSize));
    }
}
