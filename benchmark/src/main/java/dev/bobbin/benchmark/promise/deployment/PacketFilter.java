package dev.bobbin.benchmark.promise.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.core.config.NodeConfig;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Drops the packets of the RPC connections that some nodes open to others, with {@code nft}. Connections that are opened in the
 * other direction still work. Each of {@code nodes} runs with a group ID of its own, by which a rule selects its sockets.
 */
record PacketFilter(List<LocalNode> nodes) {
    private static final String TABLE = "table inet promise_check";
    private static final int FIRST_GROUP_ID = 61_000;

    /** Keeps the rules out of the machine's own network namespace. */
    static void requireIsolatedNetwork() throws IOException {
        List<String> names = NetworkInterface.networkInterfaces()
                .map(NetworkInterface::getName)
                .toList();
        if (!names.equals(List.of("lo"))) {
            throw new CommandException(
                    "--faults partition_* needs a network namespace whose only interface is lo, but found " + names);
        }
    }

    void setGroupAtNextStart(LocalNode node) throws IOException {
        Path commandFile = node.directory().resolve("command");
        List<String> command = new ArrayList<>(List.of("setpriv", "--regid", formatGroupId(node), "--clear-groups"));
        command.addAll(Files.readAllLines(commandFile));
        Files.write(commandFile, command);
    }

    void dropPackets(List<LocalNode> sources, List<LocalNode> destinations) throws IOException, InterruptedException {
        String groupIds = sources.stream().map(this::formatGroupId).collect(joining(","));
        String ports = destinations.stream()
                .map(node -> String.valueOf(node.readConfiguration().get(NodeConfig.RPC_PORT)))
                .collect(joining(","));
        runNft(
                "%s { chain output { type filter hook output priority 0; meta skgid { %s } tcp dport { %s } counter drop; }; }"
                        .formatted(TABLE, groupIds, ports));
    }

    /** Removes the rule. Throws if it has dropped no packet, since the fault then tested nothing. */
    void removeRule() throws IOException, InterruptedException {
        String listing = runNft("list " + TABLE);
        runNft("delete " + TABLE);
        if (listing.contains("packets 0 ")) {
            throw new IOException("The partition dropped no packet: " + listing);
        }
    }

    private String formatGroupId(LocalNode node) {
        return String.valueOf(FIRST_GROUP_ID + nodes.indexOf(node));
    }

    private static String runNft(String command) throws IOException, InterruptedException {
        Process process =
                new ProcessBuilder("nft", command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("nft %s failed: %s".formatted(command, output));
        }
        return output;
    }
}
