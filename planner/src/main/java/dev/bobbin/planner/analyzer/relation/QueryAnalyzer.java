package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.session.TrinoProperties;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.SortExpression;
import dev.bobbin.planner.analyzer.expression.SqlFunction;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import io.trino.sql.tree.FunctionSpecification;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.SessionProperty;
import java.util.List;

/** Analyzes a query: its WITH clause, its body, and the ordering and limits of a body that is not a SELECT. */
public final class QueryAnalyzer {
    private QueryAnalyzer() {}

    public static Relation analyzeQuery(Query node, AnalysisContext context) {
        return analyzeQuery(node, Scope.createRoot(), context);
    }

    public static Relation analyzeQuery(Query node, Scope outerScope, AnalysisContext context) {
        Scope functionScope = outerScope;
        for (FunctionSpecification function : node.getFunctions()) {
            functionScope = SqlFunction.declareFunction(function, functionScope, context);
        }
        for (SessionProperty property : node.getSessionProperties()) {
            if (!TrinoProperties.isIgnoredHint(property.getName().toString())) {
                throw createNotSupportedError(
                        property, "WITH SESSION for " + property.getName() + ", which needs SET SESSION,");
            }
        }
        Scope scope = node.getWith().isPresent()
                ? WithAnalyzer.analyzeWith(node.getWith().get(), functionScope, context)
                : functionScope;
        Relation body = RelationAnalyzer.analyzeQueryBody(node.getQueryBody(), scope, context);
        ExpressionScope sortScope = ExpressionScope.of(context, scope.withFields(body.fields()), "ORDER BY clause");
        List<SortExpression> sortKeys = SortExpression.getItems(node.getOrderBy()).stream()
                .map(item -> SortAnalyzer.analyzeSortKey(item, body.getSymbols(), sortScope))
                .toList();
        AnalyzedNode sorted = SortAnalyzer.buildSort(body.node(), sortKeys, node.getOffset(), node.getLimit(), context);
        List<Field> fields = body.fields().stream()
                .map(field -> new Field(List.of(), field.name(), field.symbol(), field.origin()))
                .toList();
        return new Relation(PlanBuilder.retainColumns(sorted, body.getSymbols()), fields);
    }
}
