package dev.bobbin.execution.window;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.execution.buffer.HashPartitions;
import dev.bobbin.execution.hash.GroupTable;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.sort.ExternalSorter;
import dev.bobbin.execution.sort.RowOrder;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.Window;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of each window partition adjacent and ordered. It sorts hash partitions that fit in the cache one by one.
 * Partition keys only need grouping, so unless they are one integer, a dense group number takes their role.
 */
final class PartitionSorter {
    private static final int MAX_CACHED_ROW_COUNT = 1 << 16;

    private final List<Type> inputTypes;
    private final int[] partitionColumns;
    private final @Nullable GroupTable groups;
    private final List<Integer> groupingColumns;
    private final RowOrder order;
    private final OperatorContext context;
    private final Supplier<OperatorContext> sorterMemory;
    private final Supplier<ExternalSorter> sorter;
    private long firstGroupNumber;
    private int[] groupIds = new int[0];
    private long[] groupNumbers = new long[0];

    PartitionSorter(Window node, OperatorContext context) {
        this.context = context;
        inputTypes = node.input().getOutputTypes();
        partitionColumns = Ints.toArray(node.partitionKeys());
        List<Type> keyTypes = node.partitionKeys().stream().map(inputTypes::get).toList();
        boolean numbersGroups = keyTypes.size() > 1
                || keyTypes.stream().anyMatch(type -> type.getRepresentation() != Representation.LONG);
        groups = numbersGroups ? new GroupTable(keyTypes, context.getAvailableBytes()) : null;
        groupingColumns = numbersGroups ? List.of(inputTypes.size()) : node.partitionKeys();
        order = new RowOrder(
                numbersGroups
                        ? Stream.concat(inputTypes.stream(), Stream.of(SimpleType.BIGINT))
                                .toList()
                        : inputTypes,
                Stream.concat(
                                groupingColumns.stream().map(column -> new SortKey(column, true, false)),
                                node.orderKeys().stream())
                        .toList());
        sorterMemory = Suppliers.memoize(context::createMemoryHolder);
        sorter = Suppliers.memoize(() -> new ExternalSorter(order, Long.MAX_VALUE, sorterMemory.get()));
    }

    /** Returns the column types of the sorted rows, which start with the input's. */
    List<Type> getSortedTypes() {
        return order.types();
    }

    /** Returns the columns of the sorted rows that identify a partition. */
    List<Integer> getGroupingColumns() {
        return groupingColumns;
    }

    /** A further call, after the result is closed, reuses the memory. */
    BatchSource sort(BatchSource input) {
        if (partitionColumns.length == 0) {
            return order.keys().isEmpty() ? input : ExternalSorter.sort(input, order, Long.MAX_VALUE, context);
        }
        OperatorContext memory = sorterMemory.get();
        memory.resume();
        BatchSource sorted = Sources.defer(() -> HashPartitions.divide(
                input,
                inputTypes,
                partitionColumns,
                MAX_CACHED_ROW_COUNT,
                memory,
                rows -> sorter.get().sortAll(addGroupNumbers(rows))));
        return Sources.runAfter(sorted, () -> {
            memory.finish();
            input.close();
        });
    }

    private BatchSource addGroupNumbers(BatchSource rows) {
        GroupTable table = groups;
        if (table == null) {
            return rows;
        }
        firstGroupNumber += table.getGroupCount();
        table.clear();
        return Sources.transform(rows, batch -> {
            int rowCount = batch.rowCount();
            groupIds = Buffers.ensureLength(groupIds, rowCount);
            groupNumbers = Buffers.ensureLength(groupNumbers, rowCount);
            table.getOrAddIds(batch.selectColumns(partitionColumns), groupIds);
            for (int row = 0; row < rowCount; row++) {
                groupNumbers[row] = firstGroupNumber + groupIds[row];
            }
            return batch.appendColumns(new LongVector(rowCount, groupNumbers, null));
        });
    }
}
