package dev.bobbin.planner.statement;

import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createVarchar;
import static dev.bobbin.planner.metadata.MetadataRows.createColumns;
import static dev.bobbin.planner.metadata.MetadataRows.createRow;

import com.google.common.base.Strings;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.relation.ViewAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.SchemaName;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.statement.PlannedStatement.Rows;
import dev.bobbin.spi.TableDefinition;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.ShowBranches;
import io.trino.sql.tree.ShowCatalogs;
import io.trino.sql.tree.ShowColumns;
import io.trino.sql.tree.ShowFunctions;
import io.trino.sql.tree.ShowSchemas;
import io.trino.sql.tree.ShowSession;
import io.trino.sql.tree.ShowTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers the SHOW statements that list names. LIKE filters on the first column. */
final class ShowStatements {
    private ShowStatements() {}

    static Rows showCatalogs(ShowCatalogs node, AnalysisContext context) {
        return listNames(
                "Catalog",
                context.getResolver().metadata().listCatalogs(),
                createFilter(node.getLikePattern(), node.getEscape(), node, context));
    }

    static Rows showSchemas(ShowSchemas node, AnalysisContext context) {
        String catalog = node.getCatalog()
                .map(NameAnalyzer::getLowerCaseName)
                .orElseGet(() -> SchemaName.getSessionCatalog(context.getSession(), node));
        context.getResolver().checkCatalogExists(catalog, node);
        return listNames(
                "Schema",
                context.getResolver().metadata().listSchemas(catalog),
                createFilter(node.getLikePattern(), node.getEscape(), node, context));
    }

    static Rows showTables(ShowTables node, AnalysisContext context) {
        SchemaName name = SchemaName.resolve(
                node.getSchema().map(QualifiedName::getParts).orElse(List.of()), context.getSession(), node);
        context.getResolver().checkSchemaExists(name, node);
        return listNames(
                "Table",
                context.getResolver().metadata().listTables(name.catalog(), name.schema()),
                createFilter(node.getLikePattern(), node.getEscape(), node, context));
    }

    static Rows showBranches(ShowBranches node, AnalysisContext context) {
        TableName name = TableName.resolve(node.getTableName(), context.getSession(), node);
        return listNames("Branch", context.getResolver().getTable(name, node).listBranches(), _ -> true);
    }

    static Rows showColumns(ShowColumns node, AnalysisContext context) {
        TableName name = TableName.resolve(node.getTable(), context.getSession(), node);
        TableDefinition definition = context.getResolver().getDefinition(name, node);
        Map<String, Type> resultTypes = context.getResolver()
                .findView(name, node)
                .map(view -> ViewAnalyzer.findResultTypes(name, view, node, context))
                .orElse(Map.of());
        return createRows(
                "Column, Type, Extra, Comment",
                definition.columns().stream()
                        .map(column -> createRow(
                                column.name(),
                                resultTypes.getOrDefault(column.name(), column.type()),
                                "",
                                Strings.nullToEmpty(column.comment()))),
                createFilter(node.getLikePattern(), node.getEscape(), node, context));
    }

    /** Lists the stored functions of a schema, or else the built-in ones. */
    static Rows showFunctions(ShowFunctions node, AnalysisContext context) {
        return createRows(
                "Function, Return Type, Argument Types, Function Type, Deterministic:boolean, Description",
                node.getSchema().isPresent()
                        ? FunctionStatements.describeFunctions(
                                node.getSchema().get().getParts(), node, context)
                        : FunctionRegistry.listFunctions().stream()
                                .map(function -> createRow(
                                        function.name(),
                                        function.returnType(),
                                        function.argumentTypes(),
                                        function.kind().name().toLowerCase(Locale.ROOT),
                                        function.deterministic(),
                                        function.description())),
                createFilter(node.getLikePattern(), node.getEscape(), node, context));
    }

    static Rows showSession(ShowSession node, AnalysisContext context) {
        Session session = context.getSession();
        return createRows(
                "Name, Value, Default, Type, Description",
                SessionProperties.KEYS.stream()
                        .filter(key -> !key.equals(SessionProperties.TIME_ZONE_ID))
                        .map(key -> createRow(
                                key.name(),
                                session.properties().getOrDefault(key.name(), Strings.nullToEmpty(key.defaultValue())),
                                Strings.nullToEmpty(key.defaultValue()),
                                switch (key.defaultValue() == null ? "" : SessionProperties.getValue(session, key)) {
                                    case Integer _ -> "integer";
                                    case Boolean _ -> "boolean";
                                    default -> "varchar";
                                },
                                key.description())),
                createFilter(node.getLikePattern(), node.getEscape(), node, context));
    }

    private static Rows listNames(String column, List<String> names, Predicate<String> filter) {
        return createRows(column, names.stream().sorted().map(name -> createRow(name)), filter);
    }

    private static Rows createRows(String columns, Stream<List<Value>> rows, Predicate<String> filter) {
        return new Rows(
                createColumns(columns),
                rows.filter(row -> filter.test(row.getFirst().toString())).toList());
    }

    private static Predicate<String> createFilter(
            Optional<String> pattern, Optional<String> escape, Node node, AnalysisContext context) {
        if (pattern.isEmpty()) {
            return _ -> true;
        }
        return name -> {
            List<Expression> arguments = new ArrayList<>(List.of(createVarchar(name), createVarchar(pattern.get())));
            escape.ifPresent(character -> arguments.add(createVarchar(character)));
            return context.evaluate(ExpressionFactory.createCall(node, Operators.LIKE, arguments))
                    .equals(Value.of(true));
        };
    }
}
