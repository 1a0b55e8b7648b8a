package dev.bobbin.planner.refresh;

import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.spi.Table;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Rewrites a query to return only the rows that it has gained, if rows were only added to its tables and it handles each row by itself. */
final class AppendedRows {
    private final ChangedTables changes;
    private final AnalysisContext context;
    /** A node with several uses stays one node. */
    private final IdentityHashMap<AnalyzedNode, AnalyzedNode> rewrittenNodes = new IdentityHashMap<>();

    AppendedRows(ChangedTables changes, AnalysisContext context) {
        this.changes = changes;
        this.context = context;
    }

    /** The result has the outputs of {@code node}. */
    AnalyzedNode rewrite(AnalyzedNode node) throws NotIncrementalException {
        AnalyzedNode rewritten = rewrittenNodes.get(node);
        if (rewritten == null) {
            rewritten =
                    changes.affects(node) ? rewriteChanged(node) : new AnalyzedNode.Values(node.outputs(), List.of());
            rewrittenNodes.put(node, rewritten);
        }
        return rewritten;
    }

    private AnalyzedNode rewriteChanged(AnalyzedNode node) throws NotIncrementalException {
        return switch (node) {
            case AnalyzedNode.Scan scan -> scanAddedRows(scan);
            case AnalyzedNode.Project project -> {
                changes.requireSameSubqueries(project.expressions());
                yield new AnalyzedNode.Project(rewrite(project.input()), project.outputs(), project.expressions());
            }
            case AnalyzedNode.Filter filter -> {
                changes.requireSameSubqueries(List.of(filter.predicate()));
                yield new AnalyzedNode.Filter(rewrite(filter.input()), filter.predicate());
            }
            case AnalyzedNode.Join join
            when ChangedTables.isNeverPadded(join, changes.affects(join.left())) -> {
                boolean isLeft = changes.affects(join.left());
                changes.requireSameSubqueries(List.of(join.condition()));
                changes.requireSameRows(isLeft ? join.right() : join.left());
                yield new AnalyzedNode.Join(
                        join.kind(),
                        isLeft ? rewrite(join.left()) : join.left(),
                        isLeft ? join.right() : rewrite(join.right()),
                        join.condition());
            }
            case AnalyzedNode.LateralJoin join -> {
                changes.requireSameRows(join.right());
                yield new AnalyzedNode.LateralJoin(rewrite(join.left()), join.right(), join.outer());
            }
            case AnalyzedNode.Unnest unnest ->
                new AnalyzedNode.Unnest(
                        rewrite(unnest.input()),
                        unnest.collections(),
                        unnest.results(),
                        unnest.withOrdinality(),
                        unnest.outer());
            case AnalyzedNode.Sort sort when !ChangedTables.dropsRows(sort) -> rewrite(sort.input());
            case AnalyzedNode.SetOperation operation
            when ChangedTables.isUnionAll(operation) -> {
                List<AnalyzedNode> inputs = new ArrayList<>();
                for (AnalyzedNode input : operation.inputs()) {
                    inputs.add(rewrite(input));
                }
                yield new AnalyzedNode.SetOperation(operation.operator(), false, inputs, operation.outputs());
            }
            case AnalyzedNode.Reference reference ->
                new AnalyzedNode.Reference(rewrite(reference.target()), reference.outputs());
            case AnalyzedNode.SecureView view -> new AnalyzedNode.SecureView(rewrite(view.input()), view.timeZone());
            default -> throw new NotIncrementalException("new rows can change the stored ones");
        };
    }

    private AnalyzedNode scanAddedRows(AnalyzedNode.Scan scan) throws NotIncrementalException {
        List<Table> tables = changes.getChanges(scan).appendedRows();
        if (tables == null) {
            throw new NotIncrementalException(
                    "rows of %s were changed or removed".formatted(scan.table().getHandle()));
        }
        if (tables.size() == 1) {
            return new AnalyzedNode.Scan(tables.getFirst(), scan.outputs());
        }
        List<AnalyzedNode> scans = tables.stream()
                .<AnalyzedNode>map(table ->
                        new AnalyzedNode.Scan(table, context.createSymbols(Expressions.getTypes(scan.outputs()))))
                .toList();
        return new AnalyzedNode.SetOperation(AnalyzedNode.SetOperator.UNION, false, scans, scan.outputs());
    }
}
