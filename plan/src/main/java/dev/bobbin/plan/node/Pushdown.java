package dev.bobbin.plan.node;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import java.util.List;

/** An operation that a connector applies to a table in place of the engine. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Pushdown {
    /** Keeps the rows for which {@code predicate}, which is deterministic and refers to {@code columns}, is true. A connector that only prunes keeps others too. */
    record Selection(List<Column> columns, Expression predicate) implements Pushdown {}

    /** Keeps any {@code rowCount} rows, or all if there are fewer. */
    record RowLimit(long rowCount) implements Pushdown {}
}
