package dev.bobbin.functions.aggregate;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.functions.signature.FunctionProperty;
import java.util.List;
import java.util.stream.IntStream;

/** The internal functions that divide an exact sum into a state, which cannot overflow, and the range check of its result. */
public final class SumStates {
    /**
     * Aggregates values into the state of their sum. The state of integers or intervals is a decimal. The state of decimals is a
     * row, which this function also accepts and merges.
     */
    public static final String SUM_STATE = "$sum_state";

    /** Returns the decimal sum of a row state, or fails if it overflows. */
    public static final String SUM_RESULT = "$sum_result";

    private static final String ROW_STATE = "row(decimal(p,s), bigint, bigint)";

    private SumStates() {}

    /** Returns whether a sum of any number of values of {@code type} can raise an overflow. */
    public static boolean canOverflow(Type type) {
        return type instanceof DecimalType decimal
                ? decimal.precision() > ExactSumAccumulator.MAX_PRECISION_WITHOUT_WRAPS
                : !Types.hasNan(type);
    }

    static void declareFunctions(Declarations functions) {
        Declarations.Builder state =
                functions.define(SUM_STATE, "State of a sum").mark(FunctionProperty.IGNORES_ORDER);
        for (Type type :
                List.of(SimpleType.BIGINT, SimpleType.INTERVAL_DAY_TO_SECOND, SimpleType.INTERVAL_YEAR_TO_MONTH)) {
            state.addAggregate(
                    "(" + type + ") -> decimal(38,0)", (_, result) -> ExactSumAccumulator.createSum(type, result));
        }
        state.addAggregate("(" + ROW_STATE + ") -> " + ROW_STATE, (_, result) -> createRowState(result, true))
                .deriveReturnType(types -> ExactSumAccumulator.getRowStateType(types.getFirst()))
                .addAggregate("(decimal(q,s)) -> " + ROW_STATE, (_, result) -> createRowState(result, false));
        functions
                .define(SUM_RESULT, "Sum of a state")
                .addKernel("(" + ROW_STATE + ") -> decimal(p,s)", call -> (arguments, size, _) -> {
                    Accumulator sums = createSum(call.returnType());
                    sums.ensureGroupCount(size);
                    sums.merge(IntStream.range(0, size).toArray(), arguments[0]);
                    return sums.getResults(0, size);
                });
    }

    private static Accumulator createSum(Type type) {
        return ExactSumAccumulator.createSum(type, type).createAccumulator();
    }

    private static AggregateFunction createRowState(Type stateType, boolean readsStates) {
        Type sumType = ((RowType) stateType).getFieldTypes().getFirst();
        return new BoundAggregate(stateType, () -> new StateAccumulator(createSum(sumType), readsStates));
    }

    private record StateAccumulator(Accumulator sums, boolean readsStates) implements Accumulator {
        @Override
        public void ensureGroupCount(int groupCount) {
            sums.ensureGroupCount(groupCount);
        }

        @Override
        public void add(int[] groupIds, Batch arguments) {
            if (readsStates) {
                sums.merge(groupIds, arguments.getColumn(0));
            } else {
                sums.add(groupIds, arguments);
            }
        }

        @Override
        public boolean tryReset() {
            return sums.tryReset();
        }

        @Override
        public void merge(int[] groupIds, Vector states) {
            sums.merge(groupIds, states);
        }

        @Override
        public Vector getStates(int firstGroupId, int count) {
            return sums.getStates(firstGroupId, count);
        }

        @Override
        public Vector getResults(int firstGroupId, int count) {
            return sums.getStates(firstGroupId, count);
        }

        @Override
        public long getSizeBytes() {
            return sums.getSizeBytes();
        }
    }
}
