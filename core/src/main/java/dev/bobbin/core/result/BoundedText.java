package dev.bobbin.core.result;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.io.OrdinateFormat;
import org.locationtech.jts.io.WKTWriter;

/** Collects the text of a geometry, which can have 300 digits for each coordinate. The limit allows 64 characters for each vertex of the largest one. */
public final class BoundedText extends Writer {
    private static final int MAX_LENGTH = 64 << 20;

    /** A writer prints as many fraction digits as its model has, which are 16 by default. */
    private static final PrecisionModel ALL_DIGITS = new PrecisionModel() {
        @Override
        public int getMaximumSignificantDigits() {
            return OrdinateFormat.MAX_FRACTION_DIGITS;
        }
    };

    private final StringBuilder text = new StringBuilder();

    private BoundedText() {}

    /** Returns WKT with {@code dimensionCount} coordinates for each vertex, which parse to the same bits. */
    public static String formatWkt(Geometry geometry, int dimensionCount) {
        WKTWriter format = new WKTWriter(dimensionCount);
        format.setPrecisionModel(ALL_DIGITS);
        BoundedText writer = new BoundedText();

        try {
            format.write(geometry, writer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.text.toString();
    }

    @Override
    public void write(char[] characters, int offset, int length) {
        if (length > MAX_LENGTH - text.length()) {
            throw new BobbinException(
                    StandardErrorCode.INVALID_FUNCTION_ARGUMENT,
                    "The text of the geometry exceeds the limit of %d characters".formatted(MAX_LENGTH));
        }
        text.append(characters, offset, length);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
