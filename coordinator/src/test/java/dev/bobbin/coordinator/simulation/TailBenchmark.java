package dev.bobbin.coordinator.simulation;

import static com.google.common.base.Preconditions.checkState;

import dev.bobbin.coordinator.api.QueryStatistics;
import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Prints the simulated time of a shuffle on uneven machines. The arguments are the seed count, the relative sizes of a
 * scan's waves (such as {@code 4,2,1,1}), and the worker counts. */
final class TailBenchmark {
    private static final int THREAD_COUNT = 4;

    private TailBenchmark() {}

    public static void main(String[] arguments) {
        long[] waveSizes =
                Stream.of(arguments[1].split(",")).mapToLong(Long::parseLong).toArray();
        for (String workerCount : List.of(arguments).subList(2, arguments.length)) {
            for (boolean hasFaults : List.of(false, true)) {
                List<QueryStatistics> runs = IntStream.range(0, Integer.parseInt(arguments[0]))
                        .mapToObj(seed -> runShuffle(Integer.parseInt(workerCount), waveSizes, hasFaults, seed))
                        .toList();
                System.out.printf(
                        "%s workers, faults %s: %.0f ms, %.0f speculative attempts for %d tasks%n",
                        workerCount,
                        hasFaults,
                        runs.stream()
                                .mapToLong(QueryStatistics::elapsedMillis)
                                .average()
                                .orElseThrow(),
                        runs.stream()
                                .mapToLong(QueryStatistics::speculativeAttemptCount)
                                .average()
                                .orElseThrow(),
                        runs.getFirst().taskCount());
            }
        }
    }

    /** The machines differ by a factor of up to 2, and one in 18 takes 3 times as long as the fastest. */
    private static QueryStatistics runShuffle(int workerCount, long[] waveSizes, boolean hasFaults, int seed) {
        ClusterOptions options = new ClusterOptions();
        options.workerCount = workerCount;
        options.threadCount = THREAD_COUNT;
        options.rackCount = 6;
        options.spoolNodeCount = 6;
        options.encodeEntries = false;
        options.inputTimeFraction = 0.7;
        options.attemptFailureRate = hasFaults ? 0.02 : 0;
        options.stragglerRate = options.attemptFailureRate;
        options.properties.put("scheduler.short-query-cpu-time", "0s");
        SimulatedCluster cluster = SimulatedCluster.start(options, seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < workerCount; index++) {
            cluster.workers.get(index).timeFactor = index % 18 == 1 ? 3 : random.nextDouble(1, 2);
        }
        if (hasFaults) {
            cluster.events.schedule(
                    20_000,
                    () -> Stream.concat(cluster.workers.stream(), cluster.spoolNodes.stream())
                            .filter(node -> node.rack.equals("rack0"))
                            .forEach(node -> node.crash(false)));
        }
        SimulatedClient client = cluster.submit(createShuffle(workerCount * THREAD_COUNT, waveSizes));
        cluster.runUntilDone(client);
        checkState(client.failure == null, "The query of seed %s failed: %s", seed, client.failure);
        return client.status.statistics();
    }

    /** Two scans, each followed by 2.4 waves of equal tasks. Simulated reads take no time, so they are omitted. */
    private static QuerySpec createShuffle(int threadCount, long[] waveSizes) {
        return QuerySpec.of(IntStream.range(0, 5)
                .mapToObj(id -> switch (id) {
                    case 0, 2 ->
                        StageSpec.of(
                                        id,
                                        waveSizes.length * threadCount,
                                        List.of(),
                                        4800 / LongStream.of(waveSizes).sum())
                                .withScale(index -> waveSizes[index / threadCount]);
                    case 1, 3 -> StageSpec.of(id, threadCount * 12 / 5, List.of(), 2000);
                    default -> StageSpec.of(id, 1, List.of(3), 10);
                })
                .toArray(StageSpec[]::new));
    }
}
