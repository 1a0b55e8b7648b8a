package dev.bobbin.benchmark.promise;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.benchmark.promise.deployment.Deployment;
import dev.bobbin.benchmark.promise.deployment.ElectionMonitor;
import dev.bobbin.benchmark.promise.deployment.FaultSchedule;
import dev.bobbin.benchmark.promise.deployment.FaultyObjectStore;
import dev.bobbin.benchmark.promise.deployment.FileDamage;
import dev.bobbin.benchmark.promise.deployment.GrowthCheck;
import dev.bobbin.benchmark.promise.deployment.IdleCheck;
import dev.bobbin.benchmark.promise.deployment.ResourceUsage;
import dev.bobbin.benchmark.promise.history.Audit;
import dev.bobbin.benchmark.promise.history.Fault;
import dev.bobbin.benchmark.promise.history.FaultKind;
import dev.bobbin.benchmark.promise.history.History;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.load.BackgroundThreads;
import dev.bobbin.benchmark.promise.load.Clients;
import dev.bobbin.benchmark.promise.load.InsertTable;
import dev.bobbin.benchmark.promise.load.LoadGenerator;
import dev.bobbin.benchmark.promise.load.SpanningQuery;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.http.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the history of a deployment that it starts on this machine, and in which it injects the faults. */
final class LocalRun {
    private static final Duration CLEAN_UP_DELAY = Duration.ofSeconds(10);
    private static final List<String> FAULTY_DEPLOYMENT_OPTIONS = List.of(
            "--set",
            "fault-injection.task-failure-rate=0.02",
            "--set",
            "fault-injection.task-straggler-rate=0.02",
            "--set",
            "coordinator.snapshot-interval=2000",
            "--set",
            "query.result-retention=30s",
            "--set",
            "query.detached-result-retention=1m",
            "--set",
            "query.client-timeout=2m",
            "--set",
            "query.clean-up-delay=" + CLEAN_UP_DELAY.toSeconds() + "s");
    private static final List<String> REFERENCE_DEPLOYMENT_OPTIONS = List.of(
            "--clusters", "1",
            "--set", "fault-injection.task-failure-rate=0",
            "--set", "fault-injection.task-straggler-rate=0",
            "--set", "spool.capacity=1TB");
    /** Longer than the client timeout, after which a query whose response was lost expires. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofMinutes(3);

    private static final int SOAK_SAMPLE_COUNT = 120;
    private static final int MAX_LIMITED_QUERY_COUNT = 5000;

    private final CheckPromisesCommand options;
    private final PrintWriter log;
    private final Path groupsFile;
    private final Path damagedWarehouse;
    private final Path storeDirectory;
    private final List<ReferenceAnswer> references = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();
    private final List<Fault> faults = new CopyOnWriteArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private final List<Audit> audits = new ArrayList<>();
    private final List<ResourceUsage> samples = new ArrayList<>();
    private @Nullable SpanningQuery spanningQuery;

    @GuardedBy("this")
    private long nextSampleMillis;

    LocalRun(CheckPromisesCommand options, PrintWriter log) {
        this.options = options;
        this.log = log;
        this.groupsFile = options.stateDirectory.toAbsolutePath().resolve("resource-groups.json");
        this.storeDirectory = options.stateDirectory.toAbsolutePath().resolve("object-store");
        this.damagedWarehouse =
                options.stateDirectory.toAbsolutePath().resolve("damaged-warehouse-" + System.currentTimeMillis());
    }

    History recordHistory() throws IOException, InterruptedException, ExecutionException, SQLException {
        writeResourceGroups(List.of(SpanningQuery.USER));
        collectReferences();
        try (FaultyObjectStore objectStore = options.load.needsObjectStore()
                        ? new FaultyObjectStore(options.stateDirectory.toAbsolutePath(), storeDirectory, options.seed)
                        : null;
                Deployment deployment = startDeployment(
                        FAULTY_DEPLOYMENT_OPTIONS,
                        objectStore == null ? List.of() : objectStore.createCatalogOptions())) {
            deployment.prepare(options.faults);
            if (objectStore != null) {
                deployment.attachObjectStore(objectStore);
            }
            ResourceUsage startUsage;
            try (Clients clients = options.load.openClients(List.of(deployment.getUri()), log)) {
                LoadGenerator load = new LoadGenerator(options.load, clients, options.getHoldFile());
                load.warmUp();
                Polling.waitUntil(RELEASE_TIMEOUT, () -> deployment.measureSpoolBytes() == 0);
                startUsage = ResourceUsage.measure(deployment);
                runLoad(deployment, clients, load);
                problems.addAll(load.killCheckpoints(observations));
                auditTables(load);
            }
            awaitRelease(deployment, startUsage);
        }
        return new History(references, observations, faults, problems, audits);
    }

    private void collectReferences() throws IOException, InterruptedException {
        try (Deployment deployment = startDeployment(List.of(), REFERENCE_DEPLOYMENT_OPTIONS);
                Clients clients = options.load.openClients(List.of(deployment.getUri()), log)) {
            references.addAll(new LoadGenerator(options.load, clients, options.getHoldFile()).collectReferences());
            if (options.faults.hasSpanningQuery()) {
                spanningQuery = SpanningQuery.calibrate(clients, options.duration);
                references.addAll(spanningQuery.computeReferences());
            }
        }
    }

    private void runLoad(Deployment deployment, Clients clients, LoadGenerator load)
            throws IOException, InterruptedException, ExecutionException, SQLException {
        SplittableRandom random = new SplittableRandom(options.seed);
        SpanningQuery spanning = spanningQuery;
        Future<Observation> spanningRun =
                spanning == null ? null : BackgroundThreads.start(() -> spanning.observe(clients));
        ElectionMonitor elections = new ElectionMonitor(deployment);
        long endMillis = options.startLoad(load, random);
        List<Future<Boolean>> schedules = new ArrayList<>();
        for (List<FaultKind> kinds : options.faults.groupKinds()) {
            FaultSchedule schedule =
                    new FaultSchedule(deployment, clients, options.faults, random.split(), faults, log);
            schedules.add(BackgroundThreads.start(() -> {
                schedule.injectFaults(kinds, endMillis, () -> sampleIfDue(deployment, load));
                return true;
            }));
        }
        FileDamage fileDamage =
                new FileDamage(deployment, load, damagedWarehouse, new SplittableRandom(options.seed), log);
        Future<List<String>> fileDamageProblems = BackgroundThreads.start(
                () -> options.faults.damagesFiles(options.load) ? fileDamage.damageFiles() : List.of());
        if (schedules.isEmpty()) {
            Thread.sleep(options.duration);
        }
        for (Future<Boolean> schedule : schedules) {
            awaitSchedule(schedule);
        }
        if (options.faults.defersSpoolDamage() && problems.isEmpty()) {
            FaultSchedule schedule =
                    new FaultSchedule(deployment, clients, options.faults, random.split(), faults, log);
            awaitSchedule(BackgroundThreads.start(() -> {
                schedule.damageOneSpoolNode();
                return true;
            }));
        }
        fileDamage.stop();
        awaitSchedule(fileDamageProblems).ifPresent(problems::addAll);
        if (options.faults.isSoak()) {
            problems.addAll(GrowthCheck.findGrowth(samples, log));
        }
        if (spanningRun != null) {
            finishSpanningQuery(clients, spanningRun);
        }
        load.stop();
        try {
            problems.addAll(load.cancelEndlessQueries(random, () -> IdleCheck.findBusyThreads(deployment)));
        } catch (IOException e) {
            problems.add(e.toString());
        }
        problems.addAll(elections.findUnexplainedElections(faults));
        if (deployment.countHeapRestarts() > 0) {
            problems.add("A node has restarted itself, because its heap was exhausted");
        }
        references.addAll(load.getExtremeReferences());
        observations.addAll(load.getObservations());
    }

    private <T> Optional<T> awaitSchedule(Future<T> schedule) throws InterruptedException {
        try {
            return Optional.of(schedule.get());
        } catch (ExecutionException e) {
            problems.add(Throwables.getRootCause(e).toString());
            log.printf("%d ms: a fault schedule failed: %s%n", Interval.readClockMillis(), problems.getLast());
            return Optional.empty();
        }
    }

    private synchronized void sampleIfDue(Deployment deployment, LoadGenerator load) {
        long nowMillis = Interval.readClockMillis();
        if (options.faults.isSoak() && nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + options.duration.toMillis() / SOAK_SAMPLE_COUNT;
            samples.add(ResourceUsage.measure(deployment));
            History partial = new History(
                    Stream.concat(references.stream(), load.getExtremeReferences().stream())
                            .toList(),
                    load.getObservations(),
                    faults,
                    List.of(),
                    List.of());
            log.printf("%d ms: sample %s%n", nowMillis, samples.getLast().describe());
            log.printf(
                    "so far: %d queries, %d faults, violations %s%n",
                    partial.observations().size(), faults.size(), options.findViolations(partial));
        }
    }

    /**
     * Removes the query's limit from {@code groupsFile}, which coordinators reload, so that its remaining tasks use every
     * thread.
     */
    private void finishSpanningQuery(Clients clients, Future<Observation> spanningRun)
            throws IOException, InterruptedException, ExecutionException, SQLException {
        if (spanningRun.isDone()) {
            problems.add("the spanning query ended before the faults did");
        }
        long limitEndMillis = Interval.readClockMillis();
        writeResourceGroups(List.of());
        Observation observation = spanningRun.get();
        SpanningQuery.findLimitViolation(clients, observation, limitEndMillis).ifPresent(problems::add);
        observations.add(observation);
        log.printf("spanning query: %s: %s%n", observation.describe(), observation.attempts());
    }

