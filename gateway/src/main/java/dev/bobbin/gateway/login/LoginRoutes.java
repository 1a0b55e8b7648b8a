package dev.bobbin.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.gateway.login.OpenIdLogin.LoginLink;
import dev.bobbin.gateway.login.OpenIdLogin.LoginPoll;
import dev.bobbin.gateway.login.OpenIdLogin.RenewedToken;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.Endpoint;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.Routes;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The endpoints under {@code /oauth2}. Each step of a login may reach another gateway. */
public final class LoginRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(LoginRoutes.class);

    /** The Python client polls only five times, with a timeout of 30 s. */
    private static final Duration MAX_POLL_WAIT = Duration.ofSeconds(25);

    private static final LoginResult EXPIRED_RESULT = new LoginResult(null, "The login has expired");

    /** The last response of the token endpoint in Trino's protocol. */
    record LoginResult(@Nullable String token, @Nullable String error) {}

    /** The hidden field of the {@link ConfirmationPage}, which only the browser with the cookie {@code browserId} gets. */
    record LoginConfirmation(String loginId, String browserId, String token) {}

    private final OpenIdLogin login;
    private final RecordCipher cipher;
    private final PendingLogins pendingLogins;

    public LoginRoutes(OpenIdLogin login, Database database) {
        this.login = login;
        cipher = login.getCipher();
        pendingLogins = new PendingLogins(database);
    }

    public void addTo(Routes routes) {
        routes.add("GET", OpenIdLogin.INITIATE_PATH + "{secret}", reportOutages(this::initiateLogin));
        routes.add("GET", OpenIdLogin.CALLBACK_PATH, reportOutages(this::completeLogin));
        routes.add("POST", ConfirmationPage.FORM_PATH, reportOutages(this::confirmLogin));
        routes.add("GET", OpenIdLogin.TOKEN_PATH + "{secret}", this::pollToken);
        routes.add("DELETE", OpenIdLogin.TOKEN_PATH + "{secret}", reportOutages(this::deleteToken));
        routes.add(
                "GET",
                OpenIdLogin.LOGOUT_PATH,
                call -> login.getSessionCookie(call)
                        .setValue(reportOutages(_ -> endProviderSession()).handle(call), ""));
    }

    private HttpReply initiateLogin(HttpCall call) {
        LoginLink link = cipher.decryptRecord(call.getPathParameter("secret"), LoginLink.class)
                .orElseThrow(LoginRoutes::createExpiryError);
        return login.redirectToProvider(call, link.loginId(), "");
    }

    private HttpReply completeLogin(HttpCall call) {
        LoginAttempt attempt = call.findQueryParameter("state")
                .flatMap(state -> cipher.decryptRecord(state, LoginAttempt.class))
                .filter(value -> isFromBrowser(call, value.browserId()))
                .orElseThrow(LoginRoutes::createExpiryError);
        Optional<String> code = call.findQueryParameter("code");
        Optional<LoginSession> session =
                code.flatMap(value -> login.getProvider().redeemCode(value, attempt));
        session.ifPresent(
                value -> LOG.info("User {} has logged in", value.identity().user()));
        String loginId = attempt.loginId();
        if (session.isEmpty()) {
            return refuseLogin(
                    loginId,
                    code.isEmpty()
                            ? "The OpenID provider has refused the login"
                            : "The login has failed. The gateway's log has the reason");
        }
        String token = login.createToken(session.get());
        if (loginId == null) {
            return login.getSessionCookie(call)
                    .setValue(OpenIdLogin.createRedirect(HttpStatus.SEE_OTHER_303, attempt.returnPath()), token);
        }
        // Somebody else can have sent the link, and the provider may log in the user without a form.
        return ConfirmationPage.createReply(
                session.get().identity().user(),
                cipher.encryptRecord(
                        new LoginConfirmation(loginId, attempt.browserId(), token), OpenIdLogin.LOGIN_TIMEOUT));
    }

    private HttpReply confirmLogin(HttpCall call) throws InterruptedException {
        Fields form = new Fields();
        UrlEncoded.decodeTo(call.readBody(), form::add, UTF_8);
        LoginConfirmation confirmation = Optional.ofNullable(form.getValue(ConfirmationPage.SECRET_FIELD))
                .flatMap(secret -> cipher.decryptRecord(secret, LoginConfirmation.class))
                .filter(value -> isFromBrowser(call, value.browserId()))
                .orElseThrow(LoginRoutes::createExpiryError);
        if (!"true".equals(form.getValue(ConfirmationPage.ALLOW_FIELD))) {
            return refuseLogin(confirmation.loginId(), "The user has denied the login");
        }
        saveResult(confirmation.loginId(), new LoginResult(confirmation.token(), null));
        return HttpReply.ofText(HttpStatus.OK_200, "Your client is logged in to Bobbin. You can close this window.");
    }

    private HttpReply refuseLogin(@Nullable String loginId, String error) {
        if (loginId != null) {
            saveResult(loginId, new LoginResult(null, error));
        }
        return HttpReply.ofText(HttpStatus.FORBIDDEN_403, error);
    }

    private void saveResult(String loginId, LoginResult result) {
        pendingLogins.saveResult(loginId, cipher.encryptRecord(result, OpenIdLogin.LOGIN_TIMEOUT));
    }

    private boolean isFromBrowser(HttpCall call, String browserId) {
        return login.getBrowserCookie(call).findValue().equals(Optional.of(browserId));
    }

    private HttpReply pollToken(HttpCall call) throws InterruptedException {
        String secret = call.getPathParameter("secret");
        Optional<LoginPoll> poll = cipher.decryptRecord(secret, LoginPoll.class);
        if (poll.isEmpty()) {
            return HttpReply.ofJson(cipher.decryptRecord(secret, RenewedToken.class)
                    .map(renewed -> new LoginResult(renewed.token(), null))
                    .orElse(EXPIRED_RESULT));
        }
        return pendingLogins
                .awaitResult(poll.get().loginId(), Deadline.after(MAX_POLL_WAIT))
                .map(result -> HttpReply.ofJson(
                        cipher.decryptRecord(result, LoginResult.class).orElse(EXPIRED_RESULT)))
                .orElseGet(() -> HttpReply.ofJson(Map.of("nextUri", login.getBaseUri(call) + call.getPath())));
    }

    private HttpReply deleteToken(HttpCall call) {
        cipher.decryptRecord(call.getPathParameter("secret"), LoginPoll.class)
                .ifPresent(poll -> pendingLogins.deleteResult(poll.loginId()));
        return HttpReply.ofStatus(HttpStatus.NO_CONTENT_204);
    }

    private HttpReply endProviderSession() {
        return login.getProvider()
                .findLogoutUri()
                .map(uri -> OpenIdLogin.createRedirect(HttpStatus.SEE_OTHER_303, uri.toString()))
                .orElseGet(() -> HttpReply.ofText(HttpStatus.OK_200, "You are logged out of Bobbin."));
    }

    private static Endpoint reportOutages(Endpoint endpoint) {
        return call -> {
            try {
                return endpoint.handle(call);
            } catch (BobbinException e) {
                return HttpReply.ofText(
                        HttpStatus.SERVICE_UNAVAILABLE_503, e.getFailure().message());
            } catch (StoreUnavailableException _) {
                return HttpReply.ofText(HttpStatus.SERVICE_UNAVAILABLE_503, "The gateways' store is unavailable");
            }
        };
    }

    private static HttpStatusException createExpiryError() {
        return new HttpStatusException(
                HttpStatus.BAD_REQUEST_400, "This login has expired, or began in another browser. Start it again");
    }
}
