package dev.bobbin.gateway.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.QuerySummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsageStoreTest {
    @TempDir
    private Path directory;

    @AutoClose
    private Database database;

    @BeforeEach
    void openDatabase() {
        database = Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())));
    }

    private void recordQueries(String... queryIds) {
        List<QuerySummary> queries = Stream.of(queryIds)
                .map(id -> QuerySummary.ofQueued(new QueryId(id), Session.of("alice", null, null, 0), "SELECT\n1", null)
                        .withFailure(Failure.of(StandardErrorCode.USER_CANCELED, "Canceled")))
                .toList();
        recordSummaries(queries);
    }

    private static QuerySummary createSummary(String queryId, String sql, long cpuMillis) {
        return new QuerySummary(
                new QueryId(queryId),
                "alice",
                null,
                sql,
                "FINISHED",
                false,
                null,
                0,
                0,
                1,
                8,
                0,
                cpuMillis,
                0,
                10 * cpuMillis,
                null,
                null);
    }

    private UsageReport.Totals readTotals() {
        return new UsageReader(database, 0, 1).readReport().totals();
    }

    private void recordSummaries(List<QuerySummary> queries) {
        new HistoryStore(database).save(queries);
        new HistoryStore(database).addPendingUsage(queries);
        new UsageRecorder(database, List.of("sink")).recordBatch(0);
    }

    private static String parseQueryId(String event) {
        return Json.MAPPER.readTree(event).required("queryId").asString();
    }

    @Test
    void aQueryThatIsListedAgainCountsAndIsSentOnce() throws InterruptedException {
        List<String> sentIds = new ArrayList<>();
        EventSender sender = new EventSender(database, "sink", event -> sentIds.add(parseQueryId(event)));
        recordQueries("a_c1");
        sender.sendBatch(1);
        recordQueries("a_c1", "b_c1");
        sender.sendBatch(2);

        assertThat(sentIds).containsExactly("a_c1", "b_c1");
        assertThat(new UsageReader(database, 0, 1).readReport().totals())
                .isEqualTo(new UsageReport.Totals("", 2, 0, 0, 0, 0, 0, 0));
        new UsageRecorder(database, List.of()).deleteRowsBefore(1);
        assertThat(new UsageReader(database, 0, 1).readReport().users()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CALL system.runtime.resume_query('a_c1')",
                "EXECUTE IMMEDIATE 'CALL system.runtime.resume_query(?)' USING 'a_c1'",
                "PREPARE s1 FROM CALL system.runtime.resume_query(?);\nEXECUTE s1 USING 'a_c1'"
            })
    void theWorkOfACheckpointCountsOnce(String sql) {
        Failure failure = Failure.of(StandardErrorCode.GENERIC_INTERNAL_ERROR, "Failed");
        recordSummaries(List.of(
                createSummary("a_c1", "SELECT 1", 70).withFailure(failure),
                createSummary("b_c1", sql, 90).withFailure(failure),
                createSummary("c_c1", sql.replace("a_c1", "b_c1"), 100)));

        assertThat(readTotals()).isEqualTo(new UsageReport.Totals("", 3, 2, 100, 0, 1000, 0, 0));
    }

    @Test
    void aMoveIsNoFailure() {
        recordSummaries(List.of(
                createSummary("a_c1", "SELECT 1", 1).withFailure(Failure.of(GatewayErrorCode.QUERY_MOVED, "Moved"))));

        assertThat(readTotals()).isEqualTo(new UsageReport.Totals("", 1, 0, 1, 0, 10, 0, 0));
    }

    @Test
    void theRealOutcomeReplacesAnUnknownOne() {
        recordSummaries(List.of(createSummary("a_c1", "SELECT 1", 1)
                .withFailure(Failure.of(GatewayErrorCode.QUERY_OUTCOME_UNKNOWN, "Unknown"))));
        recordSummaries(List.of(createSummary("a_c1", "SELECT 1", 5)));

        assertThat(readTotals()).isEqualTo(new UsageReport.Totals("", 1, 0, 5, 0, 50, 0, 0));
    }

    @Test
    void theFileSinkOpensOnlyARegularFile() {
        assertThatThrownBy(() -> new FileEventSink(directory).sendEvent("{}"))
                .hasMessageEndingWith("is not a regular file");
    }

    @Test
    void aRefusedEventIsKeptAndBlocksNoOther() throws InterruptedException {
        List<String> sentIds = new ArrayList<>();
        EventSender refusing = new EventSender(database, "sink", event -> {
            if (parseQueryId(event).equals("a_c1")) {
                throw new IOException("Refused");
            }
            sentIds.add(parseQueryId(event));
        });
        recordQueries("a_c1", "b_c1");
        assertThatThrownBy(() -> refusing.sendBatch(1)).hasRootCauseMessage("Refused");
        assertThatThrownBy(() -> refusing.sendBatch(2)).hasRootCauseMessage("Refused");
        new EventSender(database, "sink", event -> sentIds.add(parseQueryId(event))).sendBatch(3);

        assertThat(sentIds).containsExactly("b_c1", "a_c1");
    }

    @Test
    void severalRefusedEventsBlockNoOther() {
        List<String> sentIds = new ArrayList<>();
        EventSender sender = new EventSender(database, "sink", event -> {
            if (!parseQueryId(event).equals("c_c1")) {
                throw new IOException("Refused");
            }
            sentIds.add(parseQueryId(event));
        });
        recordQueries("a_c1", "b_c1", "c_c1");
        for (long nowMillis : List.of(1L, 2L, 3L)) {
            assertThatThrownBy(() -> sender.sendBatch(nowMillis)).hasRootCauseMessage("Refused");
        }

        assertThat(sentIds).containsExactly("c_c1");
    }

    @Test
    void queriesThatAreListedAgainDoNotDelayANewOne() {
        String[] queryIds =
                IntStream.range(0, 200).mapToObj("q%d_c1"::formatted).toArray(String[]::new);
        recordQueries(queryIds);
        database.update("INSERT INTO pending_usage VALUES ('new_c1', 0, TRUE)");
        new HistoryStore(database).save(List.of(createSummary("new_c1", "SELECT 1", 1)));

        recordQueries(queryIds);

        assertThat(readTotals().queryCount()).isEqualTo(queryIds.length + 1);
    }

    /** A table lacks its key while {@code pg_restore} runs, and a duplicate would keep that from creating it. */
    @Test
    void nothingIsInsertedIntoATableWithoutItsKey() {
        database.update("CREATE TABLE restored AS SELECT * FROM pending_usage");
        database.update("DROP TABLE pending_usage");
        database.update("ALTER TABLE restored RENAME TO pending_usage");

        assertThatThrownBy(() -> recordQueries("a_c1")).isInstanceOf(StoreUnavailableException.class);
    }

    @Test
    void anotherGatewaySendsAClaimedEventOnlyAfterTheClaimExpires() throws InterruptedException {
        List<String> events = new ArrayList<>();
        EventSender other = new EventSender(database, "sink", events::add);
        recordQueries("a_c1");
        new EventSender(database, "sink", _ -> {
                    other.sendBatch(2);
                    assertThat(events).isEmpty();
                    other.sendBatch(1 + EventSender.CLAIM_DURATION.toMillis());
                })
                .sendBatch(1);

        assertThat(events).hasSize(1);
    }

    @Test
    void anEventThatFailedUnderAClockThatWasAheadIsSentAfterItsCorrection() throws InterruptedException {
        List<String> events = new ArrayList<>();
        recordQueries("a_c1");
        EventSender failing = new EventSender(database, "sink", _ -> {
            throw new IOException("The sink is down");
        });
        assertThatThrownBy(() -> failing.sendBatch(Duration.ofDays(365).toMillis()))
                .hasMessageContaining("is down");

        new EventSender(database, "sink", events::add).sendBatch(1);

        assertThat(events).hasSize(1);
    }

    @Test
    void anUpdateWithoutEffectRollsBackTheEarlierOnes() {
        Database.Update insert = new Database.Update(
                "INSERT INTO pending_usage VALUES ('a_c1', 0, TRUE) ON CONFLICT DO NOTHING", List.of());

        assertThat(database.updateWithDependents(List.of(insert, insert), List.of()))
                .isFalse();
        assertThat(database.updateWithDependents(List.of(insert), List.of())).isTrue();
    }

    @Test
    void theFileSinkStartsANewLineAfterAPartialOne() throws IOException {
        Path file = Files.writeString(directory.resolve("events"), "{partial");
        new FileEventSink(file).sendEvent("{}");
        new FileEventSink(file).sendEvent("[]");

        assertThat(Files.readAllLines(file)).containsExactly("{partial", "{}", "[]");
    }

    @Test
    void keepsTheHighestSpoolSampleOfAllGateways() {
        for (long usedBytes : List.of(5L, 9L, 7L)) {
            ClusterSampler sampler = new ClusterSampler(database);
            sampler.addSample(new LeaderReport("c1", "leader", true, true, 1, null, 1, 10, usedBytes, 0, null), 1);
            sampler.addSample(new LeaderReport("c1", "leader", true, true, 1, null, 1, 10, 0, 0, null), 2);
            sampler.saveSamples();
        }

        assertThat(new UsageReader(database, 0, 1).readReport().spoolPeaks())
                .containsExactly(new UsageReport.SpoolPeak("c1", 0, 9, 10));
    }
}
