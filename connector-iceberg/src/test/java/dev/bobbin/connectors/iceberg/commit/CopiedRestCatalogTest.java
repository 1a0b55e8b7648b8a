package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A REST catalog and its copy have one address and all commits, and their clusters have the claim. The server's database file takes the content
 * of the one whose cluster is called. For {@code first} and {@code second}, the retention has ended.
 */
class CopiedRestCatalogTest extends CatalogFixture {
    private Lakehouse retaining;
    private Path database;
    private List<Path> files;

    CopiedRestCatalogTest() {
        super("iceberg-rest");
    }

    @BeforeEach
    void connectWithRetention() throws IOException {
        properties.put("garbage-retention", "7d");
        retaining = Lakehouse.connect(properties);
        database = root.resolve("catalog.db");
        files = Lakehouse.listFiles(warehouse, ".parquet");
        assertThat(files).hasSize(4);
        first.execute(first.prepareDelete("t", Expression.TRUE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOriginalsCollectorStopsTheDeletionByTheCopy(boolean isDrop) throws IOException {
        byte[] original = commitInCopy(prepareRemoval(isDrop), retaining);

        second.collectGarbage();

        assertThat(files).allMatch(Files::exists);
        assertThat(second.listGarbage()).singleElement().asString().contains("may be a copy");
        assertRejected(() -> second.purgeGarbage("t"), ConnectorErrorCode.PURGE_INCOMPLETE);

        Files.write(database, original);
        first.collectGarbage();

        assertThat(files).allMatch(Files::exists);
        assertThat(first.listGarbage()).isEmpty();
    }

    @Test
    void aConfirmationAllowsTheDeletion() throws IOException {
        var _ = commitInCopy(prepareRemoval(true), retaining);
        Files.createFile(Path.of(second.listGarbage().getFirst().recordLocation() + ".confirmed"));

        second.collectGarbage();
        second.collectGarbage();

        assertThat(files).noneMatch(Files::exists);
        assertThat(Lakehouse.listFiles(warehouse.resolve(".bobbin-garbage/lake"), ""))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theFilesAreDeletedOnceBothCatalogsHaveRemovedThem(boolean isDrop) throws IOException {
        Files.write(database, commitInCopy(prepareRemoval(isDrop), retaining));
        second.commit(prepareRemoval(isDrop), Lakehouse.LEADER);

        first.collectGarbage();
        second.collectGarbage();

        assertThat(files).noneMatch(Files::exists);
        assertThat(second.listGarbage()).isEmpty();
    }

    @Test
    void aClusterWithoutTheClaimStopsNoDeletion() throws IOException {
        var _ = commitInCopy(prepareRemoval(true), Lakehouse.connectCluster("test-copy", properties));

        second.collectGarbage();

        assertThat(files).noneMatch(Files::exists);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ordinaryGarbageIsDeletedAlthoughItsNameHasATable(boolean isDrop) {
        retaining.execute(prepareRemoval(isDrop));
        retaining.execute(retaining.prepareCreate("t", DEFINITION, SaveMode.REPLACE, createRows(0, 1)));
        Lakehouse.connect(properties).collectGarbage();

        second.collectGarbage();

        assertThat(files).noneMatch(Files::exists);
    }

    /** The collector runs between the rename of the drop and its last request. */
    @Test
    void aDropThatIsInProgressIsNoEvidenceOfACopy() {
        Lakehouse dropping = connectWith(
                interceptStorage(call -> {
                    if (call.contains(".bobbin-claims")) {
                        Lakehouse.connect(properties).collectGarbage();
                    }
                }),
                new RetentionClock(InstantSource.system(), Ticker.systemTicker(), Duration.ofDays(7)),
                () -> {});
        dropping.commit(dropping.prepareDrop("t"), Lakehouse.LEADER);

        second.collectGarbage();

        assertThat(files).noneMatch(Files::exists);
    }

    /** Only other engines use the original, or its cluster is stopped. */
    @Test
    @ExpectedFailure("copied-database-deletes-original")
    void aCopyKeepsTheFilesOfAnOriginalWithoutACollector() throws IOException {
        byte[] original = Files.readAllBytes(database);

        second.execute(prepareRemoval(true));
        Files.write(database, original);

        assertThat(files).allMatch(Files::exists);
    }

    private Write prepareRemoval(boolean isDrop) {
        return isDrop ? second.prepareDrop("t") : prepareFullExpiry("t");
    }

    /** Lets {@code originalCluster} collect once after the commit, leaves the copy in the database, and returns the original's content. */
    private byte[] commitInCopy(Write write, Lakehouse originalCluster) throws IOException {
        byte[] original = Files.readAllBytes(database);
        second.commit(write, Lakehouse.LEADER);
        second.catalog().cleanUp(write.handle(), List.of(), true);
        byte[] copy = Files.readAllBytes(database);
        Files.write(database, original);
        originalCluster.collectGarbage();
        Files.write(database, copy);
        return original;
    }
}
