package dev.bobbin.connectors.iceberg.commit;

import dev.bobbin.connectors.iceberg.change.CommitDecision;
import dev.bobbin.connectors.iceberg.metastore.NamedTable;
import dev.bobbin.connectors.iceberg.metastore.Update;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/**
 * Makes the swaps that earlier calls have sent to a REST catalog fail if they arrive later. Each requires the table's last column
 * ID, the only counter that the protocol can compare and no statement can set back. An unused schema raises it.
 */
final class DelayedSwapFence {
    private static final String COLUMN_NAME = "bobbin_commit_fence";

    /** No earlier swap requires a higher last column ID. It is negative until the table was read. */
    private int maxRequiredColumnId = -1;

    /**
     * Returns the update that must succeed before the table is read again, or nothing if {@code decision} can proceed.
     *
     * @param table as read after the decision
     */
    Optional<Update> findUpdate(NamedTable table, CommitDecision decision) {
        TableMetadata base = table.metadata();
        if (maxRequiredColumnId < 0) {
            maxRequiredColumnId = base.lastColumnId();
        }
        // A decision that adds columns is its own fence, and may have written files with the next IDs.
        if (base.lastColumnId() > maxRequiredColumnId
                || (decision.update() instanceof Update.PutTable put
                        && put.updated().lastColumnId() > maxRequiredColumnId)) {
            return Optional.empty();
        }
        Schema unused =
                new Schema(Types.NestedField.optional(base.lastColumnId() + 1, COLUMN_NAME, Types.BooleanType.get()));
        return Optional.of(new Update.PutTable(
                table.name(),
                base,
                TableMetadata.buildFrom(base).addSchema(unused).build()));
    }
}
