package dev.bobbin.cli.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.ServerOptions;
import dev.bobbin.cli.support.TextTable;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.core.config.Units;
import dev.bobbin.core.error.Texts;
import dev.bobbin.gateway.api.ClusterChange;
import dev.bobbin.gateway.api.ClusterView;
import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.MemberChange;
import dev.bobbin.http.protocol.QuerySummary;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import okhttp3.HttpUrl;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The gateway's REST API as commands. */
@Command(
        name = "admin",
        description = "Administer clusters, routing rules and queries through a gateway.",
        subcommands = RollingRestartCommand.class)
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class AdminCommand {

    private static final int SQL_PREVIEW_LENGTH = 60;

    @Mixin
    ServerOptions server;

    @Spec
    CommandSpec spec;

    @Command(name = "clusters", description = "List the clusters with their state and load.")
    void listClusters() {
        AdminClient client = new AdminClient(server);
        List<List<String>> rows = Stream.of(client.get(client.createUrl("clusters"), ClusterView[].class))
                .map(AdminCommand::formatCluster)
                .toList();
        print(TextTable.format(
                List.of("cluster", "group", "state", "leader", "live queries", "limit", "threads", "spool used"),
                rows));
    }

    private static List<String> formatCluster(ClusterView cluster) {
        LeaderReport leader = cluster.leader();
        return List.of(
                cluster.id(),
                cluster.routingGroup(),
                cluster.state().name(),
                leader == null ? "none" : leader.nodeId(),
                Integer.toString(cluster.liveQueryCount()),
                cluster.maxLiveQueries() == 0 ? "none" : Integer.toString(cluster.maxLiveQueries()),
                leader == null ? "" : Integer.toString(leader.threadCount()),
                leader == null ? "" : Units.formatSize(leader.spoolUsedBytes()));
    }

    @Command(
            name = "set-cluster",
            aliases = "add-cluster",
            description = "Add a cluster, or change the given properties of one.")
    void setCluster(
            @Parameters(paramLabel = "CLUSTER") String clusterId,
            @Option(
                            names = "--coordinators",
                            split = ",",
                            paramLabel = "URL",
                            description = "The coordinators' HTTP addresses.")
                    @Nullable
                    List<URI> coordinators,
            @Option(names = "--group", paramLabel = "GROUP", description = "The routing group.") @Nullable String group,
            @Option(
                            names = "--max-live-queries",
                            paramLabel = "N",
                            description = "The limit on live queries, or 0 for none.")
                    @Nullable
                    Integer maxLiveQueries) {
        AdminClient client = new AdminClient(server);
        client.put(
                client.createUrl("clusters", clusterId),
                Json.MAPPER.writeValueAsString(new ClusterChange(coordinators, group, maxLiveQueries)));
        listClusters();
    }

    @Command(name = "remove-cluster", description = "Remove a drained cluster.")
    void removeCluster(
            @Parameters(paramLabel = "CLUSTER") String clusterId,
            @Option(
                            names = "--force",
                            description =
                                    "Remove it even if it is not drained. Its live queries fail, and its unread results are lost.")
                    boolean force) {
        AdminClient client = new AdminClient(server);
        client.delete(client.createUrl("clusters", clusterId).addQueryParameter("force", Boolean.toString(force)));
        print("Cluster " + clusterId + " is removed\n");
    }

    @Command(
            name = "drain",
            description = "Stop giving new work to a cluster, or to one of its workers or spool nodes.")
    void drain(
            @Parameters(index = "0", paramLabel = "CLUSTER") String clusterId,
            @Parameters(index = "1", arity = "0..1", paramLabel = "NODE") @Nullable String nodeId,
            @Option(names = "--wait", description = "Return when it can be stopped without loss.") boolean wait)
            throws InterruptedException {
        ClusterAdmin cluster = new ClusterAdmin(new AdminClient(server), clusterId);
        cluster.drain(nodeId);
        if (nodeId == null && cluster.areUnreadResultsUnknown()) {
            throw new CommandException(
                    "%s takes no new queries, but a gateway of release 0.2.0 or earlier cannot wait for unread results. Upgrade the gateways, and repeat this command before you empty the cluster"
                            .formatted(clusterId));
        }
        if (nodeId == null && wait) {
            cluster.reportBlockingQueries(this::print);
        } else if (nodeId == null) {
            print(cluster.describeBlockingQueries());
        }
        if (wait) {
            cluster.awaitDrained(nodeId);
        }
        print(requireNonNullElse(nodeId, clusterId) + " is " + cluster.fetchState(nodeId) + "\n");
    }

    @Command(name = "declare-lost", description = "Move the reads of a cluster without a leader to other clusters now.")
    void declareLost(@Parameters(paramLabel = "CLUSTER") String clusterId) {
        AdminClient client = new AdminClient(server);
        client.put(client.createUrl("clusters", clusterId, "lost"), "");
        print("Cluster " + clusterId
                + " counts as lost until it has a leader. Its reads that have delivered no row are moving\n");
    }

    @Command(name = "activate", description = "Undo a drain.")
    void activate(
            @Parameters(index = "0", paramLabel = "CLUSTER") String clusterId,
            @Parameters(index = "1", arity = "0..1", paramLabel = "NODE") @Nullable String nodeId) {
        ClusterAdmin cluster = new ClusterAdmin(new AdminClient(server), clusterId);
        cluster.activate(nodeId);
        print(requireNonNullElse(nodeId, clusterId) + " is " + cluster.fetchState(nodeId) + "\n");
    }

    @Command(name = "nodes", description = "List a cluster's nodes with their state.")
    void listNodes(@Parameters(paramLabel = "CLUSTER") String clusterId) {
        ClusterStatus status = new ClusterAdmin(new AdminClient(server), clusterId).fetchStatus();
        List<List<String>> rows = status.nodes().stream()
                .sorted(Comparator.comparing(NodeStatus::nodeId))
                .map(node -> List.of(
                        node.nodeId(),
                        node.leader() ? "leader" : node.role(),
                        node.host(),
                        node.rack(),
                        node.state().name()))
                .toList();
        print(TextTable.format(List.of("node", "role", "host", "rack", "state"), rows));
        print("Objects with one replica: " + status.underReplicatedObjectCount() + "\n");
    }

    @Command(name = "coordinators", description = "List a cluster's coordinators with their addresses.")
    void listCoordinators(@Parameters(paramLabel = "CLUSTER") String clusterId) {
        List<List<String>> rows = new ClusterAdmin(new AdminClient(server), clusterId)
                .fetchCoordinators().coordinators().stream()
                        .map(member -> List.of(
                                Strings.nullToEmpty(member.nodeId()),
                                member.rpcAddress(),
                                Strings.nullToEmpty(member.httpAddress()),
                                (member.connected() ? NodeState.ACTIVE : NodeState.DEAD).name()))
                        .toList();
        print(TextTable.format(List.of("node", "RPC address", "HTTP address", "state"), rows));
    }

    @Command(name = "add-coordinator", description = "Make a running coordinator a member, once it has caught up.")
    void addCoordinator(
            @Parameters(index = "0", paramLabel = "CLUSTER") String clusterId,
            @Parameters(index = "1", paramLabel = "HOST:RPC_PORT") String address)
            throws InterruptedException {
        changeCoordinators(clusterId, new MemberChange(address, null), false);
    }

    @Command(
            name = "remove-coordinator",
            description = "Remove a running or lost coordinator. At least three must remain.")
    void removeCoordinator(
            @Parameters(index = "0", paramLabel = "CLUSTER") String clusterId,
            @Parameters(index = "1", paramLabel = "HOST:RPC_PORT") String address,
            @Option(names = "--if-member", description = "Succeed if the coordinator is already removed.")
                    boolean ifMember)
            throws InterruptedException {
        changeCoordinators(clusterId, new MemberChange(null, address), ifMember);
    }

    @Command(
            name = "replace-coordinator",
            description = "Replace a coordinator with one at another address, in one step.")
    void replaceCoordinator(
            @Parameters(index = "0", paramLabel = "CLUSTER") String clusterId,
            @Parameters(index = "1", paramLabel = "OLD_HOST:RPC_PORT") String oldAddress,
            @Parameters(index = "2", paramLabel = "NEW_HOST:RPC_PORT") String newAddress,
            @Option(names = "--if-member", description = "Succeed if the coordinator is already removed.")
                    boolean ifMember)
            throws InterruptedException {
        changeCoordinators(clusterId, new MemberChange(newAddress, oldAddress), ifMember);
    }

    private void changeCoordinators(String clusterId, MemberChange change, boolean ifMember)
            throws InterruptedException {
        ClusterAdmin cluster = new ClusterAdmin(new AdminClient(server), clusterId);
        if (change.remove() != null && !ifMember) {
            cluster.checkIsCoordinator(change.remove());
        }
        cluster.changeCoordinators(change);
        listCoordinators(clusterId);
    }

    @Command(name = "rules", description = "Print the routing rules and user limits.")
    void printRules() {
        AdminClient client = new AdminClient(server);
        print(client.get(client.createUrl("routing-rules"), JsonNode.class).toPrettyString() + "\n");
    }

    @Command(
            name = "set-rules",
            description = "Replace the routing rules and user limits. An invalid file changes nothing.")
    void setRules(@Parameters(paramLabel = "FILE") Path file) throws IOException {
        AdminClient client = new AdminClient(server);
        client.put(client.createUrl("routing-rules"), Files.readString(file));
        printRules();
    }

    @Command(name = "queries", description = "Search live and past queries, newest first.")
    void listQueries(
            @Option(names = "--owner", paramLabel = "USER", description = "Only this user's queries.") @Nullable
                    String owner,
            @Option(names = "--cluster", paramLabel = "CLUSTER", description = "Only this cluster's queries.") @Nullable
                    String clusterId,
            @Option(
                            names = "--state",
                            paramLabel = "STATE",
                            description = "QUEUED, PLANNING, RUNNING, FINISHED or FAILED.")
                    @Nullable
                    String state,
            @Option(names = "--text", paramLabel = "TEXT", description = "A part of the SQL, or a query ID.") @Nullable
                    String text,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "20",
                            description = "At most this many (default: 20).")
                    int limit) {
        AdminClient client = new AdminClient(server);
        HttpUrl.Builder url = client.createUrl("queries")
                .addQueryParameter("user", owner)
                .addQueryParameter("cluster", clusterId)
                .addQueryParameter("state", state)
                .addQueryParameter("text", text)
                .addQueryParameter("limit", Integer.toString(limit));
        List<List<String>> rows = Stream.of(client.get(url, QuerySummary[].class))
                .map(query -> List.of(
                        query.queryId().value(),
                        query.user(),
                        query.state(),
                        Long.toString(query.elapsedMillis()),
                        requireNonNullElse(query.errorName(), Strings.nullToEmpty(query.waitReason())),
                        Texts.truncate(query.sql().strip().replaceAll("\\s+", " "), SQL_PREVIEW_LENGTH, "...")))
                .toList();
        print(TextTable.format(List.of("query", "user", "state", "elapsed ms", "error or wait reason", "sql"), rows));
    }

    @Command(name = "kill", description = "Fail a live query, or give up the result of a finished one.")
    void killQuery(@Parameters(paramLabel = "QUERY_ID") String queryId) {
        AdminClient client = new AdminClient(server);
        client.delete(client.createUrl("queries", queryId));
        print("Query " + queryId + " has ended\n");
    }

    void print(String text) {
        spec.commandLine().getOut().append(text).flush();
    }
}
