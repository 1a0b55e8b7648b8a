package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.ScanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the accesses to the fields of a scanned row column by columns of the scan, so that it reads and prunes by single fields. */
public final class FieldPushdown {
    /** The value of a scan's output, or of a field in it. */
    private record Source(ScanNode scan, ColumnReference output, Column column) {}

    private final ColumnAllocator allocator;
    private final Map<ColumnReference, Source> rowColumns = new HashMap<>();
    /** The columns that are read other than by a field access that can be replaced. */
    private final BitSet wholeIds;
    /** By a scan's output, the fields that it also returns. */
    private final Map<ColumnReference, Map<Column, ColumnReference>> fieldsByOutput = new HashMap<>();

    private FieldPushdown(ColumnAllocator allocator, BitSet outputIds) {
        this.allocator = allocator;
        wholeIds = (BitSet) outputIds.clone();
    }

    public static LogicalNode rewrite(LogicalNode root, BitSet outputIds, ColumnAllocator allocator) {
        FieldPushdown pushdown = new FieldPushdown(allocator, outputIds);
        pushdown.findRowColumns(root);
        if (pushdown.rowColumns.isEmpty()) {
            return root;
        }
        pushdown.findWholeUses(root);
        LogicalNode replaced = LogicalNodes.rewriteBottomUp(root, pushdown::replaceAccesses);
        return ColumnPruner.prune(
                LogicalNodes.rewriteBottomUp(
                        replaced, node -> node instanceof ScanNode scan ? pushdown.addFields(scan) : node),
                outputIds);
    }

    /** Inside a barrier, the errors of a column are deferred as a whole. */
    private void findRowColumns(LogicalNode node) {
        if (node instanceof ScanNode scan) {
            scan.outputs().stream()
                    .filter(output -> output.type() instanceof RowType)
                    .forEach(output -> rowColumns.put(output, new Source(scan, output, scan.getColumn(output))));
        } else if (!(node instanceof BarrierNode)) {
            node.getInputs().forEach(this::findRowColumns);
        }
    }

    private void findWholeUses(LogicalNode node) {
        LogicalNode withoutAccesses =
                rewriteExpressions(node, part -> findField(part).isPresent() ? Calls.nullOf(part.type()) : null);
        wholeIds.or(Columns.getIds(withoutAccesses.getExpressions()));
        node.getInputs().forEach(this::findWholeUses);
    }

    /** The field of a column that is read anyway is read again only for the scan's own filter. */
    private LogicalNode replaceAccesses(LogicalNode node) {
        boolean filtersScan = node instanceof FilterNode filter && filter.input() instanceof ScanNode;
        return rewriteExpressions(
                node,
                part -> findField(part)
                        .filter(field ->
                                filtersScan || !wholeIds.get(field.output().index()))
                        .map(field -> fieldsByOutput
                                .computeIfAbsent(field.output(), _ -> new LinkedHashMap<>())
                                .computeIfAbsent(field.column(), _ -> allocator.allocate(part.type())))
                        .orElse(null));
    }

    private Optional<Source> findField(Expression expression) {
        if (!(expression instanceof Expression.Call call
                && call.name().equals(Operators.FIELD)
                && call.arguments().getLast() instanceof Expression.Literal(Type _, Value.LongValue(long index)))) {
            return Optional.empty();
        }
        Expression row = call.arguments().getFirst();
        Optional<Source> parent =
                row instanceof ColumnReference column ? Optional.ofNullable(rowColumns.get(column)) : findField(row);
        return parent.flatMap(source -> source.scan()
                .table()
                .findFieldColumn(source.column(), (int) index)
                .map(field -> new Source(source.scan(), source.output(), field)));
    }

    private static LogicalNode rewriteExpressions(
            LogicalNode node, Function<Expression, @Nullable Expression> replacement) {
        UnaryOperator<Expression> rewriter = expression -> ExpressionRewriter.rewrite(expression, replacement);
        return switch (node) {
            case FilterNode filter ->
                new FilterNode(
                        filter.input(),
                        filter.conjuncts().stream().map(rewriter).toList());
            case JoinNode join ->
                join.withConjuncts(join.conjuncts().stream().map(rewriter).toList());
            case ComputeNode compute ->
                new ComputeNode(
                        compute.input(),
                        compute.assignments().stream()
                                .map(assignment ->
                                        new Assignment(assignment.output(), rewriter.apply(assignment.expression())))
                                .toList());
            default -> node;
        };
    }

    private ScanNode addFields(ScanNode scan) {
        List<Column> columns = new ArrayList<>(scan.columns());
        List<ColumnReference> outputs = new ArrayList<>(scan.outputs());
        for (ColumnReference output : scan.outputs()) {
            Map<Column, ColumnReference> fields = fieldsByOutput.getOrDefault(output, Map.of());
            columns.addAll(fields.keySet());
            outputs.addAll(fields.values());
        }
        return new ScanNode(scan.table(), columns, outputs);
    }
}
