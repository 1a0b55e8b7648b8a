package dev.bobbin.connectors.iceberg.commit;

import static org.apache.iceberg.TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED;
import static org.apache.iceberg.TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another engine has told a REST server to delete the files that leave a table's metadata log. */
class RestMetadataDeletionTest extends CatalogFixture {
    RestMetadataDeletionTest() {
        super("iceberg-rest");
    }

    /** @param isDisabled whether the owner turns the deletion off while it is suspended */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheMetadataFilesOfARegisteredTable(boolean isDisabled) throws IOException {
        properties.put("iceberg.register-table-procedure.enabled", "true");
        first = Lakehouse.connect(properties);
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        List<Path> files = Lakehouse.listFiles(warehouse, ".metadata.json");
        first.execute(first.prepareCall("unregister_table", "t", Map.of()));
        first.execute(first.prepareCall("register_table", "t", arguments));
        enableDeletion();

        for (int id = 4; id < 8; id++) {
            first.execute(first.prepareInsert("t", createRows(id, id + 1)));
            if (isDisabled && id == 4) {
                changeAsOtherEngine(table -> table.updateProperties()
                        .set(METADATA_DELETE_AFTER_COMMIT_ENABLED, "false")
                        .commit());
            }
        }
        assertThat(files).allMatch(Files::exists);
        assertThat(getMetadata("t").properties())
                .containsEntry(METADATA_DELETE_AFTER_COMMIT_ENABLED, String.valueOf(!isDisabled));
    }

    /** The lists are in a location that is neither the present one nor above the table. */
    @Test
    void keepsTheMetadataFilesOfARegisteredTableUnderAnotherLocation() throws IOException {
        Map<String, String> arguments =
                Map.of("table_location", getMetadata("t").location());
        List<Path> files = Lakehouse.listFiles(warehouse, ".metadata.json");
        useCatalogAsOtherEngine(other -> other.dropTable(TableIdentifier.of("s", "t"), false));
        properties.put("iceberg.register-table-procedure.enabled", "true");
        properties.put(
                "location", Files.createDirectory(root.resolve("earlier")).toString());
        Lakehouse earlier = Lakehouse.connect(properties);
        earlier.execute(earlier.prepareCall("register_table", "t", arguments));
        enableDeletion();
        properties.put("location", Files.createDirectory(root.resolve("later")).toString());
        Lakehouse later = Lakehouse.connect(properties);

        for (int id = 4; id < 8; id++) {
            later.execute(later.prepareInsert("t", createRows(id, id + 1)));
        }

        assertThat(files).allMatch(Files::exists);
    }

    @Test
    void restoresATagAlthoughLaterCommitsTruncateTheMetadataLog() {
        long snapshotId = getMetadata("t").currentSnapshot().snapshotId();
        first.execute(first.prepareInsert("t", createRows(4, 5)));
        enableDeletion();
        Write expiry = prepareFullExpiry("t");
        AtomicBoolean isPending = new AtomicBoolean();
        server.delayNextChange(() -> {
            changeAsOtherEngine(table ->
                    table.manageSnapshots().createTag("audit", snapshotId).commit());
            isPending.set(true);
        });
        server.interceptReads(_ -> {
            if (isPending.getAndSet(false)) {
                for (int index = 0; index < 3; index++) {
                    changeAsOtherEngine(table -> table.newAppend().commit());
                }
            }
            return 0;
        });
        second.execute(expiry);

        assertThat(getMetadata("t").refs()).containsKey("audit");
        assertThat(getMetadata("t").properties()).containsEntry(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
    }

    private void enableDeletion() {
        changeAsOtherEngine(table -> table.updateProperties()
                .set(METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
                .set(METADATA_PREVIOUS_VERSIONS_MAX, "2")
                .commit());
    }
}
