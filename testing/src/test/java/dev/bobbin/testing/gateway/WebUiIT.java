package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import dev.bobbin.coordinator.api.AttemptState;
import dev.bobbin.coordinator.api.AttemptStatus;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.api.QueryDetails;
import dev.bobbin.coordinator.api.QueryStatus;
import dev.bobbin.coordinator.api.SlotTime;
import dev.bobbin.coordinator.api.StageStatus;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.PostgresServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;
import tools.jackson.databind.JsonNode;

/** The web UI in Debian's Chromium. Screenshots go to {@code target/screenshots}. */
@EnabledIfSystemProperty(named = "chromedriver.executable", matches = ".+")
class WebUiIT {
    private static final String MARKUP = "<img src=x onerror=alert(1)><b>bold</b>";
    private static final int TASK_COUNT = 20_000;
    private static final int SLOT_COUNT = 96;

    @AutoClose
    private static ScriptedDeployment deployment;

    @AutoClose("quit")
    private static ChromeDriver browser;

    private static RawClient client;

    @BeforeAll
    static void start(@TempDir Path directory) {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        client = deployment.startReadyGateway("gateway");
        browser = startBrowser();
    }

    static ChromeDriver startBrowser() {
        return new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(new File(System.getProperty("chromedriver.executable")))
                        .build(),
                new ChromeOptions()
                        .setBinary(Path.of(System.getProperty("chromedriver.executable"))
                                .resolveSibling("chromium")
                                .toFile())
                        .addArguments(
                                "--headless",
                                "--no-sandbox",
                                "--disable-dev-shm-usage",
                                "--window-size=1400,1100",
                                "--disable-background-networking",
                                "--no-proxy-server",
                                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"));
    }

    /** A script error, a refused resource and a request to another host all appear in the browser's log. */
    @AfterEach
    void checkBrowserLog() {
        assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
        assertThat(browser.findElements(By.cssSelector("main img, main b"))).isEmpty();
        browser.get("about:blank");
    }

    private static String getText() {
        return (String) browser.executeScript("return document.body?.innerText ?? ''");
    }

    private static void awaitText(String text) {
        Await.until(() -> getText().contains(text));
    }

    private static void saveScreenshot(String name) throws IOException {
        Files.write(
                Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
                browser.getScreenshotAs(OutputType.BYTES));
    }

    @Test
    void showsNodesByRack() throws IOException {
        deployment.clusters.getFirst().nodes = List.of(
                new NodeStatus("coordinator0", "coordinator", "r1", "h1", 0, NodeState.ACTIVE, true, 0, 0, 0, 0),
                new NodeStatus(MARKUP, "worker", "r1", "h2", 0, NodeState.DEAD, false, 8, 0, 0, 0),
                new NodeStatus("spool1", "spool", "r2", "h3", 0, NodeState.ACTIVE, false, 0, 0, 4096, 1024));
        browser.get(client.server() + "/ui/");
        awaitText("Rack r2");
        assertThat(getText()).contains("Rack r1", MARKUP, "DEAD", "1.0 KB (25%)");
        saveScreenshot("clusters");
    }

    @Test
    void filtersQueriesAndCancelsOne() throws IOException {
        String otherId = getId(client.finish(client.post("fail")));
        JsonNode running = client.poll(client.withUser(MARKUP).post("wait " + MARKUP));
        browser.get(client.server() + "/ui/queries.html");
        awaitText(otherId);
        saveScreenshot("queries");
        browser.findElement(By.name("text")).sendKeys("onerror\n");
        Await.until(() -> getText().contains(getId(running)) && !getText().contains(otherId));
        assertThat(getText()).contains(MARKUP);

        browser.get(running.required("infoUri").asString());
        awaitText("wait " + MARKUP);
        browser.findElement(By.id("cancel")).click();
        awaitText("Query was canceled");
        assertThat(browser.findElement(By.id("state")).getText()).isEqualTo("CANCELED");
        assertThat(getErrorName(client.finish(running))).isEqualTo("USER_CANCELED");
    }

    @Test
    void drawsTimelineOfTwentyThousandTasks() throws IOException {
        deployment.clusters.getFirst().details = WebUiIT::createDetails;
        JsonNode running = client.poll(client.poll(client.post("wait for 20,000 tasks")));
        deployment.getQuery(running).finish(Optional.empty());
        browser.get(running.required("infoUri").asString());
        awaitText("Injected " + MARKUP);
        assertThat(browser.findElements(By.cssSelector("#graph g"))).hasSize(3);
        assertThat(browser.findElements(By.cssSelector("*"))).hasSizeLessThan(1000);
        saveScreenshot("query");
        assertThat(getText()).contains("50 of 400 shown");

        WebElement timeline = browser.findElement(By.id("timeline"));
        new Actions(browser)
                .moveToElement(timeline)
                .clickAndHold()
                .moveByOffset(100, 0)
                .release()
                .moveByOffset(-50, 0)
                .perform();
        Await.until(() -> getText().matches("(?s).*Task \\d\\.\\d+ · worker.*"));
        System.out.println(
                "Milliseconds for each drawing: "
                        + browser.executeScript(
                                "return performance.getEntriesByName('draw-timeline').map(entry => entry.duration.toFixed(1))"));
        browser.findElement(By.id("more-failures")).click();
        assertThat(browser.findElements(By.cssSelector("#failures tbody tr"))).hasSize(400);
    }

    @Test
    void explainsAQueryThatHasExpiredInItsCluster() {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        Set<QueryId> describedIds = ConcurrentHashMap.newKeySet();
        cluster.details = status -> {
            describedIds.add(status.queryId());
            return createRetriedDetails(status);
        };
        JsonNode finished = client.finish(client.post("pages 1"));
        QueryId queryId = new QueryId(getId(finished));
        Await.until(() -> describedIds.contains(queryId));
        cluster.queries.remove(queryId);
        Await.until(() -> client.getJson("/api/v1/queries/" + queryId).has("stages"));

        browser.get(finished.required("infoUri").asString());
        awaitText("Peak task memory");
        assertThat(readFirstRow("stages"))
                .contains(
                        entry("Duration", "7.0 s"),
                        entry("Time skew", "6.0×"),
                        entry("Output skew", "1.1×"),
                        entry("Plan", "Scan shipments"));
        assertThat(readFirstRow("failures"))
                .contains(
                        entry("Worker", "worker1"),
                        entry("Retry", "worker2 (saved)"),
                        entry("Error", "GENERIC_INTERNAL_ERROR: Disk error"));
    }

    @Test
    void keepsProgressAndAnUnconfirmedCancelVisibleWithoutALeader() {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        cluster.details = WebUiIT::createRetriedDetails;
        JsonNode running = client.poll(client.post("wait"));
        Await.until(() -> client.getJson("/api/v1/queries?text=" + getId(running))
                        .at("/0/progress")
                        .asDouble()
                > 0);
        browser.get(running.required("infoUri").asString());
        awaitText("Scan shipments");

        cluster.setLeader(ScriptedCluster.NO_LEADER);
        try {
            awaitText("Cluster c1 has no leader; the progress is the last known");
            assertThat(browser.findElement(By.tagName("progress")).getDomProperty("value"))
                    .isEqualTo("0.25");
            assertThat(getText()).contains("Scan shipments");
            browser.findElement(By.id("cancel")).click();
            awaitText("The cancel was not confirmed. 503");
            deployment.getQuery(running).dropsCancels = true;
        } finally {
            cluster.setLeader(0);
        }
        Await.until(() -> !getText().contains("the last known"));
        assertThat(getText()).contains("The cancel was not confirmed. 503");
        deployment.getQuery(running).dropsCancels = false;
        awaitText("USER_CANCELED");
        Await.until(() -> !browser.findElement(By.id("cancel")).isDisplayed());
        assertThat(getText()).doesNotContain("The cancel was not confirmed");
        assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                .singleElement()
                .asString()
                .contains("/cancel");
    }

    @Test
    void retryNamesTheSavedAttempt() {
        deployment.clusters.getFirst().details = status -> {
            QueryDetails details = createRetriedDetails(status);
            AttemptStatus failed = details.attempts().getFirst();
            List<AttemptStatus> attempts = new ArrayList<>(details.attempts());
            attempts.add(new AttemptStatus(
                    new AttemptId(failed.attemptId().taskId(), 0, 1, 2),
                    1,
                    "worker3",
                    AttemptState.CANCELED,
                    false,
                    failed.endEpochMillis() + 10,
                    failed.endEpochMillis() + 500,
                    1,
                    0,
                    0,
                    null,
                    null));
            return new QueryDetails(status, details.stages(), attempts);
        };
        browser.get(client.finish(client.post("pages 1")).required("infoUri").asString());
        awaitText("Disk error");
        assertThat(readFirstRow("failures")).containsEntry("Retry", "worker2 (saved)");
    }

    @Test
    void stateFilterSelectsTheDisplayedState() {
        RawClient user = client.withUser("erin");
        String failedId = getId(user.finish(user.post("fail")));
        String canceledId = getId(user.poll(user.post("wait")));
        user.getStatus("POST", "/api/v1/queries/" + canceledId + "/cancel");
        Await.until(() -> user.getJson("/api/v1/queries?user=erin&state=FAILED").size() == 2);

        browser.get(client.server() + "/ui/queries.html?user=erin&state=FAILED");
        awaitText(failedId);
        assertThat(getText()).doesNotContain(canceledId);
        browser.findElement(By.xpath("//option[text()='CANCELED']")).click();
        browser.findElement(By.cssSelector("#filter button")).click();
        awaitText(canceledId);
        assertThat(getText()).doesNotContain(failedId);
    }

    @Test
    void zoomedTimelineHasDistinctTicks() {
        browser.get(client.server() + "/ui/queries.html");
        Object labels = browser.executeAsyncScript("""
                const { Timeline } = await import("./timeline.js");
                const canvas = document.body.appendChild(document.createElement("canvas"));
                canvas.style.width = "1020px";
                const labels = [];
                canvas.getContext("2d").fillText = (text) => labels.push(text);
                canvas.setPointerCapture = () => {};
                new Timeline(canvas, () => {}).setAttempts([], 0, 300_000);
                canvas.onpointerdown({ offsetX: 768 });
                canvas.onpointermove({ offsetX: 780 });
                canvas.onpointerup();
                requestAnimationFrame(() => arguments[0](labels));""");
        assertThat(labels)
                .isEqualTo(List.of(
                        "216.0 s", "216.5 s", "217.0 s", "217.5 s", "218.0 s", "218.5 s", "219.0 s", "219.5 s"));
    }

    @Test
    void reportsStaleDataAndAnUnconfirmedCancelWhileTheGatewayIsPaused(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(directory, "--workers=1", "--spool-nodes=2")) {
            RawClient user = new RawClient(cluster.getUri());
            JsonNode running =
                    user.poll(user.post("SELECT count(*) FROM tpch.sf1000.orders WHERE o_comment LIKE '%none%'"));
            browser.get(running.required("infoUri").asString());
            awaitText("RUNNING");

            cluster.pause(cluster.getNode("gateway-1"));
            try {
                browser.findElement(By.id("cancel")).click();
                assertThat(getText()).contains("The gateway has not confirmed the cancel yet");
                awaitText("The gateway does not answer. This page shows the data of");
            } finally {
                cluster.resume(cluster.getNode("gateway-1"));
            }
            awaitText("Query was canceled");
            assertThat(getText()).doesNotContain("not confirmed", "does not answer");
            browser.get("about:blank");
        }
    }

