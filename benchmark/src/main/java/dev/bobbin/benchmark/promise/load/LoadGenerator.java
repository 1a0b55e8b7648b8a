package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.AttemptAudit;
import dev.bobbin.benchmark.promise.history.Audit;
import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.load.ProtocolClient.Behavior;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Runs queries from concurrent clients, and records what each of them receives. */
public final class LoadGenerator {
    private static final double CANCEL_RATE = 0.15;
    private static final double OPTIMIZE_RATE = 0.3;
    private static final int MAX_CANCEL_POLL_INDEX = 3;
    private static final Duration CLIENT_START_INTERVAL = Duration.ofMillis(20);
    private static final Duration SHORT_CLIENT_THINK_TIME = Duration.ofMillis(500);
    private static final Duration LONG_QUERY_TIMEOUT = Duration.ofHours(6);

    private final LoadOptions options;
    private final Clients clients;
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
    private final Queue<Future<Boolean>> threads = new ConcurrentLinkedQueue<>();
    private final Set<ReferenceAnswer> extremeReferences = ConcurrentHashMap.newKeySet();
    private final InsertTable table;
    private final ResumedQueries resumedQueries;
    private final ExportTables exports;
    private final DroppedBatches droppedBatches;
    private volatile boolean stopping;

    private interface ClientAction {
        void run(SplittableRandom random) throws InterruptedException;
    }

    private interface Statements {
        List<Observation> observe(ClientKind kind, SplittableRandom random) throws InterruptedException;
    }

    /** Finds what still computes in a deployment that has no query. */
    public interface BusyThreadFinder {
        List<String> findBusyThreads() throws IOException, InterruptedException;
    }

    /** @param holdFile the workers' {@code fault-injection.hold-file}, which only resume clients use */
    public LoadGenerator(LoadOptions options, Clients clients, Path holdFile) {
        this.options = options;
        this.clients = clients;
        this.table = new InsertTable(clients);
        this.resumedQueries = new ResumedQueries(clients, table, holdFile);
        this.exports = new ExportTables(clients);
        this.droppedBatches = new DroppedBatches(clients);
    }

    /** Runs each query once with each kind of client. No fault may occur meanwhile. */
    public List<ReferenceAnswer> collectReferences() throws InterruptedException {
        List<ReferenceAnswer> references = new ArrayList<>();
        Set<ClientKind> kinds = EnumSet.of(ClientKind.HTTP);
        kinds.addAll(options.getClientKinds());
        kinds.addAll(options.shortClientKinds);
        for (ClientQuery query : listWorkload()) {
            for (ClientKind kind : kinds) {
                references.add(new ReferenceAnswer(
                        query.name(),
                        kind,
                        clients.observeWithoutFault(kind, query).answer()));
            }
        }
        if (options.longQueryCount > 0) {
            references.addAll(ChecksumQuery.createJoin(options.longScaleFactor).computeReferences());
        }
        references.addAll(InsertTable.listReferences());
        references.addAll(Batches.listReadReferences());
        references.addAll(ExportTables.listReferences());
        references.addAll(DroppedBatches.listReferences());
        return references;
    }

    /** Runs each query once, so that the nodes have loaded their classes and started their pools. */
    public void warmUp() throws InterruptedException, SQLException {
        if (options.hasWriters()) {
            table.create();
            observations.add(table.insertBatch(ClientKind.HTTP, Behavior.READ_ONCE));
        }
        for (ClientQuery query : listWorkload()) {
            observations.add(clients.observeQuery(ClientKind.HTTP, query));
        }
        if (options.extremeClientCount > 0) {
            runExtremeQuery(ExtremeQuery.createWarmUp());
        }
        if (options.exportClientCount > 0) {
            exports.createSchema();
            observations.addAll(exports.exportBatch(ClientKind.HTTP, Behavior.READ_ONCE));
        }
        if (options.undropClientCount > 0) {
            droppedBatches.createSchema();
            observations.addAll(droppedBatches.dropAndRestoreBatch(new SplittableRandom(0)));
        }
    }

