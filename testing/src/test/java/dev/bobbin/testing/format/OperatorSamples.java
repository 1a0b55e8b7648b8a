package dev.bobbin.testing.format;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.cli.embedded.StageProfile;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.SharedInput;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes the output of every operator by the checksums of the stages of fixed queries. They use only exactly specified arithmetic. */
final class OperatorSamples {
    private static final Session DEFAULT_SESSION = Session.of("test", "tpch", "tiny", 0);
    private static final Session PARTITIONED_SESSION = DEFAULT_SESSION.withProperties(
            Map.of("join_distribution_type", "PARTITIONED", "max_task_input_size", "256kB"));
    private static final Session LARGE_SESSION = Session.of("test", "freight", "sf1", 0)
            .withProperties(Map.of("join_distribution_type", "PARTITIONED", "max_task_input_size", "2MB"));

    private static final List<String> QUERIES = List.of(
            "SELECT l_partkey, sum(sqrt(l_extendedprice)), array_agg(l_linenumber), any_value(l_comment) FROM lineitem WHERE l_quantity > l_linenumber GROUP BY 1",
            "SELECT o_clerk, o_orderstatus, count(DISTINCT o_custkey), histogram(o_orderpriority) FROM orders GROUP BY ROLLUP (o_clerk, o_orderstatus)",
            "SELECT l_orderkey, p_name FROM lineitem JOIN part ON l_partkey = p_partkey WHERE p_size < 5",
            "SELECT c_name, o_orderkey FROM customer FULL JOIN orders ON c_custkey = o_custkey AND o_totalprice > 20 * c_acctbal",
            "SELECT o_orderkey, o_custkey IN (SELECT c_custkey FROM customer WHERE c_acctbal > 0) FROM orders",
            "SELECT s_name, n_name FROM supplier LEFT JOIN nation ON s_nationkey < n_nationkey",
            "SELECT l_orderkey, l_shipmode FROM lineitem ORDER BY l_shipmode",
            "(SELECT o_orderkey FROM orders ORDER BY o_orderstatus LIMIT 100) UNION ALL (SELECT l_orderkey FROM lineitem LIMIT 100)",
            "SELECT l_suppkey FROM lineitem INTERSECT SELECT o_custkey FROM orders",
            "SELECT o_orderkey, lag(o_orderkey) OVER w, sum(sqrt(o_totalprice)) OVER w FROM orders WINDOW w AS (PARTITION BY o_custkey ORDER BY o_orderstatus)",
            "SELECT * FROM (SELECT l_orderkey, row_number() OVER (PARTITION BY l_suppkey ORDER BY l_shipmode) n FROM lineitem) WHERE n < 3",
            "SELECT word, n FROM part CROSS JOIN UNNEST(split(p_name, ' ')) t(word) CROSS JOIN (VALUES 1, 2) v(n)",
            "SELECT * FROM orders MATCH_RECOGNIZE (PARTITION BY o_custkey ORDER BY o_orderstatus MEASURES last(o_orderkey) AS k PATTERN (a b+) DEFINE b AS o_totalprice > prev(o_totalprice))");

    /** Only large tables get range-partitioned windows, Bloom filters and coded values. The last query reads a Parquet file. */
    private static final List<String> LARGE_QUERIES = List.of(
            "SELECT sum(sqrt(n + invoice_id)) FROM (SELECT invoice_id, row_number() OVER (PARTITION BY status ORDER BY paid_date) n FROM invoices)",
            "SELECT sum(sqrt(coalesce(n, 7))), max(invoice_number || status) FROM invoices LEFT JOIN (SELECT shipment_id / 9 * 9 id, count(*) n FROM shipments WHERE origin_depot_id < 9 GROUP BY 1) ON shipment_id = id AND n < amount",
            "SELECT sum(sqrt(abs(previous))) FROM (SELECT lag(k) OVER (PARTITION BY id / 3 ORDER BY id) previous FROM lake.s.t)");

    private final List<List<StageProfile>> stagesByQuery;

    /** @param directory an empty directory for a warehouse */
    OperatorSamples(Path directory) {
        stagesByQuery = executeQueries(directory);
    }

    Stream<String> describeOutputs() {
        return IntStream.range(0, stagesByQuery.size())
                .mapToObj(index -> "query %02d: %s"
                        .formatted(
                                index,
                                stagesByQuery.get(index).stream()
                                        .map(stage -> "%08x".formatted(stage.outputChecksum()))
                                        .toList()));
    }

    boolean containsOperator(Class<?> type) {
        return stagesByQuery.stream()
                .flatMap(List::stream)
                .map(profile -> profile.stage().fragment())
                .flatMap(fragment -> Stream.concat(
                        Stream.of(fragment.root()),
                        fragment.sharedInputs().stream().map(SharedInput::plan)))
                .anyMatch(root -> containsOperator(root, type));
    }

    private static boolean containsOperator(PlanNode root, Class<?> type) {
        return type.isInstance(root) || root.getInputs().stream().anyMatch(input -> containsOperator(input, type));
    }

    private static List<List<StageProfile>> executeQueries(Path directory) {
        Catalogs catalogs = CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", directory.toString())));
        try (LocalQueryRunner writer = new LocalQueryRunner(catalogs, new PlanningLimits(1, 1, 256 << 20, 128 << 20));
                LocalQueryRunner runner =
                        new LocalQueryRunner(catalogs, new PlanningLimits(8, 4, 64 << 20, 128 << 20))) {
            writer.execute("CREATE SCHEMA lake.s", DEFAULT_SESSION);
            writer.execute(
                    "CREATE TABLE lake.s.t AS SELECT a * 1000 + b id, b % 97 * 1000000000037 k FROM UNNEST(sequence(1, 1100)) x(a), UNNEST(sequence(1, 1000)) y(b)",
                    DEFAULT_SESSION);
            return Stream.concat(
                            QUERIES.stream()
                                    .flatMap(sql -> Stream.of(
                                            runner.execute(sql, DEFAULT_SESSION),
                                            runner.execute(sql, PARTITIONED_SESSION))),
                            LARGE_QUERIES.stream().map(sql -> runner.execute(sql, LARGE_SESSION)))
                    .map(LocalQueryRunner.Result::stages)
                    .toList();
        }
    }
}
