package dev.bobbin.core.codec;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes a column that has a {@link ColumnTransform}. A vector is valid until the next call. */
final class TransformDecoder {
    private final Representation representation;
    private final boolean returnsTextCodes;
    private final IntegerDecoder integers;
    private List<ColumnDecoder> codeDecoders = List.of();
    private @Nullable ColumnTransform latestTransform;
    private int[] buckets = new int[0];

    /** The codes of the rows that {@link #append} has not yet restored. */
    private List<VectorBuilder> pendingCodes = List.of();

    private int pendingRowCount;

    TransformDecoder(Representation representation, boolean returnsTextCodes, IntegerDecoder integers) {
        this.returnsTextCodes = returnsTextCodes;
        this.representation = representation;
        this.integers = integers;
    }

    /** Writes what precedes the code columns. */
    static void writeHeader(ColumnTransform transform, ByteSink sink) {
        byte[] parameters = transform.getParameters();
        sink.writeByte(transform.getHashBits());
        sink.writeByte(parameters.length);
        sink.writeBytes(parameters, 0, parameters.length);
    }

    /** Returns the transform's parameters from the header at the position of {@code column}. */
    static ByteBuffer sliceParameters(ByteBuffer column) {
        return column.slice(column.position() + 2, column.get(column.position() + 1) & 0xFF);
    }

    /** Requires that {@code pendingRowCount} is 0. */
    Vector read(ByteCursor cursor, int count, int bucket) {
        return restoreValues(readCodes(cursor, count, bucket), count);
    }

    /** Adds a frame to {@code target}, by the next {@link #flush} at the latest. Restoring has a high cost for each call. */
    void append(ByteCursor cursor, int count, int bucket, ColumnBuffer target) {
        if (!hasLatestTransform(cursor)) {
            flush(target);
        }
        FlatVector[] codes = readCodes(cursor, count, bucket);
        if (pendingRowCount == 0) {
            pendingCodes.forEach(VectorBuilder::reset);
        }
        for (int index = 0; index < codes.length; index++) {
            pendingCodes.get(index).appendAll(codes[index]);
        }
        pendingRowCount += count;
    }

    void flush(ColumnBuffer target) {
        if (pendingRowCount > 0) {
            target.append(restorePending());
        }
    }

    int getPendingRowCount() {
        return pendingRowCount;
    }

    /** Returns the rows of the frames that {@link #append} has not yet added to its target, in place of adding them. */
    Vector restorePending() {
        Vector values = restoreValues(
                pendingCodes.stream().map(VectorBuilder::build).toArray(FlatVector[]::new), pendingRowCount);
        pendingRowCount = 0;
        return values;
    }

    private Vector restoreValues(FlatVector[] columns, int count) {
        long[][] codes = new long[columns.length][];
        Arrays.setAll(codes, index -> ((LongVector) columns[index]).values());
        return returnsTextCodes && latestTransform instanceof IdentifierTransform identifiers
                ? identifiers.toTextCodes(codes, count, buckets, columns[0].nulls())
                : requireNonNull(latestTransform).restore(codes, count, buckets, columns[0].nulls());
    }

    private FlatVector[] readCodes(ByteCursor cursor, int count, int bucket) {
        readTransform(cursor);
        int end = ByteCursor.checkCount((long) pendingRowCount + count, Long.BYTES);
        buckets = buckets.length < end ? Arrays.copyOf(buckets, 2 * end) : buckets;
        Arrays.fill(buckets, pendingRowCount, end, bucket);
        FlatVector[] codes = new FlatVector[codeDecoders.size()];
        for (int index = 0; index < codes.length; index++) {
            codes[index] = codeDecoders.get(index).read(cursor, count).flatten();
        }
        return codes;
    }

    private boolean hasLatestTransform(ByteCursor cursor) {
        int start = cursor.advance(0);
        return latestTransform != null
                && cursor.array()[start] == latestTransform.getHashBits()
                && cursor.hasBytes(start + 2, cursor.array()[start + 1] & 0xFF, latestTransform.getParameters());
    }

    private void readTransform(ByteCursor cursor) {
        boolean unchanged = hasLatestTransform(cursor);
        int hashBits = Objects.checkIndex(cursor.readByte(), Integer.SIZE);
        int length = cursor.readByte();
        int start = cursor.advance(length);
        if (unchanged) {
            return;
        }
        byte[] parameters = Arrays.copyOfRange(cursor.array(), start, start + length);
        ColumnTransform transform = switch (representation) {
            case LONG -> new IntegerKeyTransform(hashBits);
            case BYTES -> new IdentifierTransform(hashBits, parameters);
            default -> throw new IllegalStateException("Representation %s has no transform".formatted(representation));
        };
        latestTransform = transform;
        codeDecoders = Stream.generate(() -> new ColumnDecoder(SimpleType.BIGINT, integers))
                .limit(transform.getCodeCount())
                .toList();
        pendingCodes = Stream.generate(() -> VectorBuilder.create(SimpleType.BIGINT, 0))
                .limit(transform.getCodeCount())
                .toList();
    }
}
