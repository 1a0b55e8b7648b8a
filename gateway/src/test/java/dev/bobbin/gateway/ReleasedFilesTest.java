package dev.bobbin.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.history.HistoryFilter;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.RoutingRules;
import dev.bobbin.gateway.routing.Settings;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.routing.SettingsStore;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.http.InternalHttpClient;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.QuerySummary;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Opens the store, the settings and the keys that release 0.1.0 wrote. */
class ReleasedFilesTest {
    private static final Path GOLDEN_DIRECTORY = Path.of("src/test/resources/golden/0.1.0");

    @TempDir
    private Path directory;

    private void unpackStore(String name) throws IOException {
        try (InputStream input =
                new GZIPInputStream(Files.newInputStream(GOLDEN_DIRECTORY.resolve(name, "store.mv.db.gz")))) {
            Files.copy(input, directory.resolve("store.mv.db"));
        }
    }

    private Database openDatabase() {
        return Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())));
    }

    private static void assertReleasedSettings(Settings settings) {
        assertThat(settings.clusters()).hasSize(2);
        assertThat(settings.clusters().getFirst().isDraining()).isTrue();
        assertThat(settings.clusters().getLast())
                .isEqualTo(new ClusterDefinition("c2", List.of(URI.create("http://127.0.0.1:28998")), "night", 7, 0));
        assertThat(settings.rules())
                .isEqualTo(new RoutingRules(
                        List.of(new RoutingRules.Rule("etl_.*", null, "airflow", "heavy", "x", "night")),
                        List.of(new RoutingRules.UserLimit("etl_.*", 50), new RoutingRules.UserLimit(null, 5))));
    }

    private void assertStoreIsComplete() {
        try (Database database = openDatabase()) {
            assertReleasedSettings(new SettingsStore(database).load());
            assertThat(new HistoryStore(database)
                            .search(new HistoryFilter(
                                    null, null, null, null, null, null, null, Long.MAX_VALUE, "", 10)))
                    .extracting(QuerySummary::sql)
                    .containsExactly(
                            "SELECT 'canceled'",
                            "SELECT 'dispatched'",
                            "SELECT 1/0",
                            "SELECT count(*) AS \"ZÜRICH\"\n  FROM tpch.tiny.nation");
            assertThat(new HistoryStore(database)
                            .search(new HistoryFilter(
                                    null, null, null, null, null, " zürich\" From ", null, Long.MAX_VALUE, "", 10)))
                    .hasSize(1);
            QueueStore queue = new QueueStore(database);
            List<ClientStatement> waiting = queue.listWaiting().stream()
                    .map(id -> queue.find(id).orElseThrow().statement())
                    .toList();
            assertThat(waiting)
                    .extracting(ClientStatement::sql)
                    .containsExactly("SELECT 'first'", "SELECT 'second'", "SELECT 'third'");
            assertThat(waiting.getFirst().session().preparedStatements()).isEqualTo(Map.of("p", "SELECT 1"));
            assertThat(database.query(
                            "SELECT query_id FROM queued_query WHERE outcome_millis > 0 ORDER BY position_number",
                            row -> new QueryId(row.getString(1))))
                    .extracting(id -> queue.findOutcome(id).orElseThrow().clusterQueryId() != null)
                    .containsExactly(true, false);
        }
    }

    @Test
    void migratesEmbeddedStoreOnceAndKeepsTheH2FileUnchanged() throws IOException {
        unpackStore("embedded");
        byte[] original = Files.readAllBytes(directory.resolve("store.mv.db"));
        assertStoreIsComplete();
        assertStoreIsComplete();
        assertThat(directory.resolve("store.mv.db.backup")).hasBinaryContent(original);
    }

    @Test
    void migratesStoreOfSeveralLocalGateways() throws IOException {
        unpackStore("shared");
        Files.copy(GOLDEN_DIRECTORY.resolve("shared", "password"), directory.resolve("password"));
        assertStoreIsComplete();
    }

    @Test
    void movesAStoreAndNeverReplacesOne(@TempDir Path otherDirectory) throws IOException {
        Configuration configuration = Configuration.of(Map.of());
        unpackStore("embedded");
        EmbeddedStore.moveStore(directory, otherDirectory, configuration);
        assertThat(EmbeddedStore.containsStore(directory)).isFalse();
        EmbeddedStore.moveStore(otherDirectory, directory, configuration);
        assertStoreIsComplete();

        EmbeddedStore.prepare(otherDirectory, configuration);
        EmbeddedStore.moveStore(otherDirectory, directory, configuration);
        assertThat(EmbeddedStore.containsStore(otherDirectory)).isTrue();
        assertStoreIsComplete();
    }

    @Test
    void repeatsMigrationAfterCrashDuringCopy() throws IOException {
        unpackStore("embedded");
        Files.writeString(directory.resolve("store-copy.sqlite"), "incomplete");
        Files.writeString(directory.resolve("store-copy.sqlite-journal"), "incomplete");
        assertStoreIsComplete();
    }

    @Test
    void finishesMigrationAfterCrashBetweenRenames() throws IOException {
        unpackStore("embedded");
        openDatabase().close();
        Files.move(directory.resolve("store.sqlite"), directory.resolve("store-copy.sqlite"));
        assertStoreIsComplete();
    }

    @Test
    void refusesToStartEmptyWhenTheH2FileIsUnreadable() throws IOException {
        unpackStore("shared");
        assertThatThrownBy(this::openDatabase)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("Wrong user name or password");
        assertThat(directory.toFile().list()).containsExactly("store.mv.db");
    }

    @Test
    void refusesToChooseBetweenTwoStores() throws IOException {
        openDatabase().close();
        unpackStore("embedded");
        assertThatThrownBy(this::openDatabase).hasMessageContainingAll("store.mv.db", "store.sqlite");
    }

    @Test
    void readsCopyOfSettings() throws IOException {
        Path file = GOLDEN_DIRECTORY.resolve("embedded", "settings-v1.json");
        assertReleasedSettings(StoredJson.decode(Files.readString(file), Settings.class, file.toString()));
    }

    @Test
    void startsFromReleasedCopyOfSettingsWithoutStore() throws IOException {
        ObjectNode released =
                (ObjectNode) Json.MAPPER.readTree(GOLDEN_DIRECTORY.resolve("embedded", "settings-v1.json"));
        // The gateway would connect to the clusters' addresses.
        released.putArray("clusters");
        Files.writeString(directory.resolve("settings-v1.json"), released.toString());
        Configuration configuration = Configuration.of(Map.of("node.data-directory", directory.toString()));
        Database database = openDatabase();
        database.close();
        try (InternalHttpClient client = new InternalHttpClient(configuration);
                ClusterRegistry clusters = new ClusterRegistry(directory, client, _ -> {});
                SettingsLoader loader = new SettingsLoader(configuration, new SettingsStore(database), clusters)) {
            loader.start();
            assertThat(loader.getRules().findUserLimit("etl_1")).hasValue(50);
        }
    }

    @Test
    void authenticatesOverTlsWithReleasedKeys() throws Exception {
        Path keys = GOLDEN_DIRECTORY.resolve("keys");
        Map<String, String> properties = new HashMap<>(Splitter.on('\n')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(Files.readString(keys.resolve("security.properties"))));
        properties.putAll(Map.of("node.data-directory", directory.toString(), "node.http-port", "0"));
        // The expiry of a certificate that is itself the trust anchor is not checked.
        KeyStore trustStore = KeyStore.getInstance("PKCS12");
        trustStore.load(null);
        try (InputStream certificate = Files.newInputStream(keys.resolve("gateway.pem"))) {
            trustStore.setCertificateEntry(
                    "gateway", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        String credentials = "admin:" + Files.readString(keys.resolve("admin-password"));

        try (GatewayNode gateway = GatewayNode.start(Configuration.of(properties));
                HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(
                    URI.create("https://localhost:" + gateway.getPort() + "/api/v1/routing-rules"));
            assertThat(client.send(request.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(401);
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
            assertThat(client.send(request.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
        }
    }
}
