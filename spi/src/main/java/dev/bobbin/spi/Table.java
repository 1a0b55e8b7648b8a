package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import java.util.List;

/** One version of a table, as a coordinator sees it. */
public interface Table extends TableDescription {
    TableHandle getHandle();

    /**
     * Returns the splits that may hold a row for which {@code filter}, a predicate over {@code columns}, is true. They are
     * in storage order and as fine as the format allows; the caller packs them into tasks.
     */
    List<Split> listSplits(List<Column> columns, Expression filter);
}
