package dev.bobbin.execution.join;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.execution.join.TableLayout.NullPattern;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.JoinType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the probe rows of a null-aware IN for which a comparison is null. The operands of a comparison are the fields of
 * a row, or else the whole values. It is null only if an operand has a null on either side and the others are equal, so
 * each pair of null patterns is a hash join on the operands that have none.
 */
final class UnknownMatchFinder {
    private final JoinSpec spec;
    private final BuildSide build;
    private final List<MatchKey> operands;
    private final KeyEvaluator probeOperands;
    private final @Nullable PairFilter filter;
    private final Map<Integer, List<TableCursor>> cursorsByProbeMask = new HashMap<>();

    UnknownMatchFinder(JoinSpec spec, BuildSide build) {
        this.spec = spec;
        this.build = build;
        MatchKey comparison = spec.getKeys().getLast();
        operands = listOperands(comparison);
        probeOperands = new KeyEvaluator(
                operands.stream().map(MatchKey::probe).toList(),
                spec.getMorsel().getSession());
        boolean nested = operands.stream()
                .map(operand -> operand.probe().type())
                .anyMatch(type -> type instanceof ArrayType || type instanceof MapType || type instanceof RowType);
        filter = nested ? createNestedFilter(spec, comparison) : spec.getFilter();
    }

    private static List<MatchKey> listOperands(MatchKey comparison) {
        if (!(comparison.probe().type() instanceof RowType row)
                || row.fields().size() > JoinType.MAX_NULL_AWARE_FIELD_COUNT) {
            return List.of(comparison);
        }
        return IntStream.range(0, row.fields().size())
                .mapToObj(field ->
                        new MatchKey(getField(comparison.probe(), field), getField(comparison.build(), field), false))
                .toList();
    }

    private static Expression getField(Expression row, int field) {
        return new Call(
                Operators.FIELD,
                List.of(row, new Expression.Literal(SimpleType.INTEGER, Value.of(field))),
                ((RowType) row.type()).getFieldTypes().get(field));
    }

    /** Nested values that contain nulls can still be definitely unequal, so their comparison has to be evaluated. */
    private static @Nullable PairFilter createNestedFilter(JoinSpec spec, MatchKey comparison) {
        int probeColumnCount = spec.getProbeTypes().size();
        List<Expression> conjuncts =
                new ArrayList<>(Expressions.splitConjuncts(spec.getNode().filter()));
        conjuncts.add(
                new Call(Operators.IS_NULL, List.of(comparison.toPredicate(probeColumnCount)), SimpleType.BOOLEAN));
        return PairFilter.create(Expressions.combineConjuncts(conjuncts), probeColumnCount, spec.getMorsel());
    }

    void flagUnknownMatches(Batch batch, byte[] flags) {
        int[] masks = KeyValues.computeNullMasks(probeOperands.evaluate(batch));
        int presentMasks = 0;
        for (int mask : masks) {
            presentMasks |= 1 << mask;
        }
        for (; presentMasks != 0; presentMasks &= presentMasks - 1) {
            int mask = Integer.numberOfTrailingZeros(presentMasks);
            List<TableCursor> cursors = cursorsByProbeMask.computeIfAbsent(mask, this::createCursors);
            if (!cursors.isEmpty()) {
                int[] rows = KeyValues.selectMask(masks, mask);
                Batch selected = batch.gather(rows, rows.length);
                byte[] selectedFlags = new byte[rows.length];
                cursors.forEach(cursor -> cursor.flagMatches(selected, selectedFlags));
                for (int i = 0; i < rows.length; i++) {
                    flags[rows[i]] = selectedFlags[i];
                }
            }
        }
    }

    /** Returns a cursor for each pattern of the build rows that can make a comparison with {@code probeMask} null. */
    private List<TableCursor> createCursors(int probeMask) {
        List<TableCursor> cursors = new ArrayList<>();
        for (int buildMask = probeMask == 0 ? 1 : 0; buildMask < 1 << operands.size(); buildMask++) {
            List<MatchKey> keys =
                    new ArrayList<>(spec.getKeys().subList(0, spec.getKeys().size() - 1));
            for (int operand = 0; operand < operands.size(); operand++) {
                if (((probeMask | buildMask) & (1 << operand)) == 0) {
                    keys.add(operands.get(operand));
                }
            }
            NullPattern pattern =
                    new NullPattern(operands.stream().map(MatchKey::build).toList(), buildMask);
            JoinTable table = build.getTable(TableLayout.of(spec, keys, filter != null, pattern));
            if (table.getRows().rowCount() > 0) {
                cursors.add(new TableCursor(table, keys, filter, spec.getMorsel()));
            }
        }
        return cursors;
    }
}
