package dev.bobbin.spi.write;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.spi.ColumnDefinition;
import java.util.List;

/**
 * A change that adds rows.
 *
 * @param columns as the table stores them; the planner casts the rows to their types and enforces NOT NULL
 * @param partitionKeys expressions over {@code columns} that are equal for rows of one table partition. The planner
 *     repartitions by them for fewer, larger files, but correctness does not depend on that.
 * @param sortKeys the order of the rows in each file
 */
public record WritePlan(
        ChangeHandle handle, List<ColumnDefinition> columns, List<Expression> partitionKeys, List<SortKey> sortKeys) {}
