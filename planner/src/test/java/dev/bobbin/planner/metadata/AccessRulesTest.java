package dev.bobbin.planner.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessRulesTest {
    private static final String RULES = """
            {"rules": [
              {"user": "admin", "access": "read"},
              {"catalog": "tpch", "table": "Customer|supplier", "access": "none"},
              {"user": "analyst_.*", "catalog": "tpch", "schema": "tiny", "access": "read"}
            ]}""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE customer",
                "TABLE \"CUSTOMER\"",
                "TABLE sf1.nation",
                "TABLE sf1.missing",
                "SELECT 1 WHERE EXISTS (TABLE supplier)",
                "WITH unused AS (TABLE customer) SELECT 1",
                "EXPLAIN TABLE customer",
                "EXECUTE IMMEDIATE 'TABLE customer'",
                "DESCRIBE customer",
                "DESCRIBE OUTPUT (TABLE customer)",
                "SHOW STATS FOR customer",
                "SHOW CREATE TABLE customer"
            })
    void deniedTableIsRefused(String sql) {
        assertThatThrownBy(() -> plan("analyst_1", sql)).hasMessageContaining("Access Denied");
    }

    @Test
    void firstMatchingRuleApplies() throws IOException {
        assertThat(plan("analyst_1", "TABLE nation")).isInstanceOf(PlannedStatement.Query.class);
        assertThat(plan("admin", "TABLE customer")).isInstanceOf(PlannedStatement.Query.class);
        assertThatThrownBy(() -> plan("guest", "TABLE nation")).hasMessageContaining("Catalog 'tpch' not found");
    }

    @Test
    void deniedNamesAreNeitherListedNorSuggested() throws IOException {
        assertThat(listNames("guest", "SHOW CATALOGS")).containsExactly("system");
        assertThat(listNames("analyst_1", "SHOW CATALOGS")).containsExactly("system", "tpch");
        assertThat(listNames("analyst_1", "SHOW SCHEMAS")).containsExactly("information_schema", "tiny");
        assertThat(listNames("analyst_1", "SHOW TABLES")).contains("nation").doesNotContain("customer", "supplier");
        assertThatThrownBy(() -> plan("analyst_1", "TABLE customers")).hasMessageEndingWith("does not exist");

        Table columns = ((PlannedStatement.Query) plan("analyst_1", "TABLE system.jdbc.columns"))
                .tables()
                .values()
                .iterator()
                .next();
        assertThat(columns.listSplits(columns.getColumns(), Expression.TRUE))
                .map(split -> new String(split.payload(), StandardCharsets.ISO_8859_1))
                .anyMatch(rows -> rows.contains("n_name"))
                .noneMatch(rows -> rows.contains("c_acctbal"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{}",
                "{\"rules\": [{\"user\": null, \"access\": \"write\"}]}",
                "{\"rules\": [{\"access\": \"read\", \"filter\": null}]}",
                "{\"rules\": [{\"access\": \"write\", \"filter\": \"true\"}]}",
                "{\"rules\": [{\"access\": \"read\", \"filter\": \"a) OR (b\"}]}",
                "{\"rules\": [{\"access\": \"read\", \"columns\": [{\"name\": \"a\", \"msk\": \"1\"}]}]}",
                "{\"rules\": [{\"access\": \"read\", \"columns\": [{\"name\": \"a\"}, {\"name\": \"A\", \"allow\": false}]}]}",
                "{\"rules\": [{\"usr\": \"a\", \"access\": \"read\"}]}",
                "{\"rules\": [{\"user\": \"a\"}]}",
                "{\"rules\": [{\"user\": \"(\", \"access\": \"read\"}]}",
                "{\"rules\": [{\"table\": \"hr.staff\", \"access\": \"none\"}]}",
                "{\"rules\": [{\"table\": \"a, b\", \"access\": \"none\"}]}",
                "{\"rules\": [{\"table\": \"a | b\", \"access\": \"none\"}]}",
                "{\"rules\": [{\"table\": \"tmp_*\", \"access\": \"none\"}]}",
                "{\"rules\": [{\"access\": \"read\", \"columns\": [{\"name\": \"a\", \"allow\": true}]}]}",
                "{\"rules\": [{\"access\": \"read\", \"columns\": [{\"name\": \"a\"}, {\"name\": \"b\", \"allow\": false}]}]}",
                "{\"rules\": [{\"access\": \"read\", \"filter_environment\": {\"user\": \"a\"}}]}",
                "{\"rules\": [{\"access\": \"all\"}]}"
            })
    void invalidFileIsRefusedAtStartUp(String content) {
        assertThatThrownBy(() -> loadRules(content))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("security.access-rules-file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"user", "group", "catalog", "schema", "table"})
    void emptyPatternMatchesNoName(String property) throws IOException {
        assertThat(getAccess("{\"%s\": \"\", \"access\": \"write\"}, {\"access\": \"read\"}".formatted(property)))
                .isEqualTo(AccessRules.Access.READ);
    }

    @ParameterizedTest
    @CsvSource({"user, (?!etl$).*", "group, ext-[^A-Z]+", "table, [^A-Z]+"})
    void matchThatDependsOnLetterCaseLimitsAndGrantsNothing(String property, String pattern) throws IOException {
        String rule = "{\"%s\": \"%s\", \"access\": \"read\"}";
        assertThat(getAccess(rule.formatted(property, pattern) + ", {\"access\": \"write\"}"))
                .isEqualTo(AccessRules.Access.READ);
        assertThat(getAccess(rule.formatted(property, pattern))).isEqualTo(AccessRules.Access.NONE);
        assertThat(getAccess(rule.formatted(property, "(?-i)" + pattern))).isEqualTo(AccessRules.Access.READ);
    }

    private AccessRules.Access getAccess(String rules) throws IOException {
        return loadRules("{\"rules\": [%s]}".formatted(rules))
                .getAccess(new UserIdentity("ETL", List.of("ext-acme")), "lake", "hr", "staff");
    }

    private List<String> listNames(String user, String sql) throws IOException {
        return ((PlannedStatement.Rows) plan(user, sql))
                .rows().stream().map(row -> row.getFirst().toString()).toList();
    }

    private PlannedStatement plan(String user, String sql) throws IOException {
        return new Planner(CatalogLoader.load(Configuration.of(Map.of())), Suppliers.ofInstance(loadRules(RULES)))
                .plan(sql, Session.of(user, "tpch", "tiny", 0));
    }

    private AccessRules loadRules(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("rules.json"), content);
        return AccessRules.watch(Configuration.of(Map.of("security.access-rules-file", file.toString())))
                .get();
    }
}
