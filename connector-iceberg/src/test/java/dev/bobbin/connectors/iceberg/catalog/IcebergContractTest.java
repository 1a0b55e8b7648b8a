package dev.bobbin.connectors.iceberg.catalog;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testkit.ConnectorContract;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

class IcebergContractTest extends ConnectorContract {
    @Override
    protected Fixture createFixture(Path directory) {
        Map<String, String> properties = Map.of("type", "iceberg", "location", directory.toString());
        Lakehouse lake = Lakehouse.connect(properties);
        lake.createSchema("s");
        TableDefinition definition = Lakehouse.defineTable(
                List.of(new Column("id", SimpleType.BIGINT), new Column("day", SimpleType.BIGINT)), "day");
        List<List<Value>> rows = IntStream.range(0, 100)
                .<List<Value>>mapToObj(id -> List.of(Value.of(id), Value.of(id % 3)))
                .toList();
        lake.execute(lake.prepareCreate("t", definition, SaveMode.FAIL, rows));
        return new Fixture(() -> Lakehouse.connect(properties).catalog(), "s", "t");
    }
}
