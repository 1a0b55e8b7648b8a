package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge after a drop deletes what an earlier expiry has removed. The bug does not show in a REST catalog. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc"})
class DroppedTableExpiryTest extends CatalogFixture {
    DroppedTableExpiryTest(String type) {
        super(type);
    }

    @Test
    void aPurgeAfterADropDeletesTheGarbageOfAnExpiryInAnExplicitLocation() throws IOException {
        assertThat(eraseTableInExplicitLocation(second)).isEmpty();
    }

    @Test
    void aPurgeAfterADropDeletesTheGarbageOfAnExpiryWithoutARecord() throws IOException {
        Lakehouse lost = connectWithFailures("createFile.*\\.garbage.", "write", new IOException("outage"));
        assertThat(eraseTableInExplicitLocation(lost)).isEmpty();
    }

    /** Returns the data files that remain after an expiry by {@code expiringCluster}, a drop and a purge. */
    private List<Path> eraseTableInExplicitLocation(Lakehouse expiringCluster) throws IOException {
        Path location = warehouse.resolve("s/explicit");
        first.execute(first.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), null, null, location.toString()),
                SaveMode.FAIL,
                createRows(0, 4)));
        first.execute(first.prepareDelete("u", Expression.TRUE));
        var _ = expiringCluster.commit(prepareFullExpiry("u"), LEADER);
        first.execute(first.prepareDrop("u"));
        first.purgeGarbage("u");
        return Lakehouse.listFiles(location, ".parquet");
    }
}
