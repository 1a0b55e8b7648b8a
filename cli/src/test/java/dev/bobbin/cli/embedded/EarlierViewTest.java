package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.View;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.WritableCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner gets the view {@code earlier} without its outer names, as an earlier release or another engine stores it. */
class EarlierViewTest {
    private static final String RULES = """
            {"rules": [
              {"user": "owner", "access": "write"},
              {"table": "contracts", "access": "none"},
              {"table": "invoices", "access": "read", "filter": "region IN (SELECT e.region FROM earlier e)",
               "filter_environment": {"user": "owner"}},
              {"access": "read"}
            ]}""";
    private static final Session OWNER = Session.of("owner", "lake", "hr", 0);
    private static final Session ANN = Session.of("ann", "lake", "hr", 0);
    private static final String REMEDY = "Replace that view, or qualify each name";
    private static final String RENAME = "ALTER TABLE readers RENAME COLUMN region TO area";
    private static final String CONSTANT_TEST = "EXISTS (SELECT 1 FROM readers WHERE name = 'ann' AND region = 'EU')";
    private static final String COLUMN_TEST = "EXISTS (SELECT 1 FROM readers WHERE home = region)";

    @TempDir
    Path directory;

    @AutoClose
    private LocalQueryRunner runner;

    private Catalogs earlierCatalogs;
    private Planner planner;

