package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hidden row of a CSV table has an invalid date. */
class UnreadableHiddenValueTest {
    private static final Session ANN = Session.of("ann", "files", "hr", 0);
    private static final String RULES = """
            {"rules": [
              {"table": "contracts", "access": "read", "filter": "region IN (SELECT u.region FROM user_regions u WHERE u.name = current_user)"},
              {"access": "read"}
            ]}""";

    private LocalQueryRunner runner;
    private Planner planner;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        Path contracts = Files.createDirectories(directory.resolve("data/hr/contracts"));
        Files.writeString(contracts.resolve("_schema.json"), "{\"columns\": {\"signed\": \"date\"}}");
        String header = "name,region,salary,signed\n";
        Files.writeString(
                Files.createDirectory(contracts.resolve("year=2020")).resolve("a.csv"),
                header + "ann,EU,5,2020-01-01\n".repeat(5000) + "bob,US,70,pending\n");
        Files.writeString(
                Files.createDirectory(contracts.resolve("year=2021")).resolve("a.csv"),
                header + "ann,EU,6,2021-01-01\n");
        Files.writeString(
                Files.createDirectory(contracts.resolveSibling("user_regions")).resolve("a.jsonl"),
                "{\"name\": \"ann\", \"region\": \"EU\"}\n{\"name\": \"bob\", \"region\": \"US\"}\n");
        Configuration configuration = Configuration.of(Map.of(
                "catalog.files.type",
                "files",
                "catalog.files.location",
                directory.resolve("data").toString(),
                "security.access-rules-file",
                Files.writeString(directory.resolve("rules.json"), RULES).toString()));
        Catalogs catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        planner = new Planner(catalogs, AccessRules.watch(configuration));
    }

    @AfterEach
    void closeRunner() {
        runner.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE name = 'bob' AND salary >= %d",
                "WHERE salary IN (SELECT k FROM UNNEST(ARRAY[%d]) t(k))",
                "WHERE salary >= %d AND signed > DATE '2000-01-01'"
            })
    void outcomeDoesNotShowWhetherTheHiddenRowMatches(String condition) {
        String sql = "SELECT signed FROM contracts " + condition;
        assertThat(runQuery(sql.formatted(70))).isEqualTo(runQuery(sql.formatted(71)));
    }

    @Test
    void partitionsArePruned() {
        assertThat(runQuery("SELECT CAST(signed AS varchar) FROM contracts WHERE year = 2021 AND salary > 0"))
                .isEqualTo("[[2021-01-01]]");
    }

    @Test
    @ExpectedFailure("file-error-reveals-hidden-rows")
    void hiddenValueFailsNoQuery() {
        assertThat(runQuery("SELECT CAST(count(signed) AS varchar) FROM contracts"))
                .isEqualTo("[[5001]]");
    }

    private String runQuery(String sql) {
        PlannedStatement.Query query = (PlannedStatement.Query) planner.plan(sql, ANN);
        try {
            return runner.execute(query, ANN).rows().toString();
        } catch (BobbinException e) {
            return e.getFailure().name();
        }
    }
}
