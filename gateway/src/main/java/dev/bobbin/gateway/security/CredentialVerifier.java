package dev.bobbin.gateway.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.io.BaseEncoding;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ReloadingFile;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.directory.UserDirectory;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.config.OpenIdConfig;
import dev.bobbin.gateway.login.JwtVerifier;
import dev.bobbin.gateway.login.OpenIdLogin;
import dev.bobbin.http.protocol.SessionHeaders;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Verifies the value of an {@code Authorization} header with each configured method. */
final class CredentialVerifier {
    static final String BEARER = "Bearer ";
    private static final String BASIC = "Basic ";

    private final Optional<Supplier<PasswordFile>> passwordFile;
    private final Optional<Supplier<JwtVerifier>> keyFile;
    private final Optional<OpenIdLogin> openIdLogin;
    private final UserDirectory directory;
    private final Duration gracePeriod;

    CredentialVerifier(Configuration configuration, UserDirectory directory, Optional<OpenIdLogin> openIdLogin) {
        this.directory = directory;
        this.openIdLogin = openIdLogin;
        gracePeriod = configuration.get(OpenIdConfig.EXPIRED_TOKEN_GRACE_PERIOD);
        PasswordVerifier verifier = new PasswordVerifier();
        passwordFile = configuration
                .find(GatewayConfig.PASSWORD_FILE)
                .map(_ -> ReloadingFile.open(
                        GatewayConfig.PASSWORD_FILE, configuration, text -> new PasswordFile(text, verifier)));
        keyFile = configuration
                .find(GatewayConfig.JWT_KEY_FILE)
                .map(_ -> ReloadingFile.open(
                        GatewayConfig.JWT_KEY_FILE,
                        configuration,
                        keys -> JwtVerifier.parseKeySet(keys, configuration)));
    }

    boolean isEnabled() {
        return hasPasswords() || keyFile.isPresent() || openIdLogin.isPresent();
    }

    boolean hasPasswords() {
        return passwordFile.isPresent() || directory.hasPasswords();
    }

    /**
     * @param isPoll whether the request is for the secret URL of a statement, where a token of OpenID Connect has a grace period
     * @throws BobbinException if the LDAP server or the OpenID provider fails
     */
    Optional<UserIdentity> verifyCredentials(String authorization, boolean isPoll) throws InterruptedException {
        List<String> parts = findCredentials(authorization, BASIC)
                .filter(BaseEncoding.base64()::canDecode)
                .map(encoded -> Splitter.on(':')
                        .limit(2)
                        .splitToList(decodeCredentials(BaseEncoding.base64().decode(encoded))))
                .orElse(List.of());
        if (parts.size() == 2
                && SessionHeaders.isValidUser(parts.getFirst())
                && verifyPassword(parts.getFirst(), parts.getLast())) {
            return Optional.of(new UserIdentity(parts.getFirst(), null));
        }
        return findCredentials(authorization, BEARER)
                .flatMap(token -> keyFile.flatMap(file -> file.get().verify(token))
                        .or(() -> openIdLogin.flatMap(
                                login -> login.verifyToken(token, isPoll ? gracePeriod : Duration.ZERO))));
    }

    Optional<UserIdentity> verifyExpiredToken(String authorization) {
        return findCredentials(authorization, BEARER)
                .flatMap(token -> keyFile.flatMap(file -> file.get().verifyExpired(token, JwtVerifier.MAX_EXPIRED_AGE))
                        .or(() -> openIdLogin.flatMap(login -> login.verifyToken(token, JwtVerifier.MAX_EXPIRED_AGE))));
    }

    static Optional<String> findCredentials(String authorization, String scheme) {
        return authorization.regionMatches(true, 0, scheme, 0, scheme.length())
                ? Optional.of(authorization.substring(scheme.length()).strip())
                : Optional.empty();
    }

    /** An LDAP entry cannot take the name of a user in the file, such as the administrator. */
    private boolean verifyPassword(String user, String password) throws InterruptedException {
        PasswordFile file = passwordFile.map(Supplier::get).orElse(null);
        return (file != null && (file.hasUser(user) || !directory.hasPasswords()))
                ? file.verify(user, password)
                : directory.verifyPassword(user, password);
    }

    /** Browsers send UTF-8, and the JDBC and Python clients send ISO 8859-1. */
    private static String decodeCredentials(byte[] bytes) {
        return new String(bytes, Utf8.isWellFormed(bytes) ? UTF_8 : ISO_8859_1);
    }
}
