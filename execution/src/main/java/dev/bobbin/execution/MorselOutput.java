package dev.bobbin.execution;

import dev.bobbin.core.statistics.OperatorStatistics;
import dev.bobbin.core.vector.BatchSource;
import java.util.List;
import java.util.function.LongConsumer;

/** The output of one morsel's operators. */
public interface MorselOutput extends BatchSource {
    /** Returns the figures so far, by ascending node index. It also works after {@link #close()}. */
    List<OperatorStatistics> getStatistics();

    /** Calls {@code listener} with the bytes that the morsel's operators hold, whenever those change. */
    void setMemoryListener(LongConsumer listener);
}
