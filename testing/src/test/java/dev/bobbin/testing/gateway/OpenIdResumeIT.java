package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.chrome.ChromeDriver;

/** The web UI's Resume button in a browser that has logged in through OpenID Connect. */
@EnabledIfSystemProperty(named = "chromedriver.executable", matches = ".+")
class OpenIdResumeIT {
    @AutoClose
    private FakeOpenIdProvider provider;

    @AutoClose
    private ScriptedDeployment deployment;

    @AutoClose("quit")
    private ChromeDriver browser;

    private RawClient anonymous;
    private String failedId;

    @BeforeEach
    void start(@TempDir Path directory) throws JOSEException {
        provider = new FakeOpenIdProvider();
        deployment = new ScriptedDeployment(directory, 1, Map.of("security.shared-secret", "a-secret-of-the-test"));
        deployment.properties.putAll(Map.of(
                "gateway.oauth2.issuer", provider.getIssuer(),
                "gateway.oauth2.client-id", "bobbin",
                "gateway.oauth2.client-secret", FakeOpenIdProvider.CLIENT_SECRET,
                "gateway.oauth2.principal-field", "preferred_username",
                "gateway.oauth2.groups-field", "groups"));
        RawClient gateway = deployment.startGateway("gateway");
        anonymous = new RawClient(gateway.http(), gateway.server(), Map.of());
        Await.until(() -> anonymous.getStatus("GET", "/health/ready") == 200);
        browser = WebUiIT.startBrowser();
    }

    @Test
    void resumesAsTheLoggedInUser() {
        openFailedQuery();

        clickResumeAndAssertOneCall();
    }

    @Test
    void renewsAnExpiredLoginAndResumesOnce() {
        openFailedQuery();
        replaceLoginWithExpiredOne();

        clickResumeAndAssertOneCall();
    }

    @Test
    void aLoginThatCannotBeRenewedResumesNothingUntilTheNextClick() {
        openFailedQuery();
        replaceLoginWithExpiredOne();
        provider.refreshTokens.clear();
        provider.isAvailable = true;

        browser.executeScript("window.isFirstLoad = true; document.getElementById('resume').click()");
        Await.until(() -> browser.executeScript("return window.isFirstLoad") == null && hasResumeButton());

        assertThat(listResumeCalls()).isEmpty();
        clickResumeAndAssertOneCall();
    }

    private void openFailedQuery() {
        RawClient client = anonymous.withHeader("Authorization", "Bearer " + provider.signToken(Map.of()));
        ScriptedQuery query = deployment.getQuery(client.poll(client.post("INSERT")));
        query.resumable = true;
        query.finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Limit")));
        failedId = query.id.value();
        browser.get(anonymous.server() + "/ui/query.html?" + failedId);
        Await.until(this::hasResumeButton);
    }

    private boolean hasResumeButton() {
        return Boolean.TRUE.equals(browser.executeScript("return document.getElementById('resume')?.hidden === false"));
    }

    /** The page stops its refreshes, which would renew the login before the click does. */
    private void replaceLoginWithExpiredOne() {
        browser.manage().deleteAllCookies();
        browser.executeCdpCommand(
                "Page.addScriptToEvaluateOnNewDocument", Map.of("source", "requestAnimationFrame = () => {}"));
        provider.lifetimeSeconds = 1;
        browser.get(anonymous.server() + "/ui/query.html?" + failedId);
        Await.until(this::hasResumeButton);
        provider.isAvailable = false;
        RawClient cookieClient = anonymous.withHeader(
                "Authorization",
                "Bearer " + browser.manage().getCookieNamed("bobbin-session-0").getValue());
        Await.until(() -> cookieClient.getStatus("GET", "/api/v1/clusters") == 503);
        provider.lifetimeSeconds = 3600;
    }

    private void clickResumeAndAssertOneCall() {
        provider.isAvailable = true;
        browser.executeScript("document.getElementById('resume').click()");
        Await.until(() -> !browser.getCurrentUrl().endsWith(failedId));

        assertThat(listResumeCalls()).singleElement().satisfies(call -> {
            assertThat(browser.getCurrentUrl()).endsWith(call.id.value());
            assertThat(call.session.user()).isEqualTo("alice");
            assertThat(call.session.groups()).contains("analysts");
        });
    }

    private List<ScriptedQuery> listResumeCalls() {
        return deployment.clusters.getFirst().queries.values().stream()
                .filter(query -> query.sql.contains(failedId))
                .toList();
    }
}
