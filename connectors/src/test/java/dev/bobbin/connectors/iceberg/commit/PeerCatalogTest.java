package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.registry.CatalogLoader;
import dev.bobbin.connectors.registry.Catalogs;
import dev.bobbin.connectors.storage.LocalStorage;
import dev.bobbin.connectors.write.CommitResult;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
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
        try (JdbcCatalog other = new JdbcCatalog(_ -> new StorageFileIo(new LocalStorage()), null, false)) {
            other.initialize("peer", Map.of("uri", uri, "warehouse", warehouse.toString()));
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
    @ExpectedFailure("unrelated-catalog-outage-keeps-erased-rows")
    void anExpiryAfterThePeersOutageDeletesTheKeptFiles() throws IOException {
        connectCatalogs("jdbc:sqlite:" + root.resolve("missing/peer.db"));
        var _ = expireAllRows();
        connectCatalogs("jdbc:sqlite:" + root.resolve("empty.db"));
        peer.createSchema("s");
        original.execute(prepareFullExpiry("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    /** Returns the warnings. */
    private List<String> expireAllRows() {
        original.execute(original.prepareDelete("t", Expression.TRUE));
        return ((CommitResult.Committed) original.commit(prepareFullExpiry("t"), LEADER)).warnings();
    }

    private void connectCatalogs(String peerUri) {
        Map<String, String> keys =
                new HashMap<>(Map.of("catalog.peer.type", "iceberg-jdbc", "catalog.peer.uri", peerUri));
        properties.forEach((key, value) -> keys.put("catalog.lake." + key, value));
        Catalogs catalogs = CatalogLoader.load(Configuration.of(keys));
        original = new Lakehouse(catalogs.getWritableCatalog("lake"));
        peer = new Lakehouse(catalogs.getWritableCatalog("peer"));
    }
}
