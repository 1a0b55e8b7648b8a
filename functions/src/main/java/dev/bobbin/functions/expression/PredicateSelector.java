package dev.bobbin.functions.expression;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanSelections;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Gatherer;

/** Evaluates any predicate to a vector, and selects its true rows without branches. */
final class PredicateSelector implements Selector {
    private final SubsetEvaluator predicate;
    private final Gatherer gatherer = new Gatherer();

    PredicateSelector(SubsetEvaluator predicate) {
        this.predicate = predicate;
    }

    @Override
    public int select(Batch input, int[] rows, int count, int[] selectedRows) {
        Vector result = predicate.evaluate(input, rows, count);
        if (result instanceof DictionaryVector dictionary && !result.mayHaveNulls()) {
            return selectByEntry(
                    ((BooleanVector) result.getBase()).values(), dictionary.ids(), rows, count, selectedRows);
        }
        BooleanVector flat = (BooleanVector) gatherer.flatten(result);
        boolean[] values = flat.values();
        boolean[] nulls = flat.nulls();
        if (nulls == null) {
            return BooleanSelections.copyFlagged(rows, values, true, count, selectedRows);
        }
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            selectedRows[selectedCount] = rows[i];
            selectedCount += (values[i] ? 1 : 0) & (nulls[i] ? 0 : 1);
        }
        return selectedCount;
    }

    private static int selectByEntry(boolean[] entries, int[] ids, int[] rows, int count, int[] selectedRows) {
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            selectedRows[selectedCount] = rows[i];
            selectedCount += entries[ids[i]] ? 1 : 0;
        }
        return selectedCount;
    }
}
