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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The known issues of the clean-up after a killed commit attempt. */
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
