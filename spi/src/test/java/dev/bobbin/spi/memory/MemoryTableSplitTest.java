package dev.bobbin.spi.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTableSplitTest {
    private static final int MAX_RPC_MESSAGE_BYTES = 64 << 20;

    @Test
    void splitOfLargeRowsFitsInOneMessage() {
        List<Column> columns = List.of(new Column("query", VarcharType.VARCHAR));
        List<List<Value>> rows = Collections.nCopies(80, List.of(Value.of("x".repeat(900_000))));
        MemoryTable table = new MemoryTable("system", "runtime", "queries", columns, _ -> rows);
        assertThat(table.listSplits(columns, Expression.TRUE).stream().map(split -> split.payload().length))
                .allMatch(sizeBytes -> sizeBytes < MAX_RPC_MESSAGE_BYTES);
    }
}
