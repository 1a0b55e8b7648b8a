package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import com.google.common.primitives.Ints;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.LittleEndian;
import java.util.Arrays;

/** Decodes the mix of repeated and bit-packed runs that holds levels, dictionary indexes and some booleans. */
public final class HybridDecoder {
    private final byte[] data;
    private final int end;
    private final int bitWidth;
    private int nextRunStart;
    private boolean packed;
    private int repeatedValue;
    private int packedStart;
    private int runLength;
    private int runPosition;

    public HybridDecoder(ByteRange input, int bitWidth) {
        checkFormat(bitWidth >= 0 && bitWidth <= Integer.SIZE, "a bit width exceeds 32");
        data = input.data();
        nextRunStart = input.start();
        end = input.end();
        this.bitWidth = bitWidth;
    }

    public void skip(int count) {
        for (int remaining = count; remaining > 0; ) {
            int step = Math.min(remaining, getRunRemainder());
            runPosition += step;
            remaining -= step;
        }
    }

    /** Consumes the next {@code count} values if they are one run of {@code value}, and returns whether they were. */
    public boolean skipIfRepeated(int value, int count) {
        boolean repeated = getRunRemainder() >= count && !packed && repeatedValue == value;
        if (repeated) {
            runPosition += count;
        }
        return repeated;
    }

    public void read(int[] output, int offset, int count) {
        for (int done = 0; done < count; ) {
            int step = Math.min(count - done, getRunRemainder());
            if (packed) {
                BitUnpacker.unpack(data, packedStart, bitWidth, runPosition, output, offset + done, step);
            } else {
                Arrays.fill(output, offset + done, offset + done + step, repeatedValue);
            }
            runPosition += step;
            done += step;
        }
    }

    /** Consumes {@code valueCount} values and returns only those at the ascending indexes {@code rows[0..count)}. */
    void readSelected(int valueCount, int[] rows, int count, int[] output) {
        int i = 0;
        for (int done = 0; done < valueCount; ) {
            int stepEnd = done + Math.min(valueCount - done, getRunRemainder());
            int runOffset = runPosition - done;
            for (; i < count && rows[i] < stepEnd; i++) {
                output[i] =
                        packed ? BitUnpacker.getValue(data, packedStart, bitWidth, rows[i] + runOffset) : repeatedValue;
            }
            runPosition += stepEnd - done;
            done = stepEnd;
        }
    }

    private int getRunRemainder() {
        while (runPosition == runLength) {
            startRun();
        }
        return runLength - runPosition;
    }

    private void startRun() {
        int header = 0;
        int shift = 0;
        byte next;
        do {
            checkFormat(nextRunStart < end && shift < Integer.SIZE, "a page ends before its last run");
            next = data[nextRunStart++];
            header |= (next & 0x7F) << shift;
            shift += 7;
        } while (next < 0);
        runPosition = 0;
        packed = (header & 1) != 0;
        if (packed) {
            // Some writers omit the unused bytes of the last group.
            long groupCount = Integer.toUnsignedLong(header) >>> 1;
            long byteCount = Math.min(groupCount * bitWidth, end - nextRunStart);
            long valueCount = byteCount == groupCount * bitWidth ? groupCount * 8 : byteCount * 8 / bitWidth;
            runLength = Ints.saturatedCast(valueCount);
            packedStart = nextRunStart;
            nextRunStart += (int) byteCount;
        } else {
            int byteCount = (bitWidth + 7) >>> 3;
            checkFormat(byteCount <= end - nextRunStart, "a page ends inside a run");
            runLength = header >>> 1;
            repeatedValue = LittleEndian.getInt(data, nextRunStart, byteCount);
            nextRunStart += byteCount;
        }
    }
}
