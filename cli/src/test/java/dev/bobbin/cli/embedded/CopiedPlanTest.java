package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the rules which apply only to large inputs never compute an order-dependent relation twice. */
class CopiedPlanTest {
    private static final Catalogs CATALOGS = CatalogLoader.load(Configuration.of(Map.of()));
    private static final LocalQueryRunner RUNNER =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(8, 2, 64 << 20, 128 << 20));
    private static final Map<String, String> PARTITIONED = Map.of("join_distribution_type", "PARTITIONED");

    @AfterAll
    static void closeRunner() {
        RUNNER.close();
    }

    @Test
    void runtimeFilterHasTheKeysOfTheBuildSide() {
        String sql = """
        SELECT count(*) FROM tpch.sf1.orders
        JOIN (SELECT max_by(o_orderkey, o_shippriority) k FROM tpch.sf1.orders WHERE o_orderkey % 3 = 0 GROUP BY o_orderkey % 50021) ON k = o_orderkey""";

        assertThat(execute(sql, PARTITIONED).rows()).containsExactly(List.of(Value.of(50_021)));
    }

    /** A step that is planned again would compute such a shared input again, after its keys have filtered a saved stage. */
    @Test
    void orderDependentBuildSideIsSavedBeforeItIsShared() {
        String sql = """
        SELECT count(*) FROM tpch.sf1.orders JOIN (SELECT any_value(n_nationkey) k FROM tpch.sf1.nation GROUP BY n_regionkey) ON k = o_custkey""";

        assertThat(execute(sql, Map.of()).stages().stream()
                        .flatMap(profile -> profile.stage().fragment().sharedInputs().stream()))
                .isNotEmpty()
                .allMatch(input -> input.plan() instanceof ExchangeRead);
    }

    @Test
    void hotKeyIsDividedAfterAnOrderDependentInputIsSaved() {
        String sql = """
        SELECT count(DISTINCT v) = count(DISTINCT k) AND min(o_totalprice + v) > 0
        FROM (SELECT IF(o_orderkey % 2 = 0, 1, o_custkey) k, o_totalprice FROM tpch.sf1.orders)
        JOIN (SELECT o_orderkey % 2001 k, any_value(o_orderkey) v FROM tpch.sf1.orders GROUP BY 1) USING (k)""";
        LocalQueryRunner.Result result =
                execute(sql, Map.of("join_distribution_type", "PARTITIONED", "max_task_input_size", "64kB"));

        assertThat(result.rows()).containsExactly(List.of(Value.of(true)));
        assertThat(result.stages().stream().flatMap(profile -> profile.stage().morsels().stream()))
                .anyMatch(task -> task.slices().size() == 2
                        && task.slices().values().stream()
                                .anyMatch(slice -> slice.getStartOffset(slice.partitionStart()) > 0));
    }

    @Test
    void outerQueryWithAnApproximateCountIsNotCopied() {
        String sql = """
        EXPLAIN SELECT (SELECT count(*) FROM tpch.sf1.nation WHERE n_nationkey < n)
        FROM (SELECT approx_distinct(o_orderkey) n FROM tpch.sf1.orders GROUP BY o_custkey)""";

        assertThat(execute(sql, Map.of()).rows().toString()).containsOnlyOnce("sf1.orders");
    }

    @Test
    void levelsOfARollupReadOneResultOfAnOrderDependentAggregate() {
        String sql =
                "EXPLAIN SELECT any_value(l_quantity) FROM tpch.sf10.lineitem GROUP BY ROLLUP (l_suppkey, l_partkey)";

        assertThat(execute(sql, Map.of()).rows().toString()).containsPattern("(?s)Materialize 0.*Materialize 0");
    }

    @Test
    void runtimeFilterDoesNotDropAPartOfAGroup() {
        String sql = """
        SELECT count(ratio) FROM (
            SELECT k, 1 / sum(n) ratio FROM (SELECT c_custkey k, 1 n FROM tpch.sf1.customer UNION ALL SELECT s_suppkey, 0 FROM tpch.sf1.supplier) GROUP BY k)
        JOIN tpch.sf1.nation ON k = n_nationkey WHERE n_name = 'CANADA'""";

        assertThat(execute(sql, Map.of()).rows()).containsExactly(List.of(Value.of(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rank", "dense_rank", "percent_rank", "cume_dist"})
    void rankingOverADividedPartitionIsNoAggregate(String name) {
        String sql = "SELECT DISTINCT %s() OVER () FROM invoices".formatted(name);

        assertThat(execute(sql, Map.of("max_task_input_size", "4kB")).rows())
                .isEqualTo(execute(sql, Map.of()).rows());
    }

    @Test
    void nestedSharedRelationsHaveASizeLimit() {
        String joins = IntStream.range(0, 25)
                .mapToObj(index ->
                        " FULL JOIN depots d%1$d ON EXISTS (SELECT * FROM depots WHERE depot_id = d.depot_id + d%1$d.depot_id)"
                                .formatted(index))
                .collect(Collectors.joining());

        assertThatThrownBy(() -> execute("SELECT count(*) FROM depots d" + joins, Map.of()))
                .hasMessageContaining("exceeds the limit");
    }

    private static LocalQueryRunner.Result execute(String sql, Map<String, String> properties) {
        return RUNNER.execute(sql, TestSessions.createFreightSession("tiny", properties));
    }
}
