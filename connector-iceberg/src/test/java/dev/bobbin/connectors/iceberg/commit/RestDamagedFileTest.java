package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.error.Failure;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The server's real backend reads a damaged file, and retries for 90 s. The class has one test, so that others run meanwhile. */
class RestDamagedFileTest extends CatalogFixture {
    RestDamagedFileTest() {
        super("iceberg-rest");
    }

    /** A column listing skips a table only if its failure is not retryable. */
    @Test
    void invalidMetadataIsNotAnOutage() throws IOException {
        for (Path file : Lakehouse.listFiles(warehouse, ".metadata.json")) {
            Files.writeString(file, "{\"a\":");
        }

        Failure failure = Failure.from(catchThrowable(() -> second.getTable("t")));

        assertThat(failure.retryable()).as(failure.message()).isFalse();
        assertThat(failure.name()).isEqualTo(ConnectorErrorCode.FILE_CORRUPT.name());
    }
}
