package dev.bobbin.formats.parquet.write;

import java.util.Arrays;

/** Numbers distinct long values in the order of their first appearance. */
public final class LongDictionary {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int SLOTS_PER_VALUE = 4;

    private long[] values = new long[4];

    /** One more than the index of a value, or 0 in an empty slot. */
    private int[] slots = new int[values.length * SLOTS_PER_VALUE];

    private int size;

    public int getSize() {
        return size;
    }

    /** Returns the index of {@code value}, which is the previous size if the value is new. */
    public int addValue(long value) {
        int slot = findSlot(value);
        return slots[slot] != 0 ? slots[slot] - 1 : insertValue(value, slot);
    }

    long[] getValues() {
        return values;
    }

    long getRetainedBytes() {
        return (long) Long.BYTES * values.length + (long) Integer.BYTES * slots.length;
    }

    private int findSlot(long value) {
        int mask = slots.length - 1;
        int slot = (int) ((value * MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && values[slots[slot] - 1] != value) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private int insertValue(long value, int slot) {
        values[size++] = value;
        slots[slot] = size;
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
            slots = new int[values.length * SLOTS_PER_VALUE];
            for (int index = 0; index < size; index++) {
                slots[findSlot(values[index])] = index + 1;
            }
        }
        return size - 1;
    }
}
