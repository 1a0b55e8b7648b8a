package dev.bobbin.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.JoinBound;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedListsTest {
    private static final int ROW_COUNT = 5_000;
    private static final int VERSIONS_PER_DAY = 10;

    /** Nine of a day's ten versions are empty intervals, and row 0 never ends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aValidityJoinHasOnlyItsMatchesAsCandidates(boolean storesText) {
        Type type = storesText ? VarcharType.VARCHAR : SimpleType.DATE;
        IntFunction<Value> toDate =
                day -> storesText ? Value.of(LocalDate.ofEpochDay(day).toString()) : Value.of(day);
        Batch versions = new Batch(
                ROW_COUNT,
                createColumn(type, row -> toDate.apply(row / VERSIONS_PER_DAY)),
                createColumn(type, row -> row == 0 ? Value.NULL : toDate.apply((row + 1) / VERSIONS_PER_DAY)));
        Expression date = new Expression.ColumnReference(0, type);
        Expression validTo = new Expression.ColumnReference(1, type);
        JoinBound.Operand probe = new JoinBound.Operand(date, Expression.FALSE);
        JoinBounds bounds = new JoinBounds(
                new JoinBound(
                        probe,
                        new JoinBound.Operand(new Expression.ColumnReference(0, type), Expression.FALSE),
                        false,
                        false),
                new JoinBound(
                        probe,
                        new JoinBound.Operand(validTo, createPredicate(Operators.IS_NULL, validTo)),
                        true,
                        true));
        Session session = Session.of("test", null, null, 0);
        int[] listedRows = IntStream.range(0, ROW_COUNT).toArray();
        SortedLists lists = new SortedLists(bounds, versions, new int[] {0, ROW_COUNT}, listedRows, session);
        SortedLists.Narrower narrower = lists.new Narrower(bounds, session);
        int[] starts = {0};
        int[] ends = {ROW_COUNT};

        narrower.narrow(new Batch(1, Vector.of(type, List.of(toDate.apply(400)))), new int[1], 1, starts, ends);
        List<Integer> candidates = new ArrayList<>();
        for (int index = narrower.findNextCandidate(0, starts[0], ends[0]);
                index < ends[0];
                index = narrower.findNextCandidate(0, index + 1, ends[0])) {
            candidates.add(listedRows[index]);
        }

        assertThat(candidates).containsExactly(0, 4_009);
    }

    private static Vector createColumn(Type type, IntFunction<Value> values) {
        return Vector.of(type, IntStream.range(0, ROW_COUNT).mapToObj(values).toList());
    }

    private static Expression createPredicate(String name, Expression... arguments) {
        return new Expression.Call(name, List.of(arguments), SimpleType.BOOLEAN);
    }
}
