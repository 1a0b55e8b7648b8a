package dev.bobbin.connectors.iceberg.commit;

import static dev.bobbin.connectors.iceberg.Lakehouse.LEADER;
import static dev.bobbin.connectors.iceberg.Lakehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Ticker;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.RetentionClock;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator is paused before each storage call of a commit, a clean-up or a collection in turn, while another one runs statements. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-rest"})
class PausedCoordinatorTest extends CatalogFixture {
    private static final Duration RETENTION = Duration.ofDays(7);

    private static final class DeposedException extends RuntimeException {}

    /** Runs {@code action} before the storage call with the index {@code remainingCallCount}. */
    private final class Pause {
        final AtomicInteger remainingCallCount = new AtomicInteger(-1);
        volatile Runnable action = () -> {};
        volatile boolean hasOccurred;

        Lakehouse connect(Duration retention) {
            return connectWith(
                    interceptStorage(_ -> {
                        if (remainingCallCount.getAndDecrement() == 0) {
                            action.run();
                            hasOccurred = true;
                        }
                    }),
                    new RetentionClock(InstantSource.system(), Ticker.systemTicker(), retention),
                    () -> {});
        }
    }

    private final Pause pause = new Pause();
    private Lakehouse lake;
    private String table;
    private String location;

    PausedCoordinatorTest(String type) {
        super(type);
    }

    @BeforeEach
    void connectWithRetention() {
        properties.put("garbage-retention", "7d");
        properties.put("iceberg.register-table-procedure.enabled", "true");
        properties.put("iceberg.add-files-procedure.enabled", "true");
        lake = Lakehouse.connect(properties);
    }

    @Test
    void aLateDropDoesNotReturnAfterItsUndrop() {
        checkLaterDropIsRestored(() -> lake.prepareDrop(table), this::undropTable);
    }

    @Test
    void aLatePurgeKeepsALaterDrop() {
        checkLaterDropIsRestored(
                () -> {
                    lake.execute(lake.prepareDrop(table));
                    return lake.preparePurge(table);
                },
                this::createTable);
    }

    @Test
    void aLateUnregistrationKeepsALaterDrop() {
        checkLaterDropIsRestored(
                () -> lake.prepareCall("unregister_table", table, Map.of()),
                () -> lake.execute(lake.prepareCall("register_table", table, Map.of("table_location", location))));
    }

    @Test
    void aLateUndropKeepsALaterDrop() {
        checkLaterDropIsRestored(
                () -> {
                    lake.execute(lake.prepareDrop(table));
                    return lake.prepareUndrop(table);
                },
                () -> {});
    }

    @Test
    void aLateOrphanRemovalKeepsALaterFile() {
        Lakehouse leader = pause.connect(RETENTION);
        repeatForEachCall(() -> {
            Path file = Path.of(IcebergLocations.normalize(location), "data", "uncommitted.parquet");
            Write removal = Write.of(lake.catalog().beginRemoveOrphanFiles(createKey(), "s", table, Duration.ZERO));
            return new Trial(
                    () -> executeUntilDeposed(leader, removal),
                    () -> {
                        lake.execute(removal);
                        new StorageFileIo(new LocalStorage()).createEmptyFile(file.toString());
                    },
                    () -> {
                        lake.purgeGarbage(table);
                        assertThat(file).exists();
                    });
        });
    }

    @Test
    void aCollectionDeletesNoFileOfARestoredTable() {
        Lakehouse leader = pause.connect(Duration.ZERO);
        repeatForEachCall(() -> {
            lake.execute(lake.prepareDrop(table));
            Write undrop = lake.prepareUndrop(table);
            AtomicBoolean isRestored = new AtomicBoolean();
            return new Trial(leader::collectGarbage, () -> isRestored.set(tryExecute(undrop)), () -> {
                if (isRestored.get()) {
                    assertRows(table, 0, 1);
                    dropAndPurgeTable(table);
                }
                assertThat(new LocalStorage().listFiles(location + "/data"))
                        .noneMatch(file -> file.location().endsWith(".parquet"));
            });
        });
    }

    @Test
    void aCollectionDeletesNoFileOfAnImport() {
        Lakehouse leader = pause.connect(Duration.ZERO);
        repeatForEachCall(() -> {
            Write addition = prepareImportOfDroppedTable();
            AtomicBoolean isImported = new AtomicBoolean();
            return new Trial(
                    leader::collectGarbage,
                    () -> isImported.set(tryExecute(addition)),
                    () -> checkImporter(isImported.get()));
        });
    }

    @Test
    void anImportAddsNoFileThatACollectionDeletes() {
        Lakehouse leader = pause.connect(RETENTION);
        repeatForEachCall(() -> {
            Write addition = prepareImportOfDroppedTable();
            AtomicBoolean isImported = new AtomicBoolean();
            return new Trial(
                    () -> isImported.set(leader.commit(addition, LEADER) instanceof CommitResult.Committed),
                    second::collectGarbage,
                    () -> checkImporter(isImported.get()));
        });
    }

