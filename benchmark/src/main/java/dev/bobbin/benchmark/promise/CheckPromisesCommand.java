package dev.bobbin.benchmark.promise;

import dev.bobbin.benchmark.promise.deployment.FaultOptions;
import dev.bobbin.benchmark.promise.history.History;
import dev.bobbin.benchmark.promise.history.HistoryReport;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.history.PromiseChecker;
import dev.bobbin.benchmark.promise.history.PromiseChecker.Allowances;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.history.TimeTarget;
import dev.bobbin.benchmark.promise.history.Violation;
import dev.bobbin.benchmark.promise.load.Clients;
import dev.bobbin.benchmark.promise.load.DurationConverter;
import dev.bobbin.benchmark.promise.load.LoadGenerator;
import dev.bobbin.benchmark.promise.load.LoadOptions;
import dev.bobbin.cli.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Records what clients receive while real processes fail, and checks the record against the promises. */
@Command(name = "check-promises", description = "Inject faults under load, and check the promises P1 to P5.")
public final class CheckPromisesCommand implements Callable<Integer> {
    @Option(names = "--seed", paramLabel = "N", required = true, description = "Chooses the queries and the faults.")
    long seed;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long faults and queries are started (default: 60s).")
    Duration duration = Duration.ofSeconds(60);

    @Mixin
    LoadOptions load = new LoadOptions();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            description = "The deployment's data and logs (default: .bobbin/promise-check).")
    Path stateDirectory = Path.of(".bobbin", "promise-check");

    @Option(
            names = "--server",
            split = ",",
            paramLabel = "URL",
            description =
                    "Use these gateways and inject no fault. Start your own faults after the line \"Load started\".")
    List<URI> servers = new ArrayList<>();

    @Option(
            names = "--allow-error",
            split = ",",
            paramLabel = "NAME",
            description = "Error names that your settings or faults allow.")
    List<String> allowedErrorNames = new ArrayList<>();

    @Option(names = "--allow-replica-loss", description = "Your own faults may destroy both replicas of an object.")
    boolean allowReplicaLoss;

    @Option(
            names = "--check-times",
            description = "A missed time target is a violation. Use it on cores that nothing else loads.")
    boolean checkTimes;

    @Parameters(paramLabel = "UP_OPTION", description = "After --, options of bobbin up, such as --clusters 2.")
    List<String> deploymentOptions = new ArrayList<>();

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException, SQLException {
        load.validate();
        faults.validate(load);
        if (!servers.isEmpty() && (load.hasResumeClients() || load.needsObjectStore())) {
            throw new CommandException(
                    "--resume-clients, --export-clients and --undrop-clients cannot be combined with --server");
        }
        // The nodes inherit the environment, and would otherwise look for credentials in profiles and metadata
        // services.
        if (load.needsObjectStore()
                && (System.getenv("AWS_ACCESS_KEY_ID") == null || System.getenv("AWS_SECRET_ACCESS_KEY") == null)) {
            throw new CommandException(
                    "--export-clients and --undrop-clients need AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, with any values");
        }
        History history = servers.isEmpty() ? new LocalRun(this, getOutput()).recordHistory() : recordRemoteHistory();
        List<Violation> violations = findViolations(history);
        getOutput().println("seed: " + seed);
        HistoryReport.printReport(history, violations, getOutput());
        return violations.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    List<Violation> findViolations(History history) {
        List<Violation> violations = new ArrayList<>(PromiseChecker.findViolations(
                history, new Allowances(Set.copyOf(allowedErrorNames), allowReplicaLoss, !faults.hasProxy())));
        if (checkTimes) {
            violations.addAll(TimeTarget.findViolations(history));
        }
        return violations;
    }

    /** Returns the time at which the load ends. */
    long startLoad(LoadGenerator generator, SplittableRandom random) throws InterruptedException {
        generator.start(random, duration);
        long startMillis = Interval.readClockMillis();
        getOutput().printf("%d ms: Load started at %s%n", startMillis, Instant.now());
        return startMillis + duration.toMillis();
    }

    private History recordRemoteHistory() throws IOException, InterruptedException, ExecutionException, SQLException {
        try (Clients clients = load.openClients(servers, getOutput())) {
            LoadGenerator generator = new LoadGenerator(load, clients, getHoldFile());
            List<ReferenceAnswer> references = new ArrayList<>(generator.collectReferences());
            generator.warmUp();
            startLoad(generator, new SplittableRandom(seed));
            Thread.sleep(duration);
            generator.stop();
            references.addAll(generator.getExtremeReferences());
            return new History(
                    references,
                    generator.getObservations(),
                    List.of(),
                    List.of(),
                    load.hasWriters() ? List.of(generator.getTable().auditTable()) : List.of());
        }
    }

    Path getHoldFile() {
        return stateDirectory.toAbsolutePath().resolve("hold");
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
