package dev.bobbin.planner.deferral;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.expression.Evaluator;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.Speculation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Marks the calls that cannot fail within the guaranteed ranges of their tables' columns, and so need no deferred error.
 * The bounds of an expression are its least and its greatest value, its only value, or empty if they are unknown.
 */
final class InRangeCalls {
    private final ColumnAllocator allocator;
    private final Evaluator evaluator;
    private final Map<ColumnReference, Supplier<List<Literal>>> boundsByColumn = new HashMap<>();
    private final IdentityHashMap<Call, List<Literal>> resultsByCall = new IdentityHashMap<>();

    private InRangeCalls(ColumnAllocator allocator, Evaluator evaluator) {
        this.allocator = allocator;
        this.evaluator = evaluator;
    }

    static LogicalNode markCalls(LogicalNode root, ColumnAllocator allocator, Evaluator evaluator) {
        return LogicalNodes.rewriteBottomUp(root, new InRangeCalls(allocator, evaluator)::markNode);
    }

    private LogicalNode markNode(LogicalNode node) {
        switch (node) {
            case ScanNode scan ->
                scan.outputs()
                        .forEach(output ->
                                boundsByColumn.put(output, Suppliers.memoize(() -> readBounds(scan, output))));
            case ComputeNode compute -> {
                compute.assignments()
                        .forEach(each -> boundsByColumn.put(each.output(), () -> findBounds(each.expression())));
                // Only speculative definitions defer their errors.
                if (compute.getExpressions().stream().allMatch(each -> Speculation.of(each) == Speculation.NONE)) {
                    return node;
                }
            }
            // The plan would reveal the extreme values of the rows that a view hides.
            case BarrierNode barrier -> {
                barrier.getOutputs().forEach(boundsByColumn::remove);
                resultsByCall.clear();
            }
            default -> {}
        }
        LogicalNode marked = Speculation.rewriteExpressions(node, this::markExpression);
        if (marked.getExpressions().stream().noneMatch(InRangeCalls::containsMark)) {
            return node;
        }
        return marked instanceof JoinNode join && join.conjuncts().size() > 1 ? computeKeys(join) : marked;
    }

    private Expression markExpression(Expression expression) {
        Expression marked = ExpressionRewriter.rewrite(expression, part -> switch (part) {
            case Call call when CallProperties.catchesErrors(call) -> call;
            case Call call
            when CallProperties.canRejectArguments(call)
                    && !evaluateAtBounds(call).isEmpty() ->
                new Call(Operators.IN_RANGE, List.of(Speculation.removeMarks(call)), call.type());
            default -> null;
        });
        return Speculation.of(expression).markExpression(marked);
    }

    private static boolean containsMark(Expression expression) {
        return CallProperties.containsCall(expression, call -> Calls.isCall(call, Operators.IN_RANGE));
    }

    /** Computes the marked keys in the inputs, so that they remain hash keys without their marks. */
    private JoinNode computeKeys(JoinNode join) {
        ComputeBuilder left = new ComputeBuilder(allocator, join.left());
        ComputeBuilder right = new ComputeBuilder(allocator, join.right());
        List<Expression> conjuncts = join.conjuncts().stream()
                .map(conjunct -> Equality.find(
                                conjunct,
                                join.left().getOutputIds(),
                                join.right().getOutputIds())
                        .filter(_ -> containsMark(conjunct)
                                && CallProperties.isDeterministic(conjunct)
                                && !CallProperties.canRejectValues(conjunct))
                        .map(key -> new Equality(left.add(key.left()), right.add(key.right()), key.nullsEqual())
                                .toExpression())
                        .orElse(conjunct))
                .toList();
        return join.withSides(left.build(), right.build()).withConjuncts(conjuncts);
    }

    private static List<Literal> readBounds(ScanNode scan, ColumnReference output) {
        Type type = output.type();
        if (!isExactNumber(type) && !isLocalDateTime(type)) {
            return List.of();
        }
        return scan.table()
                .findColumnBounds(scan.getColumn(output))
                .map(bounds -> List.of(new Literal(type, bounds.minimum()), new Literal(type, bounds.maximum())))
                .orElse(List.of());
    }

    private List<Literal> findBounds(Expression expression) {
        return switch (expression) {
            case Literal literal -> List.of(literal);
            case ColumnReference column ->
                boundsByColumn.getOrDefault(column, List::of).get();
            case Call call
            when Speculation.isMark(call) -> findBounds(call.arguments().getFirst());
            // Adding months does not keep the order of timestamps at the end of a month.
            case Call call
            when isExactNumber(call.type()) || call.type() == SimpleType.DATE -> {
                List<Literal> results = evaluateAtBounds(call).stream()
                        .sorted((first, second) -> ValueOrder.compare(call.type(), first.value(), second.value()))
                        .toList();
                yield results.isEmpty()
                        ? results
                        : Stream.of(results.getFirst(), results.getLast())
                                .distinct()
                                .toList();
            }
            default -> List.of();
        };
    }

    /** Returns the result for each combination of the arguments' bounds, or an empty list if {@code call} may fail within them. */
    private List<Literal> evaluateAtBounds(Call call) {
        List<Literal> results = resultsByCall.get(call);
        if (results == null) {
            results = failsFirstAtBounds(call) ? foldCombinations(call) : List.of();
            resultsByCall.put(call, results);
        }
        return results;
    }

    private List<Literal> foldCombinations(Call call) {
        List<Literal> results = new ArrayList<>();
        for (List<Expression> arguments :
                Lists.<Expression>cartesianProduct(Lists.transform(call.arguments(), this::findBounds))) {
            Optional<Literal> result = evaluator.fold(new Call(call.name(), List.copyOf(arguments), call.type()));
            if (result.isEmpty() || Value.isNull(result.get().value())) {
                return List.of();
            }
            results.add(result.get());
        }
        return results;
    }

    private boolean failsFirstAtBounds(Call call) {
        Type type = call.type();
        return switch (call.name()) {
            case Operators.ADD, Operators.SUBTRACT, Operators.MULTIPLY, Operators.NEGATE, "date_add" ->
                isExactNumber(type) || isLocalDateTime(type);
            case Operators.DIVIDE ->
                isExactNumber(type) && hasConstantSign(call.arguments().getLast());
            case Operators.CAST ->
                isExactNumber(call.arguments().getFirst().type()) && (isExactNumber(type) || Types.isText(type));
            default -> false;
        };
    }

    private boolean hasConstantSign(Expression number) {
        List<Optional<Literal>> signs = findBounds(number).stream()
                .map(bound -> evaluator.fold(
                        new Call("sign", List.of(Calls.cast(bound, SimpleType.DOUBLE)), SimpleType.DOUBLE)))
                .distinct()
                .toList();
        return signs.size() == 1 && signs.getFirst().isPresent();
    }

    private static boolean isExactNumber(Type type) {
        return Types.isNumeric(type) && !Types.isFloatingPoint(type);
    }

    private static boolean isLocalDateTime(Type type) {
        return type == SimpleType.DATE || (type instanceof TimestampType timestamp && !timestamp.withZone());
    }
}
