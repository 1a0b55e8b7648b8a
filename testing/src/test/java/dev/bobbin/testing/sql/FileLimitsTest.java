package dev.bobbin.testing.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.Catalog;
import dev.bobbin.connectors.ScanRequest;
import dev.bobbin.connectors.Table;
import dev.bobbin.connectors.registry.CatalogLoader;
import dev.bobbin.connectors.registry.Catalogs;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of tables of files. */
class FileLimitsTest {
    @TempDir
    Path root;

    @Test
    @ExpectedFailure("csv-row-of-nulls-skipped")
    void readsBackARowWhoseCellsAreAllNull() throws IOException {
        assertThat(queryCsv("a,b\n1,x\n,\n2,y\n", "SELECT * FROM t").rows()).hasSize(3);
    }

    @Test
    @ExpectedFailure("parquet-skewed-nested-rows")
    void boundsABatchOfArraysThatAreFarLongerThanTheAverage() throws IOException, SQLException {
        Path file = Files.createDirectories(root.resolve("s/t")).resolve("a.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (SELECT range(if(i < 1000, 2000, 0)) AS items FROM range(100000) r(i)) TO '%s'"
                    .formatted(file));
        }
        Catalog catalog = loadCatalogs().getCatalog("files");
        Table table = catalog.findTable(Session.of(LocalEngine.USER, null, null, 0), "s", "t")
                .orElseThrow();
        Split split = table.listSplits(table.getColumns(), Expression.TRUE).getFirst();
        try (BatchSource scan =
                catalog.openSplit(table.getHandle(), split, ScanRequest.ofColumns(table.getColumns()))) {
            assertThat(requireNonNull(scan.next()).getLogicalSizeBytes()).isLessThan(4 << 20);
        }
    }

    private Catalogs loadCatalogs() {
        return CatalogLoader.load(
                Configuration.of(Map.of("catalog.files.type", "files", "catalog.files.location", root.toString())));
    }

    private StatementOutcome queryCsv(String text, String sql) throws IOException {
        Files.writeString(Files.createDirectories(root.resolve("s/t")).resolve("a.csv"), text);
        try (LocalEngine engine = new LocalEngine(loadCatalogs(), "files", "s")) {
            return engine.execute(sql);
        }
    }
}
