package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createBigint;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFieldAccess;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNot;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createOr;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createRow;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.analyzed.Subquery.Kind;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.ExistsPredicate;
import io.trino.sql.tree.MatchPredicate;
import io.trino.sql.tree.QuantifiedComparisonPredicate;
import io.trino.sql.tree.SubqueryExpression;
import io.trino.sql.tree.UniquePredicate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Analyzes scalar, EXISTS, IN and quantified sub-queries. */
final class SubqueryAnalyzer {
    private record Body(Relation relation, Set<ColumnReference> outerSymbols) {}

    private SubqueryAnalyzer() {}

    static Expression analyzeScalar(SubqueryExpression node, ExpressionScope scope) {
        return scope.names()
                .getSubqueryExpression(node, List.of(), scope.context().getSubqueries(), () -> {
                    Body body = analyzeBody(node, scope);
                    Expression value = getRowValue(body.relation());
                    return createSubquery(Kind.SCALAR, body, value, List.of(), value.type(), scope);
                });
    }

    static Expression analyzeExists(ExistsPredicate node, ExpressionScope scope) {
        return scope.names()
                .getSubqueryExpression(node, List.of(), scope.context().getSubqueries(), () -> {
                    Body body = analyzeBody((SubqueryExpression) node.getSubquery(), scope);
                    return createSubquery(Kind.EXISTS, body, Expression.TRUE, List.of(), SimpleType.BOOLEAN, scope);
                });
    }

    /** UNIQUE is true unless two rows without nulls are equal. */
    static Expression analyzeUnique(UniquePredicate node, ExpressionScope scope) {
        Body body = analyzeBody((SubqueryExpression) node.getSubquery(), scope);
        List<ColumnReference> columns = body.relation().getSymbols();
        columns.forEach(column -> ExpressionFactory.checkComparable(column.type(), node, "UNIQUE"));
        AggregationBuilder groups = new AggregationBuilder(scope.context(), scope.names());
        Expression count =
                groups.addCall(new AggregationBuilder.Use(createCall(node, "count"), false, null, List.of()));
        AnalyzedNode complete = new AnalyzedNode.Filter(
                body.relation().node(),
                Expressions.combineConjuncts(columns.stream()
                        .map(column -> createNot(createIsNull(column)))
                        .toList()));
        AnalyzedNode duplicates = new AnalyzedNode.Filter(
                groups.build(complete, List.of(new LinkedHashSet<>(columns))),
                createCall(node, Operators.GREATER_THAN, count, createBigint(1)));
        return createNot(createSubquery(
                Kind.EXISTS,
                new Body(body.relation().withNode(duplicates), body.outerSymbols()),
                Expression.TRUE,
                List.of(),
                SimpleType.BOOLEAN,
                scope));
    }

    /** Counts the rows that equal {@code value}, or for MATCH PARTIAL its non-null fields. */
    static Expression analyzeMatch(Expression value, MatchPredicate node, ExpressionScope scope) {
        Body body = analyzeBody((SubqueryExpression) node.getSubquery(), scope);
        List<ColumnReference> columns = body.relation().getSymbols();
        Expression row = value.type() instanceof RowType ? value : createRow(List.of(value));
        if (((RowType) row.type()).fields().size() != columns.size()) {
            throw createError(
                    TYPE_MISMATCH,
                    node,
                    "MATCH compares %s with a sub-query of %s columns",
                    value.type(),
                    columns.size());
        }
        if (Subqueries.containsSubquery(value)
                || !CallProperties.isDeterministic(value)
                || (scope.aggregation() != null && scope.aggregation().hasCalls())) {
            throw createNotSupportedError(node, "MATCH after a sub-query, an aggregate or a random value");
        }
        List<Expression> nulls = new ArrayList<>();
        List<Expression> equalities = new ArrayList<>();
        for (ColumnReference column : columns) {
            Expression field = createFieldAccess(row, nulls.size());
            nulls.add(createIsNull(field));
            Expression equality = createCall(node, Operators.EQUAL, field, column);
            equalities.add(
                    node.getType() == MatchPredicate.Type.PARTIAL ? createOr(nulls.getLast(), equality) : equality);
        }
        AggregationBuilder matches = new AggregationBuilder(scope.context(), scope.names());
        Expression count =
                matches.addCall(new AggregationBuilder.Use(createCall(node, "count"), false, null, List.of()));
        AnalyzedNode counted = matches.build(
                new AnalyzedNode.Filter(body.relation().node(), Expressions.combineConjuncts(equalities)),
                List.of(Set.of()));
        Set<ColumnReference> outerSymbols = new LinkedHashSet<>(body.outerSymbols());
        Expressions.replaceColumns(value, symbol -> {
            outerSymbols.add(symbol);
            return symbol;
        });
        Expression matchCount = createSubquery(
                Kind.SCALAR,
                new Body(body.relation().withNode(counted), outerSymbols),
                count,
                List.of(),
                SimpleType.BIGINT,
                scope);
        Expression exempt = nulls.stream()
                .reduce(
                        node.getType() == MatchPredicate.Type.SIMPLE
                                ? ExpressionFactory::createOr
                                : ExpressionFactory::createAnd)
                .orElseThrow();
        return createOr(
                exempt,
                createCall(
                        node,
                        node.isUnique() ? Operators.EQUAL : Operators.GREATER_THAN_OR_EQUAL,
                        matchCount,
                        createBigint(1)));
    }

