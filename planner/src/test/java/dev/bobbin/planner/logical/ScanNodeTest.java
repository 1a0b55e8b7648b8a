package dev.bobbin.planner.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.registry.CatalogLoader;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ScanNodeTest {
    private static final int COLUMN_COUNT = 500_000;

    /** A linear search for each column takes minutes. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void findsEachColumnOfAWideTableInConstantTime() {
        Table table = CatalogLoader.load(Configuration.of(Map.of()))
                .getCatalog("tpch")
                .findTable(Session.of("user", null, null, 0), "sf1", "region")
                .orElseThrow();
        List<Column> columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> new Column("c" + index, SimpleType.BIGINT))
                .toList();
        List<ColumnReference> outputs = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> new ColumnReference(COLUMN_COUNT - index, SimpleType.BIGINT))
                .toList();

        ScanNode scan = new ScanNode(table, columns, outputs);

        assertThat(outputs.stream().map(scan::getColumn).toList()).isEqualTo(columns);
    }
}
