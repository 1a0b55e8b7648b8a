package dev.bobbin.connectors.iceberg.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.RestCatalogServer;
import dev.bobbin.connectors.iceberg.deletion.OtherCatalogs;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.S3Storage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.io.RangeCache;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableWriter;
import dev.bobbin.spi.write.WritePlan;
import dev.bobbin.testing.objectstore.SlowObjectStore;
import dev.bobbin.testing.objectstore.StoreFault;
import dev.bobbin.testkit.Scans;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each {@link Lakehouse} is a node of its own, so it has only the credentials that it has requested. */
class RestCredentialsTest {
    private static final TableDefinition DEFINITION =
            Lakehouse.defineTable(List.of(new Column("id", SimpleType.BIGINT)));
    private static final List<List<Value>> ROWS = List.of(List.of(Value.of(1)));
    private static final Map<String, String> OAUTH2 =
            Map.of("oauth2.credential", "bobbin:" + SecuredCatalogProxy.CLIENT_SECRET);

    private final List<String> unauthorizedRequests = new CopyOnWriteArrayList<>();

    @TempDir
    Path root;

    @AutoClose
    SlowObjectStore store;

    @AutoClose
    RestCatalogServer server;

    @AutoClose
    SecuredCatalogProxy proxy;

    @BeforeEach
    void startServers() throws Exception {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        store = new SlowObjectStore(
                Files.createDirectories(root.resolve("store/bucket")).getParent(), 0, Duration.ZERO, 0);
        server = new RestCatalogServer(
                root.resolve("catalog.db"),
                "s3://bucket/lake",
                new S3Storage(new S3Storage.Settings("catalog-server", store.getEndpoint(), Duration.ZERO)));
        proxy = new SecuredCatalogProxy(server.getUri());
        store.setFaultSelector(request -> {
            SecuredCatalogProxy.Grant grant = proxy.grantsBySessionToken.get(request.getHeader("x-amz-security-token"));
            String path = request.getPath() + request.parameters().getOrDefault("prefix", "");
            boolean isGranted = grant != null
                    && grant.expiry().isAfter(proxy.now)
                    && (path.startsWith(grant.path()) || request.parameters().containsKey("delete"));
            if (!isGranted && !request.getHeader("authorization").contains("catalog-server")) {
                unauthorizedRequests.add(request.method() + " " + path);
            }
            return StoreFault.NONE;
        });
    }

