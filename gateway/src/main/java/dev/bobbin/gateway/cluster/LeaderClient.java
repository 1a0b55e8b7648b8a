package dev.bobbin.gateway.cluster;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.error.Texts;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.InternalHttpClient;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Finds a cluster's leader by probing all its coordinators, and sends requests to it. */
public final class LeaderClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderClient.class);
    private static final String PROBE_PATH =
            CoordinatorPaths.CLUSTER + "?" + CoordinatorPaths.GATEWAY_PROBE_PARAMETER + "=true";
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SERVER_ERROR_DELAY = Duration.ofMillis(200);
    /** Longer than a coordinator's long poll, so that a request sent just before its deadline can be answered. */
    private static final Duration MIN_REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Is checked when a leader is known, just before a request is sent to it. */
    @FunctionalInterface
    public interface Precondition {
        boolean check() throws InterruptedException;
    }

    private record OpenCall(URI uri, CompletableFuture<HttpReply> reply) {}

    /** @param probeNanoTime when the request for {@code report} was sent */
    private record Leader(URI uri, LeaderReport report, long probeNanoTime) {}

    private final String clusterId;
    private final InternalHttpClient client;
    private final Map<URI, PeriodicTask> probes = new ConcurrentHashMap<>();
    private final Map<URI, String> problems = new ConcurrentHashMap<>();
    private final Set<OpenCall> openCalls = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Leader leader;
    private volatile long lastReplyNanos = System.nanoTime();

    @GuardedBy("this")
    private boolean closed;

    LeaderClient(String clusterId, InternalHttpClient client) {
        this.clusterId = clusterId;
        this.client = client;
    }

    /** Probes these coordinators from now on. */
    synchronized void setCoordinators(List<URI> coordinators) {
        if (closed) {
            return;
        }
        probes.forEach((uri, probe) -> {
            if (!coordinators.contains(uri)) {
                probe.stop();
                probes.remove(uri);
                problems.remove(uri);
                clearLeader(uri);
            }
        });
        for (URI uri : coordinators) {
            probes.computeIfAbsent(
                    uri,
                    _ -> new PeriodicTask("probe-" + uri.getAuthority(), PROBE_INTERVAL, () -> probeCoordinator(uri))
                            .start());
        }
    }

    /** Returns the leader's latest report, or empty while no leader answers. */
    public Optional<LeaderReport> findReport() {
        return Optional.ofNullable(leader).map(Leader::report);
    }

    /** Returns whether the present leader has answered a probe that was sent after {@code nanoTime}. */
    public boolean hasReportSince(long nanoTime) {
        Leader current = leader;
        return current != null && current.probeNanoTime() - nanoTime > 0;
    }

    /** Returns the time since a leader last answered a request. */
    public Duration getOutageDuration() {
        return Duration.ofNanos(System.nanoTime() - lastReplyNanos);
    }

    /** Returns why each coordinator that failed its last probe did so. */
    public SortedMap<URI, String> getProblems() {
        return new TreeMap<>(Maps.filterKeys(problems, probes::containsKey));
    }

    /**
     * Sends the request until a leader answers it, so the request must be safe to repeat. Returns empty if none has by
     * the deadline, and status 500 only if it persists until then.
     */
    public Optional<HttpReply> send(OutgoingRequest request, Deadline deadline) throws InterruptedException {
        return send(request, deadline, () -> true);
    }

    /** Like {@link #send(OutgoingRequest, Deadline)}, but each attempt waits until {@code precondition} holds. */
    public Optional<HttpReply> send(OutgoingRequest request, Deadline deadline, Precondition precondition)
            throws InterruptedException {
        while (awaitLeader(deadline)) {
            if (!precondition.check()) {
                if (deadline.hasPassed()) {
                    break;
                }
                Thread.sleep(SERVER_ERROR_DELAY);
                continue;
            }
            Optional<HttpReply> reply = sendOnce(request, deadline);
            boolean serverError =
                    reply.isPresent() && HttpStatus.isServerError(reply.get().status());
            if (deadline.hasPassed() || (reply.isPresent() && !serverError)) {
                return reply;
            }
            if (serverError) {
                Thread.sleep(SERVER_ERROR_DELAY);
            }
        }
        return Optional.empty();
    }

    /** Sends the request to the present leader. Returns empty if there is none, or if it fails or loses its role. */
    public Optional<HttpReply> sendOnce(OutgoingRequest request, Deadline deadline) throws InterruptedException {
        Leader target = leader;
        if (target == null) {
            return Optional.empty();
        }
        Duration timeout = Collections.max(List.of(deadline.getRemaining(), MIN_REQUEST_TIMEOUT));
        OpenCall call = new OpenCall(target.uri(), client.send(target.uri(), request, timeout));
        openCalls.add(call);
        Leader latest = leader;
        if (latest != null && !latest.uri().equals(target.uri())) {
            // The successor was accepted before the call was added, and so has not canceled it.
            call.reply().cancel(false);
        }
        try {
            HttpReply reply = call.reply().get();
            if (reply.status() != HttpStatus.SERVICE_UNAVAILABLE_503) {
                lastReplyNanos = System.nanoTime();
                return Optional.of(reply);
            }
        } catch (ExecutionException | CancellationException e) {
            if (e.getCause() instanceof IllegalArgumentException cause) {
                // Jetty reports a message over a size limit this way, and repeating it cannot succeed.
                throw cause;
            }
            LOG.debug("{} request to {} failed", request.method(), target.uri(), e);
        } finally {
            openCalls.remove(call);
        }
        clearLeader(target.uri());
        probes.values().forEach(PeriodicTask::trigger);
        return Optional.empty();
    }

    private boolean awaitLeader(Deadline deadline) throws InterruptedException {
        if (leader != null) {
            return true;
        }
        synchronized (this) {
            while (leader == null && !deadline.hasPassed()) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline.getRemaining().toNanos());
            }
            return leader != null;
        }
    }

    private void probeCoordinator(URI uri) throws InterruptedException {
        long probeNanoTime = System.nanoTime();
        Optional<LeaderReport> report = fetchReport(uri).filter(LeaderReport::leader);
        if (report.isPresent()) {
            acceptLeader(new Leader(uri, report.get(), probeNanoTime));
        } else {
            clearLeader(uri);
        }
    }

    private Optional<LeaderReport> fetchReport(URI uri) throws InterruptedException {
        String problem;
        try {
            HttpReply reply = client.send(uri, OutgoingRequest.of("GET", PROBE_PATH), PROBE_TIMEOUT)
                    .get();
            if (reply.status() == HttpStatus.OK_200) {
                LeaderReport report = reply.parseJson(LeaderReport.class);
                if (!clusterId.equals(report.clusterId())) {
                    problem = "It belongs to cluster " + report.clusterId();
                } else if (!report.canVote()) {
                    problem = "It has restarted and cannot vote yet";
                } else {
                    problems.remove(uri);
                    return Optional.of(report);
                }
            } else {
                problem = "Status " + reply.status() + ": " + Texts.truncate(reply.getText(), 200, "...");
            }
        } catch (ExecutionException | JacksonException e) {
            problem = Texts.truncate(Throwables.getRootCause(e).toString(), 200, "...");
        }
        if (problems.put(uri, problem) == null) {
            LOG.info("Coordinator {} of cluster {} is unusable: {}", uri, clusterId, problem);
        }
        return Optional.empty();
    }

    private synchronized void acceptLeader(Leader candidate) {
        if (!probes.containsKey(candidate.uri())) {
            return;
        }
        Leader previous = leader;
        if (previous != null && previous.uri().equals(candidate.uri())) {
            leader = candidate;
        } else if (previous == null
                || candidate.report().term() > previous.report().term()) {
            leader = candidate;
            LOG.info(
                    "The leader of cluster {} is {} in term {}",
                    clusterId,
                    candidate.uri(),
                    candidate.report().term());
            // A paused or partitioned leader never answers, so its callers would otherwise wait for their timeouts.
            openCalls.stream()
                    .filter(call -> !call.uri().equals(candidate.uri()))
                    .forEach(call -> call.reply().cancel(false));
            notifyAll();
        }
    }

    private synchronized void clearLeader(URI uri) {
        if (leader != null && leader.uri().equals(uri)) {
            leader = null;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        probes.values().forEach(PeriodicTask::stop);
    }
}
