package dev.bobbin.spi;

import dev.bobbin.plan.expression.Expression;

/**
 * The answer to a filter that was offered to a table.
 *
 * @param table has the same columns, and exactly the rows for which {@code appliedFilter} is true
 * @param appliedFilter some of the offered conjuncts. The engine applies the others. With {@code TRUE}, the table only prunes:
 *     it may omit any rows for which the offered filter is not true, and its handle has that filter.
 */
public record FilterResult<T extends TableDescription>(T table, Expression appliedFilter) {}
