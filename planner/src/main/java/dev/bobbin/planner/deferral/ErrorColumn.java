package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.RandomCalls;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.Speculation;
import java.util.BitSet;
import java.util.List;

/**
 * A column that holds an encoded error, and is null in the rows that have none.
 *
 * @param undefinedIds the columns that have an arbitrary value in a row with the error, so that no condition on them may drop it
 * @param invalidatesOtherRows whether a row with the error can stand for other rows, which have no error but are wrong, such as a row that
 *     a semi join has matched by a failing condition. No result may use those unless every row has been checked.
 */
record ErrorColumn(ColumnReference column, BitSet undefinedIds, Speculation speculation, boolean invalidatesOtherRows) {
    ErrorColumn(ColumnReference column, BitSet undefinedIds, Speculation speculation) {
        this(column, undefinedIds, speculation, false);
    }

    static Expression catchErrors(Expression expression) {
        return new Call(Operators.CATCH, List.of(expression), expression.type());
    }

    static Expression getErrorOf(Expression expression) {
        return new Call(Operators.ERROR_OF, List.of(expression), VarcharType.VARCHAR);
    }

    /** Returns the error that {@code conjuncts} raise in a filter, where a null ends an AND as false does. */
    static Expression getErrorOfConjuncts(List<Expression> conjuncts) {
        return getErrorOf(convertNullsToFalse(Expressions.combineConjuncts(conjuncts)));
    }

    private static Expression convertNullsToFalse(Expression predicate) {
        return predicate instanceof Call call && (Calls.isCall(call, Operators.AND) || Calls.isCall(call, Operators.OR))
                ? new Call(
                        call.name(), Lists.transform(call.arguments(), ErrorColumn::convertNullsToFalse), call.type())
                : Calls.coalesce(predicate, Expression.FALSE);
    }

    /** Returns a predicate that is true in the rows that have any of {@code errors}. */
    static Expression testAny(List<ErrorColumn> errors) {
        return Calls.or(Lists.transform(errors, error -> testColumn(error.column)));
    }

    static Expression testColumn(ColumnReference error) {
        return new Call(Operators.IS_ERROR, List.of(error), SimpleType.BOOLEAN);
    }

    /** Returns a predicate that raises {@code error}, and is true where that is null. */
    static Expression createCheck(Expression error) {
        return new Call(Operators.RAISE, List.of(error), SimpleType.BOOLEAN);
    }

    /** A random call must not drop a row with the error and keep a row that it invalidates, so it counts as undefined. */
    boolean affectsAny(List<? extends Expression> expressions) {
        return undefinedIds.intersects(Columns.getIds(expressions))
                || (invalidatesOtherRows && expressions.stream().anyMatch(RandomCalls::containsRandomCall));
    }

    boolean isChecked() {
        return speculation != Speculation.UNCHECKED;
    }

    ErrorColumn addUndefinedIds(BitSet ids) {
        return new ErrorColumn(column, Columns.union(undefinedIds, ids), speculation, invalidatesOtherRows);
    }

    ErrorColumn invalidateOtherRows() {
        return new ErrorColumn(column, undefinedIds, speculation, true);
    }
}
