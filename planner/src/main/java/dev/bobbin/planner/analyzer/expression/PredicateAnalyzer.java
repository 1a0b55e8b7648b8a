package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyze;
import static dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer.analyzeAll;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.coerceToCommonType;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createAnd;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFieldAccess;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNot;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createOr;
import static dev.bobbin.planner.syntax.SemanticErrorCode.TOO_MANY_ARGUMENTS;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.syntax.QueryLimits;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.BetweenPredicate;
import io.trino.sql.tree.BooleanTestPredicate;
import io.trino.sql.tree.ComparisonPredicate;
import io.trino.sql.tree.DistinctFromPredicate;
import io.trino.sql.tree.InListExpression;
import io.trino.sql.tree.InPredicate;
import io.trino.sql.tree.IsNullPredicate;
import io.trino.sql.tree.LikePredicate;
import io.trino.sql.tree.MatchPredicate;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.OverlapsPredicate;
import io.trino.sql.tree.Predicate;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.QuantifiedComparisonPredicate;
import io.trino.sql.tree.SubqueryExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Lowers comparisons, BETWEEN, IN, LIKE and the IS tests. */
final class PredicateAnalyzer {
    private PredicateAnalyzer() {}

    static Expression analyzePredicated(Predicated node, ExpressionScope scope) {
        Expression result = analyzePredicate(analyze(node.getValue(), scope), node.getPredicate(), scope);
        if (node.getPredicate() instanceof ComparisonPredicate comparison && result instanceof Call call) {
            scope.context().recordCoercions(List.of(node.getValue(), comparison.getRight()), call.arguments());
        }
        return result;
    }

    static Expression analyzePredicate(Expression value, Predicate node, ExpressionScope scope) {
        return switch (node) {
            case ComparisonPredicate comparison -> {
                String operator = getOperator(comparison.getOperator());
                Expression right = analyze(comparison.getRight(), scope);
                yield createCall(node, operator, DateTexts.convertComparison(operator, value, right, scope.context()));
            }
            case DistinctFromPredicate distinct ->
                negateIf(
                        !distinct.isNegated(),
                        createCall(node, Operators.NOT_DISTINCT, analyzeOperands(value, distinct.getRight(), scope)));
            case IsNullPredicate isNull -> negateIf(isNull.isNegated(), createIsNull(value));
            case BooleanTestPredicate test -> negateIf(test.isNegated(), analyzeBooleanTest(value, test));
            case BetweenPredicate between -> negateIf(between.isNegated(), analyzeBetween(value, between, scope));
            case LikePredicate like -> negateIf(like.isNegated(), analyzeLike(value, like, scope));
            case InPredicate in ->
                negateIf(
                        in.isNegated(),
                        in.getValueList() instanceof InListExpression list
                                ? analyzeInList(value, list, scope)
                                : SubqueryAnalyzer.analyzeIn(value, (SubqueryExpression) in.getValueList(), scope));
            case QuantifiedComparisonPredicate quantified ->
                SubqueryAnalyzer.analyzeQuantified(value, quantified, scope);
            case MatchPredicate match -> SubqueryAnalyzer.analyzeMatch(value, match, scope);
            case OverlapsPredicate overlaps ->
                SharedOperand.bind(
                        value,
                        node,
                        scope,
                        (left, inner) -> SharedOperand.bind(
                                analyze(overlaps.getRight(), inner),
                                node,
                                inner,
                                (right, _) -> analyzeOverlaps(left, right, node)));
            default -> throw SemanticErrors.createUnsupportedSyntaxError(node);
        };
    }

    private static List<Expression> analyzeOperands(Expression left, Node right, ExpressionScope scope) {
        return DateTexts.convertOperands(List.of(left, analyze(right, scope)), scope.context());
    }

    private static String getOperator(ComparisonPredicate.Operator operator) {
        return switch (operator) {
            case EQUAL -> Operators.EQUAL;
            case NOT_EQUAL -> Operators.NOT_EQUAL;
            case LESS_THAN -> Operators.LESS_THAN;
            case LESS_THAN_OR_EQUAL -> Operators.LESS_THAN_OR_EQUAL;
            case GREATER_THAN -> Operators.GREATER_THAN;
            case GREATER_THAN_OR_EQUAL -> Operators.GREATER_THAN_OR_EQUAL;
        };
    }

    private static Expression negateIf(boolean negated, Expression predicate) {
        return negated ? createNot(predicate) : predicate;
    }

    private static Expression analyzeBooleanTest(Expression value, BooleanTestPredicate node) {
        Expression operand = ExpressionFactory.coerce(value, SimpleType.BOOLEAN, node, "Operand of a boolean test");
        return switch (node.getTruthValue()) {
            case TRUE -> new Call(Operators.COALESCE, List.of(operand, Expression.FALSE), SimpleType.BOOLEAN);
            case FALSE ->
                new Call(Operators.COALESCE, List.of(createNot(operand), Expression.FALSE), SimpleType.BOOLEAN);
            case UNKNOWN -> createIsNull(operand);
        };
    }

