package dev.bobbin.gateway.login;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.nimbusds.oauth2.sdk.id.Identifier;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.config.OpenIdConfig;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Verifies the tokens of OpenID Connect, and tells a client or browser without a valid one how to get one. */
public final class OpenIdLogin {
    public static final String LOGOUT_PATH = "/oauth2/logout";
    static final String CALLBACK_PATH = "/oauth2/callback";
    static final String INITIATE_PATH = "/oauth2/token/initiate/";
    static final String TOKEN_PATH = "/oauth2/token/";
    static final Duration LOGIN_TIMEOUT = Duration.ofMinutes(15);

    private static final Duration RENEWAL_TIMEOUT = Duration.ofMinutes(1);
    private static final int MAX_CACHED_RENEWAL_COUNT = 2000;

    /** The secret in the URL that a client opens in a browser. It does not reveal the {@link LoginPoll}. */
    record LoginLink(String loginId) {}

    /** The secret in the URL that a client polls for its first token. */
    record LoginPoll(String loginId) {}

    /** The secret in the URL at which a client gets a later token, which therefore needs no store. */
    record RenewedToken(String token) {}

    private final OpenIdProvider provider;
    private final RecordCipher cipher;
    private final Optional<String> publicUri;

    /** A provider may accept a refresh token only once, and the concurrent requests of a client all have the same one. */
    private final AsyncCache<LoginSession, Optional<LoginSession>> renewals = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_RENEWAL_COUNT)
            .expireAfterWrite(RENEWAL_TIMEOUT)
            .executor(Thread::startVirtualThread)
            .buildAsync();

    public OpenIdLogin(Configuration configuration) {
        provider = new OpenIdProvider(configuration);
        cipher = new RecordCipher(String.join(
                "\n",
                "login",
                configuration.get(OpenIdConfig.ISSUER),
                configuration.get(SecurityConfig.SHARED_SECRET)));
        publicUri = configuration.find(GatewayConfig.PUBLIC_URI).map(CharMatcher.is('/')::trimTrailingFrom);
    }

    /** Returns the token in a browser's cookie. */
    public Optional<String> findCookieToken(HttpCall call) {
        return getSessionCookie(call).findValue();
    }

    /** Returns the user of a token from a login, or of the provider's access token. It may have expired within {@code maxExpiredAge}. */
    public Optional<UserIdentity> verifyToken(String token, Duration maxExpiredAge) {
        Optional<LoginSession> session = cipher.decryptRecord(token, LoginSession.class);
        return session.isPresent()
                ? session.filter(value ->
                                System.currentTimeMillis() - value.expiryEpochMillis() < maxExpiredAge.toMillis())
                        .map(LoginSession::identity)
                : provider.verifyAccessToken(token, maxExpiredAge);
    }

    /** Returns the reply that replaces an expired {@code token} without the user's help, if the provider agrees. */
    public Optional<HttpReply> renewToken(HttpCall call, String token) {
        return cipher.decryptRecord(token, LoginSession.class)
                .flatMap(this::renewSession)
                .map(this::createToken)
                .map(newToken -> {
                    call.discardBody();
                    if (findCookieToken(call).equals(Optional.of(token))) {
                        return getSessionCookie(call)
                                .setValue(
                                        createRedirect(HttpStatus.TEMPORARY_REDIRECT_307, call.getPathAndQuery()),
                                        newToken);
                    }
                    return createBearerChallenge("x_token_server=\"%s\""
                            .formatted(createUri(call, TOKEN_PATH, new RenewedToken(newToken), RENEWAL_TIMEOUT)));
                });
    }

    /** Returns the reply that starts a login: a redirect for a page of the web UI, and otherwise status 401. */
    public HttpReply createChallenge(HttpCall call) {
        if (call.getPath().startsWith("/ui/") && call.getPath().endsWith(".html")) {
            return redirectToProvider(call, null, call.getPathAndQuery());
        }
        String loginId = new Identifier().getValue();
        return createBearerChallenge("x_redirect_server=\"%s\", x_token_server=\"%s\""
                .formatted(
                        createUri(call, INITIATE_PATH, new LoginLink(loginId), LOGIN_TIMEOUT),
                        createUri(call, TOKEN_PATH, new LoginPoll(loginId), LOGIN_TIMEOUT)));
    }

    /** The cookie ties the login to this browser. Logins in several tabs share it. */
    HttpReply redirectToProvider(HttpCall call, @Nullable String loginId, String returnPath) {
        LoginCookie cookie = getBrowserCookie(call);
        String browserId = cookie.findValue()
                .filter(value -> value.matches("[\\w-]{43}"))
                .orElseGet(() -> new Identifier().getValue());
        LoginAttempt attempt = new LoginAttempt(
                browserId,
                new Identifier().getValue(),
                new CodeVerifier().getValue(),
                getBaseUri(call) + CALLBACK_PATH,
                loginId,
                returnPath);
        URI location = provider.createAuthorizationUri(attempt, cipher.encryptRecord(attempt, LOGIN_TIMEOUT));
        return cookie.setValue(createRedirect(HttpStatus.SEE_OTHER_303, location.toString()), browserId);
    }

    String createToken(LoginSession session) {
        return cipher.encryptRecord(session, JwtVerifier.MAX_EXPIRED_AGE);
    }

    OpenIdProvider getProvider() {
        return provider;
    }

    RecordCipher getCipher() {
        return cipher;
    }

    LoginCookie getSessionCookie(HttpCall call) {
        return new LoginCookie("bobbin-session", call, getBaseUri(call).startsWith("https:"));
    }

    LoginCookie getBrowserCookie(HttpCall call) {
        return new LoginCookie("bobbin-browser", call, getBaseUri(call).startsWith("https:"));
    }

    String getBaseUri(HttpCall call) {
        return publicUri.orElseGet(call::getBaseUri);
    }

    static HttpReply createRedirect(int status, String location) {
        return HttpReply.ofStatus(status).withHeader(HttpHeader.LOCATION.asString(), location);
    }

    private Optional<LoginSession> renewSession(LoginSession session) {
        String refreshToken = session.refreshToken();
        if (!session.hasExpired() || refreshToken == null) {
            return Optional.empty();
        }
        try {
            // A cached successor may have expired too.
            return renewals.get(session, _ -> provider.refreshSession(refreshToken, session.identity()))
                    .join()
                    .flatMap(successor -> successor.hasExpired() ? renewSession(successor) : Optional.of(successor));
        } catch (CompletionException e) {
            throw e.getCause() instanceof BobbinException outage ? outage : e;
        }
    }

    private String createUri(HttpCall call, String path, Record secret, Duration lifetime) {
        return getBaseUri(call) + path + cipher.encryptRecord(secret, lifetime);
    }

    private static HttpReply createBearerChallenge(String parameters) {
        return HttpReply.ofText(HttpStatus.UNAUTHORIZED_401, "The credentials are missing, invalid or expired")
                .withHeader(HttpHeader.WWW_AUTHENTICATE.asString(), "Bearer " + parameters);
    }
}
