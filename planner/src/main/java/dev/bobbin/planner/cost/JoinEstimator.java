package dev.bobbin.planner.cost;

import dev.bobbin.functions.expression.SpatialCondition;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Estimates a join by containment: each key of the side with fewer distinct keys occurs on the other side. */
final class JoinEstimator {
    /** Containment predicts that an anti join returns nothing, but a query would not ask for that. */
    private static final double MIN_UNMATCHED_FRACTION = 0.1;

    private final JoinNode join;
    private final NodeEstimate left;
    private final NodeEstimate right;
    private final BitSet leftIds;
    private final BitSet rightIds;
    private final List<Equality> keys = new ArrayList<>();
    private final List<Expression> residual = new ArrayList<>();

    /** A spatial condition is assumed to give each row of the larger input one match. */
    private final double spatialSelectivity;

    JoinEstimator(JoinNode join, NodeEstimate left, NodeEstimate right) {
        this.join = join;
        this.left = left;
        this.right = right;
        this.leftIds = join.left().getOutputIds();
        this.rightIds = join.right().getOutputIds();
        for (Expression conjunct : join.getExpressions()) {
            Equality.find(conjunct, leftIds, rightIds).ifPresentOrElse(keys::add, () -> residual.add(conjunct));
        }
        Optional<SpatialCondition> condition = SpatialCondition.find(residual, leftIds::get);
        condition.ifPresent(spatial -> residual.remove(spatial.conjunct()));
        spatialSelectivity =
                condition.isEmpty() ? 1 : 1 / Math.max(1, Math.min(left.getRowCount(), right.getRowCount()));
    }

    NodeEstimate estimate() {
        double leftRowCount = left.getRowCount();
        double residualSelectivity =
                Selectivity.estimate(residual, new NodeEstimate(leftRowCount, this::getInputColumn));
        double pairCount = leftRowCount
                * right.getRowCount()
                * Math.min(getKeySelectivity(), spatialSelectivity)
                * residualSelectivity;
        if (join.conjuncts().contains(JoinNode.ONE_MATCH_HINT)) {
            pairCount = Math.max(leftRowCount, right.getRowCount());
        }
        double rowCount = switch (join.kind()) {
            case INNER -> pairCount;
            case LEFT -> Math.max(pairCount, leftRowCount);
            case FULL -> Math.max(pairCount, Math.max(leftRowCount, right.getRowCount()));
            case SEMI -> Math.min(pairCount, leftRowCount * getMatchedFraction());
            case ANTI ->
                hasOnlyErrorsOnRight()
                        ? leftRowCount
                        : leftRowCount * Math.max(MIN_UNMATCHED_FRACTION, 1 - getMatchedFraction());
            case MARK -> leftRowCount;
        };
        return new NodeEstimate(rowCount, this::getOutputColumn);
    }

    private boolean hasOnlyErrorsOnRight() {
        return join.right() instanceof FilterNode filter
                && filter.conjuncts().stream().anyMatch(conjunct -> Calls.isCall(conjunct, Operators.IS_ERROR));
    }

    /** The columns of a composite key are rarely independent: one side cannot have more combinations than rows. */
    private double getKeySelectivity() {
        double product = 1;
        double largest = 1;
        double nonNullFraction = 1;
        for (Equality key : keys) {
            ColumnEstimate leftKey = left.estimate(key.left());
            ColumnEstimate rightKey = right.estimate(key.right());
            double distinctCount =
                    Math.max(countCandidateKeys(left, leftKey, rightKey), countCandidateKeys(right, rightKey, leftKey));
            product *= distinctCount;
            largest = Math.max(largest, distinctCount);
            if (!key.nullsEqual()) {
                nonNullFraction =
                        Math.min(nonNullFraction, (1 - leftKey.nullFraction()) * (1 - rightKey.nullFraction()));
            }
        }
        double limit = Math.min(
                countSourceRows(left, keys.stream().map(Equality::left).toList()),
                countSourceRows(right, keys.stream().map(Equality::right).toList()));
        return nonNullFraction / Math.max(largest, Math.min(product, limit));
    }

    /**
     * Returns the distinct values of {@code key} in {@code side}. An unfiltered table may refer to a small part of a unique
     * key, as sales do to a calendar. The keys that earlier joins have left are then assumed to lie in that part.
     */
    private static double countCandidateKeys(NodeEstimate side, ColumnEstimate key, ColumnEstimate otherKey) {
        boolean partlyReferenced = key.distinctCount() > key.source().rowCount() / 2
                && otherKey.source().rowCount() == otherKey.source().unfilteredRowCount()
                && otherKey.source().rowCount() > key.source().rowCount();
        return partlyReferenced ? Math.min(key.distinctCount(), side.getRowCount()) : key.distinctCount();
    }

    private static double countSourceRows(NodeEstimate side, List<Expression> sideKeys) {
        return sideKeys.stream()
                .map(key -> side.estimate(key).source())
                .distinct()
                .mapToDouble(ColumnEstimate.Source::unfilteredRowCount)
                .reduce(1, (first, second) -> first * second);
    }

    double getUnmatchedFraction() {
        double nullFraction = keys.stream()
                .mapToDouble(key -> left.getNullFraction(key.left()))
                .max()
                .orElse(0);
        return 1 - (1 - nullFraction) * getMatchedFraction();
    }

    private double getMatchedFraction() {
        double fraction = 1;
        for (Equality key : keys) {
            double rightCount = Math.min(right.estimate(key.right()).distinctCount(), right.getRowCount());
            fraction = Math.min(fraction, rightCount / left.estimate(key.left()).distinctCount());
        }
        return fraction;
    }

    /** The mark's distinct count is the inverse of the match fraction, so that a filter on the mark gets that selectivity. */
    private ColumnEstimate getInputColumn(ColumnReference column) {
        if (leftIds.get(column.index())) {
            return left.getColumn(column);
        }
        return rightIds.get(column.index())
                ? right.getColumn(column)
                : NodeEstimate.createUnknown(column.type(), column.index(), 1 / getMatchedFraction());
    }

    private ColumnEstimate getOutputColumn(ColumnReference column) {
        ColumnEstimate estimate = getInputColumn(column);
        if (join.kind().requiresMatch()) {
            for (Equality key : keys) {
                if (key.left().equals(column) || key.right().equals(column)) {
                    return estimate.withNullFraction(0)
                            .withDistinctCount(Math.min(
                                    left.estimate(key.left()).distinctCount(),
                                    right.estimate(key.right()).distinctCount()));
                }
            }
        }
        if (join.kind() == JoinKind.LEFT && rightIds.get(column.index())) {
            return estimate.withNullFraction(1 - (1 - estimate.nullFraction()) * getMatchedFraction());
        }
        return estimate;
    }
}
