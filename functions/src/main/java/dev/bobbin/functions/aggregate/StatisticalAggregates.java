package dev.bobbin.functions.aggregate;

import static dev.bobbin.functions.signature.FunctionProperty.IGNORES_ORDER;

import dev.bobbin.functions.aggregate.MomentAccumulator.Moments;
import dev.bobbin.functions.aggregate.MomentAccumulator.Statistic;
import dev.bobbin.functions.signature.Declarations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Variance, correlation and their relatives. States merge by the numerically stable formulas of Chan and Pébay. */
public final class StatisticalAggregates {
    private static final List<String> UNARY = List.of("(double) -> double", "(bigint) -> double");
    private static final List<String> BINARY = List.of("(double, double) -> double", "(real, real) -> real");

    /** The count, the mean, and the sums of the 2nd to {@code order}th powers of the deviations. */
    private record CentralMoments(int order) implements Moments {
        @Override
        public int getWidth() {
            return order + 1;
        }

        @Override
        public void initialize(double[] state, double first, double second) {
            state[1] = first;
            // The deviation of an infinity or a NaN from the mean is undefined.
            state[2] = Double.isFinite(first) ? 0 : Double.NaN;
        }

        @Override
        public void merge(double[] states, int offset, double[] other) {
            double count = states[offset];
            if (count == 0) {
                System.arraycopy(other, 0, states, offset, other.length);
                return;
            }
            double otherCount = other[0];
            double delta = other[1] - states[offset + 1];
            double step = delta / (count + otherCount);
            double cross = delta * step * count * otherCount;
            if (order == 4) {
                states[offset + 4] += other[4]
                        + cross * step * step * (count * count - count * otherCount + otherCount * otherCount)
                        + 6 * step * step * (count * count * other[2] + otherCount * otherCount * states[offset + 2])
                        + 4 * step * (count * other[3] - otherCount * states[offset + 3]);
                states[offset + 3] += other[3]
                        + cross * step * (count - otherCount)
                        + 3 * step * (count * other[2] - otherCount * states[offset + 2]);
            }
            states[offset + 2] += other[2] + cross;
            states[offset + 1] += step * otherCount;
            states[offset] += otherCount;
        }
    }

    /** The count, the means of y and x, and the sums of the products of deviations yy, xx and xy. */
    private record CoMoments() implements Moments {
        @Override
        public int getWidth() {
            return 6;
        }

        @Override
        public void initialize(double[] state, double y, double x) {
            state[1] = y;
            state[2] = x;
            // As in CentralMoments, whichever row comes first.
            state[3] = Double.isFinite(y) ? 0 : Double.NaN;
            state[4] = Double.isFinite(x) ? 0 : Double.NaN;
            state[5] = state[3] + state[4];
        }

        @Override
        public void merge(double[] states, int offset, double[] other) {
            double share = other[0] / (states[offset] + other[0]);
            double weight = states[offset] * share;
            double deltaY = other[1] - states[offset + 1];
            double deltaX = other[2] - states[offset + 2];
            states[offset] += other[0];
            states[offset + 1] += deltaY * share;
            states[offset + 2] += deltaX * share;
            states[offset + 3] += other[3] + weight * deltaY * deltaY;
            states[offset + 4] += other[4] + weight * deltaX * deltaX;
            states[offset + 5] += other[5] + weight * deltaX * deltaY;
        }
    }

    /** The count and the sum of logarithms. */
    private record LogarithmSum() implements Moments {
        @Override
        public int getWidth() {
            return 2;
        }

        @Override
        public void initialize(double[] state, double first, double second) {
            state[1] = StrictMath.log(first);
        }

        @Override
        public void merge(double[] states, int offset, double[] other) {
            states[offset] += other[0];
            states[offset + 1] += other[1];
        }
    }

    private StatisticalAggregates() {}

    public static void declareFunctions(Declarations functions) {
        Moments second = new CentralMoments(2);
        add(
                functions.define("var_samp|variance", "Sample variance"),
                UNARY,
                second,
                m -> m[0] < 2 ? null : m[2] / (m[0] - 1));
        add(functions.define("var_pop", "Population variance"), UNARY, second, m -> m[2] / m[0]);
        add(
                functions.define("stddev_samp|stddev", "Sample standard deviation"),
                UNARY,
                second,
                m -> m[0] < 2 ? null : Math.sqrt(m[2] / (m[0] - 1)));
        add(
                functions.define("stddev_pop", "Population standard deviation"),
                UNARY,
                second,
                m -> Math.sqrt(m[2] / m[0]));
        Moments fourth = new CentralMoments(4);
        add(
                functions.define("skewness", "Skewness"),
                UNARY,
                fourth,
                m -> m[0] < 3 ? null : Math.sqrt(m[0]) * m[3] / (m[2] * Math.sqrt(m[2])));
        add(
                functions.define("kurtosis", "Excess kurtosis of a sample"),
                UNARY,
                fourth,
                m -> m[0] < 4 ? null : computeKurtosis(m[0], m[2], m[4]));
        add(
                functions.define("geometric_mean", "Geometric mean"),
                List.of("(double) -> double", "(bigint) -> double", "(real) -> real"),
                new LogarithmSum(),
                m -> StrictMath.exp(m[1] / m[0]));
        Moments pair = new CoMoments();
        add(
                functions.define("covar_samp", "Sample covariance"),
                BINARY,
                pair,
                m -> m[0] < 2 ? null : m[5] / (m[0] - 1));
        add(functions.define("covar_pop", "Population covariance"), BINARY, pair, m -> m[5] / m[0]);
        add(
                functions.define("corr", "Correlation coefficient"),
                BINARY,
                pair,
                m -> keepFinite(m[5] / Math.sqrt(m[3]) / Math.sqrt(m[4])));
        add(
                functions.define("regr_slope", "Slope of the regression of y on x"),
                BINARY,
                pair,
                m -> keepFinite(m[5] / m[4]));
        add(
                functions.define("regr_intercept", "Intercept of the regression of y on x"),
                BINARY,
                pair,
                m -> keepFinite(m[1] - m[5] / m[4] * m[2]));
    }

    private static void add(
            Declarations.Builder function, List<String> signatures, Moments moments, Statistic statistic) {
        function.mark(IGNORES_ORDER);
        signatures.forEach(
                signature -> function.addAggregate(signature, MomentAccumulator.createFactory(moments, statistic)));
    }

    private static @Nullable Double keepFinite(double value) {
        return Double.isFinite(value) ? value : null;
    }

    private static double computeKurtosis(double count, double squares, double fourthPowers) {
        return (count - 1)
                / ((count - 2) * (count - 3))
                * (count * (count + 1) * fourthPowers / (squares * squares) - 3 * (count - 1));
    }
}
