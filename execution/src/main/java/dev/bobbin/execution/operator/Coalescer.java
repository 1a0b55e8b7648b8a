package dev.bobbin.execution.operator;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BatchSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins consecutive small batches, so that the operators above pay their cost per batch less often. */
public final class Coalescer implements BatchSource {
    private static final int SMALL_ROW_COUNT = 96;
    private static final int MAX_BUFFERED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 2;
    private static final long MAX_BUFFERED_BYTES = 256 << 10;

    private final BatchSource input;
    private final BatchBuilder buffer;
    private @Nullable Batch postponed;
    private boolean inputEnded;

    public Coalescer(BatchSource input, List<Type> types) {
        this.input = input;
        buffer = new BatchBuilder(types, 0);
    }

    @Override
    public @Nullable Batch next() {
        if (postponed != null) {
            Batch batch = postponed;
            postponed = null;
            return batch;
        }
        buffer.reset();
        while (!inputEnded
                && buffer.getRowCount() < MAX_BUFFERED_ROW_COUNT
                && buffer.getLogicalSizeBytes() < MAX_BUFFERED_BYTES) {
            Batch batch = input.next();
            if (batch == null) {
                inputEnded = true;
            } else if (batch.rowCount() < SMALL_ROW_COUNT
                    && BatchSizeLimiter.measureBytes(batch) < MAX_BUFFERED_BYTES / 2) {
                buffer.append(batch);
            } else if (buffer.getRowCount() == 0) {
                return batch;
            } else {
                postponed = batch;
                break;
            }
        }
        return buffer.getRowCount() == 0 ? null : buffer.build();
    }

    @Override
    public void close() {
        input.close();
    }
}
