package dev.bobbin.functions.kernel;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Types;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** SQL's three-valued comparison of two values of any type. A null result is UNKNOWN. */
public final class Ternary {
    private Ternary() {}

    public static @Nullable Boolean isEqual(Elements left, int i, Elements right, int j) {
        if (left.isNull(i) || right.isNull(j)) {
            return null;
        }
        return switch (left.type().getRepresentation()) {
            case Representation.DOUBLE -> left.getDouble(i) == right.getDouble(j);
            case ARRAY -> areArraysEqual(left.getArray(i), right.getArray(j));
            case ROW -> testAll(getFieldCount(left), k -> isEqual(left.getField(i, k), 0, right.getField(j, k), 0));
            case MAP -> areMapsEqual(left, i, right, j);
            default ->
                Elements.isNotDistinct(left.type(), left.vector(), left.start() + i, right.vector(), right.start() + j)
                        && !left.isNan(i);
        };
    }

    /** Returns {@code left < right}, or {@code left <= right} if {@code orEqual}. */
    public static @Nullable Boolean isLess(Elements left, int i, Elements right, int j, boolean orEqual) {
        if (left.isNull(i) || right.isNull(j)) {
            return null;
        }
        if (left.type() instanceof ArrayType) {
            Elements first = left.getArray(i);
            Elements second = right.getArray(j);
            for (int k = 0; k < Math.min(first.size(), second.size()); k++) {
                if (!Objects.equals(isEqual(first, k, second, k), true)) {
                    return isLess(first, k, second, k, false);
                }
            }
            return orEqual ? first.size() <= second.size() : first.size() < second.size();
        }
        if (left.type() instanceof RowType) {
            for (int k = 0; k < getFieldCount(left); k++) {
                if (!Objects.equals(isEqual(left.getField(i, k), 0, right.getField(j, k), 0), true)) {
                    return isLess(left.getField(i, k), 0, right.getField(j, k), 0, false);
                }
            }
            return orEqual;
        }
        if (Types.isFloatingPoint(left.type())) {
            return orEqual ? left.getDouble(i) <= right.getDouble(j) : left.getDouble(i) < right.getDouble(j);
        }
        return left.compare(i, right, j) < (orEqual ? 1 : 0) && !right.isNan(j);
    }

    /** Returns the conjunction of {@code count} tests. */
    public static @Nullable Boolean testAll(int count, IntFunction<@Nullable Boolean> test) {
        Boolean result = true;
        for (int index = 0; index < count; index++) {
            Boolean passed = test.apply(index);
            if (passed == null) {
                result = null;
            } else if (!passed) {
                return false;
            }
        }
        return result;
    }

    /** Returns the disjunction of {@code count} tests. */
    public static @Nullable Boolean testAny(int count, IntFunction<@Nullable Boolean> test) {
        return negate(testAll(count, index -> negate(test.apply(index))));
    }

    public static @Nullable Boolean negate(@Nullable Boolean value) {
        return value == null ? null : Boolean.valueOf(!value);
    }

    public static @Nullable Boolean areArraysEqual(Elements left, Elements right) {
        long[] leftLongs = left.findNonNullLongs();
        long[] rightLongs = right.findNonNullLongs();
        if (leftLongs != null && rightLongs != null) {
            return Arrays.equals(
                    leftLongs,
                    left.start(),
                    left.start() + left.size(),
                    rightLongs,
                    right.start(),
                    right.start() + right.size());
        }
        return left.size() != right.size() ? Boolean.FALSE : testAll(left.size(), k -> isEqual(left, k, right, k));
    }

    private static int getFieldCount(Elements rows) {
        return ((RowType) rows.type()).fields().size();
    }

    private static @Nullable Boolean areMapsEqual(Elements left, int i, Elements right, int j) {
        Elements leftKeys = left.getMapKeys(i);
        Elements rightKeys = right.getMapKeys(j);
        if (leftKeys.size() != rightKeys.size()) {
            return false;
        }
        return testAll(leftKeys.size(), entry -> {
            int match = leftKeys.compare(entry, rightKeys, entry) == 0 ? entry : rightKeys.indexOf(leftKeys, entry);
            return match < 0 ? Boolean.FALSE : isEqual(left.getMapValues(i), entry, right.getMapValues(j), match);
        });
    }
}
