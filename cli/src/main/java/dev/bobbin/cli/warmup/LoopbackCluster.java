package dev.bobbin.cli.warmup;

import com.google.common.io.Closer;
import dev.bobbin.coordinator.CoordinatorConfig;
import dev.bobbin.coordinator.node.CoordinatorNode;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.gateway.GatewayNode;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.security.PasswordFile;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.SpoolEndpoint;
import dev.bobbin.spool.client.SpoolClient;
import dev.bobbin.spool.node.SpoolNode;
import dev.bobbin.worker.WorkerConfig;
import dev.bobbin.worker.WorkerNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A private cluster whose nodes all run in this process. They listen on free loopback ports with a random secret and password,
 * and use none of the real node's configuration or catalogs.
 */
final class LoopbackCluster implements Closeable {
    private static final String NAME = "warmup";
    private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
    private static final int SPOOL_NODE_COUNT = 2;

    private final Path directory;
    private final Map<String, String> sharedProperties = new HashMap<>();
    private final List<Integer> coordinatorHttpPorts = new ArrayList<>();
    private final Closer nodes = Closer.create();

    LoopbackCluster(Path directory, Map<String, String> catalogProperties) {
        this.directory = directory;
        sharedProperties.putAll(catalogProperties);
        sharedProperties.put(NodeConfig.CLUSTER.name(), NAME);
        sharedProperties.put(NodeConfig.HOST.name(), HOST);
        sharedProperties.put(NodeConfig.BIND_ADDRESS.name(), HOST);
        sharedProperties.put(
                SecurityConfig.SHARED_SECRET.name(), UUID.randomUUID().toString());
    }

    /** Must precede the start of the other roles. A fatal error of these coordinators does not halt the process. */
    void startCoordinators(int count) throws IOException {
        List<Integer> ports = findFreePorts(2 * count);
        sharedProperties.put(NodeConfig.COORDINATORS.name(), formatAddresses("", ports.subList(0, count)));
        coordinatorHttpPorts.addAll(ports.subList(count, 2 * count));
        for (int index = 0; index < count; index++) {
            Configuration configuration = configureNode(
                    "coordinator-" + index,
                    Map.of(
                            NodeConfig.RPC_PORT, ports.get(index),
                            NodeConfig.HTTP_PORT, coordinatorHttpPorts.get(index),
                            CoordinatorConfig.RESULT_RETENTION, "10s"));
            nodes.register(CoordinatorNode.start(configuration, () -> {})::close);
        }
    }

    /** Replaces {@link #startCoordinators} in a cluster of spool nodes alone, whose reports it discards. */
    SpoolClient startSpoolClient() throws IOException {
        RpcTransport transport = new RpcTransport(configureNode("client", Map.of()), NAME, 1);
        nodes.register(transport::close);
        NodeAddress address = transport.listen(0, List.of(new Service<>(SpoolControlMessage.PROTOCOL, _ -> {})));
        sharedProperties.put(NodeConfig.COORDINATORS.name(), address.toString());
        return new SpoolClient(transport);
    }

    List<SpoolEndpoint> startSpoolNodes() throws IOException {
        List<SpoolEndpoint> endpoints = new ArrayList<>();
        for (int index = 0; index < SPOOL_NODE_COUNT; index++) {
            SpoolNode node = SpoolNode.start(configureNode("spool-" + index, Map.of(NodeConfig.RPC_PORT, 0)));
            nodes.register(node::close);
            endpoints.add(node.getEndpoint());
        }
        return endpoints;
    }

    void startWorker() throws IOException {
        Configuration configuration =
                configureNode("worker", Map.of(WorkerConfig.THREADS, 2, WorkerConfig.MEMORY, "512MB"));
        nodes.register(WorkerNode.startEmbedded(configuration)::close);
    }

    /** Returns the only client that has the gateway's password. */
    LoopbackClient startGateway() throws IOException {
        String password = UUID.randomUUID().toString();
        // The file outlives directory, because a closed gateway reloads it until it is garbage collected.
        Path passwordFile = Files.writeString(
                directory.resolveSibling("warm-up-password-hash"), PasswordFile.createLine(NAME, password));
        GatewayNode gateway = GatewayNode.start(configureNode(
                "gateway",
                Map.of(
                        NodeConfig.HTTP_PORT,
                        0,
                        GatewayConfig.CLUSTERS,
                        NAME + "=" + formatAddresses("http://", coordinatorHttpPorts),
                        GatewayConfig.PASSWORD_FILE,
                        passwordFile,
                        GatewayConfig.DRAIN_TIMEOUT,
                        "1ms")));
        nodes.register(gateway::close);
        return nodes.register(
                new LoopbackClient(URI.create("http://" + new NodeAddress(HOST, gateway.getPort())), NAME, password));
    }

    @Override
    public void close() throws IOException {
        nodes.close();
    }

    private Configuration configureNode(String nodeId, Map<ConfigKey<?>, Object> values) throws IOException {
        Map<String, String> properties = new HashMap<>(sharedProperties);
        properties.put(NodeConfig.ID.name(), nodeId);
        properties.put(NodeConfig.RACK.name(), nodeId);
        properties.put(
                NodeConfig.DATA_DIRECTORY.name(),
                Files.createDirectories(directory.resolve(nodeId)).toString());
        values.forEach((key, value) -> properties.put(key.name(), value.toString()));
        return Configuration.of(properties);
    }

    private static String formatAddresses(String prefix, List<Integer> ports) {
        return ports.stream().map(port -> prefix + new NodeAddress(HOST, port)).collect(Collectors.joining(","));
    }

    private static List<Integer> findFreePorts(int count) throws IOException {
        List<Integer> ports = new ArrayList<>();
        try (Closer sockets = Closer.create()) {
            while (ports.size() < count) {
                ports.add(sockets.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                        .getLocalPort());
            }
        }
        return ports;
    }
}
