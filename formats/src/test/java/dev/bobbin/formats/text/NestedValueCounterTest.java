package dev.bobbin.formats.text;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class NestedValueCounterTest {
    @Test
    void countsANullFieldAsHalfAValue() {
        NestedValueCounter counter = new NestedValueCounter();
        counter.addValues(Math.toIntExact(NestedValueCounter.MAX_COUNT - 101));
        List<RowType.Field> fields = List.of(new RowType.Field("a", SimpleType.BIGINT));
        counter.addFields(Collections.nCopies(200, fields.getFirst()), Collections.nCopies(200, Value.NULL));
        counter.addFields(fields, List.of(Value.of(1)));
        assertThatThrownBy(() -> counter.addFields(fields, List.of(Value.NULL))).hasMessageContaining("nested values");
    }
}
