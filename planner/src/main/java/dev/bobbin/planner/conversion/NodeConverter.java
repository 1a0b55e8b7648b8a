package dev.bobbin.planner.conversion;

import com.google.common.collect.Lists;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.expression.SessionDependence;
import dev.bobbin.functions.expression.SessionOverride;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.decorrelation.Decorrelator;
import dev.bobbin.planner.expression.ExpressionSimplifier;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SortLimitNode;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.rewrite.ColumnPruner;
import dev.bobbin.planner.rewrite.SetOperationPlanner;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the analyzer's result to a logical plan without sub-queries, grouping sets, INTERSECT and EXCEPT. */
public final class NodeConverter {
    private final ColumnAllocator allocator;
    private final ExpressionSimplifier simplifier;
    private final Subqueries subqueries;
    private final Decorrelator decorrelator;
    private final CallSites callSites = new CallSites();

    /** The first use of each level of the recursions that are being converted, by identity. */
    private IdentityHashMap<AnalyzedNode.EvaluatedOnce, LogicalRelation> firstUses = new IdentityHashMap<>();

    private boolean hasSecureView;

    /** The zone of the enclosing {@link AnalyzedNode.SecureView}, if it has its own. */
    private @Nullable String ruleTimeZone;

    public NodeConverter(ColumnAllocator allocator, ExpressionSimplifier simplifier, Subqueries subqueries) {
        this.allocator = allocator;
        this.simplifier = simplifier;
        this.subqueries = subqueries;
        this.decorrelator = new Decorrelator(allocator);
    }

    public LogicalRelation convertQuery(AnalyzedNode query) {
        return convert(query, SymbolScope.EMPTY, true);
    }

    ColumnAllocator getAllocator() {
        return allocator;
    }

    /** Simplifies an expression without sub-queries, in the time zone and the locale that apply to the node that is being converted. */
    Expression simplify(Expression expression) {
        return simplifier.simplify(ruleTimeZone == null ? expression : overrideSession(expression, ruleTimeZone));
    }

    private static Expression overrideSession(Expression expression, String timeZone) {
        return ExpressionRewriter.rewrite(
                expression,
                part -> part instanceof Expression.Call call
                                && SessionDependence.usesTimeZoneOrLocale(call)
                                && !FunctionRegistry.hasProperty(call.name(), FunctionProperty.NONDETERMINISTIC)
                                && !call.name().equals(Operators.IN_SESSION)
                                && !call.name().equals(Operators.FAIL)
                        ? new SessionOverride(
                                        timeZone,
                                        AnalyzedNode.SecureView.LOCALE,
                                        new Expression.Call(
                                                call.name(),
                                                call.arguments().stream()
                                                        .map(argument -> overrideSession(argument, timeZone))
                                                        .toList(),
                                                call.type()))
                                .toCall()
                        : null);
    }

    /** Returns whether a view that hides rows from the user is among the nodes converted so far. */
    boolean hasSecureView() {
        return hasSecureView;
    }

    CallSites getCallSites() {
        return callSites;
    }

    Subqueries getSubqueries() {
        return subqueries;
    }

