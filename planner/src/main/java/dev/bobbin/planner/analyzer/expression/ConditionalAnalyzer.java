package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyze;
import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyzeAll;
import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyzeBoolean;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.cast;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.coerceToCommonType;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import io.trino.sql.tree.CoalesceExpression;
import io.trino.sql.tree.IfExpression;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NullIfExpression;
import io.trino.sql.tree.SearchedCaseExpression;
import io.trino.sql.tree.SimpleCaseExpression;
import io.trino.sql.tree.WhenClause;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Lowers CASE, IF, NULLIF and COALESCE. */
final class ConditionalAnalyzer {
    private ConditionalAnalyzer() {}

    static Expression analyzeSearchedCase(SearchedCaseExpression node, ExpressionScope scope) {
        List<Expression> conditions = new ArrayList<>();
        for (WhenClause clause : node.getWhenClauses()) {
            conditions.add(analyzeBoolean(clause.getMatch().node(), scope, "CASE WHEN clause"));
        }
        return createCase(node, conditions, getResults(node.getWhenClauses()), node.getDefaultValue(), scope);
    }

    static Expression analyzeSimpleCase(SimpleCaseExpression node, ExpressionScope outerScope) {
        return SharedOperand.bind(
                analyze(node.getOperand(), outerScope),
                node,
                outerScope,
                (operand, scope) -> createCase(
                        node,
                        analyzeMatches(operand, node.getWhenClauses(), scope),
                        getResults(node.getWhenClauses()),
                        node.getDefaultValue(),
                        scope));
    }

    static Expression analyzeIf(IfExpression node, ExpressionScope scope) {
        Expression condition = analyzeBoolean(node.getCondition(), scope, "IF condition");
        return createCase(node, List.of(condition), List.of(node.getTrueValue()), node.getFalseValue(), scope);
    }

    static Expression analyzeNullIf(NullIfExpression node, ExpressionScope outerScope) {
        return SharedOperand.bind(analyze(node.getFirst(), outerScope), node, outerScope, (first, scope) -> {
            List<Expression> operands =
                    coerceToCommonType(List.of(first, analyze(node.getSecond(), scope)), node, "Operands of NULLIF");
            return ExpressionFactory.createIf(
                    createCall(node, Operators.EQUAL, operands), createNull(first.type()), first);
        });
    }

    static Expression analyzeCoalesce(CoalesceExpression node, ExpressionScope scope) {
        List<Expression> operands =
                coerceToCommonType(analyzeAll(node.getOperands(), scope), node, "All COALESCE operands");
        return new Call(Operators.COALESCE, operands, operands.getFirst().type());
    }

    /** Returns the condition of each clause. The operand and all plain WHEN values are compared in one common type. */
    private static List<Expression> analyzeMatches(
            Expression operand, List<WhenClause> clauses, ExpressionScope scope) {
        List<Expression> values = new ArrayList<>();
        Type type = operand.type();
        for (WhenClause clause : clauses) {
            if (clause.getMatch() instanceof WhenClause.Operand match) {
                values.add(analyze(match.expression(), scope));
                type = ExpressionFactory.getCommonType(
                        type, values.getLast().type(), match.expression(), "CASE operand and WHEN values");
            }
        }
        Iterator<Expression> remainingValues = values.iterator();
        List<Expression> conditions = new ArrayList<>();
        for (WhenClause clause : clauses) {
            conditions.add(
                    clause.getMatch() instanceof WhenClause.Partial partial
                            ? PredicateAnalyzer.analyzePredicate(operand, partial.predicate(), scope)
                            : createCall(
                                    clause, Operators.EQUAL, cast(operand, type), cast(remainingValues.next(), type)));
        }
        return conditions;
    }

    private static List<? extends Node> getResults(List<WhenClause> clauses) {
        return clauses.stream().map(WhenClause::getResult).toList();
    }

    private static Expression createCase(
            Node node,
            List<Expression> conditions,
            List<? extends Node> resultNodes,
            Optional<? extends Node> defaultNode,
            ExpressionScope scope) {
        List<Expression> results = new ArrayList<>(analyzeAll(resultNodes, scope));
        results.add(defaultNode.isPresent() ? analyze(defaultNode.get(), scope) : createNull(SimpleType.UNKNOWN));
        results = coerceToCommonType(results, node, "All CASE results");
        List<Expression> arguments = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            arguments.add(conditions.get(i));
            arguments.add(results.get(i));
        }
        arguments.add(results.getLast());
        return new Call(Operators.CASE, arguments, results.getLast().type());
    }
}
