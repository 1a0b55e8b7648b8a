package dev.bobbin.functions.collection;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.functions.kernel.ElementBatch;
import dev.bobbin.functions.kernel.LambdaFunction;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests the elements of all arrays of a batch in order: step {@code i} tests element {@code i} of each undecided array. */
final class ElementSearch {
    private ElementSearch() {}

    /** Returns arrays of the results of {@code predicate}, which are null after the first that equals {@code decidingResult}. */
    static ArrayVector testInOrder(
            LambdaFunction predicate, ArrayVector arrays, boolean @Nullable [] nulls, boolean decidingResult) {
        ElementBatch layout = ElementBatch.of(arrays, nulls);
        boolean[] values = new boolean[layout.parentRows().length];
        boolean[] resultNulls = new boolean[values.length];
        Arrays.fill(resultNulls, true);
        int[] rows = IntStream.range(0, arrays.size())
                .filter(row -> layout.lengths()[row] > 0)
                .toArray();
        for (int step = 0; rows.length > 0; step++) {
            ThreadControl.yieldIfNeeded();
            int[] elementRows = new int[rows.length];
            for (int i = 0; i < rows.length; i++) {
                elementRows[i] = arrays.starts()[rows[i]] + step;
            }
            BooleanVector results = (BooleanVector) predicate
                    .apply(rows, rows.length, arrays.elements().gather(elementRows, rows.length))
                    .flatten();
            int[] undecidedRows = new int[rows.length];
            int count = 0;
            for (int i = 0; i < rows.length; i++) {
                int index = layout.starts()[rows[i]] + step;
                resultNulls[index] = results.isNull(i);
                values[index] = results.values()[i];
                if ((resultNulls[index] || values[index] != decidingResult) && step + 1 < layout.lengths()[rows[i]]) {
                    undecidedRows[count++] = rows[i];
                }
            }
            rows = Arrays.copyOf(undecidedRows, count);
        }
        return layout.toArrays(new BooleanVector(values.length, values, resultNulls));
    }
}
