package dev.bobbin.planner.physical;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.AggregateCall;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Window;
import dev.bobbin.planner.logical.Columns;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One subtree with the outputs of two that compute different columns for the same rows.
 *
 * @param firstColumns the output of {@code node} for each output of the first subtree
 * @param secondColumns the same for the second
 */
record MergedPlan(PlanNode node, List<Integer> firstColumns, List<Integer> secondColumns) {
    /** Merges two deterministic subtrees if their tables, predicates and keys are equal. No expression sees further rows. */
    static Optional<MergedPlan> merge(PlanNode first, PlanNode second) {
        ThreadControl.yieldIfNeeded();
        if (first instanceof Project || second instanceof Project) {
            return mergeProjects(toProject(first), toProject(second));
        }
        return switch (first) {
            case TableScan scan when second instanceof TableScan other -> mergeScans(scan, other);
            case Filter filter
            when second instanceof Filter other ->
                merge(filter.input(), other.input()).flatMap(input -> input.addFilter(filter, other));
            case Aggregate aggregate
            when second instanceof Aggregate other ->
                merge(aggregate.input(), other.input()).flatMap(input -> input.addAggregate(aggregate, other));
            case Window window
            when second instanceof Window other ->
                merge(window.input(), other.input()).flatMap(input -> input.addWindow(window, other));
            case Join join
            when second instanceof Join other ->
                mergeJoins(join, hasSwappedSides(join, other) ? other.swapSides() : other);
            default -> Optional.empty();
        };
    }

    private static Project toProject(PlanNode node) {
        return node instanceof Project project
                ? project
                : new Project(node, Expressions.referenceAll(node.getOutputTypes()));
    }

    private static Optional<MergedPlan> mergeProjects(Project first, Project second) {
        return merge(first.input(), second.input())
                .filter(_ -> Columns.concat(first.expressions(), second.expressions()).stream()
                        .allMatch(CallProperties::isDeterministic))
                .map(input -> uniteOutputs(
                        Lists.transform(first.expressions(), input::mapFirst),
                        Lists.transform(second.expressions(), input::mapSecond),
                        expressions -> new Project(input.node, expressions)));
    }

    private static Optional<MergedPlan> mergeScans(TableScan first, TableScan second) {
        List<Column> columns = computeUnion(first.columns(), second.columns());
        MergedPlan read =
                new MergedPlan(first, findIndexes(first.columns(), columns), findIndexes(second.columns(), columns));
        Expression filter = read.mapFirst(first.filter());
        if (!first.table().equals(second.table()) || !filter.equals(read.mapSecond(second.filter()))) {
            return Optional.empty();
        }
        return Optional.of(uniteOutputs(
                mapAll(first.outputColumns(), read.firstColumns),
                mapAll(second.outputColumns(), read.secondColumns),
                outputs -> new TableScan(0, first.table(), columns, filter, outputs, first.estimatedRowCount())));
    }

    private Optional<MergedPlan> addFilter(Filter first, Filter second) {
        return Optional.of(mapFirst(first.predicate()))
                .filter(predicate ->
                        predicate.equals(mapSecond(second.predicate())) && CallProperties.isDeterministic(predicate))
                .map(predicate -> new MergedPlan(new Filter(node, predicate), firstColumns, secondColumns));
    }

    private Optional<MergedPlan> addAggregate(Aggregate first, Aggregate second) {
        List<Integer> firstKeys = mapAll(first.keys(), firstColumns);
        List<Integer> secondKeys = mapAll(second.keys(), secondColumns);
        if (!Set.copyOf(firstKeys).equals(Set.copyOf(secondKeys))) {
            return Optional.empty();
        }
        List<AggregateCall> firstCalls = Lists.transform(first.calls(), call -> mapCall(call, firstColumns));
        List<AggregateCall> secondCalls = Lists.transform(second.calls(), call -> mapCall(call, secondColumns));
        List<AggregateCall> calls = computeUnion(firstCalls, secondCalls);
        List<Object> outputs = Columns.concat(firstKeys, calls);
        return Optional.of(new MergedPlan(
                new Aggregate(
                        node,
                        first.step(),
                        firstKeys,
                        calls,
                        first.estimatedRowCount(),
                        first.partitionHint(),
                        first.scatteredGroups() != null ? first.scatteredGroups() : second.scatteredGroups()),
                findIndexes(Columns.concat(firstKeys, firstCalls), outputs),
                findIndexes(Columns.concat(secondKeys, secondCalls), outputs)));
    }

    private static AggregateCall mapCall(AggregateCall call, List<Integer> mapping) {
        return new AggregateCall(
                call.name(),
                mapAll(call.arguments(), mapping),
                call.argumentTypes(),
                call.filterColumn() == null ? null : mapping.get(call.filterColumn()),
                call.distinct(),
                mapKeys(call.orderBy(), mapping),
                call.intermediateType(),
                call.resultType());
    }

