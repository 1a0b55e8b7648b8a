package dev.bobbin.planner.logical;

import com.google.common.collect.Lists;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A relational operator during optimization.
 *
 * <p>The index of a {@link ColumnReference} is an ID here, which exactly one node of a plan defines. Operators pass on the
 * columns of their inputs where they can, so a node can move without renumbering, and no node exists just to drop
 * columns.
 */
public sealed interface LogicalNode permits ScanNode, SharedNode, ValuesNode, SingleInputNode, JoinNode, UnionNode {
    /** Appends the columns that this node returns to {@code target}, in time linear in the size of its subtree. */
    void addOutputsTo(List<ColumnReference> target);

    /** Returns all that this node evaluates or reads from its inputs. */
    List<? extends Expression> getExpressions();

    List<LogicalNode> getInputs();

    LogicalNode withInputs(List<LogicalNode> inputs);

    /** Renames the columns that this node defines and reads, but not those of its inputs. */
    LogicalNode renameColumns(UnaryOperator<ColumnReference> mapping);

    default List<ColumnReference> getOutputs() {
        List<ColumnReference> columns = new ArrayList<>();
        addOutputsTo(columns);
        return Collections.unmodifiableList(columns);
    }

    default BitSet getOutputIds() {
        return Columns.getIds(getOutputs());
    }

    default LogicalNode rewriteInputs(UnaryOperator<LogicalNode> rewriter) {
        ThreadControl.yieldIfNeeded();
        return withInputs(List.copyOf(Lists.transform(getInputs(), rewriter::apply)));
    }
}
