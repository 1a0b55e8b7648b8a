package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.type.SimpleType.INTEGER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.RowType;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredValuesTest {
    /** Only a view that Trino has stored has such a type. */
    @Test
    void matchesFieldsWithoutNamesByPosition() {
        RowType unnamed = RowType.of(List.of(INTEGER, INTEGER));
        RowType partlyNamed = new RowType(List.of(new RowType.Field("a", INTEGER), new RowType.Field(null, INTEGER)));

        assertThat(StoredValues.matchFields(unnamed, unnamed)).contains(List.of(0, 1));
        assertThat(StoredValues.matchFields(partlyNamed, partlyNamed)).contains(List.of(0, 1));
        assertThat(StoredValues.matchFields(unnamed, partlyNamed)).isEmpty();
        assertThat(StoredValues.matchFields(unnamed, RowType.of(List.of(INTEGER))))
                .isEmpty();
    }
}