    /** The files of losing attempts may stay until the second clean-up. */
    private void auditTables(LoadGenerator load) throws IOException, SQLException, InterruptedException {
        InsertTable table = load.getTable();
        if (options.load.hasWriters()) {
            audits.add(table.auditTable());
            if (options.load.merges) {
                // The files of earlier snapshots hold further copies of updated and compacted rows.
                table.deleteReplacedFiles();
            }
        }
        if (options.load.hasWriters() || options.load.needsObjectStore()) {
            Thread.sleep(CLEAN_UP_DELAY.multipliedBy(2));
        }
        if (options.load.hasWriters()) {
            audits.add(table.auditFiles(options.stateDirectory));
        }
        audits.addAll(load.collectAudits(storeDirectory));
    }

    private void awaitRelease(Deployment deployment, ResourceUsage startUsage) {
        int clientCount = options.load.countConcurrentClients();
        log.printf("%d ms: waiting for the results to expire%n", Interval.readClockMillis());
        long deadlineMillis = Interval.readClockMillis() + RELEASE_TIMEOUT.toMillis();
        Polling.waitUntil(RELEASE_TIMEOUT, () -> deployment.measureSpoolBytes() == 0);
        ResourceUsage endUsage;
        do {
            endUsage = ResourceUsage.measure(deployment);
        } while (!endUsage.findLeaks(startUsage, clientCount).isEmpty() && Interval.readClockMillis() < deadlineMillis);
        log.printf("at the start: %s%nat the end: %s%n", startUsage.describe(), endUsage.describe());
        problems.addAll(endUsage.findLeaks(startUsage, clientCount));
    }

