package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.write.ClientKey;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.eclipse.jetty.http.HttpStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests to a REST catalog are delayed or repeated, or lose their responses, while other statements run. */
class RestOutcomeTest extends CatalogFixture {
    private static final String UNKNOWN_MESSAGE = "no longer shows whether an earlier commit";

    RestOutcomeTest() {
        super("iceberg-rest");
    }

    @Test
    void findsARepeatedInsertInTheRenamedTable() {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        server.repeatNextChange(() -> second.execute(second.prepareRename("t", "u")));

        assertThat(first.execute(insert)).isEqualTo(1);

        assertRows("u", 0, 5);
    }

    @Test
    void keepsARepeatedInsertIntoATableThatLeftTheCatalogWithItsFiles() {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        AtomicReference<String> location = new AtomicReference<>();
        server.repeatNextChange(() -> {
            location.set(getMetadata("t").metadataFileLocation());
            useCatalogAsOtherEngine(other -> other.dropTable(TableIdentifier.of("s", "t"), false));
        });

        assertThatThrownBy(() -> first.execute(insert)).hasMessageContaining(UNKNOWN_MESSAGE);
        first.catalog().cleanUp(insert.handle(), insert.files(), false);

        useCatalogAsOtherEngine(other -> other.registerTable(TableIdentifier.of("s", "u"), location.get()));
        assertRows("u", 0, 5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rejectsAnInsertThatLostToADropOrARename(boolean drops) {
        CommitResult result = first.commit(
                first.prepareInsert("t", createRows(4, 5)),
                pauseOnce(() -> second.execute(drops ? second.prepareDrop("t") : second.prepareRename("t", "u"))));

        assertThat(result).isInstanceOf(CommitResult.Rejected.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removesATableThatARepeatedRequestCreatedAgain(boolean drops) {
        Write creation = first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1));

        first.commit(
                creation,
                pauseOnce(() -> server.repeatNextChange(
                        () -> second.execute(drops ? second.prepareDrop("u") : second.prepareRename("u", "v")))));

        assertThat(first.catalog().listTables("s")).isEqualTo(drops ? List.of("t") : List.of("t", "v"));
        if (!drops) {
            assertRows("v", 0, 1);
        }
    }

    @Test
    void cleanUpKeepsATableThatHasTheNameAndPropertiesOfACreatedOne() {
        Write creation = first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1));
        first.execute(creation);
        rebuildTable("u");
        first.execute(first.prepareInsert("u", createRows(1, 2)));

        second.catalog().cleanUp(creation.handle(), creation.files(), true);

        assertRows("u", 1, 2);
    }

