package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog whose location is copied, linked or not mounted. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc"})
class WarehousePathTest extends CatalogFixture {
    WarehousePathTest(String type) {
        super(type);
    }

    @Test
    void aCopyAtAnotherPathDoesNotTouchTheOriginal(@TempDir Path copy) throws IOException {
        PathUtils.copyDirectory(root, copy);
        Lakehouse restored = connect(copy.resolve("warehouse"), copy.resolve("catalog.db"));

        assertRejected(() -> restored.readRows("t"), ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE);
        assertRejected(
                () -> restored.prepareInsert("t", createRows(4, 8)), ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE);
        restored.execute(restored.prepareDrop("t"));
        assertRows("t", 0, 4);
    }

    @Test
    void aLinkToTheWarehouseIsNoCopy() throws IOException {
        Lakehouse linked =
                connect(Files.createSymbolicLink(root.resolve("link"), warehouse), root.resolve("catalog.db"));
        linked.execute(linked.prepareInsert("t", createRows(4, 8)));
        linked.execute(linked.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 2)));

        assertRows("t", 0, 8);
        assertRows("u", 0, 2);
    }

    @Test
    void aCoordinatorWithoutTheMountCreatesNoTable() throws IOException {
        Files.move(warehouse, root.resolve("unmounted"));
        Files.createDirectory(warehouse);

        assertRejected(
                () -> first.prepareCreate("u", DEFINITION, SaveMode.FAIL, List.of()),
                ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE);
        assertThat(warehouse).isEmptyDirectory();
    }

    private Lakehouse connect(Path location, Path database) {
        Map<String, String> changed = new HashMap<>(properties);
        changed.put("location", location.toString());
        changed.replace("uri", "jdbc:sqlite:" + database);
        return Lakehouse.connect(changed);
    }
}
