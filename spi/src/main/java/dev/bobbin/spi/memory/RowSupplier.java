package dev.bobbin.spi.memory;

import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import java.util.List;

/** Produces the current rows of a {@link MemoryTable}, each with a value for every column of the table. */
@FunctionalInterface
public interface RowSupplier {
    /** @param filter a predicate over the table's columns; rows for which it is not true may be omitted */
    List<List<Value>> getRows(Expression filter);
}
