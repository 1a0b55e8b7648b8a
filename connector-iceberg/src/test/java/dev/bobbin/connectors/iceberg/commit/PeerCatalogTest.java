package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.RestCatalogServer;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.eclipse.jetty.http.HttpStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is also registered in a second catalog of the cluster. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class PeerCatalogTest extends CatalogFixture {
    private Lakehouse original;
    private Lakehouse peer;

    PeerCatalogTest(String type) {
        super(type);
    }

    @BeforeEach
    void registerTable() {
        String uri = "jdbc:sqlite:" + root.resolve("peer.db");
        connectCatalogs(uri);
        peer.createSchema("s");
        try (JdbcCatalog other = openPeerAsOtherEngine()) {
            other.registerTable(TableIdentifier.of("s", "t"), getMetadata("t").metadataFileLocation());
        }
    }

    @Test
    void onlyTheLastDropDeletesTheFiles() throws IOException {
        original.execute(original.prepareDrop("t"));
        assertThat(peer.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));

        peer.execute(peer.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void aDropOfTheRegistrationKeepsTheOriginalsFiles() {
        peer.execute(peer.prepareDrop("t"));

        assertThat(original.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
    }

    @Test
    void expiryKeepsThePeersFiles() {
        assertThat(expireAllRows()).singleElement().asString().contains("another table refers to them");

        assertThat(peer.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
    }

    @Test
    void filesStayWhileThePeerIsUnavailable() throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/peer.db"));

        assertThat(expireAllRows()).singleElement().asString().contains("Catalog peer failed");
        Write drop = original.prepareDrop("t");
        assertThat(original.commit(drop, LEADER)).isInstanceOf(CommitResult.Committed.class);
        assertThatThrownBy(() -> original.catalog().cleanUp(drop.handle(), List.of(), true))
                .hasMessageContaining("Catalog peer failed");

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void anExpiryAfterThePeersOutageDeletesTheKeptFiles() throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/peer.db"));
        var _ = expireAllRows();
        connectCatalogs("jdbc:sqlite:" + root.resolve("empty.db"));
        peer.createSchema("s");
        original.execute(prepareFullExpiry("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"clean-up", "later expiry", "drop"})
    void aLaterStepDeletesTheFilesThatAnExpiryHasKept(String step) throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/peer.db"));
        original.execute(original.prepareDelete("t", Expression.TRUE));
        Write expiry = prepareFullExpiry("t");
        original.commit(expiry, LEADER);
        assertThat(expireAllRows())
                .as("the warnings of a repetition")
                .singleElement()
                .asString()
                .contains("Catalog peer failed");
        original.execute(original.prepareInsert("t", createRows(4, 5)));
        assertThat(expireAllRows()).hasSize(1);
        connectCatalogs("jdbc:sqlite:" + root.resolve("empty.db"));
        peer.createSchema("s");

        switch (step) {
            case "clean-up" -> original.catalog().cleanUp(expiry.handle(), List.of(), true);
            case "drop" -> original.execute(original.prepareDrop("t"));
            default -> {
                for (int id = 5; id < 7; id++) {
                    original.execute(original.prepareInsert("t", createRows(id, id + 1)));
                    assertThat(expireAllRows()).isEmpty();
                }
                assertThat(getMetadata("t").properties().keySet())
                        .filteredOn(name -> name.startsWith("bobbin.expiry."))
                        .hasSize(1);
            }
        }

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void dropKeepsTheFilesThatATableOfThePeerHasImported() {
        try (JdbcCatalog other = openPeerAsOtherEngine()) {
            TableIdentifier name = TableIdentifier.of("s", "t");
            org.apache.iceberg.Table source = other.loadTable(name);
            AppendFiles append = other.createTable(
                            TableIdentifier.of("s", "importer"),
                            source.schema(),
                            source.spec(),
                            Map.of(TableProperties.GC_ENABLED, "false"))
                    .newAppend();
            source.newScan().planFiles().forEach(task -> append.appendFile(task.file()));
            append.commit();
            other.dropTable(name, false);
        }
        Path metadataFile = Path.of(getMetadata("t").metadataFileLocation());

        original.execute(original.prepareDrop("t"));

        assertThat(peer.readRows("importer")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
        assertThat(metadataFile).doesNotExist();
    }

    @Test
    void expiryKeepsTheFilesOfARegistrationThatThePeerRefusesToLoad() throws Exception {
        Path database = root.resolve("rest-peer.db");
        try (RestCatalogServer restPeer = new RestCatalogServer(database, warehouse);
                JdbcCatalog backend = openAsOtherEngine("backend", database)) {
            backend.registerTable(TableIdentifier.of("s", "t"), getMetadata("t").metadataFileLocation());
            connectCatalogs(Map.of(
                    "type",
                    "iceberg-rest",
                    "uri",
                    restPeer.getUri().toString(),
                    "rest.token",
                    RestCatalogServer.TOKEN));
            assertThat(peer.catalog().listTables("s")).containsExactly("t");
            restPeer.interceptReads(path -> path.endsWith("/tables/t") ? HttpStatus.FORBIDDEN_403 : 0);

            assertThat(expireAllRows()).singleElement().asString().contains("s.t may use them");

            restPeer.interceptReads(_ -> 0);
            assertThat(peer.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
        }
    }

    @Test
    @ExpectedFailure("registration-in-invisible-catalog")
    void dropKeepsARegistrationInACatalogThatTheClusterLacks() throws IOException {
        first.execute(first.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    /** {@link #filesStayWhileThePeerIsUnavailable} pins the present behavior. The unavailable peer has no tables. */
    @Test
    @ExpectedFailure("unrelated-catalog-outage-keeps-erased-rows")
    void expiryDeletesItsFilesWhileAnUnrelatedPeerIsUnavailable() throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/empty.db"));

        var _ = expireAllRows();

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    @ExpectedFailure("unrelated-catalog-outage-keeps-erased-rows")
    void dropDeletesItsFilesWhileAnUnrelatedPeerIsUnavailable() throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/empty.db"));
        Write drop = original.prepareDrop("t");
        var _ = original.commit(drop, LEADER);

        assertThatCode(() -> original.catalog().cleanUp(drop.handle(), List.of(), true))
                .doesNotThrowAnyException();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    private JdbcCatalog openPeerAsOtherEngine() {
        return openAsOtherEngine("peer", root.resolve("peer.db"));
    }

    /** Returns the warnings. */
    private List<String> expireAllRows() {
        original.execute(original.prepareDelete("t", Expression.TRUE));
        return ((CommitResult.Committed) original.commit(prepareFullExpiry("t"), LEADER)).warnings();
    }

    private void connectCatalogs(String peerUri) {
        connectCatalogs(Map.of("type", "iceberg-jdbc", "uri", peerUri));
    }

    private void connectCatalogs(Map<String, String> peerProperties) {
        Map<String, String> keys = new HashMap<>();
        peerProperties.forEach((key, value) -> keys.put("catalog.peer." + key, value));
        properties.forEach((key, value) -> keys.put("catalog.lake." + key, value));
        Catalogs catalogs = CatalogLoader.load(Configuration.of(keys));
        original = new Lakehouse(catalogs.getWritableCatalog("lake"));
        peer = new Lakehouse(catalogs.getWritableCatalog("peer"));
    }
}
