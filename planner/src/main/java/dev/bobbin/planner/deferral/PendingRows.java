package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.Speculation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The rows of {@code node}, some of which have an error that is not raised yet.
 *
 * @param conjuncts conditions that are true or fail in each row. Evaluating them again raises the error, so they need no column.
 */
record PendingRows(LogicalNode node, List<Expression> conjuncts, List<ErrorColumn> errors) {
    PendingRows(LogicalNode node) {
        this(node, List.of(), List.of());
    }

    PendingRows withNode(LogicalNode newNode) {
        return new PendingRows(newNode, conjuncts, errors);
    }

    List<ErrorColumn> findErrors(List<? extends Expression> expressions) {
        return errors.stream().filter(error -> error.affectsAny(expressions)).toList();
    }

    /** Records that {@code outputs} are undefined wherever one of {@code sources} is. */
    PendingRows addDependency(List<? extends Expression> sources, List<ColumnReference> outputs) {
        return new PendingRows(
                node,
                conjuncts,
                errors.stream()
                        .map(error ->
                                error.affectsAny(sources) ? error.addUndefinedIds(Columns.getIds(outputs)) : error)
                        .toList());
    }

    /**
     * Raises the errors that are outside {@code scope}.
     *
     * @param mayStopEarly whether the operators above may read only some of the rows
     */
    PendingRows raiseErrors(DeferralScope scope, boolean mayStopEarly) {
        List<ColumnReference> invalidatingErrors = new ArrayList<>();
        List<Expression> checks = new ArrayList<>();
        List<Expression> keptConjuncts = new ArrayList<>();
        List<ErrorColumn> keptErrors = new ArrayList<>();
        for (ErrorColumn error : errors) {
            if (scope.includes(error.speculation())) {
                keptErrors.add(error);
            } else {
                checks.add(ErrorColumn.createCheck(error.column()));
                if (mayStopEarly && error.invalidatesOtherRows()) {
                    invalidatingErrors.add(error.column());
                }
            }
        }
        for (Expression conjunct : conjuncts) {
            if (scope.includes(Speculation.of(conjunct))) {
                keptConjuncts.add(conjunct);
            } else {
                checks.add(createCheck(conjunct));
            }
        }
        LogicalNode checked = FilterNode.create(node, checks);
        return new PendingRows(
                invalidatingErrors.isEmpty() ? checked : new MaterializeNode(checked, invalidatingErrors),
                keptConjuncts,
                keptErrors);
    }

    /** Unlike {@code conjunct} itself, the result does not lower the estimated row count a second time. */
    private static Expression createCheck(Expression conjunct) {
        return ErrorColumn.createCheck(ErrorColumn.getErrorOfConjuncts(List.of(conjunct)));
    }

    private static boolean canBeHashKey(Expression conjunct) {
        return Equality.find(conjunct)
                .filter(key -> !(key.left() instanceof Literal || key.right() instanceof Literal))
                .isPresent();
    }

    /** Replaces {@link #conjuncts} by error columns, for an operator that does not pass on their values. */
    PendingRows storeErrors(ColumnAllocator allocator) {
        PendingRows stored = new PendingRows(node, List.of(), errors);
        for (Speculation speculation : Speculation.values()) {
            List<Expression> group = conjuncts.stream()
                    .filter(conjunct -> Speculation.of(conjunct) == speculation)
                    .toList();
            if (!group.isEmpty()) {
                stored = stored.addError(
                        new ErrorColumn(allocator.allocate(VarcharType.VARCHAR), new BitSet(), speculation),
                        ErrorColumn.getErrorOfConjuncts(group));
            }
        }
        return stored;
    }

    private PendingRows addError(ErrorColumn error, Expression definition) {
        return new PendingRows(
                new ComputeNode(node, List.of(new Assignment(error.column(), definition))),
                conjuncts,
                Columns.concat(errors, List.of(error)));
    }

    /** Adds columns. One whose definition satisfies {@code isDeferred} is null where it fails, and gets an error column. */
    PendingRows computeColumns(
            List<Assignment> assignments, Predicate<Expression> isDeferred, ColumnAllocator allocator) {
        PendingRows rows = this;
        List<Assignment> rewritten = new ArrayList<>();
        List<ErrorColumn> added = new ArrayList<>();
        for (Assignment assignment : assignments) {
            Expression value = assignment.expression();
            List<ErrorColumn> inputErrors = findErrors(List.of(value));
            rows = rows.addDependency(List.of(value), List.of(assignment.output()));
            if (!inputErrors.isEmpty() && CallProperties.canFail(value)) {
                value = Calls.choose(ErrorColumn.testAny(inputErrors), Calls.nullOf(value.type()), value);
            }
            if (isDeferred.test(value) && ExpressionProperties.canDefer(value)) {
                ColumnReference error = allocator.allocate(VarcharType.VARCHAR);
                added.add(new ErrorColumn(
                        error, Expressions.getReferencedColumns(assignment.output()), Speculation.of(value)));
                Expression caught = ErrorColumn.catchErrors(value);
                rewritten.add(new Assignment(
                        error,
                        Calls.choose(Calls.isNull(caught), ErrorColumn.getErrorOf(value), Calls.nullOf(error.type()))));
                value = caught;
            }
            rewritten.add(new Assignment(assignment.output(), value));
        }
        return new PendingRows(ComputeNode.create(node, rewritten), conjuncts, Columns.concat(rows.errors, added));
    }

    /** Returns {@code conjunct} as true in the rows in which it reads an undefined value. */
    Expression acceptUndefinedRows(Expression conjunct) {
        List<ErrorColumn> found = findErrors(List.of(conjunct));
        return found.isEmpty() ? conjunct : Calls.or(List.of(ErrorColumn.testAny(found), conjunct));
    }

    /**
     * Applies {@code condition} with the filter or join that {@code operator} creates. Each conjunct first drops the rows for which
     * it is false or null. Only then do those outside {@code scope} raise their errors.
     */
    PendingRows applyCondition(
            List<Expression> condition, DeferralScope scope, Function<List<Expression>, LogicalNode> operator) {
        List<Expression> dropping = new ArrayList<>();
        List<Expression> raising = new ArrayList<>();
        List<Expression> immovable = new ArrayList<>();
        List<Expression> pending = new ArrayList<>(conjuncts);
        for (Expression conjunct : Lists.transform(condition, this::acceptUndefinedRows)) {
            if (!ExpressionProperties.isMovable(conjunct)) {
                immovable.add(conjunct);
                continue;
            }
            dropping.add(Calls.acceptFailingRows(conjunct));
            Speculation speculation = Speculation.of(conjunct);
            if (CallProperties.canRejectValues(conjunct) && speculation != Speculation.UNCHECKED) {
                (scope.includes(speculation) ? pending : raising).add(conjunct);
            }
        }
        // One conjunct can do both at once, unless that moves it behind a function, which may be expensive, or makes it
        // a hash key.
        if (immovable.isEmpty() && !raising.isEmpty() && !canBeHashKey(raising.getLast())) {
            int index = dropping.lastIndexOf(Calls.acceptFailingRows(raising.getLast()));
            if (dropping.stream().skip(index + 1L).noneMatch(CallProperties::canFail)) {
                dropping.remove(index);
                dropping.add(raising.removeLast());
            }
        }
        raising.replaceAll(PendingRows::createCheck);
        return new PendingRows(
                operator.apply(Columns.concat(dropping, Columns.concat(immovable, raising))), pending, errors);
    }
}
