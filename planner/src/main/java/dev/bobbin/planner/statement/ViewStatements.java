package dev.bobbin.planner.statement;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.analyzer.relation.ViewAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.RelationKind;
import dev.bobbin.planner.statement.ChangeTargets.Target;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import dev.bobbin.spi.View;
import dev.bobbin.spi.write.SaveMode;
import io.trino.sql.tree.CreateView;
import io.trino.sql.tree.DropView;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.RenameView;
import java.util.Map;
import java.util.Optional;

/** Plans CREATE, DROP and RENAME of a view. */
final class ViewStatements {
    private static final String DROP_VIEW = "DROP VIEW";

    private ViewStatements() {}

    /** @param context has no parameter values, since the stored text would not keep them */
    static PlannedStatement planCreate(CreateView node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        if (target.kind().isPresent() && !(target.is(RelationKind.VIEW) && node.isReplace())) {
            throw targets.createAlreadyExistsError(target);
        }
        TableProperties.checkNone(node.getProperties(), SemanticErrorCode.INVALID_VIEW_PROPERTY, "View");
        ViewAnalyzer.Definition definition = ViewAnalyzer.analyzeDefinition(target.name(), node.getQuery(), context);
        targets.checkSchemaExists(target);
        Session session = context.getSession();
        boolean invoker = node.getSecurity().equals(Optional.of(CreateView.Security.INVOKER));
        View view = new View(
                context.getSource().bodyText(),
                NewColumns.nameColumns(definition.query(), Optional.empty(), node),
                session.catalog(),
                session.schema(),
                invoker ? null : session.user(),
                node.getComment().orElse(null),
                Map.of(),
                definition.outerNames());
        SaveMode mode = node.isReplace() ? SaveMode.REPLACE : SaveMode.FAIL;
        return targets.planDefinitionChange(
                "CREATE VIEW",
                key -> target.catalog().beginCreateView(key, target.getSchema(), target.getTable(), view, mode));
    }

    static PlannedStatement planDrop(DropView node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        if (target.kind().isEmpty() && node.isExists()) {
            return new PlannedStatement.NoChange(DROP_VIEW, false);
        }
        checkIsView(target, node);
        return targets.planDefinitionChange(
                DROP_VIEW, key -> target.catalog().beginDropView(key, target.getSchema(), target.getTable()));
    }

    static PlannedStatement planRename(RenameView node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target source = targets.resolveRelation(node.getSource());
        checkIsView(source, node);
        Target target = targets.resolveNewName(source, node.getTarget());
        return targets.planDefinitionChange(
                "RENAME VIEW",
                key -> source.catalog()
                        .beginRenameView(
                                key, source.getSchema(), source.getTable(), target.getSchema(), target.getTable()));
    }

    static void checkIsView(Target target, Node node) {
        if (!target.is(RelationKind.VIEW)) {
            throw createError(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    node,
                    "View '%s' does not exist%s",
                    target.name(),
                    target.kind().isPresent() ? ", but a table or a materialized view has that name" : "");
        }
    }
}
