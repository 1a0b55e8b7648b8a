package dev.bobbin.spi;

/** Lets a task account for a scan's progress, yield its thread and stop when it is cancelled. */
public interface ScanProgressListener {
    /** Reports {@code rowCount} more rows of input, counted before filters. */
    void recordInput(int rowCount);
}
