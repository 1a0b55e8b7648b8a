package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.node.UnaryNode;
import dev.bobbin.planner.cost.Costs;

/**
 * The expected size and cost of a pipeline, over all of its morsels.
 *
 * @param maxRowCount an upper bound of {@code rowCount}
 * @param work the rows that the pipeline reads and generates, and additional work for wide groups
 * @param sharedBytes the memory of its shared inputs on each worker
 * @param filtered whether a predicate removes rows
 */
record Estimate(
        double rowCount, double maxRowCount, RowSize rowSize, double work, double sharedBytes, boolean filtered) {
    /** Returns the estimate for reading exactly {@code rowCount} rows. */
    static Estimate ofRows(double rowCount, RowSize rowSize) {
        return new Estimate(rowCount, rowCount, rowSize, rowCount, 0, false);
    }

    Costs.Size getSize() {
        return new Costs.Size(rowCount, rowSize.getBytes());
    }

    /** Returns the memory of a hash table of the rows. */
    double getTableSizeBytes() {
        return getSize().getTableSizeBytes();
    }

    Estimate withColumnsOf(UnaryNode node) {
        return withRowSize(rowSize.applyNode(node));
    }

    Estimate withWork(double newWork) {
        return new Estimate(rowCount, maxRowCount, rowSize, newWork, sharedBytes, filtered);
    }

    Estimate withRowCount(double newRowCount) {
        return new Estimate(Math.min(newRowCount, maxRowCount), maxRowCount, rowSize, work, sharedBytes, filtered);
    }

    Estimate withRowSize(RowSize newRowSize) {
        return new Estimate(rowCount, maxRowCount, newRowSize, work, sharedBytes, filtered);
    }

    Estimate filter(double selectivity) {
        return new Estimate(rowCount * selectivity, maxRowCount, rowSize, work, sharedBytes, true);
    }

    Estimate withoutFilter() {
        return new Estimate(rowCount, maxRowCount, rowSize, work, sharedBytes, false);
    }

    Estimate limit(double limit) {
        return new Estimate(Math.min(rowCount, limit), Math.min(maxRowCount, limit), rowSize, work, sharedBytes, true);
    }

    Estimate multiply(double factor, double maxFactor) {
        return new Estimate(
                rowCount * factor,
                Math.max(1, maxRowCount) * maxFactor,
                rowSize,
                work + rowCount * factor,
                sharedBytes,
                filtered);
    }

    Estimate addSharedBytes(double sizeBytes) {
        return new Estimate(rowCount, maxRowCount, rowSize, work, sharedBytes + sizeBytes, filtered);
    }

    Estimate concatenate(Estimate other) {
        return new Estimate(
                rowCount + other.rowCount,
                maxRowCount + other.maxRowCount,
                rowSize.max(other.rowSize),
                work + other.work,
                sharedBytes + other.sharedBytes,
                filtered || other.filtered);
    }

    Costs.Size getColumnSize(int column) {
        return new Costs.Size(rowCount, rowSize.columnBytes().get(column));
    }
}
