package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.RestCatalogServer;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void garbageWaitsForTheEndOfAPeersOutage(boolean isDrop) throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/empty.db"));
        original.execute(original.prepareDelete("t", Expression.TRUE));
        Write write = isDrop ? original.prepareDrop("t") : prepareFullExpiry("t");

        assertThat(original.commit(write, LEADER)).isEqualTo(new CommitResult.Committed(0));
        original.catalog().cleanUp(write.handle(), List.of(), true);
        original.collectGarbage();
        assertThat(original.listGarbage()).singleElement().asString().contains("Catalog peer failed");
        assertThatThrownBy(() -> original.purgeGarbage("t")).hasMessageContaining("Catalog peer failed");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);

        connectCatalogs("jdbc:sqlite:" + root.resolve("empty.db"));
        original.collectGarbage();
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

            assertThatThrownBy(this::expireAllRows).hasMessageContaining("s.t may use them");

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

    @Test
    void dropInUnclaimedStorageKeepsARegistrationInACatalogThatTheClusterLacks() throws IOException {
        PathUtils.deleteDirectory(warehouse.resolve(StorageClaims.DIRECTORY_NAME));

        first.execute(first.prepareDrop("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        assertThat(peer.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(0, 4));
    }

    @Test
    void anotherDeploymentDropsItsRegistrationWithoutTheOwnersFiles() throws IOException {
        Path location = Files.createDirectory(root.resolve("other"));
        Lakehouse.claimDirectory("other-1", location);
        Lakehouse other = Lakehouse.connectCluster(
                "other-1",
                Map.of(
                        "type",
                        "iceberg-jdbc",
                        "uri",
                        "jdbc:sqlite:" + root.resolve("peer.db"),
                        "jdbc.catalog-name",
                        "peer",
                        "location",
                        location.toString()));

        other.execute(other.prepareDrop("t"));
        assertRejected(() -> other.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        first.collectGarbage();

        assertRows("t", 0, 4);
    }

    @Test
    void theOwnerKeepsATableThatAnUnknownCatalogWritesDuringTheRetention() {
        first.commit(first.prepareDrop("t"), LEADER);
        peer.execute(peer.prepareInsert("t", createRows(4, 5)));
        peer.execute(peer.prepareInsert("t", createRows(5, 6)));

        first.collectGarbage();

        assertThatThrownBy(() -> first.purgeGarbage("t")).hasMessageContaining("after the drop");
        assertThat(peer.readRows("t")).containsExactlyInAnyOrderElementsOf(createRows(0, 6));
    }

    private JdbcCatalog openPeerAsOtherEngine() {
        return openAsOtherEngine("peer", root.resolve("peer.db"));
    }

    /** Returns the warnings. */
    private List<String> expireAllRows() {
        original.execute(original.prepareDelete("t", Expression.TRUE));
        original.commit(prepareFullExpiry("t"), LEADER);
        return original.purgeGarbage("t");
    }

    private void connectCatalogs(String peerUri) {
        connectCatalogs(Map.of("type", "iceberg-jdbc", "uri", peerUri, "location", warehouse.toString()));
    }

    private void connectCatalogs(Map<String, String> peerProperties) {
        Catalogs catalogs = Lakehouse.loadCatalogs(Lakehouse.OWNER, Map.of("lake", properties, "peer", peerProperties));
        original = new Lakehouse(catalogs.getWritableCatalog("lake"));
        peer = new Lakehouse(catalogs.getWritableCatalog("peer"));
    }
}
