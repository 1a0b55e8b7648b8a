package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.FutureTimes;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Release 0.4.0 has registered {@code t}. Release 0.3.0 reads no list of protected files, only {@code gc.enabled}. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc"})
class EarlierRegistrationTest extends CatalogFixture {
    EarlierRegistrationTest(String type) {
        super(type);
    }

    @Test
    void theFirstPassMarksOnlyThatTableAndLeavesItsDirectoryUnchanged() throws IOException {
        first.execute(first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1)));
        List<Path> files = writeEarlierList(this);
        Write insert = first.prepareInsert("t", createRows(4, 5));
        List<Path> allFiles = listTableFiles(this);

        Lakehouse.connect(properties).collectGarbage();

        assertThat(allowsDeletion(this, "t")).isFalse();
        assertThat(allowsDeletion(this, "u")).isTrue();
        assertThat(listTableFiles(this)).hasSameElementsAs(allFiles);
        first.execute(insert);
        first.execute(prepareFullExpiry("t"));
        assertRows("t", 0, 5);
        Path directory = Path.of(IcebergLocations.normalize(getMetadata("t").location()));
        first.execute(first.prepareDrop("t"));
        assertThat(Lakehouse.listFiles(directory, "")).hasSameElementsAs(files);
    }

    @Test
    void theDropOfAnUnchangedRegistrationKeepsTheFilesOfTheSourcesRunningWrite() throws IOException {
        var _ = writeEarlierList(this);
        Lakehouse.connect(properties).collectGarbage();
        var _ = second.prepareInsert("t", createRows(4, 5));
        List<Path> files = listTableFiles(this);
        for (Path file : files) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(10)));
        }

        first.execute(first.prepareDrop("t"));

        assertThat(files).allMatch(Files::exists);
        assertThat(first.listGarbage()).isEmpty();
    }

    @Test
    void aTableWithLaterCommitsIsMarkedOnce() throws IOException {
        var _ = writeEarlierList(this);
        first.execute(first.prepareInsert("t", createRows(4, 5)));
        Lakehouse.connect(properties).collectGarbage();
        String marked = getMetadata("t").metadataFileLocation();

        Lakehouse.connect(properties).collectGarbage();

        assertThat(getMetadata("t").metadataFileLocation()).isEqualTo(marked);
        assertThat(allowsDeletion(this, "t")).isFalse();
        assertRows("t", 0, 5);
    }

    @Test
    void aRegistrationByThisReleaseLeavesItsSourceUnmarked() {
        properties.put("iceberg.register-table-procedure.enabled", "true");
        Lakehouse lake = Lakehouse.connect(properties);
        lake.execute(lake.prepareCall(
                "register_table", "u", Map.of("table_location", getMetadata("t").location())));

        Lakehouse.connect(properties).collectGarbage();

        assertThat(allowsDeletion(this, "t")).isTrue();
    }

    @Test
    void registersAndWritesATableWhoseLastCommitIsInTheFuture() throws IOException {
        TableMetadata source = getMetadata("t");
        Files.writeString(
                Path.of(IcebergLocations.normalize(source.metadataFileLocation())),
                TableMetadataParser.toJson(FutureTimes.shiftTimes(
                                source, Duration.ofHours(2).toMillis()))
                        .replace("bobbin-checksum", "unused"));
        properties.put("iceberg.register-table-procedure.enabled", "true");
        Lakehouse lake = Lakehouse.connect(properties);

        lake.execute(lake.prepareCall("register_table", "u", Map.of("table_location", source.location())));
        lake.execute(lake.prepareInsert("u", createRows(4, 5)));

        assertRows("u", 0, 5);
    }

    /** Returns the listed files. */
    static List<Path> writeEarlierList(CatalogFixture catalog) throws IOException {
        List<Path> files = listTableFiles(catalog);
        Path directory = Files.createDirectories(
                catalog.warehouse.resolve(".bobbin-garbage/.protected/" + Lakehouse.createKey()));
        Files.writeString(
                directory.resolve("0123456789abcdef.json"),
                JsonMapper.shared()
                        .writeValueAsString(files.stream().map(Path::toString).toList()));
        return files;
    }

    static boolean allowsDeletion(CatalogFixture catalog, String table) {
        return catalog.getMetadata(table).propertyAsBoolean(TableProperties.GC_ENABLED, true);
    }

    private static List<Path> listTableFiles(CatalogFixture catalog) throws IOException {
        return Lakehouse.listFiles(
                Path.of(IcebergLocations.normalize(catalog.getMetadata("t").location())), "");
    }
}
