package dev.bobbin.formats.parquet.write;

import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Writes arrays, maps and rows.
 *
 * @param definitionLevel that of a value that is not null
 * @param repetitionLevel that of the elements of an array or a map after its first
 */
record GroupWriter(FieldDefinition field, int definitionLevel, int repetitionLevel, List<FieldWriter> children)
        implements FieldWriter {
    @Override
    public void write(Vector vector, Entries entries) {
        Entries values = resolveRows(vector, entries);
        switch (vector.getBase()) {
            case ArrayVector arrays -> writeChildren(List.of(arrays.elements()), expandElements(arrays, values));
            case MapVector maps ->
                writeChildren(
                        List.of(maps.keys().elements(), maps.values().elements()), expandElements(maps.keys(), values));
            case RowVector rows -> writeChildren(rows.fields(), values);
            default ->
                throw new IllegalArgumentException("Field %s cannot hold a %s"
                        .formatted(field, vector.getBase().getClass()));
        }
    }

    private void writeChildren(List<Vector> vectors, Entries entries) {
        for (int i = 0; i < children.size(); i++) {
            children.get(i).write(vectors.get(i), entries);
        }
    }

    /** Returns entries that refer to the base of {@code vector}, with its nulls absent. */
    private Entries resolveRows(Vector vector, Entries entries) {
        int[] rows = new int[entries.count()];
        int[] definitionLevels = new int[entries.count()];
        for (int entry = 0; entry < entries.count(); entry++) {
            int row = entries.rows()[entry];
            if (row != Entries.ABSENT && !vector.isNull(row)) {
                rows[entry] = vector.getBaseRow(row);
            } else {
                rows[entry] = Entries.ABSENT;
                definitionLevels[entry] = row == Entries.ABSENT
                        ? entries.getDefinitionLevel(entry)
                        : FieldWriter.getNullLevel(field, definitionLevel);
            }
        }
        return new Entries(entries.count(), rows, definitionLevels, entries.repetitionLevels());
    }

    private Entries expandElements(ArrayVector arrays, Entries entries) {
        int count = 0;
        for (int entry = 0; entry < entries.count(); entry++) {
            int row = entries.rows()[entry];
            count = Math.addExact(count, row == Entries.ABSENT ? 1 : Math.max(1, arrays.lengths()[row]));
        }
        int[] rows = new int[count];
        int[] definitionLevels = new int[count];
        int[] repetitionLevels = new int[count];
        Arrays.fill(repetitionLevels, repetitionLevel);
        int index = 0;
        for (int entry = 0; entry < entries.count(); entry++) {
            int row = entries.rows()[entry];
            repetitionLevels[index] = entries.getRepetitionLevel(entry);
            if (row == Entries.ABSENT || arrays.lengths()[row] == 0) {
                definitionLevels[index] = row == Entries.ABSENT ? entries.getDefinitionLevel(entry) : definitionLevel;
                rows[index++] = Entries.ABSENT;
                continue;
            }
            for (int element = 0; element < arrays.lengths()[row]; element++) {
                rows[index++] = arrays.starts()[row] + element;
            }
        }
        return new Entries(count, rows, definitionLevels, repetitionLevels);
    }
}