    @AfterEach
    void checkStorageRequests() {
        assertThat(unauthorizedRequests).isEmpty();
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"%s/", "s3"})
    void everyStepOfAStatementRequestsItsOwnCredentials(String prefixTemplate) {
        proxy.prefixChooser = location -> prefixTemplate == null ? null : prefixTemplate.formatted(location);
        Lakehouse planner = connectNode(OAUTH2);
        planner.createSchema("s");
        for (String table : List.of("t", "u")) {
            WritePlan plan = planner.catalog()
                    .beginCreateTable(Lakehouse.createKey(), "s", table, DEFINITION, SaveMode.FAIL, List.of());
            assertThat(connectNode(OAUTH2).execute(connectNode(OAUTH2).writeRows(plan, ROWS)))
                    .isEqualTo(1);
        }
        Lakehouse worker = connectNode(OAUTH2);
        for (String table : List.of("t", "u", "t")) {
            assertThat(Scans.readRows(worker.catalog(), planner.getTable(table)))
                    .isEqualTo(ROWS);
        }
    }

    @Test
    void aScanAndAWriteOutlastTheirCredentialsAndACatalogOutage() {
        Lakehouse planner = connectNode(OAUTH2);
        planner.createSchema("s");
        planner.execute(planner.prepareCreate("t", DEFINITION, SaveMode.FAIL, ROWS));
        Table table = planner.getTable("t");
        WritePlan plan = planner.catalog()
                .beginCreateTable(Lakehouse.createKey(), "s", "u", DEFINITION, SaveMode.FAIL, List.of());
        Lakehouse worker = connectNode(OAUTH2);
        TableWriter writer = worker.catalog().openWriter(plan.handle(), 64 << 20);
        for (int step = 0; step <= 14; step++) {
            proxy.isDown = step == 5;
            assertThat(Scans.readRows(worker.catalog(), table)).isEqualTo(ROWS);
            proxy.now = Instant.EPOCH.plus(Duration.ofMinutes(25L * (step + 1)));
        }
        writer.append(Lakehouse.toBatch(plan.columns(), ROWS));
        planner.execute(new Lakehouse.Write(plan.handle(), writer.finish()));
        planner.execute(planner.prepareRename("u", "v"));
        proxy.now = Instant.EPOCH.plus(Duration.ofDays(1));
        assertThat(Scans.readRows(worker.catalog(), planner.getTable("v"))).isEqualTo(ROWS);
    }

    @Test
    void filesWithoutVendedCredentialsNeedTheOperatorsConsent() {
        Lakehouse planner = connectNode(OAUTH2);
        planner.createSchema("s");
        planner.execute(planner.prepareCreate("t", DEFINITION, SaveMode.FAIL, ROWS));
        proxy.prefixChooser = _ -> "s3://bucket/other";

        assertThatThrownBy(() -> connectNode(OAUTH2).readRows("t")).hasMessageContaining("node-credentials-locations");
        assertThat(unauthorizedRequests).isEmpty();

        Map<String, String> settings = new HashMap<>(OAUTH2);
        settings.put("node-credentials-locations", "s3://bucket/lake/");
        assertThat(connectNode(settings).readRows("t")).isEqualTo(ROWS);
        unauthorizedRequests.clear();
    }

    @Test
    void replacesARevokedTokenAndQuotesNoSecret() {
        Lakehouse node = connectNode(OAUTH2);
        node.createSchema("s");
        assertThat(proxy.tokenExpiries).hasSize(1);
        proxy.tokenExpiries.clear();
        assertThatThrownBy(node.catalog()::listSchemas).hasMessageContaining("Bearer <redacted>");
        assertThat(node.catalog().listSchemas()).containsExactly("s");
        assertThatThrownBy(connectNode(Map.of("oauth2.credential", "bobbin:mistyped"))
                        .catalog()::listSchemas)
                .hasMessageContaining("client_secret=<redacted>");
    }

    @Test
    void signsRequests() {
        Lakehouse node = connectNode(Map.of("security", "SIGV4", "signing-name", "glue"));
        node.createSchema("s");
        node.execute(node.prepareCreate("a$b", DEFINITION, SaveMode.FAIL, ROWS));
        assertThat(node.readRows("a$b")).isEqualTo(ROWS);
        assertThatThrownBy(connectNode(Map.of("security", "SIGV4")).catalog()::listSchemas)
                .hasMessageContaining("execute-api");
        assertThatThrownBy(() -> connectNode(Map.of("security", "OAUTH2")))
                .hasMessageContaining("rest-catalog.security");
    }

    private Lakehouse connectNode(Map<String, String> restSettings) {
        Map<String, String> keys = new HashMap<>();
        Map.of(
                        "type",
                        "iceberg-rest",
                        "uri",
                        proxy.getUri(),
                        "outage-timeout",
                        "0s",
                        "rest.request-location",
                        root.toString(),
                        "s3.region",
                        "eu-west-1",
                        "s3.endpoint",
                        store.getEndpoint().toString(),
                        "iceberg.rest-catalog.vended-credentials-enabled",
                        "true")
                .forEach((key, value) -> keys.put("catalog.lake." + key, value));
        restSettings.forEach((key, value) -> keys.put("catalog.lake.iceberg.rest-catalog." + key, value));
        return new Lakehouse(new CatalogSettings(new CatalogConfig("lake", Configuration.of(keys)), MountChecks.NONE)
                .createCatalog(
                        RangeCache.NONE, () -> proxy.now, new FooterCache(), Optional::empty, OtherCatalogs.NONE));
    }
}
