package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.CommitResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every snapshot that an expiry removes leaves its files as recorded garbage. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class ExpiryGarbageTest extends CatalogFixture {
    ExpiryGarbageTest(String type) {
        super(type);
    }

    @Test
    void aSnapshotThatIsAddedDuringAnExpiryStaysUntilTheNextOne() throws IOException {
        Write expiry = prepareFullExpiry("t");
        first.execute(first.prepareInsert("t", createRows(4, 5)));
        first.execute(first.prepareDelete("t", Expression.TRUE));

        second.execute(expiry);
        assertThat(getMetadata("t").snapshots()).hasSize(2);
        second.execute(prepareFullExpiry("t"));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
        assertThat(listIntents()).isEmpty();
    }

    /** The cluster writes no record, and is lost before its clean-up. */
    @ParameterizedTest
    @ValueSource(strings = {"t", "renamed"})
    void aPurgeDeletesTheGarbageOfAnExpiryWithoutARecord(String name) throws IOException {
        first.execute(first.prepareDelete("t", Expression.TRUE));
        first.execute(first.prepareInsert("t", createRows(4, 5)));
        Lakehouse lost = connectWithFailures("createFile.*\\.garbage.", "write", new IOException("outage"));
        assertThat(lost.commit(prepareFullExpiry("t"), LEADER)).isInstanceOf(CommitResult.Committed.class);
        assertThat(first.listGarbage()).isEmpty();
        if (!name.equals("t")) {
            first.execute(first.prepareRename("t", name));
        }

        first.purgeGarbage(name);

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(1);
        assertRows(name, 4, 5);
        assertThat(listIntents()).isEmpty();
    }

    @Test
    void aPurgeBeforeTheSwapOfAnExpiryKeepsItsIntentAndFiles() throws IOException {
        first.execute(first.prepareDelete("t", Expression.TRUE));
        Lakehouse lost = connectWithFailures("createFile.*\\.garbage.", "write", new IOException("outage"));

        var _ = lost.commit(prepareFullExpiry("t"), pauseOnce(() -> first.purgeGarbage("t")));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
        first.purgeGarbage("t");
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    private List<Path> listIntents() throws IOException {
        return Lakehouse.listFiles(warehouse.resolve(".bobbin-garbage"), ".expiry");
    }
}
