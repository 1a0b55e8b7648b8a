package dev.bobbin.coordinator.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.memory.MemoryTable;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SystemTableTest {
    private static final String LONG_TEXT = "x".repeat(900_000);

    @Test
    void longTextsAreCutOnlyIfTheyAreTooLongTogether() {
        long limitBytes = Runtime.getRuntime().maxMemory() / 100;

        assertThat(getScanBytes(1)).isGreaterThan(LONG_TEXT.length());
        assertThat(getScanBytes((int) (2 * limitBytes / LONG_TEXT.length()))).isLessThan(limitBytes);
    }

    private static long getScanBytes(int rowCount) {
        MemoryTable table = new SystemTable<String>("queries")
                .addLongText("query", text -> text)
                .createTable(_ -> Collections.nCopies(rowCount, LONG_TEXT));
        return table.listSplits(table.getColumns(), Expression.TRUE).stream()
                .mapToLong(split -> split.payload().length)
                .sum();
    }
}
