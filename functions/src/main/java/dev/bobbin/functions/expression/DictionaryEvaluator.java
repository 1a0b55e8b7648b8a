package dev.bobbin.functions.expression;

import com.google.common.base.Suppliers;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Gather;
import dev.bobbin.core.vector.ReferencedEntries;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a deterministic expression of one column. Once as many rows have referred to a dictionary as it has entries,
 * the expression is evaluated once for each entry and the result is kept. An entry to which no row refers is never
 * evaluated, since a filter may have excluded it for its cost.
 */
final class DictionaryEvaluator implements CompiledExpression {
    /** Bounds the cached results, which no memory pool accounts for. */
    private static final int MAX_ENTRY_COUNT = 1 << 17;

    private final int column;
    private final CompiledExpression rowEvaluator;
    private final Supplier<CompiledExpression> entryEvaluator;
    private final Type resultType;
    private @Nullable FlatVector dictionary;
    private @Nullable EntryResults entryResults;
    private long referenceCount;
    private boolean entriesFailed;

    /** Creates an evaluator. {@code evaluators} returns new evaluators of the expression, whose input is column 0. */
    DictionaryEvaluator(int column, Type resultType, Supplier<CompiledExpression> evaluators) {
        this.column = column;
        this.resultType = resultType;
        rowEvaluator = evaluators.get();
        entryEvaluator = Suppliers.memoize(evaluators::get);
    }

    @Override
    public Vector evaluate(Batch input) {
        Vector vector = input.getColumn(column);
        int size = input.rowCount();
        if (vector instanceof ConstantVector && size > 1) {
            return new ConstantVector(
                    size,
                    rowEvaluator.evaluate(new Batch(1, vector.slice(0, 1))).flatten());
        }
        if (vector instanceof DictionaryVector encoded) {
            Vector results = tryEvaluateEntries(encoded);
            if (results != null) {
                return results;
            }
        }
        return rowEvaluator.evaluate(new Batch(size, vector));
    }

    private @Nullable Vector tryEvaluateEntries(DictionaryVector rows) {
        FlatVector entries = rows.getBase();
        if (entries != dictionary) {
            dictionary = entries;
            entryResults = null;
            referenceCount = 0;
            entriesFailed = false;
        }
        referenceCount += rows.size();
        if (entriesFailed || rows.size() == 0 || entries.size() > Math.min(referenceCount, MAX_ENTRY_COUNT)) {
            return null;
        }
        if (entryResults == null) {
            entryResults = new EntryResults(entries);
        }
        try {
            return entryResults.evaluateRows(rows);
        } catch (BobbinException _) {
            // The results are incomplete from here on. Evaluating the rows raises the error again.
            entriesFailed = true;
            return null;
        }
    }

    /** The results for one dictionary: in the order of its entries once all are evaluated, and until then by their first rows. */
    private final class EntryResults {
        private final FlatVector entries;
        private final ReferencedEntries referencedEntries;
        private final int[] resultIndexes;
        private final VectorBuilder builder = VectorBuilder.create(resultType, 0);
        private FlatVector results = builder.build();

        EntryResults(FlatVector entries) {
            this.entries = entries;
            referencedEntries = new ReferencedEntries(entries.size());
            resultIndexes = new int[entries.size()];
        }

        Vector evaluateRows(DictionaryVector rows) {
            int[] newEntries = referencedEntries.addRows(rows);
            if (newEntries.length == entries.size()) {
                results = evaluateEntries(entries).flatten();
            } else if (newEntries.length > 0) {
                appendResults(newEntries);
            }
            int[] ids =
                    results.size() == entries.size() ? rows.ids() : Gather.copy(resultIndexes, rows.ids(), rows.size());
            return new DictionaryVector(rows.size(), results, ids);
        }

        private void appendResults(int[] newEntries) {
            for (int i = 0; i < newEntries.length; i++) {
                resultIndexes[newEntries[i]] = builder.size() + i;
            }
            builder.appendAll(evaluateEntries(entries.gather(newEntries, newEntries.length)));
            results = builder.build();
            if (results.size() == entries.size()) {
                results = results.gather(resultIndexes, resultIndexes.length);
            }
        }

        private Vector evaluateEntries(FlatVector values) {
            return entryEvaluator.get().evaluate(new Batch(values.size(), values));
        }
    }
}
