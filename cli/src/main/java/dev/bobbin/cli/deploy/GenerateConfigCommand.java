package dev.bobbin.cli.deploy;

import com.google.common.net.InetAddresses;
import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.cli.node.PropertyOptions;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.warehouse.CreateWarehouseCommand;
import dev.bobbin.cli.warehouse.MountOptions;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.worker.WorkerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "generate-config",
        description = "Write DIR/<host>/<role>.properties for every node in a list of hosts.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class GenerateConfigCommand implements Callable<Integer> {
    private static final int MAX_BASE_PORT = 65_530;

    /** Leaves an eighth of the machine to the spool node, and a quarter to the page cache. */
    private static final String MEMORY_FRACTION_BESIDE_SPOOL_NODE = "0.625";

    @Parameters(
            index = "0",
            paramLabel = "HOSTS",
            description = "A file with lines of HOST ROLE[,ROLE...] [RACK [CLUSTER]].")
    Path hostsFile;

    @Parameters(index = "1", paramLabel = "DIR", description = "The output directory.")
    Path outputDirectory;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The gateways' port. The other roles use the next five (default: 8080).")
    int basePort = 8080;

    @Option(
            names = "--data-root",
            paramLabel = "DIR",
            description = "The parent of each role's data directory (default: /var/lib/bobbin).")
    Path dataRoot = Path.of("/var/lib/bobbin");

    @Option(
            names = "--catalogs",
            paramLabel = "FILE",
            description = "A properties file with the catalogs, for which to run warehouse create.")
    List<Path> catalogFiles = new ArrayList<>();

    @Mixin
    MountOptions mounts = new MountOptions();

    @Override
    public Integer call() throws IOException {
        if (basePort < 1 || basePort > MAX_BASE_PORT) {
            throw new CommandException(
                    "Invalid value %d for --port: expected 1 to %d".formatted(basePort, MAX_BASE_PORT));
        }
        Topology topology = HostList.parse(Files.readAllLines(hostsFile), basePort);
        CreateWarehouseCommand.createWarehouses(PropertyOptions.ofFiles(catalogFiles), mounts);
        for (NodeSpec node : topology.nodes()) {
            Map<String, String> properties =
                    topology.createProperties(node, dataRoot.resolve(node.role().toString()));
            properties.put(
                    NodeConfig.BIND_ADDRESS.name(), InetAddresses.isInetAddress(node.host()) ? node.host() : "0.0.0.0");
            if (node.role() == Role.WORKER
                    && topology.nodes().stream()
                            .anyMatch(other ->
                                    other.role() == Role.SPOOL && other.host().equals(node.host()))) {
                properties.put(WorkerConfig.MEMORY_FRACTION.name(), MEMORY_FRACTION_BESIDE_SPOOL_NODE);
            }
            if (node.role() == Role.GATEWAY
                    && topology.nodes().stream()
                            .anyMatch(other -> other.role() == Role.GATEWAY && !other.equals(node))) {
                properties.put(GatewayConfig.STORE_SHARED.name(), "true");
            }
            Path hostDirectory = Files.createDirectories(outputDirectory.resolve(node.host()));
            ConfigurationFiles.write(hostDirectory.resolve(node.role() + ".properties"), Configuration.of(properties));
        }
        System.out.printf(
                "Wrote the configuration of %d nodes to %s.%n", topology.nodes().size(), outputDirectory);
        return ExitCode.OK;
    }
}
