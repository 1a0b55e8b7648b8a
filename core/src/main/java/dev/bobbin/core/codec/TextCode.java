package dev.bobbin.core.codec;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorGatherer;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;

/**
 * A one-to-one mapping of the identifiers of one layout, such as UUIDs, to integers of one or two words. It does not keep their order.
 * Operators can group, join and copy the integers in place of the text (journal/exchange-buckets.md).
 *
 * @param layout the bytes of an {@link IdentifierLayout}
 */
public record TextCode(ByteBuffer layout, int wordCount) {
    static final int MAX_WORD_COUNT = 2;

    /** Copies the remaining bytes of {@code layout}. */
    static TextCode of(ByteBuffer layout) {
        IdentifierTransform transform = createTransform(layout);
        return new TextCode(ByteBuffer.wrap(transform.getParameters()), transform.getCodeCount());
    }

    private static IdentifierTransform createTransform(ByteBuffer layout) {
        byte[] bytes = new byte[layout.remaining()];
        layout.get(layout.position(), bytes);
        return new IdentifierTransform(0, bytes);
    }

    public Type getType() {
        return wordCount == 1 ? SimpleType.BIGINT : new DecimalType(DecimalType.MAX_PRECISION, 0);
    }

    /** Returns a function from a vector of {@link #getType} to its text, which is valid until the next call. */
    public UnaryOperator<Vector> createRestorer() {
        IdentifierTransform transform = createTransform(layout);
        VectorGatherer flattener = new VectorGatherer();
        return codes -> transform.restoreText(flattener.flatten(codes));
    }
}
