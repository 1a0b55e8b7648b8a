package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.FileListLimit;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.LocalStorage;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FileListLimitTest extends CatalogFixture {
    FileListLimitTest() {
        super("iceberg");
    }

    /** The collector would delete the own directory of a table with invalid manifests. */
    @Test
    void aListOverTheLimitFailsAndDoesNotCountAsInvalid() {
        assertThat(listFiles(100_000).orElseThrow().contentFiles()).hasSize(4);

        assertRejected(() -> listFiles(2000), StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES);
    }

    private Optional<TableFiles> listFiles(long maxBytes) {
        return MetadataFiles.readIfValid(() -> TableFiles.list(
                getMetadata("t"), new StorageFileIo(new LocalStorage()), true, new FileListLimit(maxBytes)::addFile));
    }
}
