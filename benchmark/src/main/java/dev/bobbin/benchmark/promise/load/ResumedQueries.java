package dev.bobbin.benchmark.promise.load;

import com.google.common.util.concurrent.Futures;
import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReportedAttempt;
import dev.bobbin.benchmark.promise.history.ResumeAudit;
import dev.bobbin.benchmark.promise.history.ResumeAudit.Resumption;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;

/** Fails reads and INSERTs by a time limit, and resumes them. The limit adapts, so that it falls between the first and the last saved task. */
final class ResumedQueries {
    static final WorkloadQuery READ = WorkloadQuery.THREE_WAY_JOIN;

    private static final String TIME_LIMIT_ERROR = "EXCEEDED_TIME_LIMIT";
    private static final long INITIAL_LIMIT_MILLIS = 500;
    private static final int MAX_RUN_COUNT = 30;
    /** A hold also delays the other clients, and a statement that needs a longer limit is slow enough without it. */
    private static final long MAX_HOLD_MILLIS = 2000;

    private final Clients clients;
    private final InsertTable table;
    private final Path holdFile;
    private final Map<String, Long> limitMillisByName = new ConcurrentHashMap<>();
    private final Queue<Resumption> resumptions = new ConcurrentLinkedQueue<>();

    ResumedQueries(Clients clients, InsertTable table, Path holdFile) {
        this.clients = clients;
        this.table = table;
        this.holdFile = holdFile;
    }

    /** Runs reads until one was resumed with {@code kind}, and then INSERTs until one was resumed by two concurrent calls. */
    List<Observation> resumeReadAndWrite(ClientKind kind) throws InterruptedException {
        List<Observation> observations = new ArrayList<>();
        boolean isResumed = false;
        for (int index = 0; index < MAX_RUN_COUNT && !isResumed; index++) {
            List<Observation> runs = runWithLimit(READ.toQuery(), List.of(kind), index > 0);
            observations.addAll(runs);
            isResumed = runs.size() > 1;
        }
        isResumed = false;
        for (int index = 0; index < MAX_RUN_COUNT && !isResumed; index++) {
            long batch = table.getBatches().takeBatch();
            List<Observation> runs =
                    runWithLimit(table.createInsert(batch), List.of(ClientKind.HTTP, ClientKind.HTTP), index > 0);
            table.getBatches()
                    .recordOutcome(
                            batch,
                            runs.stream()
                                    .filter(run -> run.error() == null)
                                    .findFirst()
                                    .orElse(runs.getLast()));
            observations.addAll(runs);
            isResumed = runs.size() > 1;
        }
        return observations;
    }

    boolean isResumed(Observation failed) {
        return resumptions.stream().anyMatch(resumption -> resumption.failed().equals(failed));
    }

    ResumeAudit createAudit() {
        return new ResumeAudit(List.copyOf(resumptions));
    }

    /** Returns the run with the limit, followed by the calls that resumed it. {@link ResumeAudit} requires evidence for their errors. */
    private List<Observation> runWithLimit(ClientQuery query, List<ClientKind> callKinds, boolean mayHold)
            throws InterruptedException {
        long limitMillis = limitMillisByName.getOrDefault(query.name(), INITIAL_LIMIT_MILLIS);
        Observation first = observeQuery(
                query.withSessionProperty("query_max_run_time", limitMillis + "ms")
                        .withAllowedErrors(Set.of(TIME_LIMIT_ERROR)),
                mayHold && limitMillis <= MAX_HOLD_MILLIS);
        if (!first.hasError(TIME_LIMIT_ERROR)) {
            limitMillisByName.put(query.name(), limitMillis * 2 / 3 + 1);
            return List.of(first);
        }
        List<ReportedAttempt> earlierAttempts = readAttempts(first);
        List<Observation> calls = List.of();
        if (first.hasCheckpoint()) {
            ClientQuery call = query.withCall("resume_query", first.queryIds().getLast())
                    .withAllowedErrors(Set.of(ResumeAudit.REFUSAL));
            List<Future<Observation>> callRuns = callKinds.stream()
                    .map(kind -> BackgroundThreads.start(() -> clients.observeQuery(kind, call)))
                    .toList();
            calls = callRuns.stream().map(Futures::getUnchecked).toList();
        } else {
            limitMillisByName.put(query.name(), limitMillis * 7 / 5 + 1);
        }
        List<Observation> observations = new ArrayList<>(List.of(first));
        List<ReportedAttempt> laterAttempts = new ArrayList<>();
        for (Observation call : calls) {
            observations.add(call);
            if (call.error() == null) {
                laterAttempts.addAll(readAttempts(call));
            }
        }
        resumptions.add(new Resumption(first, limitMillis, earlierAttempts, calls, laterAttempts));
        return observations;
    }

    /** A leader checks time limits twice a second, so on fast cores a statement rarely fails unless {@code holdFile} holds its later stages. */
    private Observation observeQuery(ClientQuery query, boolean holds) throws InterruptedException {
        if (!holds) {
            return clients.observeQuery(ClientKind.HTTP, query);
        }
        try (Closeable _ = () -> Files.deleteIfExists(holdFile)) {
            Files.writeString(holdFile, "");
            return clients.observeQuery(ClientKind.HTTP, query);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<ReportedAttempt> readAttempts(Observation observation) throws InterruptedException {
        try {
            // A statement that reached its limit in the gateway's queue has no report.
            return observation.attempts() == null ? List.of() : clients.readAttempts(observation);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
