package dev.bobbin.spi.memory;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.testkit.ConnectorContract;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

class MemoryContractTest extends ConnectorContract {
    @Override
    protected Fixture createFixture(Path directory) {
        List<Column> columns = List.of(new Column("id", SimpleType.BIGINT), new Column("day", SimpleType.BIGINT));
        List<List<Value>> rows = IntStream.range(0, 10_000)
                .<List<Value>>mapToObj(id -> List.of(Value.of(id), Value.of(id % 3)))
                .toList();
        return new Fixture(
                () -> new MemoryCatalog(List.of(MemoryTable.ofRows("memory", "s", "t", columns, rows))), "s", "t");
    }
}
