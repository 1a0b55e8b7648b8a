package dev.bobbin.execution.filter;

import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.task.Parallelizer;
import dev.bobbin.plan.expression.Expression;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    /** A scan prunes by the bounds, so no false positive of the Bloom filter may pass outside them. */
    @Property(tries = 30, seed = "1")
    void passesEveryTextKeyAndNoValueOutsideTheBounds(@ForAll Random random, @ForAll boolean isFlat) {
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
        assertThat(getBounds(filter))
                .containsExactly(Value.of(Collections.min(keys)), Value.of(Collections.max(keys)))
                .containsExactly(Value.of(Collections.min(passed)), Value.of(Collections.max(passed)));
    }

    @Test
    void textThatAConnectorMightConvertIsNoBound() {
        for (Value key : List.of(Value.NULL, Value.of("a\0"), Value.of("é"), new Value.BytesValue(new byte[] {-1}))) {
            assertThat(getBounds(createFilter(List.of(key)))).isEmpty();
        }
    }

    private static KeyFilter createFilter(List<Value> keys) {
        return new KeyFilter(VARCHAR, List.of(Vector.of(VARCHAR, keys)), Parallelizer.createSequential(() -> {}));
    }

    private static List<Value> getBounds(KeyFilter filter) {
        return filter.getBounds(new Expression.ColumnReference(0, VARCHAR)).stream()
                .map(bound -> ((Expression.Literal)
                                ((Expression.Call) bound).arguments().get(1))
                        .value())
                .toList();
    }
}
