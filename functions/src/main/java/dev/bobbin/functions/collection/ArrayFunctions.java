package dev.bobbin.functions.collection;

import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static dev.bobbin.functions.kernel.Errors.createNotSupportedError;
import static dev.bobbin.functions.kernel.Errors.requireArgument;
import static dev.bobbin.functions.signature.FunctionProperty.NONDETERMINISTIC;

import com.google.common.primitives.Ints;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.functions.cast.Casts;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BatchFunction;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Extremes;
import dev.bobbin.functions.kernel.Gatherer;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.OutputArrays;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.kernel.RowKernel;
import dev.bobbin.functions.kernel.Ternary;
import dev.bobbin.functions.kernel.TextJoiner;
import dev.bobbin.functions.kernel.ValueLimits;
import dev.bobbin.functions.kernel.WorkCounter;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.plan.expression.Operators;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The functions that read, search and cut arrays. */
public final class ArrayFunctions {
    private ArrayFunctions() {}

    public static void declareFunctions(Declarations functions) {
        declareAccess(functions);
        declareSearch(functions);
        declareRearranging(functions);
        functions
                .define("array_join", "Elements as text with a delimiter, and an optional replacement for nulls")
                .addKernel("(array(E), varchar) -> varchar", ArrayFunctions::createJoin)
                .addKernel("(array(E), varchar, varchar) -> varchar", ArrayFunctions::createJoin);
    }

    private static void declareAccess(Declarations functions) {
        functions
                .define("cardinality", "Number of elements or entries")
                .addKernel("(array(E)) -> bigint", _ -> createCardinality());
        functions
                .define(Operators.SUBSCRIPT, "Element with an index or key")
                .addKernel(
                        "(array(E), bigint) -> E",
                        KernelFactory.of(
                                (in, out) -> {
                                    Elements array = in.getArray(0);
                                    long position = in.getLong(1);
                                    if (position < 1 || position > array.size()) {
                                        throw createInvalidArgumentError(
                                                "Array subscript must be between 1 and the array length %d, but is %d",
                                                array.size(), position);
                                    }
                                    out.copy(array, (int) position - 1);
                                },
                                _ -> createElementLookup(true)));
        functions
                .define(
                        "element_at",
                        "Element with an index from 1, from the end if negative, or with a key; null if there is none")
                .addKernel(
                        "(array(E), bigint) -> E",
                        KernelFactory.of(
                                (in, out) -> out.copyOrNull(in.getArray(0), toIndex(in.getLong(1), in.getArray(0))),
                                _ -> createElementLookup(false)));
        functions
                .define("array_first", "First element, or the first that satisfies a predicate")
                .addScalar("(array(E)) -> E", (in, out) -> out.copyOrNull(in.getArray(0), 0));
        functions
                .define("array_last", "Last element")
                .addScalar(
                        "(array(E)) -> E",
                        (in, out) ->
                                out.copyOrNull(in.getArray(0), in.getArray(0).size() - 1));
        functions
                .define("slice", "Elements from a position, up to a count")
                .addScalar("(array(E), bigint, bigint) -> array(E)", (in, out) -> {
                    Elements array = in.getArray(0);
                    requireArgument(in.getLong(2) >= 0, "length must be greater than or equal to 0");
                    long start = toIndex(in.getLong(1), array);
                    out.writeArray(
                            start < 0 || start >= array.size()
                                    ? array.getRange(0, 0)
                                    : array.getRange((int) start, (int) Math.min(in.getLong(2), array.size() - start)));
                });
        functions
                .define("trim_array", "Array without its last n elements")
                .addScalar("(array(E), bigint) -> array(E)", (in, out) -> {
                    Elements array = in.getArray(0);
                    requireArgument(
                            in.getLong(1) >= 0 && in.getLong(1) <= array.size(),
                            "size must be between 0 and the array cardinality");
                    out.writeArray(array.getRange(0, array.size() - (int) in.getLong(1)));
                });
    }