    @Test
    void aCollectionDeletesNoFileOfARegistrationInAnotherCatalog() {
        assumeTrue(server == null, "The collector is the same for all types");
        Map<String, String> peerProperties = new HashMap<>(properties);
        peerProperties.putAll(Map.of("type", "iceberg-jdbc", "uri", "jdbc:sqlite:" + root.resolve("peer.db")));
        Lakehouse peer = new Lakehouse(
                Lakehouse.loadCatalogs(Lakehouse.OWNER, Map.of("lake", properties, "peer", peerProperties))
                        .getWritableCatalog("peer"));
        peer.createSchema("s");
        Lakehouse leader = pause.connect(Duration.ZERO);
        repeatForEachCall(() -> {
            lake.execute(lake.prepareDrop(table));
            Write registration = peer.prepareCall("register_table", table, Map.of("table_location", location));
            AtomicBoolean isRegistered = new AtomicBoolean();
            return new Trial(
                    leader::collectGarbage,
                    () -> isRegistered.set(peer.commit(registration, LEADER) instanceof CommitResult.Committed),
                    () -> {
                        if (isRegistered.get()) {
                            assertThat(peer.readRows(table)).isEqualTo(createRows(0, 1));
                        }
                        // Otherwise each trial would have more calls than the previous one.
                        leader.collectGarbage();
                        new LocalStorage().cleanDirectory(warehouse + "/.bobbin-garbage", Set.of());
                    });
        });
    }

    private Write prepareImportOfDroppedTable() {
        lake.execute(lake.prepareCreate("importer", Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, List.of()));
        String file = new LocalStorage()
                .listFiles(location + "/data").stream()
                        .map(FileEntry::location)
                        .filter(name -> name.endsWith(".parquet"))
                        .findFirst()
                        .orElseThrow();
        lake.execute(lake.prepareDrop(table));
        return lake.prepareCall("add_files", "importer", Map.of("location", file, "format", "PARQUET"));
    }

    private void checkImporter(boolean isImported) {
        assertRows("importer", 0, isImported ? 1 : 0);
        dropAndPurgeTable("importer");
        lake.purgeGarbage(table);
    }

    /** @param restoreTable gives the name a table with one row again, after the successor has completed the statement */
    private void checkLaterDropIsRestored(Supplier<Write> prepareStatement, Runnable restoreTable) {
        Lakehouse leader = pause.connect(RETENTION);
        repeatForEachCall(() -> {
            Write statement = prepareStatement.get();
            return new Trial(
                    () -> executeUntilDeposed(leader, statement),
                    () -> {
                        lake.execute(statement);
                        restoreTable.run();
                        lake.execute(lake.prepareInsert(table, createRows(1, 2)));
                        lake.execute(lake.prepareDrop(table));
                    },
                    () -> {
                        undropTable();
                        assertRows(table, 0, 2);
                        assertThat(lake.listGarbage()).isEmpty();
                        dropAndPurgeTable(table);
                    });
        });
    }

    private record Trial(Runnable pausedStep, Runnable concurrentStep, Runnable check) {}

    /** Runs one trial on a new table for each storage call of its paused step. */
    private void repeatForEachCall(Supplier<Trial> prepareTrial) {
        for (int callIndex = 0; ; callIndex++) {
            assertThat(callIndex).as("storage calls of the step").isLessThan(500);
            table = "t" + callIndex;
            createTable();
            Trial trial = prepareTrial.get();
            pause.action = trial.concurrentStep();
            pause.hasOccurred = false;
            pause.remainingCallCount.set(callIndex);
            trial.pausedStep().run();
            if (pause.remainingCallCount.get() >= 0) {
                assertThat(callIndex).isPositive();
                return;
            }
            assertThat(pause.hasOccurred)
                    .as("success of the statements before call %d", callIndex)
                    .isTrue();
            trial.check().run();
        }
    }

    private void executeUntilDeposed(Lakehouse leader, Write write) {
        try {
            CommitResult result = leader.commit(write, () -> {
                if (pause.hasOccurred) {
                    throw new DeposedException();
                }
            });
            assertThat(result instanceof CommitResult.Committed || pause.hasOccurred)
                    .isTrue();
        } catch (DeposedException | BobbinException e) {
            assertThat(pause.hasOccurred).as(e.toString()).isTrue();
        }
        // A lost cluster repeats the clean-up when it returns.
        leader.catalog().cleanUp(write.handle(), List.of(), true);
    }

    private boolean tryExecute(Write write) {
        try {
            lake.execute(write);
            return true;
        } catch (BobbinException e) {
            assertThat(e.getFailure().name()).as(e.getMessage()).isIn("TABLE_NOT_FOUND", "TRANSACTION_CONFLICT");
            return false;
        }
    }

    private void createTable() {
        lake.execute(lake.prepareCreate(table, Lakehouse.defineTable(COLUMNS), SaveMode.FAIL, createRows(0, 1)));
        location = getMetadata(table).location();
    }

    private void undropTable() {
        lake.execute(lake.prepareUndrop(table));
    }

    private void dropAndPurgeTable(String name) {
        lake.execute(lake.prepareDrop(name));
        lake.purgeGarbage(name);
    }
}
