package dev.bobbin.connectors.iceberg.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the schema must not change the meaning of a table's files and properties. */
class SchemaHistoryTest extends SharedTableFixture {
    @Test
    void mapsTheNamesOfAddedAndRenamedColumnsInImportedFiles() throws IOException {
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("added");
        append("SELECT 2 AS id, 'b' AS title, 'c' AS added", "{}", "");
        assertThat(Scans.readRows(catalog, getTable(), "title", "added"))
                .containsExactly(List.of(Value.of("a"), Value.NULL), List.of(Value.of("b"), Value.of("c")));
    }

    @Test
    void aNewNameDoesNotSelectAnUnmappedColumnOfAnEarlierFile() throws IOException {
        importFirstFile();
        append("SELECT 2 AS id, 'b' AS name, 'unrelated' AS title", "{}", "");
        append("SELECT 3 AS id, 'unrelated' AS title, 'unrelated' AS added", "{}", "");

        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("added");
        assertThat(Scans.readRows(catalog, getTable(), "title", "added"))
                .containsExactlyInAnyOrder(
                        List.of(Value.of("a"), Value.NULL),
                        List.of(Value.of("b"), Value.NULL),
                        List.of(Value.NULL, Value.NULL));

        alter(new TableAlteration.RenameColumn(List.of("title"), "name", false));
        assertThat(Scans.readRows(catalog, getTable(), "name"))
                .containsExactlyInAnyOrder(List.of(Value.of("a")), List.of(Value.of("b")), List.of(Value.NULL));
    }

