package dev.bobbin.connectors.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The table has one manifest for each of six days, with ten rows each. */
class ManifestSelectionTest {
    private static final List<Column> COLUMNS =
            List.of(new Column("day", SimpleType.BIGINT), new Column("id", SimpleType.BIGINT));

    private Lakehouse lake;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        lake = Lakehouse.connect(Map.of("type", "iceberg", "location", directory.toString()));
        lake.createSchema("s");
        lake.execute(lake.prepareCreate("t", Lakehouse.defineTable(COLUMNS, "day"), SaveMode.FAIL, createRows(0)));
        IntStream.range(1, 6).forEach(day -> lake.execute(lake.prepareInsert("t", createRows(day))));
    }

    @Test
    void filterKeepsTheManifestsOfItsPartitions() {
        TableContents pruned = pruneManifests(Operators.EQUAL, 2).orElseThrow();

        assertThat(pruned.getRowCount()).isEqualTo(10);
        assertThat(readRows(pruned)).isEqualTo(createRows(2));
        assertThat(readRows(pruneManifests(Operators.EQUAL, 9).orElseThrow())).isEmpty();
        assertThat(pruneManifests(Operators.LESS_THAN, 5)).isEmpty();
    }

    @Test
    void limitKeepsEnoughManifestsAndCountsNoRemovedFile() {
        lake.execute(
                lake.prepareDelete("t", TestPredicates.compare(Operators.EQUAL, 0, SimpleType.BIGINT, Value.of(5))));

        assertThat(readRows(
                        getSnapshot().limitManifests(new Pushdown.RowLimit(11)).orElseThrow()))
                .hasSize(20);
        assertThat(getSnapshot().limitManifests(new Pushdown.RowLimit(51))).isEmpty();
    }

    private Optional<TableContents> pruneManifests(String operator, int day) {
        return getSnapshot()
                .pruneManifests(
                        Scans.SESSION,
                        new Pushdown.Selection(
                                COLUMNS, TestPredicates.compare(operator, 0, SimpleType.BIGINT, Value.of(day))));
    }

    private IcebergSnapshot getSnapshot() {
        return IcebergSnapshot.find(lake.getTable("t")).orElseThrow();
    }

    private List<List<Value>> readRows(TableContents contents) {
        return Scans.readRows(lake.catalog(), new StoredTable(lake.getTable("t").getHandle(), contents, Scans.SESSION));
    }

    private static List<List<Value>> createRows(int day) {
        return IntStream.range(0, 10)
                .<List<Value>>mapToObj(id -> List.of(Value.of(day), Value.of(id)))
                .toList();
    }
}