    static Expression analyzeIn(Expression value, SubqueryExpression node, ExpressionScope scope) {
        return analyzeComparison(Kind.IN, value, node, scope);
    }

    /** Lowers {@code x op ALL (query)} to the negation of "{@code NOT (x op row)} for some row". */
    static Expression analyzeQuantified(Expression value, QuantifiedComparisonPredicate node, ExpressionScope scope) {
        boolean all = node.getQuantifier() == QuantifiedComparisonPredicate.Quantifier.ALL;
        Kind kind = switch (node.getOperator()) {
            case EQUAL -> all ? Kind.SOME_NOT_EQUAL : Kind.IN;
            case NOT_EQUAL -> all ? Kind.IN : Kind.SOME_NOT_EQUAL;
            case LESS_THAN -> all ? Kind.SOME_NOT_LESS_THAN : Kind.SOME_LESS_THAN;
            case LESS_THAN_OR_EQUAL -> all ? Kind.SOME_NOT_LESS_THAN_OR_EQUAL : Kind.SOME_LESS_THAN_OR_EQUAL;
            case GREATER_THAN -> all ? Kind.SOME_NOT_GREATER_THAN : Kind.SOME_GREATER_THAN;
            case GREATER_THAN_OR_EQUAL -> all ? Kind.SOME_NOT_GREATER_THAN_OR_EQUAL : Kind.SOME_GREATER_THAN_OR_EQUAL;
        };
        Expression some = analyzeComparison(kind, value, (SubqueryExpression) node.getSubquery(), scope);
        return all ? createNot(some) : some;
    }

    private static Expression analyzeComparison(
            Kind kind, Expression value, SubqueryExpression node, ExpressionScope scope) {
        return scope.names()
                .getSubqueryExpression(
                        node,
                        List.of(kind, value),
                        scope.context().getSubqueries(),
                        () -> createComparison(kind, value, node, scope));
    }

    private static Expression createComparison(
            Kind kind, Expression value, SubqueryExpression node, ExpressionScope scope) {
        Body body = analyzeBody(node, scope);
        Expression column = getRowValue(body.relation());
        boolean comparesRowWithColumn =
                value.type() instanceof RowType row && row.fields().size() == 1 && !(column.type() instanceof RowType);
        Expression candidate = comparesRowWithColumn
                ? new Call(Operators.ROW, List.of(column), RowType.of(List.of(column.type())))
                : column;
        Type type = TypeCoercion.getCommonSuperType(value.type(), candidate.type())
                .orElseThrow(() -> createError(
                        TYPE_MISMATCH,
                        node,
                        "Value expression and result of subquery must be of the same type: %s vs %s",
                        value.type(),
                        candidate.type()));
        if (kind == Kind.IN || kind == Kind.SOME_NOT_EQUAL) {
            ExpressionFactory.checkComparable(type, node, "a comparison with a subquery");
        } else {
            ExpressionFactory.checkOrderable(type, node, "a quantified comparison");
        }
        Expression left = ExpressionFactory.cast(value, type);
        Expression right = ExpressionFactory.cast(candidate, type);
        return createSubquery(kind, body, right, List.of(left), SimpleType.BOOLEAN, scope);
    }

    private static Body analyzeBody(SubqueryExpression node, ExpressionScope scope) {
        if (!scope.lambdaParameters().isEmpty()) {
            throw SemanticErrors.createNotSupportedError(node, "A sub-query in a lambda expression");
        }
        Scope boundary = scope.names().withFields(List.of());
        Relation relation = scope.context().analyzeSubquery(node.getQuery(), boundary);
        return new Body(relation, boundary.getOuterSymbols());
    }

    /** Returns the only column, or a row of all columns. */
    private static Expression getRowValue(Relation relation) {
        if (relation.fields().size() == 1) {
            return relation.getSymbols().getFirst();
        }
        List<RowType.Field> fields = relation.fields().stream()
                .map(field -> new RowType.Field(field.name(), field.symbol().type()))
                .toList();
        return new Call(Operators.ROW, List.copyOf(relation.getSymbols()), new RowType(fields));
    }

    private static Expression createSubquery(
            Kind kind, Body body, Expression column, List<Expression> operands, Type type, ExpressionScope scope) {
        AnalyzedNode root = PlanBuilder.project(body.relation().node(), List.of(column), scope.context());
        return scope.context()
                .getSubqueries()
                .createCall(new Subquery(kind, root, body.outerSymbols()), operands, type);
    }
}
