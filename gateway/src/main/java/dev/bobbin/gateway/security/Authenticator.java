package dev.bobbin.gateway.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.io.BaseEncoding;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.config.ReloadingFile;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.core.session.UserRoles;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.protocol.ProtocolHeaders;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Identifies the sender of a request by password or JSON Web Token. */
public final class Authenticator {
    private static final String BASIC = "Basic ";
    private static final String BEARER = "Bearer ";
    /** A user name travels in a header, which must not change it. */
    private static final Pattern USER_NAME = Pattern.compile("[!-~]([ -~]{0,254}[!-~])?");

    private final @Nullable ReloadingFile<PasswordFile> passwords;
    private final @Nullable ReloadingFile<JwtVerifier> tokens;
    private final UserRoles roles;

    private final CredentialReceipts receipts;

    /** @throws ConfigurationException if the configuration would expose the deployment */
    public Authenticator(Configuration configuration) {
        PasswordVerifier verifier = new PasswordVerifier();
        passwords = configuration.find(GatewayConfig.PASSWORD_FILE).isEmpty()
                ? null
                : ReloadingFile.open(
                        GatewayConfig.PASSWORD_FILE, configuration, text -> new PasswordFile(text, verifier));
        tokens = configuration.find(GatewayConfig.JWT_KEY_FILE).isEmpty()
                ? null
                : ReloadingFile.open(
                        GatewayConfig.JWT_KEY_FILE,
                        configuration,
                        keys -> new JwtVerifier(
                                keys,
                                configuration.get(GatewayConfig.JWT_ISSUER),
                                configuration.get(GatewayConfig.JWT_AUDIENCE)));
        roles = UserRoles.from(configuration);
        checkExposure(configuration);
        receipts = new CredentialReceipts(
                configuration.find(SecurityConfig.SHARED_SECRET).orElse(""));
    }

    /** Returns the rights of a user whose name has been verified. */
    public Principal getPrincipal(String user) {
        return new Principal(user, isEnabled(), !isEnabled() || roles.isAdmin(user));
    }

    private boolean isEnabled() {
        return passwords != null || tokens != null;
    }

    private void checkExposure(Configuration configuration) {
        if (isEnabled() && configuration.find(SecurityConfig.SHARED_SECRET).isEmpty()) {
            throw new ConfigurationException("Authentication requires %s, or clients could bypass the gateway"
                    .formatted(SecurityConfig.SHARED_SECRET.name()));
        }
        if (NodeConfig.isLoopbackOnly(configuration) || configuration.get(GatewayConfig.ALLOW_INSECURE)) {
            return;
        }
        String prefix = "%s=%s is beyond loopback, which requires "
                .formatted(NodeConfig.BIND_ADDRESS.name(), configuration.get(NodeConfig.BIND_ADDRESS));
        if (!isEnabled()) {
            throw new ConfigurationException(prefix
                    + "%s or %s (or %s=true)"
                            .formatted(
                                    GatewayConfig.PASSWORD_FILE.name(),
                                    GatewayConfig.JWT_KEY_FILE.name(),
                                    GatewayConfig.ALLOW_INSECURE.name()));
        }
        if (configuration.find(GatewayConfig.TLS_KEY_STORE).isEmpty()
                && !configuration.find(GatewayConfig.PUBLIC_URI).orElse("").startsWith("https://")) {
            throw new ConfigurationException(prefix
                    + "%s, or an https %s behind a TLS proxy"
                            .formatted(GatewayConfig.TLS_KEY_STORE.name(), GatewayConfig.PUBLIC_URI.name()));
        }
    }

    /** @throws HttpStatusException with status 401 if the credentials are missing or invalid */
    public Principal authenticate(HttpCall call) throws InterruptedException {
        return getPrincipal(findValidUser(call).orElseThrow(() -> createRefusal(call)));
    }

    /** Like {@link #authenticate}, but also identifies a client whose credentials have expired or were revoked while it polled. */
    public PollingClient identifyPollingClient(HttpCall call) throws InterruptedException {
        if (!isEnabled()) {
            return new PollingClient(authenticate(call), false, "");
        }
        String authorization = getAuthorization(call);
        Optional<String> validUser = findValidUser(call);
        String user = validUser
                .or(() -> receipts.verifyReceipt(call.getPathParameter("slug"), authorization))
                .or(() -> verifyToken(authorization, JwtVerifier::verifyExpired).filter(USER_NAME.asMatchPredicate()))
                .orElseThrow(() -> createRefusal(call));
        return new PollingClient(getPrincipal(user), validUser.isEmpty(), createReceipt(call, user));
    }

    /** Returns the {@link PollingClient#receipt} for the credentials of {@code call}, which have identified {@code user}. */
    public String createReceipt(HttpCall call, String user) {
        return isEnabled() ? receipts.createReceipt(user, getAuthorization(call)) : "";
    }

    /** Returns the exception with status 401 for a request without valid credentials. */
    public HttpStatusException createRefusal(HttpCall call) {
        HttpReply reply = HttpReply.ofText(
                HttpStatus.UNAUTHORIZED_401,
                getAuthorization(call).isEmpty() ? "Authentication is required" : "Invalid credentials");
        return new HttpStatusException(reply.withHeader(
                HttpHeader.WWW_AUTHENTICATE.asString(),
                passwords != null ? "Basic realm=\"Bobbin\"" : "Bearer realm=\"Bobbin\""));
    }

    private static String getAuthorization(HttpCall call) {
        return call.findHeader(HttpHeader.AUTHORIZATION.asString()).orElse("");
    }

    private Optional<String> findValidUser(HttpCall call) throws InterruptedException {
        return isEnabled()
                ? verifyCredentials(getAuthorization(call)).filter(USER_NAME.asMatchPredicate())
                : Optional.of(call.findHeader(ProtocolHeaders.USER).orElse("anonymous"));
    }

    private Optional<String> verifyToken(
            String authorization, BiFunction<JwtVerifier, String, Optional<String>> verification) {
        return tokens != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? verification.apply(
                        tokens.get(), authorization.substring(BEARER.length()).strip())
                : Optional.empty();
    }

    private Optional<String> verifyCredentials(String authorization) throws InterruptedException {
        if (passwords != null && authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
            String encoded = authorization.substring(BASIC.length()).strip();
            if (BaseEncoding.base64().canDecode(encoded)) {
                List<String> parts = Splitter.on(':')
                        .limit(2)
                        .splitToList(decodeCredentials(BaseEncoding.base64().decode(encoded)));
                if (parts.size() == 2 && passwords.get().verify(parts.get(0), parts.get(1))) {
                    return Optional.of(parts.get(0));
                }
            }
        }
        return verifyToken(authorization, JwtVerifier::verify);
    }

    /** Browsers send UTF-8, and the JDBC and Python clients send ISO 8859-1. */
    private static String decodeCredentials(byte[] bytes) {
        return new String(bytes, Utf8.isWellFormed(bytes) ? UTF_8 : ISO_8859_1);
    }
}
