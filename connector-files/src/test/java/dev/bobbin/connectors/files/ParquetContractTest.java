package dev.bobbin.connectors.files;

import dev.bobbin.testkit.ConnectorContract;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Path;

class ParquetContractTest extends ConnectorContract {
    @Override
    protected Fixture createFixture(Path directory) throws IOException {
        for (int day = 1; day <= 3; day++) {
            DuckDb.writeParquet(
                    directory.resolve("s/t/day=%d/a.parquet".formatted(day)),
                    "SELECT range * %d AS id FROM range(5000)".formatted(day),
                    "");
        }
        return new Fixture(() -> Scans.createFilesCatalog(directory), "s", "t");
    }
}
