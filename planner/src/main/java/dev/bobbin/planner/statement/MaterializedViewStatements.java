package dev.bobbin.planner.statement;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.relation.MaterializedViewAnalyzer;
import dev.bobbin.planner.analyzer.relation.ViewAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.planner.metadata.RelationKind;
import dev.bobbin.planner.refresh.RefreshPlan;
import dev.bobbin.planner.statement.ChangeTargets.Target;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.RefreshScope;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritePlan;
import io.trino.sql.tree.CreateMaterializedView;
import io.trino.sql.tree.DropMaterializedView;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.RefreshMaterializedView;
import io.trino.sql.tree.RenameMaterializedView;
import java.util.Optional;

/** Plans CREATE, REFRESH, ALTER and DROP of a materialized view. */
final class MaterializedViewStatements {
    static final String REFRESH = "REFRESH MATERIALIZED VIEW";
    static final String CREATE = "CREATE MATERIALIZED VIEW";
    private static final String DROP = "DROP MATERIALIZED VIEW";
    private static final String RENAME = "RENAME MATERIALIZED VIEW";

    private MaterializedViewStatements() {}

    /** @param context has no parameter values, since the stored text would not keep them */
    static PlannedStatement planCreate(CreateMaterializedView node, AnalysisContext context) {
        if (node.isReplace() && node.isNotExists()) {
            throw createNotSupportedError(node, "OR REPLACE together with IF NOT EXISTS");
        }
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        boolean exists = target.is(RelationKind.MATERIALIZED_VIEW);
        if (exists && node.isNotExists()) {
            return new PlannedStatement.NoChange(CREATE, false);
        }
        if (target.kind().isPresent() && !(exists && node.isReplace())) {
            throw targets.createAlreadyExistsError(target);
        }
        targets.checkSchemaExists(target);
        Table replaced = exists ? getView(target, targets).table() : null;
        Session session = context.getSession();
        Long gracePeriodMillis = node.getGracePeriod()
                .map(interval -> evaluateGracePeriodMillis(interval, context))
                .orElse(null);
        // The collector refuses now what a refresh would refuse.
        var _ = context.collectSources();
        ViewAnalyzer.Definition analyzed = ViewAnalyzer.analyzeDefinition(target.name(), node.getQuery(), context);
        Relation query = analyzed.query();
        MaterializedView view = new MaterializedView(
                context.getSource().bodyText(),
                session.catalog(),
                session.schema(),
                session.user(),
                gracePeriodMillis,
                node.getWhenStaleBehavior().equals(Optional.of(CreateMaterializedView.WhenStaleBehavior.FAIL)),
                null,
                analyzed.outerNames(),
                null);
        MaterializedViewAnalyzer.checkNumberConversions(query.node(), context);
        QueryStatements.checkCopy(query.node(), context);
        TableDefinition definition = new TableDefinition(
                TableDefinition.ofColumns(NewColumns.nameColumns(query, Optional.empty(), node))
                        .columns(),
                node.getComment().orElse(null),
                TableProperties.evaluateAll(node.getProperties(), target.catalog(), false, context));
        SaveMode mode = exists ? SaveMode.REPLACE : node.isNotExists() ? SaveMode.IGNORE : SaveMode.FAIL;
        return targets.planDefinitionChange(
                CREATE,
                key -> target.catalog()
                        .beginMaterializeView(
                                key,
                                target.getSchema(),
                                target.getTable(),
                                definition,
                                view,
                                mode,
                                replaced,
                                RefreshScope.ALL_ROWS)
                        .handle());
    }