    @BeforeEach
    void createTables() throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type", "iceberg",
                "catalog.lake.location", directory.toString(),
                "security.access-rules-file",
                        Files.writeString(directory.resolve("rules.json"), RULES)
                                .toString()));
        Catalogs catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        WritableCatalog lake = catalogs.getWritableCatalog("lake");
        earlierCatalogs = Catalogs.of(Map.of(
                "lake",
                Reflection.newProxy(
                        WritableCatalog.class,
                        (_, method, arguments) -> method.getName().equals("findView") && arguments[1].equals("earlier")
                                ? lake.findView("hr", "earlier").map(EarlierViewTest::removeOuterNames)
                                : method.invoke(lake, arguments))));
        planner = new Planner(earlierCatalogs, AccessRules.watch(configuration));
        executeAll(
                "CREATE SCHEMA hr",
                "CREATE TABLE contracts (region, price) AS VALUES ('EU', 5)",
                "CREATE TABLE readers (name, home, region) AS VALUES ('ann', 'EU', 'US')");
    }

    @ParameterizedTest
    @ValueSource(strings = {CONSTANT_TEST, COLUMN_TEST})
    void renamedColumnDoesNotOpenTheView(String condition) {
        createView("contracts", condition);
        assertThat(readRows("TABLE earlier", OWNER)).isEmpty();
        executeAll(RENAME);

        assertThatThrownBy(() -> readRows("TABLE earlier", ANN)).hasMessageContainingAll("Access Denied", REMEDY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CONSTANT_TEST,
                "EXISTS (SELECT 1 FROM readers WHERE IF(region = 'EU', name) = 'ann')",
                "EXISTS (SELECT 1 FROM (TABLE readers) WHERE region IN (SELECT r.home FROM readers r))",
                "EXISTS (SELECT 1 FROM readers c WHERE c.region = 'EU')",
                "region = (SELECT x FROM (SELECT name, lower(name) y, upper(region) x FROM readers))"
            })
    void columnThatIsLostWithoutAHistoryDoesNotOpenTheView(String condition) {
        createView("contracts", condition);
        assertThat(readRows("TABLE earlier", OWNER)).isEmpty();
        recreateReadersWithoutRegion();

        assertThatThrownBy(() -> readRows("TABLE earlier", ANN)).hasMessageContainingAll("Access Denied", REMEDY);
    }

    @Test
    void comparedColumnThatIsLostWithoutAHistoryDoesNotOpenTheView() {
        createView("contracts", COLUMN_TEST);
        recreateReadersWithoutRegion();

        assertThatThrownBy(() -> readRows("TABLE earlier", ANN)).hasMessageContaining("Access Denied");
    }

    @Test
    void addedColumnDoesNotOpenTheView() {
        executeAll("CREATE TABLE opt_outs (code) AS VALUES 'EU'");
        createView("contracts", "NOT EXISTS (SELECT 1 FROM opt_outs WHERE code = region)");
        executeAll("ALTER TABLE opt_outs ADD COLUMN region varchar");

        assertThatThrownBy(() -> readRows("TABLE earlier", ANN)).hasMessageContaining("Access Denied");
    }

    @Test
    void renamedColumnDoesNotOpenWhatReadsTheView() {
        executeAll("CREATE TABLE invoices AS TABLE contracts", "CREATE TABLE regions AS TABLE contracts");
        createView("regions", CONSTANT_TEST);
        executeAll(
                "CREATE VIEW prices AS SELECT price FROM contracts JOIN earlier USING (region)",
                "CREATE MATERIALIZED VIEW stored AS TABLE prices",
                RENAME);
        String refresh = "REFRESH MATERIALIZED VIEW stored";

        for (String sql : List.of("TABLE invoices", "TABLE prices")) {
            assertThatThrownBy(() -> readRows(sql, ANN)).hasMessageContainingAll("Access Denied", REMEDY);
        }
        assertThatThrownBy(() -> planner.plan(refresh, OWNER)).hasMessageContaining(REMEDY);
        assertThat(readRows("TABLE earlier", ANN)).hasSize(1);
        assertThatCode(() -> new Planner(earlierCatalogs, () -> AccessRules.ALLOW_ALL).plan(refresh, OWNER))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXISTS (SELECT 1 FROM areas WHERE area = region)",
                "region IN (SELECT area FROM areas)",
                "EXISTS (SELECT 1 FROM areas a WHERE any_match(ARRAY[a.area], x -> x = region))",
                "EXISTS (SELECT 1 FROM areas a JOIN areas b ON b.area = region)",
                "EXISTS (SELECT 1 FROM areas c WHERE c.low = 1)",
                "5 = (SELECT price * count(*) FROM areas)"
            })
    void unqualifiedNameInASubqueryEndsTheDefinersRights(String condition) {
        executeAll("CREATE TABLE areas (name, area, low) AS VALUES ('ann', 'EU', 1)");
        createView("contracts", condition);

        assertThatThrownBy(() -> readRows("TABLE earlier", ANN)).hasMessageContainingAll("Access Denied", REMEDY);
        assertThat(readRows("TABLE earlier", OWNER)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "price = 5",
                "region IN (SELECT a.area FROM areas a)",
                "EXISTS (SELECT 1 FROM areas WHERE areas.area = c.region AND any_match(ARRAY[areas.low], x -> x = 1))",
                "5 = (SELECT max(a.low * c.price) FROM areas a)"
            })
    void qualifiedNamesKeepTheDefinersRights(String condition) {
        executeAll("CREATE TABLE areas (name, area, low) AS VALUES ('ann', 'EU', 1)");
        createView("contracts", condition);

        assertThat(readRows("TABLE earlier", ANN)).hasSize(1);
    }

    @Test
    void ownerReadsADeniedViewAndCanConfirmItsMeaning() {
        recreateReadersWithoutRegion();
        createView("contracts", CONSTANT_TEST);
        assertThatThrownBy(() -> readRows("TABLE earlier", ANN)).hasMessageContaining(REMEDY);
        assertThat(readRows("TABLE earlier", OWNER)).hasSize(1);
        executeAll("CREATE VIEW replaced AS SELECT region FROM contracts WHERE " + CONSTANT_TEST);

        assertThat(readRows("TABLE replaced", ANN)).hasSize(1);
    }

    private void recreateReadersWithoutRegion() {
        executeAll("DROP TABLE readers", "CREATE TABLE readers (name, home, area) AS VALUES ('ann', 'EU', 'US')");
    }

    private void createView(String table, String condition) {
        executeAll("CREATE VIEW earlier AS SELECT region FROM %s c WHERE %s".formatted(table, condition));
    }

    private void executeAll(String... statements) {
        Stream.of(statements).forEach(sql -> runner.execute(sql, OWNER));
    }

    private List<List<Value>> readRows(String sql, Session session) {
        PlannedStatement statement = planner.plan(sql, session);
        return statement instanceof PlannedStatement.Rows constant
                ? constant.rows()
                : runner.execute((PlannedStatement.Query) statement, session).rows();
    }

    private static View removeOuterNames(View view) {
        return new View(
                view.sql(),
                view.columns(),
                view.catalog(),
                view.schema(),
                view.owner(),
                view.comment(),
                view.columnComments());
    }
}
