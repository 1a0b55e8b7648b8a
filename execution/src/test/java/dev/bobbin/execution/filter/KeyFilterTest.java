package dev.bobbin.execution.filter;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.task.Parallelizer;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.RangePruner;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    /** A scan prunes by the bounds, so no false positive of the Bloom filter may pass outside them. */
    @Property(tries = 30, seed = "1")
    void passesExactlyTheTextKeysThatItPrunesBy(@ForAll Random random, @ForAll boolean isFlat) {
        List<String> keys = random.ints(random.nextInt(1, 700), 4000, 6000)
                .mapToObj(Integer::toString)
                .toList();
        KeyFilter filter = createFilter(Stream.concat(keys.stream().map(Value::of), Stream.of(Value.NULL))
                .toList());
        int[] ids = IntStream.range(0, 100_000)
                .map(row -> row % 2 == 0 ? random.nextInt(10_000) : Integer.parseInt(keys.get(row / 2 % keys.size())))
                .toArray();
        List<Value> entries = IntStream.range(0, 10_000)
                .mapToObj(id -> id == 0 ? Value.NULL : Value.of(Integer.toString(id)))
                .toList();
        Vector probe =
                new DictionaryVector(ids.length, Vector.of(VARCHAR, entries).flatten(), ids);

        int[] rows = new int[ids.length];
        int count = filter.createSelector(0).select(new Batch(ids.length, isFlat ? probe.flatten() : probe), rows);

        List<String> passed = Arrays.stream(rows, 0, count)
                .map(row -> ids[row])
                .distinct()
                .mapToObj(Integer::toString)
                .toList();
        assertThat(passed).containsAll(keys);
        assertThat(Set.copyOf(passed)).isEqualTo(Set.copyOf(keys));
        RangePruner pruner = RangePruner.compile(filter.createPredicate(new Expression.ColumnReference(0, VARCHAR)));
        assertThat(entries.stream().filter(entry -> pruner.mayMatch(_ -> ColumnRange.of(entry))))
                .containsExactlyInAnyOrderElementsOf(
                        passed.stream().map(Value::of).toList());
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void prunesNoValueThatPasses(@ForAll Random random) {
        int shift = random.nextInt(56);
        long[] centers = random.longs(random.nextInt(1, 20))
                .map(center -> center >> shift)
                .toArray();
        int spread = 1 << random.nextInt(30);
        Supplier<Value> generator = () -> random.nextInt(100) == 0
                ? Value.NULL
                : Value.of(centers[random.nextInt(centers.length)] + random.nextInt(spread));
        List<Value> keys = Stream.generate(generator)
                .limit(List.of(1, 500, 3000, 20_000).get(random.nextInt(4)))
                .toList();
        List<Value> probes = Stream.concat(
                        keys.stream().limit(2000), Stream.generate(generator).limit(2000))
                .toList();
        KeyFilter filter =
                KeyFilter.ofKeys(BIGINT, List.of(Vector.of(BIGINT, keys)), Parallelizer.createSequential(() -> {}));
        RangePruner pruner = RangePruner.compile(filter.createPredicate(new Expression.ColumnReference(0, BIGINT)));

        Set<Value> passed = Set.copyOf(selectValues(filter, Vector.of(BIGINT, probes)));

        assertThat(passed).allMatch(value -> pruner.mayMatch(_ -> ColumnRange.of(value)));
        assertThat(keys.stream().limit(2000)).allMatch(key -> Value.isNull(key) != passed.contains(key));
    }

    @Test
    void prunesBetweenTheClustersOfManyKeys() {
        List<Value> keys = LongStream.range(0, 40_000)
                .<Value>mapToObj(index -> Value.of(index % 2 == 0 ? Long.MIN_VALUE + index : Long.MAX_VALUE - index))
                .toList();
        KeyFilter filter =
                KeyFilter.ofKeys(BIGINT, List.of(Vector.of(BIGINT, keys)), Parallelizer.createSequential(() -> {}));

        assertThat(RangePruner.compile(filter.createPredicate(new Expression.ColumnReference(0, BIGINT)))
                        .mayMatch(_ -> new ColumnRange(
                                Value.of(Long.MIN_VALUE + 40_000), Value.of(Long.MAX_VALUE - 40_000), true, true)))
                .isFalse();
    }

    @Test
    void passesTheValuesThatSatisfyAnyBoundAndAllIfOneIsUnknown() {
        Vector probes = Vector.of(BIGINT, List.of(Value.of(1), Value.of(2), Value.NULL, Value.of(3), Value.of(4)));
        List<Vector> bounds = List.of(Vector.of(BIGINT, List.of(Value.of(3), Value.of(2))));

        assertThat(selectValues(KeyFilter.ofBounds(BIGINT, bounds, true), probes))
                .containsExactly(Value.of(2), Value.of(3), Value.of(4));
        assertThat(selectValues(KeyFilter.ofBounds(BIGINT, bounds, false), probes))
                .containsExactly(Value.of(1), Value.of(2), Value.of(3));
        assertThat(selectValues(KeyFilter.ofBounds(BIGINT, List.of(probes), true), probes))
                .hasSize(5);
    }

    private static List<Value> selectValues(KeyFilter filter, Vector values) {
        int[] rows = new int[values.size()];
        int count = filter.createSelector(0).select(new Batch(values.size(), values), rows);
        return Arrays.stream(rows, 0, count).mapToObj(values::getValue).toList();
    }

    @Test
    void textThatAConnectorMightConvertIsNoBound() {
        for (Value key : List.of(Value.NULL, Value.of("a\0"), Value.of("é"), new Value.BytesValue(new byte[] {-1}))) {
            assertThat(createFilter(List.of(key)).createPredicate(new Expression.ColumnReference(0, VARCHAR)))
                    .isEqualTo(Expression.TRUE);
        }
        List<Value> keys =
                Stream.of("a", "c", "cé", "e", "é").<Value>map(Value::of).toList();
        RangePruner pruner =
                RangePruner.compile(createFilter(keys).createPredicate(new Expression.ColumnReference(0, VARCHAR)));
        assertThat(Stream.of("", "a", "b", "c", "cé", "d", "e", "é", "ü")
                        .filter(text -> pruner.mayMatch(_ -> ColumnRange.of(Value.of(text)))))
                .containsExactly("a", "c", "cé", "d", "e", "é", "ü");
    }

    private static KeyFilter createFilter(List<Value> keys) {
        return KeyFilter.ofKeys(VARCHAR, List.of(Vector.of(VARCHAR, keys)), Parallelizer.createSequential(() -> {}));
    }
}
