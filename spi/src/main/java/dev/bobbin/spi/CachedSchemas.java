package dev.bobbin.spi;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Lets a catalog resolve a large table from a recent schema. If planning then fails, as it does for a new column or when the catalog finds
 * a file that contradicts the schema, the statement is planned again with current schemas.
 */
public final class CachedSchemas {
    private static final ScopedValue<AtomicBoolean> IS_USED = ScopedValue.newInstance();

    private CachedSchemas() {}

    /** Runs {@code planning} on the current thread, at most twice. */
    public static <T> T callWithRetry(Supplier<T> planning) {
        AtomicBoolean isUsed = new AtomicBoolean();
        try {
            return ScopedValue.where(IS_USED, isUsed).call(planning::get);
        } catch (BobbinException e) {
            if (!isUsed.get()
                    || e.getFailure().retryable()
                    || e.getFailure().hasCode(StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES)) {
                throw e;
            }
            return planning.get();
        }
    }

    /** Returns whether the current thread may use a cached schema, and if so records that it does. */
    public static boolean tryUseSchema() {
        if (IS_USED.isBound()) {
            IS_USED.get().set(true);
        }
        return IS_USED.isBound();
    }
}