    /** Returns when every client that repeats queries has started. Each runs at least one. */
    public void start(SplittableRandom random, Duration duration) throws InterruptedException {
        for (int index = 0; index < options.longQueryCount; index++) {
            ClientQuery query = ChecksumQuery.createJoin(options.longScaleFactor)
                    .query()
                    .withUser("long-" + index)
                    .withTimeout(LONG_QUERY_TIMEOUT);
            ClientKind kind = pickCyclically(options.getClientKinds(), index);
            startLoop(random, _ -> observations.add(clients.observeQuery(kind, query, Behavior.READ_AGAIN)));
        }
        for (int index = 0; index < options.clientCount; index++) {
            ClientKind kind = pickCyclically(options.getClientKinds(), index);
            String user = options.attemptLimit == 0
                    ? ClientQuery.DEFAULT_USER
                    : pickCyclically(options.listLimitedUsers(), index);
            startLoop(random, clientRandom -> runClientQuery(kind, user, clientRandom));
            Thread.sleep(CLIENT_START_INTERVAL);
        }
        for (int index = 0; index < options.writerCount; index++) {
            ClientKind kind = pickCyclically(options.getClientKinds(), index);
            startLoop(random, writerRandom -> {
                observations.add(table.insertBatch(kind, pickBehavior(writerRandom)));
                if (options.merges) {
                    observations.addAll(table.mergeBatch(kind, pickBehavior(writerRandom)));
                    if (writerRandom.nextDouble() < OPTIMIZE_RATE) {
                        observations.addAll(table.optimizeTable());
                    }
                }
                waitThinkTime(writerRandom);
            });
        }
        startClients(options.resumeClientCount, random, (kind, _) -> resumedQueries.resumeReadAndWrite(kind));
        startClients(
                options.exportClientCount,
                random,
                (kind, clientRandom) -> exports.exportBatch(kind, pickBehavior(clientRandom)));
        startClients(
                options.undropClientCount,
                random,
                (_, clientRandom) -> droppedBatches.dropAndRestoreBatch(clientRandom));
        for (int index = 0; index < options.extremeClientCount; index++) {
            startLoop(
                    random,
                    clientRandom -> runExtremeQuery(ExtremeQuery.create(
                            pickRandomly(List.of(ExtremeQuery.Kind.values()), clientRandom), clientRandom)));
        }
        for (int index = 0; index < options.detachedClientCount; index++) {
            startLoop(random, this::runDetachedQuery);
        }
        for (ClientKind kind : options.shortClientKinds) {
            startLoop(random, clientRandom -> {
                observations.add(clients.observeQuery(
                        kind,
                        pickRandomly(options.shortQueries, clientRandom)
                                .toQuery()
                                .withUser("short-" + kind)));
                Thread.sleep(SHORT_CLIENT_THINK_TIME);
            });
        }
        if (options.shortQueryRate > 0) {
            startLoop(random, this::startShortQuery);
        }
        if (options.burstQueryCount > 0) {
            startThread(random, burstRandom -> startBurst(burstRandom, duration.dividedBy(3)));
        }
    }

    /** Waits for the queries that have started. */
    public void stop() throws InterruptedException, ExecutionException {
        stopping = true;
        // A thread registers its child threads before it ends, so this loop also waits for them.
        for (Future<Boolean> thread = threads.poll(); thread != null; thread = threads.poll()) {
            thread.get();
        }
    }

    /** After {@link #stop}, cancels each kind of endless query alone, and describes the threads that did not stop. */
    public List<String> cancelEndlessQueries(SplittableRandom random, BusyThreadFinder finder)
            throws IOException, InterruptedException {
        List<String> problems = new ArrayList<>();
        for (ExtremeQuery.Kind kind : ExtremeQuery.Kind.values()) {
            if (kind.isEndless() && options.extremeClientCount > 0) {
                AttemptAudit attempts =
                        runExtremeQuery(ExtremeQuery.create(kind, random)).attempts();
                if (kind == ExtremeQuery.Kind.ENDLESS_PLANNING && (attempts == null || attempts.attemptCount() > 0)) {
                    problems.add("%s was not canceled during planning: %s".formatted(kind, attempts));
                }
                finder.findBusyThreads()
                        .forEach(thread -> problems.add(thread + " computes after the cancel of " + kind));
            }
        }
        return problems;
    }

