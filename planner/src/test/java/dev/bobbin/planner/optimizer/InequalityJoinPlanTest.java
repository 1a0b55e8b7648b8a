package dev.bobbin.planner.optimizer;

import static dev.bobbin.planner.optimizer.OptimizerTest.findNodes;
import static dev.bobbin.planner.optimizer.OptimizerTest.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Window;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that joins without an equality do not test every pair of rows. {@code InequalityJoinFuzzTest} checks their results. */
class InequalityJoinPlanTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT b.o_clerk FROM orders a LEFT JOIN NEAREST (FROM orders b WHERE b.o_clerk = a.o_clerk MATCH b.o_orderdate <= a.o_orderdate) ON true",
                "SELECT b.o_clerk FROM orders a, NEAREST (FROM orders b MATCH b.o_orderdate + INTERVAL '1' DAY > a.o_orderdate)",
                "SELECT s.* FROM customer, LATERAL (SELECT o_clerk FROM orders WHERE o_custkey < c_custkey * 2 ORDER BY o_custkey DESC, o_clerk LIMIT 3) s",
                "SELECT * FROM (SELECT o_clerk, row_number() OVER (PARTITION BY c_name ORDER BY o_totalprice) n FROM customer LEFT JOIN orders ON o_totalprice >= c_acctbal) WHERE n = 1",
                "SELECT (SELECT sum(o_totalprice / o_custkey) FROM orders b WHERE b.o_clerk = a.o_clerk AND b.o_orderkey < a.o_orderkey) FROM orders a",
                "SELECT (SELECT count(DISTINCT o_custkey) FROM orders b WHERE b.o_orderdate <= a.o_orderdate) FROM orders a",
                "SELECT c_name, avg(o_totalprice), max_by(o_clerk, o_custkey) FROM customer LEFT JOIN orders ON o_custkey <= c_custkey GROUP BY 1",
                "SELECT (SELECT max(o_orderdate) FROM orders b WHERE b.o_totalprice >= a.o_totalprice - 5000 AND b.o_totalprice < a.o_totalprice) FROM orders a",
                "SELECT count(*) FROM customer JOIN orders ON o_totalprice < c_acctbal"
            })
    void windowReplacesThePairs(String sql) {
        PlanNode plan = plan(sql);

        // The state of a DISTINCT call does not spill.
        assertThat(findNodes(plan, Window.class))
                .isNotEmpty()
                .flatExtracting(Window::calls)
                .noneMatch(call -> call.modifiers().distinct());
        assertThat(findNodes(plan, Join.class))
                .allMatch(join ->
                        join.filter().equals(Expression.TRUE) && !join.keys().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT l_comment FROM lineitem JOIN orders ON l_orderkey BETWEEN o_orderkey - 1 AND o_orderkey + 1",
                "SELECT o_comment, l_comment FROM orders LEFT JOIN lineitem ON l_orderkey BETWEEN o_orderkey - 1 AND o_orderkey + 1",
                "SELECT o_comment, l_comment FROM orders FULL JOIN lineitem ON abs(l_extendedprice - o_totalprice) < 0.02",
                "SELECT l_comment FROM lineitem WHERE NOT EXISTS (SELECT 1 FROM orders WHERE l_comment BETWEEN o_clerk AND o_comment)",
                "SELECT o_comment FROM orders WHERE (o_orderkey, o_custkey) NOT IN (SELECT l_orderkey, l_suppkey FROM lineitem)"
            })
    void largeInputsAreJoinedByKeys(String sql) {
        assertThat(findNodes(plan(sql), Join.class))
                .anyMatch(join -> !join.getEqualityKeys().isEmpty())
                .filteredOn(join -> join.getEqualityKeys().isEmpty())
                .allMatch(join -> join.getInputs().stream().anyMatch(InequalityJoinPlanTest::isSmall));
    }

    /** The ranges and the null patterns are aggregated, and the rows with a null are filtered. */
    private static boolean isSmall(PlanNode input) {
        return switch (input) {
            case Aggregate aggregate -> aggregate.estimatedRowCount() < 2_000_000;
            case TableScan scan -> scan.estimatedRowCount() < 100_000;
            default -> input.getInputs().stream().allMatch(InequalityJoinPlanTest::isSmall);
        };
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT count(*) FROM lineitem WHERE l_orderkey = o_orderkey AND l_shipdate > o_orderdate) FROM orders",
                "SELECT s.* FROM (SELECT c_custkey FROM customer WHERE c_custkey <= 100), LATERAL (SELECT * FROM orders WHERE o_custkey <= c_custkey ORDER BY o_custkey DESC LIMIT 100) s",
                "SELECT count(*) FROM orders a JOIN orders b ON b.o_orderkey BETWEEN a.o_orderkey - 9 AND a.o_orderkey"
            })
    void fewPairsForEachRowAreJoined(String sql) {
        assertThat(findNodes(plan(sql), Join.class))
                .anyMatch(join -> !join.bounds().isEmpty());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            (SELECT c_custkey * 20 k FROM customer) LEFT JOIN orders ON o_orderkey BETWEEN k AND k + 9
            (SELECT c_custkey * 20 k FROM customer) FULL JOIN orders ON o_orderkey BETWEEN k AND k + 9
            customer JOIN orders ON abs(c_acctbal - o_totalprice) < 0.05
            customer JOIN orders ON o_orderkey - c_custkey BETWEEN 1 AND c_nationkey
            orders a JOIN orders b ON a.o_orderkey < b.o_orderkey AND abs(date_diff('day', a.o_orderdate, b.o_orderdate)) <= 1
            customer JOIN orders ON c_nationkey = 0 OR o_orderkey BETWEEN c_custkey AND c_custkey + 9
            """)
    void joinHasTwoBoundsOfOneType(String source) {
        assertThat(findNodes(plan("SELECT * FROM " + source), Join.class))
                .filteredOn(join -> !join.filter().equals(Expression.TRUE))
                .isNotEmpty()
                .allSatisfy(join -> assertThat(join.bounds())
                        .hasSize(2)
                        .extracting(bound -> bound.left().value().type())
                        .containsOnly(join.bounds().getFirst().right().value().type()));
    }
}
