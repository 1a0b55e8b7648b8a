package dev.bobbin.spi.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.scan.Predicates;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTableTest {
    @Test
    void givesTheSupplierTheFilterAndEmbedsTheRowsInTheSplit() {
        List<Column> columns = List.of(new Column("id", SimpleType.BIGINT), new Column("name", VarcharType.VARCHAR));
        MemoryTable table = new MemoryTable(
                "system",
                "s",
                "t",
                columns,
                filter -> Predicates.findAllowedValues(filter, 1).orElseThrow().stream()
                        .map(name -> List.of(Value.of(1), name))
                        .toList());
        List<Column> scanned = List.of(columns.getLast());
        Split split = table.listSplits(
                        scanned, TestPredicates.compare(Operators.EQUAL, 0, VarcharType.VARCHAR, Value.of("a")))
                .getFirst();
        BatchSource scan = SavedRows.openSplit(split, ScanRequest.ofColumns(scanned));
        assertThat(Scans.readRows(scan)).containsExactly(List.of(Value.of("a")));
    }
}
