package dev.bobbin.functions.aggregate;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.functions.kernel.Errors.requireArgument;
import static dev.bobbin.functions.signature.FunctionProperty.IGNORES_ORDER;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.aggregate.CollectingAccumulator.Definition;
import dev.bobbin.functions.aggregate.CollectingAccumulator.GroupWriter;
import dev.bobbin.functions.aggregate.CollectingAccumulator.LoadedRows;
import dev.bobbin.functions.aggregate.CollectingAccumulator.Reducer;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.FunctionErrorCode;
import dev.bobbin.functions.kernel.Maps;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.ValueSet;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.functions.signature.Overload;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The aggregates that return arrays, maps or joined text. */
public final class CollectionAggregates {
    private static final int NO_COLUMN = -1;
    private static final int MAX_LISTAGG_BYTES = 1 << 20;

    private CollectionAggregates() {}

    public static void declareFunctions(Declarations functions) {
        functions
                .define("array_agg", "Array of the values")
                .addAggregate(
                        "(T) -> array(T)",
                        createCollectingAggregate(NO_COLUMN, null, CollectionAggregates::writeFirstFields));
        functions
                .define("listagg", "Non-null values joined by a separator")
                .addAggregate(
                        "(varchar, varchar, boolean, varchar, boolean) -> varchar",
                        createCollectingAggregate(0, null, CollectionAggregates::joinTexts));
        for (String name : List.of("min", "max")) {
            boolean maximum = name.equals("max");
            functions
                    .define(name, "The n " + (maximum ? "greatest" : "least") + " values")
                    .mark(IGNORES_ORDER)
                    .addAggregate(
                            "(E:orderable, bigint) -> array(E)",
                            createCollectingAggregate(
                                    0, new ExtremeReducer(0, maximum), CollectionAggregates::writeFirstFields));
            functions
                    .define(name + "_by", "Values in the n rows with the " + (maximum ? "greatest" : "least") + " keys")
                    .addAggregate(
                            "(V, K:orderable, bigint) -> array(V)",
                            createCollectingAggregate(
                                    1, new ExtremeReducer(1, maximum), CollectionAggregates::writeFirstFields));
        }
        functions
                .define("reduce_agg", "Fold of the non-null values, starting at an initial state")
                .addRewrittenAggregate("(T, S, function(S, T, S), function(S, S, S)) -> S");
        declareMaps(functions);
    }

    private static void declareMaps(Declarations functions) {

        functions
                .define("map_agg", "Map of the keys and values, in which the first value of a key wins")
                .addAggregate(
                        "(K:comparable, V) -> map(K,V)", MapAccumulator.createFactory(MapAccumulator.Input.ENTRIES));
        functions
                .define("multimap_agg", "Map from each key to its values")
                .addAggregate(
                        "(K:comparable, V) -> map(K, array(V))",
                        createCollectingAggregate(0, null, Maps::writeMultimap));
        functions
                .define("map_union", "Union of the maps, in which the first value of a key wins; null if all are empty")
                .addAggregate("(map(K,V)) -> map(K,V)", MapAccumulator.createFactory(MapAccumulator.Input.MAPS));
        functions
                .define("histogram", "Map from each value to its count")
                .addAggregate(
                        "(T:comparable) -> map(T, bigint)", MapAccumulator.createFactory(MapAccumulator.Input.KEYS));
        for (String key : List.of("bigint", "varchar")) {
            functions
                    .define(
                            "approx_most_frequent",
                            "Approximate counts of the n most frequent values, given how many values to track")
                    .addAggregate(
                            "(bigint, %s, bigint) -> map(%s, bigint)".formatted(key, key),
                            (types, type) -> new Definition(
                                    RowType.of(List.of(types.get(1), BIGINT, BIGINT, BIGINT, BIGINT)),
                                    arguments -> loadCounts(arguments),
                                    rows -> sumCounts(rows, Math.max(getPositive(rows, 2), getPositive(rows, 3))),
                                    (rows, out) -> writeEntries(rows, Math.min(rows.size(), getPositive(rows, 2)), out),
                                    type));
        }
    }

