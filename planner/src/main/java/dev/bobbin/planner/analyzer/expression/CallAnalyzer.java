package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.FUNCTION_NOT_FOUND;
import static dev.bobbin.planner.analyzer.expression.ExpressionScope.AGGREGATE_ARGUMENT;
import static dev.bobbin.planner.analyzer.expression.ExpressionScope.WINDOW_ARGUMENT;
import static dev.bobbin.planner.syntax.SemanticErrorCode.EXPRESSION_NOT_IN_DISTINCT;
import static dev.bobbin.planner.syntax.SemanticErrorCode.EXPRESSION_NOT_SCALAR;
import static dev.bobbin.planner.syntax.SemanticErrorCode.FUNCTION_NOT_AGGREGATE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.FUNCTION_NOT_WINDOW;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_PROCESSING_MODE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_OVER;
import static dev.bobbin.planner.syntax.SemanticErrorCode.NESTED_AGGREGATION;
import static dev.bobbin.planner.syntax.SemanticErrorCode.NESTED_WINDOW;
import static dev.bobbin.planner.syntax.SemanticErrorCode.NULL_TREATMENT_NOT_ALLOWED;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.error.NameSuggestions;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.signature.FunctionKind;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzer.scope.WrittenExpressions;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.GroupingOperation;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Analyzes a call of a scalar, aggregate or window function, and checks where it may appear. */
final class CallAnalyzer {

    private static final Set<String> NULL_TREATING_FUNCTIONS =
            Set.of("lag", "lead", "first_value", "last_value", "nth_value");

    private CallAnalyzer() {}

    static Expression analyzeCall(FunctionCall node, ExpressionScope scope) {
        String name = node.getName().getSuffix();
        if (node.getName().getOriginalParts().size() == 2
                && NameAnalyzer.isValueName(node.getName().getOriginalParts().getFirst(), scope)) {
            return analyzeMethod(
                    node,
                    node.getName().getOriginalParts().getLast(),
                    Optional.of(node.getName().getOriginalParts().getFirst()),
                    node.getArguments(),
                    scope);
        }
        Expression inlined = SqlFunction.expandCall(node, scope);
        if (inlined == null && findBuiltInKind(node).isEmpty()) {
            inlined = SqlFunction.expandStoredCall(node, scope);
        }
        if (inlined != null) {
            // With grouping sets, the call must not match a key that is equal to the function's body.
            return scope.names().getWrittenExpressions() == null
                    ? inlined
                    : WrittenExpressions.createIdentityCast(inlined);
        }
        FunctionKind kind = getKind(node);
        if (name.equals("current_groups")) {
            // Neither an empty array nor a null is safe in a condition that restricts a group.
            scope.context().getSession().getIdentity().checkGroupsAreKnown("current_groups()");
        }
        if (node.hasNamedArguments()) {
            throw createNotSupportedError(node, "A named function argument");
        }
        if (node.getProcessingMode().isPresent()) {
            throw createError(INVALID_PROCESSING_MODE, node, "RUNNING and FINAL are only allowed in MATCH_RECOGNIZE");
        }
        if (node.getNullTreatment().isPresent() && !NULL_TREATING_FUNCTIONS.contains(name)) {
            throw createError(NULL_TREATMENT_NOT_ALLOWED, node, "Function %s takes no null treatment clause", name);
        }
        if (kind != FunctionKind.AGGREGATE
                && (node.isDistinct()
                        || node.getFilter().isPresent()
                        || node.getOrderBy().isPresent())) {
            throw createError(
                    FUNCTION_NOT_AGGREGATE,
                    node,
                    "DISTINCT, FILTER and ORDER BY need an aggregate function, not %s",
                    name);
        }
        if (node.getWindow().isPresent()) {
            return analyzeWindowCall(node, kind, scope);
        }
        return switch (kind) {
            case SCALAR -> ArgumentAnalyzer.resolveCall(node, scope);
            case AGGREGATE -> analyzeAggregateCall(node, scope);
            case WINDOW -> throw createError(MISSING_OVER, node, "Window function %s requires an OVER clause", name);
        };
    }

    /** A method is the scalar function of its name, with the receiver, if any, as the first argument. */
    static Expression analyzeMethod(
            Node node,
            Identifier name,
            Optional<io.trino.sql.tree.Expression> receiver,
            List<io.trino.sql.tree.CallArgument> arguments,
            ExpressionScope scope) {
        if (arguments.stream().anyMatch(argument -> argument.getName().isPresent())) {
            throw createNotSupportedError(node, "A named method argument");
        }
        List<io.trino.sql.tree.Expression> values = Stream.concat(
                        receiver.stream(), arguments.stream().map(argument -> argument.getValue()))
                .toList();
        FunctionCall call = new FunctionCall(QualifiedName.of(List.of(name)), values);
        scope.context().recordSource(sources -> sources.addExpression(call));
        return SemanticErrors.locateErrors(node, () -> analyzeCall(call, scope));
    }

    static Expression analyzeGrouping(GroupingOperation node, ExpressionScope scope) {
        AggregationBuilder aggregation = getAggregation(node, scope);
        return aggregation.addGrouping(
                ExpressionAnalyzer.analyzeAll(node.getGroupingColumns(), aggregation.getArgumentScope()), node);
    }