    private static void declareSearch(Declarations functions) {
        functions
                .define("contains", "Whether an array has an element equal to a value")
                .addBoundScalar("(array(T:comparable), T) -> boolean", ArrayFunctions::createContains);
        functions
                .define("array_position", "Position from 1 of the first element equal to a value, or 0")
                .addBoundScalar("(array(T:comparable), T) -> bigint", ArrayFunctions::createPosition);
        functions
                .define("array_remove", "Array without the elements equal to a value")
                .addKernel("(array(E:comparable), E) -> array(E)", ArrayFunctions::createRemove);
        functions
                .define("contains_sequence", "Whether an array has another as consecutive elements")
                .addScalar("(array(T:comparable), array(T)) -> boolean", (in, out) -> {
                    Elements array = in.getArray(0);
                    Elements part = in.getArray(1);
                    out.writeBoolean(IntStream.rangeClosed(0, array.size() - part.size())
                            .anyMatch(start -> hasPartAt(array, start, part)));
                });
        functions
                .define("array_max", "Greatest element, or null if any is null")
                .addScalar("(array(T:orderable)) -> T", (in, out) -> writeExtreme(in.getArray(0), true, out));
        functions
                .define("array_min", "Least element, or null if any is null")
                .addScalar("(array(T:orderable)) -> T", (in, out) -> writeExtreme(in.getArray(0), false, out));
    }

    private static void declareRearranging(Declarations functions) {
        functions
                .define("array_sort", "Elements in ascending order with nulls last, or in the order of a comparator")
                .addKernel(
                        "(array(E:orderable)) -> array(E)",
                        SelectionKernel.createFactory((array, _, selected) -> selected.addElements(
                                selected.size(), array.sortIndexes((i, j) -> array.compare(i, array, j)))));
        functions
                .define("reverse", "Code points, bytes or elements in reverse order")
                .addKernel("(array(E)) -> array(E)", SelectionKernel.createFactory((array, _, selected) -> {
                    for (int index = array.size() - 1; index >= 0; index--) {
                        selected.add(index);
                    }
                }));
        functions
                .define("shuffle", "Elements in random order")
                .mark(NONDETERMINISTIC)
                .addBoundScalar("(array(E)) -> array(E)", call -> {
                    SplittableRandom generator = new SplittableRandom(call.randomSeed());
                    return (in, out) -> {
                        int[] indexes =
                                IntStream.range(0, in.getArray(0).size()).toArray();
                        Collections.shuffle(Ints.asList(indexes), generator);
                        out.writeArray(in.getArray(0), indexes);
                    };
                });
        functions
                .define("concat", "Concatenation of the arguments")
                .addScalar("(array(E), array(E)...) -> array(E)", (in, out) -> concatenateArrays(in, -1, out))
                .addScalar("(array(E), E) -> array(E)", (in, out) -> concatenateArrays(in, 1, out))
                .addScalar("(E, array(E)) -> array(E)", (in, out) -> concatenateArrays(in, 0, out));
        functions
                .define("flatten", "Concatenation of an array's arrays")
                .addScalar("(array(array(E))) -> array(E)", (in, out) -> {
                    Elements arrays = in.getArray(0);
                    for (int i = 0; i < arrays.size(); i++) {
                        if (!arrays.isNull(i)) {
                            out.getElements().copyAll(arrays.getArray(i));
                        }
                    }
                    out.finish();
                });
    }

    static Kernel createCardinality() {
        OutputArrays buffers = new OutputArrays();
        return (arguments, size, nulls) -> {
            int[] lengths =
                    (arguments[0] instanceof MapVector maps ? maps.keys() : (ArrayVector) arguments[0]).lengths();
            long[] results = buffers.getLongs(size);
            for (int row = 0; row < size; row++) {
                results[row] = lengths[row];
            }
            return new LongVector(size, results, nulls);
        };
    }

    /** Gathers the elements at positive positions, and copies no text. */
    private static BatchFunction createElementLookup(boolean requiresElement) {
        OutputArrays buffers = new OutputArrays();
        Gatherer gatherer = new Gatherer();
        return (arguments, size, nulls) -> {
            ArrayVector arrays = (ArrayVector) arguments[0];
            long[] positions = ((LongVector) arguments[1]).values();
            int[] elementRows = buffers.getInts(size);
            for (int row = 0; row < size; row++) {
                boolean exceedsLength = positions[row] > arrays.lengths()[row];
                if ((nulls != null && nulls[row]) || (exceedsLength && !requiresElement)) {
                    elementRows[row] = -1;
                } else if (exceedsLength || positions[row] < 1) {
                    return null;
                } else {
                    elementRows[row] = arrays.starts()[row] + (int) positions[row] - 1;
                }
            }
            return gatherer.tryGatherNullable(arrays.elements(), elementRows, size);
        };
    }

    private static long toIndex(long position, Elements array) {
        requireArgument(position != 0, "SQL array indices start at 1");
        return position > 0 ? position - 1 : array.size() + position;
    }

    private static boolean matchesSecondArgument(Arguments in, int index) {
        if (in.getArray(0).isNull(index)) {
            return false;
        }
        Boolean equal = Ternary.isEqual(in.getArray(0), index, in.getSingleton(1), 0);
        if (equal == null) {
            throw createNotSupportedError("Searching an array does not support elements that contain null");
        }
        return equal;
    }

