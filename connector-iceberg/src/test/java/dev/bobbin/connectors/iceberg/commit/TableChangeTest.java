package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static dev.bobbin.testkit.TestPredicates.compare;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.scan.IcebergSnapshot;
import dev.bobbin.connectors.iceberg.schema.IcebergProperties;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.View;
import dev.bobbin.spi.write.ClientKey;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.RowChange;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row changes, maintenance and client keys, each interleaved with another node's commits. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-rest"})
class TableChangeTest extends CatalogFixture {
    TableChangeTest(String type) {
        super(type);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void deletesRowsOnceAndRefusesARowThatTwoTasksChange(int formatVersion) {
        createUnpartitioned(formatVersion);
        Write deletion = deleteRows("u", 0);
        assertThat(first.commit(deletion, pauseOnce(() -> second.execute(deletion))))
                .isEqualTo(new CommitResult.Committed(1));
        assertThat(first.execute(first.prepareRowDelete("u", Expression.TRUE, List.of(List.of(1), List.of(2)))))
                .isEqualTo(2);
        assertRejected(
                () -> first.execute(first.prepareRowDelete("u", Expression.TRUE, List.of(List.of(3), List.of(3, 4)))),
                StandardErrorCode.MERGE_TARGET_ROW_MULTIPLE_MATCHES);
        assertRows("u", 3, 8);
    }

    @Test
    void conflictsOnlyWithChangesOfFilesThatMatchItsFilter() {
        Expression lowIds = compare(Operators.LESS_THAN, 0, SimpleType.BIGINT, Value.of(2));
        Write unfiltered = deleteRows("t", 3);
        Write filtered = first.prepareRowDelete("t", lowIds, List.of(List.of(0)));
        Write overlapping = first.prepareRowDelete("t", lowIds, List.of(List.of(1)));

        assertThat(first.commit(
                        unfiltered, pauseOnce(() -> second.execute(second.prepareInsert("t", createRows(4, 5))))))
                .isInstanceOf(CommitResult.Rejected.class);
        assertThat(first.execute(filtered)).isEqualTo(1);
        assertRejected(() -> first.execute(overlapping), StandardErrorCode.TRANSACTION_CONFLICT);
        assertRows("t", 1, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void deleteConflictsOnlyWithTheDeletionOfItsOwnRowsOrARollback(int formatVersion) {
        createUnpartitioned(formatVersion);
        Expression lowIds = compare(Operators.LESS_THAN, 0, SimpleType.BIGINT, Value.of(4));
        Function<List<Integer>, Write> prepareDelete =
                ids -> first.prepareRowDelete(RowChange.Kind.DELETE, "u", lowIds, List.of(ids));
        long firstSnapshotId = IcebergSnapshot.find(first.getTable("u"))
                .orElseThrow()
                .getMetadata()
                .currentSnapshot()
                .snapshotId();
        Write disjoint = prepareDelete.apply(List.of(1));
        Write overlapping = prepareDelete.apply(List.of(0, 2));
        Write unfiltered = first.prepareRowDelete(RowChange.Kind.DELETE, "u", Expression.TRUE, List.of(List.of(3)));
        second.execute(prepareDelete.apply(List.of(0)));

        assertThat(first.execute(disjoint)).isEqualTo(1);
        assertRejected(() -> first.execute(overlapping), StandardErrorCode.TRANSACTION_CONFLICT);
        assertRejected(() -> first.execute(unfiltered), StandardErrorCode.TRANSACTION_CONFLICT);
        assertRows("u", 2, 8);

        Write beforeRollback = prepareDelete.apply(List.of(2));
        second.execute(Write.of(second.catalog().beginRollback(createKey(), "s", "u", firstSnapshotId)));
        assertRejected(() -> first.execute(beforeRollback), StandardErrorCode.TRANSACTION_CONFLICT);
    }

    @Test
    void optimizeConflictsWithDeletesInItsFilesButNotWithInserts() {
        createUnpartitioned(2);
        Write stale = first.prepareOptimize("u");
        first.execute(deleteRows("u", 0));
        assertRejected(() -> first.execute(stale), StandardErrorCode.TRANSACTION_CONFLICT);

        Write optimize = first.prepareOptimize("u");
        second.execute(second.prepareInsert("u", createRows(8, 10)));
        Write inRewrittenFile = deleteRows("u", 1);
        Write inOtherFile = deleteRows("u", 9);
        first.execute(optimize);
        assertRejected(() -> first.execute(inRewrittenFile), StandardErrorCode.TRANSACTION_CONFLICT);
        first.execute(inOtherFile);
        assertRows("u", 1, 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void erasesDeletedRows(int formatVersion) throws IOException {
        Path directory = createUnpartitioned(formatVersion);
        first.execute(deleteRows("u", 0));
        first.execute(first.prepareOptimize("u"));
        maintainTable("u");

        assertThat(Lakehouse.listFiles(directory.resolve("data"), ".parquet")).hasSize(1);
        assertThat(Lakehouse.listFiles(directory, ".puffin")).isEmpty();
        TableMetadata metadata =
                IcebergSnapshot.find(first.getTable("u")).orElseThrow().getMetadata();
        assertThat(metadata.snapshots()).hasSize(1);
        assertThat(metadata.currentSnapshot().dataManifests(new StorageFileIo(new LocalStorage())))
                .noneMatch(ManifestFile::hasDeletedFiles);
        assertRows("u", 1, 8);
    }

    @Test
    void maintenanceKeepsARunningWriteAndTheEvidenceOfACommit() throws IOException {
        Path orphan = Files.createFile(createUnpartitioned(2).resolve("data/orphan.parquet"));
        Write insert = first.prepareInsert("u", createRows(8, 9));
        maintainTable("u");
        first.commit(insert, pauseOnce(() -> maintainTable("u")));
        second.execute(second.prepareOptimize("u"));
        maintainTable("u");

        assertThat(second.execute(insert)).isEqualTo(1);
        assertThat(orphan).doesNotExist();
        assertRows("u", 0, 9);
    }

    @Test
    void maintenanceKeepsTheFilesOfARenamedTableThatHadTheSameName() {
        first.execute(first.prepareRename("t", "old"));
        first.execute(first.prepareCreate("t", DEFINITION, SaveMode.FAIL, createRows(8, 9)));
        maintainTable("t");
        maintainTable("old");

        assertRows("old", 0, 4);
        assertRows("t", 8, 9);
    }

    @Test
    void expiryKeepsTheSnapshotOfAConcurrentRollback() {
        long snapshotId = IcebergSnapshot.find(first.getTable("t"))
                .orElseThrow()
                .getMetadata()
                .currentSnapshot()
                .snapshotId();
        first.execute(first.prepareDelete("t", Expression.TRUE));

        first.commit(
                prepareExpiry("t"),
                pauseOnce(() ->
                        second.execute(Write.of(second.catalog().beginRollback(createKey(), "s", "t", snapshotId)))));
        assertRows("t", 0, 4);
    }

    @Test
    void altersATableAndAViewOnceAndDropsTheirSchema() {
        WritableCatalog catalog = first.catalog();
        Write rename = Write.of(catalog.beginAlterTable(
                createKey(), "s", "t", new TableAlteration.RenameColumn(List.of("id"), "key", false)));
        assertThat(first.commit(rename, pauseOnce(() -> second.execute(rename))))
                .isEqualTo(new CommitResult.Committed(0));
        first.execute(Write.of(catalog.beginAlterTable(
                createKey(), "s", "t", Lakehouse.setProperties(List.of("bucket(key, 2)"), List.of("key DESC"), 3))));
        assertThat(catalog.findTableDefinition(Scans.SESSION, "s", "t").orElseThrow())
                .extracting(IcebergProperties::of)
                .extracting(IcebergProperties::partitioning, IcebergProperties::sortedBy)
                .containsExactly(List.of("bucket(key, 2)"), List.of("key DESC NULLS LAST"));
        first.execute(Write.of(catalog.beginCreateView(
                createKey(), "s", "v", new View("TABLE t", COLUMNS, null, null, null, null, Map.of()), SaveMode.FAIL)));
        first.execute(
                Write.of(catalog.beginCommentView(createKey(), "s", "v", new TableAlteration.SetComment("id", "Key"))));
        first.execute(Write.of(catalog.beginRenameView(createKey(), "s", "v", "s", "w")));
        assertThat(catalog.findView("s", "w").orElseThrow().columnComments()).isEqualTo(Map.of("id", "Key"));

        Write drop = Write.of(catalog.beginDropSchema(createKey(), "s", List.of("t", "w")));
        assertThat(first.commit(drop, pauseOnce(() -> second.execute(drop)))).isEqualTo(new CommitResult.Committed(0));
        assertThat(catalog.listSchemas()).isEmpty();
    }

    @Test
    void dropsTablesAndViewsWhoseMetadataFilesAreLostAndKeepsTheirData() throws IOException {
        assumeTrue(server == null, "A REST server reads the metadata files itself");
        for (String name : List.of("v", "w")) {
            first.execute(Write.of(first.catalog()
                    .beginCreateView(
                            createKey(),
                            "s",
                            name,
                            new View("TABLE t", COLUMNS, null, null, null, null, Map.of()),
                            SaveMode.FAIL)));
        }
        for (Path file : Lakehouse.listFiles(warehouse, ".metadata.json")) {
            Files.delete(file);
        }
        first.execute(first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 4)));
        Files.writeString(Lakehouse.listFiles(warehouse, ".metadata.json").getFirst(), "{");
        List<Path> dataFiles = Lakehouse.listFiles(warehouse, ".parquet");

        WritableCatalog catalog = second.catalog();
        assertThat(catalog.hasTable(Scans.SESSION, "s", "t") && catalog.hasView("s", "v"))
                .isTrue();
        assertThat(catalog.hasTable(Scans.SESSION, "s", "v") || catalog.hasView("s", "t"))
                .isFalse();
        Write delayed = second.prepareDrop("t");
        second.execute(second.prepareDrop("t"));
        second.execute(Write.of(catalog.beginDropView(createKey(), "s", "v")));
        second.execute(second.prepareCreate("t", DEFINITION, SaveMode.FAIL, createRows(4, 6)));
        assertRejected(() -> second.execute(delayed), StandardErrorCode.TRANSACTION_CONFLICT);
        assertRows("t", 4, 6);

        second.execute(Write.of(catalog.beginDropSchema(createKey(), "s", List.of("t", "u", "w"))));
        assertThat(catalog.listSchemas()).isEmpty();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).containsExactlyInAnyOrderElementsOf(dataFiles);
    }

    @Test
    void rejectsTheDropOfATableThatWasRenamedBeforeItsFirstAttempt() {
        Write drop = first.prepareDrop("t");
        second.execute(second.prepareRename("t", "u"));
        CommitFence unusedFence = new CommitFence() {
            @Override
            public void checkLeadership() {}

            @Override
            public boolean mayHavePassed() {
                return false;
            }
        };
        assertThat(first.commit(drop, unusedFence)).isInstanceOf(CommitResult.Rejected.class);
        assertRows("u", 0, 4);
    }

    @Test
    void doesNotOpenATableUnderItsTemporaryName() {
        assumeTrue(server != null, "Only a REST catalog uses temporary names");
        List<String> temporaryNames = new ArrayList<>();
        assertThat(first.commit(first.prepareRename("t", "u"), () -> {
                    String name = second.catalog().listTables("s").getFirst();
                    if (!name.equals("t")) {
                        temporaryNames.add(name);
                        assertThat(second.catalog().findTable(Scans.SESSION, "s", name))
                                .isEmpty();
                        assertThat(second.catalog().findTable(Scans.SESSION, "s", name + "$files"))
                                .isEmpty();
                    }
                }))
                .isEqualTo(new CommitResult.Committed(0));
        assertThat(temporaryNames).hasSize(1);
        assertRows("u", 0, 4);
    }

    @Test
    void createsADroppedTableAgainFromItsDefinitionAndRefusesOccupiedLocations() {
        Path directory = createUnpartitioned(2);
        TableDefinition definition =
                first.catalog().findTableDefinition(Scans.SESSION, "s", "u").orElseThrow();
        for (Path occupied : List.of(
                directory,
                directory.resolve("data/inner"),
                directory.getParent(),
                root.resolve("outside"),
                directory.resolve("../../../outside"),
                warehouse.resolve("catalog-log/inner"))) {
            assertRejected(
                    () -> first.prepareCreate(
                            "other",
                            Lakehouse.defineTable(
                                    definition.columns(), null, List.of(), List.of(), null, occupied.toString()),
                            SaveMode.FAIL,
                            List.of()),
                    StandardErrorCode.INVALID_TABLE_PROPERTY);
        }
        Write drop = first.prepareDrop("u");
        first.execute(drop);
        first.execute(first.prepareCreate("u", definition, SaveMode.FAIL, createRows(0, 2)));
        second.catalog().cleanUp(drop.handle(), List.of(), true);

        assertThat(IcebergProperties.of(definition).sortedBy()).containsExactly("id ASC NULLS FIRST");
        assertThat(first.catalog().findTableDefinition(Scans.SESSION, "s", "u")).contains(definition);
        assertRows("u", 0, 2);
    }

    @Test
    void commitsOneOfTwoStatementsWithTheSameClientKey() throws IOException {
        ClientKey clientKey = new ClientKey("load", "insert", "context");
        Function<ClientKey, Write> prepare = name -> {
            Write insert = first.prepareInsert("t", createRows(4, 6));
            return new Write(first.catalog().addClientKey(insert.handle(), name), insert.files());
        };
        Write retry = prepare.apply(clientKey);
        first.commit(retry, pauseOnce(() -> second.execute(prepare.apply(clientKey))));

        assertThat(first.execute(retry)).isEqualTo(2);
        assertRejected(
                () -> first.execute(prepare.apply(new ClientKey("load", "other", "context"))),
                ConnectorErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertRows("t", 0, 6);
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).hasSize(6);
        first.execute(first.prepareCreate("t", DEFINITION, SaveMode.REPLACE, List.of()));
        maintainTable("t");
        assertThat(second.catalog().findClientCommit("s", "t", clientKey)).contains(2L);
    }

    /** Creates the table {@code u} with eight rows in two files, and returns its directory. */
    private Path createUnpartitioned(int formatVersion) {
        first.execute(first.prepareCreate(
                "u",
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of("id"), formatVersion, null),
                SaveMode.FAIL,
                createRows(0, 6)));
        first.execute(first.prepareInsert("u", createRows(6, 8)));
        return Path.of(IcebergProperties.of(first.catalog()
                        .findTableDefinition(Scans.SESSION, "s", "u")
                        .orElseThrow())
                .location());
    }

    private Write deleteRows(String table, int id) {
        return first.prepareRowDelete(table, Expression.TRUE, List.of(List.of(id)));
    }

    private Write prepareExpiry(String table) {
        return Write.of(second.catalog().beginExpireSnapshots(createKey(), "s", table, Long.MAX_VALUE, 1));
    }

    private void maintainTable(String table) {
        second.execute(prepareExpiry(table));
        second.execute(Write.of(second.catalog().beginRemoveOrphanFiles(createKey(), "s", table, Duration.ZERO)));
    }

    @Test
    void aRewriteOfRowsConflictsWithTheFirstAssignmentOfRowIds() {
        first.execute(first.prepareInsert("t", createRows(0, 4)));
        first.execute(Write.of(
                first.catalog().beginAlterTable(createKey(), "s", "t", Lakehouse.setProperties(null, null, 3))));
        Write optimize = first.prepareOptimize("t");
        Expression filter = TestPredicates.call(
                Operators.EQUAL,
                new Expression.ColumnReference(0, SimpleType.BIGINT),
                new Expression.Literal(SimpleType.BIGINT, Value.of(1)));
        Write update = first.prepareRowDelete(RowChange.Kind.UPDATE, "t", filter, List.of(List.of(1)));
        Write delete = first.prepareRowDelete(RowChange.Kind.DELETE, "t", filter, List.of(List.of(1)));
        second.execute(second.prepareInsert("t", createRows(8, 9)));

        assertRejected(() -> first.execute(optimize), StandardErrorCode.TRANSACTION_CONFLICT);
        assertRejected(() -> first.execute(update), StandardErrorCode.TRANSACTION_CONFLICT);
        assertThat(first.execute(delete)).isEqualTo(2);
    }

    @Test
    void aReplacementThatReadsItsTableConflictsWithANewColumn() {
        Write rewrite = first.prepareRewrite("t", DEFINITION, first.getTable("t"));
        second.execute(Write.of(second.catalog()
                .beginAlterTable(
                        createKey(),
                        "s",
                        "t",
                        new TableAlteration.AddColumn(
                                List.of(),
                                new ColumnDefinition("note", SimpleType.BIGINT, true, null),
                                false,
                                null,
                                false))));

        assertRejected(() -> first.execute(rewrite), StandardErrorCode.TRANSACTION_CONFLICT);
    }
}
