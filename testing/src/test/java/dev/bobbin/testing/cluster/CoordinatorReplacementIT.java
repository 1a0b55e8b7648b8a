package dev.bobbin.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.bobbin.cli.Main;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.coordinator.identity.TokenExchange;
import dev.bobbin.coordinator.node.CoordinatorNode;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.testing.ProcessCluster;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces every coordinator in the middle of a query. No node's configuration ever names a new coordinator. */
class CoordinatorReplacementIT extends ClusterTestBase {
    @Override
    List<String> getOptions() {
        return List.of("--workers", "2");
    }

    @Test
    void queryAndTokenSurviveAndRestartedNodesFindTheNewCoordinators(@TempDir Path directory) throws Exception {
        startHeldQuery();
        List<LocalNode> coordinators = cluster.getNodes(Role.COORDINATOR);
        Optional<String> identity = TokenExchange.readIdentity(
                        coordinators.getFirst().readConfiguration())
                .findName();
        assertThat(identity).isPresent();
        try (Closer addedNodes = Closer.create()) {
            cluster.kill(coordinators.getFirst());
            for (LocalNode replaced : coordinators) {
                Configuration added = createReplacementConfiguration(replaced, directory);
                addedNodes.register(CoordinatorNode.start(added, () -> {})::close);
                String oldAddress =
                        NodeAddress.from(replaced.readConfiguration()).toString();
                String newAddress = NodeAddress.from(added).toString();
                assertThat(executeAdminCommand("replace-coordinator", "c1", newAddress, oldAddress))
                        .isNotZero();
                assertThat(executeAdminCommand("remove-coordinator", "c1", newAddress))
                        .isNotZero();
                assertThat(executeAdminCommand("replace-coordinator", "c1", oldAddress, newAddress))
                        .isZero();
                assertThat(executeAdminCommand("replace-coordinator", "c1", oldAddress, newAddress, "--if-member"))
                        .isZero();
                cluster.kill(replaced);
                ProcessCluster.waitUntil(
                        "the new coordinator has the token",
                        () -> TokenExchange.readIdentity(added).findName().equals(identity));
            }
            finishQueryWithoutRecomputation();

            List<LocalNode> restarted = Stream.of(Role.WORKER, Role.SPOOL)
                    .flatMap(role -> cluster.getNodes(role).stream())
                    .toList();
            cluster.kill(restarted);
            for (LocalNode node : restarted) {
                node.getProcess().start();
            }
            cluster.restart(cluster.getNodes(Role.GATEWAY).getFirst());
            ProcessCluster.waitUntil(
                    "the restarted nodes have started",
                    () -> restarted.stream().allMatch(node -> node.getProcess().hasStarted()));
            assertThat(cluster.query("SELECT sum(n_regionkey) FROM tpch.tiny.nation"))
                    .containsExactly(List.of(50L));
        }
    }

    private static Configuration createReplacementConfiguration(LocalNode replaced, Path directory) {
        Map<String, String> properties =
                new HashMap<>(replaced.readConfiguration().properties());
        properties.putAll(Map.of(
                "node.id", replaced.id() + "-new",
                "node.rpc-port", Integer.toString(LoopbackPorts.allocatePort()),
                "node.http-port", Integer.toString(LoopbackPorts.allocatePort()),
                "node.data-directory", directory.resolve(replaced.id()).toString()));
        return Configuration.of(properties);
    }

    /** The only test leaves no cluster to restore. */
    @Override
    void restoreCluster() {}

    private int executeAdminCommand(String... arguments) {
        return Main.createCommandLine()
                .execute(Stream.concat(
                                Stream.of("admin", "--server", cluster.getUri().toString()), Stream.of(arguments))
                        .toArray(String[]::new));
    }
}