    /** The scan has read every byte of the table, and its rows compress well. Their sort, which takes longer, is held. */
    @Test
    void progressLeavesRoomForTheStagesAfterTheScan(@TempDir Path directory) throws IOException {
        Path holdFile = Files.createFile(directory.resolve("hold"));
        try (ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("state"),
                "--workers=1",
                "--spool-nodes=2",
                "--set=fault-injection.hold-file=" + holdFile)) {
            RawClient user = new RawClient(cluster.getUri());
            JsonNode running = user.poll(
                    user.post(
                            "SELECT max(sha512(to_big_endian_64(n))) FROM (SELECT lag(o_orderkey) OVER (PARTITION BY o_custkey ORDER BY o_orderkey, x) AS n FROM tpch.\"sf0.1\".orders, UNNEST(sequence(1, 80)) t(x))"));
            browser.get(running.required("infoUri").asString());
            Await.until(() ->
                    browser.findElements(By.cssSelector("#stages tbody tr")).size() > 1
                            && readFirstRow("stages").get("Saved tasks").matches("(\\d+) of \\1"));
            Await.until(() -> readFirstRow("stages").get("Tail").matches("\\d.*"));
            Await.until(() -> readFirstRow("slots").get("Computing").matches("\\d+%"));

            assertThat(Double.parseDouble(
                            (String) browser.executeScript("return String(document.querySelector('progress').value)")))
                    .isBetween(0.1, 0.8);

            Files.delete(holdFile);
            user.finish(running);
            awaitText("FINISHED");
            browser.get("about:blank");
        }
    }

    @Test
    void showsHowLongAQueryHasWaitedInTheGateway() {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.post("pages 1");
        try {
            browser.get(client.server() + "/ui/queries.html?text=" + getId(queued));
            awaitText("is draining");
            Await.until(() -> readFirstRow("queries").get("Elapsed").endsWith(" s"));
        } finally {
            client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            client.finish(queued);
        }
    }

    @Test
    void refreshKeepsSelectionFocusAndAClickInProgress() {
        String queryId = getId(client.poll(client.post("wait until selected")));
        browser.get(client.server() + "/ui/queries.html");
        awaitText(queryId);
        WebElement link = browser.findElement(By.linkText(queryId));
        browser.executeScript(
                "arguments[0].focus(); getSelection().selectAllChildren(arguments[0].closest('tr').querySelector('code'))",
                link);

        awaitText(getId(client.post("wait")));
        assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("wait until selected");
        assertThat(browser.switchTo().activeElement()).isEqualTo(link);

        new Actions(browser).clickAndHold(link).perform();
        client.post("wait");
        new Actions(browser).pause(Duration.ofSeconds(3)).release().perform();
        Await.until(() -> browser.getCurrentUrl().endsWith("query.html?" + queryId));
    }

    @Test
    void longUserNameLeavesRoomForTheSql() {
        String queryId = getId(
                client.finish(client.withUser("service-account-".repeat(15)).post("fail")));
        browser.get(client.server() + "/ui/queries.html");
        awaitText(queryId);
        Rectangle cell =
                browser.findElement(By.cssSelector("#queries td:last-child")).getRect();
        Rectangle container = browser.findElement(By.id("queries")).getRect();
        assertThat(cell.width).isGreaterThan(250);
        assertThat(cell.x + cell.width).isLessThanOrEqualTo(container.x + container.width + 1);
    }

    @Test
    void searchIgnoresCaseAndSpacingAndFindsPartialIds() {
        String otherId = getId(client.finish(client.post("SELECT 1")));
        String queryId = getId(client.finish(client.withUser("Dana").post("SELECT *\n    FROM Zürich")));
        Await.until(() -> !client.getJson("/api/v1/queries?state=finished&text=" + queryId)
                .isEmpty());
        for (Map.Entry<String, String> field : List.of(
                entry("text", " * from  ZÜRICH "),
                entry("text", " " + Ascii.toUpperCase(queryId.substring(9))),
                entry("user", "dana "))) {
            browser.get(client.server() + "/ui/queries.html?cluster=C1+");
            awaitText(otherId);
            browser.findElement(By.name(field.getKey())).sendKeys(field.getValue() + "\n");
            Await.until(() -> !getText().contains(otherId) && getText().contains(queryId));
        }
    }

    @Test
    void showsARunningStragglerAndTheRemainingTime() {
        deployment.clusters.getFirst().details = status -> {
            long nowMillis = status.statistics().createdEpochMillis()
                    + status.statistics().elapsedMillis();
            AttemptId attemptId = new AttemptId(new TaskId(status.queryId(), 0, 10), 0, 1, 0);
            return new QueryDetails(
                    status,
                    createRetriedDetails(status).stages(),
                    List.of(new AttemptStatus(
                            attemptId,
                            1,
                            "worker1",
                            AttemptState.RUNNING,
                            false,
                            nowMillis - 100_000,
                            0,
                            1,
                            0,
                            0,
                            null,
                            null)));
        };
        JsonNode running = client.poll(client.post("wait"));
        browser.get(running.required("infoUri").asString());
        awaitText("Scan shipments");

        assertThat(readFirstRow("stages"))
                .contains(entry("Slowest morsel", "100.0 s (running)"), entry("Time skew", "10.0×"));
        assertThat(getText()).contains("25%, about 90.0 s left");
        assertThat(browser.getTitle()).isEqualTo("25% · wait · " + getId(running) + " · Bobbin");
    }

    @Test
    void usagePageNamesAFailingWorkerAndLinksToTheQueries(@TempDir Path directory) throws IOException {
        try (ScriptedDeployment separate = new ScriptedDeployment(directory, 1, Map.of())) {
            separate.clusters.getFirst().details = WebUiIT::createRetriedDetails;
            RawClient user = separate.startReadyGateway("gateway").withUser(MARKUP);
            List<String> queryIds = IntStream.range(0, 3)
                    .mapToObj(_ -> getId(user.finish(user.post("SELECT " + MARKUP))))
                    .toList();
            Await.until(() -> {
                JsonNode usage = user.getJson("/api/v1/usage?from=0&to=" + Long.MAX_VALUE);
                return usage.required("queries").size() == queryIds.size()
                        && !usage.required("spoolPeaks").isEmpty();
            });

            browser.get(user.server() + "/ui/usage.html?from=2020-01-01T00:00&to=2200-01-01T00:00");
            awaitText("Spool of c1: peak 250 B of 1000 B");
            saveScreenshot("usage");
            assertThat(readFirstRow("users")).contains(entry("User", MARKUP), entry("Queries", "3"));
            assertThat(readFirstRow("workers"))
                    .contains(
                            entry("Worker", "worker1"),
                            entry("Finding", "FAILING"),
                            entry("Failed on its peers", "0.0%"));
            browser.findElement(By.linkText(queryIds.getFirst())).click();
            awaitText("Disk error");
            browser.get("about:blank");
        }
    }

    @Test
    void userLinkOfTheUsagePageListsOnlyThatPeriod(@TempDir Path directory) {
        try (ScriptedDeployment separate = new ScriptedDeployment(directory, 1, Map.of())) {
            RawClient user = separate.startReadyGateway("gateway");
            String earlierId = runQueryAt(separate, user, Instant.now().minus(Duration.ofHours(3)));
            String recentId = getId(user.finish(user.post("pages 1")));
            String liveId = getId(user.poll(user.post("wait")));
            Await.until(() -> user.getJson("/api/v1/usage").required("queries").size() == 2);

            browser.get(user.server() + "/ui/usage.html?period=hour");
            awaitText(recentId);
            assertThat(readFirstRow("users")).containsEntry("Queries", "1");
            browser.findElement(By.cssSelector("#users a")).click();

            Await.until(() ->
                    getText().contains("SQL text or query ID") && getText().contains(recentId));
            assertThat(getText()).doesNotContain(earlierId, liveId);
            browser.get("about:blank");
        }
    }

    /** In Berlin, the clocks went back from 03:00 to 02:00 on that night, which therefore has 15 hours. */
    @Test
    void lastNightOfSeveralGatewaysAndClustersSpansAChangeOfDaylightSavingTime(@TempDir Path directory) {
        String storeUrl = EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of()));
        ChromeDriver berlin = startBrowser();
        try (ScriptedDeployment shared = new ScriptedDeployment(
                directory, 2, Map.of("gateway.store.url", storeUrl, "gateway.history.retention", "36500d"))) {
            List<RawClient> gateways = List.of(shared.startReadyGateway("first"), shared.startReadyGateway("second"));
            List<String> times = List.of("24T15:30", "24T16:30", "25T00:30", "25T01:30", "25T06:30", "25T07:30");
            List<String> queryIds = new ArrayList<>();
            for (int index = 0; index < times.size(); index++) {
                Failure refusal = Failure.of(StandardErrorCode.QUERY_QUEUE_FULL, "The queue is full");
                shared.clusters.getFirst().refusal = index < 3 ? null : refusal;
                shared.clusters.getLast().refusal = index < 3 ? refusal : null;
                queryIds.add(runQueryAt(
                        shared, gateways.get(index % 2), Instant.parse("2026-10-%s:00Z".formatted(times.get(index)))));
            }
            berlin.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "Europe/Berlin"));
            berlin.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", """
                    const nowMillis = Date.parse("2026-10-25T11:00:00Z");
                    Date = class extends Date {
                      constructor(millis = nowMillis) { super(millis); }
                      static now() { return nowMillis; }
                    };"""));

            for (String url : List.of(
                    gateways.getFirst().server() + "/ui/usage.html?period=night",
                    gateways.getLast().server() + "/ui/usage.html?from=2026-10-24T18:00&to=2026-10-25T08:00")) {
                berlin.get(url);
                Await.until(
                        () -> !berlin.findElements(By.cssSelector("#users a")).isEmpty());
                assertThat(berlin.findElements(By.cssSelector("#queries td:first-child")))
                        .extracting(WebElement::getText)
                        .containsExactlyInAnyOrderElementsOf(queryIds.subList(1, 5));
                assertThat(berlin.findElement(By.cssSelector("#users td[data-heading=Queries]"))
                                .getText())
                        .isEqualTo("4");
                assertThat(berlin.findElements(By.cssSelector(".bars [title*='1 queries']")))
                        .extracting(bar -> bar.getDomAttribute("title").substring(11, 16))
                        .containsExactly("18:30", "02:30", "02:30", "07:30");
            }
            assertThat(queryIds)
                    .extracting(id -> new QueryId(id).getClusterId())
                    .contains("c1", "c2");
        } finally {
            berlin.quit();
        }
    }

    /** Runs a query while the clusters' clocks show {@code time}, and returns its ID once the usage has it. */
    private static String runQueryAt(ScriptedDeployment target, RawClient user, Instant time) {
        long offsetMillis = time.toEpochMilli() - System.currentTimeMillis();
        target.clusters.forEach(cluster -> cluster.clockOffsetMillis = offsetMillis);
        String queryId = getId(user.finish(user.post("pages 1")));
        Await.until(() -> user.getJson("/api/v1/usage?from=0").toString().contains(queryId));
        target.clusters.forEach(cluster -> cluster.clockOffsetMillis = 0);
        return queryId;
    }

    @Test
    void usagePageListsOnlyTheLostCoordinatorAfterAFailover(@TempDir Path directory) {
        try (ScriptedDeployment separate = new ScriptedDeployment(directory, 1, Map.of())) {
            ScriptedCluster cluster = separate.clusters.getFirst();
            RawClient user = separate.startReadyGateway("gateway");
            Await.until(
                    () -> !user.getJson("/api/v1/usage").required("spoolPeaks").isEmpty());
            cluster.setLeader(ScriptedCluster.NO_LEADER);
            // A new leader has not heard from the workers and spool nodes yet.
            cluster.nodes = List.of(
                    new NodeStatus("coordinator0", "coordinator", "r1", "h1", 0, NodeState.DEAD, false, 0, 0, 0, 0),
                    new NodeStatus("worker1", "worker", "r1", "h2", 0, NodeState.DEAD, false, 0, 0, 0, 0),
                    new NodeStatus("spool1", "spool", "r2", "h3", 0, NodeState.SUSPECTED, false, 0, 0, 0, 0));
            cluster.setLeader(1);
            Await.until(() ->
                    !user.getJson("/api/v1/usage").required("unhealthyNodes").isEmpty());
            cluster.nodes = List.of();

            browser.get(user.server() + "/ui/usage.html");
            awaitText("coordinator0");
            assertThat(getText()).doesNotContain("worker1", "spool1");
            browser.get("about:blank");
        }
    }

    @Test
    void usagePageShowsAPeriodWithoutALeader(@TempDir Path directory) {
        try (ScriptedDeployment separate = new ScriptedDeployment(directory, 1, Map.of())) {
            RawClient user = separate.startReadyGateway("gateway");
            separate.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
            Await.until(() ->
                    !user.getJson("/api/v1/usage").required("unhealthyNodes").isEmpty());

            browser.get(user.server() + "/ui/usage.html");
            awaitText("NO LEADER");
            assertThat(readFirstRow("nodes")).contains(entry("State", "NO LEADER"), entry("Cluster", "c1"));
            browser.get("about:blank");
        }
    }

    @Test
    void stageTimesOmitTheWaitForAResume() {
        deployment.clusters.getFirst().details = status -> {
            QueryDetails details = createRetriedDetails(status);
            long failureEpochMillis = status.statistics().createdEpochMillis()
                    - Duration.ofMinutes(16).toMillis();
            AttemptStatus inherited = new AttemptStatus(
                    new AttemptId(new TaskId(status.queryId(), 0, 1), 0, 1, 0),
                    1,
                    "worker3",
                    AttemptState.FAILED,
                    false,
                    failureEpochMillis - 10_000,
                    failureEpochMillis,
                    1,
                    0,
                    0,
                    null,
                    Failure.of(StandardErrorCode.GENERIC_INTERNAL_ERROR, "Earlier error"));
            return new QueryDetails(
                    status,
                    details.stages(),
                    Stream.concat(Stream.of(inherited), details.attempts().stream())
                            .toList());
        };
        browser.get(client.finish(client.post("pages 1")).required("infoUri").asString());
        awaitText("Earlier error");

        assertThat(readFirstRow("stages")).containsEntry("Duration", "17.0 s");
        assertThat(readFirstRow("failures")).containsEntry("After", "Before the resume");
    }

    @Test
    void doubleClickOnResumeSendsOneCall() {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        String failedId = failResumably();
        browser.get(client.server() + "/ui/query.html?" + failedId);
        Await.until(() -> browser.findElement(By.id("resume")).isDisplayed());

        // Both clicks precede the response, however slow the machine is.
        browser.executeScript("const button = document.getElementById('resume'); button.click(); button.click()");

        Await.until(() -> !browser.getCurrentUrl().endsWith(failedId));
        assertThat(cluster.queries.values())
                .filteredOn(query -> query.sql.contains(failedId))
                .hasSize(1);
    }

    @Test
    void resumeAppearsWhenALeaderReturns() {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        String failedId = failResumably();
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        try {
            browser.get(client.server() + "/ui/query.html?" + failedId);
            awaitText("EXCEEDED_TIME_LIMIT");
            assertThat(browser.findElement(By.id("resume")).isDisplayed()).isFalse();
        } finally {
            cluster.setLeader(0);
        }
        Await.until(() -> browser.findElement(By.id("resume")).isDisplayed());
    }

    @Test
    void historyLinksAFailedQueryToItsLatestRunAfterBothHaveExpired() {
        String failedId = failResumably();
        JsonNode second = client.post("CALL system.runtime.resume_query('%s')".formatted(failedId));
        deployment.getQuery(second).started = true;
        deployment.getQuery(second).finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Limit")));
        String latestId =
                getId(client.finish(client.post("CALL system.runtime.resume_query('%s')".formatted(getId(second)))));
        Await.until(() -> client.getJson("/api/v1/queries?state=FINISHED&text=" + latestId)
                        .size()
                == 1);
        Stream.of(failedId, getId(second), latestId)
                .map(QueryId::new)
                .forEach(deployment.clusters.getFirst().queries::remove);

        browser.get(client.server() + "/ui/query.html?" + failedId);
        awaitText("Resumed as " + latestId + " FINISHED");
        browser.findElement(By.linkText(latestId)).click();
        awaitText("Resumes " + failedId);
        assertThat(getText()).contains("INSERT " + MARKUP);
    }

    private static String failResumably() {
        JsonNode write = client.poll(client.post("INSERT " + MARKUP));
        ScriptedQuery query = deployment.getQuery(write);
        query.resumable = true;
        query.finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Limit")));
        Await.until(() ->
                client.getJson("/api/v1/queries?state=FAILED&text=" + query.id).size() == 1);
        return getId(write);
    }

    @Test
    void formatsWaitReasonsAndErrors() {
        browser.get(client.server() + "/ui/queries.html");
        Object texts = browser.executeAsyncScript("""
                const { formatError, formatWaitReason } = await import("./format.js");
                arguments[0]([
                  formatWaitReason({ waitReason: "a free task slot" }),
                  formatWaitReason({ waitReason: "Cluster c1 has no leader" }),
                  formatError("java.util.concurrent.ExecutionException: java.net.ConnectException: Connection refused"),
                  formatError("Cannot read: java.nio.channels.ClosedChannelException"),
                  formatError("Cannot cast 'java.io.IOException: x' to INT")]);""");
        assertThat(texts)
                .isEqualTo(List.of(
                        "Waiting for a free task slot",
                        "Cluster c1 has no leader",
                        "Connection refused",
                        "Cannot read: Closed channel error",
                        "Cannot cast 'java.io.IOException: x' to INT"));
    }

    @Test
    void formatsAnUncertainRemainingTimeAsARange() {
        browser.get(client.server() + "/ui/queries.html");
        Object texts = browser.executeAsyncScript("""
                const { formatEstimate } = await import("./format.js");
                arguments[0]([0, 2000, 28000].map((minMillis) => formatEstimate(minMillis, 29000)));""");
        assertThat(texts).isEqualTo(List.of("up to 29.0 s", "2.0 s to 29.0 s", "about 29.0 s"));
    }

    @Test
    void pagesFitThePhoneWidth() throws IOException {
        deployment.clusters.getFirst().details = WebUiIT::createRetriedDetails;
        deployment.clusters.getFirst().nodes =
                List.of(new NodeStatus("spool1", "spool", "r2", "h3", 0, NodeState.ACTIVE, false, 0, 0, 4096, 1024));
        String queryId = getId(client.finish(client.post("SELECT " + "x".repeat(500))));
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 800, "deviceScaleFactor", 1, "mobile", false));
        try {
            for (Map.Entry<String, String> page : List.of(
                    entry("clusters.html", "Rack r2"),
                    entry("queries.html", queryId),
                    entry("usage.html", "Longest wait:"),
                    entry("query.html?" + queryId, "Disk error"))) {
                browser.get(client.server() + "/ui/" + page.getKey());
                awaitText(page.getValue());
                saveScreenshot("phone-" + page.getKey().replaceAll("\\..*", ""));
                assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
                        .as(page.getKey())
                        .isLessThanOrEqualTo(360);
            }
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void findsAndShowsTheTextOfAPreparedStatement() {
        RawClient preparing =
                client.withHeader("X-Trino-Prepared-Statement", "s1=SELECT+*+FROM+manifests+WHERE+id+%3D+%3F");
        String queryId = getId(preparing.finish(preparing.post("EXECUTE s1 USING 7")));
        browser.get(client.server() + "/ui/queries.html?text=from+manifests");
        awaitText(queryId);
        browser.get(client.server() + "/ui/query.html?" + queryId);
        awaitText("PREPARE s1 FROM SELECT * FROM manifests WHERE id = ?;\nEXECUTE s1 USING 7");
    }

    @Test
    void olderQueriesReachesEveryQueryOnTheEmbeddedStore(@TempDir Path directory) {
        assertPagingReachesEveryQuery(
                directory, EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
    }

    @Test
    @EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
    void olderQueriesReachesEveryQueryOnPostgres(@TempDir Path directory, @TempDir Path postgresDirectory)
            throws Exception {
        try (PostgresServer postgres = new PostgresServer(postgresDirectory)) {
            assertPagingReachesEveryQuery(directory, postgres.getUrl());
        }
    }

    private static void assertPagingReachesEveryQuery(Path directory, String storeUrl) {
        try (ScriptedDeployment shared = new ScriptedDeployment(directory, 2, Map.of("gateway.store.url", storeUrl));
                ExecutorService executor = Executors.newFixedThreadPool(32)) {
            List<RawClient> gateways = List.of(shared.startReadyGateway("first"), shared.startReadyGateway("second"));
            List<CompletableFuture<String>> submissions = IntStream.range(0, 890)
                    .mapToObj(index -> gateways.get(index % 2))
                    .map(gateway -> CompletableFuture.supplyAsync(
                            () -> getId(gateway.finish(gateway.post("pages 0"))), executor))
                    .toList();
            List<String> expectedIds =
                    submissions.stream().map(CompletableFuture::join).toList();
            Await.until(() -> gateways.getFirst()
                            .getJson("/api/v1/queries?limit=1000&state=finished")
                            .size()
                    == expectedIds.size());

            List<Object> listedIds = new ArrayList<>();
            String pageUrl = gateways.getFirst().server() + "/ui/queries.html";
            while (!pageUrl.isEmpty()) {
                browser.get(pageUrl);
                awaitText("pages 0");
                listedIds.addAll((List<?>) browser.executeScript(
                        "return [...document.querySelectorAll('#queries a')].map(link => link.text)"));
                pageUrl = browser.findElement(By.id("older")).getDomProperty("href");
            }
            assertThat(listedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
            browser.get("about:blank");
        }
    }

    /** Returns the text of each cell by its heading. */
    @SuppressWarnings("unchecked")
    private static Map<String, String> readFirstRow(String containerId) {
        return (Map<String, String>) browser.executeScript("""
                const [head, row] = document.getElementById(arguments[0]).querySelectorAll("tr");
                return Object.fromEntries([...head.cells].map((cell, index) => [cell.textContent, row.cells[index].textContent]));""", containerId);
    }

    static QueryDetails createRetriedDetails(QueryStatus status) {
        long start = status.statistics().createdEpochMillis();
        TaskId taskId = new TaskId(status.queryId(), 0, 0);
        Failure failure = Failure.of(StandardErrorCode.GENERIC_INTERNAL_ERROR, "Disk error");
        return new QueryDetails(
                status,
                List.of(new StageStatus(
                        0,
                        List.of(),
                        "Scan shipments",
                        10,
                        10,
                        10,
                        10,
                        0,
                        1,
                        9000,
                        10_000,
                        6000,
                        100,
                        1000,
                        110,
                        SlotTime.ZERO,
                        List.of())),
                List.of(
                        new AttemptStatus(
                                new AttemptId(taskId, 0, 1, 0),
                                1,
                                "worker1",
                                AttemptState.FAILED,
                                false,
                                start,
                                start + 900,
                                1,
                                0,
                                0,
                                null,
                                failure),
                        new AttemptStatus(
                                new AttemptId(taskId, 0, 1, 1),
                                1,
                                "worker2",
                                AttemptState.SAVED,
                                false,
                                start + 1000,
                                start + 7000,
                                1,
                                10,
                                110,
                                null,
                                null)));
    }

    private static QueryDetails createDetails(QueryStatus status) {
        long start = status.statistics().createdEpochMillis();
        double millisPerTask = (double) status.statistics().elapsedMillis() / TASK_COUNT;
        List<AttemptStatus> attempts = IntStream.range(0, TASK_COUNT)
                .mapToObj(index -> {
                    boolean failed = index % 50 == 0;
                    long attemptStart = start + (long) (index * millisPerTask);
                    return new AttemptStatus(
                            new AttemptId(new TaskId(status.queryId(), index * 3 / TASK_COUNT, index), 0, 1, 0),
                            1,
                            "worker" + index % 12,
                            failed ? AttemptState.FAILED : AttemptState.SAVED,
                            index % 67 == 0,
                            attemptStart,
                            attemptStart + (long) (SLOT_COUNT * millisPerTask),
                            1,
                            10,
                            1000,
                            null,
                            failed ? Failure.of(StandardErrorCode.GENERIC_INTERNAL_ERROR, "Injected " + MARKUP) : null);
                })
                .toList();
        List<StageStatus> stages = IntStream.range(0, 3)
                .mapToObj(stageId -> new StageStatus(
                        stageId,
                        stageId == 2 ? List.of(0, 1) : List.of(),
                        "Scan " + MARKUP,
                        6667,
                        6667,
                        6667,
                        6667,
                        0,
                        133,
                        9000,
                        13_334,
                        12,
                        66_670,
                        6_667_000,
                        3000,
                        SlotTime.ZERO,
                        List.of()))
                .toList();
        return new QueryDetails(status, stages, attempts);
    }
}
