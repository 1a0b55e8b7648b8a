package dev.bobbin.coordinator.scheduler.task;

import java.util.Arrays;

/**
 * A sequential test of the hypothesis that some non-negative values add up to at most a limit. The values are drawn without replacement,
 * in proportion to any weights. Under the hypothesis each product below is a non-negative supermartingale that starts at 1, so by
 * Ville's inequality their mean ever reaches {@code 1 / p} with a probability of at most {@code p}, however skewed the values are.
 */
final class SumHypothesis {
    private static final double MAX_ERROR_PROBABILITY = 1e-6;

    /** A high stake rejects soonest if the values follow their weights, and a low one tolerates values of 0. */
    private static final double[] STAKES = {0.2, 0.5, 0.98};

    private final double[] products = {1, 1, 1};
    private long remainingLimit;
    private double remainingWeight;

    SumHypothesis(long limit, double totalWeight) {
        remainingLimit = limit;
        remainingWeight = totalWeight;
    }

    void addDraw(long value, double weight) {
        double projectedRatio = value * Math.max(1, remainingWeight / weight) / Math.max(1, remainingLimit);
        Arrays.setAll(products, index -> products[index] * (1 + STAKES[index] * (projectedRatio - 1)));
        remainingLimit -= value;
        remainingWeight -= weight;
    }

    boolean isRejected() {
        return remainingLimit < 0 || Arrays.stream(products).average().orElseThrow() * MAX_ERROR_PROBABILITY >= 1;
    }
}
