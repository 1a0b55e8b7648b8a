package dev.bobbin.execution.join;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins on an OR of equalities, with a hash table for each alternative. A pair comes from the first alternative whose
 * keys it has.
 */
final class DisjunctionCursor implements MatchCursor {
    private final List<TableCursor> cursors = new ArrayList<>();
    private Batch probe = new Batch(0);
    private int cursorIndex;

    DisjunctionCursor(JoinSpec spec, BuildSide build) {
        int probeColumnCount = spec.getProbeTypes().size();
        List<Expression> conjuncts =
                new ArrayList<>(Expressions.splitConjuncts(spec.getNode().filter()));
        for (List<MatchKey> keys : spec.getAlternatives()) {
            PairFilter filter =
                    PairFilter.create(Expressions.combineConjuncts(conjuncts), probeColumnCount, spec.getMorsel());
            cursors.add(TableCursor.create(spec, build, keys, filter, true));
            Expression hasKeys = Expressions.combineConjuncts(
                    keys.stream().map(key -> key.toPredicate(probeColumnCount)).toList());
            Expression isTrue = new Call(Operators.COALESCE, List.of(hasKeys, Expression.FALSE), SimpleType.BOOLEAN);
            conjuncts.addFirst(new Call(Operators.NOT, List.of(isTrue), SimpleType.BOOLEAN));
        }
    }

    @Override
    public void startBatch(Batch batch) {
        probe = batch;
        cursorIndex = 0;
        cursors.getFirst().startBatch(batch);
    }

    @Override
    public boolean hasMorePairs() {
        while (!cursors.get(cursorIndex).hasMorePairs() && cursorIndex + 1 < cursors.size()) {
            cursors.get(++cursorIndex).startBatch(probe);
        }
        return cursors.get(cursorIndex).hasMorePairs();
    }

    @Override
    public int readPairs() {
        return cursors.get(cursorIndex).readPairs();
    }

    @Override
    public int[] getProbeRows() {
        return cursors.get(cursorIndex).getProbeRows();
    }

    @Override
    public int[] getBuildRows() {
        return cursors.get(cursorIndex).getBuildRows();
    }

    @Override
    public void flagMatches(Batch batch, byte[] flags) {
        cursors.forEach(cursor -> cursor.flagMatches(batch, flags));
    }
}
