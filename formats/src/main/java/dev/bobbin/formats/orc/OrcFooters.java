package dev.bobbin.formats.orc;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.orc.stream.OrcCodec;
import dev.bobbin.formats.orc.stream.OrcStream;
import dev.bobbin.formats.parquet.FooterMemory;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.orc.OrcProto;
import org.apache.orc.protobuf.InvalidProtocolBufferException;
import org.apache.orc.protobuf.Parser;

/** Reads the tail of a file: the statistics of its stripes, its footer and its postscript. */
public final class OrcFooters {
    private static final String MAGIC = "ORC";
    private static final int MAX_BLOCK_SIZE_BYTES = 1 << 23;
    private static final int DEFAULT_BLOCK_SIZE_BYTES = 256 << 10;
    private static final int MAX_SECTION_BYTES = 128 << 20;

    private OrcFooters() {}

    /** The postscript ends with the magic, and is followed by its length. */
    public static boolean isOrcFile(InputFile file) {
        byte[] magic = new byte[MAGIC.length()];
        long offset = file.getEntry().sizeBytes() - magic.length - 1;
        if (offset > 0) {
            file.read(offset, magic, 0, magic.length);
        }
        return new String(magic, US_ASCII).equals(MAGIC);
    }

    /** @param file buffers the bytes from the position of any read to its end */
    public static ParquetFooter readFooter(InputFile file) {
        try {
            return readTail(file);
        } catch (RuntimeException e) {
            throw ParquetErrors.describeFailure(MAGIC, file.getEntry(), "footer", e);
        }
    }

    private static ParquetFooter readTail(InputFile file) {
        byte[] lastByte = new byte[1];
        file.read(file.getEntry().sizeBytes() - 1, lastByte, 0, 1);
        byte[] postscriptBytes = new byte[lastByte[0] & 0xFF];
        long postscriptOffset = file.getEntry().sizeBytes() - 1 - postscriptBytes.length;
        checkFormat(postscriptOffset > 0, "the postscript's length exceeds the file's");
        file.read(postscriptOffset, postscriptBytes, 0, postscriptBytes.length);
        OrcProto.PostScript postscript = parseMessage(OrcProto.PostScript.parser(), postscriptBytes);
        checkFormat(
                Math.max(postscript.getFooterLength(), postscript.getMetadataLength()) <= MAX_SECTION_BYTES,
                "the footer's length exceeds " + MAX_SECTION_BYTES);
        long sectionBytes = postscript.getFooterLength() + postscript.getMetadataLength();
        checkFormat(sectionBytes >= 0 && sectionBytes <= postscriptOffset, "the footer's length exceeds the file's");
        return FooterMemory.loadFooter(
                file.getEntry(),
                sectionBytes,
                () -> {
                    file.read(postscriptOffset - sectionBytes, new byte[1], 0, 1);
                    return file;
                },
                buffered -> readSections(buffered, postscript, postscriptOffset));
    }

    private static ParquetFooter readSections(InputFile file, OrcProto.PostScript postscript, long postscriptOffset) {
        OrcCodec codec = getCodec(postscript);
        long footerOffset = postscriptOffset - postscript.getFooterLength();
        byte[] metadataBytes = new OrcStream(
                        file,
                        new InputFile.Range(
                                footerOffset - postscript.getMetadataLength(), postscript.getMetadataLength()),
                        codec)
                .readMessage();
        byte[] footerBytes = new OrcStream(file, new InputFile.Range(footerOffset, postscript.getFooterLength()), codec)
                .readMessage();
        OrcProto.Footer footer = parseMessage(OrcProto.Footer.parser(), footerBytes);
        if (footer.hasEncryption()) {
            throw new ParquetErrors.UnsupportedFeatureException("encryption");
        }
        OrcFileProperties properties = OrcFileProperties.create(codec, postscript, footer);
        return new ParquetFooter(
                properties.schema(),
                listRowGroups(
                        properties, footer, parseMessage(OrcProto.Metadata.parser(), metadataBytes), footerOffset),
                Hashing.farmHashFingerprint64()
                        .newHasher()
                        .putBytes(metadataBytes)
                        .putBytes(footerBytes)
                        .hash()
                        .asLong());
    }

    private static OrcCodec getCodec(OrcProto.PostScript postscript) {
        if (postscript.getVersionCount() > 0 && postscript.getVersion(0) != 0) {
            throw new ParquetErrors.UnsupportedFeatureException("the format version " + postscript.getVersionList());
        }
        if (postscript.getUnknownFields().hasField(OrcProto.PostScript.COMPRESSION_FIELD_NUMBER)) {
            throw new ParquetErrors.UnsupportedFeatureException("an unknown codec");
        }
        long blockSizeBytes =
                postscript.hasCompressionBlockSize() && postscript.getCompression() != OrcProto.CompressionKind.NONE
                        ? postscript.getCompressionBlockSize()
                        : DEFAULT_BLOCK_SIZE_BYTES;
        checkFormat(blockSizeBytes > 0 && blockSizeBytes <= MAX_BLOCK_SIZE_BYTES, "the block size is invalid");
        return new OrcCodec(postscript.getCompression(), (int) blockSizeBytes);
    }

    private static List<ParquetFooter.RowGroup> listRowGroups(
            OrcFileProperties properties, OrcProto.Footer footer, OrcProto.Metadata metadata, long footerOffset) {
        List<ParquetFooter.RowGroup> rowGroups = new ArrayList<>();
        long firstRow = 0;
        for (int index = 0; index < footer.getStripesCount(); index++) {
            OrcProto.StripeInformation stripe = footer.getStripes(index);
            long rowCount = stripe.getNumberOfRows();
            checkFormat(rowCount >= 0, "a stripe has a negative row count");
            checkFormat(
                    LongStream.of(
                                    stripe.getOffset(),
                                    stripe.getIndexLength(),
                                    stripe.getDataLength(),
                                    stripe.getFooterLength())
                            .allMatch(value -> value >= 0 && value <= footerOffset),
                    "a stripe lies outside the file");
            List<OrcProto.ColumnStatistics> statistics = metadata.getStripeStatsCount() == footer.getStripesCount()
                    ? metadata.getStripeStats(index).getColStatsList()
                    : List.of();
            if (rowCount > 0) {
                rowGroups.add(new ParquetFooter.RowGroup(
                        firstRow,
                        rowCount,
                        OrcStatistics.describeStripe(properties, stripe, statistics),
                        MAGIC,
                        (file, rowGroup, bindings, predicate) -> new StripeLayout(
                                new OrcStripe(file, properties, stripe), rowGroup, bindings, predicate)));
            }
            firstRow += rowCount;
        }
        checkFormat(firstRow == footer.getNumberOfRows(), "the stripes do not add up to the file's row count");
        return rowGroups;
    }

    static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new ParquetErrors.FormatException("the metadata is invalid", e);
        }
    }
}
