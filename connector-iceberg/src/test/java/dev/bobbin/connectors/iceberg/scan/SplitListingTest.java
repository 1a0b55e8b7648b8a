package dev.bobbin.connectors.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.SplitListing;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator limits the concurrent planning of large scans only if their tables report each split. */
class SplitListingTest {
    @TempDir
    private Path root;

    @Test
    void parquetTableReportsItsSplits() throws IOException {
        DuckDb.writeParquet(root.resolve("s/t/a.parquet"), "SELECT 1 AS id", "");
        DuckDb.writeParquet(root.resolve("s/t/b.parquet"), "SELECT 2 AS id", "");

        assertSplitsAreReported(Scans.getTable(Scans.createFilesCatalog(root), "s", "t"));
    }

    @Test
    void textTableReportsItsSplits() throws IOException {
        Path directory = Files.createDirectories(root.resolve("s/t"));
        Files.writeString(directory.resolve("a.csv"), "id\n1\n");
        Files.writeString(directory.resolve("b.csv"), "id\n2\n");

        assertSplitsAreReported(Scans.getTable(Scans.createFilesCatalog(root), "s", "t"));
    }

    @Test
    void icebergTableReportsItsSplits() {
        Lakehouse lake = Lakehouse.connect(Map.of("type", "iceberg", "location", root.toString()));
        lake.createSchema("s");
        TableDefinition definition = Lakehouse.defineTable(List.of(new Column("id", SimpleType.BIGINT)), "id");
        lake.execute(lake.prepareCreate(
                "t", definition, SaveMode.FAIL, List.of(List.of(Value.of(1)), List.of(Value.of(2)))));

        assertSplitsAreReported(lake.getTable("t"));
    }

    @Test
    void generatedTableReportsItsSplits() {
        Catalog catalog = CatalogLoader.load(Configuration.of(Map.of())).getCatalog("tpch");

        assertSplitsAreReported(Scans.getTable(catalog, "sf1", "lineitem"));
    }

    private static void assertSplitsAreReported(Table table) {
        AtomicInteger reportedCount = new AtomicInteger();

        List<Split> splits = SplitListing.callWithListener(
                reportedCount::addAndGet, () -> table.listSplits(table.getColumns(), Expression.TRUE));

        assertThat(splits).hasSizeGreaterThan(1).hasSize(reportedCount.get());
    }
}
