package dev.bobbin.spi.write;

import dev.bobbin.spi.PartitionValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a materialized view that the rows of a refresh replace.
 *
 * @param replacedPartitions a row is replaced if it is in all of these; null if every row is kept
 */
public record RefreshScope(@Nullable List<PartitionValues> replacedPartitions) {
    public static final RefreshScope ALL_ROWS = new RefreshScope(List.of());
    public static final RefreshScope NO_ROWS = new RefreshScope(null);
}
