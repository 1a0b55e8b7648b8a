package dev.bobbin.formats.parquet;

import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.formats.parquet.type.ValueSubstitution;
import org.jspecify.annotations.Nullable;

/** Reads placeholders for unreadable values. After the first one, it reads the column a second time to find their rows. */
final class FlaggingColumnReader implements ColumnReader {
    private final RowGroupLayout layout;
    private final ColumnBinding.Stored binding;
    private final ValueSubstitution substitution = new ValueSubstitution(0);
    private final ColumnReader reader;
    private @Nullable ColumnReader secondReader;

    /** The number of rows that only {@link #reader} has consumed. */
    private long lagRowCount;

    private boolean[] flags = new boolean[0];

    FlaggingColumnReader(RowGroupLayout layout, ColumnBinding.Stored binding) {
        this.layout = layout;
        this.binding = binding;
        reader = createReader(substitution);
    }

    private ColumnReader createReader(ValueSubstitution placeholders) {
        return layout.createReader(new ColumnBinding.Stored(
                binding.column(), binding.field().mapLeaves(leaf -> leaf.withSubstitution(placeholders))));
    }

    @Override
    public void skip(long rowCount) {
        reader.skip(rowCount);
        lagRowCount += rowCount;
    }

    @Override
    public int getRowLimit(long maxBytes) {
        return reader.getRowLimit(maxBytes);
    }

    @Override
    public int estimateRowLimit(long maxBytes) {
        return reader.estimateRowLimit(maxBytes);
    }

    @Override
    public Vector read(int rowCount, int @Nullable [] rows, int count) {
        Vector values = reader.read(rowCount, rows, count);
        flags = new boolean[count];
        if (!substitution.isUsed()) {
            lagRowCount += rowCount;
            return values;
        }
        if (secondReader == null) {
            secondReader = createReader(new ValueSubstitution(1));
        }
        secondReader.skip(lagRowCount);
        lagRowCount = 0;
        Vector secondValues = secondReader.read(rowCount, rows, count);
        for (int row = 0; row < count; row++) {
            flags[row] = !values.getValue(row).equals(secondValues.getValue(row));
        }
        return values;
    }

    /** Returns whether each row of the last {@link #read} has an unreadable value. */
    Vector getUnreadableFlags() {
        return new BooleanVector(flags.length, flags, null);
    }

    @Override
    public void close() {
        reader.close();
        if (secondReader != null) {
            secondReader.close();
        }
    }
}
