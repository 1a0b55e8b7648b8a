package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that operators which run once for each group of buckets, on the codes of identifiers, give the rows of a plan that does neither. */
class HashBucketTest {
    private static final Catalogs CATALOGS = CatalogLoader.load(Configuration.of(Map.of()));

    /** Its one thread runs each stage as one morsel, which reads no buckets. */
    private static final LocalQueryRunner REFERENCE =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(1, 1, 512 << 20, 512 << 20));

    private static final LocalQueryRunner RUNNER =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(2, 1, 64 << 20, 128 << 20));
    private static final LocalQueryRunner SMALL_RUNNER =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(2, 1, 1 << 20, 128 << 20));

    /** The keys have one word, two words, another layout in one input, and one value that does not fit the layout. */
    private static final String TABLES = """
        WITH numbers AS (SELECT shipment_id n FROM shipments WHERE shipment_id <= 400000),
        a AS (
            SELECT n, IF(n % 50 > 0, 'K-' || substr(to_hex(xxhash64(to_big_endian_64(n % 90000))), 3)) short_key,
                substr(to_hex(md5(to_big_endian_64(n % 70000))), 3) long_key,
                IF(n = 200000, 'other', 'N' || CAST(1000000 + n * 7919 % 80000 AS varchar)) mixed_key
            FROM numbers),
        b AS (
            SELECT n, IF(n % 70 > 0, 'K-' || substr(to_hex(xxhash64(to_big_endian_64(n + 50000))), 3)) short_key,
                substr(to_hex(md5(to_big_endian_64(n + 30000))), 3) long_key, 'N' || CAST(1000000 + n AS varchar) mixed_key
            FROM numbers)
        """;

    @AfterAll
    static void closeRunners() {
        Stream.of(REFERENCE, RUNNER, SMALL_RUNNER).forEach(LocalQueryRunner::close);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.short_key, b.short_key, a.long_key, b.n FROM a FULL JOIN b ON a.short_key = b.short_key",
                "SELECT a.long_key, b.long_key, total, b.short_key FROM (SELECT long_key, sum(n) total FROM a GROUP BY 1) a RIGHT JOIN b ON a.long_key = b.long_key",
                "SELECT a.mixed_key, b.long_key, a.n, b.n FROM a LEFT JOIN b ON a.mixed_key = b.mixed_key",
                "SELECT a.short_key, a.long_key, b.long_key, b.n FROM a JOIN b ON a.short_key = b.short_key AND a.long_key < b.long_key",
                "SELECT short_key, long_key, lag(long_key) OVER (PARTITION BY short_key ORDER BY n), n FROM a",
                "SELECT short_key, max(long_key), min(short_key), count(*) FROM a GROUP BY 1",
                "SELECT short_key, n, count(*), sum(c) FROM (SELECT short_key, n % 6 n, count(*) c FROM a GROUP BY 1, 2) GROUP BY short_key, ROLLUP (n)"
            })
    void returnsTheRowsOfOneMorsel(String query) {
        String sql = TABLES + "SELECT count(*), checksum(ROW(c1, c2, c3, c4)) FROM (" + query + ") t(c1, c2, c3, c4)";
        List<List<Value>> expected = execute(REFERENCE, sql, "AUTOMATIC", "0").rows();

        LocalQueryRunner.Result grouped = execute(RUNNER, sql, "PARTITIONED", "0");
        LocalQueryRunner.Result spilled = execute(SMALL_RUNNER, sql, "PARTITIONED", "2");

        assertThat(grouped.rows()).isEqualTo(expected);
        assertThat(spilled.rows()).isEqualTo(expected);
        assertThat(listBuckets(grouped)).anyMatch(buckets -> buckets.getGroupCount() > 1);
        assertThat(spilled.stages()).flatMap(StageProfile::operators).anyMatch(operator -> operator.spilledBytes() > 0);
    }

    /** The subquery becomes a window whose RANGE frame starts at a text column. */
    @Test
    void comparesFrameBoundsAsText() {
        String sql = """
            WITH s AS (SELECT shipment_id % 20000 k, tracking_number t FROM shipments WHERE shipment_id <= 400000)
            SELECT sum((SELECT count(*) FROM s b WHERE b.k = a.k AND b.t BETWEEN a.t AND replace(a.t, '1', '9'))) FROM s a
            """;

        LocalQueryRunner.Result grouped = execute(RUNNER, sql, "PARTITIONED", "0");

        assertThat(grouped.rows())
                .isEqualTo(execute(REFERENCE, sql, "AUTOMATIC", "0").rows());
        assertThat(listBuckets(grouped)).anyMatch(buckets -> buckets.getGroupCount() > 1);
    }

    private static List<ExchangeSlice.Buckets> listBuckets(LocalQueryRunner.Result result) {
        return result.stages().stream()
                .flatMap(profile -> profile.stage().morsels().stream())
                .flatMap(morsel -> morsel.slices().values().stream())
                .flatMap(slice -> Stream.ofNullable(slice.buckets()))
                .toList();
    }

    private static LocalQueryRunner.Result execute(
            LocalQueryRunner runner, String sql, String distribution, String partitionCount) {
        return runner.execute(
                sql,
                TestSessions.createFreightSession(
                        "sf1", Map.of("join_distribution_type", distribution, "hash_partition_count", partitionCount)));
    }
}
