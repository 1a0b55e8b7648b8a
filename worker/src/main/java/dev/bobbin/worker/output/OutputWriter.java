package dev.bobbin.worker.output;

import dev.bobbin.core.vector.Batch;

/** Encodes the rows of one attempt as runs. */
interface OutputWriter {
    void add(Batch batch);

    /** Reports the memory that the morsel's operators now hold. It is never called during another call. */
    default void setOperatorBytes(long sizeBytes) {}

    /** Writes what remains, and returns the object's partition count. */
    int finish();
}
