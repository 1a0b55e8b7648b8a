package dev.bobbin.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.cli.deploy.Topology;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.config.GatewayConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gateways and clusters on this machine, each node in its own process. They outlive the process that started them. */
public final class LocalDeployment {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RESTART_STOP_TIMEOUT = Duration.ofSeconds(40);
    private static final Duration GATEWAY_STOP_TIMEOUT = Duration.ofSeconds(5);

    private final StateDirectory directory;
    private final Topology topology;
    private final List<LocalNode> nodes;

    @GuardedBy("this")
    private boolean stopped;

    private LocalDeployment(StateDirectory directory, Topology topology) {
        this.directory = directory;
        this.topology = topology;
        this.nodes = directory.listNodes(topology);
    }

    /** Returns the deployment that was last started in the directory, whether or not it runs. */
    public static Optional<LocalDeployment> find(Path stateDirectory) throws IOException {
        if (!Files.isDirectory(stateDirectory)) {
            return Optional.empty();
        }
        StateDirectory directory = new StateDirectory(stateDirectory.toRealPath());
        return directory.findTopology().map(topology -> new LocalDeployment(directory, topology));
    }

    public static LocalDeployment open(Path stateDirectory) throws IOException {
        return find(stateDirectory)
                .orElseThrow(() -> new CommandException("No deployment was started in --state-dir " + stateDirectory));
    }

    /** Starts every node and returns when queries can run. After a failure or an interrupt no process is left. */
    public static LocalDeployment start(Path stateDirectory, DeploymentOptions options) throws IOException {
        // Tables store their paths, so the warehouse keeps the spelling with symbolic links.
        StateDirectory namedDirectory =
                new StateDirectory(stateDirectory.toAbsolutePath().normalize());
        Map<String, String> sharedProperties = options.createSharedProperties(namedDirectory.getWarehouseDirectory());
        LocalWarehouses.checkStateDirectory(namedDirectory, options.mounts);
        StateDirectory directory =
                new StateDirectory(Files.createDirectories(stateDirectory).toRealPath());
        try (FileChannel lock = FileChannel.open(directory.getLockFile(), CREATE, WRITE)) {
            if (lock.tryLock() == null
                    || find(stateDirectory).filter(LocalDeployment::isRunning).isPresent()) {
                throw new CommandException("A deployment is already running in --state-dir %s; stop it with bobbin down"
                        .formatted(stateDirectory));
            }
            String bindAddress = Configuration.of(sharedProperties).get(NodeConfig.BIND_ADDRESS);
            if (options.port != 0 && !LoopbackPorts.isFree(bindAddress, options.port)) {
                throw new CommandException("Cannot listen on %s:%d: the port is in use; choose another with --port"
                        .formatted(bindAddress, options.port));
            }
            LocalWarehouses.addWarehouseIds(namedDirectory, sharedProperties, options.mounts);
            for (LocalNode node :
                    directory.findTopology().map(directory::listNodes).orElse(List.of())) {
                if (Files.exists(node.getConfigurationFile())) {
                    LocalClaims.addImporters(directory.root(), node.readConfiguration());
                }
            }
            LocalDeployment deployment = new LocalDeployment(directory, options.createTopology());
            directory.prepare(deployment.topology, sharedProperties);
            for (LocalNode gateway : deployment.getNodes(Role.GATEWAY)) {
                gateway.deleteCoordinatorAddresses();
            }
            deployment.startOrStop();
            return deployment;
        }
    }

    private void startOrStop() throws IOException {
        Thread hook = stopOnExit();
        boolean ready = false;
        try {
            startProcesses();
            try (DeploymentMonitor monitor = new DeploymentMonitor(this)) {
                monitor.awaitReady(START_TIMEOUT);
            }
            LocalClaims.claimWarehouses(
                    directory,
                    getNodes(Role.COORDINATOR).stream()
                            .map(LocalNode::readConfiguration)
                            .toList());
            ready = true;
        } finally {
            if (!ready) {
                stop();
            }
            Runtime.getRuntime().removeShutdownHook(hook);
        }
    }

    private synchronized void startProcesses() throws IOException {
        if (stopped) {
            throw new CommandException("The start was interrupted");
        }
        directory.getSupervisor().start();
        for (LocalNode node : nodes) {
            if (node.role() != Role.GATEWAY) {
                node.getProcess().start();
            }
        }
    }

    /** Stops the deployment when this JVM exits. Returns the shutdown hook. */
    public Thread stopOnExit() {
        Thread hook = new Thread(this::stop, "stop-deployment");
        Runtime.getRuntime().addShutdownHook(hook);
        return hook;
    }

    /** Stops the node gracefully if it runs, starts it again, and waits until it has rejoined. */
    public void restart(LocalNode node, boolean wipe) throws IOException {
        if (!directory.getSupervisor().isAlive()) {
            throw new CommandException(
                    "The deployment in %s is not running; start it with bobbin up".formatted(directory.root()));
        }
        try (Closeable _ = wipe ? node.requestWipe() : null) {
            replaceProcess(node);
        }
        try (DeploymentMonitor monitor = new DeploymentMonitor(this)) {
            monitor.awaitRejoined(node, START_TIMEOUT);
        }
    }

    private static void replaceProcess(LocalNode node) throws IOException {
        ManagedProcess process = node.getProcess();
        Optional<Long> previousPid = process.findPid();
        process.stop(RESTART_STOP_TIMEOUT);
        if (node.role() != Role.GATEWAY) {
            node.wipeIfRequested();
            process.start();
        } else if (!Polling.waitUntil(START_TIMEOUT, () -> !process.findPid().equals(previousPid))) {
            throw new CommandException("The supervisor did not restart " + node.id());
        }
    }

    /** Ends every process and frees the disk space of the clusters. Logs and the gateways' query history stay. */
    public synchronized void stop() {
        stopped = true;
        // The supervisor stops its gateways, which save their history. The other nodes have nothing to save.
        directory.getSupervisor().stop(GATEWAY_STOP_TIMEOUT);
        ManagedProcess.killAll(listProcesses());
        try {
            for (LocalNode node : nodes) {
                if (node.role() != Role.GATEWAY) {
                    node.deleteData();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isRunning() {
        return listProcesses().stream().anyMatch(ManagedProcess::isAlive);
    }

    /** Returns the address that clients use. */
    public URI getUri() {
        Configuration gateway = getNodes(Role.GATEWAY).getFirst().readConfiguration();
        String scheme = gateway.find(GatewayConfig.TLS_KEY_STORE).isPresent() ? "https" : "http";
        return URI.create(
                "%s://%s:%d".formatted(scheme, gateway.get(NodeConfig.HOST), gateway.get(NodeConfig.HTTP_PORT)));
    }

    public List<LocalNode> getNodes() {
        return nodes;
    }

    public List<LocalNode> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public LocalNode getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(
                        () -> new CommandException("Unknown node %s; bobbin status lists the nodes".formatted(nodeId)));
    }

    public Topology getTopology() {
        return topology;
    }

    StateDirectory getDirectory() {
        return directory;
    }

    private List<ManagedProcess> listProcesses() {
        List<ManagedProcess> processes = new ArrayList<>(List.of(directory.getSupervisor()));
        nodes.forEach(node -> processes.add(node.getProcess()));
        return processes;
    }
}
