package dev.bobbin.conformance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stage planning removes the branches of a union that a saved stage shows to be empty. This compares such a query with the same query
 * without those branches. {@code -Dfuzz.first=SEED} and {@code -Dfuzz.count=N} choose the cases.
 */
class EmptyBranchFuzzTest {
    private static final String NO_GROUPS = "SELECT customer FROM orders WHERE id % 7 + status % 7 = 20 GROUP BY 1";

    private static final List<String> EMPTY_BRANCHES = List.of(
            NO_GROUPS,
            "SELECT o.id FROM orders o JOIN (" + NO_GROUPS + ") g ON o.customer = g.customer",
            "SELECT customer + 1 FROM (" + NO_GROUPS + ")",
            "SELECT id FROM orders WHERE customer IN (" + NO_GROUPS + ")");

    private static final List<String> BRANCHES = List.of(
            "SELECT id FROM orders WHERE status = 7",
            "SELECT id FROM orders WHERE status = 8",
            "SELECT o.id FROM orders o JOIN (VALUES 3, 4) v(status) ON o.status = v.status",
            "SELECT customer FROM orders GROUP BY 1",
            "SELECT max(id) FROM orders");

    private static final List<String> QUERIES = List.of(
            "SELECT * FROM %s LIMIT 5000",
            "SELECT id + 1 FROM %s WHERE id %% 3 > 0 LIMIT 5000",
            "SELECT id, n FROM %s CROSS JOIN (VALUES 1, 2) v(n) LIMIT 5000",
            "SELECT n FROM %s CROSS JOIN UNNEST(ARRAY[id, -id]) v(n) LIMIT 5000",
            "SELECT * FROM %s ORDER BY 1",
            "SELECT id, count(*) FROM %s GROUP BY 1",
            "SELECT id, rank() OVER (PARTITION BY id %% 3 ORDER BY id) FROM %s",
            "SELECT o.id, u.id FROM orders o LEFT JOIN %s ON u.id = o.id WHERE o.status < 9",
            "SELECT o.id, u.id FROM %s FULL JOIN (SELECT * FROM orders WHERE status < 9) o ON u.id = o.id");

    private static final List<Map<String, String>> SESSION_PROPERTIES = List.of(
            Map.of("max_task_input_size", "2kB"),
            Map.of("max_task_input_size", "16kB"),
            Map.of("max_task_input_size", "16kB", "join_distribution_type", "BROADCAST"));

    private static Catalogs catalogs;

    @BeforeAll
    static void writeFiles(@TempDir Path directory) throws Exception {
        Path table = Files.createDirectories(directory.resolve("default/orders"));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            for (int file = 0; file < 12; file++) {
                statement.execute(
                        "COPY (SELECT i AS id, i * 7 %% 500 AS customer, i %% 50 AS status FROM range(%s, %s) t(i)) TO '%s'"
                                .formatted(file * 500, file * 500 + 500, table.resolve(file + ".parquet")));
            }
        }
        catalogs = CatalogLoader.load(Configuration.of(
                Map.of("catalog.files.type", "files", "catalog.files.location", directory.toString())));
    }

    static LongStream listSeeds() {
        long first = Long.getLong("fuzz.first", 0);
        return LongStream.range(first, first + Long.getLong("fuzz.count", 10L * QUERIES.size()));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void emptyBranchesDoNotChangeTheResult(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        String template = QUERIES.get((int) (seed % QUERIES.size()));
        List<String> branches = chooseElements(BRANCHES, random.nextInt(4) == 0 ? 2 : 1, random);
        List<String> allBranches = chooseElements(EMPTY_BRANCHES, random.nextInt(1, 3), random);
        allBranches.addAll(branches);
        Collections.shuffle(allBranches, random);
        String sql = createQuery(template, allBranches);

        assertThat(executeQuery(sql, random)).as(sql).isEqualTo(executeQuery(createQuery(template, branches), random));
    }

    private static String createQuery(String template, List<String> branches) {
        return template.formatted("(" + String.join(" UNION ALL ", branches) + ") u(id)");
    }

    private static List<String> executeQuery(String sql, SplittableRandom random) {
        Map<String, String> properties = SESSION_PROPERTIES.get(random.nextInt(SESSION_PROPERTIES.size()));
        PlanningLimits limits = new PlanningLimits(2, 2, 64 << 20, 128 << 20);
        try (LocalEngine engine = new LocalEngine(new LocalQueryRunner(catalogs, limits), "files", "default")) {
            StatementOutcome outcome = engine.execute(sql, FuzzSessions.createSession("files", properties, 0));
            assertThat(outcome.errorName())
                    .as("%s %s", sql, outcome.errorMessage())
                    .isNull();
            return outcome.rows().stream().map(Object::toString).sorted().toList();
        }
    }

    private static List<String> chooseElements(List<String> elements, int count, SplittableRandom random) {
        return new ArrayList<>(
                random.ints(count, 0, elements.size()).mapToObj(elements::get).toList());
    }
}
