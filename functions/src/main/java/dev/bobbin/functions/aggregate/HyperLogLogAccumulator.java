package dev.bobbin.functions.aggregate;

import static dev.bobbin.core.type.SimpleType.VARBINARY;
import static dev.bobbin.functions.kernel.Errors.requireArgument;

import com.google.common.math.LongMath;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Gatherer;
import dev.bobbin.functions.kernel.Output;
import io.airlift.slice.Slice;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sketches of {@code approx_distinct}, in a form that is fast to update. A group has a hash set of {@link HyperLogLogFormat entries}
 * while it has few values, and then a byte for each register. The estimates equal the library's.
 */
final class HyperLogLogAccumulator extends FlatAccumulator {
    private static final double DEFAULT_STANDARD_ERROR = 0.023;
    private static final double MIN_STANDARD_ERROR = 0.0040625;
    private static final double MAX_STANDARD_ERROR = 0.26;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int FIRST_SLOT_COUNT = 4;

    private final Type type;
    private final Gatherer flattener = new Gatherer();

    /** The base 2 logarithm of each group's register count, or 0 if it has no rows. */
    private byte[] precisions = new byte[0];

    /** For each sparse group, a table with linear probing whose slots are 0 or the complement of an entry. */
    private int[] @Nullable [] entrySets = new int[0][];

    private int[] entryCounts = new int[0];
    private byte[] @Nullable [] registers = new byte[0][];
    /** The groups that are unchanged since {@link #getResults} wrote their entries of {@link #estimates}. A running window asks after each row. */
    private final BitSet estimatedGroups = new BitSet();

    private long[] estimates = new long[0];
    private long[] hashes = new long[0];
    private int[] rows = new int[0];
    private long arrayBytes;

    HyperLogLogAccumulator(Type type) {
        super(1 + Integer.BYTES + 3 * Long.BYTES + ARRAY_HEADER_BYTES);
        this.type = type;
    }

    @Override
    void resize(int oldCapacity, int newCapacity) {
        precisions = Arrays.copyOf(precisions, newCapacity);
        entrySets = Arrays.copyOf(entrySets, newCapacity);
        entryCounts = Arrays.copyOf(entryCounts, newCapacity);
        registers = Arrays.copyOf(registers, newCapacity);
    }

    @Override
    public void add(int[] groupIds, Batch arguments) {
        FlatVector values = flattener.flatten(arguments.getColumn(0));
        DoubleVector errors = arguments.columns().length > 1
                ? (DoubleVector) arguments.getColumn(1).flatten()
                : null;
        hashes = Buffers.ensureLength(hashes, values.size());
        PortableHash.hashAll(type, values, hashes);
        rows = Buffers.ensureLength(rows, values.size());
        Buffers.fillSequence(rows, 0, values.size());
        int count = NonNullRows.retainRows(values, rows, values.size());
        count = errors == null ? count : NonNullRows.retainRows(errors, rows, count);
        int sparseCount = estimatedGroups.isEmpty() ? addToDenseGroups(groupIds, count) : count;
        for (int i = 0; i < sparseCount; i++) {
            int row = rows[i];
            int groupId = groupIds[row];
            if (precisions[groupId] == 0) {
                precisions[groupId] = getPrecision(errors == null ? DEFAULT_STANDARD_ERROR : errors.values()[row]);
            }
            addEntry(groupId, HyperLogLogFormat.createEntry(hashes[row]));
        }
    }

    /** Adds those of {@code rows[0..count)} whose group has registers. It keeps the others in {@code rows}, and returns their count. */
    private int addToDenseGroups(int[] groupIds, int count) {
        byte[] @Nullable [] groupRegisters = registers;
        byte[] groupPrecisions = precisions;
        long[] rowHashes = hashes;
        int[] selectedRows = rows;
        int sparseCount = 0;
        for (int i = 0; i < count; i++) {
            int row = selectedRows[i];
            byte[] dense = groupRegisters[groupIds[row]];
            if (dense == null) {
                selectedRows[sparseCount++] = row;
            } else {
                HyperLogLogFormat.addHash(dense, groupPrecisions[groupIds[row]], rowHashes[row]);
            }
        }
        return sparseCount;
    }

    private static byte getPrecision(double standardError) {
        requireArgument(
                standardError >= MIN_STANDARD_ERROR && standardError <= MAX_STANDARD_ERROR,
                "Max standard error must be in [0.0040625, 0.26]");
        return (byte)
                LongMath.log2((long) Math.ceil(1.04 * 1.04 / (standardError * standardError)), RoundingMode.CEILING);
    }

    private void addEntry(int groupId, int entry) {
        byte[] dense = registers[groupId];
        if (dense == null) {
            addSparseEntry(groupId, entry);
        } else if (HyperLogLogFormat.addEntry(dense, entry)) {
            estimatedGroups.clear(groupId);
        }
    }

