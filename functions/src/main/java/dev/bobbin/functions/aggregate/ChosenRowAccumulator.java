package dev.bobbin.functions.aggregate;

import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.RowVectorBuilder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.functions.kernel.Extremes;
import dev.bobbin.functions.kernel.Integers;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the arguments of one chosen row for each group, and returns the first of them. The rows are appended to
 * builders, which are compacted when replaced rows dominate.
 */
final class ChosenRowAccumulator extends FlatAccumulator {
    private static final int MIN_COMPACTION_BYTES = 1 << 16;

    /** Which row of a group is chosen. The last argument is the key, and a row with a null key is ignored. */
    enum Choice {
        FIRST,
        MINIMUM,
        MAXIMUM
    }

    private final RowType rowType;
    private final Choice choice;
    private final boolean hasRowStates;
    private RowVectorBuilder rows;
    /** For each group, its row in {@code rows}. Row 0 is null and stands for no choice. */
    private int[] chosenRows = new int[0];

    /** For each group, the {@link KeyScores score} of its key, or the least score if it has no choice. */
    private long[] chosenScores = new long[0];

    private final KeyScores scorer;
    private int[] changedGroups = new int[0];
    private int[] winningRows = new int[0];
    private long compactedSizeBytes;
    private boolean hasReplacedRows;

    private ChosenRowAccumulator(List<Type> types, Choice choice, boolean hasRowStates) {
        super(Integer.BYTES + Long.BYTES);
        rowType = RowType.of(types);
        this.choice = choice;
        this.hasRowStates = hasRowStates;
        rows = createRows();
        scorer = new KeyScores(types.getLast(), choice == Choice.MAXIMUM);
    }

    static AggregateFunction create(List<Type> types, Choice choice) {
        boolean hasRowStates = types.size() > 1;
        return new BoundAggregate(
                hasRowStates ? RowType.of(types) : types.getFirst(),
                () -> new ChosenRowAccumulator(types, choice, hasRowStates));
    }

    private RowVectorBuilder createRows() {
        RowVectorBuilder builder = new RowVectorBuilder(rowType, 1);
        builder.appendNull();
        return builder;
    }

    @Override
    void resize(int oldCapacity, int newCapacity) {
        chosenRows = Arrays.copyOf(chosenRows, newCapacity);
        chosenScores = Arrays.copyOf(chosenScores, newCapacity);
        Arrays.fill(chosenScores, oldCapacity, newCapacity, Long.MIN_VALUE);
    }

    @Override
    public void add(int[] groupIds, Batch arguments) {
        if (!hasRowStates && NonNullRows.isConstantNull(arguments.getColumn(0))) {
            return;
        }
        addRows(groupIds, new RowVector(arguments.rowCount(), List.of(arguments.columns()), null));
    }

    /** Skips a batch of narrow decimals that cannot change the choice, as most cannot once the group has seen a few. */
    @Override
    public void addToGroup(int groupId, Batch arguments) {
        Vector keys = arguments.getColumn(arguments.columns().length - 1);
        if (choice == Choice.FIRST || scorer.computeScoreBound(keys) >= chosenScores[groupId]) {
            super.addToGroup(groupId, arguments);
        }
    }

    @Override
    public void merge(int[] groupIds, Vector states) {
        addRows(
                groupIds,
                hasRowStates ? (RowVector) states.flatten() : new RowVector(states.size(), List.of(states), null));
    }

    /** Finds the winners within the batch first, so that it copies at most one row for each group, a column at a time. */
    private void addRows(int[] groupIds, RowVector input) {
        changedGroups = Buffers.ensureLength(changedGroups, input.size());
        winningRows = Buffers.ensureLength(winningRows, input.size());
        int changedCount = chooseRows(groupIds, input);
        for (int i = 0; i < changedCount; i++) {
            winningRows[i] = ~chosenRows[changedGroups[i]];
            chosenRows[changedGroups[i]] = rows.size() + i;
        }
        rows.appendRows(input, winningRows, 0, changedCount);
        if (hasReplacedRows
                && rows.getLogicalSizeBytes() > 2 * compactedSizeBytes + MIN_COMPACTION_BYTES + super.getSizeBytes()) {
            compactRows();
        }
    }

