package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.planner.syntax.SemanticErrorCode.EXPRESSION_NOT_AGGREGATE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_GROUP_BY;
import static dev.bobbin.planner.syntax.SemanticErrorCode.TOO_MANY_ARGUMENTS;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.Aggregate;
import dev.bobbin.planner.analyzed.AnalyzedNode.AggregateCall;
import dev.bobbin.planner.analyzed.AnalyzedNode.Grouping;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.analyzer.scope.WrittenExpressions;
import dev.bobbin.planner.syntax.QueryLimits;
import io.trino.sql.tree.GroupingOperation;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregation of one SELECT. Expressions are analyzed over the FROM clause's symbols, and each aggregate call in
 * them becomes a new symbol. Once the node is built, {@link #rewrite} replaces grouped expressions by their keys.
 */
public final class AggregationBuilder {
    public record Use(Call call, boolean distinct, @Nullable Expression filter, List<SortExpression> orderBy) {
        Use withFilter(@Nullable Expression newFilter) {
            return new Use(call, distinct, newFilter, orderBy);
        }

        /** Returns {@code argument} as null in the rows that the filter excludes, if it can fail in them. */
        Expression guardArgument(Expression argument) {
            return filter == null || !CallProperties.canFail(argument) || ExpressionFactory.isConstant(argument)
                    ? argument
                    : ExpressionFactory.createIf(filter, argument, ExpressionFactory.createNull(argument.type()));
        }

        boolean isDeterministic() {
            return Streams.concat(
                            Stream.of(call),
                            Stream.ofNullable(filter),
                            orderBy.stream().map(SortExpression::expression))
                    .allMatch(CallProperties::isDeterministic);
        }
    }

    private record GroupingUse(ColumnReference output, GroupingOperation node) {}

    private final AnalysisContext context;
    private final ExpressionScope argumentScope;
    private final Map<ColumnReference, Use> calls = new LinkedHashMap<>();
    private final Map<Use, ColumnReference> deterministicOutputs = new HashMap<>();
    private final Map<List<Expression>, GroupingUse> groupings = new LinkedHashMap<>();
    private final Map<Expression, ColumnReference> keys = new LinkedHashMap<>();
    private final Map<Expression, ColumnReference> keysWithoutIdentityCasts = new HashMap<>();
    private final Set<ColumnReference> ungroupedSymbols = new HashSet<>();
    private @Nullable Expression rowFilter;

    public AggregationBuilder(AnalysisContext context, Scope inputScope) {
        this.context = context;
        argumentScope = ExpressionScope.of(context, inputScope, ExpressionScope.AGGREGATE_ARGUMENT);
    }

    ExpressionScope getArgumentScope() {
        return argumentScope;
    }

    public boolean hasCalls() {
        return !calls.isEmpty() || !groupings.isEmpty();
    }

    /** Returns whether {@code symbol} is the result of an aggregate call or of GROUPING. */
    public boolean isResult(ColumnReference symbol) {
        return calls.containsKey(symbol)
                || groupings.values().stream().anyMatch(use -> use.output().equals(symbol));
    }

    /** Restricts the calls that are added from now on to the rows for which {@code filter} is true. */
    public void setRowFilter(Expression filter) {
        rowFilter = filter;
    }

    public Expression addCall(Use use) {
        Expression filter = rowFilter == null
                ? use.filter()
                : use.filter() == null ? rowFilter : ExpressionFactory.createAnd(rowFilter, use.filter());
        Use filtered = use.withFilter(filter);
        ColumnReference output = filtered.isDeterministic()
                ? deterministicOutputs.computeIfAbsent(
                        filtered, _ -> context.createSymbol(use.call().type()))
                : context.createSymbol(use.call().type());
        calls.put(output, filtered);
        return output;
    }

    Expression addGrouping(List<Expression> arguments, GroupingOperation node) {
        if (arguments.size() > QueryLimits.MAX_GROUPING_ARGUMENT_COUNT) {
            throw createError(
                    TOO_MANY_ARGUMENTS,
                    node,
                    "GROUPING supports up to %s column arguments",
                    QueryLimits.MAX_GROUPING_ARGUMENT_COUNT);
        }
        GroupingUse use = groupings.computeIfAbsent(
                arguments, _ -> new GroupingUse(context.createSymbol(SimpleType.BIGINT), node));
        return ExpressionFactory.cast(
                use.output(), arguments.size() < Integer.SIZE ? SimpleType.INTEGER : SimpleType.BIGINT);
    }

    /** Builds the node. {@code groupingSets} may contain a set several times, and then so does the result. */
    public AnalyzedNode build(AnalyzedNode input, List<Set<Expression>> groupingSets) {
        // A filter can be used several times, so one that is not deterministic is computed first.
        PlanBuilder filters = new PlanBuilder(input, context);
        calls.replaceAll((_, use) -> use.filter() == null || CallProperties.isDeterministic(use.filter())
                ? use
                : use.withFilter(filters.addColumn(use.filter())));
        PlanBuilder arguments = new PlanBuilder(filters.build(), context);
        groupingSets.forEach(set -> set.forEach(key -> keys.computeIfAbsent(key, arguments::addColumn)));
        keys.forEach((key, symbol) ->
                keysWithoutIdentityCasts.putIfAbsent(WrittenExpressions.removeIdentityCasts(key), symbol));
        ungroupedSymbols.addAll(input.outputs());
        keys.values().forEach(ungroupedSymbols::remove);

        List<List<ColumnReference>> sets = groupingSets.stream()
                .map(set -> set.stream().map(keys::get).toList())
                .toList();

        List<AggregateCall> aggregateCalls = new ArrayList<>();
        calls.forEach((output, use) -> aggregateCalls.add(new AggregateCall(
                output,
                use.call().name(),
                arguments.addColumns(
                        use.call().arguments().stream().map(use::guardArgument).toList()),
                use.distinct(),
                use.filter() == null ? null : arguments.addColumn(use.filter()),
                arguments.addSortKeys(use.orderBy().stream()
                        .map(key -> key.map(use::guardArgument))
                        .toList()))));
        return new Aggregate(arguments.build(), List.copyOf(keys.values()), sets, aggregateCalls, buildGroupings());
    }

    /** Expresses {@code expression} over the node's outputs. It is the identity if no node was built. */
    public Expression rewrite(Expression expression, Node node) {
        if (keys.isEmpty() && ungroupedSymbols.isEmpty()) {
            return expression;
        }
        Expression grouped = ExpressionRewriter.rewrite(expression, candidate -> {
            // A literal needs no key, and the lowered form of an expression may contain one that happens to be equal.
            if (candidate instanceof Expression.Literal) {
                return candidate;
            }
            ColumnReference key = findKey(candidate);
            if (key == null && readsUngroupedSymbol(candidate)) {
                throw createError(
                        EXPRESSION_NOT_AGGREGATE,
                        node,
                        "'%s' must be an aggregate expression or appear in GROUP BY clause",
                        node);
            }
            return key;
        });
        return WrittenExpressions.removeIdentityCasts(grouped);
    }

    /** A grouping set can have a key and omit its operands, so a part of a lowered construct prefers the keys of its operands. */
    private @Nullable ColumnReference findKey(Expression expression) {
        WrittenExpressions written = argumentScope.names().getWrittenExpressions();
        ColumnReference key = keys.get(expression);
        if (written == null) {
            return key;
        }
        if (key == null) {
            return hasGroupedOperands(expression) ? null : findEquivalentKey(expression);
        }
        return expression instanceof Call && !written.containsExpression(expression) && hasGroupedOperands(expression)
                ? null
                : key;
    }

    /** Returns the key that equals {@code expression}, or else one that differs only in casts that change nothing. */
    private @Nullable ColumnReference findEquivalentKey(Expression expression) {
        return keys.getOrDefault(
                expression, keysWithoutIdentityCasts.get(WrittenExpressions.removeIdentityCasts(expression)));
    }

    private boolean hasGroupedOperands(Expression expression) {
        return !readsUngroupedSymbol(expression)
                && Expressions.getChildren(expression).stream()
                        .allMatch(child -> keys.containsKey(child) || hasGroupedOperands(child));
    }

    private boolean readsUngroupedSymbol(Expression expression) {
        return context.getDirectSymbols(expression).stream().anyMatch(ungroupedSymbols::contains);
    }

    private List<Grouping> buildGroupings() {
        List<Grouping> results = new ArrayList<>();
        groupings.forEach((arguments, use) -> {
            if (keys.isEmpty()) {
                throw createError(MISSING_GROUP_BY, use.node(), "GROUPING requires a GROUP BY clause");
            }
            List<ColumnReference> argumentKeys = arguments.stream()
                    .map(this::findEquivalentKey)
                    .filter(Objects::nonNull)
                    .toList();
            if (argumentKeys.size() < arguments.size()) {
                throw createError(
                        INVALID_ARGUMENTS,
                        use.node(),
                        "The arguments of %s must appear in GROUP BY clause",
                        use.node());
            }
            results.add(new Grouping(use.output(), argumentKeys));
        });
        return results;
    }
}