    private static Expression analyzeBetween(Expression value, BetweenPredicate node, ExpressionScope outerScope) {
        List<Node> repeatedBounds = node.isSymmetric() ? List.of(node.getMin(), node.getMax()) : List.of();
        return SharedOperand.bind(
                value,
                node,
                outerScope,
                (operand, valueScope) -> SharedOperand.bindAll(repeatedBounds, valueScope, scope -> {
                    Expression minimum = analyze(node.getMin(), scope);
                    Expression maximum = analyze(node.getMax(), scope);
                    Expression inRange = createRangeTest(node, operand, minimum, maximum, scope);
                    scope.context().recordCoercions(List.of(node.getMin(), node.getMax()), List.of(operand, operand));
                    return node.isSymmetric()
                            ? ExpressionFactory.createOr(
                                    inRange, createRangeTest(node, operand, maximum, minimum, scope))
                            : inRange;
                }));
    }

    private static Expression createRangeTest(
            Node node, Expression value, Expression low, Expression high, ExpressionScope scope) {
        Expression minimum = DateTexts.convertBound(low, value, true, scope.context());
        Expression maximum = DateTexts.convertBound(high, value, false, scope.context());
        List<Expression> operands = coerceToCommonType(
                DateTexts.convertOperands(List.of(value, minimum, maximum), scope.context()),
                node,
                "Operands of BETWEEN");
        return createAnd(
                createCall(node, Operators.GREATER_THAN_OR_EQUAL, operands.get(0), operands.get(1)),
                createCall(node, Operators.LESS_THAN_OR_EQUAL, operands.get(0), operands.get(2)));
    }

    /** Two periods overlap if they start together, or one starts inside the other. A period's bounds may be in any order. */
    private static Expression analyzeOverlaps(Expression left, Expression right, Node node) {
        List<Expression> bounds = coerceToCommonType(
                Stream.of(left, right)
                        .flatMap(period -> getBounds(period, node).stream())
                        .toList(),
                node,
                "Bounds of OVERLAPS");
        BinaryOperator<Expression> isLess = (first, second) -> createCall(node, Operators.LESS_THAN, first, second);
        List<Expression> starts = new ArrayList<>();
        List<Expression> ends = new ArrayList<>();
        for (List<Expression> period : Lists.partition(bounds, 2)) {
            Expression swapped =
                    createOr(createIsNull(period.getFirst()), isLess.apply(period.getLast(), period.getFirst()));
            starts.add(createIf(swapped, period.getLast(), period.getFirst()));
            ends.add(createIf(swapped, period.getFirst(), period.getLast()));
        }
        Expression result = createAnd(
                createCall(node, Operators.EQUAL, starts),
                createOr(createCall(node, Operators.EQUAL, ends), createCall(node, Operators.NOT_EQUAL, ends)));
        for (int later = 0; later < 2; later++) {
            Expression otherEnd = ends.get(1 - later);
            result = createOr(
                    result,
                    createAnd(
                            isLess.apply(starts.get(1 - later), starts.get(later)),
                            createOr(
                                    isLess.apply(starts.get(later), otherEnd),
                                    isLess.apply(ends.get(later), otherEnd))));
        }
        return result;
    }

    private static List<Expression> getBounds(Expression period, Node node) {
        if (!(period.type() instanceof RowType row
                && row.fields().size() == 2
                && Types.isDateTime(row.getFieldTypes().getFirst()))) {
            throw createError(
                    TYPE_MISMATCH,
                    node,
                    "An operand of OVERLAPS must be a row of a date or time and its end, not %s",
                    period.type());
        }
        Expression start = createFieldAccess(period, 0);
        Expression end = createFieldAccess(period, 1);
        return List.of(start, FrameAnalyzer.isInterval(end.type()) ? createCall(node, Operators.ADD, start, end) : end);
    }

    private static Expression analyzeLike(Expression value, LikePredicate node, ExpressionScope scope) {
        Expression text = value.type() == SimpleType.DATE ? ExpressionFactory.cast(value, VarcharType.VARCHAR) : value;
        List<Expression> arguments = new ArrayList<>(List.of(text, analyze(node.getPattern(), scope)));
        node.getEscape().ifPresent(escape -> arguments.add(analyze(escape, scope)));
        return createCall(node, Operators.LIKE, arguments);
    }

    private static Expression analyzeInList(Expression value, InListExpression list, ExpressionScope scope) {
        if (list.getValues().size() > QueryLimits.MAX_IN_LIST_SIZE) {
            throw createError(
                    TOO_MANY_ARGUMENTS,
                    list,
                    "IN list has %s values; the limit is %s",
                    list.getValues().size(),
                    QueryLimits.MAX_IN_LIST_SIZE);
        }
        List<Expression> operands = new ArrayList<>(List.of(value));
        operands.addAll(analyzeAll(list.getValues(), scope));
        operands = coerceToCommonType(
                DateTexts.convertOperands(operands, scope.context()), list, "IN value and list items");
        scope.context().recordCoercions(list.getValues(), operands.subList(1, operands.size()));
        ExpressionFactory.checkComparable(operands.getFirst().type(), list, "IN");
        return operands.size() == 2
                ? createCall(list, Operators.EQUAL, operands)
                : new Call(Operators.IN, operands, SimpleType.BOOLEAN);
    }
}
