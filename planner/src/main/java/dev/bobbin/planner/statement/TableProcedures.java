package dev.bobbin.planner.statement;

import static dev.bobbin.core.error.StandardErrorCode.PROCEDURE_NOT_FOUND;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import com.google.common.primitives.Ints;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.planner.analyzer.change.RowChangeAnalyzer;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.statement.ChangeTargets.Target;
import dev.bobbin.spi.write.Compaction;
import io.trino.sql.tree.Call;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.TableExecute;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Plans the maintenance of a table: ALTER TABLE EXECUTE, and the older CALL form of a rollback. */
final class TableProcedures {
    static final String ROLLBACK = "rollback_to_snapshot";

    private static final String EXECUTE = "ALTER TABLE EXECUTE";
    private static final String SNAPSHOT_ID = "snapshot_id";
    private static final String RETAIN_LAST = "retain_last";
    private static final ConfigKey<Long> FILE_SIZE_THRESHOLD =
            ConfigKey.ofSize("file_size_threshold", "100MB", "Size below which files are merged.");
    private static final ConfigKey<Duration> RETENTION_THRESHOLD =
            ConfigKey.ofDuration("retention_threshold", "7d", "Age below which snapshots and files are kept.");

    private TableProcedures() {}

    static PlannedStatement planExecute(TableExecute node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveExistingTable(node.getTable(), "Maintaining");
        String procedure = NameAnalyzer.getLowerCaseName(node.getProcedureName());
        Function<List<String>, ProcedureArguments> bindArguments =
                parameters -> new ProcedureArguments(node.getArguments(), parameters, node, context);
        if (node.getWhere().isPresent() && !procedure.equals("optimize")) {
            throw createNotSupportedError(node, "WHERE with the procedure " + procedure);
        }
        return switch (procedure) {
            case "optimize" ->
                planOptimize(node, target, bindArguments.apply(List.of(FILE_SIZE_THRESHOLD.name())), targets);
            case "expire_snapshots" ->
                planExpiry(target, bindArguments.apply(List.of(RETENTION_THRESHOLD.name(), RETAIN_LAST)), targets);
            case "remove_orphan_files" -> {
                Duration retention =
                        bindArguments.apply(List.of(RETENTION_THRESHOLD.name())).getValue(RETENTION_THRESHOLD);
                yield targets.planDefinitionChange(
                        EXECUTE,
                        key -> target.catalog()
                                .beginRemoveOrphanFiles(key, target.getSchema(), target.getTable(), retention));
            }
            case ROLLBACK -> planRollback(EXECUTE, target, bindArguments.apply(List.of(SNAPSHOT_ID)), targets);
            default ->
                throw createError(
                        PROCEDURE_NOT_FOUND,
                        node,
                        "Table procedure '%s' does not exist; expected optimize, expire_snapshots, remove_orphan_files or %s",
                        procedure,
                        ROLLBACK);
        };
    }

    static PlannedStatement planRollbackCall(String catalog, Call node, AnalysisContext context) {
        ProcedureArguments arguments =
                new ProcedureArguments(node.getArguments(), List.of("schema", "table", SNAPSHOT_ID), node, context);
        UnaryOperator<String> getName = parameter -> arguments
                .findText(parameter)
                .filter(text -> !text.isEmpty())
                .orElseThrow(() -> arguments.createArgumentError(parameter + " is required"));
        ChangeTargets targets = new ChangeTargets(node, context);
        return planRollback(
                "CALL",
                targets.resolveExistingTable(
                        QualifiedName.of(catalog, getName.apply("schema"), getName.apply("table")), "Rolling back"),
                arguments,
                targets);
    }

    private static PlannedStatement planOptimize(
            TableExecute node, Target target, ProcedureArguments arguments, ChangeTargets targets) {
        AnalysisContext context = targets.context();
        RowChangeAnalyzer analyzer = new RowChangeAnalyzer(target.name(), node, context);
        RowChangeAnalyzer.Result selected = analyzer.analyzeDelete(node.getWhere());
        if (!selected.isFilterExact()) {
            throw createNotSupportedError(node, "A sub-query or a non-deterministic condition in optimize");
        }
        long thresholdBytes = arguments.getValue(FILE_SIZE_THRESHOLD);
        Compaction compaction = targets.begin(
                key -> target.catalog().beginOptimize(key, analyzer.getTable(), selected.filter(), thresholdBytes));
        return WritePlanner.of(compaction.write(), EXECUTE, false, context)
                .planAppend(RowChangeAnalyzer.analyzeScan(target.name(), compaction.source(), context));
    }

    private static PlannedStatement planExpiry(Target target, ProcedureArguments arguments, ChangeTargets targets) {
        long cutoffEpochMillis = targets.context().getSession().startEpochMillis()
                - arguments.getValue(RETENTION_THRESHOLD).toMillis();
        int retainedCount = Ints.saturatedCast(arguments.findNumber(RETAIN_LAST).orElse(1L));
        if (retainedCount < 1) {
            throw arguments.createArgumentError(RETAIN_LAST + " must be at least 1");
        }
        return targets.planDefinitionChange(
                EXECUTE,
                key -> target.catalog()
                        .beginExpireSnapshots(
                                key, target.getSchema(), target.getTable(), cutoffEpochMillis, retainedCount));
    }

    private static PlannedStatement planRollback(
            String updateType, Target target, ProcedureArguments arguments, ChangeTargets targets) {
        long snapshotId = arguments
                .findNumber(SNAPSHOT_ID)
                .orElseThrow(() -> arguments.createArgumentError(SNAPSHOT_ID + " is required"));
        return targets.planDefinitionChange(
                updateType,
                key -> target.catalog().beginRollback(key, target.getSchema(), target.getTable(), snapshotId));
    }
}