    @Test
    void aNewNameDoesNotSelectAnUnmappedColumnInFormatVersion1() throws IOException {
        recreateTable(1);
        importFirstFile();
        append("SELECT 2 AS id, 'unrelated' AS title", "{}", "");

        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));

        assertThat(Scans.readRows(catalog, getTable(), "title"))
                .containsExactlyInAnyOrder(List.of(Value.of("a")), List.of(Value.NULL));
    }

    @Test
    void keepsTheValuesOfImportedFilesWhenANameIsReused() throws IOException {
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
        assertThat(Scans.readRows(catalog, getTable(), "title", "name"))
                .containsExactly(List.of(Value.of("a"), Value.NULL));

        append("SELECT 2 AS id, 'b' AS name, 'c' AS title", "{}", "");
        assertThat(Scans.readRows(catalog, getTable(), "title", "name"))
                .containsExactly(List.of(Value.of("a"), Value.NULL), List.of(Value.of("c"), Value.of("b")));
    }

    @Test
    void refusesAFileWithBothNamesOfARenamedColumn() throws IOException {
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        append("SELECT 2 AS id, 'b' AS name, 'c' AS title", "{}", "");
        assertThatThrownBy(() -> Scans.readRows(catalog, getTable()))
                .hasMessageContaining("[name, title] of one data file all map to the field 'title'");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsEachFileByTheNamesAtItsImportAfterMaintenance(int formatVersion) throws IOException {
        recreateTable(formatVersion);
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        alter(new TableAlteration.RenameColumn(List.of("name"), "other", false));
        alter(new TableAlteration.RenameColumn(List.of("title"), "name", false));
        append("SELECT 3 AS id, 'c' AS name, 'd' AS other", "{}", "");
        List<List<Value>> expected = List.of(
                List.of(Value.of("a"), Value.NULL),
                List.of(Value.NULL, Value.of("b")),
                List.of(Value.of("c"), Value.of("d")));
        assertThat(Scans.readRows(catalog, getTable(), "name", "other")).isEqualTo(expected);

        for (int version : List.of(formatVersion, 2)) {
            alter(Lakehouse.setProperties(null, null, version));
            table.rewriteManifests().clusterBy(_ -> 0).commit();
            table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
            assertThat(Scans.readRows(catalog, getTable(), "name", "other")).isEqualTo(expected);
        }
    }

    /** The importer assigns the metrics of the file's column {@code name} to the field of the stored mapping, now {@code title}. */
    @Test
    void ignoresTheMetricsOfAFieldWhoseNameWasReused() throws IOException {
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
        DataFile file = append("SELECT 2 AS id, 'b' AS name", "{}", "");
        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareDelete("t", Expression.TRUE));
        Map<Integer, ByteBuffer> bounds = Map.of(2, StandardCharsets.UTF_8.encode("b"));
        table.refresh();
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .copy(file)
                        .withMetrics(new Metrics(1L, null, Map.of(2, 1L), Map.of(2, 0L), null, bounds, bounds))
                        .build())
                .commit();

        Expression isNull =
                TestPredicates.call(Operators.IS_NULL, new Expression.ColumnReference(1, VarcharType.VARCHAR));
        assertThat(countSplits(getTable(), isNull)).isEqualTo(1);
        Expression isEqual = TestPredicates.compare(Operators.EQUAL, 1, VarcharType.VARCHAR, Value.of("b"));
        assertThat(lake.catalog().beginDeleteFiles(Lakehouse.createKey(), getTable(), isEqual, null))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsAFileThatIsImportedAfterItsColumnWasAddedAgain(int formatVersion) throws IOException {
        recreateTable(formatVersion);
        importFirstFile();
        alter(new TableAlteration.DropColumn(List.of("name"), false));
        addColumn("name");
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        assertThat(Scans.readRows(catalog, getTable(), "name"))
                .containsExactly(List.of(Value.NULL), List.of(Value.of("b")));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsAFileThatIsImportedAfterAnotherEngineRevertedAMove(int formatVersion) throws IOException {
        createTableWithMovedName(formatVersion);
        revertMoveAsOtherEngine();
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        List<List<Value>> expected = List.of(List.of(Value.of("a")), List.of(Value.of("b")));
        assertThat(Scans.readRows(catalog, getTable(), "name")).isEqualTo(expected);

        table.updateSchema().renameColumn("Name", "label").commit();
        assertThat(Scans.readRows(catalog, getTable(), "label")).isEqualTo(expected);

        addColumn("added");
        table.newAppend().commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        assertThat(Scans.readRows(catalog, getTable(), "label")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRevertedMoveStillAppliesToEarlierFilesAfterAnExpiry(int formatVersion) throws IOException {
        assertRevertedMoveAppliesToEarlierFiles(formatVersion, () -> {
            Lakehouse lake = getLakehouse();
            lake.execute(Lakehouse.Write.of(
                    lake.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "t", Long.MAX_VALUE, 1)));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRevertedMoveStillAppliesToEarlierFilesAfterAnotherEnginesExpiry(int formatVersion) throws IOException {
        assertRevertedMoveAppliesToEarlierFiles(formatVersion, this::expireAsOtherEngine);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRevertedMoveStillAppliesToEarlierFilesIfItIsStoredAfterTheExpiry(int formatVersion) throws IOException {
        assertRevertedMoveAppliesToEarlierFiles(formatVersion, () -> {
            expireAsOtherEngine();
            addColumn("added");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesOnlyTheColumnOfAFileWhoseImportCannotBeDated(int formatVersion) throws IOException {
        createTableWithMovedName(formatVersion);
        DataFile undated = append("SELECT 2 AS id, 'dropped' AS name", "{}", "");
        append("SELECT 3 AS id, 'c' AS name", FIELD_IDS, "");
        revertMoveAsOtherEngine();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        append("SELECT 4 AS id, 'd' AS name", "{}", "");
        expireAsOtherEngine();

        assertThatThrownBy(() -> Scans.readRows(catalog, getTable(), "name")).hasMessageContaining(undated.location());
        addColumn("added");
        assertThatThrownBy(() -> Scans.readRows(catalog, getTable(), "name")).hasMessageContaining(undated.location());
        assertThat(readIds(getTable())).containsExactly(1L, 2L, 3L, 4L);

        table.newDelete().deleteFile(undated).commit();
        append("SELECT 5 AS id, 'e' AS name", "{}", "");
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        expireAsOtherEngine();
        assertThat(readValues("name")).containsExactly(Value.of("a"), Value.of("c"), Value.of("d"), Value.of("e"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsAFileWhoseManifestAloneShowsTheReversal(int formatVersion) throws IOException {
        importFileDuringTemporaryReversal(formatVersion);
        table.newAppend().commit();
        expireAsOtherEngine();

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.of("b"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsAFileOfATemporaryReversalAfterMaintenance(int formatVersion) throws IOException {
        importFileDuringTemporaryReversal(formatVersion);
        mergeManifestsAndExpire(false);

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.of("b"));
    }

    @Test
    void refusesAFileOfAReversalThatHasLeftNoTrace() throws IOException {
        importFileDuringTemporaryReversal(2);
        removeImportSchemas();

        assertThatThrownBy(() -> readValues("title")).hasMessageContaining("is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsAnUndatedFileAfterBobbinDroppedTheColumnOfAReusedName(int formatVersion) throws IOException {
        createTableWithMovedName(formatVersion);
        append("SELECT 2 AS id, 'dropped' AS name", "{}", "");
        alter(new TableAlteration.DropColumn(List.of("name"), false));
        removeImportSchemas();

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.NULL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsEachFileAfterAnotherEngineRevertedTheSecondReuse(int formatVersion) throws IOException {
        var _ = revertSecondReuse(formatVersion);

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.NULL, Value.NULL, Value.NULL);
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.of("b"), Value.NULL, Value.of("d"));
    }

    @Test
    @ExpectedFailure("foreign-name-reuse-misreads-imports")
    void readsTheUndatedFilesOfARevertedSecondReuse() throws IOException {
        var _ = revertSecondReuse(2);
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        expireAsOtherEngine();

        assertThatCode(() -> assertThat(readValues("name"))
                        .containsExactly(Value.NULL, Value.of("b"), Value.NULL, Value.of("d")))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesTheUndatedFilesOfARevertedSecondReuse(int formatVersion) throws IOException {
        List<DataFile> undatedFiles = revertSecondReuse(formatVersion);
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.of("b"), Value.NULL, Value.of("d"));
        expireAsOtherEngine();

        assertThatThrownBy(() -> readValues("name")).hasMessageContaining("is ambiguous");
        assertThat(readIds(getTable())).containsExactly(1L, 2L, 3L, 4L);

        undatedFiles.forEach(file -> table.newDelete().deleteFile(file).commit());
        append("SELECT 4 AS id, 'd' AS name", "{}", "");
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.of("b"), Value.of("d"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAnUndatedFileOfATemporaryColumnOnlyWithMetrics(boolean hasMetrics) throws IOException {
        createTableWithMetrics(2);
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
        table.updateSchema().renameColumn("name", "other").commit();
        table.updateSchema().addColumn("Name", Types.StringType.get()).commit();
        importFile("SELECT 2 AS id, 'dropped' AS name", hasMetrics ? List.of(1, 4) : List.of());
        table.updateSchema().deleteColumn("Name").commit();
        table.updateSchema().renameColumn("other", "Name").commit();
        mergeManifestsAndExpire(false);
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.NULL);
        truncateMetadataLog();

        if (hasMetrics) {
            assertThat(readValues("name")).containsExactly(Value.NULL, Value.NULL);
        } else {
            assertThatThrownBy(() -> readValues("name")).hasMessageContaining("is ambiguous");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsAnImportAfterAnotherEngineHasReusedAName(int formatVersion) throws IOException {
        recreateTable(formatVersion);
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        table.updateSchema().addColumn("name", Types.StringType.get()).commit();
        assertThat(readValues("title")).containsExactly(Value.of("a"));

        table.rewriteManifests().clusterBy(_ -> 0).commit();
        assertThat(readValues("name")).containsExactly(Value.NULL);

        expireAsOtherEngine();
        assertThatThrownBy(() -> readValues("name")).hasMessageContaining("is ambiguous");
        assertThat(readIds(getTable())).containsExactly(1L);
    }

    @Test
    void readsAnUndatedFileWithoutMetricsAfterAReuse() throws IOException {
        importFirstFile();
        reuseNameAsOtherEngine();
        mergeManifestsAndExpire(false);

        assertThat(readValues("title")).containsExactly(Value.of("a"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesTheColumnsOfAReuseWhoseSchemasWereRemoved(int formatVersion) throws IOException {
        createTableWithMetrics(formatVersion);
        reuseNameAsOtherEngine();
        mergeManifestsAndExpire(true);
        assertThat(Scans.readRows(catalog, getTable(), "title", "name"))
                .containsExactly(List.of(Value.of("a"), Value.NULL));

        truncateMetadataLog();
        assertAmbiguous("title", "name");
        assertThat(readValues("id")).containsExactly(Value.of(1));
        // The manifest still counts no NULL in the field title.
        assertThat(countSplits(
                        getTable(),
                        TestPredicates.call(Operators.IS_NULL, new Expression.ColumnReference(1, VarcharType.VARCHAR))))
                .isOne();
    }

    @Test
    @ExpectedFailure("removed-schemas-hide-name-reuse")
    void readsTheColumnsOfAReuseWhoseSchemasAndMetadataLogWereRemoved() throws IOException {
        createTableWithMetrics(2);
        reuseNameAsOtherEngine();
        mergeManifestsAndExpire(true);
        truncateMetadataLog();

        assertThatCode(() -> assertThat(readValues("title")).containsExactly(Value.of("a")))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAFileByTheHeaderOfItsManifestAfterTheSchemasWereRemoved(boolean isPartitioned) throws IOException {
        if (isPartitioned) {
            table.updateSpec().addField("id").commit();
        }
        setNameMapping();
        importFile("SELECT NULL::INTEGER AS id, 'a' AS name", List.of(1, 2));
        reuseNameAsOtherEngine();
        removeSchemasAndKeepManifests();

        assertThat(Scans.readRows(catalog, getTable(), "title", "name"))
                .containsExactly(List.of(Value.of("a"), Value.NULL));
    }

    /** The importer numbers the columns of its source, which lacks {@code title}, so its header equals the table's first schema. */
    @Test
    void ignoresAHeaderWithTheFieldIdsOfTheImporter() throws IOException {
        table.updateSpec().addField("id").commit();
        setNameMapping();
        reuseNameAsOtherEngine();
        ManifestWriter<DataFile> manifest = ManifestFiles.write(
                2,
                PartitionSpec.builderFor(SCHEMA)
                        .withSpecId(table.spec().specId())
                        .identity("id")
                        .build(),
                table.io().newOutputFile(root.resolve("imported-m0.avro").toString()),
                null);
        try (manifest) {
            manifest.add(describeImport("SELECT NULL::INTEGER AS id, 'a' AS name", List.of(1, 3)));
        }
        table.newFastAppend().appendManifest(manifest.toManifestFile()).commit();
        removeSchemasAndKeepManifests();

        assertThat(Scans.readRows(catalog, getTable(), "title", "name"))
                .containsExactly(List.of(Value.NULL, Value.of("a")));
    }

    @Test
    void readsAWideImportAfterADroppedColumnsSchemaWasRemoved() throws IOException {
        List<Integer> ids = IntStream.rangeClosed(1, 120).boxed().toList();
        UpdateSchema update = table.updateSchema();
        StringBuilder query = new StringBuilder("SELECT 1 AS id, 'a' AS name");
        for (int id : ids.subList(2, ids.size())) {
            update.addColumn("c" + id, Types.IntegerType.get());
            query.append(", %1$d AS c%1$d".formatted(id));
        }
        update.commit();
        setNameMapping();
        importFile(query.toString(), ids);
        alter(new TableAlteration.DropColumn(List.of("c3"), false));
        removeEarlierSchemas();

        assertThat(Scans.readRows(catalog, getTable(), "c4", "c120"))
                .containsExactly(List.of(Value.of(4), Value.of(120)));
    }

    @Test
    void readsALaterImportOfAReuseWhoseSchemasWereRemoved() throws IOException {
        setNameMapping();
        reuseNameAsOtherEngine();
        importFile("SELECT 1 AS id, 'a' AS name, 'b' AS title", List.of(1, 3));
        removeEarlierSchemas();

        assertThat(readValues("name")).containsExactly(Value.of("a"));
        assertThat(readValues("title")).containsExactly(Value.of("b"));
    }

    @Test
    void readsMetricsByTheMappingAfterTheSchemasOfAMoveWereRemoved() throws IOException {
        createTableWithMetrics(2);
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
        importFile("SELECT 2 AS id, 'b' AS name", List.of(1, 2));
        removeEarlierSchemas();

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.NULL);
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.of("b"));
    }

    @Test
    void readsAFileWithoutMetricsAfterTheSchemasOfAReuseWereRemoved() throws IOException {
        importFirstFile();
        reuseNameAsOtherEngine();
        mergeManifestsAndExpire(true);

        assertThat(readValues("title")).containsExactly(Value.of("a"));
    }

    @Test
    void readsAnUndatedFileAfterBobbinReusedANameBeforeTheFirstImport() throws IOException {
        for (int repetition = 0; repetition < 2; repetition++) {
            alter(new TableAlteration.DropColumn(List.of("name"), false));
            addColumn("name");
        }
        importFirstFile();
        removeImportSchemas();

        assertThat(readValues("name")).containsExactly(Value.of("a"));
    }

    /** The last file has no metrics, but only one schema has a column for each of its names. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readsUndatedFilesByTheirMetricsAndNames(int formatVersion) throws IOException {
        createTableWithMetrics(formatVersion);
        table.updateSchema().renameColumn("Name", "title").commit();
        table.updateSchema().addColumn("Name", Types.StringType.get()).commit();
        importFile("SELECT 2 AS id, 'b' AS name", List.of(1, 3));
        importFile("SELECT 3 AS id, 'c' AS name, 'd' AS title", List.of());
        removeImportSchemas();

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.NULL, Value.of("d"));
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.of("b"), Value.of("c"));
    }

    @Test
    void readsSwappedNamesByTheSizesOfTheirColumns() throws IOException {
        createTableWithMetrics(2);
        addColumn("title");
        importFile("SELECT 2 AS id, 'b' AS name, 'longer' AS title", List.of(1, 2, 3));
        swapNamesAsOtherEngine();
        importFile("SELECT 3 AS id, 'longer' AS name, 'c' AS title", List.of(1, 3, 2));
        removeImportSchemas();

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.of("b"), Value.of("c"));
    }

    /** Version 0.2.0 changed the schema without the mapping, by which Spark assigns the metrics of a later import. */
    @Test
    void ignoresTheMetricsOfAFieldThatKeepsAReusedNameWithoutAMove() throws IOException {
        createTableWithMetrics(2);
        String mapping = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        table.updateSchema().renameColumn("Name", "title").commit();
        table.updateSchema().addColumn("Name", Types.StringType.get()).commit();
        table.updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, mapping)
                .commit();
        importFile("SELECT 2 AS id, 'b' AS name", List.of(1, 2));

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.NULL);
        Expression isNull =
                TestPredicates.call(Operators.IS_NULL, new Expression.ColumnReference(1, VarcharType.VARCHAR));
        assertThat(countSplits(getTable(), isNull)).isEqualTo(2);
    }

    /** Each change of the other engine returns to a schema that the table already has. */
    @Test
    void readsAnUndatedFileOfATemporaryReturnToAnEarlierSchema() throws IOException {
        createTableWithMetrics(2);
        addColumn("title");
        alter(new TableAlteration.RenameColumn(List.of("name"), "other", false));
        alter(new TableAlteration.RenameColumn(List.of("title"), "name", false));
        table.updateSchema().renameColumn("name", "title").commit();
        table.updateSchema().renameColumn("other", "Name").commit();
        importFile("SELECT 2 AS id, 'b' AS name", List.of(1, 2));
        table.updateSchema().renameColumn("Name", "other").commit();
        table.updateSchema().renameColumn("title", "name").commit();
        mergeManifestsAndExpire(false);

        assertThat(readValues("other")).containsExactly(Value.of("a"), Value.of("b"));

        // Once nothing records the return, only the metrics contradict the mapping.
        truncateMetadataLog();
        assertThat(NameMappingParser.fromJson(table.properties().get(TableProperties.DEFAULT_NAME_MAPPING))
                        .find("name")
                        .id())
                .isEqualTo(table.schema().findField("name").fieldId());
        assertAmbiguous("other", "name");
    }

    @Test
    void refusesTheColumnsOfASwapWhoseSchemasWereRemoved() throws IOException {
        table.updateSchema().addColumn("title", Types.StringType.get()).commit();
        setNameMapping();
        importFile("SELECT 1 AS id, 'a' AS name, 'a longer value' AS title", List.of(1, 2, 3));
        swapNamesAsOtherEngine();
        removeEarlierSchemas();

        assertAmbiguous("name", "title");
    }

    @Test
    void keepsTheMovesOfANameThatAnotherEngineMapsToItsPresentField() throws IOException {
        createTableWithMovedName(2);
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        table.updateSchema().updateColumnDoc("name", "comment").commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();

        assertThat(readValues("title")).containsExactly(Value.of("a"), Value.NULL);
        assertThat(readValues("name")).containsExactly(Value.NULL, Value.of("b"));
    }

    @Test
    void movesANameToAFieldThatAnotherEngineRemovedFromTheMapping() throws IOException {
        createTableWithMovedName(2);
        assertThat(NameMappingParser.fromJson(table.properties().get(TableProperties.DEFAULT_NAME_MAPPING))
                        .find(3)
                        .names())
                .isNotEmpty();
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        table.updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, "[{\"field-id\": 2, \"names\": [\"Name\", \"title\"]}]")
                .commit();
        assertThat(Scans.readRows(catalog, getTable(), "name"))
                .containsExactly(List.of(Value.NULL), List.of(Value.of("b")));

        table.updateSchema().renameColumn("name", "label").commit();
        append("SELECT 3 AS id, 'c' AS label", "{}", "");
        assertThat(Scans.readRows(catalog, getTable(), "label").getLast()).containsExactly(Value.of("c"));
    }

    @Test
    void deletesWholeFilesByAColumnWhoseEarlierNameWasReused() throws IOException {
        recreateTable(1);
        importFirstFile();
        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareDelete("t", Expression.TRUE));
        for (String name : List.of("a", "b")) {
            lake.execute(lake.prepareInsert("t", List.of(List.of(Value.of(1), Value.of(name)))));
        }
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
        for (String title : List.of("a", "b")) {
            lake.execute(lake.prepareInsert("t", List.of(List.of(Value.of(2), Value.of(title), Value.NULL))));
        }

        lake.execute(lake.prepareDelete(
                "t", TestPredicates.compare(Operators.EQUAL, 1, VarcharType.VARCHAR, Value.of("b"))));

        assertThat(Scans.readRows(catalog, getTable(), "title"))
                .containsExactly(List.of(Value.of("a")), List.of(Value.of("a")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesWholeFilesThatAreAddedAfterANameWasReused(boolean swapsNames) throws IOException {
        recreateTable(1);
        importFirstFile();
        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareDelete("t", Expression.TRUE));
        if (swapsNames) {
            addColumn("title");
            alter(new TableAlteration.RenameColumn(List.of("title"), "other", false));
        } else {
            addColumn("other");
        }
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        alter(new TableAlteration.RenameColumn(List.of("other"), "name", false));
        append("SELECT 1 AS id, 'b' AS name", "{}", "");
        append("SELECT 2 AS id, 'b' AS title, 'a' AS name", "{}", "");
        append("SELECT 3 AS id, unnest(['a', NULL]) AS title, 'b' AS name", "{}", "");
        lake.execute(lake.prepareInsert("t", List.of(List.of(Value.of(4), Value.of("b"), Value.of("a")))));
        lake.execute(lake.prepareInsert("t", List.of(List.of(Value.of(5), Value.of("a"), Value.of("b")))));

        lake.execute(lake.prepareDelete(
                "t", TestPredicates.compare(Operators.EQUAL, 1, VarcharType.VARCHAR, Value.of("b"))));

        assertThat(readIds(getTable())).containsExactlyInAnyOrder(1L, 3L, 3L, 5L);
        Expression partialMatch = TestPredicates.compare(Operators.EQUAL, 1, VarcharType.VARCHAR, Value.of("a"));
        assertThat(lake.catalog().beginDeleteFiles(Lakehouse.createKey(), getTable(), partialMatch, null))
                .isEmpty();
    }

    @Test
    void mapsNamesThatDifferOnlyInADotlessI() throws IOException {
        table.updateSchema()
                .addColumn("sira", Types.StringType.get())
                .addColumn("sıra", Types.StringType.get())
                .commit();
        importFirstFile();
        append("SELECT 'dotted' AS SIRA, 'dotless' AS \"Sıra\"", "{}", "");
        assertThat(Scans.readRows(catalog, getTable(), "sira", "sıra").getLast())
                .containsExactly(Value.of("dotted"), Value.of("dotless"));

        alter(new TableAlteration.DropColumn(List.of("sıra"), false));
        assertThat(Scans.describeColumns(getTable())).isEqualTo("id integer, name varchar, sira varchar");
    }

    @Test
    void movesAndRemovesThePropertiesOfColumns() {
        String prefix = TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX;
        table.updateProperties()
                .set(prefix + "id", "full")
                .set(prefix + "Name", "none")
                .commit();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        alter(new TableAlteration.DropColumn(List.of("id"), false));
        assertThat(table.properties())
                .containsEntry(prefix + "title", "none")
                .doesNotContainKeys(prefix + "id", prefix + "Name");
    }

    @Test
    void refusesASnapshotWhoseColumnHadAnotherType() throws IOException {
        long snapshotId = replaceColumn(Types.NestedField.optional(1, "id", Types.FloatType.get()));
        String difference = "column 'id' had the type int, and now has float";
        assertThatThrownBy(() -> rollBack(snapshotId)).hasMessageContaining(difference);
        assertThatThrownBy(() -> readIds(getVersion("old")))
                .hasMessageContaining("Column 'id' had the type integer, and now has real");
        assertThat(readIds(catalog.findTable(Scans.SESSION, "s", "t", new TableVersion.SnapshotId(snapshotId))
                        .orElseThrow()))
                .containsExactly(0L);
    }

    @Test
    void refusesARollbackToRowsThatMayViolateNotNull() throws IOException {
        long snapshotId = replaceColumn(Types.NestedField.required(1, "id", Types.IntegerType.get()));
        assertThatThrownBy(() -> rollBack(snapshotId)).hasMessageContaining("column 'id' could be NULL");
    }

    @Test
    void rollsBackPastAWidenedColumn() throws IOException {
        rollBack(replaceColumn(Types.NestedField.optional(1, "id", Types.LongType.get())));
        assertThat(readIds(getTable())).containsExactly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"city", "truncate(city, 3)"})
    void refusesAPartitionValueThatIsNotUtf8(String partitioning) {
        Value latin1 = new Value.BytesValue("München".getBytes(StandardCharsets.ISO_8859_1));
        assertThatThrownBy(() -> getLakehouse()
                        .prepareCreate(
                                "cities",
                                Lakehouse.defineTable(List.of(new Column("city", VarcharType.VARCHAR)), partitioning),
                                SaveMode.FAIL,
                                List.of(List.of(latin1))))
                .hasMessageContaining("is not valid UTF-8");
    }

    @Test
    void givesEachPartitionFieldOfTheHistoryItsOwnName() {
        addColumn("name_trunc");
        for (String field : List.of("bucket(id, 4)", "bucket(id, 8)", "bucket(id, 4)", "truncate(name, 2)")) {
            alter(Lakehouse.setProperties(List.of(field), null, null));
        }
        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareCreate(
                "t",
                Lakehouse.defineTable(getTable().getColumns(), "bucket(id, 8)", "bucket(id, 16)"),
                SaveMode.REPLACE,
                List.of()));
        table.refresh();
        assertThat(table.specs().values().stream()
                        .flatMap(spec -> spec.fields().stream())
                        .distinct())
                .extracting(PartitionField::name)
                .containsExactlyInAnyOrder("id_bucket", "id_bucket_2", "Name_trunc_2", "id_bucket_3");
    }

    private void assertRevertedMoveAppliesToEarlierFiles(int formatVersion, Runnable maintenance) throws IOException {
        createTableWithMovedName(formatVersion);
        append("SELECT 2 AS id, 'dropped' AS name", "{}", "");
        revertMoveAsOtherEngine();
        append("SELECT 3 AS id, 'c' AS name", "{}", "");
        maintenance.run();
        assertThat(Scans.readRows(catalog, getTable(), "name"))
                .containsExactly(List.of(Value.of("a")), List.of(Value.NULL), List.of(Value.of("c")));
    }

    private void createTableWithMovedName(int formatVersion) throws IOException {
        recreateTable(formatVersion);
        importFirstFile();
        alter(new TableAlteration.RenameColumn(List.of("name"), "title", false));
        addColumn("name");
    }

    /** Returns the files that are imported after the second reuse. */
    private List<DataFile> revertSecondReuse(int formatVersion) throws IOException {
        createTableWithMovedName(formatVersion);
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        alter(new TableAlteration.RenameColumn(List.of("name"), "other", false));
        addColumn("name");
        DataFile file = append("SELECT 3 AS id, 'dropped' AS name, NULL::varchar AS other", "{}", "");
        table.updateSchema().deleteColumn("name").commit();
        table.updateSchema().renameColumn("other", "Name").commit();
        return List.of(file, append("SELECT 4 AS id, 'd' AS name, NULL::varchar AS title", "{}", ""));
    }

    private void revertMoveAsOtherEngine() {
        table.updateSchema().deleteColumn("name").commit();
        table.updateSchema().renameColumn("title", "Name").commit();
    }

    private void importFileDuringTemporaryReversal(int formatVersion) throws IOException {
        createTableWithMovedName(formatVersion);
        revertMoveAsOtherEngine();
        append("SELECT 2 AS id, 'b' AS name", "{}", "");
        table.updateSchema().renameColumn("Name", "title").commit();
    }

    private void expireAsOtherEngine() {
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        truncateMetadataLog();
    }

    /** By default, the metadata log lists a file for 100 commits. */
    private void truncateMetadataLog() {
        for (String maxCount : List.of("2", "1")) {
            table.updateProperties()
                    .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, maxCount)
                    .commit();
        }
    }

    private void mergeManifestsAndExpire(boolean removesSchemas) {
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(removesSchemas)
                .commit();
    }

    private void assertAmbiguous(String... columns) {
        for (String column : columns) {
            assertThatThrownBy(() -> readValues(column)).as(column).hasMessageContaining("is ambiguous");
        }
    }

    private List<Value> readValues(String column) {
        return Scans.readRows(catalog, getTable(), column).stream()
                .map(List::getFirst)
                .toList();
    }

    private void recreateTable(int formatVersion) {
        writer.dropTable(TableIdentifier.of("s", "t"), false);
        table = writer.createTable(
                TableIdentifier.of("s", "t"),
                SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of(TableProperties.FORMAT_VERSION, String.valueOf(formatVersion)));
    }

    /** Returns the ID of the snapshot before the replacement, which is also the branch {@code old}. */
    private long replaceColumn(Types.NestedField id) throws IOException {
        append(ROWS.formatted(0, 1), FIELD_IDS, "");
        long snapshotId = table.currentSnapshot().snapshotId();
        table.manageSnapshots().createBranch("old", snapshotId).commit();
        writer.buildTable(TableIdentifier.of("s", "t"), new Schema(id, SCHEMA.findField(2)))
                .replaceTransaction()
                .commitTransaction();
        return snapshotId;
    }

    private void rollBack(long snapshotId) {
        Lakehouse lake = getLakehouse();
        lake.execute(Lakehouse.Write.of(lake.catalog().beginRollback(Lakehouse.createKey(), "s", "t", snapshotId)));
    }

    private void setNameMapping() {
        table.updateProperties()
                .set(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit();
    }

    private void importFirstFile() throws IOException {
        setNameMapping();
        append("SELECT 1 AS id, 'a' AS name", "{}", "");
    }

    private void createTableWithMetrics(int formatVersion) throws IOException {
        recreateTable(formatVersion);
        setNameMapping();
        importFile("SELECT 1 AS id, 'a' AS name", List.of(1, 2));
    }

    /** Imports one row without NULLs, and stores the metrics of its columns under {@code metricIds}. */
    private void importFile(String query, List<Integer> metricIds) throws IOException {
        table.newAppend().appendFile(describeImport(query, metricIds)).commit();
    }

    private DataFile describeImport(String query, List<Integer> metricIds) throws IOException {
        LocalStorage storage = new LocalStorage();
        FileEntry file = storage.describeFile(writeFile(query, "{}").toString());
        List<ParquetFooter.Chunk> chunks = new FooterCache()
                .getFooter(storage, file)
                .rowGroups()
                .getFirst()
                .chunks();
        return DataFiles.builder(table.spec())
                .withPath("file:" + file.location())
                .withFileSizeInBytes(file.sizeBytes())
                .withMetrics(new Metrics(
                        1L,
                        Maps.toMap(
                                metricIds,
                                id -> chunks.get(metricIds.indexOf(id)).sizeBytes()),
                        Maps.toMap(metricIds, _ -> 1L),
                        Maps.toMap(metricIds, _ -> 0L),
                        null))
                .build();
    }

    private void swapNamesAsOtherEngine() {
        table.updateSchema().renameColumn("Name", "other").commit();
        table.updateSchema().renameColumn("title", "Name").commit();
        table.updateSchema().renameColumn("other", "title").commit();
    }

    private void removeImportSchemas() {
        mergeManifestsAndExpire(false);
        truncateMetadataLog();
    }

    private void reuseNameAsOtherEngine() {
        table.updateSchema().renameColumn("Name", "title").commit();
        table.updateSchema().addColumn("Name", Types.StringType.get()).commit();
    }

    private void removeEarlierSchemas() {
        mergeManifestsAndExpire(true);
        truncateMetadataLog();
        assertThat(table.schemas()).hasSize(1);
    }

    private void removeSchemasAndKeepManifests() {
        table.newFastAppend().commit();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(true)
                .commit();
        truncateMetadataLog();
        assertThat(table.schemas()).hasSize(1);
    }

    private void addColumn(String name) {
        alter(new TableAlteration.AddColumn(
                List.of(), new ColumnDefinition(name, VarcharType.VARCHAR, true, null), false, null, false));
    }

    private void alter(TableAlteration alteration) {
        Lakehouse lake = getLakehouse();
        lake.execute(Lakehouse.Write.of(lake.catalog().beginAlterTable(Lakehouse.createKey(), "s", "t", alteration)));
        table.refresh();
    }
}
