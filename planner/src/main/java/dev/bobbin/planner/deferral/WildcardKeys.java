package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalRelation;
import java.util.ArrayList;
import java.util.List;

/**
 * Hashes the keys of an inner join that can be undefined, without a copy of either input's plan. A row with an undefined key gets null
 * keys and a tag, and the other input repeats each of its rows with those keys and that tag. So each pair has at most one tag.
 *
 * @param keys equalities of a column of the left input and one of the right
 */
record WildcardKeys(List<Equality> keys, ColumnAllocator allocator) {
    private static final Expression DEFINED_TAG = Calls.bigint(0);
    private static final Expression LEFT_ERROR_TAG = Calls.bigint(1);
    private static final Expression RIGHT_ERROR_TAG = Calls.bigint(2);
    private static final Expression UNMATCHED_TAG = Calls.nullOf(SimpleType.BIGINT);

    /** Returns the pairs in which all keys match or one is undefined. */
    JoinNode joinInputs(PendingRows left, PendingRows right) {
        List<Expression> leftValues = Lists.transform(keys, Equality::left);
        List<Expression> rightValues = Lists.transform(keys, Equality::right);
        Expression leftFails = ErrorColumn.testAny(left.findErrors(leftValues));
        Expression rightFails = ErrorColumn.testAny(right.findErrors(rightValues));
        LogicalRelation leftRows = tagRows(
                left.node(),
                leftValues,
                leftFails,
                LEFT_ERROR_TAG,
                rightFails.equals(Expression.FALSE)
                        ? UNMATCHED_TAG
                        : Calls.choose(leftFails, UNMATCHED_TAG, RIGHT_ERROR_TAG));
        LogicalRelation rightRows = tagRows(
                right.node(),
                rightValues,
                rightFails,
                RIGHT_ERROR_TAG,
                leftFails.equals(Expression.FALSE) ? UNMATCHED_TAG : LEFT_ERROR_TAG);
        List<Expression> conjuncts = new ArrayList<>();
        for (int index = 0; index <= keys.size(); index++) {
            conjuncts.add(new Equality(
                            leftRows.columns().get(index), rightRows.columns().get(index), index > 0)
                    .toExpression());
        }
        return new JoinNode(JoinKind.INNER, leftRows.node(), rightRows.node(), conjuncts);
    }

    /**
     * Returns the rows with their tag and their keys.
     *
     * @param repetitionTag the tag with which a row meets the failing rows of the other input
     */
    private LogicalRelation tagRows(
            LogicalNode rows,
            List<Expression> values,
            Expression hasError,
            Expression errorTag,
            Expression repetitionTag) {
        List<Expression> nulls = Lists.transform(values, value -> Calls.nullOf(value.type()));
        List<Expression> nullTests = new ArrayList<>();
        List<Expression> definedValues = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            definedValues.add(Calls.choose(hasError, nulls.get(index), values.get(index)));
            if (!keys.get(index).nullsEqual()) {
                nullTests.add(Calls.isNull(values.get(index)));
            }
        }
        Expression tag =
                Calls.choose(hasError, errorTag, Calls.choose(Calls.or(nullTests), UNMATCHED_TAG, DEFINED_TAG));
        ComputeBuilder compute = new ComputeBuilder(allocator, rows);
        List<ColumnReference> columns = compute.addAll(Columns.concat(List.of(tag), definedValues));
        if (repetitionTag.equals(UNMATCHED_TAG)) {
            return new LogicalRelation(compute.build(), columns);
        }
        List<Expression> repetition = Columns.concat(List.of(compute.add(repetitionTag)), nulls);
        List<ColumnReference> outputs = allocator.allocateLike(columns);
        return new LogicalRelation(
                new ExpandNode(compute.build(), outputs, List.of(List.copyOf(columns), repetition)), outputs);
    }
}
