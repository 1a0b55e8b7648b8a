package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.stage.Split;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/** Finds the scans whose table's buckets can replace an exchange: all splits are bucketed alike, and no bucket is too large. */
record TableBuckets(StepBuilder step) {
    /** An exchange costs more than a morsel with this many threads' shares of the rows. */
    private static final double MAX_BUCKET_SHARES = 2.5;

    Partitioning getPartitioning(TableScan scan) {
        return findLayout(scan)
                .map(bucket ->
                        Partitioning.of(List.of(bucket.column()), false, false).project(scan.outputColumns()))
                .orElse(Partitioning.NONE);
    }

    /** Returns whether the columns of {@code key} come from tables that have the same buckets of them. */
    boolean haveSameBuckets(Join join, JoinKey key) {
        Optional<Integer> count = findBucketCount(join.right(), key.rightColumn());
        return count.isPresent() && count.equals(findBucketCount(join.left(), key.leftColumn()));
    }

    private Optional<Integer> findBucketCount(PlanNode node, int column) {
        if (node instanceof TableScan scan) {
            return findLayout(scan)
                    .filter(bucket -> bucket.column() == scan.outputColumns().get(column))
                    .map(Split.Bucket::count);
        }
        int inputColumn = switch (node) {
            case Filter _, Window _ -> column;
            case Project project -> project.getSourceColumns().get(column);
            case Aggregate aggregate
            when column < aggregate.keys().size() -> aggregate.keys().get(column);
            case Join join -> getLeftColumn(join, join.outputColumns().get(column));
            default -> -1;
        };
        return inputColumn < 0
                        || inputColumn
                                >= node.getInputs().getFirst().getOutputTypes().size()
                ? Optional.empty()
                : findBucketCount(node.getInputs().getFirst(), inputColumn);
    }

    /** Replaces a right key column by the left one that it equals. */
    private static int getLeftColumn(Join join, int column) {
        int leftCount = join.left().getOutputTypes().size();
        return join.keys().stream()
                .filter(key -> leftCount + key.rightColumn() == column)
                .mapToInt(JoinKey::leftColumn)
                .findFirst()
                .orElse(column);
    }

    /** Returns a bucket whose column and count all splits of {@code scan} share. */
    private Optional<Split.Bucket> findLayout(TableScan scan) {
        List<Split> splits = step.getSplits(scan);
        Split.Bucket first = splits.isEmpty() ? null : splits.getFirst().bucket();
        if (first == null
                || !splits.stream()
                        .map(Split::bucket)
                        .allMatch(bucket -> bucket != null
                                && bucket.column() == first.column()
                                && bucket.count() == first.count())) {
            return Optional.empty();
        }
        LongSummaryStatistics rowCounts = MorselSource.Buckets.groupSplits(splits).values().stream()
                .mapToLong(bucket -> bucket.stream().mapToLong(Split::rowCount).sum())
                .summaryStatistics();
        return rowCounts.getMax()
                        <= MAX_BUCKET_SHARES
                                * rowCounts.getSum()
                                / step.getCosts().limits().width()
                ? Optional.of(first)
                : Optional.empty();
    }
}
