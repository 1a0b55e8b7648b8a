package dev.bobbin.testing.gateway;

import static java.util.stream.Collectors.joining;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.gateway.GatewayNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Scripted clusters and in-process gateways that share their configuration. */
final class ScriptedDeployment implements AutoCloseable {
    final List<ScriptedCluster> clusters = new ArrayList<>();
    final Map<String, String> properties = new HashMap<>();

    private final Path directory;
    private final Map<String, GatewayNode> gateways = new HashMap<>();
    private final Map<String, Integer> ports = new HashMap<>();

    ScriptedDeployment(Path directory, int clusterCount, Map<String, String> extraProperties) {
        this.directory = directory;
        properties.putAll(Map.of("gateway.hold-time", "300ms", "gateway.drain-timeout", "0s"));
        properties.putAll(extraProperties);
        for (int number = 1; number <= clusterCount; number++) {
            clusters.add(new ScriptedCluster("c" + number, extraProperties));
        }
        properties.put(
                "gateway.clusters",
                clusters.stream().map(ScriptedCluster::formatDefinition).collect(joining(";")));
    }

    Map<String, String> createGatewayProperties(String name, int port) {
        Map<String, String> all = new HashMap<>(properties);
        all.put("node.http-port", Integer.toString(port));
        all.put("node.data-directory", directory.resolve(name).toString());
        return all;
    }

    /** Starts a gateway, on its previous port if it has run before. */
    RawClient startGateway(String name) {
        GatewayNode gateway = GatewayNode.start(Configuration.of(
                createGatewayProperties(name, ports.computeIfAbsent(name, _ -> LoopbackPorts.allocatePort()))));
        gateways.put(name, gateway);

        return new RawClient(URI.create("http://127.0.0.1:" + gateway.getPort()));
    }

    /** Starts a gateway without authentication, and waits until it knows every cluster's leader. */
    RawClient startReadyGateway(String name) {
        RawClient client = startGateway(name);
        Await.until(() -> client.getJson("/api/v1/clusters").valueStream().allMatch(cluster -> cluster.has("leader")));
        return client;
    }

    void stopGateway(String name) {
        gateways.remove(name).close();
    }

    /**
     * Takes a snapshot of the directories, runs {@code action} on the restarted gateway, stops it, and restores the snapshot. Files
     * are overwritten, so they keep their creation times.
     */
    void rollBackAfter(String gatewayName, List<String> directoryNames, Consumer<RawClient> action) throws IOException {
        stopGateway(gatewayName);
        Map<Path, byte[]> snapshot = new HashMap<>();
        for (Path file : listFiles(directoryNames)) {
            snapshot.put(file, Files.readAllBytes(file));
        }
        action.accept(startReadyGateway(gatewayName));
        stopGateway(gatewayName);
        for (Path file : listFiles(directoryNames)) {
            if (snapshot.containsKey(file)) {
                Files.write(file, snapshot.get(file));
            } else {
                Files.delete(file);
            }
        }
    }

    private List<Path> listFiles(List<String> directoryNames) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .filter(file ->
                            directoryNames.stream().map(directory::resolve).anyMatch(file::startsWith))
                    .toList();
        }
    }

    ScriptedQuery getQuery(JsonNode response) {
        QueryId queryId = new QueryId(response.required("id").asString());
        return clusters.stream()
                .filter(cluster -> cluster.id.equals(queryId.getClusterId()))
                .findFirst()
                .orElseThrow()
                .queries
                .get(queryId);
    }

    @Override
    public void close() {
        gateways.values().forEach(GatewayNode::close);
        clusters.forEach(ScriptedCluster::close);
    }
}
