package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner.Result;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.node.SharedRead;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the plans that avoid or balance an exchange, which need a million rows, with plans that do not. The keys have nulls and skew. */
class ExchangePlanTest {
    private static final Catalogs CATALOGS = CatalogLoader.load(Configuration.of(Map.of()));
    private static final Map<String, String> SMALL_TASKS = Map.of("max_task_input_size", "128kB");

    /** One key has 4% of the invoices, and each other has two or three that are far apart. */
    private static final String HOT_GROUP_QUERY = """
    SELECT count(*), checksum((k, n, low, high)) FROM (
        SELECT IF(invoice_id %% 25 = 0, %s, invoice_id * 7919 %% 500009) k, count(*) n, min(amount) low, max(amount) high
        FROM invoices WHERE %s GROUP BY 1)""";

    @ParameterizedTest
    @ValueSource(strings = {"7", "NULL"})
    void keyThatExceedsTheShareOfAThreadIsAggregatedBeforeTheExchange(String hotKey) {
        String sql = HOT_GROUP_QUERY.formatted(hotKey, "true");
        Result narrow = execute(sql, 4, SMALL_TASKS);
        Result wide = execute(sql, 64, SMALL_TASKS);

        assertThat(getFirstRoot(narrow)).isNotInstanceOf(Aggregate.class);
        assertThat(wide.stages().getFirst().outputRowCount())
                .isLessThan(narrow.stages().getFirst().outputRowCount() * 97 / 100);
        assertThat(wide.rows()).isEqualTo(narrow.rows());
    }

    /** The sample ignores the filter, after which the key has half of the rows. */
    @Test
    void hotKeyThatTheSampleMissedIsDividedAfterTheExchange() {
        String sql = HOT_GROUP_QUERY.formatted("7", "invoice_id % 25 < 2");
        Result narrow = execute(sql, 2, SMALL_TASKS);
        Result wide = execute(sql, 32, SMALL_TASKS);

        assertThat(getFirstRoot(wide)).isNotInstanceOf(Aggregate.class);
        assertThat(wide.stages()).hasSize(narrow.stages().size() + 1);
        assertThat(wide.rows()).isEqualTo(narrow.rows());
    }

    @Test
    void rowsAreExchangedByTheScatteredKeyAlone() {
        String sql = """
        SELECT segment, count(*), checksum((k, low, high)) FROM (
            SELECT segment, invoice_id * 7919 %% 1000003 %s k, min(invoice_id) low, max(invoice_id) high
            FROM invoices LEFT JOIN customers USING (customer_id) GROUP BY 1, 2)
        GROUP BY 1 ORDER BY 1""";
        Result result = execute(sql.formatted(""), 4);
        Result expected = execute(sql.formatted("+ random(1)"), 4);

        assertThat(getFirstRoot(result)).isNotInstanceOf(Aggregate.class);
        assertThat(((StageOutput.Hash)
                                result.stages().getFirst().stage().fragment().output())
                        .keys())
                .hasSize(1);
        assertThat(getFirstRoot(expected)).isInstanceOf(Aggregate.class);
        assertThat(result.rows()).isEqualTo(expected.rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        checksum((s.shipment_id, s.customer_id, tracking_number, invoice_id)) | LEFT JOIN invoices i ON i.shipment_id = k AND invoice_id > origin_depot_id WHERE true
        checksum((s.shipment_id, s.customer_id, tracking_number))             | WHERE NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = k)
        """)
    void filteredPreservedInputFiltersTheOtherInput(String checksum, String join) {
        String sql =
                "SELECT count(*), %s FROM (SELECT *, IF(piece_count <> 2, shipment_id) k FROM shipments WHERE day(ship_date) <= 14) s %s"
                        .formatted(checksum, join);
        Result result = execute(sql, 4);
        Result expected =
                execute(sql.replace(" WHERE day(ship_date) <= 14", "") + " AND day(ship_date) <= 14 + random(1)", 4);

        assertThat(findNodes(result, RuntimeFilter.class)).isNotEmpty();
        assertThat(result.rows()).isEqualTo(expected.rows());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT invoice_id a, rank() OVER (PARTITION BY s.shipment_id ORDER BY invoice_type) b, carrier_id c FROM %s",
                "SELECT i.shipment_id a, max(invoice_type) b, carrier_id c FROM %s GROUP BY 1, 3"
            })
    void joinIsPartitionedForTheOperatorAboveIt(String query) {
        String sql = "SELECT count(*), checksum((a, b, c)) FROM (%s)"
                .formatted(query)
                .formatted("invoices i JOIN shipments s ON i.shipment_id = s.shipment_id");
        Result result = execute(sql, 4);
        Result expected = execute(sql, 4, Map.of("join_distribution_type", "BROADCAST"));

        assertThat(findNodes(result, SharedRead.class)).isEmpty();
        assertThat(findNodes(expected, SharedRead.class)).isNotEmpty();
        assertThat(result.rows()).isEqualTo(expected.rows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"s FULL JOIN e", "e FULL JOIN s"})
    void rowsWithoutAMatchBypassAFullJoin(String join) {
        String sql = """
        WITH s AS (SELECT tracking_number, shipment_id, customer_id FROM shipments WHERE %s),
            e AS (SELECT IF(event_id %% 3 = 0, 'hot', tracking_number) k, event_id FROM scan_events WHERE event_id <= 100000)
        SELECT count(*), count(shipment_id), count(event_id), checksum((tracking_number, shipment_id, customer_id, k, event_id))
        FROM %s ON tracking_number = k AND customer_id < event_id""";
        Result result = execute(sql.formatted("true", join), 4);
        Result expected = execute(sql.formatted("random() < 2", join), 4);

        assertThat(findNodes(result, RuntimeFilter.class)).anyMatch(RuntimeFilter::inverted);
        assertThat(findNodes(expected, RuntimeFilter.class)).isEmpty();
        assertThat(result.rows()).isEqualTo(expected.rows());
    }

    private static PlanNode getFirstRoot(Result result) {
        return result.stages().getFirst().stage().fragment().root();
    }

    private static <T> List<T> findNodes(Result result, Class<T> type) {
        return result.stages().stream()
                .flatMap(profile -> streamNodes(profile.stage().fragment().root()))
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static Stream<PlanNode> streamNodes(PlanNode root) {
        return Stream.concat(Stream.of(root), root.getInputs().stream().flatMap(ExchangePlanTest::streamNodes));
    }

    private static Result execute(String sql, int threadCount) {
        return execute(sql, threadCount, Map.of());
    }

    private static Result execute(String sql, int threadCount, Map<String, String> properties) {
        try (LocalQueryRunner runner =
                new LocalQueryRunner(CATALOGS, new PlanningLimits(threadCount, 2, 64 << 20, 256 << 20))) {
            return runner.execute(sql, TestSessions.createFreightSession("sf1", properties));
        }
    }
}
