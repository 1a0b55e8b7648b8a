package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpServer;
import dev.bobbin.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** An OpenID provider that logs in alice without a form. It checks the client's secret and PKCE, and accepts each grant once. */
final class FakeOpenIdProvider implements AutoCloseable {
    static final String CLIENT_SECRET = "client-secret";

    /** The server lets a page of another site navigate only to such a path. */
    private static final String AUTHORIZATION_PATH = "/ui/authorize";

    final Map<String, Object> claimOverrides = new ConcurrentHashMap<>();
    final Set<String> refreshTokens = ConcurrentHashMap.newKeySet();
    volatile int lifetimeSeconds = 3600;
    volatile boolean isAvailable = true;
    volatile boolean hasGroupsClaim = true;

    private record Authorization(String nonce, String codeChallenge) {}

    private final Map<String, Authorization> authorizationsByCode = new ConcurrentHashMap<>();
    private final ECKey key;
    private final HttpServer server;

    FakeOpenIdProvider() throws JOSEException {
        key = new ECKeyGenerator(Curve.P_256).generate();
        Routes routes = new Routes();
        routes.add(
                "GET",
                "/.well-known/openid-configuration",
                _ -> isAvailable ? createMetadata() : HttpReply.ofStatus(503));
        routes.add("GET", "/keys", _ -> HttpReply.ofJson(new JWKSet(key).toJSONObject()));
        routes.add("GET", AUTHORIZATION_PATH, this::authorizeUser);
        routes.add("POST", "/token", call -> isAvailable ? issueTokens(call) : HttpReply.ofStatus(503));
        server = HttpServer.start(
                Configuration.of(Map.of("node.http-port", "0")),
                routes,
                new HttpServer.Options(false, Duration.ZERO, null));
    }

    String getIssuer() {
        return "http://127.0.0.1:" + server.getPort();
    }

    String signToken(Map<String, Object> extraClaims) {
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .issuer(getIssuer())
                .audience("bobbin")
                .subject("4711")
                .claim("preferred_username", "alice")
                .claim("groups", hasGroupsClaim ? List.of("analysts", "Köln, Süd") : null)
                .issueTime(Date.from(Instant.now()))
                .expirationTime(Date.from(Instant.now().plusSeconds(3600)));
        extraClaims.forEach(claims::claim);
        claimOverrides.forEach(claims::claim);
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
        try {
            token.sign(new ECDSASigner(key));
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return token.serialize();
    }

    private HttpReply createMetadata() {
        return HttpReply.ofJson(Map.of(
                "issuer",
                getIssuer(),
                "authorization_endpoint",
                getIssuer() + AUTHORIZATION_PATH,
                "token_endpoint",
                getIssuer() + "/token",
                "jwks_uri",
                getIssuer() + "/keys",
                "subject_types_supported",
                List.of("public")));
    }

    private HttpReply authorizeUser(HttpCall call) {
        UnaryOperator<String> getParameter =
                name -> call.findQueryParameter(name).orElseThrow();
        String code = UUID.randomUUID().toString();
        authorizationsByCode.put(
                code, new Authorization(getParameter.apply("nonce"), getParameter.apply("code_challenge")));
        return HttpReply.ofStatus(302)
                .withHeader(
                        "Location",
                        "%s?code=%s&state=%s"
                                .formatted(getParameter.apply("redirect_uri"), code, getParameter.apply("state")));
    }

    private HttpReply issueTokens(HttpCall call) throws InterruptedException {
        Map<String, String> form = Splitter.on('&').withKeyValueSeparator('=').split(call.readBody());
        Authorization authorization = authorizationsByCode.remove(form.getOrDefault("code", ""));
        boolean isValid = authorization == null
                ? refreshTokens.remove(form.getOrDefault("refresh_token", ""))
                : CodeChallenge.compute(CodeChallengeMethod.S256, new CodeVerifier(form.get("code_verifier")))
                        .getValue()
                        .equals(authorization.codeChallenge());
        if (!isValid
                || !call.findHeader("Authorization")
                        .orElseThrow()
                        .equals("Basic "
                                + Base64.getEncoder().encodeToString(("bobbin:" + CLIENT_SECRET).getBytes(UTF_8)))) {
            return HttpReply.ofContent(400, HttpReply.JSON_TYPE, "{\"error\": \"invalid_grant\"}".getBytes(UTF_8));
        }
        String refreshToken = UUID.randomUUID().toString();
        refreshTokens.add(refreshToken);
        return HttpReply.ofJson(Map.of(
                "access_token",
                "opaque",
                "token_type",
                "Bearer",
                "expires_in",
                lifetimeSeconds,
                "refresh_token",
                refreshToken,
                "id_token",
                signToken(authorization == null ? Map.of() : Map.of("nonce", authorization.nonce()))));
    }

    @Override
    public void close() {
        server.close();
    }
}
