package dev.bobbin.benchmark.run;

import dev.bobbin.benchmark.suite.BenchmarkQuery;
import dev.bobbin.benchmark.suite.Suite;
import dev.bobbin.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that select queries. */
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class SuiteOptions {
    @Parameters(
            paramLabel = "SUITE",
            description =
                    "overnight, short, freight (both), analyst, skew, shuffle, night, tuning, holdout, unseen, lookups, shapes, tpch, tpcds, or a .sql file.")
    String suite;

    @Option(names = "--queries", split = ",", paramLabel = "NAME", description = "Run only these queries.")
    List<String> queryNames = new ArrayList<>();

    List<BenchmarkQuery> loadQueries() throws IOException {
        List<BenchmarkQuery> queries = loadSuite(suite);
        List<String> names = queries.stream().map(BenchmarkQuery::name).toList();
        if (!names.containsAll(queryNames)) {
            throw new CommandException("--queries must be among " + names);
        }
        return queries.stream()
                .filter(query -> queryNames.isEmpty() || queryNames.contains(query.name()))
                .toList();
    }

    /** @param name the name of a built-in suite, or the path of a {@code .sql} file */
    static List<BenchmarkQuery> loadSuite(String name) throws IOException {
        List<BenchmarkQuery> queries = name.endsWith(".sql")
                ? Suite.parseQueries(Files.readString(Path.of(name)))
                : Arrays.stream(Suite.values())
                        .filter(candidate -> candidate.name().equalsIgnoreCase(name))
                        .flatMap(candidate -> candidate.loadQueries().stream())
                        .toList();
        if (queries.isEmpty()) {
            throw new CommandException("Unknown or empty suite " + name);
        }
        return queries;
    }
}
