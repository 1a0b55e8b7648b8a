package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createAnd;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createRow;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.SortExpression;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import io.trino.sql.tree.Nearest;
import java.util.BitSet;
import java.util.List;

/** Lowers NEAREST to a lateral query that sorts the candidates and keeps the first. */
final class NearestAnalyzer {
    private NearestAnalyzer() {}

    /** {@code lateralScope} has the columns of the join's left side. */
    static Relation analyzeNearest(Nearest node, Scope lateralScope, AnalysisContext context) {
        Relation candidates = RelationAnalyzer.analyzeRelation(node.getRelation(), lateralScope, context);
        ExpressionScope scope = ExpressionScope.of(context, lateralScope.withFields(candidates.fields()), "NEAREST");
        Expression match = ExpressionAnalyzer.analyzeBoolean(node.getMatch(), scope, "MATCH clause");
        String operator = match instanceof Call call ? call.name() : "";
        boolean less = operator.equals(Operators.LESS_THAN) || operator.equals(Operators.LESS_THAN_OR_EQUAL);
        if (!less && !operator.equals(Operators.GREATER_THAN) && !operator.equals(Operators.GREATER_THAN_OR_EQUAL)) {
            throw createNotSupportedError(node.getMatch(), "A MATCH clause of NEAREST without <, <=, > or >=");
        }
        List<Expression> operands = Expressions.getChildren(match);
        BitSet candidateSymbols = Expressions.getReferencedColumns(createRow(candidates.getSymbols()));
        boolean candidateFirst =
                Expressions.getReferencedColumns(operands.getFirst()).intersects(candidateSymbols);
        Expression key = operands.get(candidateFirst ? 0 : 1);
        BitSet keySymbols = Expressions.getReferencedColumns(key);
        if (keySymbols.isEmpty()
                || !keySymbols.stream().allMatch(candidateSymbols::get)
                || Expressions.getReferencedColumns(operands.get(candidateFirst ? 1 : 0))
                        .intersects(candidateSymbols)) {
            throw createNotSupportedError(
                    node.getMatch(), "A MATCH clause of NEAREST without the FROM relation on exactly one side");
        }
        PlanBuilder keyed = new PlanBuilder(candidates.node(), context);
        if (!CallProperties.isDeterministic(key)) {
            // The filter and the sort must see one value of the key.
            key = keyed.addColumn(key);
            match = new Call(
                    operator,
                    candidateFirst ? List.of(key, operands.getLast()) : List.of(operands.getFirst(), key),
                    match.type());
        }
        Expression condition = node.getWhere().isPresent()
                ? createAnd(ExpressionAnalyzer.analyzeBoolean(node.getWhere().get(), scope, "WHERE clause"), match)
                : match;
        PlanBuilder sortKeys = new PlanBuilder(new AnalyzedNode.Filter(keyed.build(), condition), context);
        List<AnalyzedNode.Ordering> orderBy =
                sortKeys.addSortKeys(List.of(new SortExpression(key, less != candidateFirst, false)));
        return candidates.withNode(new AnalyzedNode.Sort(sortKeys.build(), orderBy, 0, 1L));
    }
}