    /** A resource group whose memory limit is below one attempt's memory runs one attempt at a time. */
    private void writeResourceGroups(List<String> otherLimitedUsers) throws IOException {
        List<Map<String, Object>> groups = Stream.concat(
                        options.load.listLimitedUsers().stream(), otherLimitedUsers.stream())
                .map(user -> Map.<String, Object>of(
                        "name",
                        user,
                        "user",
                        user,
                        "maxMemory",
                        "1B",
                        "maxRunningQueries",
                        MAX_LIMITED_QUERY_COUNT,
                        "maxRunningQueriesPerUser",
                        MAX_LIMITED_QUERY_COUNT))
                .toList();
        Files.createDirectories(options.stateDirectory);
        Files.writeString(groupsFile, Json.MAPPER.writeValueAsString(groups));
    }

    private Deployment startDeployment(List<String> defaults, List<String> overrides) throws IOException {
        List<String> upOptions = new ArrayList<>(List.of("--set", "query.resource-groups-file=" + groupsFile));
        upOptions.addAll(defaults);
        if (options.load.hasExtremeClients()) {
            upOptions.addAll(List.of("--set", "worker.max-spill-size=512MB"));
        }
        if (options.load.hasResumeClients()) {
            upOptions.addAll(List.of("--set", "query.resume-min-task-time=0s"));
            upOptions.addAll(List.of("--set", "fault-injection.hold-file=" + options.getHoldFile()));
            Files.deleteIfExists(options.getHoldFile());
        }
        if (options.faults.damagesFiles(options.load)) {
            upOptions.add("--no-mount");
            upOptions.addAll(FileDamage.createCatalogOptions(damagedWarehouse));
        }
        upOptions.addAll(options.deploymentOptions);
        upOptions.addAll(overrides);
        return new Deployment(options.stateDirectory, upOptions);
    }
}
