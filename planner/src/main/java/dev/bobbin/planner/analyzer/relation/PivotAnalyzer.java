package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.syntax.SemanticErrorCode.EXPRESSION_NOT_AGGREGATE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.EXPRESSION_NOT_CONSTANT;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_COLUMN_ALIASES;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.AggregationBuilder;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import io.trino.sql.ExpressionFormatter;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Pivot;
import io.trino.sql.tree.PivotAggregation;
import io.trino.sql.tree.PivotValueGroup;
import io.trino.sql.tree.QualifiedName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Lowers PIVOT to one aggregation, with a filtered copy of each aggregate for each value. */
final class PivotAnalyzer {
    private PivotAnalyzer() {}

    static Relation analyzePivot(Pivot node, Scope outerScope, AnalysisContext context) {
        Relation input = RelationAnalyzer.analyzeRelation(node.getInput(), outerScope, context);
        ExpressionScope scope = ExpressionScope.of(
                context,
                GroupByAnalyzer.trackWrittenExpressions(outerScope, node.getGroupBy())
                        .withFields(input.fields()),
                "PIVOT");
        AggregationBuilder aggregation = new AggregationBuilder(context, scope.names());
        Map<Expression, Node> keys = new LinkedHashMap<>();
        List<Set<Expression>> groupingSets = List.of(Set.of());
        if (node.getGroupBy().isPresent()) {
            groupingSets = new GroupByAnalyzer(scope, List.of(), _ -> true, _ -> Expression.TRUE)
                    .analyzeGroupingSets(node.getGroupBy().get());
            node.getGroupBy().get().getGroupingElements().stream()
                    .flatMap(element -> element.getExpressions().stream())
                    .forEach(key -> keys.putIfAbsent(ExpressionAnalyzer.analyze(key, scope), key));
        }
        List<SelectItem> items = new ArrayList<>();
        keys.forEach((key, keyNode) -> {
            QualifiedName name = NameAnalyzer.findQualifiedName(keyNode);
            items.add(new SelectItem(
                    keyNode,
                    name == null ? null : name.getOriginalParts().getLast().getCanonicalValue(),
                    key,
                    null));
        });
        for (PivotValueGroup group : node.getValueGroups()) {
            aggregation.setRowFilter(analyzeCondition(node, group, scope));
            for (PivotAggregation call : node.getAggregations()) {
                Expression value = ExpressionAnalyzer.analyze(
                        call.getExpression(), scope.withCollectors("PIVOT", aggregation, null));
                if (!containsResult(value, aggregation)) {
                    throw createError(
                            EXPRESSION_NOT_AGGREGATE,
                            call,
                            "A PIVOT expression must contain an aggregate function: %s",
                            call.getExpression());
                }
                items.add(new SelectItem(call, getColumnName(node, group, call), value, null));
            }
        }
        AnalyzedNode grouped = aggregation.build(input.node(), groupingSets);
        AnalyzedNode result = PlanBuilder.project(
                grouped,
                items.stream()
                        .map(item -> aggregation.rewrite(item.expression(), item.node()))
                        .toList(),
                context);
        return new Relation(
                result,
                IntStream.range(0, items.size())
                        .mapToObj(index -> Field.of(
                                items.get(index).name(), result.outputs().get(index)))
                        .toList());
    }

    private static Expression analyzeCondition(Pivot node, PivotValueGroup group, ExpressionScope scope) {
        if (group.getValues().size() != node.getPivotColumns().size()) {
            throw createError(
                    INVALID_ARGUMENTS,
                    group,
                    "PIVOT has %s columns, but %s values in this group",
                    node.getPivotColumns().size(),
                    group.getValues().size());
        }
        List<Expression> equalities = new ArrayList<>();
        for (Node valueNode : group.getValues()) {
            Expression value = ExpressionAnalyzer.analyze(valueNode, scope);
            if (!ExpressionFactory.isConstant(value)) {
                throw createError(EXPRESSION_NOT_CONSTANT, valueNode, "A PIVOT value must be constant: %s", valueNode);
            }
            equalities.add(createCall(
                    valueNode,
                    Operators.EQUAL,
                    ExpressionAnalyzer.analyze(node.getPivotColumns().get(equalities.size()), scope),
                    value));
        }
        return Expressions.combineConjuncts(equalities);
    }

    private static boolean containsResult(Expression expression, AggregationBuilder aggregation) {
        return (expression instanceof ColumnReference symbol && aggregation.isResult(symbol))
                || Expressions.getChildren(expression).stream().anyMatch(child -> containsResult(child, aggregation));
    }

    private static String getColumnName(Pivot node, PivotValueGroup group, PivotAggregation call) {
        if (call.getAlias().isEmpty() && node.getAggregations().size() > 1) {
            throw createError(MISSING_COLUMN_ALIASES, call, "PIVOT with several aggregations needs an alias for each");
        }
        return group.getAlias()
                        .map(Identifier::getCanonicalValue)
                        .orElseGet(() -> group.getValues().stream()
                                .map(ExpressionFormatter::formatExpression)
                                .collect(Collectors.joining("_")))
                + call.getAlias().map(alias -> "_" + alias.getCanonicalValue()).orElse("");
    }
}
