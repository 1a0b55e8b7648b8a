package dev.bobbin.conformance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.sql.StatementOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares joins without an equality with DuckDB, and with a plan that tests every pair of rows, which also decides whether a query must
 * fail. {@code -Dfuzz.first=SEED} and {@code -Dfuzz.count=N} choose the cases.
 */
class InequalityJoinFuzzTest {
    private static final long FIRST_SEED = Long.getLong("fuzz.first", 0);
    private static final long CASE_COUNT = Long.getLong("fuzz.count", 400);
    private static final Set<String> EXPECTED_ERRORS = Set.of("DIVISION_BY_ZERO", "NUMERIC_VALUE_OUT_OF_RANGE");

    private static final List<String> ERROR = List.of("error");

    @Test
    void randomQueriesReturnTheRowsOfTestingEveryPair(@TempDir Path directory) throws IOException, SQLException {
        FuzzTables tables = new FuzzTables(FIRST_SEED);
        List<String> differences = new ArrayList<>();
        int duckDbCaseCount = 0;
        try (DuckDbOracle duckDb = new DuckDbOracle(tables)) {
            duckDb.writeParquet(directory.resolve("default"));
            try (BobbinVariants bobbin = new BobbinVariants(tables, directory)) {
                for (long seed = FIRST_SEED; seed < FIRST_SEED + CASE_COUNT; seed++) {
                    List<FuzzQuery> queries =
                            new InequalityQueryGenerator(new Choices(seed, Set.of())).generateQueries();
                    FuzzQuery query = queries.getFirst();
                    StatementOutcome outcome = bobbin.execute(query, seed, seed % 2 == 1);
                    List<String> actual = formatOutcome(outcome);
                    List<String> expected = formatOutcome(bobbin.execute(queries.getLast(), seed, seed % 2 == 1));
                    Optional<List<String>> duckDbRows = query.portable() && outcome.errorName() == null
                            ? duckDb.findRows(query, false)
                            : Optional.empty();
                    duckDbCaseCount += duckDbRows.isPresent() ? 1 : 0;
                    // A search for a first match may end before a failing pair, and an uncorrelated sub-query may fail
                    // without an outer row.
                    boolean mayDiffer = query.sql().matches(".*(EXISTS|\\) IN \\().*")
                            && (actual.equals(ERROR) || expected.equals(ERROR));
                    if ((!mayDiffer && !actual.equals(expected))
                            || !actual.equals(duckDbRows.orElse(actual))
                            || (outcome.errorName() != null && !EXPECTED_ERRORS.contains(outcome.errorName()))) {
                        differences.add("seed %d: %s%n  actual %.200s %s%n  all pairs %.200s%n  DuckDB %.200s%n"
                                .formatted(seed, query.sql(), actual, outcome.errorMessage(), expected, duckDbRows));
                    }
                }
            }
        }
        assertThat(differences).isEmpty();
        assertThat((long) duckDbCaseCount).isGreaterThanOrEqualTo(CASE_COUNT / 10);
    }

    /** A query with several failing expressions may raise the error of any. */
    private static List<String> formatOutcome(StatementOutcome outcome) {
        return outcome.errorName() == null ? CanonicalRows.formatRows(outcome, false) : ERROR;
    }
}
