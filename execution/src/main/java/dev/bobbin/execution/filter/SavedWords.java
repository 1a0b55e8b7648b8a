package dev.bobbin.execution.filter;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Collects the output of {@link BloomFilterOperator}s in one array, so that a saved filter takes no memory beside its words. It is
 * thread-safe, and a batch that is added again changes nothing.
 */
public final class SavedWords {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] words;
    private volatile boolean empty = true;

    public SavedWords(int wordCount) {
        words = new long[wordCount];
    }

    public void add(Batch batch) {
        long[] indexes = ((LongVector) batch.getColumn(0).flatten()).values();
        long[] bits = ((LongVector) batch.getColumn(1).flatten()).values();
        for (int row = 0; row < batch.rowCount(); row++) {
            // Two morsels of the filter's stage may return the same word.
            long _ = (long) WORDS.getAndBitwiseOr(words, (int) indexes[row], bits[row]);
        }
        if (batch.rowCount() > 0) {
            empty = false;
        }
    }

    long[] getWords() {
        return words;
    }

    boolean isEmpty() {
        return empty;
    }
}
