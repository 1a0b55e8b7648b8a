package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Joiner;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.gateway.security.Authenticator;
import dev.bobbin.gateway.security.PasswordFile;
import java.io.IOException;
import java.net.HttpCookie;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** OpenID Connect, groups and impersonation, as clients and browsers use them. */
class CompanyLoginTest {
    private static final String API_PATH = "/api/v1/clusters";
    private static final String RULES = """
            {"rules": [], "impersonation": [
              {"original_user": ".*", "new_user": "eu_chief", "allow": false},
              {"original_user": "superset_(.*)", "new_user": "$1_.*"}]}""";

    @AutoClose
    private static FakeOpenIdProvider provider;

    @AutoClose
    private static ScriptedDeployment deployment;

    private static Path rulesFile;
    private static RawClient first;
    private static RawClient second;

    private final Map<String, String> cookies = new HashMap<>();

    @BeforeAll
    static void startDeployment(@TempDir Path directory) throws IOException, JOSEException {
        provider = new FakeOpenIdProvider();
        deployment = new ScriptedDeployment(directory, 1, Map.of("security.shared-secret", "a-secret-of-the-test"));
        rulesFile = Files.writeString(directory.resolve("rules.json"), RULES);
        deployment.properties.put("security.admin-users", "root");
        deployment.properties.putAll(Map.of(
                "gateway.store.url",
                "jdbc:sqlite:" + directory.resolve("store.sqlite"),
                "gateway.oauth2.issuer",
                provider.getIssuer(),
                "gateway.oauth2.client-id",
                "bobbin",
                "gateway.oauth2.client-secret",
                FakeOpenIdProvider.CLIENT_SECRET,
                "gateway.oauth2.principal-field",
                "preferred_username",
                "gateway.oauth2.groups-field",
                "groups",
                "gateway.password-file",
                Files.writeString(directory.resolve("passwords"), PasswordFile.createLine("superset_eu", "password"))
                        .toString(),
                "security.group-file",
                Files.writeString(directory.resolve("groups"), "staff:alice,eu_bob\ntools:superset_eu")
                        .toString(),
                "security.access-rules-file",
                rulesFile.toString(),
                "security.directory-has-all-groups",
                "true"));
        first = deployment.startGateway("first");
        second = deployment.startGateway("second");
        Await.until(() -> first.getStatus("GET", "/health/ready") == 200);
    }

    @BeforeEach
    void resetProvider() {
        provider.claimOverrides.clear();
        provider.lifetimeSeconds = 3600;
        provider.isAvailable = true;
        provider.hasGroupsClaim = true;
    }

    @Test
    void clientLogsInAcrossGatewaysAndARestart() {
        HttpResponse<String> challenge = first.send("POST", "/v1/statement", "");
        String callbackPath = authorizeAtProvider(browsePath(second, getChallengePath(challenge, "x_redirect_server")));
        restartSecondGateway();
        assertThat(submitConfirmation(browsePath(second, callbackPath), true).statusCode())
                .isEqualTo(200);

        RawClient client = fetchToken(first, challenge).withHeader("X-Bobbin-Groups", "admins");
        assertThat(runStatement(client))
                .isEqualTo(new UserIdentity("alice", List.of("Köln, Süd", "analysts", "staff")));
    }

    @Test
    void browserLinkDoesNotYieldTheToken() {
        String linkPath = getChallengePath(first.send("GET", API_PATH, ""), "x_redirect_server");
        submitConfirmation(browsePath(first, authorizeAtProvider(browsePath(first, linkPath))), true);
        assertThat(first.getJson(linkPath.replace("initiate/", "")).propertyNames())
                .containsExactly("error");
    }

    @Test
    void clientGetsNoTokenUnlessTheUserConfirms() {
        HttpResponse<String> challenge = first.send("GET", API_PATH, "");
        HttpResponse<String> page = completeLogin(challenge);
        assertThat(page.headers().allValues("Content-Security-Policy"))
                .anyMatch(value -> value.contains("frame-ancestors 'none'"));
        Map<String, String> ownCookies = Map.copyOf(cookies);
        cookies.clear();
        assertThat(submitConfirmation(page, true).statusCode()).isEqualTo(400);
        cookies.putAll(ownCookies);
        assertThat(submitConfirmation(page, false).statusCode()).isEqualTo(403);
        assertThat(first.getJson(getChallengePath(challenge, "x_token_server")).propertyNames())
                .containsExactly("error");
    }

