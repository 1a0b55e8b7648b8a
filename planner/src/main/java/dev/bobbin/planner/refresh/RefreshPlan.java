package dev.bobbin.planner.refresh;

import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.expression.Evaluator;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.PartitionValues;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableChanges;
import dev.bobbin.spi.write.RefreshScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a refresh computes, and the stored rows that they replace.
 *
 * @param description for EXPLAIN
 */
public record RefreshPlan(AnalyzedNode rows, RefreshScope scope, String description) {
    /**
     * @param query all rows of the view, whose analysis {@code sources} has collected
     * @param checkpoint that of this refresh; null if the query is not repeatable
     */
    public static RefreshPlan choose(
            MaterializedView.Stored stored,
            AnalyzedNode query,
            RefreshSources sources,
            MaterializedView.@Nullable Checkpoint checkpoint,
            AnalysisContext context) {
        try {
            ChangedTables changes =
                    new ChangedTables(findChanges(stored.view(), sources, checkpoint), context.getSubqueries());
            if (!changes.affects(query)) {
                return new RefreshPlan(
                        new AnalyzedNode.Values(query.outputs(), List.of()),
                        RefreshScope.NO_ROWS,
                        "no rows have changed");
            }
            try {
                return new RefreshPlan(
                        new AppendedRows(changes, context).rewrite(query),
                        RefreshScope.NO_ROWS,
                        "adds the rows of new files");
            } catch (NotIncrementalException e) {
                return planPartitions(
                        stored,
                        query,
                        new ChangedPartitions(changes, new Evaluator(context.getSession())),
                        e.getMessage());
            }
        } catch (NotIncrementalException e) {
            return new RefreshPlan(query, RefreshScope.ALL_ROWS, "recomputes all rows: " + e.getMessage());
        }
    }

    private static Map<TableHandle, TableChanges> findChanges(
            MaterializedView view, RefreshSources sources, MaterializedView.@Nullable Checkpoint checkpoint)
            throws NotIncrementalException {
        if (checkpoint == null) {
            throw new NotIncrementalException(
                    "the query depends on the time, the session, a random call or a table without a current snapshot");
        }
        MaterializedView.Checkpoint previous = view.checkpoint();

        if (previous == null) {
            throw new NotIncrementalException("there is no earlier refresh to continue");
        }
        if (!previous.digest().equals(checkpoint.digest())) {
            throw new NotIncrementalException(
                    "its properties, a session setting, or a source other than the rows of an Iceberg table has changed");
        }
        Map<TableHandle, TableChanges> changes = new HashMap<>();
        List<Table> tables = sources.listCheckpointedTables();
        for (int index = 0; index < tables.size(); index++) {
            Table table = tables.get(index);
            String start = previous.tables().get(index);
            if (start.equals(checkpoint.tables().get(index))) {
                continue;
            }
            if (sources.usesHiddenColumn()) {
                throw new NotIncrementalException("the query reads a hidden column");
            }
            TableChanges found = table.findChanges(start)
                    .orElseThrow(() -> new NotIncrementalException(
                            "%s has other columns or too many changes, or its snapshot of the last refresh has expired"
                                    .formatted(table.getHandle())));
            if (!found.isEmpty()) {
                changes.put(table.getHandle(), found);
            }
        }
        return changes;
    }

    /** Each partition key that bounds the changes narrows the rows further. */
    private static RefreshPlan planPartitions(
            MaterializedView.Stored stored,
            AnalyzedNode query,
            ChangedPartitions finder,
            @Nullable String appendObstacle)
            throws NotIncrementalException {
        List<PartitionValues> partitions = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        List<String> descriptions = new ArrayList<>();
        String obstacle = "the view is not partitioned";
        for (Expression key : stored.table().listPartitionKeys()) {
            if (key instanceof Expression.Literal) {
                continue;
            }
            Expression bound =
                    Expressions.replaceColumns(key, column -> query.outputs().get(column.index()));
            String name = stored.table()
                    .getColumns()
                    .get(Expressions.getReferencedColumns(key).nextSetBit(0))
                    .name();
            try {
                List<Value> values = finder.listValues(query, bound);
                partitions.add(new PartitionValues(key, values));
                conjuncts.add(PartitionBounds.createPredicate(bound, values));
                descriptions.add("%d of %s".formatted(values.size(), name));
            } catch (NotIncrementalException e) {
                obstacle = "for the partitions of %s, %s".formatted(name, e.getMessage());
            }
        }
        if (partitions.isEmpty()) {
            throw new NotIncrementalException(appendObstacle + ", and " + obstacle);
        }
        return new RefreshPlan(
                new AnalyzedNode.Filter(query, Expressions.combineConjuncts(conjuncts)),
                new RefreshScope(partitions),
                "recomputes the changed partitions: " + String.join(", ", descriptions));
    }
}
