package dev.bobbin.core.codec;

import dev.bobbin.core.vector.FlatVector;
import org.jspecify.annotations.Nullable;

/**
 * Converts a column to narrower columns of integers, its codes, before its rows are partitioned. A frame stores the codes with
 * the transform's parameters and its own bucket, from which a reader restores the values.
 */
sealed interface ColumnTransform permits IntegerKeyTransform, IdentifierTransform {
    int getCodeCount();

    /** Returns how many low bits of a bucket are the top bits of this column's {@link PartitionHasher} hash. */
    int getHashBits();

    /** Returns the further bytes from which a reader creates the same transform. There are at most 255. */
    byte[] getParameters();

    /** Writes the codes of all rows, whether or not they are null, or returns false if it could not restore one. */
    boolean tryApply(FlatVector values, int[] buckets, long[][] codes);

    /** Returns the values of {@code count} rows, which are valid until the next call. */
    FlatVector restore(long[][] codes, int count, int[] buckets, boolean @Nullable [] nulls);
}