    private static void writeExtreme(Elements array, boolean maximum, Output out) {
        long[] longs = array.findNonNullLongs();
        if (longs != null && array.size() > 0) {
            // The complement reverses the order.
            long orderMask = maximum ? 0 : -1;
            long greatest = Long.MIN_VALUE;
            for (int i = 0; i < array.size(); i++) {
                long value = longs[array.start() + i] ^ orderMask;
                greatest ^= (greatest ^ value) & -Integers.countLess(greatest, value);
            }
            out.writeLong(greatest ^ orderMask);
            return;
        }
        int best = array.hasNull() ? -1 : 0;
        for (int i = 1; best >= 0 && i < array.size(); i++) {
            best = Extremes.isMoreExtreme(
                            maximum,
                            array.type(),
                            array.vector(),
                            array.start() + i,
                            array.vector(),
                            array.start() + best)
                    ? i
                    : best;
        }
        out.copyOrNull(array, best);
    }

    /** The argument {@code elementIndex}, if there is one, is a single element. */
    private static void concatenateArrays(Arguments in, int elementIndex, Output out) {
        long count = 0;
        for (int i = 0; i < in.getCount(); i++) {
            Elements part = i == elementIndex ? in.getSingleton(i) : in.getArray(i);
            count += part.size();
            ValueLimits.checkElementCount(count);
            out.getElements().copyAll(part);
        }
        out.finish();
    }

    private static Kernel createJoin(BoundCall call) {
        Type textArray = new ArrayType(VARCHAR);
        Kernel toText =
                Casts.getCast(call.getType(0), textArray).create(call.createUnaryCall(call.getType(0), textArray));
        TextJoiner joiner = new TextJoiner();
        Kernel join = new RowKernel(
                call.withArgumentType(0, textArray),
                (in, out) -> joiner.writeJoined(
                        in.getArray(0), in.getSlice(1), in.getCount() > 2 ? in.getSlice(2) : null, out));
        return (arguments, size, nulls) -> {
            FlatVector[] converted = arguments.clone();
            converted[0] = toText.apply(arguments, size, nulls).flatten();
            return join.apply(converted, size, nulls);
        };
    }

    /** Returns whether two non-null values of {@code type} are equal exactly if they are not distinct. */
    private static boolean hasSimpleEquality(Type type) {
        return (type.getRepresentation() == Representation.LONG || type.getRepresentation() == Representation.BYTES)
                && !Types.hasNan(type);
    }

    private static RowFunction createContains(BoundCall call) {
        if (!hasSimpleEquality(call.getType(1))) {
            return (in, out) -> out.writeTernary(Ternary.testAny(
                    in.getArray(0).size(), i -> Ternary.isEqual(in.getArray(0), i, in.getSingleton(1), 0)));
        }
        ElementFinder finder = new ElementFinder();
        return (in, out) -> {
            Elements array = in.getArray(0);
            boolean found = finder.indexOf(array, in.getSingleton(1), 0) >= 0;
            out.writeTernary((found || !finder.hasNull(array)) ? Boolean.valueOf(found) : null);
        };
    }

    private static RowFunction createPosition(BoundCall call) {
        if (!hasSimpleEquality(call.getType(1))) {
            return (in, out) -> {
                int index = 0;
                while (index < in.getArray(0).size() && !matchesSecondArgument(in, index)) {
                    index++;
                }
                out.writeLong(index < in.getArray(0).size() ? index + 1 : 0);
            };
        }
        ElementFinder finder = new ElementFinder();
        return (in, out) -> out.writeLong(finder.indexOf(in.getArray(0), in.getSingleton(1), 0) + 1L);
    }

    private static boolean hasPartAt(Elements array, int start, Elements part) {
        WorkCounter.yieldBeforeLongLoop(part.size());
        for (int i = 0; i < part.size(); i++) {
            if (array.compare(start + i, part, i) != 0) {
                return false;
            }
        }
        return true;
    }

    private static Kernel createRemove(BoundCall call) {
        boolean simple = hasSimpleEquality(call.getType(1));
        return SelectionKernel.createFactory((array, in, selected) -> {
                    for (int index = 0; index < array.size(); index++) {
                        if (!(simple
                                ? Elements.isNotDistinct(
                                        array.type(),
                                        array.vector(),
                                        array.start() + index,
                                        in.getVector(1),
                                        in.getRow())
                                : matchesSecondArgument(in, index))) {
                            selected.add(index);
                        }
                    }
                })
                .create(call);
    }
}
