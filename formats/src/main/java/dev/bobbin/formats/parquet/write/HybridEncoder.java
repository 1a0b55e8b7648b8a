package dev.bobbin.formats.parquet.write;

/** Encodes levels and dictionary indexes as a mix of repeated and bit-packed runs. */
final class HybridEncoder {
    private static final int GROUP_SIZE = 8;

    /** Shorter runs save a few bytes at most and make the reader switch runs more often. */
    private static final int MIN_REPEAT_COUNT = 32;

    private HybridEncoder() {}

    static int getBitWidth(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
    }

    static void encode(int[] values, int count, int bitWidth, OutputBuffer output) {
        int packedStart = 0;
        int index = 0;
        while (index + MIN_REPEAT_COUNT <= count) {
            int value = values[index];
            int end = index + 1;
            if (values[index + MIN_REPEAT_COUNT - 1] == value && values[index + MIN_REPEAT_COUNT / 2] == value) {
                while (end < count && values[end] == value) {
                    end++;
                }
            }
            if (end - index < MIN_REPEAT_COUNT) {
                index += MIN_REPEAT_COUNT;
                continue;
            }
            writePackedRun(values, packedStart, index, bitWidth, output);
            writeRepeatedRun(value, end - index, bitWidth, output);
            packedStart = end;
            index = end;
        }
        writePackedRun(values, packedStart, count, bitWidth, output);
    }

    static void writeRepeatedRun(int value, int count, int bitWidth, OutputBuffer output) {
        output.writeVariableLong((long) count << 1);
        output.writeNumber(value, Math.ceilDiv(bitWidth, Byte.SIZE));
    }

    /** Only the last run may end inside a group, which is then padded with zeros. */
    private static void writePackedRun(int[] values, int start, int end, int bitWidth, OutputBuffer output) {
        if (start == end) {
            return;
        }
        int groupCount = Math.ceilDiv(end - start, GROUP_SIZE);
        output.writeVariableLong((long) groupCount << 1 | 1);
        output.reserve((long) groupCount * bitWidth);
        int runEnd = output.getSize() + groupCount * bitWidth;
        long pending = 0;
        int pendingBits = 0;
        for (int i = start; i < end; i++) {
            pending |= (long) values[i] << pendingBits;
            pendingBits += bitWidth;
            if (pendingBits >= Integer.SIZE) {
                output.putNumber(pending, Integer.BYTES);
                pending >>>= Integer.SIZE;
                pendingBits -= Integer.SIZE;
            }
        }
        for (; output.getSize() < runEnd; pending = 0) {
            output.putNumber(pending, Math.min(Long.BYTES, runEnd - output.getSize()));
        }
    }
}
