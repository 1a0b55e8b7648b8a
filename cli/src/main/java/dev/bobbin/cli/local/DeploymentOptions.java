package dev.bobbin.cli.local;

import dev.bobbin.cli.deploy.NodeSpec;
import dev.bobbin.cli.deploy.Topology;
import dev.bobbin.cli.node.JvmOptions;
import dev.bobbin.cli.node.ProcessConfig;
import dev.bobbin.cli.node.PropertyOptions;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.warehouse.MountOptions;
import dev.bobbin.connectors.files.FilesConnector;
import dev.bobbin.connectors.iceberg.config.IcebergConfig;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.config.Units;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.filesystem.StorageConfig;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spool.node.SpoolConfig;
import dev.bobbin.worker.WorkerConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code up} that describe a local deployment. */
public final class DeploymentOptions {
    private static final String HOST = "127.0.0.1";
    private static final int MAX_PORT = 65_535;
    private static final int MAX_NODE_COUNT = 2000;
    private static final long MAX_DEFAULT_BYTES_PER_THREAD = 4L << 30;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Expose DIR/<schema>/<table>/**.parquet as catalog files.")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The port that clients use (default: 8080). 0 picks a free one.")
    int port = 8080;

    @Option(
            names = "--internal-port",
            paramLabel = "PORT",
            description = "The first port for the nodes (default: random).")
    int firstInternalPort;

    @Option(names = "--clusters", paramLabel = "N", description = "Clusters (default: 1).")
    int clusterCount = 1;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Workers a cluster (default: 2 to 4, by the number of cores).")
    int workerCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

    @Option(names = "--spool-nodes", paramLabel = "N", description = "Spool nodes a cluster (default: 3).")
    int spoolNodeCount = 3;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateways (default: 1).")
    int gatewayCount = 1;

    @Option(names = "--racks", paramLabel = "N", description = "Racks that the nodes are spread over (default: 3).")
    int rackCount = 3;

    @Option(
            names = "--worker-threads",
            paramLabel = "N",
            description = "Task threads a worker (default: an equal share of the cores).")
    @Nullable
    Integer workerThreadCount;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            description = "Memory a worker (default: an equal share of half the memory, at most 4GB a thread).")
    @Nullable
    String workerMemory;

    @Option(
            names = "--spool-capacity",
            paramLabel = "SIZE",
            description = "Capacity a spool node (default: the free disk space).")
    @Nullable
    String spoolCapacity;

    @Option(
            names = "--monitor-all",
            description = "Give workers and spool nodes an HTTP port too, for health checks and metrics.")
    boolean monitorAll;

    @Mixin
    MountOptions mounts = new MountOptions();

    @Mixin
    PropertyOptions properties = new PropertyOptions();

    /** Parses arguments in the form that {@code up} takes. The last of a repeated option counts. */
    public static DeploymentOptions parse(List<String> arguments) {
        DeploymentOptions options = new DeploymentOptions();
        new CommandLine(options).setOverwrittenOptionsAllowed(true).parseArgs(arguments.toArray(String[]::new));
        return options;
    }

