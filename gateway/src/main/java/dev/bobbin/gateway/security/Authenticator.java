package dev.bobbin.gateway.security;

import com.google.common.base.Strings;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.core.session.UserRoles;
import dev.bobbin.directory.UserDirectory;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.config.OpenIdConfig;
import dev.bobbin.gateway.login.OpenIdLogin;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SessionHeaders;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Identifies the sender of a request, and the user and groups of a statement. */
public final class Authenticator {
    private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
    private static final String BASIC_CHALLENGE = "Basic realm=\"Bobbin\"";

    private final UserDirectory directory;
    private final Optional<OpenIdLogin> openIdLogin;
    private final CredentialVerifier verifier;
    private final Supplier<ImpersonationRules> impersonationRules;
    private final UserRoles roles;
    private final CredentialReceipts receipts;

    /** @throws ConfigurationException if the configuration would expose the deployment */
    public Authenticator(Configuration configuration) {
        directory = new UserDirectory(configuration);
        openIdLogin = configuration.find(OpenIdConfig.ISSUER).map(_ -> new OpenIdLogin(configuration));
        verifier = new CredentialVerifier(configuration, directory, openIdLogin);
        impersonationRules =
                verifier.isEnabled() ? ImpersonationRules.watch(configuration) : () -> ImpersonationRules.NONE;
        roles = UserRoles.from(configuration);
        receipts = new CredentialReceipts(
                configuration.find(SecurityConfig.SHARED_SECRET).orElse(""));
        checkExposure(configuration);
    }

    public Optional<OpenIdLogin> findOpenIdLogin() {
        return openIdLogin;
    }

    /** Returns the rights of a user whose name has been verified. */
    public Principal getPrincipal(String user) {
        return new Principal(user, null, isAdmin(user));
    }

    private boolean isAdmin(String user) {
        return !verifier.isEnabled() || roles.isAdmin(user);
    }

    private void checkExposure(Configuration configuration) {
        if (verifier.isEnabled()
                && configuration.find(SecurityConfig.SHARED_SECRET).isEmpty()) {
            throw new ConfigurationException("Authentication requires %s, or clients could bypass the gateway"
                    .formatted(SecurityConfig.SHARED_SECRET.name()));
        }
        if (NodeConfig.isLoopbackOnly(configuration) || configuration.get(GatewayConfig.ALLOW_INSECURE)) {
            return;
        }
        String prefix = "%s=%s is beyond loopback, which requires "
                .formatted(NodeConfig.BIND_ADDRESS.name(), configuration.get(NodeConfig.BIND_ADDRESS));
        if (!verifier.isEnabled()) {
            throw new ConfigurationException(prefix
                    + "%s, %s, %s or LDAP passwords (or %s=true)"
                            .formatted(
                                    GatewayConfig.PASSWORD_FILE.name(),
                                    GatewayConfig.JWT_KEY_FILE.name(),
                                    OpenIdConfig.ISSUER.name(),
                                    GatewayConfig.ALLOW_INSECURE.name()));
        }
        if (configuration.find(GatewayConfig.TLS_KEY_STORE).isEmpty()
                && !configuration.find(GatewayConfig.PUBLIC_URI).orElse("").startsWith("https://")) {
            throw new ConfigurationException(prefix
                    + "%s, or an https %s behind a TLS proxy"
                            .formatted(GatewayConfig.TLS_KEY_STORE.name(), GatewayConfig.PUBLIC_URI.name()));
        }
    }

    /** @throws HttpStatusException if the credentials are missing or invalid, or with status 503 if they cannot be verified now */
    public Principal authenticate(HttpCall call) throws InterruptedException {
        return findValidPrincipal(call).orElseThrow(() -> createRefusal(call));
    }

    /** Like {@link #authenticate}, but also identifies a client whose credentials have expired or were revoked while it polled. */
    public PollingClient identifyPollingClient(HttpCall call) throws InterruptedException {
        Optional<String> receiptUser = findReceiptUser(call);
        // The removal of an impersonation rule revokes valid credentials for the statement's user.
        Optional<Principal> validPrincipal = findValidPrincipal(call)
                .filter(valid -> receiptUser.map(valid::hasAccess).orElse(true));
        Principal principal = validPrincipal
                .or(() -> receiptUser.map(this::getPrincipal))
                .or(() -> verifier.verifyExpiredToken(getAuthorization(call))
                        .map(identity -> applyImpersonation(identity, call)))
                .orElseThrow(() -> createRefusal(call));
        return new PollingClient(principal, validPrincipal.isEmpty(), createReceipt(call, principal.user()));
    }

    /** Returns the {@link PollingClient#receipt} for the credentials of {@code call}, which have identified {@code user}. */
    public String createReceipt(HttpCall call, String user) {
        return verifier.isEnabled() ? receipts.createReceipt(user, getAuthorization(call)) : "";
    }

