package dev.bobbin.planner.decorrelation;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps a domain from merging values that are equal but not the same: 0 and -0, or one instant in two time zones. The outer
 * query pairs such a column with its text, and the sub-query reads it from the pair.
 */
final class ExactCorrelation {
    /** Marks a pair, which needs no further text. */
    private static final String PAIR_FIELD = "$exact";

    private final Map<ColumnReference, Expression> replacements = new LinkedHashMap<>();
    private final LogicalNode outer;

    ExactCorrelation(LogicalNode outer, Collection<ColumnReference> domainColumns, ColumnAllocator allocator) {
        ComputeBuilder pairs = new ComputeBuilder(allocator, outer);
        for (ColumnReference column : domainColumns) {
            if (needsText(column.type())) {
                Expression text = toText(column, 0);
                RowType pairType = new RowType(
                        List.of(new RowType.Field(PAIR_FIELD, column.type()), new RowType.Field(null, text.type())));
                ColumnReference pair = pairs.add(new Call(Operators.ROW, List.of(column, text), pairType));
                replacements.put(column, Calls.getField(pair, 0));
            }
        }
        this.outer = pairs.build();
    }

    private static boolean needsText(Type type) {
        return switch (type) {
            case ArrayType array -> needsText(array.elementType());
            case MapType map -> needsText(map.keyType()) || needsText(map.valueType());
            case RowType row ->
                row.fields().stream().noneMatch(field -> PAIR_FIELD.equals(field.name()))
                        && row.getFieldTypes().stream().anyMatch(ExactCorrelation::needsText);
            default -> !ExpressionProperties.hasExactEquality(type);
        };
    }

    /** Returns {@code value} with text in place of its inexact scalars. {@code depth} counts the enclosing lambdas. */
    private static Expression toText(Expression value, int depth) {
        if (!needsText(value.type())) {
            return value;
        }
        return switch (value.type()) {
            case ArrayType(Type elementType) -> {
                Expression body = toText(new Expression.LambdaParameter(depth, 0, elementType), depth + 1);
                yield new Call(
                        "transform",
                        List.of(value, new Expression.Lambda(depth, List.of(elementType), body)),
                        new ArrayType(body.type()));
            }
            case MapType(Type keyType, Type valueType) ->
                createRow(List.of(
                        toText(new Call("map_keys", List.of(value), new ArrayType(keyType)), depth),
                        toText(new Call("map_values", List.of(value), new ArrayType(valueType)), depth)));
            case RowType row ->
                createRow(IntStream.range(0, row.fields().size())
                        .mapToObj(index -> toText(Calls.getField(value, index), depth))
                        .toList());
            default -> Calls.cast(value, VarcharType.VARCHAR);
        };
    }

    private static Expression createRow(List<Expression> fields) {
        return new Call(Operators.ROW, fields, RowType.of(Expressions.getTypes(fields)));
    }

    boolean isNeeded() {
        return !replacements.isEmpty();
    }

    LogicalNode getOuter() {
        return outer;
    }

    LogicalNode rewrite(LogicalNode subquery) {
        return LogicalNodes.rewriteBottomUp(subquery, node -> switch (node) {
            case FilterNode filter -> new FilterNode(filter.input(), replaceAll(filter.conjuncts()));
            case JoinNode join -> join.withConjuncts(replaceAll(join.conjuncts()));
            case ComputeNode compute ->
                new ComputeNode(
                        compute.input(),
                        compute.assignments().stream()
                                .map(assignment ->
                                        new Assignment(assignment.output(), replace(assignment.expression())))
                                .toList());
            default -> node;
        });
    }

    private List<Expression> replaceAll(List<Expression> expressions) {
        return expressions.stream().map(this::replace).toList();
    }

    private Expression replace(Expression expression) {
        return Expressions.replaceColumns(expression, column -> replacements.getOrDefault(column, column));
    }
}
