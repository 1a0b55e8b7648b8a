package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/** A scan that has no rows. */
public final class EmptySource implements BatchSource {
    @Override
    public @Nullable Batch next() {
        return null;
    }

    @Override
    public void close() {}
}
