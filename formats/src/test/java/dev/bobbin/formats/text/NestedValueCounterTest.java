package dev.bobbin.formats.text;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.vector.Value;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class NestedValueCounterTest {
    @Test
    void countsANullFieldAsHalfAValue() {
        NestedValueCounter counter = new NestedValueCounter();
        counter.addValues(Math.toIntExact(NestedValueCounter.MAX_COUNT - 101));
        counter.addFields(Collections.nCopies(200, Value.NULL));
        counter.addFields(List.of(Value.of(1)));
        assertThatThrownBy(() -> counter.addFields(List.of(Value.NULL))).hasMessageContaining("nested values");
    }
}
