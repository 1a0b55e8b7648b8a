package dev.bobbin.benchmark.promise.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Prints the counts and times of a history, and its violations. */
public final class HistoryReport {
    private static final long LATENCY_INTERVAL_MILLIS = 10_000;

    private HistoryReport() {}

    public static void printReport(History history, List<Violation> violations, PrintWriter out) {
        List<Observation> observations = history.observations();
        printLatencies(observations, out);
        out.printf(
                "queries: %d %s%n",
                observations.size(), countBy(observations.stream(), HistoryReport::describeOutcome));
        out.printf(
                "by client: %s; by cluster: %s; most at once: %d%n",
                countBy(observations.stream(), Observation::client),
                countBy(observations.stream().flatMap(Observation::streamIdSuffixes), suffix -> suffix),
                countMostConcurrent(observations));
        out.printf(
                "rows: %d; pages fetched again: %d%n",
                observations.stream()
                        .mapToLong(each -> each.answer().rowCount())
                        .sum(),
                observations.stream()
                        .mapToLong(HistoryReport::countRepeatedFetches)
                        .sum());
        observations.stream()
                .map(Observation::attempts)
                .filter(Objects::nonNull)
                .reduce(AttemptAudit::add)
                .ifPresent(out::println);
        out.println("longest stall of a query: "
                + TimeDistribution.collect(
                        observations.stream().map(new StallTimes(history)::measureLongestStallMillis)));
        for (TimeTarget target : TimeTarget.values()) {
            TimeDistribution times = target.measure(history);
            if (!times.isEmpty()) {
                out.println(target + ": " + times);
            }
        }
        history.audits().forEach(audit -> out.println(audit.describe()));
        out.printf("faults: %d %s%n", history.faults().size(), countBy(history.faults().stream(), Fault::kind));
        violations.forEach(violation -> out.printf("VIOLATION %s %s%n", violation.promise(), violation.description()));
        out.printf("violations: %d %s%n", violations.size(), countBy(violations.stream(), Violation::promise));
    }

    private static void printLatencies(List<Observation> observations, PrintWriter out) {
        List<Interval> intervals = observations.stream()
                .filter(each -> each.query().user().startsWith(ClientQuery.ANALYST_PREFIX))
                .map(Observation::interval)
                .toList();
        intervals.stream()
                .collect(groupingBy(
                        interval -> interval.startMillis() / LATENCY_INTERVAL_MILLIS * LATENCY_INTERVAL_MILLIS,
                        TreeMap::new,
                        toList()))
                .forEach((startMillis, group) ->
                        out.printf("short queries from %d ms: %s%n", startMillis, measureLengths(group)));
        if (!intervals.isEmpty()) {
            out.println("short queries: " + measureLengths(intervals));
        }
    }

    private static TimeDistribution measureLengths(List<Interval> intervals) {
        return TimeDistribution.collect(intervals.stream().map(Interval::getLengthMillis));
    }

    private static int countMostConcurrent(List<Observation> observations) {
        Map<Long, Integer> changes = new TreeMap<>();
        for (Observation observation : observations) {
            changes.merge(observation.interval().startMillis(), 1, Integer::sum);
            changes.merge(observation.interval().endMillis(), -1, Integer::sum);
        }
        int liveCount = 0;
        int maxLiveCount = 0;
        for (int change : changes.values()) {
            liveCount += change;
            maxLiveCount = Math.max(maxLiveCount, liveCount);
        }
        return maxLiveCount;
    }

    private static String describeOutcome(Observation observation) {
        Observation.QueryError error = observation.error();
        return error == null ? "finished" : error.name();
    }

    private static long countRepeatedFetches(Observation observation) {
        return observation.pageFetches().size()
                - observation.pageFetches().stream()
                        .map(Observation.PageFetch::path)
                        .distinct()
                        .count();
    }

    private static <T> Map<String, Long> countBy(Stream<T> items, Function<T, Object> key) {
        return items.collect(groupingBy(item -> key.apply(item).toString(), TreeMap::new, counting()));
    }
}
