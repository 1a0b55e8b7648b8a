package dev.bobbin.planner.join;

import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Chooses the order of each tree of joins by cost. */
public final class JoinReorderer {
    private final Estimator estimator;

    public JoinReorderer(Estimator estimator) {
        this.estimator = estimator;
    }

    /** @param required the IDs of the columns that are read above {@code node} */
    public LogicalNode reorder(LogicalNode node, BitSet required) {
        if (node instanceof ComputeNode || !JoinGraph.isJoinTree(node)) {
            BitSet inputRequired = Columns.union(required, Columns.getIds(node.getExpressions()));
            return node.rewriteInputs(input -> reorder(input, inputRequired));
        }
        JoinGraph graph = new JoinGraph(node, estimator);

        BitSet payloadIds = Columns.union(required, graph.getFinalIds());
        JoinBuilder builder = new JoinBuilder(graph, estimator, payloadIds);
        List<JoinBuilder.Subplan> leaves = new ArrayList<>();
        for (JoinGraph.Vertex vertex : graph.getVertices()) {
            LogicalNode input = reorder(
                    vertex.node(), Columns.union(payloadIds, vertex.node().getOutputIds()));
            leaves.add(builder.createLeaf(leaves.size(), input));
        }
        return graph.finish(new JoinEnumerator(builder).joinAll(leaves).node());
    }
}
