package dev.bobbin.planner.optimizer;

import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SharedRelation;
import dev.bobbin.planner.rewrite.ColumnPruner;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Optimizes each shared relation of a plan once, for the columns that any of its readers needs. */
final class SharedRelationOptimizer {
    private final UnaryOperator<LogicalRelation> passes;

    /** Each relation follows those that it reads. */
    private final Set<SharedRelation> sources = new LinkedHashSet<>();

    private final Map<SharedRelation, BitSet> requiredIds = new HashMap<>();
    private final Map<SharedRelation, SharedRelation> optimized = new HashMap<>();

    private SharedRelationOptimizer(UnaryOperator<LogicalRelation> passes) {
        this.passes = passes;
    }

    /** Applies {@code passes} to the shared relations of {@code plan}, and then to {@code plan}, which is pruned. */
    static LogicalRelation optimize(LogicalRelation plan, UnaryOperator<LogicalRelation> passes) {
        return new SharedRelationOptimizer(passes).optimizeAll(plan);
    }

    private LogicalRelation optimizeAll(LogicalRelation plan) {
        addSources(plan.node());
        addRequiredIds(plan.node());
        SequencedMap<SharedRelation, LogicalRelation> pruned = new LinkedHashMap<>();
        for (SharedRelation source : List.copyOf(sources).reversed()) {
            BitSet ids = requiredIds.get(source);
            if (ids != null) {
                LogicalRelation rows = source.getRows();
                rows = ColumnPruner.prune(new LogicalRelation(rows.node(), Columns.retain(rows.columns(), ids)));
                addRequiredIds(rows.node());
                pruned.putFirst(source, rows);
            }
        }
        pruned.forEach((source, rows) -> optimized.put(source, new SharedRelation(applyPasses(rows))));
        return applyPasses(plan);
    }

    private void addSources(LogicalNode node) {
        if (node instanceof SharedNode shared && !sources.contains(shared.source())) {
            addSources(shared.source().getRows().node());
            sources.add(shared.source());
        }
        node.getInputs().forEach(this::addSources);
    }

    private void addRequiredIds(LogicalNode node) {
        if (node instanceof SharedNode shared) {
            requiredIds.merge(shared.source(), Columns.getIds(shared.columns()), Columns::union);
        }
        node.getInputs().forEach(this::addRequiredIds);
    }

    private LogicalRelation applyPasses(LogicalRelation relation) {
        return passes.apply(relation.withNode(LogicalNodes.rewriteBottomUp(
                relation.node(),
                node -> node instanceof SharedNode shared
                        ? new SharedNode(
                                Objects.requireNonNull(optimized.get(shared.source())),
                                shared.columns(),
                                shared.outputs())
                        : node)));
    }
}
