package dev.bobbin.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.Main;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.session.Session;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckRulesCommandTest {
    @TempDir
    static Path directory;

    private static Path configurationFile;

    @BeforeAll
    static void createTables() throws IOException {
        configurationFile = Files.writeString(directory.resolve("common.properties"), """
                catalog.lake.type=iceberg
                catalog.lake.location=%s
                security.access-rules-file=%s
                """.formatted(
                        Files.createDirectory(directory.resolve("lake")), directory.resolve("rules.json")));
        try (LocalQueryRunner runner =
                new LocalQueryRunner(CatalogLoader.load(ConfigurationFiles.read(configurationFile)))) {
            Stream.of(
                            "CREATE SCHEMA hr",
                            "CREATE SCHEMA staging",
                            "CREATE TABLE invoices (region, price, margin) AS VALUES ('EU', 5, 1)",
                            "CREATE TABLE salaries (region) AS VALUES 'EU'",
                            "CREATE VIEW totals AS SELECT count(*) n FROM invoices JOIN salaries USING (region)")
                    .forEach(sql -> runner.execute(sql, Session.of("owner", "lake", "hr", 0)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            "table": "invoises"; Rule 2 matches nothing
            "table": "salaries|invoises"; Rule 2 matches nothing named invoises
            "schema": "staging", "table": ".*"; Rule 2 matches nothing
            "schema": "(hr|stagin)"; Rule 2 matches nothing named stagin
            "catalog": "lak"; Rule 2 matches nothing
            """)
    void listsAMisspelledDenial(String patterns, String expectedLine) throws IOException {
        assertThat(checkRules("{%s, \"access\": \"none\"}".formatted(patterns), 1))
                .containsExactly(expectedLine);
    }

    @Test
    void showsTheAccessOfAUser() throws IOException {
        String rules = """
                {"schema": "staging", "access": "none"},
                {"table": "SALARIES", "access": "none"},
                {"group": "analysts", "table": "invoices", "access": "read", "filter": "region = 'EU'",
                 "columns": [{"name": "price", "mask": "0"}, {"name": "margin", "allow": false}]}""";

        assertThat(checkRules(rules, 0, "--user=ann", "--group=analysts"))
                .containsSequence(
                        "lake.hr.invoices | read | 4 | filter: region = 'EU'",
                        "| | | mask of price: 0",
                        "| | | denied: margin",
                        "lake.hr.salaries | none | 3 |")
                .anyMatch(line -> line.matches("lake.hr.totals . read . 5 . fails: .*view_environment"));
        assertThat(checkRules(rules, 0, "--user=ann"))
                .contains("lake.hr.invoices | read | 5 |", "lake.hr.totals | read | 5 |");
    }

    /** Returns the lines of the output, without padding. */
    private static List<String> checkRules(String rules, int expectedExitCode, String... options) throws IOException {
        Files.writeString(
                directory.resolve("rules.json"),
                "{\"rules\": [{\"user\": \"owner\", \"access\": \"write\"}, %s, {\"access\": \"read\"}]}"
                        .formatted(rules));
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("check-rules", "--config=" + configurationFile), Stream.of(options))
                        .toArray(String[]::new));
        assertThat(exitCode).isEqualTo(expectedExitCode);
        return output.toString()
                .lines()
                .map(line -> line.strip().replaceAll(" +", " "))
                .toList();
    }
}
