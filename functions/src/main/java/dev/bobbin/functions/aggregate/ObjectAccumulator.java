package dev.bobbin.functions.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Output;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An aggregate with one object for each group that has rows. Rows with a null argument are ignored. */
public final class ObjectAccumulator extends FlatAccumulator {
    public interface State {
        void add(Elements[] arguments, int row);

        void merge(Elements states, int row);

        void writeState(Output out);

        void writeResult(Output out);

        long getSizeBytes();
    }

    /** An aggregate. {@code emptyResult} is the result of a group without rows. */
    public record Definition(
            List<Type> argumentTypes, Type stateType, Type resultType, Value emptyResult, Supplier<State> stateFactory)
            implements AggregateFunction {
        @Override
        public Type getIntermediateType() {
            return stateType;
        }

        @Override
        public Accumulator createAccumulator() {
            return new ObjectAccumulator(this);
        }
    }

    private final Definition definition;
    private @Nullable State[] states = new State[0];
    private long[] groupSizes = new long[0];
    private long stateSizeBytes;
    private int[] rows = new int[0];
    private int[] updatedGroups = new int[0];
    private int updatedCount;

    private ObjectAccumulator(Definition definition) {
        super(2 * Long.BYTES);
        this.definition = definition;
    }

    @Override
    void resize(int oldCapacity, int newCapacity) {
        states = Arrays.copyOf(states, newCapacity);
        groupSizes = Arrays.copyOf(groupSizes, newCapacity);
    }

    @Override
    public void add(int[] groupIds, Batch arguments) {
        Elements[] columns = new Elements[arguments.columns().length];
        Arrays.setAll(
                columns,
                i -> new Elements(definition.argumentTypes().get(i), arguments.getColumn(i), 0, arguments.rowCount()));
        updatedGroups = Ints.ensureCapacity(updatedGroups, updatedCount + arguments.rowCount(), 0);
        rows = Buffers.fillSequence(Buffers.ensureLength(rows, arguments.rowCount()), 0, arguments.rowCount());
        int count = arguments.rowCount();
        for (Vector column : arguments.columns()) {
            count = NonNullRows.retainRows(column, rows, count);
        }
        for (int i = 0; i < count; i++) {
            startUpdate(groupIds[rows[i]]).add(columns, rows[i]);
        }
        finishUpdates();
    }

    @Override
    public void merge(int[] groupIds, Vector partialStates) {
        Elements column = new Elements(definition.stateType(), partialStates, 0, partialStates.size());
        updatedGroups = Ints.ensureCapacity(updatedGroups, updatedCount + column.size(), 0);
        for (int row = 0; row < column.size(); row++) {
            if (!column.isNull(row)) {
                startUpdate(groupIds[row]).merge(column, row);
            }
        }
        finishUpdates();
    }

    /** Returns a group's state, whose size is not counted until {@link #finishUpdates}. */
    private State startUpdate(int groupId) {
        State state = states[groupId];
        if (state == null) {
            state = definition.stateFactory().get();
            states[groupId] = state;
        }
        long sizeBytes = groupSizes[groupId];
        // A negative size marks a listed group. Whether a group is listed is unpredictable, so this has no branch.
        updatedGroups[updatedCount] = groupId;
        updatedCount += (int) (~sizeBytes >>> 63);
        stateSizeBytes -= sizeBytes & ~(sizeBytes >> 63);
        groupSizes[groupId] = -1;
        return state;
    }

    /** Measures each updated state once for each batch, because that reads several of its objects. */
    private void finishUpdates() {
        for (int i = 0; i < updatedCount; i++) {
            int groupId = updatedGroups[i];
            groupSizes[groupId] = requireNonNull(states[groupId]).getSizeBytes();
            stateSizeBytes += groupSizes[groupId];
        }
        updatedCount = 0;
    }

    @Override
    public Vector getStates(int firstGroupId, int count) {
        return writeAll(firstGroupId, count, definition.stateType(), Value.NULL, State::writeState);
    }

    @Override
    public Vector getResults(int firstGroupId, int count) {
        return writeAll(firstGroupId, count, definition.resultType(), definition.emptyResult(), State::writeResult);
    }

    private Vector writeAll(
            int firstGroupId, int count, Type type, Value emptyValue, BiConsumer<State, Output> writer) {
        Output out = Output.create(type);
        Vector empty = Vector.of(type, List.of(emptyValue));
        for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
            State state = states[groupId];
            if (state == null) {
                out.copy(empty, 0);
            } else {
                writer.accept(state, out);
            }
        }
        return out.build();
    }

    @Override
    public long getSizeBytes() {
        return super.getSizeBytes() + stateSizeBytes;
    }
}