    /**
     * Returns one column for each output of {@code node}.
     *
     * @param ordered whether the consumer depends on the order of the rows
     */
    LogicalRelation convert(AnalyzedNode node, SymbolScope outer, boolean ordered) {
        ThreadControl.yieldIfNeeded();
        return switch (node) {
            case AnalyzedNode.Scan scan -> {
                List<ColumnReference> outputs = allocator.allocateLike(scan.outputs());
                yield new LogicalRelation(
                        new ScanNode(scan.table(), scan.table().getAllColumns(), outputs), outputs);
            }
            case AnalyzedNode.Values values -> convertValues(values, outer);
            case AnalyzedNode.Project project -> {
                LogicalRelation input = convert(project.input(), outer, ordered);
                yield addProjection(
                        input.node(), outer.extend(project.input().outputs(), input.columns()), project.expressions());
            }
            case AnalyzedNode.Filter filter -> {
                LogicalRelation input = convert(filter.input(), outer, ordered);
                yield addFilter(input, outer.extend(filter.outputs(), input.columns()), filter.predicate());
            }
            case AnalyzedNode.Join join -> convertJoin(join, outer);
            case AnalyzedNode.LateralJoin join -> convertLateralJoin(join, outer);
            case AnalyzedNode.Aggregate aggregate -> {
                LogicalRelation input = convert(aggregate.input(), outer, false);
                yield new GroupingConverter(allocator, resolveIn(input, aggregate.input(), outer))
                        .convertAggregate(aggregate);
            }
            case AnalyzedNode.Window window -> {
                LogicalRelation input = convert(window.input(), outer, false);
                LogicalRelation added =
                        new GroupingConverter(allocator, resolveIn(input, window.input(), outer)).convertWindow(window);
                yield new LogicalRelation(added.node(), Columns.concat(input.columns(), added.columns()));
            }
            case AnalyzedNode.Unnest unnest -> convertUnnest(unnest, outer);
            case AnalyzedNode.Sort sort -> convertSort(sort, outer, ordered);
            case AnalyzedNode.SetOperation operation -> convertSetOperation(operation, outer);
            case AnalyzedNode.Reference reference -> convert(reference.target(), outer, ordered);
            case AnalyzedNode.SecureView view -> {
                String enclosingZone = ruleTimeZone;
                ruleTimeZone = view.timeZone() == null ? enclosingZone : view.timeZone();
                LogicalRelation rows = convert(view.input(), outer, ordered);
                ruleTimeZone = enclosingZone;
                hasSecureView = true;
                yield rows.withNode(BarrierNode.protectHiddenRows(rows.node()));
            }
            case AnalyzedNode.EvaluatedOnce shared -> convertOnce(shared, outer);
        };
    }

    private LogicalRelation convertOnce(AnalyzedNode.EvaluatedOnce node, SymbolScope outer) {
        LogicalRelation relation = firstUses.get(node);
        if (relation != null) {
            return LogicalNodes.copy(relation, allocator);
        }
        relation = Reproducibility.makeCopyable(ColumnPruner.prune(convert(node.input(), outer, false)));
        firstUses.put(node, relation);
        return relation;
    }

    private InputColumns resolveIn(LogicalRelation input, AnalyzedNode source, SymbolScope outer) {
        return new InputColumns(allocator, outer.extend(source.outputs(), input.columns()), input.node());
    }

    private LogicalRelation addProjection(LogicalNode input, SymbolScope scope, List<Expression> expressions) {
        ExpressionConverter converter = new ExpressionConverter(this, scope, input);
        List<Expression> converted =
                expressions.stream().map(converter::convert).toList();
        ComputeBuilder compute = new ComputeBuilder(allocator, converter.getInput(0));
        List<ColumnReference> columns = compute.addAll(converted);
        return new LogicalRelation(compute.build(), columns);
    }

