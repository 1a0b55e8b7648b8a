package dev.bobbin.functions.operator;

import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.LongComparisons;
import dev.bobbin.functions.kernel.OutputArrays;
import dev.bobbin.functions.kernel.RowKernel;
import dev.bobbin.functions.kernel.Ternary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares two vectors of one type. */
final class ComparisonKernel implements Kernel {
    enum Relation {
        EQUAL(0b010),
        NOT_EQUAL(0b101),
        LESS(0b001),
        LESS_OR_EQUAL(0b011);

        /** Bits 0, 1 and 2 are the results for less, equal and greater. */
        private final int outcomes;

        Relation(int outcomes) {
            this.outcomes = outcomes;
        }

        boolean isEquality() {
            return this == EQUAL || this == NOT_EQUAL;
        }
    }

    private final Type type;
    private final Relation relation;
    private final int leftIndex;
    private final Kernel generalKernel;
    private final OutputArrays buffers = new OutputArrays();

    ComparisonKernel(BoundCall call, Relation relation, int leftIndex) {
        type = call.getType(0);
        this.relation = relation;
        this.leftIndex = leftIndex;
        generalKernel = new RowKernel(
                call,
                (in, out) -> out.writeTernary(
                        compare(relation, in.getSingleton(leftIndex), in.getSingleton(1 - leftIndex))));
    }

    private static @Nullable Boolean compare(Relation relation, Elements left, Elements right) {
        return switch (relation) {
            case EQUAL -> Ternary.isEqual(left, 0, right, 0);
            case NOT_EQUAL -> Ternary.negate(Ternary.isEqual(left, 0, right, 0));
            case LESS, LESS_OR_EQUAL -> Ternary.isLess(left, 0, right, 0, relation == Relation.LESS_OR_EQUAL);
        };
    }

    @Override
    public Vector apply(FlatVector[] arguments, int size, boolean @Nullable [] nulls) {
        FlatVector left = arguments[leftIndex];
        FlatVector right = arguments[1 - leftIndex];
        boolean[] results = buffers.getBooleans(size);
        boolean holdsNumbers = left instanceof LongVector || type instanceof DecimalType;
        long[] leftLongs = holdsNumbers ? Decimals.getNarrowValues(left) : null;
        long[] rightLongs = holdsNumbers ? Decimals.getNarrowValues(right) : null;
        if (leftLongs != null && rightLongs != null) {
            LongComparisons.compare(leftLongs, rightLongs, size, relation.outcomes, results);
        } else if (left instanceof Int128Vector words) {
            compareWords(words, (Int128Vector) right, size, results);
        } else if (left instanceof DoubleVector doubles) {
            compareDoubles(doubles.values(), ((DoubleVector) right).values(), size, results);
        } else if (type == SimpleType.NUMBER) {
            return generalKernel.apply(arguments, size, nulls);
        } else if (left instanceof BytesVector bytes && relation.isEquality()) {
            testBytesEquality(bytes, (BytesVector) right, size, relation == Relation.NOT_EQUAL, results);
        } else if (left instanceof BytesVector bytes && !(type instanceof CharType)) {
            compareBytes(bytes, (BytesVector) right, size, relation.outcomes, results);
        } else {
            return generalKernel.apply(arguments, size, nulls);
        }
        return new BooleanVector(size, results, nulls);
    }

    private void compareWords(Int128Vector left, Int128Vector right, int size, boolean[] results) {
        long mask = ValueOrder.getLowWordMask(type);
        int outcomes = relation.outcomes;
        for (int row = 0; row < size; row++) {
            int highOrder = Long.compare(left.getHigh(row), right.getHigh(row));
            int lowOrder = Long.compareUnsigned(left.low()[row] & mask, right.low()[row] & mask);
            results[row] = (outcomes >> (1 + Integer.signum(2 * highOrder + lowOrder)) & 1) != 0;
        }
    }

    private void compareDoubles(double[] left, double[] right, int size, boolean[] results) {
        if (relation == Relation.LESS) {
            for (int row = 0; row < size; row++) {
                results[row] = left[row] < right[row];
            }
        } else if (relation == Relation.LESS_OR_EQUAL) {
            for (int row = 0; row < size; row++) {
                results[row] = left[row] <= right[row];
            }
        } else {
            boolean negated = relation == Relation.NOT_EQUAL;
            for (int row = 0; row < size; row++) {
                results[row] = (left[row] == right[row]) ^ negated;
            }
        }
    }

    private static void testBytesEquality(
            BytesVector left, BytesVector right, int size, boolean negated, boolean[] results) {
        for (int row = 0; row < size; row++) {
            int length = left.lengths()[row];
            int leftStart = left.starts()[row];
            int rightStart = right.starts()[row];
            results[row] = negated
                    ^ (length == right.lengths()[row]
                            && Arrays.equals(
                                    left.data(),
                                    leftStart,
                                    leftStart + length,
                                    right.data(),
                                    rightStart,
                                    rightStart + length));
        }
    }

    private static void compareBytes(BytesVector left, BytesVector right, int size, int outcomes, boolean[] results) {
        for (int row = 0; row < size; row++) {
            int leftStart = left.starts()[row];
            int rightStart = right.starts()[row];
            int order = Arrays.compareUnsigned(
                    left.data(),
                    leftStart,
                    leftStart + left.lengths()[row],
                    right.data(),
                    rightStart,
                    rightStart + right.lengths()[row]);
            results[row] = (outcomes >> (1 + Integer.signum(order)) & 1) != 0;
        }
    }
}
