package dev.bobbin.spool.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import dev.bobbin.spool.TestObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans the reads of one task of an 8 TB shuffle, on a worker with two cores. */
class RequestPlannerTest {
    private static final int NODE_COUNT = 1000;
    private static final long DIRECT_MEMORY_BYTES = 1240L << 20;

    private final ReplicaSelector selector = new ReplicaSelector("reader", new SuspectNodes(), Ticker.systemTicker());
    private final ReadAheadBudget budget = new ReadAheadBudget(DIRECT_MEMORY_BYTES, 2);
    private final RequestPlanner planner = new RequestPlanner(selector, budget);

    @ParameterizedTest
    @CsvSource({"8000, 66000, 3300", "6000, 30000, 1000", "8192, 11000, 1000"})
    void requestsAreFewAndTheirResponsesFitTheMemory(int objectCount, long rangeBytes, int maxRequestCount) {
        List<ReadRange> ranges = createRanges(objectCount, rangeBytes);
        // A response is freed with its last range.
        long[] freedBytesByIndex = new long[objectCount];
        long heldBytes = 0;
        long peakBytes = 0;
        int requestCount = 0;

        for (ReadRange head : ranges) {
            for (List<ReadRange> round = planner.selectRanges(head);
                    !round.isEmpty();
                    round = planner.selectRanges(head)) {
                for (List<ReadRange> request : sendRequests(round)) {
                    requestCount++;
                    heldBytes += request.size() * rangeBytes;
                    freedBytesByIndex[request.getLast().source.objectIndex()] += request.size() * rangeBytes;
                }
                round.forEach(planner::releaseInFlightBytes);
            }
            assertThat(head.requestCount).isEqualTo(1);
            planner.recordDelivery(head.getMemoryBytes());
            peakBytes = Math.max(peakBytes, heldBytes);
            heldBytes -= freedBytesByIndex[head.source.objectIndex()];
        }
        assertThat(requestCount).isLessThanOrEqualTo(maxRequestCount);
        assertThat(peakBytes).isLessThan(DIRECT_MEMORY_BYTES / 5);
    }

    @Test
    void requestsStopAtTheInFlightLimitUntilResponsesArrive() {
        ReadRange head = createRanges(8192, 11_000).getFirst();

        List<ReadRange> firstRound = planner.selectRanges(head);
        sendRequests(firstRound);

        assertThat(firstRound).startsWith(head);
        assertThat(firstRound.size() * head.getMemoryBytes())
                .isBetween(RequestPlanner.MAX_IN_FLIGHT_BYTES, RequestPlanner.MAX_IN_FLIGHT_BYTES + (1 << 20));
        assertThat(planner.selectRanges(head)).isEmpty();
        firstRound.forEach(planner::releaseInFlightBytes);
        assertThat(planner.selectRanges(head)).isNotEmpty().allMatch(range -> range.requestCount == 0);
    }

    @Test
    void headIsRequestedAboveTheInFlightLimit() {
        List<ReadRange> ranges = createRanges(8192, 11_000);
        sendRequests(planner.selectRanges(ranges.getFirst()));
        ReadRange head = ranges.stream()
                .filter(range -> range.requestCount == 0)
                .findFirst()
                .orElseThrow();

        List<ReadRange> selected = planner.selectRanges(head);

        assertThat(selected).startsWith(head);
        assertThat(sendRequests(selected)).hasSize(1);
    }

    @Test
    void readerHoldsItsShareOfTheBudgetUntilItsEnd() {
        IntStream.range(0, 3).forEach(_ -> budget.addReader());
        long initialBytes = budget.getBytesPerReader();

        planner.selectRanges(createRanges(1, 1).getFirst());
        assertThat(budget.getBytesPerReader()).isEqualTo(initialBytes * 3 / 4);

        budget.addReader();
        planner.selectRanges(null);
        planner.releaseBudget();
        assertThat(budget.getBytesPerReader()).isEqualTo(initialBytes * 3 / 4);
    }

    private static Collection<List<ReadRange>> sendRequests(List<ReadRange> ranges) {
        return ranges.stream()
                .collect(Collectors.groupingBy(ReadRange::selectNextReplica))
                .values();
    }

    private List<ReadRange> createRanges(int objectCount, long rangeBytes) {
        List<SpoolEndpoint> nodes = IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> new SpoolEndpoint("spool" + index, 1, "rack", new NodeAddress("host" + index, 1)))
                .toList();
        nodes.forEach(node -> selector.recordReadLatency(node, 1));
        Random random = new Random(1);
        List<ReadRange> ranges = new ArrayList<>();
        for (int index = 0; index < objectCount; index++) {
            SavedObject object = new SavedObject(
                    TestObject.createAttemptId(index),
                    List.of(nodes.get(random.nextInt(NODE_COUNT))),
                    rangeBytes,
                    1,
                    1,
                    0);
            ReadRange range = new ReadRange(new ObjectRange(index, object), 0, null, rangeBytes);
            if (index > 0) {
                ranges.getLast().next = range;
            }
            ranges.add(range);
        }
        return ranges;
    }
}
