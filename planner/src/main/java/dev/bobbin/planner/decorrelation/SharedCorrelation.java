package dev.bobbin.planner.decorrelation;

import com.google.common.collect.Streams;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SharedRelation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes the references to one outer query from the shared relations of a sub-query. Such a relation is computed once for
 * the whole domain of the correlation, and each of its readers selects the rows of the current outer row.
 */
final class SharedCorrelation {
    private final ColumnAllocator allocator;
    private final ExactCorrelation exact;
    private final LogicalNode outer;
    private final List<ColumnReference> outerColumns;
    private final BitSet outerIds;
    private final Map<SharedRelation, Replacement> replacements = new HashMap<>();

    /** The last columns of {@code source} hold the values of {@code outerColumns} that each of its rows belongs to. */
    private record Replacement(SharedRelation source, List<ColumnReference> outerColumns) {}

    SharedCorrelation(LogicalNode outer, LogicalNode subquery, ColumnAllocator allocator) {
        this.allocator = allocator;
        outerIds = outer.getOutputIds();
        BitSet ids = new BitSet();
        addSharedReferences(subquery, ids);
        List<ColumnReference> columns = Columns.retain(outer.getOutputs(), ids);
        exact = new ExactCorrelation(DomainBuilder.prepareOuter(outer, columns), columns, allocator);
        this.outer = exact.getOuter();
        outerColumns = this.outer.getOutputs();
    }

    static boolean isNeeded(LogicalNode outer, LogicalNode subquery) {
        BitSet ids = new BitSet();
        addSharedReferences(subquery, ids);
        return !ids.isEmpty() && ids.intersects(outer.getOutputIds());
    }

    private static void addSharedReferences(LogicalNode node, BitSet ids) {
        if (node instanceof SharedNode) {
            ids.or(Columns.getIds(node.getExpressions()));
        }
        node.getInputs().forEach(input -> addSharedReferences(input, ids));
    }

    /** Returns the outer query that the result of {@link #rewrite} reads. It has all outputs of the original. */
    LogicalNode getOuter() {
        return outer;
    }

    LogicalNode rewrite(LogicalNode subquery) {
        return LogicalNodes.rewriteBottomUp(
                subquery,
                node -> node instanceof SharedNode shared
                                && Columns.getIds(shared.getExpressions()).intersects(outerIds)
                        ? selectRowsOfOuterRow(shared)
                        : node);
    }

    private LogicalNode selectRowsOfOuterRow(SharedNode reader) {
        Replacement replacement = replacements.get(reader.source());
        if (replacement == null) {
            replacement = joinDomain(reader.source().getRows());
            replacements.put(reader.source(), replacement);
        }
        List<ColumnReference> values = allocator.allocateLike(replacement.outerColumns());
        List<ColumnReference> columns = replacement.source().getRows().columns();
        return FilterNode.create(
                new SharedNode(
                        replacement.source(),
                        Columns.concat(
                                reader.columns(), columns.subList(columns.size() - values.size(), columns.size())),
                        Columns.concat(reader.outputs(), values)),
                Streams.zip(
                                replacement.outerColumns().stream(),
                                values.stream(),
                                (column, value) -> Calls.compare(Operators.NOT_DISTINCT, column, value))
                        .toList());
    }

    private Replacement joinDomain(LogicalRelation rows) {
        LogicalNode node = rewrite(exact.rewrite(rows.node()));
        List<ColumnReference> columns = Columns.retain(outerColumns, LogicalNodes.getReferencedIds(node));
        LogicalRelation domain = DomainBuilder.build(outer, columns, false, allocator);
        LogicalNode joined = new Decorrelator(allocator)
                .joinLateral(
                        domain.node(), LogicalNodes.renameAll(node, CorrelationLifter.zip(columns, domain.columns())));
        return new Replacement(
                new SharedRelation(new LogicalRelation(joined, Columns.concat(rows.columns(), domain.columns()))),
                columns);
    }
}
