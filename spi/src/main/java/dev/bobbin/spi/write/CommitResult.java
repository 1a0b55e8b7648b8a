package dev.bobbin.spi.write;

import dev.bobbin.core.error.BobbinException;
import java.util.List;

/** The final outcome of a change. */
public sealed interface CommitResult {
    /**
     * @param rowCount the number of rows added or deleted; 0 for a change of definitions
     * @param warnings about files that the change was to delete and has kept
     */
    record Committed(long rowCount, List<String> warnings) implements CommitResult {
        public Committed(long rowCount) {
            this(rowCount, List.of());
        }
    }

    /** The change has not taken effect and never will, not even through an earlier call that is still in progress. */
    record Rejected(BobbinException cause) implements CommitResult {}
}
