package dev.bobbin.planner.statement;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.PlannedChange;
import dev.bobbin.planner.analyzer.expression.TypeAnalyzer;
import dev.bobbin.planner.analyzer.relation.QueryAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.metadata.RelationKind;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.statement.ChangeTargets.Target;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritePlan;
import io.trino.sql.tree.CreateTable;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.DropTable;
import io.trino.sql.tree.LikeClause;
import io.trino.sql.tree.RenameTable;
import io.trino.sql.tree.TableElement;
import java.util.List;
import java.util.Optional;

/** Plans CREATE, DROP and RENAME of a table. */
final class TableStatements {
    private static final String CREATE_TABLE = "CREATE TABLE";
    private static final String DROP_TABLE = "DROP TABLE";
    private static final String RENAME_TABLE = "RENAME TABLE";

    private TableStatements() {}

    static PlannedStatement planCreate(CreateTable node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        SaveMode mode = SaveMode.valueOf(node.getSaveMode().name());
        if (!needsCreating(target, mode, targets)) {
            return new PlannedStatement.NoChange(CREATE_TABLE, false);
        }
        if (mode == SaveMode.REPLACE) {
            // The table is loaded before its definition, so that the commit notices every change that the definition
            // lacks.
            node.getElements().stream()
                    .filter(element -> element instanceof LikeClause like
                            && TableName.resolve(like.getTableName(), context.getSession(), like)
                                    .equals(target.name()))
                    .forEach(like -> context.findTable(target.name(), null, like));
        }
        List<ColumnDefinition> columns = node.getElements().stream()
                .flatMap(element -> analyzeElement(element, context).stream())
                .toList();
        NewColumns.checkColumns(columns.stream().map(ColumnDefinition::toColumn).toList(), node);
        TableDefinition definition = new TableDefinition(
                columns,
                node.getComment().orElse(null),
                TableProperties.evaluateAll(node.getProperties(), target.catalog(), false, context));
        return new PlannedStatement.Change(
                new PlannedChange(beginCreate(target, definition, mode, targets).handle(), CREATE_TABLE, false));
    }

    static PlannedStatement planCreateAs(CreateTableAsSelect node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getName());
        SaveMode mode = SaveMode.valueOf(node.getSaveMode().name());
        if (!needsCreating(target, mode, targets)) {
            return new PlannedStatement.NoChange(CREATE_TABLE, true);
        }
        Relation rows = QueryAnalyzer.analyzeQuery(node.getQuery(), context);
        QueryStatements.checkCopy(rows.node(), context);
        List<Column> columns = NewColumns.nameColumns(rows, node.getColumnAliases(), node);
        TableDefinition definition = new TableDefinition(
                TableDefinition.ofColumns(columns).columns(),
                node.getComment().orElse(null),
                TableProperties.evaluateAll(node.getProperties(), target.catalog(), false, context));
        WritePlan write = beginCreate(target, definition, mode, targets);
        WritePlanner planner = WritePlanner.of(write, CREATE_TABLE, true, context);
        return node.isWithData() ? planner.planCopy(rows) : new PlannedStatement.Change(planner.change());
    }

    static PlannedStatement planDrop(DropTable node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target target = targets.resolveRelation(node.getTableName());
        if (!hasTable(target, node.isExists(), "DROP VIEW", targets)) {
            return new PlannedStatement.NoChange(DROP_TABLE, false);
        }
        return targets.planDefinitionChange(
                DROP_TABLE, key -> target.catalog().beginDropTable(key, target.getSchema(), target.getTable()));
    }

    static PlannedStatement planRename(RenameTable node, AnalysisContext context) {
        ChangeTargets targets = new ChangeTargets(node, context);
        Target source = targets.resolveRelation(node.getSource());
        if (!hasTable(source, node.isExists(), "ALTER VIEW", targets)) {
            return new PlannedStatement.NoChange(RENAME_TABLE, false);
        }
        Target target = targets.resolveNewName(source, node.getTarget());
        return targets.planDefinitionChange(
                RENAME_TABLE,
                key -> source.catalog()
                        .beginRenameTable(
                                key, source.getSchema(), source.getTable(), target.getSchema(), target.getTable()));
    }

    /** Returns false only if the table is missing and the statement has IF EXISTS. */
    static boolean hasTable(Target target, boolean ifExists, String viewStatements, ChangeTargets targets) {
        if (target.is(RelationKind.VIEW)) {
            throw createError(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    targets.statement(),
                    "'%s' is a view, not a table; use %s",
                    target.name(),
                    viewStatements);
        }
        if (target.is(RelationKind.MATERIALIZED_VIEW)) {
            throw createError(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    targets.statement(),
                    "'%s' is a materialized view, not a table",
                    target.name());
        }
        if (target.kind().isEmpty() && !ifExists) {
            throw targets.createTableNotFoundError(target);
        }
        return target.kind().isPresent();
    }

    /** Returns false only if the table exists and the statement has IF NOT EXISTS. */
    private static boolean needsCreating(Target target, SaveMode mode, ChangeTargets targets) {
        if (target.kind().isEmpty()) {
            targets.checkSchemaExists(target);
            return true;
        }
        if (mode == SaveMode.FAIL || !target.is(RelationKind.TABLE)) {
            throw targets.createAlreadyExistsError(target);
        }
        return mode == SaveMode.REPLACE;
    }

    private static WritePlan beginCreate(
            Target target, TableDefinition definition, SaveMode mode, ChangeTargets targets) {
        return targets.begin(key -> target.catalog()
                .beginCreateTable(
                        key,
                        target.getSchema(),
                        target.getTable(),
                        definition,
                        mode,
                        targets.context().getReadTables()));
    }

    private static List<ColumnDefinition> analyzeElement(TableElement element, AnalysisContext context) {
        if (!(element instanceof LikeClause like)) {
            var column = (io.trino.sql.tree.ColumnDefinition) element;
            if (column.getName().getPrefix().isPresent()) {
                throw createNotSupportedError(column, "A qualified column name");
            }
            return List.of(analyzeColumn(column));
        }
        if (like.getPropertiesOption().equals(Optional.of(LikeClause.PropertiesOption.INCLUDING))) {
            throw createNotSupportedError(like, "LIKE with INCLUDING PROPERTIES");
        }
        return context.getResolver()
                .getDefinition(TableName.resolve(like.getTableName(), context.getSession(), like), like)
                .columns();
    }

    static ColumnDefinition analyzeColumn(io.trino.sql.tree.ColumnDefinition column) {
        if (column.getDefaultValue().isPresent()) {
            throw createNotSupportedError(column, "A column's DEFAULT value");
        }
        TableProperties.checkNone(column.getProperties(), SemanticErrorCode.INVALID_COLUMN_PROPERTY, "Column");
        return new ColumnDefinition(
                column.getName().getSuffix(),
                TypeAnalyzer.analyzeType(column.getType()),
                column.isNullable(),
                column.getComment().orElse(null));
    }
}