    /** Validates the options, and returns the properties that all nodes have in common. */
    Map<String, String> createSharedProperties(Path warehouseDirectory) {
        checkRange("--port", port, 0, MAX_PORT);
        checkRange("--internal-port", firstInternalPort, 0, MAX_PORT);
        checkRange("--clusters", clusterCount, 1, MAX_NODE_COUNT);
        checkRange("--workers", workerCount, 1, MAX_NODE_COUNT);
        checkRange("--spool-nodes", spoolNodeCount, 2, MAX_NODE_COUNT);
        checkRange("--gateways", gatewayCount, 1, MAX_NODE_COUNT);
        checkRange("--racks", rackCount, 1, MAX_NODE_COUNT);
        int totalWorkerCount = clusterCount * workerCount;
        int threadCount = workerThreadCount != null
                ? workerThreadCount
                : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), totalWorkerCount);
        checkRange("--worker-threads", threadCount, 1, MAX_NODE_COUNT);
        long memoryBytes = workerMemory != null
                ? parseSize("--worker-memory", workerMemory, JvmOptions.MIN_WORKER_MEMORY_BYTES)
                : Math.clamp(
                        JvmOptions.getMachineMemoryBytes() / 2 / totalWorkerCount,
                        JvmOptions.MIN_WORKER_MEMORY_BYTES,
                        threadCount * MAX_DEFAULT_BYTES_PER_THREAD);

        Map<String, String> shared = new HashMap<>();
        shared.put(WorkerConfig.THREADS.name(), String.valueOf(threadCount));
        shared.put(WorkerConfig.MEMORY.name(), (memoryBytes >> 20) + "MB");
        // The caches share one disk with the spool nodes, whose reported capacity excludes them.
        shared.put(
                WorkerConfig.CACHE_DISK_FRACTION.name(),
                String.valueOf(WorkerConfig.DEFAULT_CACHE_DISK_FRACTION / totalWorkerCount));
        // All nodes share the cores here, so a warm-up would compete with the start-up and with the first queries.
        // Turn it on if the machine is idle for a minute after "up" (journal/jit-warm-up.md).
        shared.put(ProcessConfig.WARM_UP_ROUNDS.name(), "0");
        // It speeds up short queries beside a long one, but any other program on this machine could starve the long
        // one.
        // Turn it on if the machine runs nothing else (journal/slots.md).
        shared.put(WorkerConfig.LOWER_LONG_TASK_PRIORITY.name(), "false");
        if (spoolCapacity != null) {
            shared.put(SpoolConfig.CAPACITY.name(), String.valueOf(parseSize("--spool-capacity", spoolCapacity, 1)));
        }
        if (dataDirectory != null) {
            if (!Files.isDirectory(dataDirectory)) {
                throw new CommandException("--data " + dataDirectory + " is not a directory");
            }
            shared.put("catalog.files.type", "files");
            shared.put(
                    "catalog.files.location",
                    dataDirectory.toAbsolutePath().normalize().toString());
        }
        Map<String, String> configured = properties.load().properties();
        if (!configured.containsKey("catalog.iceberg.type")) {
            shared.put("catalog.iceberg.type", "iceberg");
            shared.put("catalog.iceberg.location", warehouseDirectory.toString());
        }
        shared.putAll(configured);
        for (String catalog : CatalogLoader.findCatalogNames(Configuration.of(shared))) {
            String type = shared.get(
                    CatalogConfig.forCatalog(CatalogConfig.TYPE, catalog).name());
            if ("iceberg-rest".equals(type)
                    && !shared.containsKey(CatalogConfig.forCatalog(StorageConfig.LOCATION, catalog)
                            .name())) {
                shared.putIfAbsent(
                        CatalogConfig.forCatalog(IcebergConfig.REST_REQUEST_LOCATION, catalog)
                                .name(),
                        warehouseDirectory.resolveSibling("rest-requests").toString());
            }
            if ("files".equals(type)) {
                shared.putIfAbsent(
                        CatalogConfig.forCatalog(FilesConnector.SCHEMA_INDEX_LOCATION, catalog)
                                .name(),
                        warehouseDirectory.resolveSibling("schema-indexes").toString());
            }
        }
        for (ConfigKey<?> key : NodeConfig.KEYS) {
            if (shared.containsKey(key.name()) && !key.equals(NodeConfig.BIND_ADDRESS)) {
                throw new CommandException(
                        "--set and --config cannot change " + key.name() + ", which differs between nodes");
            }
        }

        return shared;
    }

    /** Names the nodes and picks their ports. */
    Topology createTopology() {
        PrimitiveIterator.OfInt ports =
                listFreePorts().filter(each -> each != port).iterator();
        int clientPort = port != 0 ? port : takePort(ports);
        List<NodeSpec> nodes = new ArrayList<>();
        for (int number = 1; number <= gatewayCount; number++) {
            nodes.add(new NodeSpec("gateway-" + number, Role.GATEWAY, null, getRack(number), HOST, 0, clientPort));
        }
        for (int clusterNumber = 1; clusterNumber <= clusterCount; clusterNumber++) {
            String cluster = "c" + clusterNumber;
            for (int number = 1; number <= Topology.COORDINATOR_COUNT; number++) {
                nodes.add(createNode(cluster, Role.COORDINATOR, number, takePort(ports), takePort(ports)));
            }
            for (int number = 1; number <= workerCount; number++) {
                nodes.add(createNode(cluster, Role.WORKER, number, 0, monitorAll ? takePort(ports) : 0));
            }
            for (int number = 1; number <= spoolNodeCount; number++) {
                nodes.add(createNode(cluster, Role.SPOOL, number, takePort(ports), monitorAll ? takePort(ports) : 0));
            }
        }
        return new Topology(nodes);
    }

    private IntStream listFreePorts() {
        return firstInternalPort == 0
                ? IntStream.generate(LoopbackPorts::allocatePort)
                : IntStream.rangeClosed(firstInternalPort, MAX_PORT).filter(each -> LoopbackPorts.isFree(HOST, each));
    }

    private int takePort(PrimitiveIterator.OfInt ports) {
        if (!ports.hasNext()) {
            throw new CommandException("Too few ports are free from --internal-port " + firstInternalPort);
        }
        return ports.nextInt();
    }

    private NodeSpec createNode(String cluster, Role role, int number, int rpcPort, int httpPort) {
        return new NodeSpec(
                cluster + "-" + role + "-" + number, role, cluster, getRack(number), HOST, rpcPort, httpPort);
    }

    private String getRack(int nodeNumber) {
        return "r" + ((nodeNumber - 1) % rackCount + 1);
    }

    private static void checkRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new CommandException(
                    "Invalid value %d for %s: expected %d to %d".formatted(value, option, minimum, maximum));
        }
    }

    private static long parseSize(String option, String text, long minimumBytes) {
        try {
            long sizeBytes = Units.parseSize(text);
            if (sizeBytes < minimumBytes) {
                throw new IllegalArgumentException("expected at least " + Units.formatSize(minimumBytes));
            }
            return sizeBytes;
        } catch (IllegalArgumentException e) {
            throw new CommandException("Invalid value '%s' for %s: %s".formatted(text, option, e.getMessage()));
        }
    }
}
