package dev.bobbin.core.result;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;

/** Collects the text of a geometry, which can have 300 digits for each coordinate. The limit allows 64 characters for each vertex of the largest one. */
public final class BoundedText extends Writer {
    private static final int MAX_LENGTH = 64 << 20;

    private final StringBuilder text = new StringBuilder();

    public interface Producer {
        void writeText(Writer writer) throws IOException;
    }

    private BoundedText() {}

    public static String collectText(Producer producer) {
        BoundedText writer = new BoundedText();
        try {
            producer.writeText(writer);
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
