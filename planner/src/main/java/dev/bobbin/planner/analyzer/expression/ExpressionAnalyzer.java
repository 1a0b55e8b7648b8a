package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.cast;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.coerce;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.syntax.SemanticErrorCode.EXPRESSION_NOT_CONSTANT;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.analyzer.scope.WrittenExpressions;
import io.trino.sql.tree.ArithmeticBinaryExpression;
import io.trino.sql.tree.ArithmeticUnaryExpression;
import io.trino.sql.tree.Array;
import io.trino.sql.tree.Cast;
import io.trino.sql.tree.CoalesceExpression;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.ExistsPredicate;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.GroupingOperation;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.IfExpression;
import io.trino.sql.tree.LambdaExpression;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.LogicalExpression;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NotExpression;
import io.trino.sql.tree.NullIfExpression;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.Row;
import io.trino.sql.tree.SearchedCaseExpression;
import io.trino.sql.tree.SimpleCaseExpression;
import io.trino.sql.tree.SubqueryExpression;
import io.trino.sql.tree.SubscriptExpression;
import io.trino.sql.tree.TryExpression;
import io.trino.sql.tree.UniquePredicate;
import java.util.ArrayList;
import java.util.List;

/** Resolves the names and derives the types of a scalar expression, and delegates each family of constructs. */
public final class ExpressionAnalyzer {
    private ExpressionAnalyzer() {}

    /** Analyzes an expression that refers to no column. {@code description} names it in errors. */
    public static Expression analyzeConstant(Node node, AnalysisContext context, String description) {
        Expression expression = analyze(node, ExpressionScope.of(context, Scope.createRoot(), description));
        if (!ExpressionFactory.isConstant(expression)) {
            throw createError(EXPRESSION_NOT_CONSTANT, node, "%s cannot contain a subquery", description);
        }
        return expression;
    }

    public static Expression analyze(Node node, ExpressionScope scope) {
        scope.context().recordSource(sources -> sources.addExpression(node));
        ThreadControl.yieldIfNeeded();
        Expression intercepted = scope.interceptor().intercept(node, scope);
        if (intercepted != null) {
            return intercepted;
        }
        Expression lowered = lowerNode(node, scope);
        WrittenExpressions written = scope.names().getWrittenExpressions();
        return written == null ? lowered : written.addExpression(node, lowered);
    }

    private static Expression lowerNode(Node node, ExpressionScope scope) {
        return switch (node) {
            case Literal literal -> LiteralAnalyzer.analyzeLiteral(literal, scope.context());
            case Parameter parameter -> scope.context().getParameterValue(parameter);
            case Identifier identifier -> NameAnalyzer.analyzeIdentifier(identifier, scope);
            case DereferenceExpression dereference -> NameAnalyzer.analyzeDereference(dereference, scope);
            case ArithmeticBinaryExpression arithmetic -> analyzeArithmetic(arithmetic, scope);
            case ArithmeticUnaryExpression sign -> analyzeSign(sign, scope);
            case LogicalExpression logical -> analyzeLogical(logical, scope);
            case NotExpression not ->
                ExpressionFactory.createNot(analyzeBoolean(not.getValue(), scope, "Value of NOT"));
            case Predicated predicated -> PredicateAnalyzer.analyzePredicated(predicated, scope);
            case Cast cast -> analyzeCast(cast, scope);
            case TryExpression attempt -> ExpressionFactory.createTry(analyze(attempt.getInnerExpression(), scope));
            case SearchedCaseExpression searched -> ConditionalAnalyzer.analyzeSearchedCase(searched, scope);
            case SimpleCaseExpression simple -> ConditionalAnalyzer.analyzeSimpleCase(simple, scope);
            case IfExpression conditional -> ConditionalAnalyzer.analyzeIf(conditional, scope);
            case NullIfExpression nullIf -> ConditionalAnalyzer.analyzeNullIf(nullIf, scope);
            case CoalesceExpression coalesce -> ConditionalAnalyzer.analyzeCoalesce(coalesce, scope);
            case Array array -> analyzeArray(array, scope);
            case Row row -> analyzeRow(row, scope);
            case SubscriptExpression subscript -> analyzeSubscript(subscript, scope);
            case FunctionCall call -> CallAnalyzer.analyzeCall(call, scope);
            case GroupingOperation grouping -> CallAnalyzer.analyzeGrouping(grouping, scope);
            case SubqueryExpression subquery -> SubqueryAnalyzer.analyzeScalar(subquery, scope);
            case UniquePredicate unique -> SubqueryAnalyzer.analyzeUnique(unique, scope);
            case ExistsPredicate exists -> SubqueryAnalyzer.analyzeExists(exists, scope);
            case LambdaExpression _ ->
                throw createError(TYPE_MISMATCH, node, "A lambda expression can only be the argument of a function");
            default -> SpecialSyntaxAnalyzer.analyzeSpecialSyntax(node, scope);
        };
    }

