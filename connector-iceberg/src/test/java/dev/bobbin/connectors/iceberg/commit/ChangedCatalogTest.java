package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.eclipse.jetty.http.HttpStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;

/** Protected files and garbage records outlast a change of the catalog's configuration, and of its release. */
@ParameterizedClass
@ValueSource(strings = {"iceberg-jdbc", "iceberg-rest"})
class ChangedCatalogTest extends CatalogFixture {
    private Lakehouse lake;

    ChangedCatalogTest(String type) {
        super(type);
    }

    @BeforeEach
    void connectWithRetention() {
        properties.put("garbage-retention", "7d");
        properties.put("iceberg.register-table-procedure.enabled", "true");
        lake = Lakehouse.connect(properties);
    }

    /** The lists are in a location that is not above the table. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegisteredTableKeepsItsFilesUnderAnotherLocation(boolean drops) throws IOException {
        String location = getMetadata("t").location();
        useCatalogAsOtherEngine(other -> other.dropTable(TableIdentifier.of("s", "t"), false));
        Lakehouse earlier = connectToLocation("earlier");
        earlier.execute(earlier.prepareCall("register_table", "t", Map.of("table_location", location)));
        Lakehouse later = connectToLocation("later");

        later.execute(later.prepareDelete("t", Expression.TRUE));
        later.execute(
                drops
                        ? later.prepareDrop("t")
                        : Write.of(later.catalog().beginExpireSnapshots(createKey(), "s", "t", Long.MAX_VALUE, 1)));

        assertThat(later.purgeGarbage("t")).singleElement().asString().contains("earlier/.bobbin-garbage/.protected");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @Test
    void theListsAboveATableProtectItUnderAnotherLocation() throws IOException {
        useCatalogAsOtherEngine(other -> other.registerTable(
                TableIdentifier.of("s", "u"), getMetadata("t").metadataFileLocation()));
        lake.execute(lake.prepareCall("unregister_table", "u", Map.of()));
        Lakehouse later = connectToLocation("later");

        later.execute(later.prepareDrop("t"));
        later.purgeGarbage("t");

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClaimFindsTheRecordsOfTheEarlierLocationIfItOwnsThat(boolean isOwned) throws IOException {
        lake.execute(lake.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        lake.execute(lake.prepareDrop("t"));
        Lakehouse later = connectToLocation("later");

        assertThat(linkRecords("lake", isOwned)).hasSize(isOwned ? 0 : 1);

        assertThat(later.listGarbage()).hasSize(isOwned ? 1 : 0);
        if (isOwned) {
            later.purgeGarbage("t");
        } else {
            Lakehouse.claimDirectory("other-1", warehouse);
            assertRejected(() -> later.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);
        }
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(isOwned ? 1 : 5);
        assertThat(Lakehouse.listFiles(warehouse, ".garbage")).hasSize(isOwned ? 0 : 2);
    }

    /** The new location is inside the claimed one, so no claim links the two. */
    @Test
    void aLocationThatNeedsNoClaimFindsTheEarlierRecords() throws IOException {
        lake.execute(lake.prepareDrop("t"));
        properties.put(
                "location", Files.createDirectory(warehouse.resolve("later")).toString());

        assertThat(Lakehouse.connectCluster(Lakehouse.OWNER, properties).listGarbage())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"warehouse/later", "later"})
    void aPurgeDeletesTheGarbageOfAnEarlierLocation(String location) throws IOException {
        lake.execute(lake.prepareDrop("t"));

        connectToLocation(location).purgeGarbage("t");

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void aClaimFindsTheRecordsOfTheEarlierName() {
        assumeTrue(server != null, "A JDBC catalog's name in its database does not change");
        linkRecords("lake", true);
        lake.execute(lake.prepareDrop("t"));

        linkRecords("analytics", true);

        Lakehouse renamed = new Lakehouse(Lakehouse.loadCatalogs(Lakehouse.OWNER, Map.of("analytics", properties))
                .getWritableCatalog("analytics"));
        renamed.execute(renamed.prepareUndrop("t"));
        assertRows("t", 0, 4);
        assertThat(lake.listGarbage()).isEmpty();
    }

    /** @param isConfigured whether the copy's cluster has the original, whose own claim shows its identity otherwise */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyWithItsOwnLocationDoesNotLinkTheOriginalsRecords(boolean isConfigured) throws IOException {
        assumeTrue(server == null, "A copy of a JDBC catalog keeps the name in its rows");
        lake.execute(lake.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        lake.execute(lake.prepareDrop("t"));
        if (!isConfigured) {
            linkRecords("lake", true);
        }
        Path location = Files.createDirectory(root.resolve("test"));
        Map<String, String> copy = Map.of(
                "type",
                type,
                "location",
                location.toString(),
                "jdbc.catalog-name",
                "lake",
                "uri",
                "jdbc:sqlite:" + Files.copy(root.resolve("catalog.db"), root.resolve("copy.db")));

        assertRecordsStaySeparate(
                isConfigured ? Map.of("lake", properties, "test", copy) : Map.of("test", copy), location);
    }

    @Test
    void aSecondNameInTheSameClusterKeepsItsOwnRecords() throws IOException {
        assumeTrue(server != null, "A JDBC catalog's name in its database does not change");
        linkRecords("lake", true);
        lake.execute(lake.prepareDrop("t"));

        assertRecordsStaySeparate(Map.of("lake", properties, "test", properties), warehouse);
    }

    private void assertRecordsStaySeparate(Map<String, Map<String, String>> catalogs, Path location)
            throws IOException {
        Lakehouse.claimDirectory(Lakehouse.OWNER, location);
        Map<String, String> keys = new HashMap<>();
        catalogs.forEach(
                (name, settings) -> settings.forEach((key, value) -> keys.put("catalog." + name + "." + key, value)));
        var _ = IcebergConnector.linkEarlierRecords(
                Configuration.of(keys), "test", List.of(location.toString()), _ -> true);
        Lakehouse test =
                new Lakehouse(Lakehouse.loadCatalogs(Lakehouse.OWNER, catalogs).getWritableCatalog("test"));

        test.purgeGarbage("t");

        assertThat(test.listGarbage()).isEmpty();
        lake.execute(lake.prepareUndrop("t"));
        assertRows("t", 0, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetiredLocationStopsOnlyDeletionsUnlessItWasEmpty(boolean isDenied) throws IOException {
        Path records = Files.createDirectories(warehouse.resolve(".bobbin-garbage/lake"));
        Files.writeString(records.resolve("1.link"), root + "/retired/.bobbin-garbage/lake");
        Path list = Files.writeString(
                Files.createDirectories(root.resolve("retired/.bobbin-garbage/.protected/key"))
                        .resolve("1.json"),
                "[]");
        lake.collectGarbage();
        Lakehouse node = connectWithFailures(
                "listAllFiles.*/retired/.*",
                "list",
                isDenied
                        ? new AccessDeniedException("directory")
                        : new IOException(NoSuchBucketException.builder().build()));

        node.execute(node.prepareDrop("t"));
        var _ = node.catalog().getGarbageCollector().linkEarlierRecords(List.of(), _ -> true);

        assertThat(node.listGarbage()).singleElement().asString().contains("1.link");
        assertRejected(() -> node.purgeGarbage("other"), ConnectorErrorCode.PURGE_INCOMPLETE);
        Files.delete(list);
        lake.collectGarbage();
        node.purgeGarbage("t");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void aPurgeDoesNotListTheStorageOfAnotherCatalogInItsDatabase() throws IOException {
        assumeTrue(server == null, "A REST catalog has no ledger");
        Map<String, String> settings = new HashMap<>(properties);
        settings.putAll(Map.of(
                "jdbc.catalog-name",
                "sibling",
                "location",
                Files.createDirectory(root.resolve("sibling")).toString()));
        Lakehouse sibling = Lakehouse.connect(settings);
        sibling.createSchema("s");
        sibling.execute(sibling.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        sibling.execute(sibling.prepareDrop("u"));
        lake.execute(lake.prepareDrop("t"));

        connectWithFailures("listAllFiles.*/sibling/.*", "list", new IOException("unreachable"))
                .purgeGarbage("t");

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    /** Release 0.3.0 reads the property as the library does. */
    @Test
    void aProgramThatReadsNoListsDeletesNoFileOfARegisteredTable() throws IOException {
        String location = getMetadata("t").location();
        useCatalogAsOtherEngine(other -> other.dropTable(TableIdentifier.of("s", "t"), false));
        List<Path> files = Lakehouse.listFiles(Path.of(IcebergLocations.normalize(location)), "");

        lake.execute(lake.prepareCall("register_table", "t", Map.of("table_location", location)));
        assertThat(Lakehouse.listFiles(Path.of(IcebergLocations.normalize(location)), ""))
                .hasSameElementsAs(files);
        lake.execute(lake.prepareInsert("t", createRows(4, 5)));
        lake.execute(prepareFullExpiry("t"));

        assertThat(getMetadata("t").snapshots()).hasSize(1);
        assertThat(getMetadata("t").propertyAsBoolean(TableProperties.GC_ENABLED, true))
                .isFalse();
    }

    @Test
    void registersTheOriginalVersionIfTheServerRefusesAnother() {
        assumeTrue(server != null, "Only a REST server checks the location");
        Write registration = lake.prepareCall(
                "register_table", "u", Map.of("table_location", getMetadata("t").location()));
        server.refuseRequests(HttpStatus.BAD_REQUEST_400, 1);

        lake.execute(registration);

        assertThat(IcebergLocations.normalize(getMetadata("u").metadataFileLocation()))
                .isEqualTo(IcebergLocations.normalize(getMetadata("t").metadataFileLocation()));
    }

    private Set<String> linkRecords(String catalog, boolean isOwned) {
        Configuration configuration = Configuration.of(properties.entrySet().stream()
                .collect(Collectors.toMap(entry -> "catalog." + catalog + "." + entry.getKey(), Map.Entry::getValue)));
        return IcebergConnector.linkEarlierRecords(configuration, catalog, List.of(), _ -> isOwned);
    }

    private Lakehouse connectToLocation(String name) throws IOException {
        properties.put("location", Files.createDirectory(root.resolve(name)).toString());
        return Lakehouse.connect(properties);
    }
}