    static PlannedStatement planRefresh(RefreshMaterializedView node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        MaterializedView.Stored stored = getView(target, targets);
        RefreshSources sources = context.collectSources();
        AnalyzedNode query = MaterializedViewAnalyzer.expandInOwnZones(target.name(), stored, node, context);
        AnalyzedNode allRows = MaterializedViewAnalyzer.convertToUtc(query, context);
        MaterializedView.Refresh refresh = MaterializedViewAnalyzer.describeRefresh(allRows, sources, context);
        if (!context.getResolver().metadata().getMaterializedViews().canReadRows(refresh)) {
            throw createError(
                    StandardErrorCode.PERMISSION_DENIED,
                    node,
                    "Access Denied: a refresh of '%s' needs all rows and columns of the tables that it reads",
                    target.name());
        }
        MaterializedViewAnalyzer.checkNumberConversions(allRows, context);
        QueryStatements.checkCopy(allRows, context);
        MaterializedView.Checkpoint checkpoint =
                refresh.isRepeatable() ? sources.toCheckpoint(refresh, stored.definition()) : null;
        boolean readsHiddenRows = context.getPrivilegedReadCount() > 0;
        RefreshPlan plan = Redaction.callRedacting(
                readsHiddenRows, () -> RefreshPlan.choose(stored, query, sources, checkpoint, context));
        if (!readsHiddenRows) {
            context.addPlanNote(plan.description());
        }
        AnalyzedNode rows = MaterializedViewAnalyzer.convertToUtc(plan.rows(), context);
        WritePlan write = targets.begin(key -> target.catalog()
                .beginMaterializeView(
                        key,
                        target.getSchema(),
                        target.getTable(),
                        stored.definition(),
                        stored.view().withRefresh(refresh, checkpoint),
                        SaveMode.REPLACE,
                        stored.table(),
                        plan.scope()));
        return WritePlanner.of(write, REFRESH, true, context)
                .planCopy(new Relation(
                        rows,
                        rows.outputs().stream()
                                .map(symbol -> Field.of(null, symbol))
                                .toList()));
    }

    static PlannedStatement planDrop(DropMaterializedView node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        if (target.kind().isEmpty() && node.isExists()) {
            return new PlannedStatement.NoChange(DROP, false);
        }
        checkKind(target, StandardErrorCode.GENERIC_USER_ERROR, node);
        return targets.planDefinitionChange(
                DROP, key -> target.catalog().beginDropTable(key, target.getSchema(), target.getTable()));
    }

    static PlannedStatement planRename(RenameMaterializedView node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target source = targets.resolveRelation(node.getSource());
        if (source.kind().isEmpty() && node.isExists()) {
            return new PlannedStatement.NoChange(RENAME, false);
        }
        checkKind(source, StandardErrorCode.TABLE_NOT_FOUND, node);
        Target target = targets.resolveNewName(source, node.getTarget());
        return targets.planDefinitionChange(
                RENAME,
                key -> source.catalog()
                        .beginRenameTable(
                                key, source.getSchema(), source.getTable(), target.getSchema(), target.getTable()));
    }

    static void checkKind(Target target, ErrorCode errorCode, Node node) {
        if (!target.is(RelationKind.MATERIALIZED_VIEW)) {
            throw createError(
                    errorCode,
                    node,
                    "Materialized view '%s' does not exist%s",
                    target.name(),
                    target.kind().isPresent() ? ", but a table or a view has that name" : "");
        }
    }

    private static MaterializedView.Stored getView(Target target, ChangeTargets targets) {
        checkKind(target, StandardErrorCode.TABLE_NOT_FOUND, targets.statement());
        return targets.context()
                .findMaterializedView(target.name())
                .orElseThrow(() -> targets.createTableNotFoundError(target));
    }

    private static long evaluateGracePeriodMillis(Node node, AnalysisContext context) {
        Expression interval = ExpressionFactory.coerce(
                ExpressionAnalyzer.analyzeConstant(node, context, "GRACE PERIOD"),
                SimpleType.INTERVAL_DAY_TO_SECOND,
                node,
                "GRACE PERIOD");
        if (!(context.evaluate(ExpressionFactory.createCall(node, "to_milliseconds", interval))
                        instanceof Value.LongValue(long millis)
                && millis >= 0)) {
            throw createError(StandardErrorCode.INVALID_ARGUMENTS, node, "GRACE PERIOD cannot be negative");
        }
        return millis;
    }
}
