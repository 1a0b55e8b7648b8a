package dev.bobbin.connectors.iceberg.catalog;

import com.google.common.primitives.Ints;
import dev.bobbin.connectors.iceberg.change.OptimizeManifests;
import dev.bobbin.connectors.iceberg.change.StoreDistinctCounts;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.session.ConnectorProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.write.Compaction;
import dev.bobbin.spi.write.Procedure;
import dev.bobbin.spi.write.ProcedureCall;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import java.time.Duration;
import java.util.List;

/** The procedures of an Iceberg catalog, with Trino's names and parameters. */
record IcebergProcedures(WritableIcebergCatalog catalog) {
    private static final String ROLLBACK = "rollback_to_snapshot";
    private static final String SNAPSHOT_ID = "snapshot_id";
    private static final String TAG = "tag";
    private static final String RETAIN_LAST = "retain_last";
    private static final ConfigKey<Long> FILE_SIZE_THRESHOLD =
            ConfigKey.ofSize("file_size_threshold", "100MB", "Size below which files are merged.");
    private static final ConfigKey<Duration> RETENTION_THRESHOLD =
            ConfigKey.ofDuration("retention_threshold", "7d", "Age below which snapshots and files are kept.");

    /** Trino's default. The files of another engine's running write look like orphans. */
    private static final Duration MIN_ORPHAN_AGE = Duration.ofDays(7);

    List<Procedure> listAll() {
        return List.of(
                new Procedure.TableRewrite("optimize", List.of(FILE_SIZE_THRESHOLD.name()), this::beginOptimize),
                new Procedure.TableMaintenance(
                        "expire_snapshots", List.of(RETENTION_THRESHOLD.name(), RETAIN_LAST), this::beginExpiry),
                new Procedure.TableMaintenance(
                        "remove_orphan_files", List.of(RETENTION_THRESHOLD.name()), this::beginOrphanRemoval),
                new Procedure.TableMaintenance(
                        "optimize_manifests",
                        List.of(),
                        call -> catalog.beginTableChange(
                                call.key(),
                                call.schema(),
                                call.table(),
                                (identity, base) -> new OptimizeManifests(
                                        identity, IcebergLocations.getWriteDirectory(base, call.key())))),
                new Procedure.TableMaintenance(
                        "drop_extended_stats",
                        List.of(),
                        call -> catalog.beginTableChange(
                                call.key(),
                                call.schema(),
                                call.table(),
                                (identity, _) -> new StoreDistinctCounts(identity, List.of(), List.of()))),
                new Procedure.TableMaintenance(
                        "create_tag",
                        List.of(TAG, SNAPSHOT_ID),
                        call -> beginAlteration(
                                call,
                                new TableAlteration.CreateReference(
                                        call.getText(TAG),
                                        false,
                                        null,
                                        call.findNumber(SNAPSHOT_ID).orElse(null),
                                        SaveMode.FAIL))),
                new Procedure.TableMaintenance(
                        "drop_tag",
                        List.of(TAG),
                        call -> beginAlteration(
                                call, new TableAlteration.DropReference(call.getText(TAG), false, false))),
                new Procedure.TableMaintenance(ROLLBACK, List.of(SNAPSHOT_ID), this::beginRollback),
                new Procedure.SystemCall(
                        "undrop_table",
                        List.of("schema", "table"),
                        false,
                        call -> catalog.beginUndropTable(call.key(), call.schema(), call.table())),
                new Procedure.SystemCall(
                        "purge_garbage",
                        List.of("schema", "table"),
                        false,
                        call -> catalog.beginPurgeGarbage(
                                call.key(),
                                call.schema(),
                                call.table(),
                                name -> call.access().canWrite(catalog.calls.catalog(), name.schema(), name.name()),
                                call.access().canWriteEverything())),
                new Procedure.SystemCall(ROLLBACK, List.of("schema", "table", SNAPSHOT_ID), true, this::beginRollback));
    }

    private Compaction beginOptimize(ProcedureCall call, Table table, Expression filter) {
        return catalog.beginOptimize(call.key(), table, filter, call.getValue(FILE_SIZE_THRESHOLD));
    }

    private ChangeHandle beginAlteration(ProcedureCall call, TableAlteration alteration) {
        return catalog.beginAlterTable(call.key(), call.schema(), call.table(), alteration);
    }

    private ChangeHandle beginExpiry(ProcedureCall call) {
        long cutoffEpochMillis = call.session().startEpochMillis()
                - getRetention(call, ConnectorProperties.EXPIRE_SNAPSHOTS_MIN_RETENTION, Duration.ZERO)
                        .toMillis();
        int retainedCount = Ints.saturatedCast(call.findNumber(RETAIN_LAST).orElse(1L));
        if (retainedCount < 1) {
            throw ProcedureCall.createArgumentError(RETAIN_LAST + " must be at least 1");
        }
        return catalog.beginExpireSnapshots(call.key(), call.schema(), call.table(), cutoffEpochMillis, retainedCount);
    }

    private ChangeHandle beginOrphanRemoval(ProcedureCall call) {
        return catalog.beginRemoveOrphanFiles(
                call.key(),
                call.schema(),
                call.table(),
                getRetention(call, ConnectorProperties.REMOVE_ORPHAN_FILES_MIN_RETENTION, MIN_ORPHAN_AGE));
    }

    private Duration getRetention(ProcedureCall call, ConfigKey<Duration> minimumKey, Duration defaultMinimum) {
        Duration retention = call.getValue(RETENTION_THRESHOLD);
        Duration minimum = ConnectorProperties.findValue(call.session(), catalog.calls.catalog(), minimumKey)
                .orElse(defaultMinimum);
        if (retention.compareTo(minimum) < 0) {
            throw ProcedureCall.createArgumentError(
                    "%s is shorter than the session's %s.%s; lower that with SET SESSION if no other engine needs the newer files"
                            .formatted(RETENTION_THRESHOLD.name(), catalog.calls.catalog(), minimumKey.name()));
        }
        return retention;
    }

    private ChangeHandle beginRollback(ProcedureCall call) {
        long snapshotId = call.findNumber(SNAPSHOT_ID)
                .orElseThrow(() -> ProcedureCall.createArgumentError(SNAPSHOT_ID + " is required"));
        return catalog.beginRollback(call.key(), call.schema(), call.table(), snapshotId);
    }
}
