package dev.bobbin.planner.logical;

import java.util.List;

public sealed interface SingleInputNode extends LogicalNode
        permits FilterNode,
                ComputeNode,
                AggregateNode,
                ExpandNode,
                WindowNode,
                SortLimitNode,
                UnnestNode,
                BarrierNode,
                MaterializeNode {
    LogicalNode input();

    SingleInputNode withInput(LogicalNode newInput);

    @Override
    default List<LogicalNode> getInputs() {
        return List.of(input());
    }

    @Override
    default LogicalNode withInputs(List<LogicalNode> inputs) {
        return withInput(inputs.getFirst());
    }
}