    private static Optional<FunctionKind> findBuiltInKind(FunctionCall node) {
        String name = node.getName().getSuffix();
        boolean builtIn = NameAnalyzer.mayBeBuiltIn(node.getName()) && !name.startsWith("$");
        return FunctionRegistry.getKind(name).filter(_ -> builtIn);
    }

    private static FunctionKind getKind(FunctionCall node) {
        return findBuiltInKind(node).orElseThrow(() -> {
            List<String> names = FunctionRegistry.listFunctions().stream()
                    .map(function -> function.name())
                    .distinct()
                    .toList();
            return createError(
                    FUNCTION_NOT_FOUND,
                    node,
                    "Function '%s' not registered%s",
                    node.getName(),
                    NameSuggestions.suggestName(node.getName().getSuffix(), names));
        });
    }

    private static AggregationBuilder getAggregation(Node node, ExpressionScope scope) {
        if (scope.aggregation() == null || !scope.lambdaParameters().isEmpty()) {
            throw createError(
                    scope.clause().equals(AGGREGATE_ARGUMENT) ? NESTED_AGGREGATION : EXPRESSION_NOT_SCALAR,
                    node,
                    "%s cannot contain aggregations or grouping operations: %s",
                    getClause(scope),
                    node);
        }
        return scope.aggregation();
    }

    private static Expression analyzeAggregateCall(FunctionCall node, ExpressionScope scope) {
        AggregationBuilder aggregation = getAggregation(node, scope);
        ExpressionScope argumentScope = aggregation.getArgumentScope();
        Call call = ArgumentAnalyzer.resolveCall(node, argumentScope);
        BitSet symbols = Expressions.getReferencedColumns(call);
        if (!symbols.isEmpty()
                && argumentScope.names().getOuterSymbols().stream()
                                .filter(symbol -> symbols.get(symbol.index()))
                                .count()
                        == symbols.cardinality()) {
            // The standard evaluates such a call in the outer query.
            throw createNotSupportedError(node, "An aggregate of only an outer query's columns");
        }
        List<SortExpression> orderBy = SortExpression.analyzeAll(node.getOrderBy(), argumentScope);
        if (node.isDistinct()) {
            call.arguments().forEach(argument -> ExpressionFactory.checkComparable(argument.type(), node, "DISTINCT"));
            List<Expression> uncoerced =
                    orderBy.isEmpty() ? List.of() : ExpressionAnalyzer.analyzeAll(node.argumentValues(), argumentScope);
            if (!orderBy.stream().map(SortExpression::expression).allMatch(uncoerced::contains)) {
                throw createError(
                        EXPRESSION_NOT_IN_DISTINCT,
                        node,
                        "For aggregate function with DISTINCT, ORDER BY expressions must appear in arguments");
            }
        }
        Expression filter = node.getFilter()
                .map(condition -> ExpressionAnalyzer.analyzeBoolean(condition, argumentScope, "FILTER condition"))
                .orElse(null);
        return lowerAggregate(
                call,
                node,
                scope.lambdaDepth(),
                plain -> aggregation.addCall(new AggregationBuilder.Use(plain, node.isDistinct(), filter, orderBy)));
    }

    /** Returns {@code aggregate} applied to the call. No operator evaluates lambdas, so {@code reduce_agg} folds an array. */
    static Expression lowerAggregate(Call call, Node node, int lambdaDepth, Function<Call, Expression> aggregate) {
        if (!call.name().equals("reduce_agg")) {
            return aggregate.apply(call);
        }
        Expression value = call.arguments().getFirst();
        Expression all = aggregate.apply(ExpressionFactory.createCall(node, "array_agg", value));
        Expression values = new Call(
                "filter",
                List.of(
                        all,
                        ExpressionFactory.createLambda(
                                lambdaDepth,
                                value.type(),
                                element -> ExpressionFactory.createNot(ExpressionFactory.createIsNull(element)))),
                all.type());
        Expression state = new Call(
                "reduce",
                List.of(
                        values,
                        call.arguments().get(1),
                        call.arguments().get(2),
                        ExpressionFactory.createLambda(lambdaDepth, call.type(), result -> result)),
                call.type());
        return ExpressionFactory.createIf(
                ExpressionFactory.createHasElements(values, node), state, ExpressionFactory.createNull(call.type()));
    }

    private static Expression analyzeWindowCall(FunctionCall node, FunctionKind kind, ExpressionScope scope) {
        if (kind == FunctionKind.SCALAR) {
            throw createError(FUNCTION_NOT_WINDOW, node, "Not a window function: %s", node.getName());
        }
        if (scope.windows() == null || !scope.lambdaParameters().isEmpty()) {
            boolean nested = Set.of(AGGREGATE_ARGUMENT, WINDOW_ARGUMENT, ExpressionScope.HAVING_CLAUSE)
                    .contains(scope.clause());
            throw createError(
                    nested ? NESTED_WINDOW : EXPRESSION_NOT_SCALAR,
                    node,
                    "%s cannot contain window functions: %s",
                    getClause(scope),
                    node);
        }
        ExpressionScope argumentScope = ExpressionScope.of(scope.context(), scope.names(), WINDOW_ARGUMENT)
                .withCollectors(WINDOW_ARGUMENT, scope.aggregation(), null);
        return scope.windows().addCall(node, argumentScope);
    }

    private static String getClause(ExpressionScope scope) {
        return scope.lambdaParameters().isEmpty() ? scope.clause() : "A lambda expression";
    }
}
