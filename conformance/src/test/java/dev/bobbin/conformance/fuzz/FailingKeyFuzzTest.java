package dev.bobbin.conformance.fuzz;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.bobbin.testing.sql.LocalEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares inner joins whose keys divide by zero with an enumeration of all row combinations. A query must fail exactly if a
 * combination has a failing conjunct and no false one. {@code -Dfuzz.first=SEED} and {@code -Dfuzz.count=N} choose the cases.
 */
class FailingKeyFuzzTest {
    private static final LocalEngine ENGINE = LocalEngine.createWithTables(List.of());
    private static final int COLUMN_COUNT = 3;
    private static final int MAX_VALUE = 4;

    private record Operand(int tableIndex, int columnIndex, boolean isDivisor) {
        static Operand generateOperand(int tableIndex, SplittableRandom random) {
            return new Operand(tableIndex, random.nextInt(COLUMN_COUNT), random.nextInt(3) == 0);
        }

        boolean hasError(List<List<Integer>> rows) {
            return isDivisor && rows.get(tableIndex).get(columnIndex) == 0;
        }

        int getValue(List<List<Integer>> rows) {
            int value = rows.get(tableIndex).get(columnIndex);
            return isDivisor ? MAX_VALUE / value : value;
        }

        String toSql() {
            return "%st%s.c%s".formatted(isDivisor ? MAX_VALUE + " / " : "", tableIndex, columnIndex);
        }
    }

    private record Conjunct(Operand left, Operand right, boolean isEquality) {
        boolean hasError(List<List<Integer>> rows) {
            return left.hasError(rows) || right.hasError(rows);
        }

        boolean keepsRows(List<List<Integer>> rows) {
            return hasError(rows)
                    || (isEquality
                            ? left.getValue(rows) == right.getValue(rows)
                            : left.getValue(rows) < right.getValue(rows));
        }

        String toSql() {
            return left.toSql() + (isEquality ? " = " : " < ") + right.toSql();
        }
    }

    @AfterAll
    static void closeEngine() {
        ENGINE.close();
    }

    static LongStream listSeeds() {
        long first = Long.getLong("fuzz.first", 0);
        return LongStream.range(first, first + Long.getLong("fuzz.count", 200));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void joinFailsExactlyIfAFailingCombinationRemains(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<List<Integer>>> tables = Stream.generate(() -> generateTable(random))
                .limit(random.nextInt(2, 5))
                .toList();
        assertOutcome(tables, generateConjuncts(tables.size(), random), UnaryOperator.identity(), "DIVISION_BY_ZERO");
    }

    /** The outer joins of the first table use up the second joins, so the failing keys of its inner joins are wildcards beside another key. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void joinAfterALongSeriesFailsExactlyIfAFailingCombinationRemains(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<List<Integer>>> tables = Stream.generate(() -> generateTable(random))
                .limit(random.nextInt(2, 4))
                .toList();
        List<Conjunct> conjuncts = new ArrayList<>();
        for (int tableIndex = 1; tableIndex < tables.size(); tableIndex++) {
            conjuncts.add(new Conjunct(new Operand(tableIndex, 0, false), new Operand(0, tableIndex, false), true));
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                conjuncts.add(new Conjunct(
                        new Operand(tableIndex, random.nextInt(1, COLUMN_COUNT), random.nextBoolean()),
                        new Operand(0, random.nextInt(COLUMN_COUNT), random.nextBoolean()),
                        true));
            }
        }
        String series = IntStream.range(0, 6)
                .mapToObj(
                        " LEFT JOIN (VALUES (1, '1'), (1, '2')) s%1$s(k, v) ON s%1$s.k = c0 AND url_decode(s%1$s.v) = url_decode(CAST(c1 AS varchar))"
                                ::formatted)
                .collect(joining(
                        "",
                        "(SELECT t0.* FROM $1",
                        " WHERE concat_ws('', s0.v, s1.v, s2.v, s3.v, s4.v, s5.v) <> 'x') t0,"));
        // Unlike a division, an overflow is not expected, so its key is hashed although the tables are small.
        String quotient =
                "9223372036854775800 + CASE $1 WHEN 0 THEN 9 WHEN 1 THEN 4 WHEN 2 THEN 2 ELSE 1 END - 9223372036854775800";
        assertOutcome(
                tables,
                conjuncts,
                sql -> sql.replaceAll(MAX_VALUE + " / (\\S+)", quotient)
                        .replaceFirst("(\\(VALUES .* t0\\(.*?\\)),", series),
                "NUMERIC_VALUE_OUT_OF_RANGE");
    }

    private static void assertOutcome(
            List<List<List<Integer>>> tables,
            List<Conjunct> conjuncts,
            UnaryOperator<String> sqlRewriter,
            String errorName) {
        String sql = "SELECT count(*) FROM %s WHERE %s"
                .formatted(
                        IntStream.range(0, tables.size())
                                .mapToObj(index -> formatTable(tables.get(index), index))
                                .collect(joining(", ")),
                        conjuncts.stream().map(Conjunct::toSql).collect(joining(" AND ")))
                .transform(sqlRewriter);

        List<List<List<Integer>>> combinations = Lists.cartesianProduct(tables).stream()
                .filter(rows -> conjuncts.stream().allMatch(conjunct -> conjunct.keepsRows(rows)))
                .toList();
        boolean expectsError = combinations.stream()
                .anyMatch(rows -> conjuncts.stream().anyMatch(conjunct -> conjunct.hasError(rows)));

        StatementOutcome outcome = ENGINE.execute(sql);
        assertThat(outcome.toLines(true).getLast())
                .as("%s %s", sql, outcome.errorMessage())
                .isEqualTo(expectsError ? "error " + errorName : "[" + combinations.size() + "]");
    }

    private static List<List<Integer>> generateTable(SplittableRandom random) {
        return Stream.generate(() ->
                        random.ints(COLUMN_COUNT, 0, MAX_VALUE + 1).boxed().toList())
                .limit(random.nextInt(1, 7))
                .toList();
    }

    /** Each table after the first has an equality with an earlier table, and possibly a second conjunct. */
    private static List<Conjunct> generateConjuncts(int tableCount, SplittableRandom random) {
        List<Conjunct> conjuncts = new ArrayList<>();
        for (int tableIndex = 1; tableIndex < tableCount; tableIndex++) {
            int conjunctCount = random.nextInt(1, 3);
            for (int index = 0; index < conjunctCount; index++) {
                conjuncts.add(new Conjunct(
                        Operand.generateOperand(tableIndex, random),
                        Operand.generateOperand(random.nextInt(tableIndex), random),
                        index == 0 || random.nextBoolean()));
            }
        }
        Collections.shuffle(conjuncts, random);
        return conjuncts;
    }

    private static String formatTable(List<List<Integer>> rows, int tableIndex) {
        return "(VALUES %s) t%s(c0, c1, c2)"
                .formatted(
                        rows.stream()
                                .map(row -> "(%s, %s, %s)".formatted(row.toArray()))
                                .collect(joining(", ")),
                        tableIndex);
    }
}
