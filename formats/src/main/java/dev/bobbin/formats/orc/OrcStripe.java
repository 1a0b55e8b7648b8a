package dev.bobbin.formats.orc;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.orc.stream.IntegerRunDecoderV1;
import dev.bobbin.formats.orc.stream.IntegerRunDecoderV2;
import dev.bobbin.formats.orc.stream.OrcStream;
import dev.bobbin.formats.orc.stream.RunDecoder;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.apache.orc.OrcProto;
import org.apache.orc.OrcProto.Stream.Kind;

/** The streams, encodings and row indexes of one stripe in an open file. */
final class OrcStripe {
    /** Java 24 has made these names aliases of regions, whose early offsets differ from those that older writers used. */
    private static final Map<String, String> FIXED_OFFSETS = Map.of("EST", "-05:00", "MST", "-07:00", "HST", "-10:00");

    private record StreamKey(int columnId, Kind kind) {}

    private final InputFile file;
    private final OrcFileProperties properties;
    private final OrcProto.StripeFooter footer;
    private final Map<StreamKey, InputFile.Range> ranges = new HashMap<>();
    private final Map<Integer, OrcProto.RowIndex> rowIndexes = new HashMap<>();

    /** Reads the stripe's footer. */
    OrcStripe(InputFile file, OrcFileProperties properties, OrcProto.StripeInformation stripe) {
        this.file = file;
        this.properties = properties;
        long footerOffset = stripe.getOffset() + stripe.getIndexLength() + stripe.getDataLength();
        InputFile.Range footerRange = new InputFile.Range(footerOffset, stripe.getFooterLength());
        OrcStream footerStream = new OrcStream(file, footerRange, properties.codec());
        file.prefetch(List.of(footerRange));
        footer = OrcFooters.parseMessage(OrcProto.StripeFooter.parser(), footerStream.readMessage());
        long offset = stripe.getOffset();
        for (OrcProto.Stream stream : footer.getStreamsList()) {
            checkFormat(
                    stream.getLength() >= 0 && stream.getLength() <= footerOffset - offset,
                    "a stream lies outside its stripe");
            if (stream.hasKind() && stream.getLength() > 0) {
                ranges.put(
                        new StreamKey(stream.getColumn(), stream.getKind()),
                        new InputFile.Range(offset, stream.getLength()));
            }
            offset += stream.getLength();
        }
    }

    OrcFileProperties getProperties() {
        return properties;
    }

    OrcProto.Type getType(int columnId) {
        return properties.types().get(columnId);
    }

    OrcProto.ColumnEncoding getEncoding(int columnId) {
        return footer.getColumns(columnId);
    }

    /** The Java writer uses the offsets of {@link TimeZone}, which differ from those of {@code java.time} before 1900. */
    TimeZone getWriterTimeZone() {
        String name = footer.getWriterTimezone();
        try {
            return TimeZone.getTimeZone(
                    name.isEmpty()
                            ? ZoneOffset.UTC
                            : ZoneId.of(FIXED_OFFSETS.getOrDefault(name, name), ZoneId.SHORT_IDS));
        } catch (DateTimeException _) {
            throw new ParquetErrors.UnsupportedFeatureException("the time zone " + name);
        }
    }

    boolean hasStream(int columnId, Kind kind) {
        return ranges.containsKey(new StreamKey(columnId, kind));
    }

    /** A stream that the writer omitted is empty. */
    OrcStream openStream(int columnId, Kind kind) {
        return new OrcStream(
                file,
                ranges.getOrDefault(new StreamKey(columnId, kind), new InputFile.Range(0, 0)),
                properties.codec());
    }

    RunDecoder openIntegers(int columnId, Kind kind, boolean isSigned) {
        return switch (getEncoding(columnId).getKind()) {
            case DIRECT, DICTIONARY -> new IntegerRunDecoderV1(openStream(columnId, kind), isSigned);
            case DIRECT_V2, DICTIONARY_V2 -> new IntegerRunDecoderV2(openStream(columnId, kind), isSigned);
        };
    }

    void prefetchRowIndexes(List<Integer> columnIds) {
        file.prefetch(columnIds.stream()
                .map(columnId -> openStream(columnId, Kind.ROW_INDEX).getRange())
                .sorted(Comparator.comparingLong(InputFile.Range::offset))
                .toList());
    }

    OrcProto.RowIndex loadRowIndex(int columnId) {
        return rowIndexes.computeIfAbsent(
                columnId,
                _ -> OrcFooters.parseMessage(
                        OrcProto.RowIndex.parser(),
                        openStream(columnId, Kind.ROW_INDEX).readMessage()));
    }
}
