package dev.bobbin.core.vector;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The 64-bit hash of keys. Values that are not distinct by {@link ValueOrder} have equal hashes in any encoding.
 * Exchanges on several columns partition by the top bits, so the rows of one task share them: hash tables must use the lower bits.
 */
public final class ValueHasher {
    static final long NULL_HASH = 0x6A09E667F3BCC909L;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;

    private static final int MAX_SHORT_TEXT_BYTES = 40;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private ValueHasher() {}

    /** Writes the hash of each row of {@code keys}, which has at least one column, to {@code hashes}. */
    public static void hashRows(List<Type> types, Batch keys, long[] hashes) {
        hashRows(types, keys, new long[types.size() > 1 ? keys.rowCount() : 0], hashes);
    }

    /** Does the same with {@code scratch}, which has an entry for each row if there are several columns. */
    static void hashRows(List<Type> types, Batch keys, long[] scratch, long[] hashes) {
        hashColumn(types.getFirst(), keys.getColumn(0), hashes);
        if (types.size() > 1) {
            combineColumns(
                    types.subList(1, types.size()),
                    Arrays.asList(keys.columns()).subList(1, types.size()),
                    keys.rowCount(),
                    scratch,
                    hashes);
        }
    }

    private static void combineColumns(
            List<Type> types, List<Vector> columns, int rowCount, long[] columnHashes, long[] hashes) {
        for (int column = 0; column < types.size(); column++) {
            hashColumn(types.get(column), columns.get(column), columnHashes);
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = combine(hashes[row], columnHashes[row]);
            }
        }
    }

    public static void hashColumn(Type type, Vector vector, long[] hashes) {
        int size = vector.size();
        if (vector instanceof DictionaryVector dictionary
                && dictionary.getBase().size() < size) {
            long[] entryHashes = new long[dictionary.getBase().size()];
            hashColumn(type, dictionary.getBase(), entryHashes);
            int[] ids = dictionary.ids();
            for (int row = 0; row < size; row++) {
                hashes[row] = entryHashes[ids[row]];
            }
            return;
        }
        if (vector instanceof ConstantVector && size > 0) {
            Arrays.fill(hashes, 0, size, hashValue(type, vector, 0));
            return;
        }
        FlatVector flat = vector.flatten();
        if (flat instanceof LongVector longs) {
            long[] values = longs.values();
            for (int row = 0; row < size; row++) {
                hashes[row] = hashLong(values[row]);
            }
        } else if (flat instanceof BytesVector bytes) {
            hashTexts(bytes, hashes);
        } else if (flat instanceof RowVector rows) {
            Arrays.fill(hashes, 0, size, MULTIPLIER);
            combineColumns(((RowType) type).getFieldTypes(), rows.fields(), size, new long[size], hashes);
        } else {
            for (int row = 0; row < size; row++) {
                hashes[row] = hashValue(type, flat, row);
            }
        }
        boolean[] nulls = flat.nulls();
        for (int row = 0; nulls != null && row < size; row++) {
            hashes[row] = nulls[row] ? NULL_HASH : hashes[row];
        }
    }

    /** Texts of one short length are hashed a word of all rows at a time, in loops without a branch. */
    private static void hashTexts(BytesVector text, long[] hashes) {
        int size = text.size();
        int length = text.findCommonLength();
        if (length < Long.BYTES || length > MAX_SHORT_TEXT_BYTES) {
            for (int row = 0; row < size; row++) {
                hashes[row] = hashBytes(text.data(), text.starts()[row], text.lengths()[row]);
            }
            return;
        }
        byte[] data = text.data();
        int[] starts = text.starts();
        Arrays.fill(hashes, 0, size, length * MULTIPLIER);
        for (int offset = 0; offset + Long.BYTES <= length; offset += Long.BYTES) {
            for (int row = 0; row < size; row++) {
                hashes[row] = mixWord(hashes[row], (long) LONGS.get(data, starts[row] + offset));
            }
        }
        // The last word overlaps the one before it. Two shifts, because a shift by 64 would have no effect.
        int halfShift = 4 * (Long.BYTES - length % Long.BYTES);
        for (int row = 0; row < size; row++) {
            hashes[row] ^= (long) LONGS.get(data, starts[row] + length - Long.BYTES) >>> halfShift >>> halfShift;
        }
        for (int row = 0; row < size; row++) {
            hashes[row] = hashLong(hashes[row]);
        }
    }

    private static long mixWord(long hash, long word) {
        long product = (hash ^ word) * MULTIPLIER;
        return product ^ (product >>> 29);
    }

    public static long hashValue(Type type, Vector vector, int row) {
        if (vector.isNull(row)) {
            return NULL_HASH;
        }
        int i = vector.getBaseRow(row);
        return switch (vector.getBase()) {
            case LongVector values -> hashLong(values.values()[i]);
            case BytesVector values -> hashBytes(values.data(), values.starts()[i], values.lengths()[i]);
            case DoubleVector values -> hashLong(Double.doubleToLongBits(values.values()[i] + 0.0));
            case BooleanVector values -> hashLong(values.values()[i] ? 1 : 2);
            case Int128Vector values ->
                combine(hashLong(values.getHigh(i)), hashLong(values.low()[i] & ValueOrder.getLowWordMask(type)));
            case ArrayVector values -> hashArray((ArrayType) type, values, i);
            case MapVector values -> hashMap((MapType) type, values, i);
            case RowVector values -> hashFields((RowType) type, values, i);
        };
    }

    /** Returns a hash that is a bijection of {@code value}, so equal hashes imply equal values. */
    public static long hashLong(long value) {
        long hash = (value ^ (value >>> 32)) * MULTIPLIER;
        hash = (hash ^ (hash >>> 32)) * SECOND_MULTIPLIER;
        return hash ^ (hash >>> 32);
    }

    /** Returns the inverse of {@code odd} modulo 2^64. Each step of Newton's method doubles the correct bits, from 3. */
    public static long invertOdd(long odd) {
        long inverse = odd;
        for (int step = 0; step < 5; step++) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }

    public static long hashBytes(byte[] data, int start, int length) {
        long hash = length * MULTIPLIER;
        int wordsEnd = start + (length & -Long.BYTES);
        // The unsigned comparison keeps the JIT from splitting and unrolling a loop that runs only a few times.
        for (int index = start; Integer.compareUnsigned(index, wordsEnd) < 0; index += Long.BYTES) {
            hash = mixWord(hash, (long) LONGS.get(data, index));
        }
        return hashLong(hash ^ ShortBytes.readWord(data, wordsEnd, length & (Long.BYTES - 1)));
    }

    public static long combine(long previousHash, long hash) {
        return Long.rotateLeft(previousHash, 23) * MULTIPLIER + hash;
    }

    private static long hashArray(ArrayType type, ArrayVector arrays, int row) {
        long hash = MULTIPLIER;
        for (int i = 0; i < arrays.lengths()[row]; i++) {
            hash = combine(hash, hashValue(type.elementType(), arrays.elements(), arrays.starts()[row] + i));
        }
        return hash;
    }

    private static long hashMap(MapType type, MapVector maps, int row) {
        long hash = 0;
        for (int i = 0; i < maps.keys().lengths()[row]; i++) {
            int entry = maps.keys().starts()[row] + i;
            hash += hashLong(combine(
                    hashValue(type.keyType(), maps.keys().elements(), entry),
                    hashValue(type.valueType(), maps.values().elements(), entry)));
        }
        return hash;
    }

    private static long hashFields(RowType type, RowVector rows, int row) {
        long hash = MULTIPLIER;
        for (int field = 0; field < type.fields().size(); field++) {
            hash = combine(
                    hash,
                    hashValue(type.fields().get(field).type(), rows.fields().get(field), row));
        }
        return hash;
    }
}
