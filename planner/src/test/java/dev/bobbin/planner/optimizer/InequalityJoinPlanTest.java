package dev.bobbin.planner.optimizer;

import static dev.bobbin.planner.optimizer.OptimizerTest.findNodes;
import static dev.bobbin.planner.optimizer.OptimizerTest.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Join;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that joins without an equality do not test every pair of rows. {@code InequalityJoinFuzzTest} checks their results. */
class InequalityJoinPlanTest {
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
