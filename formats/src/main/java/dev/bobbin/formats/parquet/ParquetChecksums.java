package dev.bobbin.formats.parquet;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import dev.bobbin.formats.parquet.page.ThriftChecksum;
import java.util.List;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** Verifies a whole file without decoding its values. */
public final class ParquetChecksums {
    private ParquetChecksums() {}

    /** Throws {@code FILE_CORRUPT} if the footer or a page header is invalid, or if any checksum that the file has does not match. */
    public static void verifyFile(InputFile file) {
        try {
            for (ParquetFooter.RowGroup group : ParquetFooter.read(file).rowGroups()) {
                for (ParquetFooter.Chunk chunk : group.chunks()) {
                    verifyPages(file, chunk);
                    verifyIndexes(file, chunk);
                }
            }
        } catch (RuntimeException e) {
            throw ParquetErrors.describeFailure(file.getEntry(), "pages", e);
        }
    }

    private static void verifyPages(InputFile file, ParquetFooter.Chunk chunk) {
        try (PageReader pages = new PageReader(file, chunk)) {
            long unreadValueCount = chunk.valueCount();
            while (unreadValueCount > 0) {
                PageHeader header = pages.readNextHeader();
                pages.verifyChecksum(header);
                if (header.type == PageType.DATA_PAGE) {
                    unreadValueCount -= header.data_page_header.num_values;
                } else if (header.type == PageType.DATA_PAGE_V2) {
                    unreadValueCount -= header.data_page_header_v2.num_values;
                }
            }
        }
    }

    private static void verifyIndexes(InputFile file, ParquetFooter.Chunk chunk) {
        ChunkIndexes indexes = chunk.indexes();
        for (InputFile.Range range : List.of(
                new InputFile.Range(indexes.columnIndexOffset(), indexes.columnIndexLength()),
                new InputFile.Range(indexes.offsetIndexOffset(), indexes.offsetIndexLength()))) {
            if (chunk.hasHeaderChecksums() && range.length() > 0) {
                byte[] bytes = new byte[(int) range.length()];
                file.read(range.offset(), bytes, 0, bytes.length);
                checkFormat(
                        ThriftChecksum.isValid(new ByteRange(bytes, 0, bytes.length)),
                        "a page index does not match its checksum");
            }
        }
    }
}