    private LogicalRelation addFilter(LogicalRelation input, SymbolScope scope, Expression predicate) {
        ExpressionConverter converter = new ExpressionConverter(this, scope, input.node());
        // Each sub-query is joined to the rows that the earlier conjuncts keep, which also filter the domain of its
        // correlation. A conjunct whose errors cannot be deferred follows the sub-queries, which may guard it.
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate).stream()
                .sorted(Comparator.comparing(ExpressionProperties::failsImmediately)
                        .thenComparing(Subqueries::containsSubquery)
                        .thenComparing(conjunct ->
                                Subqueries.containsSubquery(conjunct) && CallProperties.canRejectValues(conjunct)))
                .toList();
        int lastSubquery =
                Lists.transform(conjuncts, Subqueries::containsSubquery).lastIndexOf(true);
        for (int index = 0; index < conjuncts.size(); index++) {
            converter.addFilter(conjuncts.get(index), index < lastSubquery);
        }
        return input.withNode(converter.getInput(0));
    }

    private LogicalRelation convertValues(AnalyzedNode.Values values, SymbolScope outer) {
        List<List<Expression>> rows = values.rows().stream()
                .map(row -> row.stream().map(this::simplify).toList())
                .toList();
        if (rows.stream().flatMap(List::stream).allMatch(CallProperties::isDeterministic)) {
            List<ColumnReference> outputs = allocator.allocateLike(values.outputs());
            return new LogicalRelation(new ValuesNode(outputs, rows), outputs);
        }
        return new SetOperationPlanner(allocator)
                .planUnion(
                        rows.stream()
                                .map(row -> addProjection(ValuesNode.SINGLE_ROW, outer, row))
                                .toList(),
                        true);
    }

    private LogicalRelation convertJoin(AnalyzedNode.Join join, SymbolScope outer) {
        if (join.kind() != AnalyzedNode.JoinKind.INNER && hasSubqueryOfBothSides(join.condition(), join)) {
            return convertJoinByCorrelation(join, outer);
        }
        LogicalRelation left = convert(join.left(), outer, false);
        LogicalRelation right = convert(join.right(), outer, false);
        List<ColumnReference> columns = Columns.concat(left.columns(), right.columns());
        if (join.kind() == AnalyzedNode.JoinKind.INNER) {
            LogicalNode product = new JoinNode(JoinKind.INNER, left.node(), right.node(), List.of());
            return addFilter(
                    new LogicalRelation(product, columns), outer.extend(join.outputs(), columns), join.condition());
        }
        ExpressionConverter converter =
                new ExpressionConverter(this, outer.extend(join.outputs(), columns), left.node(), right.node());
        List<Expression> conjuncts = Expressions.splitConjuncts(converter.convert(join.condition()));
        int preserved = join.kind() == AnalyzedNode.JoinKind.RIGHT ? 1 : 0;
        JoinKind kind = join.kind() == AnalyzedNode.JoinKind.FULL ? JoinKind.FULL : JoinKind.LEFT;
        return new LogicalRelation(
                new JoinNode(kind, converter.getInput(preserved), converter.getInput(1 - preserved), conjuncts),
                columns);
    }

    private boolean hasSubqueryOfBothSides(Expression expression, AnalyzedNode.Join join) {
        if (subqueries.find(expression) == null) {
            return Expressions.getChildren(expression).stream().anyMatch(child -> hasSubqueryOfBothSides(child, join));
        }
        BitSet symbols = subqueries.getReferencedSymbols(expression);
        // An uncorrelated sub-query in the operand is joined to the left side.
        boolean hasSubqueryOperand =
                Expressions.getChildren(expression).stream().anyMatch(Subqueries::containsSubquery);
        return (hasSubqueryOperand
                        || symbols.intersects(Columns.getIds(join.left().outputs())))
                && symbols.intersects(Columns.getIds(join.right().outputs()));
    }

    /** Converts an outer join whose condition cannot be evaluated on either side: it filters one side for each row of the other. */
    private LogicalRelation convertJoinByCorrelation(AnalyzedNode.Join join, SymbolScope outer) {
        LogicalRelation left = convert(join.left(), outer, false);
        LogicalRelation right = convert(join.right(), outer, false);
        List<ColumnReference> columns = Columns.concat(left.columns(), right.columns());
        SymbolScope scope = outer.extend(join.outputs(), columns);
        if (join.kind() == AnalyzedNode.JoinKind.FULL) {
            return new FullJoinPlanner(allocator)
                    .plan(left, right, rows -> joinFiltered(left.node(), rows, join.condition(), scope));
        }
        return new LogicalRelation(
                join.kind() == AnalyzedNode.JoinKind.RIGHT
                        ? joinFiltered(right.node(), left, join.condition(), scope)
                        : joinFiltered(left.node(), right, join.condition(), scope),
                columns);
    }

    /** Returns the left join of {@code preserved} with the rows of {@code other} that satisfy {@code condition} for each of its rows. */
    private LogicalNode joinFiltered(
            LogicalNode preserved, LogicalRelation other, Expression condition, SymbolScope scope) {
        LogicalRelation matches = ColumnPruner.prune(addFilter(other, scope, condition));
        return decorrelator.decorrelate(new JoinNode(JoinKind.LEFT, preserved, matches.node(), List.of()));
    }

    private LogicalRelation convertLateralJoin(AnalyzedNode.LateralJoin join, SymbolScope outer) {
        LogicalRelation left = convert(join.left(), outer, false);
        LogicalRelation right = convert(join.right(), outer.extend(join.left().outputs(), left.columns()), false);
        LogicalNode subquery = ColumnPruner.prune(right).node();
        return new LogicalRelation(
                join.outer() && !LogicalNodes.hasExactlyOneRow(subquery)
                        ? decorrelator.decorrelate(new JoinNode(JoinKind.LEFT, left.node(), subquery, List.of()))
                        : decorrelator.joinLateral(left.node(), subquery),
                Columns.concat(left.columns(), right.columns()));
    }

    private LogicalRelation convertUnnest(AnalyzedNode.Unnest unnest, SymbolScope outer) {
        LogicalRelation input = convert(unnest.input(), outer, false);
        InputColumns columns = resolveIn(input, unnest.input(), outer);
        List<ColumnReference> collections = columns.resolveAll(unnest.collections());
        List<ColumnReference> added = allocator.allocateLike(unnest.results());
        return new LogicalRelation(
                new UnnestNode(columns.buildInput(), collections, added, unnest.withOrdinality(), unnest.outer()),
                Columns.concat(input.columns(), added));
    }

    private LogicalRelation convertSort(AnalyzedNode.Sort sort, SymbolScope outer, boolean ordered) {
        long count = Objects.requireNonNullElse(sort.limit(), SortLimitNode.ALL_ROWS);
        boolean dropsRows = sort.offset() > 0 || count != SortLimitNode.ALL_ROWS;
        LogicalRelation input = convert(sort.input(), outer, sort.keys().isEmpty() && (ordered || dropsRows));
        LogicalNode node = input.node();
        if (!sort.keys().isEmpty() && (ordered || dropsRows)) {
            InputColumns columns = resolveIn(input, sort.input(), outer);
            List<OrderKey> keys = columns.resolveOrder(sort.keys());
            node = new SortLimitNode(columns.buildInput(), keys, 0, SortLimitNode.ALL_ROWS);
        }
        return input.withNode(dropsRows ? addLimit(node, sort.offset(), count) : node);
    }

    private static LogicalNode addLimit(LogicalNode input, long offset, long count) {
        if (count == 0) {
            return ValuesNode.createEmpty(input);
        }
        return switch (input) {
            case ComputeNode compute -> compute.withInput(addLimit(compute.input(), offset, count));
            case SortLimitNode sort
            when !sort.dropsRows() -> new SortLimitNode(sort.input(), sort.keys(), offset, count);
            default -> new SortLimitNode(input, List.of(), offset, count);
        };
    }

    private LogicalRelation convertSetOperation(AnalyzedNode.SetOperation operation, SymbolScope outer) {
        // The inputs of a recursion's union are the first uses of its levels. Another use of the recursion gets new
        // ones.
        IdentityHashMap<AnalyzedNode.EvaluatedOnce, LogicalRelation> outerUses = firstUses;
        firstUses = new IdentityHashMap<>(outerUses);
        List<LogicalRelation> inputs = operation.inputs().stream()
                .map(input -> convert(input, outer, false))
                .toList();
        firstUses = outerUses;
        SetOperationPlanner planner = new SetOperationPlanner(allocator);
        boolean all = !operation.distinct();
        return switch (operation.operator()) {
            case UNION -> planner.planUnion(inputs, all);
            case INTERSECT -> planner.planIntersect(inputs, all);
            case EXCEPT -> planner.planExcept(inputs.getFirst(), inputs.getLast(), all);
        };
    }
}