    public static List<Expression> analyzeAll(List<? extends Node> nodes, ExpressionScope scope) {
        List<Expression> expressions = new ArrayList<>(nodes.size());
        for (Node node : nodes) {
            expressions.add(analyze(node, scope));
        }
        return expressions;
    }

    public static Expression analyzeBoolean(Node node, ExpressionScope scope, String description) {
        return coerce(analyze(node, scope), SimpleType.BOOLEAN, node, description);
    }

    private static Expression analyzeArithmetic(ArithmeticBinaryExpression node, ExpressionScope scope) {
        String operator = switch (node.getOperator()) {
            case ADD -> Operators.ADD;
            case SUBTRACT -> Operators.SUBTRACT;
            case MULTIPLY -> Operators.MULTIPLY;
            case DIVIDE -> Operators.DIVIDE;
            case MODULO -> Operators.MODULUS;
        };
        Call call = createCall(node, operator, analyze(node.getLeft(), scope), analyze(node.getRight(), scope));
        scope.context().recordCoercions(List.of(node.getLeft(), node.getRight()), call.arguments());
        return call;
    }

    private static Expression analyzeSign(ArithmeticUnaryExpression node, ExpressionScope scope) {
        Expression operand = analyze(node.getValue(), scope);
        if (node.getSign() == ArithmeticUnaryExpression.Sign.MINUS) {
            return createCall(node, Operators.NEGATE, operand);
        }
        if (!Types.isNumeric(operand.type()) && operand.type() != SimpleType.UNKNOWN) {
            throw createError(TYPE_MISMATCH, node, "Unary '+' operator cannot be applied to %s type", operand.type());
        }
        return operand;
    }

    private static Expression analyzeLogical(LogicalExpression node, ExpressionScope scope) {
        List<Expression> terms = new ArrayList<>();
        for (Node term : node.getTerms()) {
            terms.add(analyzeBoolean(term, scope, "Logical expression term"));
        }
        String operator = node.getOperator() == LogicalExpression.Operator.AND ? Operators.AND : Operators.OR;
        return new Call(operator, terms, SimpleType.BOOLEAN);
    }

    private static Expression analyzeCast(Cast node, ExpressionScope scope) {
        Expression operand = analyze(node.getExpression(), scope);
        Type type = analyzeTargetType(node);
        if (!FunctionRegistry.canCast(operand.type(), type)) {
            throw createError(TYPE_MISMATCH, node, "Cannot cast %s to %s", operand.type(), type);
        }
        scope.context().addExplicitCast(operand.type(), type);
        return node.isSafe() && !operand.type().equals(type)
                ? new Call(Operators.TRY_CAST, List.of(operand), type)
                : ExpressionFactory.cast(operand, type);
    }

    /** Trino reports an unknown target type as a mismatch. */
    private static Type analyzeTargetType(Cast node) {
        try {
            return TypeAnalyzer.analyzeType(node.getType());
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(StandardErrorCode.TYPE_NOT_FOUND)) {
                throw createError(TYPE_MISMATCH, node, "Unknown type: %s", node.getType());
            }
            throw e;
        }
    }

    private static Expression analyzeArray(Array node, ExpressionScope scope) {
        List<Expression> elements =
                ExpressionFactory.coerceToCommonType(analyzeAll(node.getValues(), scope), node, "All ARRAY elements");
        Type elementType =
                elements.isEmpty() ? SimpleType.UNKNOWN : elements.getFirst().type();
        return new Call(Operators.ARRAY, elements, new ArrayType(elementType));
    }

    private static Expression analyzeRow(Row node, ExpressionScope scope) {
        List<Expression> values = new ArrayList<>();
        List<RowType.Field> fields = new ArrayList<>();
        for (Row.Field field : node.getFields()) {
            Expression value = analyze(field.getExpression(), scope);
            values.add(value);
            fields.add(new RowType.Field(
                    field.getName().map(Identifier::getCanonicalValue).orElse(null), value.type()));
        }
        return new Call(Operators.ROW, values, new RowType(fields));
    }

    private static Expression analyzeSubscript(SubscriptExpression node, ExpressionScope scope) {
        Expression base = analyze(node.getBase(), scope);
        if (!(base.type() instanceof RowType rowType)) {
            return createCall(node, Operators.SUBSCRIPT, base, analyze(node.getIndex(), scope));
        }
        if (!(node.getIndex() instanceof LongLiteral index)) {
            throw createError(
                    EXPRESSION_NOT_CONSTANT, node.getIndex(), "Subscript expression on ROW requires a constant index");
        }
        if (index.getParsedValue() < 1
                || index.getParsedValue() > rowType.fields().size()) {
            throw createError(
                    INVALID_FUNCTION_ARGUMENT,
                    index,
                    "ROW index %s is not between 1 and %s",
                    index.getParsedValue(),
                    rowType.fields().size());
        }
        return ExpressionFactory.createFieldAccess(base, (int) index.getParsedValue() - 1);
    }
}
