package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.gateway.security.Authenticator;
import dev.bobbin.gateway.security.PasswordFile;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpServer;
import dev.bobbin.http.InternalToken;
import dev.bobbin.http.Routes;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.QueryListing;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Each access rule of the gateway, with the request that it refuses. */
class GatewaySecurityTest {
    private static final String SECRET = "a-secret-of-the-test";

    @TempDir
    private static Path directory;

    @AutoClose
    private static ScriptedDeployment deployment;

    private static RSAKey signingKey;
    private static RawClient anonymous;
    private static RawClient alice;
    private static RawClient bob;
    private static RawClient admin;

    @BeforeAll
    static void start() throws IOException, JOSEException {
        signingKey = new RSAKeyGenerator(2048).generate();
        deployment = new ScriptedDeployment(
                directory,
                1,
                Map.of(
                        "security.shared-secret",
                        SECRET,
                        "security.admin-users",
                        "root",
                        "gateway.password-file",
                        Files.write(
                                        directory.resolve("passwords"),
                                        Stream.of("alice", "bob", "root")
                                                .map(user -> PasswordFile.createLine(user, user + ":password"))
                                                .toList())
                                .toString(),
                        "gateway.jwt.key-file",
                        Files.writeString(directory.resolve("keys.json"), new JWKSet(signingKey).toString())
                                .toString(),
                        "gateway.jwt.issuer",
                        "issuer"));
        anonymous = deployment.startGateway("gateway");
        alice = anonymous.withPassword("alice", "alice:password");
        bob = anonymous.withPassword("bob", "bob:password");
        admin = anonymous.withPassword("root", "root:password");
        Await.until(() -> anonymous.getStatus("GET", "/health/ready") == 200);
    }

    /** A statement that stays in the shared queue would hold a later test's statement, and fail that test only now and then. */
    @AfterEach
    void checkQueueIsEmpty() {
        assertThat(admin.getJson("/api/v1/queries?cluster=gateway&state=QUEUED"))
                .isEmpty();
    }

    @Test
    void refusesMissingAndInvalidCredentials() {
        String pagePath = getNextPath(alice.post("pages 1"));
        for (RawClient client : List.of(
                anonymous,
                anonymous.withPassword("alice", "bob:password"),
                anonymous.withPassword("eve", "alice:password"),
                anonymous.withHeader("Authorization", "Basic !"))) {
            assertThat(client.getStatus("POST", "/v1/statement")).isEqualTo(401);
            assertThat(Stream.of(pagePath, "/api/v1/queries", "/api/v1/clusters", "/ui/queries.html")
                            .map(path -> client.getStatus("GET", path)))
                    .containsOnly(401);
        }
    }

    @Test
    void onlyTheOwnerAndAdministratorsAttachOrCancel() {
        String queryId = RawClient.getId(alice.finish(alice.post("pages 1")));
        String call = "CALL system.runtime.attach_query('%s')";
        assertThat(getErrorName(bob.finish(bob.post(call.formatted(queryId))))).isEqualTo("PERMISSION_DENIED");
        assertThat(anonymous.getStatus("GET", "/v1/statement/attach/" + queryId))
                .isEqualTo(401);
        assertThat(bob.getStatus("POST", "/api/v1/queries/" + queryId + "/cancel"))
                .isEqualTo(403);
        for (RawClient client : List.of(alice, admin)) {
            assertThat(client.poll(client.poll(client.post(call.formatted(queryId))))
                            .required("data"))
                    .hasSize(100);
        }
        for (String unknownId : List.of("x", "x_c1", "x_c9", "x_gateway")) {
            assertThat(getErrorName(alice.finish(alice.post(call.formatted(unknownId)))))
                    .isEqualTo("NOT_FOUND");
        }
    }

    @Test
    void reloadsPasswordFile() throws IOException {
        Path file = directory.resolve("passwords");
        String original = Files.readString(file);
        RawClient carol = anonymous.withPassword("carol", "pässword");
        Files.writeString(file, original + PasswordFile.createLine("carol", "pässword"));
        Await.until(() -> carol.getStatus("GET", "/api/v1/clusters") == 200);
        Files.writeString(file, original);
        Await.until(() -> carol.getStatus("GET", "/api/v1/clusters") == 401);
    }

