package dev.bobbin.cli.admin;

import static java.util.Objects.requireNonNullElse;

import dev.bobbin.cli.support.CommandException;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.api.ClusterView;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.protocol.MemberChange;
import dev.bobbin.http.protocol.MemberListing;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import okhttp3.HttpUrl;
import org.jspecify.annotations.Nullable;

/** Reads one cluster's state, changes its coordinators, and drains it or its nodes. A null {@code nodeId} means the whole cluster. */
final class ClusterAdmin {
    static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A spool node counts as draining until its next heartbeat, and permanently if its disk fails. */
    private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration MEMBER_CHANGE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

    private final AdminClient client;
    private final String clusterId;

    ClusterAdmin(AdminClient client, String clusterId) {
        this.client = client;
        this.clusterId = clusterId;
    }

    ClusterView fetchView() {
        return client.get(client.createUrl("clusters", clusterId), ClusterView.class);
    }

    ClusterStatus fetchStatus() {
        return client.get(client.createUrl("clusters", clusterId, "status"), ClusterStatus.class);
    }

    String fetchState(@Nullable String nodeId) {
        if (nodeId == null) {
            return fetchView().state().name();
        }
        return fetchStatus().nodes().stream()
                .filter(node -> node.nodeId().equals(nodeId))
                .map(NodeStatus::state)
                .findFirst()
                .orElseThrow(() -> new CommandException("Cluster %s has no node %s".formatted(clusterId, nodeId)))
                .name();
    }

    MemberListing fetchCoordinators() {
        return client.get(client.createUrl("clusters", clusterId, "coordinators"), MemberListing.class);
    }

    /** The leader takes the removal of an unknown address for the repetition of a completed change, so it cannot report a wrong one. */
    void checkIsCoordinator(String address) {
        List<String> members = fetchCoordinators().coordinators().stream()
                .map(MemberListing.Entry::rpcAddress)
                .toList();
        if (!members.contains(address)) {
            throw new CommandException(
                    "Nothing was changed, because %s is not among the RPC addresses of the members: %s. To accept a coordinator that is already removed, add --if-member"
                            .formatted(address, String.join(", ", members)));
        }
    }

    void changeCoordinators(MemberChange change) throws InterruptedException {
        Deadline deadline = Deadline.after(MEMBER_CHANGE_TIMEOUT);
        while (!client.post(client.createUrl("clusters", clusterId, "coordinators"), change, MemberChange.Result.class)
                .complete()) {
            if (deadline.hasPassed()) {
                throw new CommandException(
                        "The change is not complete after %d minutes, and may still take effect. See the leader's log, and repeat the command"
                                .formatted(MEMBER_CHANGE_TIMEOUT.toMinutes()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    void drain(@Nullable String nodeId) {
        client.put(createDrainUrl(nodeId), "");
    }

    /** Names the queries that the drain of the cluster waits for, on one line each, or returns an empty string. */
    String describeBlockingQueries() {
        List<QueryId> queryIds = requireNonNullElse(fetchView().blockingQueryIds(), List.of());
        return queryIds.isEmpty()
                ? ""
                : queryIds.stream()
                        .map(queryId -> "  " + queryId + "\n")
                        .collect(Collectors.joining(
                                "",
                                "These queries are running or have an unread result. To give one up, run: bobbin admin kill QUERY_ID\n",
                                ""));
    }

    /** Returns whether the cluster drains, and the gateway runs a release that does not list unread results. */
    boolean areUnreadResultsUnknown() {
        ClusterView view = fetchView();
        return view.state() != Cluster.State.ACTIVE && view.blockingQueryIds() == null;
    }

    /** Waits while the cluster is draining, and passes each new {@link #describeBlockingQueries} to {@code listener}. */
    void reportBlockingQueries(Consumer<String> listener) throws InterruptedException {
        String reported = "";
        Deadline nextReport = Deadline.after(Duration.ZERO);
        while (isOneOf(fetchState(null), NodeState.DRAINING)) {
            if (nextReport.hasPassed()) {
                String description = describeBlockingQueries();
                if (!description.equals(reported)) {
                    listener.accept(description);
                }
                reported = description;
                nextReport = Deadline.after(REPORT_INTERVAL);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Waits without a timeout, since a drain lasts as long as the longest query or task. */
    void awaitDrained(@Nullable String nodeId) throws InterruptedException {
        String state = fetchState(nodeId);
        while (isOneOf(state, NodeState.DRAINING, NodeState.SUSPECTED)) {
            Thread.sleep(POLL_INTERVAL);
            state = fetchState(nodeId);
        }
        if (!isOneOf(state, NodeState.DRAINED)) {
            throw new CommandException(
                    "The drain did not complete: %s is %s".formatted(requireNonNullElse(nodeId, clusterId), state));
        }
    }

    void activate(@Nullable String nodeId) {
        client.delete(createDrainUrl(nodeId));
        if (!Polling.waitUntil(
                ACTIVATION_TIMEOUT, () -> !isOneOf(fetchState(nodeId), NodeState.DRAINING, NodeState.DRAINED))) {
            throw new CommandException("%s still drains %d s after its activation; see its log"
                    .formatted(requireNonNullElse(nodeId, clusterId), ACTIVATION_TIMEOUT.toSeconds()));
        }
    }

    private static boolean isOneOf(String state, NodeState... candidates) {
        return Stream.of(candidates).anyMatch(candidate -> candidate.name().equals(state));
    }

    private HttpUrl.Builder createDrainUrl(@Nullable String nodeId) {
        return nodeId == null
                ? client.createUrl("clusters", clusterId, "drain")
                : client.createUrl("clusters", clusterId, "nodes", nodeId, "drain");
    }
}
