package dev.bobbin.functions.expression;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DictionaryEvaluatorTest {
    private static final FlatVector DICTIONARY =
            Vector.of(BIGINT, List.of(Value.of(10), Value.of(11), Value.NULL, Value.of(13)));

    private final List<Value> evaluatedValues = new ArrayList<>();
    private final DictionaryEvaluator evaluator = new DictionaryEvaluator(0, BIGINT, () -> input -> {
        evaluatedValues.addAll(getValues(input.getColumn(0)));
        return input.getColumn(0);
    });

    @Test
    void evaluatesAnEntryOnceAndOnlyAfterARowRefersToIt() {
        assertResultEqualsInput(3, 1, 3, 1);
        assertResultEqualsInput(1, 3);
        assertThat(evaluatedValues).containsExactly(Value.of(13), Value.of(11));

        assertResultEqualsInput(2, 1);
        assertResultEqualsInput(3, 0, 2);
        assertResultEqualsInput(0, 1, 2, 3);
        assertThat(evaluatedValues).containsExactlyInAnyOrderElementsOf(getValues(DICTIONARY));
    }

    private void assertResultEqualsInput(int... ids) {
        Vector input = new DictionaryVector(ids.length, DICTIONARY, ids);
        assertThat(getValues(evaluator.evaluate(new Batch(ids.length, input)))).isEqualTo(getValues(input));
    }

    private static List<Value> getValues(Vector vector) {
        return IntStream.range(0, vector.size()).mapToObj(vector::getValue).toList();
    }
}