    private void addSparseEntry(int groupId, int entry) {
        int[] slots = entrySets[groupId];
        if (slots == null || 2 * entryCounts[groupId] > slots.length) {
            slots = growEntrySet(slots);
            entrySets[groupId] = slots;
        }
        if (insertEntry(slots, entry)
                && ++entryCounts[groupId] > HyperLogLogFormat.getMaxEntryCount(precisions[groupId])) {
            convertToDense(groupId);
        }
    }

    private int[] growEntrySet(int @Nullable [] slots) {
        int slotCount = slots == null ? 0 : slots.length;
        int[] grown = new int[Math.max(FIRST_SLOT_COUNT, 2 * slotCount)];
        for (int index = 0; slots != null && index < slotCount; index++) {
            if (slots[index] != 0) {
                insertEntry(grown, ~slots[index]);
            }
        }
        arrayBytes += (long) Integer.BYTES * (grown.length - slotCount);
        return grown;
    }

    /** Keeps the greater of two entries with one prefix, and returns whether the prefix is new. */
    private static boolean insertEntry(int[] slots, int entry) {
        int mask = slots.length - 1;
        int prefix = HyperLogLogFormat.getPrefix(entry);
        int index = prefix & mask;
        while (slots[index] != 0 && HyperLogLogFormat.getPrefix(~slots[index]) != prefix) {
            index = (index + 1) & mask;
        }
        boolean isNew = slots[index] == 0;
        slots[index] = isNew ? ~entry : Math.min(slots[index], ~entry);
        return isNew;
    }

    private byte[] convertToDense(int groupId) {
        byte[] dense = new byte[1 << precisions[groupId]];
        for (int entry : listEntries(groupId)) {
            HyperLogLogFormat.addEntry(dense, entry);
        }
        int[] slots = entrySets[groupId];
        arrayBytes += dense.length - (slots == null ? 0 : (long) Integer.BYTES * slots.length);
        entrySets[groupId] = null;
        registers[groupId] = dense;
        return dense;
    }

    private int[] listEntries(int groupId) {
        int[] entries = new int[entryCounts[groupId]];
        int[] slots = entrySets[groupId];
        for (int index = 0, count = 0; slots != null && count < entries.length; index++) {
            entries[count] = ~slots[index];
            count += (slots[index] | -slots[index]) >>> 31;
        }
        return entries;
    }

    @Override
    public void merge(int[] groupIds, Vector states) {
        Elements sketches = new Elements(VARBINARY, states, 0, states.size());
        for (int row = 0; row < sketches.size(); row++) {
            if (!sketches.isNull(row)) {
                mergeSketch(groupIds[row], sketches.getSlice(row));
            }
        }
    }

    private void mergeSketch(int groupId, Slice sketch) {
        byte precision = HyperLogLogFormat.readPrecision(sketch);
        requireArgument(
                precisions[groupId] == 0 || precisions[groupId] == precision,
                "The standard error of approx_distinct must be the same for all rows of a group");
        precisions[groupId] = precision;
        if (HyperLogLogFormat.isDense(sketch)) {
            byte[] dense = registers[groupId];
            estimatedGroups.clear(groupId);
            HyperLogLogFormat.mergeRegisters(sketch, dense == null ? convertToDense(groupId) : dense);
        } else {
            HyperLogLogFormat.readEntries(sketch, entry -> addEntry(groupId, entry));
        }
    }

    @Override
    public Vector getStates(int firstGroupId, int count) {
        Output out = Output.create(VARBINARY);
        for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
            if (precisions[groupId] == 0) {
                out.writeNull();
            } else {
                out.writeSlice(serializeSketch(groupId));
            }
        }
        return out.build();
    }

    private Slice serializeSketch(int groupId) {
        byte[] dense = registers[groupId];
        return dense == null
                ? HyperLogLogFormat.writeEntries(precisions[groupId], listEntries(groupId))
                : HyperLogLogFormat.writeRegisters(dense);
    }

    @Override
    public Vector getResults(int firstGroupId, int count) {
        long[] results = new long[count];
        Arrays.setAll(results, i -> getEstimate(firstGroupId + i));
        return new LongVector(count, results, null);
    }

    private long getEstimate(int groupId) {
        byte[] dense = registers[groupId];
        if (dense == null) {
            return HyperLogLogFormat.estimateSparseCount(entryCounts[groupId]);
        }
        if (!estimatedGroups.get(groupId)) {
            if (estimates.length <= groupId) {
                estimates = Arrays.copyOf(estimates, registers.length);
            }
            estimates[groupId] = HyperLogLogFormat.estimateDenseCount(dense);
            estimatedGroups.set(groupId);
        }
        return estimates[groupId];
    }

    @Override
    public long getSizeBytes() {
        return super.getSizeBytes() + arrayBytes;
    }
}
