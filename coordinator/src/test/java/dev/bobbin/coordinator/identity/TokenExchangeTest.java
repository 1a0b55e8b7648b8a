package dev.bobbin.coordinator.identity;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.identity.TokenMessage.TokenReceived;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.io.ChecksummedFile;
import dev.bobbin.core.io.FileIdentity;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.membership.CoordinatorDiscovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenExchangeTest {
    private final List<Integer> ports = List.of(LoopbackPorts.allocatePort(), LoopbackPorts.allocatePort());
    private Optional<String> originalName;

    @TempDir
    Path root;

    private record RunningNode(RpcTransport transport, TokenExchange tokens) implements AutoCloseable {
        @Override
        public void close() {
            tokens.close();
            transport.close();
        }
    }

    @BeforeEach
    void createToken() {
        try (RunningNode node = startNode(0, "first", ports.get(0))) {
            originalName = node.tokens().findName();
        }
        long creationEpochMillis = System.currentTimeMillis();
        waitUntil("the clock advances", () -> System.currentTimeMillis() > creationEpochMillis);
    }

    @Test
    void restartsAndSingleReplacementsKeepTheIdentity() {
        try (RunningNode restarted = startNode(0, "first", ports.get(0));
                RunningNode _ = startNode(1, "second", ports.get(1))) {
            assertThat(restarted.tokens().findName()).isPresent().isEqualTo(originalName);
            waitUntil("the peer has the token", () -> readName("second").equals(originalName));
        }
        try (RunningNode replacement = startNode(0, "replacement", ports.get(0));
                RunningNode _ = startNode(1, "second", ports.get(1))) {
            waitUntil(
                    "the replacement has the token",
                    () -> readName("replacement").equals(originalName));
            assertThat(replacement.tokens().findName()).isEqualTo(originalName);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerReplacesADamagedToken(boolean isTruncated) throws IOException {
        try (RunningNode _ = startNode(0, "first", ports.get(0))) {
            try (RunningNode _ = startNode(1, "second", ports.get(1))) {
                waitUntil("the peer has the token", () -> readName("second").equals(originalName));
            }
            Path file = root.resolve("second/cluster-token");
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, Arrays.copyOf(content, isTruncated ? content.length / 2 : content.length));
            assertThat(readName("second")).isEmpty();

            try (RunningNode _ = startNode(1, "second", ports.get(1))) {
                waitUntil(
                        "the peer has the token again", () -> readName("second").equals(originalName));
            }
            assertThat(readName("first")).isEqualTo(originalName);
        }
    }

    /** The clone has the original's configuration, and listens on another machine. */
    @Test
    void aCopyOfTheDirectoryHasAnotherIdentityAlthoughItReachesTheOriginal() throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy"));
        for (String name : root.resolve("first").toFile().list()) {
            Files.copy(root.resolve("first", name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        assertThat(readName("copy")).isEmpty();

        try (RunningNode original = startNode(0, "first", ports.get(0));
                RunningNode clone = startNode(1, "copy", 0)) {
            clone.transport()
                    .requestOnce(
                            new NodeAddress("127.0.0.1", ports.get(0)),
                            TokenMessage.PROTOCOL,
                            new TokenMessage.OfferToken(
                                    new NodeAddress("127.0.0.1", ports.get(1)),
                                    new TokenFile(copy).findToken().orElseThrow()),
                            TokenReceived.class,
                            Duration.ofMinutes(1))
                    .join();

            assertThat(clone.tokens().findName()).isNotEqualTo(originalName);
            assertThat(original.tokens().findName()).isEqualTo(originalName);
        }
    }

    @Test
    void anOlderTokenOfARemovedCoordinatorIsIgnored() {
        try (RunningNode member = startNode(0, "first", ports.get(0))) {
            TokenMessage offer = new TokenMessage.OfferToken(
                    new NodeAddress("127.0.0.1", LoopbackPorts.allocatePort()), new TokenMessage.ClusterToken(1, 1));
            member.transport()
                    .requestOnce(
                            new NodeAddress("127.0.0.1", ports.get(0)),
                            TokenMessage.PROTOCOL,
                            offer,
                            TokenReceived.class,
                            Duration.ofMinutes(1))
                    .join();

            assertThat(member.tokens().findName()).isEqualTo(originalName);
        }
    }

    /** A copy of the block device has the same inodes, and another kernel has written it. */
    @Test
    void aTokenOfAnotherBootIsInvalid() throws IOException {
        assertThat(readName("first")).isEqualTo(originalName);
        String mount = FileIdentity.readIdentity(root.resolve("first/cluster-token.anchor"))
                .mount();
        ChecksummedFile file = new ChecksummedFile(root.resolve("first/cluster-token"));

        file.write(file.read().orElseThrow().replace(mount, mount.replaceFirst("[^/]+", "other-boot")));

        assertThat(readName("first")).isEmpty();
    }

    private Optional<String> readName(String directory) {
        return TokenExchange.readIdentity(createConfiguration(0, directory)).findName();
    }

    private RunningNode startNode(int index, String directory, int listenPort) {
        Configuration configuration = createConfiguration(index, directory);
        RpcTransport transport = new RpcTransport(configuration, "test", 1);
        TokenExchange tokens = new TokenExchange(
                configuration, transport, CoordinatorDiscovery.createForCoordinator(configuration, transport));
        transport.listen(listenPort, List.of(tokens.getService()));
        tokens.start();
        return new RunningNode(transport, tokens);
    }

    private Configuration createConfiguration(int index, String directory) {
        return Configuration.of(Map.of(
                "node.rpc-port", ports.get(index).toString(),
                "node.coordinators", "127.0.0.1:" + ports.get(0) + ",127.0.0.1:" + ports.get(1),
                "node.data-directory", root.resolve(directory).toString()));
    }
}
