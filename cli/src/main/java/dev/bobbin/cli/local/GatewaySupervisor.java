package dev.bobbin.cli.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.gateway.config.GatewayConfig;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/**
 * Owns the clients' listening socket and keeps the gateways running. They inherit the socket as standard input, so a
 * connection that arrives during a restart waits in the accept queue instead of being refused.
 */
@Command(name = "supervise", hidden = true)
public final class GatewaySupervisor implements Callable<Integer> {
    private static final int ACCEPT_QUEUE_SIZE = 4096;
    private static final int STANDARD_INPUT = 0;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
    /** Applies to a gateway that exited before it had started, which is likely to happen again. */
    private static final Duration FAILED_START_DELAY = Duration.ofSeconds(2);

    @Mixin
    StateDirectoryOption stateDirectory = new StateDirectoryOption();

    @GuardedBy("this")
    private final Map<LocalNode, Process> processes = new LinkedHashMap<>();

    @GuardedBy("this")
    private boolean stopping;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalDeployment deployment = LocalDeployment.open(stateDirectory.path);
        List<LocalNode> gateways = deployment.getNodes(Role.GATEWAY);
        Configuration configuration = gateways.getFirst().readConfiguration();
        try (ServerSocketChannel socket = ServerSocketChannel.open()) {
            bindSocket(socket, configuration);
            replaceStandardInput(socket);
            Map<String, String> addedProperties = new HashMap<>(Map.of(GatewayConfig.INHERIT_SOCKET.name(), "true"));
            addedProperties.putAll(LocalGatewayStore.prepareStore(deployment));
            Runtime.getRuntime().addShutdownHook(new Thread(this::stopGateways, "stop-gateways"));
            for (LocalNode gateway : gateways) {
                Map<String, String> properties =
                        new HashMap<>(gateway.readConfiguration().properties());
                properties.putAll(addedProperties);
                ConfigurationFiles.write(gateway.getConfigurationFile(), Configuration.of(properties));
                startGateway(gateway);
            }
            Files.write(deployment.getDirectory().getSupervisor().getStartedFile(), new byte[0]);
            restartGateways(gateways);
        }
        return ExitCode.OK;
    }

    private void restartGateways(List<LocalNode> gateways) throws IOException, InterruptedException {
        while (!Thread.currentThread().isInterrupted()) {
            for (LocalNode gateway : gateways) {
                if (!isAlive(gateway)) {
                    Thread.sleep(gateway.getProcess().hasStarted() ? Duration.ZERO : FAILED_START_DELAY);
                    startGateway(gateway);
                }
            }
            Thread.sleep(CHECK_INTERVAL);
        }
    }

    private synchronized boolean isAlive(LocalNode gateway) {
        Process process = processes.get(gateway);
        return process != null && process.isAlive();
    }

    private synchronized void startGateway(LocalNode gateway) throws IOException {
        if (!stopping) {
            gateway.wipeIfRequested();
            processes.put(gateway, gateway.getProcess().start(Redirect.INHERIT));
        }
    }

    private synchronized void stopGateways() {
        stopping = true;
        processes.values().forEach(Process::destroy);
        processes.values().forEach(process -> process.onExit().join());
    }

    private static void bindSocket(ServerSocketChannel socket, Configuration configuration) {
        String address = configuration.get(NodeConfig.BIND_ADDRESS);
        int port = configuration.get(NodeConfig.HTTP_PORT);
        try {
            socket.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .bind(new InetSocketAddress(address, port), ACCEPT_QUEUE_SIZE);
        } catch (IOException e) {
            throw new CommandException("Cannot listen on %s:%d: %s".formatted(address, port, e.getMessage()));
        }
    }

    /** A child can inherit only the standard streams, and the JDK has no public way to make a socket one of them. */
    private static void replaceStandardInput(ServerSocketChannel socket) throws IOException {
        Linker linker = Linker.nativeLinker();
        MethodHandle dup2 = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("dup2"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        int result;
        try {
            int descriptor = (int)
                    Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(socket);
            result = (int) dup2.invokeExact(descriptor, STANDARD_INPUT);
        } catch (Throwable e) {
            throw new IOException("Cannot call dup2 on the listening socket", e);
        }
        if (result != STANDARD_INPUT) {
            throw new IOException("dup2 on the listening socket returned " + result);
        }
    }
}
