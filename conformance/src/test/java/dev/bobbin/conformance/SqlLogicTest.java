package dev.bobbin.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.ClassPath;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testing.sql.QueryEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs SQLite's sqllogictest suite on Parquet copies of its tables. A result that differs from the file's is accepted
 * only if Trino has the same one. The defaults are a quick run; {@code -Dlogic.select-queries=100000
 * -Dlogic.files=400 -Dlogic.file-queries=250} is the full one.
 */
class SqlLogicTest {
    private static final long SEED = Long.getLong("logic.seed", 1);
    private static final String SAMPLED_FILES =
            "test/(random/.*|index/(between|commute|in|orderby|orderby_nosort|random)/(10|100|1000)/.*)\\.test";

    private enum Verdict {
        MATCHES_FILE,
        MATCHES_TRINO_ROWS,
        TRINO_FAILS_TOO,
        FAILED
    }

    private final Multiset<Verdict> verdicts = ConcurrentHashMultiset.create();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final Random random = new Random(SEED);

    @TempDir
    Path dataDirectory;

    @Test
    void selectFilesPass() throws Exception {
        for (int number = 1; number <= 5; number++) {
            runFile("test/select" + number + ".test", Integer.getInteger("logic.select-queries", 100));
        }
        checkVerdicts("select1 to select5");
    }

    @Test
    void sampledQueriesPass() throws Exception {
        List<String> names = ClassPath.from(getClass().getClassLoader()).getResources().stream()
                .map(ClassPath.ResourceInfo::getResourceName)
                .filter(name -> name.matches(SAMPLED_FILES))
                .sorted()
                .toList();
        for (String name : sample(names, Integer.getInteger("logic.files", 8))) {
            runFile(name, Integer.getInteger("logic.file-queries", 40));
        }
        checkVerdicts("sample with seed " + SEED);
    }

    private void checkVerdicts(String description) {
        System.out.println("sqllogictest, " + description + ": " + verdicts);
        assertThat(verdicts).isNotEmpty();
        assertThat(failures).isEmpty();
    }

    private <T> List<T> sample(List<T> items, int count) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    private void runFile(String name, int queryCount) throws IOException, SQLException {
        LogicTestFile file = LogicTestFile.read(name);
        String schema = name.replaceAll("\\W", "_");
        List<String> trinoStatements = writeTables(file, schema);
        Supplier<QueryEngine> trino = Suppliers.memoize(() -> {
            QueryEngine engine = TrinoOracle.connect("memory", schema);
            trinoStatements.forEach(sql -> TrinoOracle.executeUpdate(engine, sql));
            return engine;
        });
        Configuration configuration = Configuration.of(
                Map.of("catalog.files.type", "files", "catalog.files.location", dataDirectory.toString()));
        try (LocalEngine bobbin = new LocalEngine(CatalogLoader.load(configuration), "files", schema)) {
            sample(file.queries(), queryCount).parallelStream()
                    .forEach(query -> verdicts.add(classifyQueryResult(name, query, bobbin, trino)));
        }
    }

    private Verdict classifyQueryResult(
            String fileName, LogicTestFile.Query query, QueryEngine bobbin, Supplier<QueryEngine> trino) {
        StatementOutcome actual = bobbin.execute(query.sql());
        if (actual.errorName() == null && query.matches(actual.rows())) {
            return Verdict.MATCHES_FILE;
        }
        StatementOutcome expected = trino.get().execute(query.sql());
        String difference =
                OutcomeComparison.findDifference(expected, actual, false).orElse(null);
        if (difference == null && expected.errorName() == null && query.matches(expected.rows())) {
            difference = "the rows are in the wrong order";
        }
        if (difference != null) {
            failures.add("%n%s: %s%n  %s".formatted(fileName, query.sql(), difference));
            return Verdict.FAILED;
        }
        return expected.errorName() == null ? Verdict.MATCHES_TRINO_ROWS : Verdict.TRINO_FAILS_TOO;
    }

    /** Runs the file's statements in DuckDB and writes its tables. Returns the statements that load them into Trino. */
    private List<String> writeTables(LogicTestFile file, String schema) throws IOException, SQLException {
        List<String> trinoStatements = new ArrayList<>(List.of("CREATE SCHEMA " + schema));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            for (String sql : file.statements()) {
                statement.execute(sql.replace(" FLOAT", " DOUBLE"));
            }
            for (String table : readStrings(statement, "SHOW TABLES")) {
                Path directory =
                        Files.createDirectories(dataDirectory.resolve(schema).resolve(table));
                statement.execute("COPY %s TO '%s'".formatted(table, directory.resolve("data.parquet")));
                List<String> columns = readStrings(
                        statement, "SELECT column_name || ' ' || column_type FROM (DESCRIBE %s)".formatted(table));
                List<String> rows = readStrings(
                        statement,
                        "SELECT '(' || concat_ws(', ', *COLUMNS(*)) || ')' FROM (SELECT coalesce(CASE typeof(COLUMNS(*)) WHEN 'VARCHAR' THEN '''' || COLUMNS(*) || '''' ELSE COLUMNS(*)::VARCHAR END, 'NULL') FROM %s)"
                                .formatted(table));
                trinoStatements.add("CREATE TABLE %s (%s)".formatted(table, String.join(", ", columns)));
                trinoStatements.add("INSERT INTO %s VALUES %s".formatted(table, String.join(", ", rows)));
            }
        }
        return trinoStatements;
    }

    private static List<String> readStrings(Statement statement, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                values.add(result.getString(1));
            }
        }
        return values;
    }
}
