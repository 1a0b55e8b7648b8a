package dev.bobbin.planner.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MetadataListingTest {
    @ParameterizedTest
    @EnumSource(names = {"STORAGE_ERROR", "ICEBERG_CATALOG_ERROR", "ICEBERG_CATALOG_UNREADABLE"})
    void outageFailsTheListing(ConnectorErrorCode code) {
        assertThatThrownBy(
                        () -> createListing(code).listColumns(Stream.of("lake")).toList())
                .hasMessageContaining("Injected failure");
    }

    @Test
    void damagedTableIsSkipped() {
        assertThat(createListing(ConnectorErrorCode.FILE_CORRUPT).listColumns(Stream.of("lake")))
                .isEmpty();
    }

    @Test
    void tableWithABrokenLinkIsSkipped(@TempDir Path directory) throws IOException {
        Files.writeString(Files.createDirectories(directory.resolve("s/good")).resolve("0.csv"), "a\n1\n");
        Files.createSymbolicLink(
                Files.createDirectories(directory.resolve("s/broken")).resolve("0.csv"), directory.resolve("absent"));
        Catalogs catalogs = CatalogLoader.load(
                Configuration.of(Map.of("catalog.lake.type", "files", "catalog.lake.location", directory.toString())));
        Metadata metadata = new Metadata(catalogs, AccessRules.ALLOW_ALL, Session.of("user", null, null, 0));

        assertThat(new MetadataListing(metadata, "lake", Expression.TRUE).listColumns(Stream.of("lake")))
                .map(column -> column.table().table())
                .contains("good")
                .doesNotContain("broken");
    }

    @Test
    void viewThatIsDroppedDuringTheListingIsNotATable() {
        assertThat(createListing(ConnectorErrorCode.FILE_CORRUPT).listTablesWithKinds(Stream.of("lake")))
                .containsExactly(
                        new MetadataListing.TableEntry(new TableName("lake", "s", "t"), false),
                        new MetadataListing.TableEntry(new TableName("lake", "s", "v"), true));
    }

    private static MetadataListing createListing(ConnectorErrorCode code) {
        Metadata metadata = new Metadata(
                Catalogs.of(Map.of("lake", new FailingCatalog(code))),
                AccessRules.ALLOW_ALL,
                Session.of("user", null, null, 0));
        Expression inSchema = Calls.compare(
                Operators.EQUAL,
                new ColumnReference(1, VarcharType.VARCHAR),
                new Expression.Literal(VarcharType.VARCHAR, Value.of("s")));
        return new MetadataListing(metadata, "lake", inSchema);
    }

    /** Has a table that cannot be read, and a view that only the first listing finds. */
    private static final class FailingCatalog implements Catalog {
        private final BobbinException failure;
        private final AtomicBoolean hasView = new AtomicBoolean(true);

        FailingCatalog(ConnectorErrorCode code) {
            failure = new BobbinException(code, "Injected failure");
        }

        @Override
        public List<String> listSchemas() {
            return List.of("s");
        }

        @Override
        public List<String> listTables(String schema) {
            return List.of("t");
        }

        @Override
        public List<String> listViews(String schema) {
            return hasView.getAndSet(false) ? List.of("v") : List.of();
        }

        @Override
        public Optional<Table> findTable(Session session, String schema, String table) {
            throw failure;
        }

        @Override
        public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
            throw failure;
        }
    }
}