    @Test
    void tokenWithoutTheClaimHasUnknownGroups() {
        provider.hasGroupsClaim = false;
        runWithProperty(
                "security.directory-has-all-groups",
                "false",
                gateway -> assertThat(runStatement(withToken(gateway, provider.signToken(Map.of()))))
                        .isEqualTo(new UserIdentity("alice", null)));
    }

    @Test
    void renewalThatLosesTheClaimNeedsAnotherLogin() {
        RawClient expired = withToken(first, createExpiredToken());
        provider.hasGroupsClaim = false;
        assertThat(getChallengePath(expired.send("GET", API_PATH, ""), "x_redirect_server"))
                .startsWith("/oauth2/token/initiate/");
    }

    @Test
    void tokenAfterItsGracePeriodFollowsAWriteAndReadsNoRows() {
        RawClient valid = withToken(first, provider.signToken(Map.of()));
        RawClient expired =
                withToken(first, provider.signToken(Map.of("exp", Instant.now().getEpochSecond() - 3600)));
        assertThat(expired.getStatus("GET", RawClient.getNextPath(valid.post("pages 2"))))
                .isEqualTo(401);

        JsonNode running = valid.poll(valid.post("INSERT"));
        deployment.getQuery(running).finish(Optional.empty());
        assertThat(expired.finish(running).required("updateType").asString()).isEqualTo("INSERT");
    }

    @Test
    void clientRenewsItsTokenAtAPageAfterTheGracePeriod() {
        String token = createExpiredToken();
        JsonNode submitted = withToken(first, provider.signToken(Map.of())).post("pages 2");
        runWithProperty("gateway.oauth2.expired-token-grace-period", "1ms", gateway -> {
            HttpResponse<String> challenge =
                    withToken(gateway, token).send("GET", RawClient.getNextPath(submitted), "");
            assertThat(fetchToken(gateway, challenge).readLastPage(submitted).has("data"))
                    .isTrue();
        });
    }

    @Test
    void writeIsFollowedToItsOutcomeAfterItsImpersonationRuleIsRemoved() throws IOException {
        RawClient superset = first.withPassword("superset_eu", "password").withUser("eu_bob");
        JsonNode running = superset.poll(superset.post("INSERT"));
        try {
            Files.writeString(rulesFile, "{\"rules\": []}");
            Await.until(() -> superset.post("pages 1").has("error"));
            deployment.getQuery(running).finish(Optional.empty());
            assertThat(superset.finish(running).required("updateType").asString())
                    .isEqualTo("INSERT");
        } finally {
            Files.writeString(rulesFile, RULES);
            Await.until(() -> !superset.post("pages 1").has("error"));
        }
    }

    @Test
    void logsTheAdministratorWhoActsAsAnotherUser() {
        Logger logger = (Logger) LoggerFactory.getLogger(Authenticator.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.INFO);
        try {
            runStatement(withToken(first, provider.signToken(Map.of("preferred_username", "root")))
                    .withUser("eu_bob"));
        } finally {
            logger.detachAppender(appender);
            logger.setLevel(null);
        }
        assertThat(appender.list)
                .extracting(ILoggingEvent::getFormattedMessage)
                .contains("User root acts as user eu_bob");
    }