    @Test
    void ignoresAClientKeyThatWasCopiedFromAnotherTable() {
        ClientKey clientKey = new ClientKey("load", "create", "context");
        Write creation = first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 1));
        first.execute(new Write(first.catalog().addClientKey(creation.handle(), clientKey), creation.files()));
        assertThat(second.catalog().findClientCommit("s", "u", clientKey)).contains(1L);

        rebuildTable("u");

        assertThat(second.catalog().findClientCommit("s", "u", clientKey)).isEmpty();
    }

    @Test
    void findsAnAlterationAndAViewAfterALostResponseAndARename() {
        Write alteration = prepareComment("first");
        loseResponse(alteration);
        second.execute(second.prepareRename("t", "u"));
        Write view = prepareView("v", "TABLE u", SaveMode.FAIL);
        loseResponse(view);
        second.execute(Write.of(second.catalog().beginRenameView(createKey(), "s", "v", "s", "w")));

        first.execute(alteration);
        first.execute(view);

        assertThat(first.catalog().listViews("s")).containsExactly("w");
    }

    @Test
    void doesNotRepeatARollbackWhoseKeyMayHaveBeenRemoved() {
        long snapshotId = getSnapshotId();
        first.execute(first.prepareInsert("t", createRows(9, 10)));
        Write rollback = prepareRollback(snapshotId);
        loseResponse(rollback);
        second.execute(second.prepareInsert("t", createRows(4, 5)));
        // This is the state after 100 more commits.
        changeAsOtherEngine(table -> table.updateProperties()
                .remove("bobbin.commit." + rollback.handle().idempotencyKey())
                .set("bobbin.commit." + createKey(), "103,0,")
                .commit());

        assertThatThrownBy(() -> first.execute(rollback)).hasMessageContaining(UNKNOWN_MESSAGE);

        assertRows("t", 0, 5);
    }

    @Test
    void doesNotRepeatAReplacementOfAViewOrARenameAfterAnotherOne() {
        first.execute(prepareView("v", "SELECT 1", SaveMode.FAIL));
        Write replacement = prepareView("v", "SELECT 2", SaveMode.REPLACE);
        loseResponse(replacement);
        second.execute(prepareView("v", "SELECT 3", SaveMode.REPLACE));
        Write rename = first.prepareRename("t", "u");
        first.commit(rename, LEADER);
        second.execute(second.prepareRename("u", "w"));

        assertThatThrownBy(() -> first.execute(replacement)).hasMessageContaining(UNKNOWN_MESSAGE);
        assertThatThrownBy(() -> first.execute(rename)).hasMessageContaining(UNKNOWN_MESSAGE);

        assertThat(first.catalog().findView("s", "v").orElseThrow().sql()).isEqualTo("SELECT 3");
    }

    @Test
    void delayedRequestsOfFinishedStatementsHaveNoEffect() throws Exception {
        long firstId = getSnapshotId();
        first.execute(first.prepareInsert("t", createRows(4, 5)));
        long lastId = getSnapshotId();
        List<Column> widerColumns = Stream.concat(COLUMNS.stream(), Stream.of(new Column("added", SimpleType.BIGINT)))
                .toList();
        List<Supplier<Write>> statements = List.of(
                () -> first.prepareCreate("t", DEFINITION, SaveMode.REPLACE, createRows(9, 10)),
                () -> prepareRollback(firstId),
                () -> prepareComment("first"),
                () -> first.prepareCreate("t", Lakehouse.defineTable(widerColumns), SaveMode.REPLACE, List.of()));
        for (Supplier<Write> statement : statements) {
            Write delayed = statement.get();
            holdRequest(delayed);
            second.execute(delayed);
            second.execute(prepareRollback(lastId));
            second.execute(prepareComment("second"));
            String expectedLocation = getMetadata("t").metadataFileLocation();

            server.deliverHeldChange();

            assertThat(getMetadata("t").metadataFileLocation()).isEqualTo(expectedLocation);
        }
    }

    @Test
    void delayedRequestOfARejectedStatementHasNoEffect() throws Exception {
        Write delayed = prepareComment("first");
        holdRequest(delayed);
        second.execute(second.prepareRename("t", "u"));
        assertRejected(() -> second.execute(delayed), StandardErrorCode.TABLE_NOT_FOUND);
        second.execute(second.prepareRename("u", "t"));

        server.deliverHeldChange();

        assertThat(getMetadata("t").properties()).doesNotContainKey("comment");
    }

    @Test
    void waitsForTheEndOfStatus404FromALoadBalancer() {
        Lakehouse defaults = Lakehouse.connect(Maps.filterKeys(properties, key -> !key.equals("outage-timeout")));
        assertThat(defaults.catalog().listSchemas()).containsExactly("s");

        server.misrouteRequests(2);
        assertThat(defaults.catalog().listTables("s")).containsExactly("t");
        server.misrouteRequests(2);
        assertThat(defaults.catalog().findTableDefinition(Scans.SESSION, "s", "t"))
                .isPresent();
    }

    @Test
    void rejectsADropThatLostToARename() {
        CommitResult result =
                first.commit(first.prepareDrop("t"), pauseOnce(() -> second.execute(second.prepareRename("t", "u"))));

        assertThat(result).isInstanceOf(CommitResult.Rejected.class);
        assertRows("u", 0, 4);
    }

    @Test
    void doesNotConfirmTheDropOfARenamedTableAfterALostRequest() {
        Write drop = first.prepareDrop("t");
        holdRequest(drop);
        second.execute(second.prepareRename("t", "u"));

        assertThatThrownBy(() -> first.execute(drop)).hasMessageContaining(UNKNOWN_MESSAGE);
        first.catalog().cleanUp(drop.handle(), List.of(), false);

        assertRows("u", 0, 4);
    }

    @Test
    void findsALaterTableThatADelayedRequestHasRenamed() throws Exception {
        Write drop = first.prepareDrop("t");
        holdRequest(drop);
        second.execute(drop);
        second.execute(second.prepareCreate("t", DEFINITION, SaveMode.FAIL, createRows(8, 9)));

        server.deliverHeldChange();

        assertRows("t", 8, 9);
        assertThat(first.catalog().listTables("s")).containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void expiryKeepsReferencesThatAreCreatedOrMovedDuringItsRequest(int formatVersion) {
        TableDefinition definition =
                Lakehouse.defineTable(DEFINITION.columns(), null, List.of(), List.of(), formatVersion, null);
        first.execute(first.prepareDrop("t"));
        first.execute(first.prepareCreate("t", definition, SaveMode.FAIL, createRows(0, 1)));
        long firstId = getSnapshotId();
        first.execute(first.prepareInsert("t", createRows(1, 2)));
        long secondId = getSnapshotId();
        first.execute(first.prepareCreate("t", definition, SaveMode.REPLACE, createRows(8, 9)));
        changeAsOtherEngine(table ->
                table.manageSnapshots().createTag("moved", getSnapshotId()).commit());
        Write expiry = prepareFullExpiry("t");
        server.delayNextChange(() -> {
            changeAsOtherEngine(table ->
                    table.manageSnapshots().replaceTag("moved", secondId).commit());
            server.delayNextChange(() -> changeAsOtherEngine(table -> table.manageSnapshots()
                    .createTag("tag", firstId)
                    .createBranch("branch", firstId)
                    .commit()));
        });

        first.execute(expiry);

        assertThat(readReference("moved")).containsExactlyInAnyOrderElementsOf(createRows(0, 2));
        assertThat(readReference("tag")).isEqualTo(createRows(0, 1));
        assertThat(readReference("branch")).isEqualTo(createRows(0, 1));
        first.execute(first.prepareInsert("t", createRows(9, 10)));
        assertRows("t", 8, 10);
        changeAsOtherEngine(table -> table.manageSnapshots().removeTag("tag").commit());
        first.execute(expiry);
        assertThat(getMetadata("t").refs()).doesNotContainKey("tag");
    }

    @Test
    void anAppliedAlterationIsNotRejectedAfterADrop() {
        Write comment = prepareComment("first");
        server.repeatNextChange(() -> second.execute(second.prepareDrop("t")));

        assertThatThrownBy(() -> first.execute(comment)).hasMessageContaining(UNKNOWN_MESSAGE);
    }

    /** The restored file gives the state in which the drop has deleted the new metadata file, but not yet its predecessor. */
    @Test
    void anAppliedAlterationOfATableWithoutSnapshotsIsNotRejectedDuringItsPurge() throws IOException {
        Schema schema = getMetadata("t").schema();
        useCatalogAsOtherEngine(other -> other.createTable(TableIdentifier.of("s", "u"), schema));
        Path baseFile = Path.of(getMetadata("u").metadataFileLocation());
        byte[] baseContent = Files.readAllBytes(baseFile);
        Write comment = prepareComment("u", "first");
        server.repeatNextChange(() -> {
            second.execute(prepareComment("u", "second"));
            second.execute(second.prepareDrop("u"));
            try {
                Files.createDirectories(baseFile.getParent());
                Files.write(baseFile, baseContent);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        assertThat(String.valueOf(catchThrowable(() -> first.execute(comment)))).contains(UNKNOWN_MESSAGE);
    }

    @Test
    void anAlterationIsRejectedIfItsTableIsDroppedBeforeItsRequest() {
        Write comment = prepareComment("first");
        CommitFence drop = pauseOnce(() -> second.execute(second.prepareDrop("t")));

        CommitResult result = first.commit(comment, new CommitFence() {
            @Override
            public void checkLeadership() {
                drop.checkLeadership();
            }

            @Override
            public boolean mayHavePassed() {
                return false;
            }
        });

        assertThat(((CommitResult.Rejected) result).cause()).hasMessageContaining("was dropped or renamed");
    }

    @Test
    void anAppliedInsertIsNotRejectedAfterADrop() {
        Write insert = first.prepareInsert("t", createRows(4, 5));
        server.repeatNextChange(() -> second.execute(second.prepareDrop("t")));

        assertThatThrownBy(() -> first.execute(insert)).hasMessageContaining(UNKNOWN_MESSAGE);
        assertThatThrownBy(() -> second.execute(insert)).hasMessageContaining(UNKNOWN_MESSAGE);
    }

    /** While the table has its temporary name, other statements ask for both the old and the new name. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCreationDoesNotTakeTheNameOfAnUnfinishedRename(boolean takesNewName) {
        Write rename = first.prepareRename("t", "u");
        CommitFence concurrentStatements = pauseOnce(() -> {
            if (takesNewName) {
                second.execute(second.prepareCreate("u", DEFINITION, SaveMode.FAIL, List.of()));
            }
            second.execute(second.prepareCreate("t", DEFINITION, SaveMode.IGNORE, createRows(8, 9)));
        });
        CommitResult result = first.commit(rename, () -> {
            if (!second.catalog().listTables("s").contains("t")) {
                concurrentStatements.checkLeadership();
            }
        });
        first.catalog().cleanUp(rename.handle(), List.of(), !takesNewName);

        assertThat(result).isInstanceOf(takesNewName ? CommitResult.Rejected.class : CommitResult.Committed.class);
        assertThat(first.catalog().listTables("s")).isEqualTo(takesNewName ? List.of("t", "u") : List.of("u"));
        assertRows(takesNewName ? "t" : "u", 0, 4);
    }

    private List<List<Value>> readReference(String name) {
        return Scans.readRows(
                second.catalog(),
                second.catalog()
                        .findTable(Scans.SESSION, "s", "t", new TableVersion.Reference(name))
                        .orElseThrow());
    }

    /** Renames the table away, and creates an empty one with its name and properties. */
    private void rebuildTable(String name) {
        useCatalogAsOtherEngine(other -> {
            TableIdentifier identifier = TableIdentifier.of("s", name);
            Table source = other.loadTable(identifier);
            other.renameTable(identifier, TableIdentifier.of("s", "old"));
            other.createTable(identifier, source.schema(), source.spec(), source.properties());
        });
    }

    private void loseResponse(Write write) {
        assertThatThrownBy(() -> first.commit(write, () -> {
                    server.failNextResponse(504);
                    // The look-up that follows the request fails too. The library does not retry this status.
                    server.delayNextChange(() -> server.interceptReads(_ -> HttpStatus.INSUFFICIENT_STORAGE_507));
                }))
                .hasMessageContaining("failed to commit");
        server.interceptReads(_ -> 0);
    }

    private void holdRequest(Write write) {
        assertThatThrownBy(() -> first.commit(write, server::holdNextChange)).hasMessageContaining("failed to commit");
    }

    private long getSnapshotId() {
        return getMetadata("t").currentSnapshot().snapshotId();
    }

    private Write prepareRollback(long snapshotId) {
        return Write.of(first.catalog().beginRollback(createKey(), "s", "t", snapshotId));
    }

    private Write prepareComment(String comment) {
        return prepareComment("t", comment);
    }

    private Write prepareComment(String table, String comment) {
        return Write.of(first.catalog()
                .beginAlterTable(createKey(), "s", table, new TableAlteration.SetComment(null, comment)));
    }
}