    /** Sets the choice of each group whose winner is in {@code input} to the complement of that row, and lists those groups. */
    private int chooseRows(int[] groupIds, RowVector input) {
        Type keyType = rowType.fields().getLast().type();
        Vector keys = input.fields().getLast();
        Vector storedKeys = rows.fields().getLast().build();
        boolean compares = choice == Choice.MINIMUM || choice == Choice.MAXIMUM;
        long[] scores = compares ? scorer.computeScores(keys) : new long[input.size()];
        boolean skipsRows = input.mayHaveNulls() || keys.mayHaveNulls();
        boolean comparesTies = compares && !scorer.isExact();
        if (compares) {
            prefetchStates(chosenScores, 1, groupIds, input.size());
        }
        if (!comparesTies && !skipsRows) {
            return chooseByScores(groupIds, scores, input.size());
        }
        int changedCount = 0;
        for (int row = 0; row < input.size(); row++) {
            if (skipsRows && (input.isNull(row) || keys.isNull(row))) {
                continue;
            }
            int groupId = groupIds[row];
            if (scores[row] < chosenScores[groupId]) {
                continue;
            }
            int chosenRow = chosenRows[groupId];
            if (chosenRow != 0 && scores[row] == chosenScores[groupId]) {
                if (!comparesTies
                        || !Extremes.isMoreExtreme(
                                choice == Choice.MAXIMUM,
                                keyType,
                                keys,
                                row,
                                chosenRow < 0 ? keys : storedKeys,
                                chosenRow < 0 ? ~chosenRow : chosenRow)) {
                    continue;
                }
            }
            changedGroups[changedCount] = groupId;
            changedCount += chosenRow >= 0 ? 1 : 0;
            hasReplacedRows |= chosenRow > 0;
            chosenRows[groupId] = ~row;
            chosenScores[groupId] = scores[row];
        }
        return changedCount;
    }

    /** Does the same for rows that their scores alone order. It has no branch, which groups of a few rows would mispredict. */
    private int chooseByScores(int[] groupIds, long[] scores, int rowCount) {
        int[] choices = chosenRows;
        long[] bestScores = chosenScores;
        int[] changed = changedGroups;
        int changedCount = 0;
        int replacedSigns = 0;
        for (int row = 0; row < rowCount; row++) {
            int groupId = groupIds[row];
            int choice = choices[groupId];
            long best = bestScores[groupId];
            long winMask = Integers.getLessThanMask(best, scores[row]) | (~(choice | -choice) >> 31);
            bestScores[groupId] = best ^ ((best ^ scores[row]) & winMask);
            choices[groupId] = choice ^ ((choice ^ ~row) & (int) winMask);
            replacedSigns |= -choice & (int) winMask;
        }
        for (int row = 0; row < rowCount; row++) {
            int groupId = groupIds[row];
            int difference = choices[groupId] ^ ~row;
            changed[changedCount] = groupId;
            changedCount += ~(difference | -difference) >>> 31;
        }
        hasReplacedRows |= replacedSigns < 0;
        return changedCount;
    }

    private void compactRows() {
        RowVector oldRows = rows.build();
        int[] liveRows = new int[getGroupCount()];
        int liveCount = 0;
        for (int groupId = 0; groupId < getGroupCount(); groupId++) {
            if (chosenRows[groupId] != 0) {
                liveRows[liveCount++] = chosenRows[groupId];
                chosenRows[groupId] = liveCount;
            }
        }
        rows = createRows();
        rows.appendRows(oldRows, liveRows, 0, liveCount);
        compactedSizeBytes = rows.getLogicalSizeBytes();
        hasReplacedRows = false;
    }

    @Override
    public Vector convertToStates(Batch arguments) {
        return hasRowStates
                ? new RowVector(arguments.rowCount(), List.of(arguments.columns()), null)
                : arguments.getColumn(0);
    }

    @Override
    public Vector getStates(int firstGroupId, int count) {
        return hasRowStates ? gatherChosen(rows, firstGroupId, count) : getResults(firstGroupId, count);
    }

    @Override
    public Vector getResults(int firstGroupId, int count) {
        return gatherChosen(rows.fields().getFirst(), firstGroupId, count);
    }

    private Vector gatherChosen(VectorBuilder builder, int firstGroupId, int count) {
        return builder.build().gather(Arrays.copyOfRange(chosenRows, firstGroupId, firstGroupId + count), count);
    }

    @Override
    public long getSizeBytes() {
        return super.getSizeBytes() + rows.getLogicalSizeBytes();
    }
}