    /** Runs a statement of the extreme user, which must return {@code expectedValue}, or no row if that is empty. */
    public Observation runExtremeStatement(
            String name, String sql, OptionalLong expectedValue, String... allowedErrorNames)
            throws InterruptedException {
        ClientQuery query = ClientQuery.create(
                        expectedValue.isPresent() ? name + "=" + expectedValue.getAsLong() : name, sql, Map.of())
                .withUser(ExtremeQuery.USER)
                .withAllowedErrors(Set.of(allowedErrorNames));
        extremeReferences.add(new ReferenceAnswer(
                query.name(),
                ClientKind.HTTP,
                expectedValue.isPresent() ? Answer.ofValue(expectedValue.getAsLong()) : new Answer.Builder().build()));
        Observation observation = clients.observeQuery(ClientKind.HTTP, query);
        observations.add(observation);
        return observation;
    }

    /** Returns the expected answers of the extreme queries that have started. */
    public List<ReferenceAnswer> getExtremeReferences() {
        return List.copyOf(extremeReferences);
    }

    /** Returns the audits of the resumes, exports and undrops. The object store serves {@code storeDirectory}. */
    public List<Audit> collectAudits(Path storeDirectory) throws IOException, SQLException {
        List<Audit> audits = new ArrayList<>();
        if (options.hasResumeClients()) {
            audits.add(resumedQueries.createAudit());
        }
        if (options.exportClientCount > 0) {
            audits.addAll(exports.auditExports(storeDirectory));
        }
        if (options.undropClientCount > 0) {
            audits.addAll(droppedBatches.auditUndrops(storeDirectory));
        }
        return audits;
    }

    /**
     * Ends the checkpoints that clients were told of and did not resume, and describes the calls that failed. Any other checkpoint stays
     * in the spool, which is a violation.
     */
    public List<String> killCheckpoints(List<Observation> ended) throws InterruptedException {
        List<String> problems = new ArrayList<>();
        for (Observation failed : ended) {
            if (failed.hasCheckpoint() && !resumedQueries.isResumed(failed)) {
                Observation kill = clients.observeQuery(
                        ClientKind.HTTP,
                        ClientQuery.create("kill", "", Map.of())
                                .withUser(failed.query().user())
                                .withCall("kill_query", failed.queryIds().getLast()));
                if (kill.error() != null) {
                    problems.add("cannot end the checkpoint of %s: %s".formatted(failed.describe(), kill.error()));
                }
            }
        }
        return problems;
    }

    public InsertTable getTable() {
        return table;
    }

    /** Returns the queries that have ended so far. */
    public List<Observation> getObservations() {
        return List.copyOf(observations);
    }

    private List<ClientQuery> listWorkload() {
        Set<WorkloadQuery> workload = EnumSet.noneOf(WorkloadQuery.class);
        if (options.clientCount > 0 || options.detachedClientCount > 0) {
            workload.addAll(options.queries);
        }
        if (options.shortQueryRate > 0 || !options.shortClientKinds.isEmpty()) {
            workload.addAll(options.shortQueries);
        }
        if (options.hasResumeClients()) {
            workload.add(ResumedQueries.READ);
        }
        if (options.burstQueryCount > 0) {
            workload.add(WorkloadQuery.SHORT_AGGREGATE);
        }
        return workload.stream().map(WorkloadQuery::toQuery).toList();
    }

    private void runClientQuery(ClientKind kind, String user, SplittableRandom random) throws InterruptedException {
        ClientQuery query = pickRandomly(options.queries, random).toQuery().withUser(user);
        observations.add(clients.observeQuery(kind, query, pickBehavior(random)));
        waitThinkTime(random);
    }

