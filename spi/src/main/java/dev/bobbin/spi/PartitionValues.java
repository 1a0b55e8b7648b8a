package dev.bobbin.spi;

import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import java.util.List;

/**
 * The partitions of a table in which {@code key} has one of {@code values}.
 *
 * @param key a column of the table, or a partition transform of one
 * @param values distinct; they may include NULL
 */
public record PartitionValues(Expression key, List<Value> values) {}
