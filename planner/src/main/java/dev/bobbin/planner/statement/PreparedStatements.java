package dev.bobbin.planner.statement;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_PARAMETER_USAGE;
import static dev.bobbin.planner.metadata.MetadataRows.createColumns;
import static dev.bobbin.planner.metadata.MetadataRows.createRow;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static java.util.Objects.requireNonNull;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionUpdate;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.PlannedChange;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.relation.QueryAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.statement.PlannedStatement.Rows;
import dev.bobbin.planner.statement.PlannedStatement.UpdateSession;
import dev.bobbin.planner.syntax.ParsedStatement;
import dev.bobbin.planner.syntax.SemanticErrors;
import dev.bobbin.planner.syntax.StatementParser;
import dev.bobbin.planner.syntax.SyntaxTrees;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.Deallocate;
import io.trino.sql.tree.Delete;
import io.trino.sql.tree.DescribeInput;
import io.trino.sql.tree.DescribeOutput;
import io.trino.sql.tree.Execute;
import io.trino.sql.tree.ExecuteImmediate;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Insert;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Prepare;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Plans PREPARE, DEALLOCATE and DESCRIBE, and binds the parameters of EXECUTE. The client keeps the SQL text. */
final class PreparedStatements {
    private static final List<Column> OUTPUT_COLUMNS =
            createColumns("Column Name, Catalog, Schema, Table, Type, Type Size:bigint, Aliased:boolean");

    private PreparedStatements() {}

    static PlannedStatement planPrepare(Prepare node, String statementText) {
        checkPreparable(node.getStatement());
        return new UpdateSession(
                "PREPARE", new SessionUpdate.Prepare(node.getName().getValue(), statementText));
    }

    static PlannedStatement planDeallocate(Deallocate node, Session session) {
        getText(node.getName(), session);
        return new UpdateSession(
                "DEALLOCATE", new SessionUpdate.Deallocate(node.getName().getValue()));
    }

    static void checkPreparable(Statement statement) {
        if (statement instanceof Prepare
                || statement instanceof Execute
                || statement instanceof ExecuteImmediate
                || statement instanceof Deallocate
                || statement instanceof DescribeOutput) {
            throw SemanticErrors.createNotSupportedError(
                    statement, "A prepared statement that uses prepared statements");
        }
    }

    static ParsedStatement getStatement(Identifier name, Session session) {
        return StatementParser.parse(getText(name, session));
    }

    static Map<NodeRef<Parameter>, Expression> bindParameters(
            Statement statement, List<? extends Node> arguments, Node node, AnalysisContext context) {
        List<Parameter> parameters = listParameters(statement);
        if (parameters.size() != arguments.size()) {
            throw createError(
                    INVALID_PARAMETER_USAGE,
                    node,
                    "Incorrect number of parameters: expected %s but found %s",
                    parameters.size(),
                    arguments.size());
        }
        Map<NodeRef<Parameter>, Expression> values = new HashMap<>();
        for (int i = 0; i < parameters.size(); i++) {
            values.put(
                    NodeRef.of(parameters.get(i)),
                    ExpressionAnalyzer.analyzeConstant(arguments.get(i), context, "A parameter"));
        }
        return values;
    }

    static Rows describeInput(DescribeInput node, AnalysisContext context) {
        Statement statement = getStatement(node.getName(), context.getSession()).statement();
        if ((statement instanceof Insert insert ? insert.getQuery() : statement) instanceof Query query) {
            QueryAnalyzer.analyzeQuery(query, context);
        }
        List<List<Value>> rows = new ArrayList<>();
        for (Parameter parameter : listParameters(statement)) {
            rows.add(createRow(rows.size(), context.getInferredType(parameter)));
        }
        return new Rows(createColumns("Position:integer, Type"), rows);
    }

    static Rows describeOutput(
            DescribeOutput node, AnalysisContext context, Function<ParsedStatement, PlannedStatement> planner) {
        ParsedStatement prepared = node.getTarget() instanceof DescribeOutput.Target.PreparedStatement target
                ? getStatement(target.name(), context.getSession())
                : null;
        Statement statement = prepared == null
                ? ((DescribeOutput.Target.InlineQuery) node.getTarget()).query()
                : prepared.statement();
        List<List<Value>> rows = new ArrayList<>();
        if (statement instanceof Query query) {
            Relation relation = QueryAnalyzer.analyzeQuery(query, context);
            for (Column column : relation.getColumns()) {
                Field field = relation.fields().get(rows.size());
                Field.Origin origin = field.origin();
                boolean aliased = field.name() != null
                        && (origin == null || !origin.column().equalsIgnoreCase(column.name()));
                rows.add(describeColumn(column, origin == null ? new TableName("", "", "") : origin.table(), aliased));
            }
        } else if (statement instanceof Insert
                || statement instanceof Delete
                || statement instanceof CreateTableAsSelect) {
            PlannedChange.ROW_COUNT_COLUMNS.forEach(
                    column -> rows.add(describeColumn(column, new TableName("", "", ""), false)));
        } else {
            checkPreparable(statement);
            if (planner.apply(requireNonNull(prepared)) instanceof Rows result) {
                result.columns().forEach(column -> rows.add(describeColumn(column, new TableName("", "", ""), false)));
            }
        }
        return new Rows(OUTPUT_COLUMNS, rows);
    }

    private static List<Value> describeColumn(Column column, TableName table, boolean aliased) {
        return createRow(
                column.name(),
                table.catalog(),
                table.schema(),
                table.table(),
                column.type(),
                getFixedSize(column.type()),
                aliased);
    }

    private static int getFixedSize(Type type) {
        return switch (type.toString()) {
            case "boolean", "unknown", "tinyint" -> 1;
            case "smallint" -> 2;
            case "integer", "real", "date", "interval year to month" -> 4;
            default ->
                switch (type.getRepresentation()) {
                    case LONG, DOUBLE -> 8;
                    case INT128 -> 16;
                    default -> 0;
                };
        };
    }

    private static String getText(Identifier name, Session session) {
        String sql = session.preparedStatements().get(name.getValue());
        if (sql == null) {
            throw createError(StandardErrorCode.NOT_FOUND, name, "Prepared statement not found: %s", name.getValue());
        }
        return sql;
    }

    /** Returns the parameters in the order of the text. */
    private static List<Parameter> listParameters(Statement statement) {
        return SyntaxTrees.streamNodes(statement)
                .filter(Parameter.class::isInstance)
                .map(Parameter.class::cast)
                .sorted(Comparator.comparing(
                        parameter -> parameter.getLocation().orElseThrow(),
                        Comparator.comparingInt(NodeLocation::getLineNumber)
                                .thenComparingInt(NodeLocation::getColumnNumber)))
                .toList();
    }
}
