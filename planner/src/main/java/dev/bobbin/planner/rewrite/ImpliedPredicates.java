package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.expression.BooleanSimplifier;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.SingleInputNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Derives redundant predicates that can be evaluated earlier than the ones that imply them. */
final class ImpliedPredicates {
    private ImpliedPredicates() {}

    /** Returns a predicate that reads only the columns {@code ids}, cannot fail, and is true wherever {@code predicate} is. */
    static Expression restrict(Expression predicate, BitSet ids) {
        if (!Columns.readsAny(predicate, ids) || !CallProperties.isDeterministic(predicate)) {
            return Expression.TRUE;
        }
        if (Columns.readsOnly(predicate, ids)) {
            return ExpressionProperties.isMovable(predicate) ? Calls.acceptFailingRows(predicate) : Expression.TRUE;
        }
        List<Expression> arguments = Expressions.getChildren(predicate);
        if (Calls.isCall(predicate, Operators.AND)) {
            return BooleanSimplifier.and(
                    arguments.stream().map(argument -> restrict(argument, ids)).toList());
        }
        if (Calls.isCall(predicate, Operators.OR)) {
            return BooleanSimplifier.or(
                    arguments.stream().map(argument -> restrict(argument, ids)).toList());
        }
        return Expression.TRUE;
    }

    /** Returns {@code a IN (1, 3)} and {@code b IN (2, 4)} for the conjunct {@code (a, b) IN ((1, 2), (3, 4))}. These prune scans. */
    static List<Expression> listFieldMemberships(Expression conjunct) {
        List<Expression> arguments = Expressions.getChildren(conjunct);
        if (!Calls.isCall(conjunct, Operators.IN) || !Calls.isCall(arguments.getFirst(), Operators.ROW)) {
            return List.of();
        }
        List<Expression> fields = Expressions.getChildren(arguments.getFirst());
        List<Set<Expression>> operands = fields.stream()
                .<Set<Expression>>map(field -> new LinkedHashSet<>(List.of(field)))
                .toList();
        for (Expression candidate : arguments.subList(1, arguments.size())) {
            if (!(candidate instanceof Literal(Type _, Value.RowValue(List<Value> values)))) {
                return List.of();
            }
            for (int index = 0; index < fields.size(); index++) {
                operands.get(index).add(new Literal(fields.get(index).type(), values.get(index)));
            }
        }
        return operands.stream()
                .map(List::copyOf)
                .filter(list -> !(list.getFirst() instanceof Literal) && !CallProperties.canFail(list.getFirst()))
                .<Expression>map(list -> new Call(Operators.IN, list, SimpleType.BOOLEAN))
                .toList();
    }

    /** Returns what {@code source} is known to satisfy in the left side of an equality, in terms of the right side. */
    static List<Expression> transfer(LogicalNode source, List<Equality> equalities) {
        List<Expression> transferred = new ArrayList<>();
        for (Equality equality : equalities) {
            if (equality.left() instanceof ColumnReference column
                    && ExpressionProperties.hasExactEquality(column.type())
                    && column.type().equals(equality.right().type())
                    && !CallProperties.canFail(equality.right())) {
                List<Expression> known = new ArrayList<>();
                addKnownPredicates(source, column, known);
                transferred.addAll(Columns.replaceAll(known, _ -> equality.right()));
            }
        }
        return transferred;
    }

    private static void addKnownPredicates(LogicalNode node, ColumnReference column, List<Expression> known) {
        if (node instanceof FilterNode filter) {
            for (Expression conjunct : filter.conjuncts()) {
                BitSet ids = Expressions.getReferencedColumns(conjunct);
                // A join drops null keys anyway.
                if (ids.cardinality() == 1
                        && ids.get(column.index())
                        && ExpressionProperties.isMovable(conjunct)
                        && !conjunct.equals(Calls.not(Calls.isNull(column)))) {
                    known.add(Calls.acceptFailingRows(conjunct));
                }
            }
        }
        switch (node) {
            case SingleInputNode single -> addKnownPredicates(single.input(), column, known);
            case JoinNode join
            when join.kind() != JoinKind.FULL -> {
                addKnownPredicates(join.left(), column, known);
                if (join.kind() == JoinKind.INNER) {
                    addKnownPredicates(join.right(), column, known);
                }
            }
            default -> {}
        }
    }
}
