package dev.bobbin.planner.logical;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Lists;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the invariants of a logical plan, so that a faulty pass fails its query by name instead of changing the result. */
public final class LogicalPlanChecker {
    private final String passName;
    private final Map<Integer, Type> typesById = new HashMap<>();

    private LogicalPlanChecker(String passName) {
        this.passName = passName;
    }

    /** Verifies that one node defines each column, and that each use of a column is above that node and has its type. */
    public static void check(LogicalRelation plan, String passName) {
        LogicalPlanChecker checker = new LogicalPlanChecker(passName);
        BitSet outputIds = checker.checkNode(plan.node());
        plan.columns().forEach(column -> checker.checkReferences(column, outputIds));
    }

    /** Returns the IDs of the outputs of {@code node}. */
    private BitSet checkNode(LogicalNode node) {
        ThreadControl.yieldIfNeeded();
        List<BitSet> idsByInput = node.getInputs().stream().map(this::checkNode).toList();
        BitSet inputIds = new BitSet();
        idsByInput.forEach(inputIds::or);
        node.getExpressions().forEach(expression -> checkReferences(expression, inputIds));
        return switch (node) {
            case ScanNode scan -> {
                verify(
                        Set.copyOf(scan.columns()).size() == scan.columns().size(),
                        "%s left equal columns in %s",
                        passName,
                        scan.columns());
                yield defineColumns(scan.outputs(), inputIds);
            }
            case SharedNode shared -> {
                checkTypes(shared.columns(), shared.outputs());
                yield defineColumns(shared.outputs(), inputIds);
            }
            case ValuesNode values -> {
                values.rows().forEach(row -> checkTypes(row, values.outputs()));
                yield defineColumns(values.outputs(), inputIds);
            }
            case FilterNode _, SortLimitNode _, BarrierNode _, MaterializeNode _ -> inputIds;
            case ComputeNode compute -> {
                List<ColumnReference> added = Lists.transform(compute.assignments(), Assignment::output);
                checkTypes(compute.getExpressions(), added);
                yield defineColumns(added, inputIds);
            }
            case ExpandNode expand -> {
                expand.projections().forEach(projection -> checkTypes(projection, expand.addedColumns()));
                yield defineColumns(expand.addedColumns(), inputIds);
            }
            case UnnestNode unnest -> defineColumns(unnest.addedColumns(), inputIds);
            case WindowNode window ->
                defineColumns(Lists.transform(window.functions(), WindowInvocation::output), inputIds);
            case AggregateNode aggregate ->
                defineColumns(
                        Lists.transform(aggregate.aggregations(), Aggregation::output),
                        Columns.getIds(aggregate.keys()));
            case JoinNode join ->
                defineColumns(
                        join.mark() == null ? List.of() : List.of(join.mark().output()),
                        join.kind().hasRightColumns() ? inputIds : idsByInput.getFirst());
            case UnionNode union -> {
                for (int index = 0; index < idsByInput.size(); index++) {
                    List<ColumnReference> columns = union.branches().get(index).columns();
                    checkTypes(columns, union.outputs());
                    for (ColumnReference column : columns) {
                        checkReferences(column, idsByInput.get(index));
                    }
                }
                yield defineColumns(union.outputs(), new BitSet());
            }
        };
    }

    private BitSet defineColumns(List<ColumnReference> columns, BitSet passedIds) {
        for (ColumnReference column : columns) {
            verify(typesById.put(column.index(), column.type()) == null, "%s defined %s twice", passName, column);
            passedIds.set(column.index());
        }
        return passedIds;
    }

    private void checkReferences(Expression expression, BitSet inputIds) {
        if (expression instanceof ColumnReference(int id, Type type)) {
            verify(
                    inputIds.get(id) && type.equals(typesById.get(id)),
                    "%s left a use of %s, which no input has",
                    passName,
                    expression);
        }
        Expressions.getChildren(expression).forEach(child -> checkReferences(child, inputIds));
    }

    private void checkTypes(List<? extends Expression> values, List<ColumnReference> columns) {
        verify(
                Expressions.getTypes(values).equals(Expressions.getTypes(columns)),
                "%s assigned %s to %s",
                passName,
                values,
                columns);
    }
}
