package dev.bobbin.formats.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvLayoutTest {
    private static final int COLUMN_COUNT = 500;

    private long cellReadCount;

    private List<String> createRow(IntFunction<String> cellFormatter) {
        return new AbstractList<>() {
            @Override
            public String get(int index) {
                cellReadCount++;
                return cellFormatter.apply(index);
            }

            @Override
            public int size() {
                return COLUMN_COUNT;
            }
        };
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "text"})
    void readsEachCellOfAWideFileAFewTimes(String value) {
        List<String> row = createRow(_ -> value);
        List<String> header = createRow(index -> "feature_" + (value.equals("7") ? index : "x".repeat(index)));
        CsvLayout layout = new CsvLayout(",", 0, 0, List.of(header, row, row), List.of(), false, 0);

        assertThat(layout.mayHeaderBeData()).isFalse();
        assertThat(cellReadCount).isLessThan(100L * COLUMN_COUNT);
    }
}
