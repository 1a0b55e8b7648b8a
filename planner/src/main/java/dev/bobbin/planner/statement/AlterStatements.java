package dev.bobbin.planner.statement;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.TypeAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.RelationKind;
import dev.bobbin.planner.statement.ChangeTargets.Target;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import io.trino.sql.tree.AddColumn;
import io.trino.sql.tree.ColumnPosition;
import io.trino.sql.tree.Comment;
import io.trino.sql.tree.CreateBranch;
import io.trino.sql.tree.DropBranch;
import io.trino.sql.tree.DropColumn;
import io.trino.sql.tree.DropNotNullConstraint;
import io.trino.sql.tree.FastForwardBranch;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.RenameColumn;
import io.trino.sql.tree.SetColumnType;
import io.trino.sql.tree.SetProperties;
import java.util.List;

/** Plans the changes of a table's columns, properties and comments. */
final class AlterStatements {
    private static final String COMMENT = "COMMENT";
    private static final String SET_PROPERTIES = "SET PROPERTIES";

    private final ChangeTargets targets;

    AlterStatements(Node statement, AnalysisContext context) {
        targets = new ChangeTargets(statement, context);
    }

    PlannedStatement planAddColumn(AddColumn node) {
        List<String> parentPath = node.getColumn()
                .getName()
                .getPrefix()
                .map(QualifiedName::getParts)
                .orElse(List.of());
        if (!parentPath.isEmpty() && node.getPosition().isPresent()) {
            throw createNotSupportedError(node, "A position for a nested field");
        }
        ColumnDefinition column = TableStatements.analyzeColumn(node.getColumn());
        NewColumns.checkColumns(List.of(column.toColumn()), node);
        ColumnPosition position = node.getPosition().orElse(null);
        return planAlteration(
                "ADD COLUMN",
                node.getName(),
                node.isTableExists(),
                new TableAlteration.AddColumn(
                        parentPath,
                        column,
                        position instanceof ColumnPosition.First,
                        position instanceof ColumnPosition.After after
                                ? NameAnalyzer.getLowerCaseName(after.column())
                                : null,
                        node.isColumnNotExists()));
    }

    PlannedStatement planDropColumn(DropColumn node) {
        return planAlteration(
                "DROP COLUMN",
                node.getTable(),
                node.isTableExists(),
                new TableAlteration.DropColumn(node.getField().getParts(), node.isColumnExists()));
    }

    PlannedStatement planRenameColumn(RenameColumn node) {
        if (node.getSource().getPrefix().isEmpty()) {
            targets.context()
                    .getResolver()
                    .metadata()
                    .checkCanRenameColumn(
                            targets.resolveRelation(node.getTable()).name(),
                            node.getSource().getSuffix(),
                            NameAnalyzer.getLowerCaseName(node.getTarget()));
        }
        return planAlteration(
                "RENAME COLUMN",
                node.getTable(),
                node.isTableExists(),
                new TableAlteration.RenameColumn(
                        node.getSource().getParts(),
                        NameAnalyzer.getLowerCaseName(node.getTarget()),
                        node.isColumnExists()));
    }

    PlannedStatement planSetColumnType(SetColumnType node) {
        return planAlteration(
                "SET DATA TYPE",
                node.getTableName(),
                node.isTableExists(),
                new TableAlteration.SetColumnType(
                        node.getColumnName().getParts(), TypeAnalyzer.analyzeType(node.getType())));
    }

    PlannedStatement planDropNotNull(DropNotNullConstraint node) {
        return planAlteration(
                "DROP NOT NULL",
                node.getTable(),
                node.isTableExists(),
                new TableAlteration.DropNotNull(NameAnalyzer.getLowerCaseName(node.getColumn())));
    }

    PlannedStatement planSetProperties(SetProperties node) {
        Target target = targets.resolveRelation(node.getName());
        var alteration = new TableAlteration.SetProperties(
                TableProperties.evaluateAll(node.getProperties(), target.catalog(), true, targets.context()));
        if (node.getType() == SetProperties.Type.TABLE) {
            return planAlteration(SET_PROPERTIES, node.getName(), false, alteration);
        }
        MaterializedViewStatements.checkKind(target, StandardErrorCode.TABLE_NOT_FOUND, node);
        return planAlteration(SET_PROPERTIES, target, alteration);
    }

    PlannedStatement planCreateBranch(CreateBranch node) {
        TableProperties.checkNone(node.getProperties(), StandardErrorCode.NOT_SUPPORTED, "Branch");
        return planAlteration(
                "CREATE BRANCH",
                node.getTableName(),
                false,
                new TableAlteration.CreateReference(
                        node.getBranchName().getValue(),
                        true,
                        node.getFromBranch().map(Identifier::getValue).orElse(null),
                        null,
                        SaveMode.valueOf(node.getSaveMode().name())));
    }

    PlannedStatement planDropBranch(DropBranch node) {
        return planAlteration(
                "DROP BRANCH",
                node.getTableName(),
                false,
                new TableAlteration.DropReference(node.getBranchName().getValue(), true, node.isExists()));
    }

    PlannedStatement planFastForward(FastForwardBranch node) {
        return planAlteration(
                "ALTER BRANCH",
                node.getTableName(),
                false,
                new TableAlteration.FastForward(
                        node.getSourceBranchName().getValue(),
                        node.getTargetBranchName().getValue()));
    }

    PlannedStatement planComment(Comment node) {
        boolean isColumn = node.getType() == Comment.Type.COLUMN;
        QualifiedName name = isColumn
                ? node.getName()
                        .getPrefix()
                        .orElseThrow(() -> createError(
                                StandardErrorCode.SYNTAX_ERROR, node, "COMMENT ON COLUMN needs the name of the table"))
                : node.getName();
        var comment = new TableAlteration.SetComment(
                isColumn ? node.getName().getSuffix() : null, node.getComment().orElse(null));
        Target target = targets.resolveRelation(name);
        if (node.getType() == Comment.Type.VIEW || (isColumn && target.is(RelationKind.VIEW))) {
            ViewStatements.checkIsView(target, node);
            return targets.planDefinitionChange(
                    COMMENT,
                    key -> target.catalog().beginCommentView(key, target.getSchema(), target.getTable(), comment));
        }
        return isColumn && target.is(RelationKind.MATERIALIZED_VIEW)
                ? planAlteration(COMMENT, target, comment)
                : planAlteration(COMMENT, name, false, comment);
    }

    private PlannedStatement planAlteration(
            String updateType, QualifiedName table, boolean ifExists, TableAlteration alteration) {
        Target target = targets.resolveRelation(table);
        return TableStatements.hasTable(target, ifExists, "COMMENT ON VIEW or CREATE OR REPLACE VIEW", targets)
                ? planAlteration(updateType, target, alteration)
                : new PlannedStatement.NoChange(updateType, false);
    }

    private PlannedStatement planAlteration(String updateType, Target target, TableAlteration alteration) {
        return targets.planDefinitionChange(
                updateType,
                key -> target.catalog().beginAlterTable(key, target.getSchema(), target.getTable(), alteration));
    }
}