    /** Returns an aggregate that collects its arguments, except in the rows where the argument {@code requiredIndex} is null. */
    private static Overload.AggregateFactory createCollectingAggregate(
            int requiredIndex, @Nullable Reducer reducer, GroupWriter finisher) {
        return (types, resultType) -> new Definition(
                RowType.of(types),
                arguments -> LoadedRows.of(
                        arguments.rowCount(),
                        List.of(arguments.columns()),
                        requiredIndex == NO_COLUMN ? null : arguments.getColumn(requiredIndex)),
                reducer,
                finisher,
                resultType);
    }

    /** The fields are the key, its count, the two numeric arguments, and its weight; see {@link #sumCounts}. */
    private static LoadedRows loadCounts(Batch arguments) {
        Vector keys = arguments.getColumn(1);
        Vector ones = ConstantVector.of(BIGINT, Value.of(1), arguments.rowCount());
        return LoadedRows.of(
                arguments.rowCount(), List.of(keys, ones, arguments.getColumn(0), arguments.getColumn(2), ones), keys);
    }

    static long getPositive(Elements rows, int field) {
        Elements parameter = rows.getField(0, field);
        requireArgument(
                !parameter.isNull(0) && parameter.getLong(0) > 0,
                "The count argument of the aggregate function must be positive");
        return parameter.getLong(0);
    }

    private static void writeFirstFields(Elements rows, Output out) {
        out.writeArray(rows.getFields(0));
    }

    private static void writeEntries(Elements rows, long count, Output out) {
        out.getKeys().copyAll(rows.getFields(0).getRange(0, (int) count));
        out.getValues().copyAll(rows.getFields(1).getRange(0, (int) count));
        out.finish();
    }

    /**
     * Merges the rows of each key, and keeps {@code capacity} keys, in descending order of their counts. The weights are a
     * Misra-Gries summary: the heaviest keys stay, and each loses the greatest weight that is dropped. So in any order of n
     * input rows, a count is at most n / ({@code capacity} + 1) too low.
     */
    private static int[] sumCounts(Elements rows, long capacity) {
        Elements keys = rows.getFields(0);
        Elements counts = rows.getFields(1);
        Elements weights = rows.getFields(4);
        ValueSet distinctKeys = new ValueSet(keys.type());
        long[] countSums = new long[rows.size()];
        long[] weightSums = new long[rows.size()];
        for (int index = 0; index < rows.size(); index++) {
            int number = distinctKeys.findOrAdd(keys, index);
            countSums[number] += counts.getLong(index);
            weightSums[number] += weights.getLong(index);
        }
        int[] numbers =
                keys.getRange(0, distinctKeys.size()).sortIndexes((i, j) -> Long.compare(weightSums[j], weightSums[i]));
        int[] indexes = new int[(int) Math.min(capacity, numbers.length)];
        long droppedWeight = indexes.length < numbers.length ? weightSums[numbers[indexes.length]] : 0;
        IntArrays.mergeSort(numbers, 0, indexes.length, (i, j) -> Long.compare(countSums[j], countSums[i]));
        for (int i = 0; i < indexes.length; i++) {
            int row = distinctKeys.get(numbers[i]).start();
            ((LongVector) counts.vector()).values()[row] = countSums[numbers[i]];
            ((LongVector) weights.vector()).values()[row] = weightSums[numbers[i]] - droppedWeight;
            indexes[i] = row - rows.start();
        }
        return indexes;
    }

    /** The fields are the value, the separator, whether overflow is an error, the filler, and whether to count what is omitted. */
    private static void joinTexts(Elements rows, Output out) {
        String separator =
                rows.getField(0, 1).isNull(0) ? "" : rows.getField(0, 1).getString(0);
        StringJoiner result = new StringJoiner(separator);
        long sizeBytes = 0;
        for (int index = 0; index < rows.size(); index++) {
            String text = rows.getField(index, 0).getString(0);
            sizeBytes += com.google.common.base.Utf8.encodedLength(index == 0 ? text : separator + text);
            if (sizeBytes > MAX_LISTAGG_BYTES) {
                if (rows.getField(0, 2).isTrue(0)) {
                    throw new BobbinException(
                            FunctionErrorCode.EXCEEDED_FUNCTION_MEMORY_LIMIT,
                            "The result of listagg exceeds " + MAX_LISTAGG_BYTES + " bytes");
                }
                result.add(rows.getField(0, 3).getString(0)
                        + (rows.getField(0, 4).isTrue(0) ? "(" + (rows.size() - index) + ")" : ""));
                break;
            }
            result.add(text);
        }
        out.writeString(result.toString());
    }
}