    @Test
    void callbackNeedsTheBrowserThatStartedTheLogin() {
        String callbackPath = authorizeAtProvider(browsePath(first, "/ui/queries.html"));
        assertThat(first.getStatus("GET", callbackPath)).isEqualTo(400);
        assertThat(browsePath(first, callbackPath).statusCode()).isEqualTo(303);
        assertThat(browsePath(first, callbackPath).statusCode()).isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource({"nonce, other", "aud, other", "iss, https://other.test", "preferred_username, älice"})
    void refusesInvalidIdToken(String claim, String value) {
        provider.claimOverrides.put(claim, value);
        HttpResponse<String> challenge = first.send("GET", API_PATH, "");
        assertThat(completeLogin(challenge).statusCode()).isEqualTo(403);
        assertThat(first.getJson(getChallengePath(challenge, "x_token_server")).propertyNames())
                .containsExactly("error");
    }

    @Test
    void acceptsOnlyValidAccessTokens() {
        assertThat(withToken(first, provider.signToken(Map.of())).getStatus("GET", API_PATH))
                .isEqualTo(200);
        assertThat(List.of(
                        provider.signToken(Map.of("aud", "other")),
                        provider.signToken(Map.of("exp", 1L)),
                        provider.signToken(Map.of()) + "AAAA",
                        "bnVsbA....",
                        "bnVsbA.e30.AA",
                        "text"))
                .extracting(token -> withToken(first, token).getStatus("GET", API_PATH))
                .containsOnly(401);
    }

    @Test
    void repeatedUnknownKeyIdIsNoOutage() {
        String token = new JWSHeader.Builder(JWSAlgorithm.ES256)
                        .keyID("unknown")
                        .build()
                        .toBase64URL() + ".e30.AA";
        assertThat(IntStream.range(0, 5).map(_ -> withToken(first, token).getStatus("GET", API_PATH)))
                .containsOnly(401);
    }

    @Test
    void statementOutlastsItsTokenAndTheProvider() {
        String accessToken = provider.signToken(Map.of());
        String expiredToken = createExpiredToken();
        for (String token : List.of(expiredToken, accessToken)) {
            JsonNode submitted = withToken(first, accessToken).post("pages 2");
            provider.isAvailable = false;
            restartSecondGateway();
            assertThat(withToken(second, token).readLastPage(submitted).has("data"))
                    .isTrue();
            assertThat(withToken(second, token).getStatus("POST", "/v1/statement"))
                    .isEqualTo(503);
        }
    }

    @Test
    void clientRenewsItsTokenWithoutABrowser() {
        RawClient expired = withToken(first, createExpiredToken());
        for (int requestIndex = 0; requestIndex < 2; requestIndex++) {
            HttpResponse<String> challenge = expired.send("POST", "/v1/statement", "pages 1");
            assertThat(challenge.headers().allValues("WWW-Authenticate"))
                    .noneMatch(value -> value.contains("x_redirect_server"));
            assertThat(fetchToken(second, challenge).getStatus("GET", API_PATH)).isEqualTo(200);
        }
    }

    @Test
    void revokedSessionNeedsAnotherLogin() {
        RawClient expired = withToken(first, createExpiredToken());
        provider.refreshTokens.clear();
        assertThat(getChallengePath(expired.send("GET", API_PATH, ""), "x_redirect_server"))
                .startsWith("/oauth2/token/initiate/");
    }

    @Test
    void browserLogsInWithManyGroupsAndLogsOut() {
        provider.claimOverrides.put(
                "groups",
                IntStream.range(0, 500).mapToObj(index -> "group-" + index).toList());
        String pagePath = "/ui/query.html?id=q_c1";
        HttpResponse<String> callback = browsePath(second, authorizeAtProvider(browsePath(first, pagePath)));
        assertThat(callback.headers().firstValue("Location")).hasValue(pagePath);
        assertThat(callback.headers().allValues("Set-Cookie"))
                .allMatch(cookie -> cookie.length() < 4096 && cookie.contains("HttpOnly"));
        assertThat(browsePath(first, pagePath).body()).contains("Log out");

        browsePath(first, "/oauth2/logout");
        assertThat(browsePath(first, API_PATH).statusCode()).isEqualTo(401);
    }

    @Test
    void browserRenewsItsCookie() {
        cookies.put("bobbin-session-0", createExpiredToken());
        assertThat(browsePath(first, API_PATH).headers().firstValue("Location")).hasValue(API_PATH);
        assertThat(browsePath(second, API_PATH).statusCode()).isEqualTo(200);
    }

    @Test
    void impersonationFollowsTheRules() {
        RawClient superset = first.withPassword("superset_eu", "password");
        assertThat(runStatement(superset.withUser("eu_bob"))).isEqualTo(new UserIdentity("eu_bob", List.of("staff")));
        assertThat(runStatement(superset.withUser("eu_eve"))).isEqualTo(new UserIdentity("eu_eve", List.of()));
        assertThat(superset.readLastPage(superset.withUser("eu_bob").post("pages 2"))
                        .has("data"))
                .isTrue();
        for (String user : List.of("eu_chief", "eu_Chief", "eu_Bob", "us_bob")) {
            assertThat(RawClient.getErrorName(
                            superset.finish(superset.withUser(user).post("pages 1"))))
                    .isEqualTo("PERMISSION_DENIED");
        }
        JsonNode otherStatement = withToken(first, provider.signToken(Map.of())).post("pages 1");
        assertThat(superset.withUser("alice").getStatus("GET", RawClient.getNextPath(otherStatement)))
                .isEqualTo(403);
    }

    private static UserIdentity runStatement(RawClient client) {
        return deployment
                .getQuery(client.readLastPage(client.post("pages 1")))
                .session
                .getIdentity();
    }

    /** Runs {@code check} with a gateway that has another value of a property. */
    private static void runWithProperty(String key, String value, Consumer<RawClient> check) {
        String previous = deployment.properties.put(key, value);
        RawClient gateway = deployment.startGateway("third");
        deployment.properties.compute(key, (_, _) -> previous);
        try {
            Await.until(() -> gateway.getStatus("GET", "/health/ready") == 200);
            check.accept(gateway);
        } finally {
            deployment.stopGateway("third");
        }
    }

    private HttpResponse<String> submitConfirmation(HttpResponse<String> page, boolean allow) {
        String secret = Pattern.compile("name=\"confirmation\" value=\"([^\"]+)")
                .matcher(page.body())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        return first.withHeader(
                        "Cookie", Joiner.on("; ").withKeyValueSeparator('=').join(cookies))
                .withHeader("Sec-Fetch-Site", "same-origin")
                .send("POST", "/oauth2/confirm", "confirmation=%s&allow=%s".formatted(secret, allow));
    }

    private static void restartSecondGateway() {
        deployment.stopGateway("second");
        second = deployment.startGateway("second");
        Await.until(() -> second.getStatus("GET", "/health/ready") == 200);
    }

    /** The outage keeps the refresh token unused while this waits. */
    private String createExpiredToken() {
        provider.lifetimeSeconds = 1;
        HttpResponse<String> challenge = first.send("GET", API_PATH, "");
        submitConfirmation(completeLogin(challenge), true);
        String token = first.getJson(getChallengePath(challenge, "x_token_server"))
                .required("token")
                .asString();
        provider.isAvailable = false;
        Await.until(() -> withToken(second, token).getStatus("GET", API_PATH) == 503);
        resetProvider();
        return token;
    }

    private HttpResponse<String> completeLogin(HttpResponse<String> challenge) {
        return browsePath(
                first, authorizeAtProvider(browsePath(first, getChallengePath(challenge, "x_redirect_server"))));
    }

    private HttpResponse<String> browsePath(RawClient gateway, String path) {
        HttpResponse<String> response = gateway.withHeader(
                        "Cookie", Joiner.on("; ").withKeyValueSeparator('=').join(cookies))
                .withHeader("Sec-Fetch-Site", path.startsWith("/oauth2/callback") ? "cross-site" : "none")
                .withHeader("Sec-Fetch-Mode", "navigate")
                .send("GET", path, "");
        for (String header : response.headers().allValues("Set-Cookie")) {
            HttpCookie cookie = HttpCookie.parse(header).getFirst();
            cookies.compute(cookie.getName(), (_, _) -> cookie.hasExpired() ? null : cookie.getValue());
        }
        return response;
    }

    /** Returns the path and query of the callback. */
    private static String authorizeAtProvider(HttpResponse<String> redirect) {
        URI callback = URI.create(
                first.send("GET", redirect.headers().firstValue("Location").orElseThrow(), "")
                        .headers()
                        .firstValue("Location")
                        .orElseThrow());
        return callback.getRawPath() + "?" + callback.getRawQuery();
    }

    private static RawClient fetchToken(RawClient gateway, HttpResponse<String> challenge) {
        return withToken(
                gateway,
                gateway.getJson(getChallengePath(challenge, "x_token_server"))
                        .required("token")
                        .asString());
    }

    private static RawClient withToken(RawClient gateway, String token) {
        return gateway.withHeader("Authorization", "Bearer " + token);
    }

    private static String getChallengePath(HttpResponse<String> challenge, String parameter) {
        assertThat(challenge.statusCode()).isEqualTo(401);
        return URI.create(Pattern.compile(parameter + "=\"([^\"]+)\"")
                        .matcher(challenge
                                .headers()
                                .allValues("WWW-Authenticate")
                                .toString())
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1))
                .getPath();
    }
}