    /**
     * Returns the headers of a statement with its user, who is the principal or any that an administrator names, and that user's groups.
     *
     * @throws BobbinException if the principal may not act as the user, or the LDAP server fails
     */
    public HttpFields applySessionUser(Principal principal, HttpFields headers) {
        HttpFields.Mutable result = SessionHeaders.decodeNames(headers).remove(ProtocolHeaders.GROUPS);
        String requested = Strings.nullToEmpty(result.get(ProtocolHeaders.USER)).strip();
        String user = requested.isEmpty() ? principal.user() : requested;
        if (!principal.hasAccess(user)) {
            throw new BobbinException(
                    StandardErrorCode.PERMISSION_DENIED,
                    "User %s cannot run a query as user %s".formatted(principal.user(), user));
        }
        if (verifier.isEnabled()) {
            result.put(ProtocolHeaders.USER, user);
            if (!user.equals(principal.user())) {
                logImpersonation(principal.user(), user);
            }
        }
        List<String> claimedGroups = user.equals(principal.user()) ? principal.claimedGroups() : null;
        List<String> groups = directory
                .addGroups(new UserIdentity(user, directory.hasGroupClaims() ? claimedGroups : List.of()))
                .groups();
        return groups == null ? result : result.put(ProtocolHeaders.GROUPS, SessionHeaders.formatGroups(groups));
    }

    /** Returns the exception for a request without valid credentials. It has status 401, or redirects a browser. */
    public HttpStatusException createRefusal(HttpCall call) {
        String authorization = getAuthorization(call);
        String header = HttpHeader.WWW_AUTHENTICATE.asString();
        if (openIdLogin.isEmpty()) {
            return new HttpStatusException(HttpReply.ofText(
                            HttpStatus.UNAUTHORIZED_401,
                            authorization.isEmpty() ? "Authentication is required" : "Invalid credentials")
                    .withHeader(header, verifier.hasPasswords() ? BASIC_CHALLENGE : "Bearer realm=\"Bobbin\""));
        }
        OpenIdLogin login = openIdLogin.get();
        try {
            HttpReply reply = CredentialVerifier.findCredentials(authorization, CredentialVerifier.BEARER)
                    .flatMap(token -> login.renewToken(call, token))
                    .orElseGet(() -> login.createChallenge(call));
            // A browser would ask for a password.
            return new HttpStatusException(
                    verifier.hasPasswords() && call.findHeader("Sec-Fetch-Site").isEmpty()
                            ? reply.withHeader(header, BASIC_CHALLENGE)
                            : reply);
        } catch (BobbinException e) {
            return createOutageError(e);
        }
    }

    private Optional<Principal> findValidPrincipal(HttpCall call) throws InterruptedException {
        if (!verifier.isEnabled()) {
            return Optional.of(getPrincipal(call.findHeader(ProtocolHeaders.USER)
                    .map(_ -> SessionHeaders.decodeNames(call.getHeaders()).get(ProtocolHeaders.USER))
                    .orElse("anonymous")));
        }
        try {
            return verifier.verifyCredentials(
                            getAuthorization(call),
                            call.findPathParameter("slug").isPresent())
                    .map(identity -> applyImpersonation(identity, call));
        } catch (BobbinException e) {
            // An outage of the identity service does not fail a statement whose credentials it has accepted.
            return Optional.of(getPrincipal(findReceiptUser(call).orElseThrow(() -> createOutageError(e))));
        }
    }

    /** An administrator keeps their own identity, which has access to the queries of all users. */
    private Principal applyImpersonation(UserIdentity identity, HttpCall call) {
        String user = identity.user();
        String requested = findReceiptUser(call)
                .or(() -> call.findHeader(ProtocolHeaders.USER))
                .orElse(user)
                .strip();
        if (requested.equals(user)
                || isAdmin(user)
                || !SessionHeaders.isValidUser(requested)
                || !impersonationRules.get().canImpersonate(user, requested)) {
            return new Principal(user, identity.groups(), isAdmin(user));
        }
        if (call.getMethod().equals("POST")) {
            logImpersonation(user, requested);
        }
        return new Principal(requested, null, false);
    }

    private static void logImpersonation(String originalUser, String newUser) {
        LOG.info("User {} acts as user {}", originalUser, newUser);
    }

    private Optional<String> findReceiptUser(HttpCall call) {
        return call.findPathParameter("slug").flatMap(slug -> receipts.verifyReceipt(slug, getAuthorization(call)));
    }

    private String getAuthorization(HttpCall call) {
        return call.findHeader(HttpHeader.AUTHORIZATION.asString())
                .or(() -> openIdLogin
                        .flatMap(login -> login.findCookieToken(call))
                        .map(CredentialVerifier.BEARER::concat))
                .orElse("");
    }

    private static HttpStatusException createOutageError(BobbinException outage) {
        return new HttpStatusException(
                HttpStatus.SERVICE_UNAVAILABLE_503, outage.getFailure().message());
    }
}
