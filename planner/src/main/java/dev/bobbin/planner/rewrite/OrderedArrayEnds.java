package dev.bobbin.planner.rewrite;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Collects only the first or the last elements of an ordered {@code array_agg} whose other elements nothing reads. A window
 * numbers the rows and {@code min_by} or {@code max_by} keeps a few, so a large group needs neither one thread nor much memory.
 */
public final class OrderedArrayEnds {
    /** The limit of {@code min_by}. */
    private static final long MAX_ELEMENT_COUNT = 10_000;

    private static final long ALL_ELEMENTS = 0;

    private final ColumnAllocator allocator;

    /** By column ID, the number of first elements that are read, or the negative number of last ones. */
    private final Map<Integer, Long> readCounts = new HashMap<>();

    private OrderedArrayEnds(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    public static LogicalNode rewrite(LogicalNode root, BitSet outputIds, ColumnAllocator allocator) {
        if (!LogicalNodes.anyMatch(
                root,
                node -> node instanceof AggregateNode aggregate
                        && aggregate.aggregations().stream().anyMatch(OrderedArrayEnds::isOrderedArray))) {
            return root;
        }
        OrderedArrayEnds rewriter = new OrderedArrayEnds(allocator);
        outputIds.stream().forEach(id -> rewriter.addRead(id, ALL_ELEMENTS));
        rewriter.collectReads(root);
        return LogicalNodes.rewriteBottomUp(
                root, node -> node instanceof AggregateNode aggregate ? rewriter.rewriteAggregate(aggregate) : node);
    }

    private static boolean isOrderedArray(Aggregation call) {
        return call.name().equals("array_agg")
                && !call.distinct()
                && !call.orderBy().isEmpty();
    }

    private void collectReads(LogicalNode node) {
        node.getExpressions().forEach(this::collectReads);
        node.getInputs().forEach(this::collectReads);
    }

    private void collectReads(Expression expression) {
        if (expression instanceof ColumnReference column) {
            addRead(column.index(), ALL_ELEMENTS);
        } else if (expression instanceof Call call
                && countReadElements(call) != ALL_ELEMENTS
                && call.arguments().getFirst() instanceof ColumnReference array) {
            addRead(array.index(), countReadElements(call));
        } else {
            Expressions.getChildren(expression).forEach(this::collectReads);
        }
    }

    private void addRead(int columnId, long count) {
        readCounts.merge(
                columnId,
                count,
                (left, right) -> Long.signum(left) == Long.signum(right)
                        ? Long.signum(left) * Math.max(Math.abs(left), Math.abs(right))
                        : ALL_ELEMENTS);
    }

    /** Returns the elements of its first argument that {@code call} reads, in the form of {@link #readCounts}. */
    private static long countReadElements(Call call) {
        return switch (call.name()) {
            case Operators.SUBSCRIPT, "element_at" -> getPosition(call, 1);
            case "slice" -> {
                long start = getPosition(call, 1);
                long length = getPosition(call, 2);
                if (start == ALL_ELEMENTS || length <= 0) {
                    yield ALL_ELEMENTS;
                }
                yield start < 0 ? start : start + length - 1;
            }
            default -> ALL_ELEMENTS;
        };
    }

    private static long getPosition(Call call, int argumentIndex) {
        return call.arguments().get(argumentIndex) instanceof Expression.Literal literal
                        && literal.value() instanceof Value.LongValue(long value)
                        && value >= -MAX_ELEMENT_COUNT
                        && value <= MAX_ELEMENT_COUNT
                ? value
                : ALL_ELEMENTS;
    }

    private long getKeptCount(Aggregation call) {
        long count = readCounts.getOrDefault(call.output().index(), ALL_ELEMENTS);
        return isOrderedArray(call) && count <= MAX_ELEMENT_COUNT ? count : ALL_ELEMENTS;
    }

    private LogicalNode rewriteAggregate(AggregateNode node) {
        Map<List<OrderKey>, ColumnReference> numbers = new LinkedHashMap<>();
        LogicalNode numbered = node.input();
        for (Aggregation call : node.aggregations()) {
            if (getKeptCount(call) != ALL_ELEMENTS && !numbers.containsKey(call.orderBy())) {
                ColumnReference number = allocator.allocate(SimpleType.BIGINT);
                numbers.put(call.orderBy(), number);
                numbered = new WindowNode(
                        numbered, node.keys(), call.orderBy(), List.of(WindowInvocation.createRowNumber(number)));
            }
        }
        if (numbers.isEmpty()) {
            return node;
        }
        if (numbers.size() == 1
                && node.aggregations().stream().allMatch(call -> getKeptCount(call) > 0 && call.filter() == null)) {
            long rankLimit = node.aggregations().stream()
                    .mapToLong(this::getKeptCount)
                    .max()
                    .orElseThrow();
            numbered = FilterNode.create(
                    numbered,
                    List.of(Calls.compare(
                            Operators.LESS_THAN_OR_EQUAL,
                            Iterables.getOnlyElement(numbers.values()),
                            Calls.bigint(rankLimit))));
        }
        return aggregateByNumber(node, new ComputeBuilder(allocator, numbered), numbers);
    }

    private LogicalNode aggregateByNumber(
            AggregateNode node, ComputeBuilder input, Map<List<OrderKey>, ColumnReference> numbers) {
        List<Aggregation> calls = new ArrayList<>();
        List<Assignment> reversals = new ArrayList<>();
        for (Aggregation call : node.aggregations()) {
            long count = getKeptCount(call);
            if (count == ALL_ELEMENTS) {
                calls.add(call);
                continue;
            }
            ColumnReference output =
                    count > 0 ? call.output() : allocator.allocate(call.output().type());
            List<ColumnReference> arguments = List.of(
                    call.arguments().getFirst(),
                    Objects.requireNonNull(numbers.get(call.orderBy())),
                    input.add(Calls.bigint(Math.abs(count))));
            calls.add(new Aggregation(output, count > 0 ? "min_by" : "max_by", arguments).withFilter(call.filter()));
            if (count < 0) {
                reversals.add(new Assignment(call.output(), new Call("reverse", List.of(output), output.type())));
            }
        }
        return ComputeNode.create(new AggregateNode(input.build(), node.keys(), calls), reversals);
    }
}