    private static JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .subject("alice")
                .issuer("issuer")
                .audience("bobbin")
                .expirationTime(Date.from(Instant.now().plusSeconds(600)));
    }

    private static String sign(JWTClaimsSet.Builder claims, RSAKey key) throws JOSEException {
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims.build());
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }

    @Test
    void acceptsTheTypeOfAnAccessToken() throws JOSEException {
        for (String type : List.of("JWT", "at+jwt", "application/at+jwt", "logout+jwt")) {
            SignedJWT token = new SignedJWT(
                    new JWSHeader.Builder(JWSAlgorithm.RS256)
                            .type(new JOSEObjectType(type))
                            .build(),
                    createClaims().build());
            token.sign(new RSASSASigner(signingKey));
            assertThat(anonymous
                            .withHeader("Authorization", "Bearer " + token.serialize())
                            .getStatus("GET", "/api/v1/clusters"))
                    .as(type)
                    .isEqualTo(type.equals("logout+jwt") ? 401 : 200);
        }
    }

    @Test
    void acceptsOnlyValidTokens() throws JOSEException {
        RawClient client = anonymous.withHeader("Authorization", "Bearer " + sign(createClaims(), signingKey));
        assertThat(client.readLastPage(client.post("pages 1")).has("data")).isTrue();
        List<String> invalidTokens = List.of(
                sign(createClaims(), new RSAKeyGenerator(2048).generate()),
                sign(createClaims().issuer("other"), signingKey),
                sign(createClaims().audience("other"), signingKey),
                sign(createClaims().expirationTime(Date.from(Instant.EPOCH)), signingKey),
                sign(createClaims().expirationTime(null), signingKey),
                new PlainJWT(createClaims().build()).serialize(),
                "text");
        assertThat(invalidTokens)
                .extracting(token ->
                        anonymous.withHeader("Authorization", "Bearer " + token).getStatus("POST", "/v1/statement"))
                .containsOnly(401);
    }

    private static RawClient createExpiredClient(String user, RSAKey key) throws JOSEException {
        JWTClaimsSet.Builder claims = createClaims()
                .subject(user)
                .expirationTime(Date.from(Instant.now().minusSeconds(3600)));
        return anonymous.withHeader("Authorization", "Bearer " + sign(claims, key));
    }

    @Test
    void anExpiredTokenFollowsItsWriteToTheOutcome() throws JOSEException {
        RawClient expired = createExpiredClient("alice", signingKey);
        JsonNode running = expired.poll(alice.poll(alice.post("INSERT")));
        assertThat(createExpiredClient("bob", signingKey).getStatus("GET", getNextPath(running)))
                .isEqualTo(403);
        assertThat(createExpiredClient("alice", new RSAKeyGenerator(2048).generate())
                        .getStatus("GET", getNextPath(running)))
                .isEqualTo(401);
        deployment.getQuery(running).finish(Optional.empty());

        assertThat(expired.finish(running).required("updateType").asString()).isEqualTo("INSERT");
    }

    @Test
    void anExpiredTokenCancelsItsWrite() throws JOSEException {
        JsonNode running = alice.poll(alice.post("INSERT"));

        assertThat(createExpiredClient("alice", signingKey).getStatus("DELETE", getNextPath(running)))
                .isEqualTo(204);
        assertThat(getErrorName(alice.finish(running))).isEqualTo("USER_CANCELED");
    }

    @Test
    void anExpiredTokenEndsAStartedSubmission() throws JOSEException {
        JsonNode submitted = alice.poll(alice.post("CALL system.runtime.submit_query('pages 1')"));

        assertThat(createExpiredClient("alice", signingKey).finish(submitted).has("error"))
                .isFalse();
    }

    @Test
    void anExpiredTokenReadsNeitherRowsNorErrorsNorPlans() throws JOSEException {
        RawClient expired = createExpiredClient("alice", signingKey);
        JsonNode failed = alice.poll(alice.post("INSERT"));
        deployment.getQuery(failed).finish(Optional.of(Failure.of(StandardErrorCode.GENERIC_USER_ERROR, "a value")));
        assertThat(List.of(alice.poll(alice.post("wait")), alice.pollForRows(alice.post("pages 2")), failed))
                .extracting(response -> expired.getStatus("GET", getNextPath(response)))
                .containsOnly(401);

        JsonNode analyzed = alice.poll(alice.post("EXPLAIN"));
        deployment.getQuery(analyzed).finish(Optional.empty());
        assertThat(expired.readLastPage(analyzed).required("data"))
                .singleElement()
                .asString()
                .contains("The change is committed");
        assertThat(Stream.of("/v1/statement/attach/", "/api/v1/queries/")
                        .map(path -> expired.getStatus("GET", path + getId(analyzed))))
                .containsOnly(401);
    }

    @Test
    void aReadContinuesWithValidCredentialsAfterStatus401() throws JOSEException {
        JsonNode firstPage = alice.pollForRows(alice.post("pages 2"));
        assertThat(createExpiredClient("alice", signingKey).getStatus("GET", getNextPath(firstPage)))
                .isEqualTo(401);

        JsonNode secondPage = alice.pollForRows(firstPage);

        assertThat(secondPage.required("data")).isNotEqualTo(firstPage.required("data"));
        assertThat(alice.finish(secondPage).has("error")).isFalse();
    }

    @Test
    void anExpiredTokenStartsNoStatement() throws JOSEException {
        RawClient expired = createExpiredClient("erin", signingKey);
        RawClient erin = admin.withUser("erin");
        assertThat(expired.withUser("erin").getStatus("POST", "/v1/statement")).isEqualTo(401);
        JsonNode ordinary = erin.post("INSERT");
        JsonNode detached = erin.withHeader("X-Trino-Session", "detached=true").post("INSERT");
        assertThat(expired.getStatus("GET", getNextPath(ordinary))).isEqualTo(401);
        assertThat(expired.getStatus("GET", getNextPath(detached))).isEqualTo(401);
        assertThat(List.of(ordinary, detached)).noneMatch(response -> deployment.getQuery(response).started);

        erin.poll(ordinary);
        admin.sendForJson(
                "PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"user\": \"erin\", \"maxLiveQueries\": 1}]}");
        JsonNode queued = erin.post("INSERT");
        assertThat(getId(queued)).endsWith("_gateway");
        assertThat(expired.getStatus("GET", getNextPath(queued))).isEqualTo(401);
        cancelQueued(erin, queued);
    }

    /** A statement that stays in the shared gateway's queue would make a later test's statement wait behind it. */
    private static void cancelQueued(RawClient owner, JsonNode queued) {
        assertThat(owner.getStatus("DELETE", getNextPath(queued))).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({
        "INSERT INTO t VALUES 1, false, 401",
        "/* comment */ explain analyze verbose INSERT INTO t VALUES 1, true, 200",
        "EXPLAIN ANALYZE DELETE FROM t, true, 200",
        "EXPLAIN INSERT INTO t VALUES 1, true, 401",
        "EXPLAIN ANALYZE SELECT 1, true, 401",
        "SELECT 1, true, 401"
    })
    void anExpiredTokenHasTheSameAccessOnALegacyCluster(
            String sql, boolean started, int expectedStatus, @TempDir Path legacyDirectory) throws JOSEException {
        checkLegacyExpiredPoll(sql, started, expectedStatus, legacyDirectory);
    }

    @Test
    void anExpiredTokenFollowsAPreparedAnalyzedWriteOnALegacyCluster(@TempDir Path legacyDirectory)
            throws JOSEException {
        checkLegacyExpiredPoll("EXECUTE IMMEDIATE 'EXPLAIN ANALYZE DELETE FROM t'", true, 200, legacyDirectory);
    }

    /** Like a leader of release 0.2.0, the server runs the statement on any poll, and reports no effect. */
    private static void checkLegacyExpiredPoll(String sql, boolean started, int expectedStatus, Path legacyDirectory)
            throws JOSEException {
        QueryId queryId = new QueryId("q_c1");
        QuerySummary summary = QuerySummary.ofQueued(
                queryId, Session.of("alice", null, null, 0), sql, started ? null : QuerySummary.UNPOLLED_REASON);
        AtomicBoolean polled = new AtomicBoolean();
        Routes routes = new Routes();
        routes.add(
                "GET",
                CoordinatorPaths.CLUSTER,
                _ -> HttpReply.ofJson(new LeaderReport("c1", "coordinator", true, true, 1, null, 8, 0, 0, 0, null)));
        routes.add(
                "GET",
                CoordinatorPaths.QUERIES,
                _ -> HttpReply.ofJson(new QueryListing(0, List.of(), null, null, null)));
        routes.add(
                "GET",
                CoordinatorPaths.QUERIES + "/" + queryId,
                _ -> HttpReply.ofJson(Map.of("summary", summary, "sql", sql)));
        routes.add("GET", StatementResponse.PAGE_PATH, call -> {
            polled.set(true);
            StatementResponse response = new StatementResponse(call.getBaseUri(), queryId, "FINISHED");
            response.setRows("[[\"secret\"]]".getBytes(UTF_8));
            return response.succeed();
        });
        try (HttpServer server = HttpServer.start(
                        Configuration.of(Map.of("node.http-port", "0")),
                        routes,
                        new HttpServer.Options(false, Duration.ZERO, null));
                ScriptedDeployment legacy = new ScriptedDeployment(legacyDirectory, 0, deployment.properties)) {
            legacy.properties.put("gateway.clusters", "c1=http://127.0.0.1:" + server.getPort());
            RawClient gateway = legacy.startGateway("gateway");
            Await.until(() -> gateway.getStatus("GET", "/health/ready") == 200);
            RawClient expired = new RawClient(
                    gateway.http(),
                    gateway.server(),
                    createExpiredClient("alice", signingKey).headers());

            HttpResponse<String> response = expired.send(
                    "GET",
                    StatementResponse.PAGE_PATH
                            .replace("{queryId}", queryId.value())
                            .replaceAll("\\{\\w+}", "0"),
                    "");
            assertThat(polled.get()).isEqualTo(started);
            assertThat(response.statusCode()).isEqualTo(expectedStatus);
            assertThat(response.body()).doesNotContain("secret");
        }
    }

    @Test
    void aRevokedPasswordFollowsItsWriteToTheOutcome() throws IOException {
        JsonNode running = startWriteAndRevokePassword("frank");
        deployment.getQuery(running).finish(Optional.empty());

        assertThat(anonymous
                        .withPassword("frank", "old")
                        .finish(running)
                        .required("updateType")
                        .asString())
                .isEqualTo("INSERT");
    }

    @Test
    void aRevokedPasswordFollowsItsWriteThroughANewGateway() throws IOException {
        JsonNode running = startWriteAndRevokePassword("grace");
        int status = deployment.startGateway("new").withPassword("grace", "old").getStatus("GET", getNextPath(running));
        deployment.stopGateway("new");

        assertThat(status).isEqualTo(200);
    }

    @Test
    void aRevokedSigningKeyFollowsItsWriteToTheOutcome() throws IOException, JOSEException {
        RSAKey key = new RSAKeyGenerator(2048).generate();
        RawClient client = anonymous.withHeader("Authorization", "Bearer " + sign(createClaims(), key));
        JsonNode running = startWriteAndRevokeKey(client, key);
        deployment.getQuery(running).finish(Optional.empty());

        assertThat(client.finish(running).required("updateType").asString()).isEqualTo("INSERT");
    }

    @Test
    void aRevokedSigningKeyFollowsItsWriteThroughANewGateway() throws IOException, JOSEException {
        RSAKey key = new RSAKeyGenerator(2048).generate();
        RawClient client = anonymous.withHeader("Authorization", "Bearer " + sign(createClaims(), key));
        JsonNode running = startWriteAndRevokeKey(client, key);
        int status = new RawClient(client.http(), deployment.startGateway("new").server(), client.headers())
                .getStatus("GET", getNextPath(running));
        deployment.stopGateway("new");

        assertThat(status).isEqualTo(200);
    }

    @Test
    void aReceiptIdentifiesOnlyItsOwnCredentialsAndUser() throws IOException {
        String path = getNextPath(startWriteAndRevokePassword("heidi"));
        RawClient heidi = anonymous.withPassword("heidi", "old");
        Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
        String otherUserPath = path.replace(
                encoder.encodeToString("heidi".getBytes(UTF_8)), encoder.encodeToString("admin".getBytes(UTF_8)));

        assertThat(List.of(
                        anonymous.getStatus("GET", path),
                        anonymous.withPassword("heidi", "other").getStatus("GET", path),
                        heidi.getStatus("GET", otherUserPath),
                        heidi.getStatus("GET", path.replaceFirst("~[^/]*", "~"))))
                .containsOnly(401);
        assertThat(heidi.getStatus("DELETE", path)).isEqualTo(204);
    }

    private static JsonNode startWriteAndRevokeKey(RawClient client, RSAKey key) throws IOException {
        return startWriteAndRevoke(
                client, directory.resolve("keys.json"), new JWKSet(List.of(signingKey, key)).toString());
    }

    private static JsonNode startWriteAndRevokePassword(String user) throws IOException {
        Path file = directory.resolve("passwords");
        return startWriteAndRevoke(
                anonymous.withPassword(user, "old"),
                file,
                Files.readString(file) + PasswordFile.createLine(user, "old"));
    }

    /** The credentials of {@code client} are valid while {@code file} has {@code temporaryContent}. */
    private static JsonNode startWriteAndRevoke(RawClient client, Path file, String temporaryContent)
            throws IOException {
        String original = Files.readString(file);
        Files.writeString(file, temporaryContent);
        Await.until(() -> client.getStatus("GET", "/api/v1/clusters") == 200);
        JsonNode running = client.poll(client.post("INSERT"));
        Files.writeString(file, original);
        Await.until(() -> client.getStatus("GET", "/api/v1/clusters") == 401);
        return running;
    }

    @Test
    void letsOnlyAdminRunQueryAsAnotherUser() {
        assertThat(getErrorName(bob.withUser("alice").post("pages 1"))).isEqualTo("PERMISSION_DENIED");
        assertThat(deployment
                        .getQuery(admin.withUser("alice").post("pages 1"))
                        .session
                        .user())
                .isEqualTo("alice");
    }

    @Test
    void hidesQueryFromOtherUsers() {
        JsonNode query = alice.post("wait");
        String apiPath = "/api/v1/queries/" + getId(query);
        RawClient forger = bob.withHeader("X-Bobbin-Required-Owner", "alice");
        for (String path : List.of(getNextPath(query), apiPath)) {
            assertThat(Stream.of("GET", "DELETE").map(method -> forger.getStatus(method, path)))
                    .containsOnly(403);
        }
        assertThat(bob.getJson("/api/v1/queries").toString()).doesNotContain(getId(query));
        assertThat(bob.getStatus("GET", "/api/v1/queries?user=alice")).isEqualTo(403);
        assertThat(bob.getStatus("GET", "/api/v1/usage")).isEqualTo(403);
        assertThat(alice.getJson("/api/v1/queries").toString()).contains(getId(query));
        assertThat(admin.getStatus("DELETE", apiPath)).isEqualTo(204);
    }

    @Test
    void hidesQueuedQueryFromOtherUsers() {
        RawClient owner = admin.withUser("dora");
        admin.sendForJson(
                "PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"user\": \"dora\", \"maxLiveQueries\": 1}]}");
        owner.poll(owner.post("wait"));
        JsonNode queued = owner.post("wait");
        for (String path : List.of(getNextPath(queued), "/api/v1/queries/" + getId(queued))) {
            assertThat(Stream.of("GET", "DELETE").map(method -> bob.getStatus(method, path)))
                    .containsOnly(403);
        }
        assertThat(getErrorName(bob.post("CALL system.runtime.kill_query('" + getId(queued) + "')")))
                .isEqualTo("PERMISSION_DENIED");
        cancelQueued(owner, queued);
    }

    @Test
    void checksOwnerOfKillThatTheClusterRefuses() {
        JsonNode query = alice.post("wait");
        String kill = "CALL system.runtime.kill_query('" + getId(query) + "')";
        ScriptedCluster cluster = deployment.clusters.getFirst();
        cluster.refusal = Failure.of(StandardErrorCode.QUERY_QUEUE_FULL, "The queue is full");
        try {
            assertThat(getErrorName(bob.post(kill))).isEqualTo("PERMISSION_DENIED");
            assertThat(alice.post(kill).required("updateType").asString()).isEqualTo("CALL");
        } finally {
            cluster.refusal = null;
        }
        assertThat(getErrorName(alice.finish(query))).isEqualTo("ADMINISTRATIVELY_KILLED");
    }

    @Test
    void requiresAdminRoleForAdministration() {
        for (String path :
                List.of("/clusters/c1", "/clusters/c1/drain", "/clusters/c1/nodes/w1/drain", "/routing-rules")) {
            assertThat(alice.getStatus("PUT", "/api/v1" + path)).isEqualTo(403);
        }
        assertThat(alice.getStatus("DELETE", "/api/v1/clusters/c1")).isEqualTo(403);
    }

    @Test
    void refusesDirectRequestsToCoordinator() {
        RawClient direct = new RawClient(
                        deployment.clusters.getFirst().getUris().getFirst())
                .withHeader("Authorization", "Bearer " + SECRET);
        assertThat(direct.getStatus("POST", "/v1/statement")).isEqualTo(403);
        assertThat(Stream.of("/v1/query", "/v1/cluster", getNextPath(alice.post("pages 1")))
                        .map(path -> direct.getStatus("GET", path)))
                .containsOnly(403);
    }

    @Test
    void refusesCrossSiteRequests() {
        assertThat(admin.withHeader("Origin", "http://other.test").getStatus("POST", "/v1/statement"))
                .isEqualTo(403);
        assertThat(admin.withHeader("Origin", "null").getStatus("PUT", "/api/v1/clusters/c1/drain"))
                .isEqualTo(403);
        assertThat(admin.withHeader("Sec-Fetch-Site", "same-site").getStatus("GET", "/api/v1/queries"))
                .isEqualTo(403);
        assertThat(admin.withHeader("Origin", admin.server().toString()).getStatus("GET", "/api/v1/queries"))
                .isEqualTo(200);
        RawClient link = admin.withHeader("Sec-Fetch-Site", "cross-site").withHeader("Sec-Fetch-Mode", "navigate");
        assertThat(link.getStatus("GET", "/ui/query.html")).isEqualTo(200);
        assertThat(link.getStatus("GET", "/ui/../api/v1/queries")).isEqualTo(403);
    }

    private static String sendText(RawClient target, String request) throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), target.server().getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void refusesReboundHostNameOnLoopback() throws IOException {
        String request = "GET /health/live HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n";
        assertThat(sendText(anonymous, request.formatted("rebound.test:80")))
                .startsWith("HTTP/1.1 403")
                .contains("http.allowed-hosts");
        assertThat(sendText(anonymous, request.formatted("localhost:80"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void endsRequestWhoseBodyDoesNotArrive(@TempDir Path ownDirectory) throws IOException {
        try (ScriptedDeployment own =
                new ScriptedDeployment(ownDirectory, 1, Map.of("http.request-read-timeout", "100ms"))) {
            assertThat(sendText(
                            own.startGateway("gateway"),
                            "POST /v1/statement HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\nSEL"))
                    .startsWith("HTTP/1.1 408");
        }
    }

    @Test
    void refusesUnsafeConfigurations() {
        Map<String, String> exposed = Map.of("node.bind-address", "0.0.0.0", "node.http-port", "0");
        assertThatThrownBy(() -> new Authenticator(Configuration.of(exposed)))
                .hasMessageContaining("gateway.password-file");
        assertThatThrownBy(() -> InternalToken.createGuard(Configuration.of(exposed)))
                .hasMessageContaining("security.shared-secret");

        Map<String, String> properties = new HashMap<>(deployment.properties);
        properties.putAll(exposed);
        assertThatThrownBy(() -> new Authenticator(Configuration.of(properties)))
                .hasMessageContaining("gateway.tls.key-store");
        properties.remove("security.shared-secret");
        assertThatThrownBy(() -> new Authenticator(Configuration.of(properties)))
                .hasMessageContaining("bypass the gateway");
    }
}
