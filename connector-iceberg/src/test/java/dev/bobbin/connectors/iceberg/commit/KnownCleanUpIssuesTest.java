package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The known issues of the clean-up after a killed commit attempt, or after the loss of a cluster's state. */
class KnownCleanUpIssuesTest extends CatalogFixture {
    KnownCleanUpIssuesTest() {
        super("iceberg-jdbc");
    }

    @Test
    @ExpectedFailure("metadata-of-killed-commit-stays")
    void deletesTheMetadataOfAnAttemptThatIsKilledBeforeItsRecord() {
        assertThat(listMetadataAfterKill(first.prepareInsert("t", createRows(4, 5))))
                .hasSize(2);
    }

    @Test
    @ExpectedFailure("metadata-of-killed-commit-stays")
    void deletesTheMetadataOfAKilledAttemptWithoutASnapshot() {
        Write comment = Write.of(first.catalog()
                .beginAlterTable(Lakehouse.createKey(), "s", "t", new TableAlteration.SetComment(null, "first")));

        assertThat(listMetadataAfterKill(comment)).hasSize(2);
    }

    /** The write stands for a checkpoint. Its cluster is emptied, and claims the storage under its new identity. */
    @Test
    @ExpectedFailure("emptied-cluster-leaves-uncommitted-files")
    void deletesTheUncommittedFilesOfAnEmptiedCluster() throws IOException {
        var _ = first.prepareInsert("t", createRows(4, 5));
        Lakehouse.claimDirectory("c1-2", warehouse);
        Lakehouse emptied = Lakehouse.connectCluster("c1-2", properties);

        emptied.execute(
                Write.of(emptied.catalog().beginRemoveOrphanFiles(Lakehouse.createKey(), "s", "t", Duration.ZERO)));

        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(4);
    }

    /** The first attempt stops at its fence without an attempt record, while the next leader commits and cleans up. */
    private List<Path> listMetadataAfterKill(Write write) {
        List<Path> metadataFiles = new ArrayList<>();
        first.commit(write, pauseOnce(() -> {
            try {
                for (Path attemptRecord : Lakehouse.listFiles(warehouse, ".attempt")) {
                    Files.delete(attemptRecord);
                }
                second.execute(write);
                metadataFiles.addAll(Lakehouse.listFiles(warehouse, ".metadata.json"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        return metadataFiles;
    }
}
