package dev.bobbin.spi;

import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.plan.stage.TextNotation;
import java.util.function.Supplier;

/** Lets a task account for a scan's progress, yield its thread and stop when it is cancelled. */
public interface ScanProgressListener {
    /** Reports {@code rowCount} more rows of input, counted before filters. */
    void recordInput(int rowCount);

    /** Reports more stored bytes that were read, in a scan that measures them. */
    default void recordBytes(long sizeBytes) {}

    /** Precedes the rows of a split whose file can differ between hosts. {@code fingerprint} reads the file, on the calling thread. */
    default void recordFile(Split split, Supplier<FileFingerprint> fingerprint) {}

    /** Reports a form that the split has read, before the rows that have it. */
    default void recordTextNotation(TextNotation form) {}
}