    /** Merges only rankings with a limit. Saving all rows of a window for two readers would cost more than a second exchange. */
    private Optional<MergedPlan> addWindow(Window first, Window second) {
        Window merged = mapRanking(first, firstColumns);
        List<Integer> rankColumn = List.of(node.getOutputTypes().size());
        return first.rankLimit() != null && merged.equals(mapRanking(second, secondColumns))
                ? Optional.of(new MergedPlan(
                        merged, Columns.concat(firstColumns, rankColumn), Columns.concat(secondColumns, rankColumn)))
                : Optional.empty();
    }

    private Window mapRanking(Window window, List<Integer> mapping) {
        return new Window(
                node,
                mapAll(window.partitionKeys(), mapping),
                mapKeys(window.orderKeys(), mapping),
                window.calls(),
                window.rankLimit(),
                List.of(),
                window.scattered());
    }

    /** The narrower input of a join is its build side, so the columns decide. */
    private static boolean hasSwappedSides(Join first, Join second) {
        return !second.type().hasMark()
                && (first.type() != second.type() || !listTables(first.left()).equals(listTables(second.left())));
    }

    private static Multiset<TableHandle> listTables(PlanNode root) {
        return Streams.stream(Traverser.forTree(PlanNode::getInputs).depthFirstPreOrder(root))
                .flatMap(node -> node instanceof TableScan scan ? Stream.of(scan.table()) : Stream.empty())
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    private static Optional<MergedPlan> mergeJoins(Join first, Join second) {
        return merge(first.left(), second.left())
                .flatMap(left -> merge(first.right(), second.right()).flatMap(right -> {
                    Join join = mapJoin(first, left.node, left.firstColumns, right.node, right.firstColumns);
                    Join other = mapJoin(second, left.node, left.secondColumns, right.node, right.secondColumns);
                    boolean hasSameRows = join.type() == other.type()
                            && join.keys().equals(other.keys())
                            && join.filter().equals(other.filter())
                            && CallProperties.isDeterministic(join.filter());
                    return hasSameRows
                            ? Optional.of(
                                    uniteOutputs(join.outputColumns(), other.outputColumns(), join::withOutputColumns))
                            : Optional.empty();
                }));
    }

    /** Returns {@code join} over inputs that have its former input columns at {@code leftColumns} and {@code rightColumns}. */
    static Join mapJoin(
            Join join, PlanNode left, List<Integer> leftColumns, PlanNode right, List<Integer> rightColumns) {
        int leftCount = left.getOutputTypes().size();
        List<Integer> mapping = new ArrayList<>(leftColumns);
        rightColumns.forEach(column -> mapping.add(leftCount + column));
        int markColumn = leftCount + right.getOutputTypes().size();
        mapping.add(markColumn);
        return new Join(
                join.type(),
                left,
                right,
                join.keys().stream()
                        .map(key ->
                                key.withColumns(leftColumns.get(key.leftColumn()), rightColumns.get(key.rightColumn())))
                        .toList(),
                Expressions.mapColumns(join.filter(), mapping::get),
                join.bounds().stream()
                        .map(bound -> bound.rewriteExpressions(
                                each -> Expressions.mapColumns(each, leftColumns::get),
                                each -> Expressions.mapColumns(each, rightColumns::get)))
                        .toList(),
                mapAll(join.outputColumns(), mapping),
                join.estimatedRowCount(),
                join.unmatchedFraction(),
                join.repartitionedRowCount());
    }

    private static <T> MergedPlan uniteOutputs(List<T> first, List<T> second, Function<List<T>, PlanNode> nodeFactory) {
        List<T> outputs = computeUnion(first, second);
        return new MergedPlan(nodeFactory.apply(outputs), findIndexes(first, outputs), findIndexes(second, outputs));
    }

    /** Returns {@code first}, followed by the elements that {@code second} has more often. */
    private static <T> List<T> computeUnion(List<T> first, List<T> second) {
        List<T> added = new ArrayList<>(second);
        first.forEach(added::remove);
        return Columns.concat(first, added);
    }

    /** Equal elements get different indexes, so that no operator lists a column twice. */
    private static List<Integer> findIndexes(List<?> elements, List<?> all) {
        List<@Nullable Object> unused = new ArrayList<>(all);
        List<Integer> indexes = new ArrayList<>();
        for (Object element : elements) {
            indexes.add(unused.indexOf(element));
            unused.set(indexes.getLast(), null);
        }
        return indexes;
    }

    private Expression mapFirst(Expression expression) {
        return Expressions.mapColumns(expression, firstColumns::get);
    }

    private Expression mapSecond(Expression expression) {
        return Expressions.mapColumns(expression, secondColumns::get);
    }

    static List<Integer> mapAll(List<Integer> columns, List<Integer> mapping) {
        return columns.stream().map(mapping::get).toList();
    }

    private static List<SortKey> mapKeys(List<SortKey> keys, List<Integer> mapping) {
        return keys.stream()
                .map(key -> new SortKey(mapping.get(key.column()), key.ascending(), key.nullsFirst()))
                .toList();
    }
}
