package dev.bobbin.execution.hash;

import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.ShortBytes;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.VectorGatherer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A batch of keys as one or two 64-bit words for each column, which are hashed and compared without regard to type. Equal
 * keys have equal words. Equal words imply equal values, except in a column that is marked inexact because it has text
 * that does not fit, nested values, or a value whose words are those of null.
 */
final class KeyWords {
    static final long NULL_WORD = 0xFE3C_6EF3_72FE_94F8L;
    private static final int TEXT_BYTES = 2 * Long.BYTES;
    private static final long LONG_TEXT_MARKER = 0xFFL << 56;
    static final long MULTIPLIER = 0xD6E8_FEB8_6659_FD93L;

    private final List<Type> types;
    /** For each word of a key, its value in each row. */
    private final long[][] words;

    private final BitSet inexactColumns = new BitSet();
    private final VectorGatherer gatherer = new VectorGatherer();
    private long[] hashes = new long[0];

    KeyWords(List<Type> types) {
        this.types = types;
        words = new long[countWords(types)][0];
    }

    static int countWords(List<Type> types) {
        return types.stream().mapToInt(KeyWords::countWords).sum();
    }

    private static int countWords(Type type) {
        return type.getRepresentation() == Representation.BYTES || type.getRepresentation() == Representation.INT128
                ? 2
                : 1;
    }

    long[][] getWords() {
        return words;
    }

    BitSet getInexactColumns() {
        return inexactColumns;
    }

    long[] getHashes() {
        return hashes;
    }

    void load(Batch keys) {
        int rowCount = keys.rowCount();
        Arrays.setAll(words, index -> Buffers.ensureLength(words[index], rowCount));
        inexactColumns.clear();
        for (int column = 0, index = 0; column < types.size(); index += countWords(types.get(column++))) {
            Type type = types.get(column);
            long[] first = words[index];
            long[] last = words[index + countWords(type) - 1];
            FlatVector values = gatherer.flatten(keys.getColumn(column));
            boolean exact = encodeColumn(type, values, first, last)
                    && (values instanceof BytesVector || !containsNullWord(values, first));
            inexactColumns.set(column, !exact);
            boolean[] nulls = values.nulls();
            for (int row = 0; nulls != null && row < rowCount; row++) {
                if (nulls[row]) {
                    first[row] = NULL_WORD;
                    last[row] = NULL_WORD;
                }
            }
        }
        computeHashes(rowCount);
    }

    /** Returns whether the words determine the values. {@code last} is {@code first} for a type of one word. */
    private static boolean encodeColumn(Type type, FlatVector values, long[] first, long[] last) {
        int size = values.size();
        switch (values) {
            case LongVector longs -> System.arraycopy(longs.values(), 0, first, 0, size);
            case DoubleVector doubles -> {
                for (int row = 0; row < size; row++) {
                    first[row] = Double.doubleToLongBits(doubles.values()[row] + 0.0);
                }
            }
            case BooleanVector booleans -> {
                for (int row = 0; row < size; row++) {
                    first[row] = booleans.values()[row] ? 1 : 0;
                }
            }
            case Int128Vector wide -> {
                long mask = ValueOrder.getLowWordMask(type);
                for (int row = 0; row < size; row++) {
                    first[row] = wide.getHigh(row);
                    last[row] = wide.low()[row] & mask;
                }
            }
            case BytesVector text -> {
                return encodeText(text, first, last);
            }
            case ArrayVector _, MapVector _, RowVector _ -> {
                ValueHasher.hashColumn(type, values, first);
                return false;
            }
        }
        return true;
    }

    /**
     * The top byte of the last word tells the cases apart: below 16 it is the length, up to 127 it is the last of 16 bytes,
     * and above that it marks null or hashed text.
     */
    private static boolean encodeText(BytesVector text, long[] first, long[] last) {
        byte[] data = text.data();
        int[] starts = text.starts();
        int[] lengths = text.lengths();
        int commonLength = text.findCommonLength();
        if (commonLength > TEXT_BYTES) {
            ValueHasher.hashColumn(VarcharType.VARCHAR, text, first);
            Arrays.fill(last, 0, text.size(), LONG_TEXT_MARKER);
            return false;
        }
        if (commonLength > Long.BYTES && commonLength < TEXT_BYTES) {
            int size = text.size();
            text.readWords(0, Long.BYTES, first);
            text.readWords(Long.BYTES, commonLength - Long.BYTES, last);
            for (int row = 0; row < size; row++) {
                last[row] |= (long) commonLength << 56;
            }
            return true;
        }
        boolean exact = true;
        for (int row = 0; row < text.size(); row++) {
            int length = lengths[row];
            if (length < TEXT_BYTES) {
                first[row] = ShortBytes.readWord(data, starts[row], length);
                last[row] = ShortBytes.readWord(data, starts[row] + Long.BYTES, Math.max(0, length - Long.BYTES))
                        | (long) length << 56;
            } else if (length == TEXT_BYTES && data[starts[row] + TEXT_BYTES - 1] >= TEXT_BYTES) {
                first[row] = ShortBytes.readWord(data, starts[row], length);
                last[row] = ShortBytes.readWord(data, starts[row] + Long.BYTES, length);
            } else {
                first[row] = ValueHasher.hashBytes(data, starts[row], length);
                last[row] = LONG_TEXT_MARKER;
                exact = false;
            }
        }
        return exact;
    }

    private static boolean containsNullWord(FlatVector values, long[] first) {
        long signs = -1;
        for (int row = 0; row < values.size(); row++) {
            long difference = first[row] ^ NULL_WORD;
            signs &= difference | -difference;
        }
        return signs >= 0;
    }

    private void computeHashes(int rowCount) {
        hashes = Buffers.ensureLength(hashes, rowCount);
        long[] mixed = hashes;
        Arrays.fill(mixed, 0, rowCount, 0);
        for (long[] column : words) {
            for (int row = 0; row < rowCount; row++) {
                long product = (mixed[row] ^ column[row]) * MULTIPLIER;
                mixed[row] = product ^ (product >>> 32);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            mixed[row] *= MULTIPLIER;
        }
    }

    /** Writes the top half of the hash of each of {@code rowCount} rows to {@code tags}, from {@code offset}. */
    void writeTags(int rowCount, int[] tags, int offset) {
        long[] mixed = hashes;
        for (int row = 0; row < rowCount; row++) {
            tags[offset + row] = (int) (mixed[row] >>> 32);
        }
    }
}
