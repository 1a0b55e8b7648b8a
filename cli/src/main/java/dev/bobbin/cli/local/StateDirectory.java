package dev.bobbin.cli.local;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.bobbin.cli.deploy.NodeSpec;
import dev.bobbin.cli.deploy.Topology;
import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.cli.node.JvmOptions;
import dev.bobbin.cli.node.PrivateDirectories;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.http.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The files of a local deployment: its topology, a copy of the code, and a directory for each process. */
record StateDirectory(Path root) {
    private static final List<String> SUPERVISOR_JVM_OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Xms16m",
            "-Xmx512m",
            "--enable-native-access=ALL-UNNAMED",
            "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED");

    Optional<Topology> findTopology() throws IOException {
        return Files.exists(getTopologyFile())
                ? Optional.of(Json.MAPPER.readValue(Files.readString(getTopologyFile()), Topology.class))
                : Optional.empty();
    }

    List<LocalNode> listNodes(Topology topology) {
        return topology.nodes().stream().map(this::getNode).toList();
    }

    Path getLockFile() {
        return root.resolve("lock");
    }

    ManagedProcess getSupervisor() {
        return new ManagedProcess(getSupervisorDirectory());
    }

    Path getGatewayStoreDirectory() {
        return getSupervisorDirectory().resolve("store");
    }

    /** Returns the location of the catalog {@code iceberg}, which all clusters share and every restart keeps. */
    Path getWarehouseDirectory() {
        return root.resolve("warehouse");
    }

    /** Writes every file that the processes need. Only the gateways keep the data of an earlier deployment. */
    void prepare(Topology topology, Map<String, String> sharedProperties) throws IOException {
        Files.writeString(
                getTopologyFile(), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(topology));
        for (Path directory : List.of(getSupervisorDirectory(), getNodesDirectory())) {
            PrivateDirectories.createDirectory(directory);
        }
        Path classPathFile = copyCode();
        getSupervisor()
                .saveCommand(
                        SUPERVISOR_JVM_OPTIONS, classPathFile, List.of("supervise", "--state-dir", root.toString()));
        Files.deleteIfExists(getSupervisor().getLogFile());
        for (NodeSpec spec : topology.nodes()) {
            LocalNode node = getNode(spec);
            Files.createDirectories(node.getDataDirectory());
            Files.deleteIfExists(node.getProcess().getLogFile());
            Files.deleteIfExists(node.getProcess().getStartedFile());
            if (node.role() != Role.GATEWAY) {
                node.deleteData();
            }
            Map<String, String> properties = topology.createProperties(spec, node.getDataDirectory());
            properties.putAll(sharedProperties);
            Configuration configuration = Configuration.of(properties);
            ConfigurationFiles.write(node.getConfigurationFile(), configuration);
            List<String> arguments = List.of(
                    "node", node.role().toString(),
                    "--config", node.getConfigurationFile().toString(),
                    "--started-file", node.getProcess().getStartedFile().toString());
            node.getProcess()
                    .saveCommand(JvmOptions.createForSharedCores(node.role(), configuration), classPathFile, arguments);
        }
    }

    private LocalNode getNode(NodeSpec spec) {
        return new LocalNode(
                spec.id(),
                spec.role(),
                spec.cluster(),
                spec.rack(),
                getNodesDirectory().resolve(spec.id()));
    }

    private Path getSupervisorDirectory() {
        return root.resolve("supervisor");
    }

    private Path getNodesDirectory() {
        return root.resolve("nodes");
    }

    private Path getTopologyFile() {
        return root.resolve("topology.json");
    }

    /**
     * Copies Bobbin's own code, so that a rebuild does not change it under the running nodes. Released libraries never
     * change, and stay where they are.
     *
     * @return a JVM argument file with the class path
     */
    private Path copyCode() throws IOException {
        Path codeDirectory = root.resolve("bobbin-code");
        if (Files.exists(codeDirectory)) {
            MoreFiles.deleteRecursively(codeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        Files.createDirectories(codeDirectory);
        List<String> entries = new ArrayList<>();
        for (String entry :
                Splitter.on(File.pathSeparatorChar).omitEmptyStrings().split(System.getProperty("java.class.path"))) {
            Path source = Path.of(entry).toAbsolutePath().normalize();
            if (root.startsWith(source)) {
                throw new CommandException(
                        "The state directory %s is inside class path entry %s".formatted(root, source));
            }
            boolean ownCode =
                    Files.isDirectory(source) || source.getFileName().toString().startsWith("bobbin-");
            entries.add((ownCode
                            ? copyRecursively(
                                    source, codeDirectory.resolve(entries.size() + "-" + source.getFileName()))
                            : source)
                    .toString());
        }
        String classPath =
                String.join(File.pathSeparator, entries).replace("\\", "\\\\").replace("\"", "\\\"");
        return Files.writeString(codeDirectory.resolve("class-path"), "-cp \"" + classPath + "\"\n");
    }

    private static Path copyRecursively(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
        return target;
    }
}
