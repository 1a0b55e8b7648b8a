package dev.bobbin.filesystem;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFile;

/** The two providers of the default chain that load the STS module by reflection, against a mock of STS on loopback. */
class RoleCredentialsTest {
    private static final String ROLE_ARN = "arn:aws:iam::000000000000:role/dummy";

    private final Properties originalProperties =
            (Properties) System.getProperties().clone();
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::assumeRole);
        server.start();
        System.getProperties()
                .putAll(Map.of(
                        "aws.disableEc2Metadata", "true",
                        "aws.region", "us-east-1",
                        "aws.endpointUrlSts",
                                "http://127.0.0.1:" + server.getAddress().getPort()));
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
        System.setProperties(originalProperties);
    }

    @Test
    void exchangesAWebIdentityToken(@TempDir Path directory) throws IOException {
        try (var provider = WebIdentityTokenFileCredentialsProvider.builder()
                .roleArn(ROLE_ARN)
                .webIdentityTokenFile(Files.writeString(directory.resolve("token"), "dummy-token"))
                .build()) {
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("dummy-role-key");
        }
        assertThat(requestBodies).singleElement().asString().contains("WebIdentityToken=dummy-token");
    }

    @Test
    void assumesTheRoleOfAProfile() {
        ProfileFile profiles = ProfileFile.builder()
                .type(ProfileFile.Type.CREDENTIALS)
                .content("""
                        [base]
                        aws_access_key_id = dummy-key
                        aws_secret_access_key = dummy-secret
                        [role]
                        source_profile = base
                        role_arn = %s
                        """.formatted(ROLE_ARN))
                .build();
        try (var provider = ProfileCredentialsProvider.builder()
                .profileFile(profiles)
                .profileName("role")
                .build()) {
            assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("dummy-role-key");
        }
        assertThat(requestBodies).singleElement().asString().contains("Action=AssumeRole&");
    }

    private void assumeRole(HttpExchange exchange) throws IOException {
        String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        requestBodies.add(request);
        String action = request.contains("WebIdentityToken") ? "AssumeRoleWithWebIdentity" : "AssumeRole";
        byte[] response = """
                <%1$sResponse><%1$sResult><Credentials>
                <AccessKeyId>dummy-role-key</AccessKeyId><SecretAccessKey>dummy-role-secret</SecretAccessKey>
                <SessionToken>dummy-session</SessionToken><Expiration>%2$s</Expiration></Credentials>
                <AssumedRoleUser><Arn>arn:aws:sts::000000000000:assumed-role/dummy/node</Arn></AssumedRoleUser>
                </%1$sResult></%1$sResponse>
                """.formatted(action, Instant.now().plusSeconds(3600)).getBytes(UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(200, response.length);
            exchange.getResponseBody().write(response);
        }
    }
}
