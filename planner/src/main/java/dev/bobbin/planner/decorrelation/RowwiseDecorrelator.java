package dev.bobbin.planner.decorrelation;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SortLimitNode;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Evaluates a sub-query's operators on top of the outer rows, with the identity of each outer row as a further key. Unlike a
 * domain it needs no copy of the outer query, whose values might differ from the original's, but only an
 * aggregation without keys shares its work among equal outer rows. See journal/correlation-without-copies.md.
 */
final class RowwiseDecorrelator {
    /**
     * Outer rows, each with the rows that the sub-query has for it so far. No operator drops an outer row: a row that it
     * would drop stays as padding, for which {@code present} is false. An outer row that is padding is never multiplied.
     */
    private record Rows(LogicalNode node, Expression present) {}

    /** Rows that differ in the columns {@code identity}. */
    private record Identified(Rows rows, List<ColumnReference> identity) {}

    private final ColumnAllocator allocator;

    RowwiseDecorrelator(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns false if {@code subquery} has a correlated full join that cannot be copied, which {@link #splitFullJoin} would do. */
    static boolean supports(LogicalNode outer, LogicalNode subquery) {
        BitSet outerIds = outer.getOutputIds();
        return !LogicalNodes.anyMatch(
                subquery,
                node -> node instanceof JoinNode join
                        && join.kind() == JoinKind.FULL
                        && LogicalNodes.getReferencedIds(join).intersects(outerIds)
                        && !Reproducibility.canCopy(join));
    }

    /** Rewrites a join of any kind but FULL whose right input reads the columns of its left input. */
    LogicalNode decorrelate(JoinNode join) {
        Rows rows = joinRight(new Rows(join.left(), Expression.TRUE), join);
        return rows.present().equals(Expression.TRUE)
                ? rows.node()
                : new FilterNode(rows.node(), List.of(rows.present()));
    }

    private Rows evaluateNode(Rows outer, LogicalNode node) {
        if (node.equals(ValuesNode.SINGLE_ROW)) {
            return outer;
        }
        if (!isCorrelated(node, outer)) {
            return joinUncorrelated(outer, node, List.of());
        }
        return switch (node) {
            case FilterNode filter ->
                isCorrelated(filter.input(), outer)
                        ? restrictRows(evaluateNode(outer, filter.input()), filter.conjuncts())
                        : joinUncorrelated(outer, filter.input(), filter.conjuncts());
            case ComputeNode compute -> computeColumns(evaluateNode(outer, compute.input()), compute.assignments());
            case UnnestNode unnest -> evaluateUnnest(evaluateNode(outer, unnest.input()), unnest);
            case ExpandNode expand -> evaluateExpand(evaluateNode(outer, expand.input()), expand);
            case AggregateNode aggregate -> evaluateAggregate(outer, aggregate);
            case WindowNode window -> evaluateWindow(outer, window);
            case SortLimitNode limit -> evaluateLimit(outer, limit);
            case JoinNode join when join.kind() == JoinKind.FULL -> evaluateUnion(outer, splitFullJoin(join));
            case JoinNode join -> joinRight(evaluateNode(outer, join.left()), join);
            case UnionNode union -> evaluateUnion(outer, union);
            case MaterializeNode _ ->
                throw new IllegalStateException("Errors were deferred before decorrelation: " + node);
            case BarrierNode _ -> throw new IllegalStateException("A view has outer references: " + node);
            case ScanNode _, SharedNode _, ValuesNode _ ->
                throw new IllegalStateException("A leaf has outer references: " + node);
        };
    }

    private static boolean isCorrelated(LogicalNode node, Rows outer) {
        return LogicalNodes.getReferencedIds(node).intersects(outer.node().getOutputIds());
    }

    private Rows joinUncorrelated(Rows outer, LogicalNode node, List<Expression> conjuncts) {
        ComputeBuilder marked = new ComputeBuilder(allocator, node);
        ColumnReference marker = marked.add(Expression.TRUE);
        List<Expression> condition = outer.present().equals(Expression.TRUE)
                ? conjuncts
                : Columns.concat(List.of(outer.present()), conjuncts);
        return restrictRows(
                new Rows(new JoinNode(JoinKind.LEFT, outer.node(), marked.build(), condition), Expression.TRUE),
                List.of(marker));
    }

    private Rows restrictRows(Rows rows, List<Expression> conjuncts) {
        ComputeBuilder compute = new ComputeBuilder(allocator, rows.node());
        Expression test = Calls.coalesce(Expressions.combineConjuncts(conjuncts), Expression.FALSE);
        ColumnReference present = compute.add(guardValue(rows, test, Expression.FALSE));
        return new Rows(compute.build(), present);
    }

    private static Rows computeColumns(Rows rows, List<Assignment> assignments) {
        List<Assignment> guarded = assignments.stream()
                .map(each -> new Assignment(
                        each.output(),
                        guardValue(
                                rows,
                                each.expression(),
                                Calls.nullOf(each.output().type()))))
                .toList();
        return new Rows(ComputeNode.create(rows.node(), guarded), rows.present());
    }

    private static Expression guardValue(Rows rows, Expression value, Expression padding) {
        return rows.present().equals(Expression.TRUE) ? value : Calls.choose(rows.present(), value, padding);
    }

    private Rows evaluateUnnest(Rows input, UnnestNode unnest) {
        ComputeBuilder collections = new ComputeBuilder(allocator, input.node());
        List<ColumnReference> guarded = collections.addAll(unnest.collections().stream()
                .map(collection -> guardValue(input, collection, Calls.nullOf(collection.type())))
                .toList());
        List<ColumnReference> added = unnest.withOrdinality()
                ? unnest.addedColumns()
                : Columns.concat(unnest.addedColumns(), List.of(allocator.allocate(SimpleType.BIGINT)));
        Rows rows = new Rows(new UnnestNode(collections.build(), guarded, added, true, true), input.present());
        return unnest.outer() ? rows : restrictRows(rows, List.of(Calls.not(Calls.isNull(added.getLast()))));
    }

    private Rows evaluateExpand(Rows input, ExpandNode expand) {
        ColumnReference kept = allocator.allocate(SimpleType.BOOLEAN);
        List<List<Expression>> projections = IntStream.range(
                        0, expand.projections().size())
                .mapToObj(index -> Columns.concat(
                        expand.projections().get(index), List.of(index == 0 ? Expression.TRUE : input.present())))
                .toList();
        LogicalNode expanded =
                new ExpandNode(input.node(), Columns.concat(expand.addedColumns(), List.of(kept)), projections);
        return new Rows(new FilterNode(expanded, List.of(kept)), input.present());
    }

    /** Numbers the rows that are equal in the columns that {@code subquery} reads, so that many morsels can do it. */
    private Identified identifyRows(Rows outer, LogicalNode subquery) {
        return identifyRows(outer, getCorrelatedColumns(outer, subquery));
    }

    private static List<ColumnReference> getCorrelatedColumns(Rows outer, LogicalNode subquery) {
        return Columns.retain(outer.node().getOutputs(), LogicalNodes.getReferencedIds(subquery));
    }

    private Identified identifyRows(Rows outer, List<ColumnReference> keys) {
        ColumnReference number = allocator.allocate(SimpleType.BIGINT);
        LogicalNode numbered =
                new WindowNode(outer.node(), keys, List.of(), List.of(WindowInvocation.createRowNumber(number)));
        return new Identified(new Rows(numbered, outer.present()), Columns.concat(keys, List.of(number)));
    }

    private Rows evaluateAggregate(Rows outer, AggregateNode aggregate) {
        List<ColumnReference> correlated = getCorrelatedColumns(outer, aggregate);
        // Equal arrays are rare, and costly as the keys of one more window.
        boolean sharesResults = aggregate.keys().isEmpty()
                && !aggregate.aggregations().isEmpty()
                && LogicalNodes.isDeterministic(aggregate)
                && correlated.stream()
                        .allMatch(column -> ExpressionProperties.hasExactEquality(column.type())
                                && !(column.type() instanceof ArrayType));
        return sharesResults
                ? aggregateOncePerValue(outer, aggregate, correlated)
                : aggregateEachRow(identifyRows(outer, correlated), aggregate);
    }

    /** Aggregates for the first of the outer rows that are equal in {@code correlated}, and copies its results to the others. */
    private Rows aggregateOncePerValue(Rows outer, AggregateNode aggregate, List<ColumnReference> correlated) {
        ComputeBuilder compute = new ComputeBuilder(allocator, outer.node());
        ColumnReference present = compute.add(outer.present());
        List<ColumnReference> keys = Columns.concat(correlated, List.of(present));
        Identified numbered = identifyRows(new Rows(compute.build(), outer.present()), keys);
        ColumnReference number = numbered.identity().getLast();
        Rows firstRows =
                restrictRows(numbered.rows(), List.of(Calls.compare(Operators.EQUAL, number, Calls.bigint(1))));
        LogicalRelation copy = LogicalNodes.copy(new LogicalRelation(aggregate, aggregate.getOutputs()), allocator);
        Rows results = aggregateEachRow(new Identified(firstRows, numbered.identity()), (AggregateNode) copy.node());
        List<WindowInvocation> firstValues = Streams.zip(
                        aggregate.getOutputs().stream(), copy.columns().stream(), WindowInvocation::createFirstValue)
                .toList();
        return new Rows(
                new WindowNode(results.node(), keys, List.of(new OrderKey(number, true, false)), firstValues),
                outer.present());
    }

    private Rows aggregateEachRow(Identified identified, AggregateNode aggregate) {
        Rows outer = identified.rows();
        Rows input = evaluateNode(identified.rows(), aggregate.input());
        ComputeBuilder compute = new ComputeBuilder(allocator, input.node());
        ColumnReference present = compute.add(input.present());
        List<Aggregation> aggregations = new ArrayList<>();
        for (Aggregation call : aggregate.aggregations()) {
            aggregations.add(
                    call.withFilter(call.filter() == null ? present : compute.add(Calls.and(present, call.filter()))));
        }
        // The outer columns get their IDs from the aggregation. As keys they could not be pruned.
        Map<ColumnReference, ColumnReference> inputColumns = new LinkedHashMap<>();
        outer.node().getOutputs().forEach(column -> inputColumns.put(column, allocator.allocate(column.type())));
        ColumnReference grouped = allocator.allocate(SimpleType.BOOLEAN);
        LogicalNode flagged = new ComputeNode(compute.build(), List.of(new Assignment(grouped, present)));
        List<ColumnReference> keys =
                aggregate.keys().isEmpty() ? List.of() : Columns.concat(aggregate.keys(), List.of(grouped));
        AggregateNode renamed = (AggregateNode) LogicalNodes.renameAll(
                new AggregateNode(flagged, Columns.concat(identified.identity(), keys), aggregations), inputColumns);
        List<Aggregation> all = new ArrayList<>(renamed.aggregations());
        inputColumns.forEach(
                (column, source) -> all.add(new Aggregation(column, AggregateNames.ANY_VALUE, List.of(source))));
        return new Rows(
                new AggregateNode(renamed.input(), renamed.keys(), all), keys.isEmpty() ? outer.present() : grouped);
    }

    private Rows evaluateWindow(Rows outer, WindowNode window) {
        Identified identified = identifyRows(outer, window);
        Rows input = evaluateNode(identified.rows(), window.input());
        ComputeBuilder compute = new ComputeBuilder(allocator, input.node());
        List<ColumnReference> keys = Columns.concat(
                identified.identity(), Columns.concat(window.partitionKeys(), List.of(compute.add(input.present()))));
        // A null offset or bucket count is an error, so the padding gets a valid one.
        Map<ColumnReference, ColumnReference> arguments = new LinkedHashMap<>();
        window.functions().stream()
                .flatMap(function -> function.getInputColumns().stream())
                .filter(column -> column.type() == SimpleType.BIGINT)
                .forEach(column -> arguments.put(column, compute.add(guardValue(input, column, Calls.bigint(1)))));
        WindowNode padded = new WindowNode(compute.build(), keys, window.orderKeys(), window.functions());
        List<WindowInvocation> functions = padded.renameColumns(column -> arguments.getOrDefault(column, column))
                .functions();
        return new Rows(new WindowNode(padded.input(), keys, window.orderKeys(), functions), input.present());
    }

    private Rows evaluateLimit(Rows outer, SortLimitNode limit) {
        ColumnReference number = allocator.allocate(SimpleType.BIGINT);
        Rows numbered = evaluateWindow(
                outer,
                new WindowNode(
                        limit.input(), List.of(), limit.keys(), List.of(WindowInvocation.createRowNumber(number))));
        return restrictRows(
                numbered,
                List.of(
                        Calls.compare(Operators.GREATER_THAN, number, Calls.bigint(limit.offset())),
                        Calls.compare(
                                Operators.LESS_THAN_OR_EQUAL,
                                number,
                                Calls.bigint(LongMath.saturatedAdd(limit.offset(), limit.count())))));
    }

    /** Repeats each outer row for each branch, and evaluates a branch for its own copies only. */
    private Rows evaluateUnion(Rows outer, UnionNode union) {
        ColumnReference branchIndex = allocator.allocate(SimpleType.BIGINT);
        List<List<Expression>> indexes = IntStream.range(0, union.branches().size())
                .mapToObj(index -> List.<Expression>of(Calls.bigint(index)))
                .toList();
        Rows copies = evaluateExpand(outer, new ExpandNode(outer.node(), List.of(branchIndex), indexes));
        LogicalNode node = copies.node();
        List<Expression> flags = new ArrayList<>();
        for (LogicalRelation branch : union.branches()) {
            Expression isOwn = Calls.compare(Operators.EQUAL, branchIndex, Calls.bigint(flags.size()));
            Rows rows = evaluateNode(restrictRows(new Rows(node, copies.present()), List.of(isOwn)), branch.node());
            node = rows.node();
            flags.add(rows.present());
        }
        List<Assignment> outputs = new ArrayList<>();
        for (ColumnReference output : union.outputs()) {
            List<Expression> cases = new ArrayList<>();
            for (int index = 0; index < flags.size(); index++) {
                cases.addAll(List.of(
                        flags.get(index), union.branches().get(index).columns().get(outputs.size())));
            }
            cases.add(Calls.nullOf(output.type()));
            outputs.add(new Assignment(output, new Call(Operators.CASE, cases, output.type())));
        }
        return restrictRows(new Rows(ComputeNode.create(node, outputs), Expression.TRUE), List.of(Calls.or(flags)));
    }

    /** Returns the left join, and the right rows without a match. */
    private UnionNode splitFullJoin(JoinNode join) {
        LogicalNode matched = new JoinNode(JoinKind.LEFT, join.left(), join.right(), join.conjuncts());
        ComputeBuilder unmatched =
                new ComputeBuilder(allocator, new JoinNode(JoinKind.ANTI, join.right(), join.left(), join.conjuncts()));
        List<ColumnReference> nulls = unmatched.addAll(join.left().getOutputs().stream()
                .map(column -> Calls.nullOf(column.type()))
                .toList());
        return new UnionNode(
                List.of(
                        LogicalNodes.copy(new LogicalRelation(matched, join.getOutputs()), allocator),
                        LogicalNodes.copy(
                                new LogicalRelation(
                                        unmatched.build(),
                                        Columns.concat(nulls, join.right().getOutputs())),
                                allocator)),
                join.getOutputs());
    }

    private Rows joinRight(Rows left, JoinNode join) {
        LogicalNode matches = FilterNode.create(join.right(), join.conjuncts());
        return switch (join.kind()) {
            case INNER -> evaluateNode(left, matches);
            case LEFT -> joinLeft(left, matches);
            case SEMI, ANTI -> {
                ColumnReference mark = allocator.allocate(SimpleType.BOOLEAN);
                yield restrictRows(
                        markMatches(left, matches, new JoinNode.Mark(mark, null)),
                        List.of(join.kind() == JoinKind.SEMI ? mark : Calls.not(mark)));
            }
            case MARK -> markMatches(left, matches, Objects.requireNonNull(join.mark()));
            case FULL ->
                throw new IllegalArgumentException("The right input of a full join cannot read its left input");
        };
    }

    /** Keeps the present rows, and one row of nulls for an outer row that has none. */
    private Rows joinLeft(Rows left, LogicalNode matches) {
        LogicalRelation copy = LogicalNodes.copy(new LogicalRelation(matches, matches.getOutputs()), allocator);
        Identified identified = identifyRows(left, matches);
        Rows rows = evaluateNode(identified.rows(), copy.node());
        ComputeBuilder compute = new ComputeBuilder(allocator, rows.node());
        ColumnReference present = compute.add(rows.present());
        ColumnReference number = allocator.allocate(SimpleType.BIGINT);
        LogicalNode numbered = new WindowNode(
                compute.build(),
                identified.identity(),
                List.of(new OrderKey(present, false, false)),
                List.of(WindowInvocation.createRowNumber(number)));
        LogicalNode kept = new FilterNode(
                numbered, List.of(Calls.or(List.of(present, Calls.compare(Operators.EQUAL, number, Calls.bigint(1))))));
        List<Assignment> outputs = Streams.zip(
                        matches.getOutputs().stream(),
                        copy.columns().stream(),
                        (output, value) -> new Assignment(output, value))
                .toList();
        return new Rows(computeColumns(new Rows(kept, present), outputs).node(), left.present());
    }

    private Rows markMatches(Rows left, LogicalNode matches, JoinNode.Mark mark) {
        // True, unknown and false become 2, 1 and 0, whose maximum is their three-valued OR.
        Expression test =
                mark.comparison() == null ? Expression.TRUE : mark.comparison().toExpression();
        ComputeBuilder compute = new ComputeBuilder(allocator, matches);
        ColumnReference code = compute.add(Calls.coalesce(
                Calls.choose(
                        test,
                        Calls.bigint(2),
                        Calls.choose(Calls.not(test), Calls.bigint(0), Calls.nullOf(SimpleType.BIGINT))),
                Calls.bigint(1)));
        Aggregation maximum = new Aggregation(allocator.allocate(SimpleType.BIGINT), AggregateNames.MAX, List.of(code));
        Rows rows = evaluateAggregate(left, new AggregateNode(compute.build(), List.of(), List.of(maximum)));
        Expression value = Calls.choose(
                Calls.compare(Operators.EQUAL, maximum.output(), Calls.bigint(1)),
                Calls.nullOf(SimpleType.BOOLEAN),
                Calls.compare(Operators.NOT_DISTINCT, maximum.output(), Calls.bigint(2)));
        return new Rows(new ComputeNode(rows.node(), List.of(new Assignment(mark.output(), value))), rows.present());
    }
}
