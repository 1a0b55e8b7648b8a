package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.cli.support.CommandException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the clients and their queries. */
public final class LoadOptions {
    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Clients that run one query after another (default: 6).")
    int clientCount = 6;

    @Option(
            names = "--queries",
            split = ",",
            paramLabel = "NAME",
            description = "What those clients run, of ${COMPLETION-CANDIDATES} (default: all but the last two).")
    List<WorkloadQuery> queries =
            List.copyOf(EnumSet.complementOf(EnumSet.of(WorkloadQuery.SMALL_TASKS, WorkloadQuery.MANY_TASKS)));

    @Option(
            names = "--think-time",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "The mean time between two queries of a client (default: none).")
    Duration thinkTime = Duration.ZERO;

    @Option(
            names = "--attempt-limit",
            paramLabel = "N",
            description =
                    "Limit those clients to N attempts at a time in each cluster, so that many queries stay live on few cores.")
    int attemptLimit;

    @Option(names = "--python", paramLabel = "FILE", description = "A Python interpreter that has the package trino.")
    @Nullable
    Path pythonInterpreter;

    @Option(
            names = "--client-kinds",
            split = ",",
            paramLabel = "KIND",
            description = "Of jdbc, http and python (default: all; python only with --python).")
    @Nullable
    List<ClientKind> clientKinds;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Short queries a second, which arrive at random (default: 0).")
    double shortQueryRate;

    @Option(names = "--users", paramLabel = "N", description = "Users who send those, by Zipf's law (default: 700).")
    int userCount = 700;

    @Option(
            names = "--short-queries",
            split = ",",
            paramLabel = "NAME",
            description = "What they run (default: short_aggregate).")
    List<WorkloadQuery> shortQueries = List.of(WorkloadQuery.SHORT_AGGREGATE);

    @Option(
            names = "--short-clients",
            split = ",",
            paramLabel = "KIND",
            description = "Further clients that repeat those short queries, each as its own user (default: none).")
    List<ClientKind> shortClientKinds = List.of();

    @Option(names = "--long-queries", paramLabel = "N", description = "Clients that repeat a large join (default: 0).")
    int longQueryCount;

    @Option(
            names = "--long-scale",
            paramLabel = "N",
            description = "That join has N times 150,000 rows on each side (default: 100).")
    int longScaleFactor = 100;

    @Option(
            names = "--burst",
            paramLabel = "N",
            description =
                    "Queries that start together after a third of the duration, and poll once a second for a third of it (default: 0).")
    int burstQueryCount;

    @Option(
            names = "--writers",
            paramLabel = "N",
            description = "Clients that repeat an INSERT into one table of the catalog iceberg (default: 0).")
    int writerCount;

    @Option(
            names = "--merge",
            description = "Writers add every second batch with a MERGE that also updates rows, and run optimize.")
    public boolean merges;

    @Option(
            names = "--extreme-clients",
            paramLabel = "N",
            description = "Clients of one user whose statements are near or past the limits (default: 0).")
    int extremeClientCount;

    @Option(
            names = "--detached-clients",
            paramLabel = "N",
            description = "Clients that start each query with submit_query and read it with attach_query (default: 0).")
    int detachedClientCount;

    @Option(
            names = "--resume-clients",
            paramLabel = "N",
            description =
                    "Clients whose reads and INSERTs reach a time limit, and are continued with resume_query (default: 0).")
    int resumeClientCount;

    @Option(
            names = "--export-clients",
            paramLabel = "N",
            description = "Clients that export tables to an object store (default: 0).")
    int exportClientCount;

    @Option(
            names = "--undrop-clients",
            paramLabel = "N",
            description =
                    "Clients that drop tables in an object store, and call undrop_table and purge_garbage (default: 0).")
    int undropClientCount;

    public boolean hasResumeClients() {
        return resumeClientCount > 0;
    }

    public boolean needsObjectStore() {
        return exportClientCount > 0 || undropClientCount > 0;
    }

    public boolean hasExtremeClients() {
        return extremeClientCount > 0;
    }

    /** Returns whether a client writes to the {@link InsertTable}. */
    public boolean hasWriters() {
        return writerCount > 0 || resumeClientCount > 0;
    }

    /** Returns the users that a resource group must limit to one attempt each. */
    public List<String> listLimitedUsers() {
        return IntStream.range(0, attemptLimit)
                .mapToObj(index -> ClientQuery.LIMITED_PREFIX + index)
                .toList();
    }

    public int countConcurrentClients() {
        return clientCount
                + writerCount
                + longQueryCount
                + burstQueryCount
                + extremeClientCount
                + detachedClientCount
                + resumeClientCount
                + exportClientCount
                + undropClientCount
                + shortClientKinds.size();
    }

    public void validate() {
        if (clientCount < 0
                || writerCount < 0
                || extremeClientCount < 0
                || detachedClientCount < 0
                || resumeClientCount < 0
                || exportClientCount < 0
                || undropClientCount < 0
                || longQueryCount < 0
                || burstQueryCount < 0
                || shortQueryRate < 0
                || (countConcurrentClients() == 0 && shortQueryRate == 0)) {
            throw new CommandException(
                    "Expected no negative and one positive value among --clients, --*-clients, --writers, --long-queries, --burst and --rate");
        }
        if (userCount < 1 || longScaleFactor < 1) {
            throw new CommandException("Expected at least 1 for --users and --long-scale");
        }
        if (pythonInterpreter == null && getClientKinds().contains(ClientKind.PYTHON)) {
            throw new CommandException("--client-kinds python needs --python");
        }
        if (pythonInterpreter == null && shortClientKinds.contains(ClientKind.PYTHON)) {
            throw new CommandException("--short-clients python needs --python");
        }
    }

    public Clients openClients(List<URI> servers, PrintWriter log) {
        return new Clients(servers, pythonInterpreter, log);
    }

    List<ClientKind> getClientKinds() {
        if (clientKinds != null) {
            return clientKinds;
        }
        return pythonInterpreter == null ? List.of(ClientKind.JDBC, ClientKind.HTTP) : List.of(ClientKind.values());
    }
}
