package dev.bobbin.core.codec;

import static dev.bobbin.core.vector.PartitionHasher.TAIL_BYTES;

import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.ShortBytes;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the identifiers of one column, such as UUIDs or tracking numbers, have in common.
 *
 * @param codedPositions a bit for each byte that is a character of {@code alphabet}
 * @param constantWords the other bytes, eight in a word
 * @param ranksTail whether the last three characters are stored as a code of {@link TailTable}
 */
record IdentifierLayout(int length, Alphabet alphabet, long codedPositions, long[] constantWords, boolean ranksTail) {
    /** The fewest bits that a rank must save to offset its CPU time. */
    private static final int MIN_SAVED_TAIL_BITS = 3;

    /** Returns null if the values of {@code sample} differ in length or in a byte that is not ASCII. */
    static @Nullable IdentifierLayout infer(BytesVector sample, int hashBits) {
        int length = sample.findCommonLength();
        if (length <= TAIL_BYTES || length > Long.SIZE) {
            return null;
        }
        long[] firstWords = new long[Math.ceilDiv(length, Long.BYTES)];
        long[] words = new long[sample.size()];
        Alphabet alphabet = Alphabet.EMPTY;
        long positions = 0;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            sample.readWords(offset, Math.min(Long.BYTES, length - offset), words);
            long differences = Buffers.findDifferentBits(words, words.length, words[0]);
            long byteMask = Alphabet.markNonZeroBytes(differences);
            if (((words[0] | differences) & byteMask & Alphabet.BYTE_SIGNS) != 0) {
                return null;
            }
            alphabet = alphabet.addCharacters(words, words.length, byteMask);
            positions |= Long.compress(byteMask, Alphabet.BYTE_ONES) << offset;
            firstWords[offset / Long.BYTES] = words[0];
        }
        if (positions == 0) {
            return null;
        }
        // The leading digits of a sequence number vary only after the sample. They are coded unless the codes then take
        // a further word.
        int codeWidth = Math.max(1, alphabet.getCodeWidth());
        int maxBitCount = Math.ceilDiv(Long.bitCount(positions) * codeWidth + 1, Long.SIZE) * Long.SIZE;
        byte[] first = sample.getBytes(0);
        for (int position = Long.numberOfTrailingZeros(positions) - 1;
                position >= 0
                        && (Long.bitCount(positions) + 1) * codeWidth < maxBitCount
                        && alphabet.getCharacters().get(first[position] & 0xFF);
                position--) {
            positions |= 1L << position;
        }
        boolean ranksTail = hashBits >= MIN_SAVED_TAIL_BITS
                && Long.bitCount(positions >>> (length - TAIL_BYTES)) == TAIL_BYTES
                && alphabet.getCharacters().cardinality() <= TailTable.MAX_CHARACTER_COUNT
                && TailTable.of(alphabet).getStoredWidth(hashBits) + MIN_SAVED_TAIL_BITS
                        <= TAIL_BYTES * alphabet.getCodeWidth();
        return new IdentifierLayout(length, alphabet, positions, firstWords, ranksTail);
    }

    /** Returns 0xFF in each coded byte of the word {@code index}. */
    long getCodedBytes(int index) {
        return getCodedBytes(codedPositions, index);
    }

    private static long getCodedBytes(long codedPositions, int index) {
        return Long.expand(codedPositions >>> (Long.BYTES * index), Alphabet.BYTE_ONES) * 0xFF;
    }

    private static long getConstantBytes(int length, long codedPositions, int index) {
        return ~getCodedBytes(codedPositions, index) & ShortBytes.getMask(length - Long.BYTES * index);
    }

    byte[] toBytes() {
        ByteSink sink = new ByteSink();
        sink.writeByte(length << 1 | Buffers.toInt(ranksTail));
        alphabet.write(sink);
        sink.writeLowBytes(codedPositions, constantWords.length);
        for (int index = 0; index < constantWords.length; index++) {
            long mask = getConstantBytes(length, codedPositions, index);
            sink.writeLowBytes(Long.compress(constantWords[index], mask), Long.bitCount(mask) / Byte.SIZE);
        }
        return sink.toByteArray();
    }

    static IdentifierLayout fromBytes(byte[] bytes) {
        ByteCursor cursor = new ByteCursor();
        cursor.load(ByteBuffer.wrap(bytes), bytes.length);
        int header = cursor.readByte();
        int length = Objects.checkIndex(header >>> 1, Long.SIZE + 1);
        Alphabet alphabet = Alphabet.read(cursor, Alphabet.EMPTY);
        long[] constantWords = new long[Math.ceilDiv(length, Long.BYTES)];
        long positions = cursor.readLowBytes(constantWords.length);
        for (int index = 0; index < constantWords.length; index++) {
            long mask = getConstantBytes(length, positions, index);
            constantWords[index] = Long.expand(cursor.readLowBytes(Long.bitCount(mask) / Byte.SIZE), mask);
        }
        return new IdentifierLayout(length, alphabet, positions, constantWords, (header & 1) != 0);
    }
}