    /** The attached statement has the name of the submitted one, so it must return the same rows. */
    private void runDetachedQuery(SplittableRandom random) throws InterruptedException {
        ClientQuery query = pickRandomly(options.queries, random).toQuery().withUser("detached");
        Observation submission = clients.observeQuery(ClientKind.HTTP, query.withCall("submit_query", query.sql()));
        if (submission.error() != null) {
            observations.add(submission);
            return;
        }
        waitThinkTime(random);
        ClientQuery attachment =
                query.withCall("attach_query", submission.queryIds().getFirst());
        observations.add(
                clients.observeQuery(pickRandomly(options.getClientKinds(), random), attachment, Behavior.READ_AGAIN)
                        .withStartMillis(submission.interval().startMillis()));
    }

    private Observation runExtremeQuery(ExtremeQuery extreme) throws InterruptedException {
        extremeReferences.addAll(extreme.listReferences());
        Observation observation = clients.observeQuery(ClientKind.HTTP, extreme.query(), extreme.behavior());
        observations.add(observation);
        return observation;
    }

    private static Behavior pickBehavior(SplittableRandom random) {
        return random.nextDouble() < CANCEL_RATE
                ? Behavior.cancelBeforePoll(random.nextInt(MAX_CANCEL_POLL_INDEX))
                : Behavior.READ_AGAIN;
    }

    private void waitThinkTime(SplittableRandom random) throws InterruptedException {
        Thread.sleep(random.nextLong(2 * options.thinkTime.toMillis() + 1));
    }

    /** Arrivals do not wait for earlier queries, so a slow system does not lower the rate. */
    private void startShortQuery(SplittableRandom random) throws InterruptedException {
        // A log-uniform rank has a probability close to 1 / rank.
        int userRank = (int) Math.pow(options.userCount + 1, random.nextDouble());
        ClientQuery query =
                pickRandomly(options.shortQueries, random).toQuery().withUser(ClientQuery.ANALYST_PREFIX + userRank);
        ClientKind kind = pickRandomly(options.getClientKinds(), random);
        startThread(random, _ -> observations.add(clients.observeQuery(kind, query)));
        Thread.sleep(Duration.ofNanos((long) (random.nextExponential() / options.shortQueryRate * 1e9)));
    }

    private void startBurst(SplittableRandom random, Duration phaseLength) throws InterruptedException {
        Thread.sleep(phaseLength);
        for (int index = 0; index < options.burstQueryCount; index++) {
            ClientQuery query = WorkloadQuery.SHORT_AGGREGATE
                    .toQuery()
                    .withUser("burst-" + index)
                    .withTimeout(phaseLength.plusMinutes(10));
            startThread(
                    random,
                    _ -> observations.add(
                            clients.observeQuery(ClientKind.HTTP, query, Behavior.holdFirstPage(phaseLength))));
        }
    }

    /** Each client picks a kind of client for each round of {@code statements}. */
    private void startClients(int clientCount, SplittableRandom random, Statements statements) {
        for (int index = 0; index < clientCount; index++) {
            startLoop(random, clientRandom -> {
                observations.addAll(
                        statements.observe(pickRandomly(options.getClientKinds(), clientRandom), clientRandom));
                waitThinkTime(clientRandom);
            });
        }
    }

    private void startLoop(SplittableRandom random, ClientAction action) {
        startThread(random, loopRandom -> {
            do {
                action.run(loopRandom);
            } while (!stopping);
        });
    }

    private void startThread(SplittableRandom random, ClientAction action) {
        SplittableRandom threadRandom = random.split();
        threads.add(BackgroundThreads.start(() -> {
            action.run(threadRandom);
            return true;
        }));
    }

    private static <T> T pickCyclically(List<T> items, int index) {
        return items.get(index % items.size());
    }

    private static <T> T pickRandomly(List<T> items, SplittableRandom random) {
        return items.get(random.nextInt(items.size()));
    }
}
