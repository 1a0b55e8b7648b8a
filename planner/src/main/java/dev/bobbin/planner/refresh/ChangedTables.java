package dev.bobbin.planner.refresh;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.spi.TableChanges;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The tables whose rows have changed since the last refresh, and the parts of a query that read them. */
final class ChangedTables {
    private final Map<TableHandle, TableChanges> changesByTable;
    private final Subqueries subqueries;
    private final IdentityHashMap<AnalyzedNode, Boolean> affectedNodes = new IdentityHashMap<>();

    ChangedTables(Map<TableHandle, TableChanges> changesByTable, Subqueries subqueries) {
        this.changesByTable = changesByTable;
        this.subqueries = subqueries;
    }

    TableChanges getChanges(AnalyzedNode.Scan scan) {
        return Objects.requireNonNull(changesByTable.get(scan.table().getHandle()));
    }

    boolean affects(AnalyzedNode node) {
        ThreadControl.yieldIfNeeded();
        return affectedNodes.computeIfAbsent(
                node, _ -> listNodes(walker -> walker.visitNode(node)).stream().anyMatch(this::isChangedScan));
    }

    private boolean isChangedScan(AnalyzedNode node) {
        return node instanceof AnalyzedNode.Scan scan
                && changesByTable.containsKey(scan.table().getHandle());
    }

    /** Fails unless {@code node} returns the rows that it returned in the last refresh. */
    void requireSameRows(AnalyzedNode node) throws NotIncrementalException {
        requireSameRows(listNodes(walker -> walker.visitNode(node)));
    }

    /** Fails unless the sub-queries in {@code expressions} return the rows that they returned in the last refresh. */
    void requireSameSubqueries(List<Expression> expressions) throws NotIncrementalException {
        requireSameRows(listNodes(walker -> expressions.forEach(walker::visitExpression)));
    }

    private void requireSameRows(List<AnalyzedNode> nodes) throws NotIncrementalException {
        for (AnalyzedNode node : nodes) {
            if (node instanceof AnalyzedNode.Scan scan && isChangedScan(scan)) {
                throw new NotIncrementalException(
                        "any row may depend on the changes of " + scan.table().getHandle());
            }
            if (!ignoresRowOrder(node)) {
                throw new NotIncrementalException("an unchanged input may return other rows each time");
            }
        }
    }

    private List<AnalyzedNode> listNodes(Consumer<ExpressionWalker> visit) {
        List<AnalyzedNode> nodes = new ArrayList<>();
        visit.accept(new ExpressionWalker(subqueries, _ -> {}, nodes::add, _ -> {}));
        return nodes;
    }

    /** See {@link Reproducibility}. */
    private static boolean ignoresRowOrder(AnalyzedNode node) {
        return switch (node) {
            case AnalyzedNode.Sort sort -> !dropsRows(sort);
            case AnalyzedNode.SetOperation operation -> isUnionAll(operation) || haveExactEquality(operation.outputs());
            case AnalyzedNode.Aggregate aggregate ->
                haveExactEquality(aggregate.keys())
                        && aggregate.calls().stream()
                                .allMatch(call -> Reproducibility.isReproducibleCall(
                                        call.name(),
                                        call.output().type(),
                                        call.distinct(),
                                        Expressions.getTypes(call.arguments())));
            case AnalyzedNode.Window window ->
                window.calls().stream()
                        .allMatch(call -> Reproducibility.hasReproducibleFrame(call.name(), call.frame())
                                && Reproducibility.isReproducibleCall(
                                        call.name(),
                                        call.output().type(),
                                        call.modifiers().distinct(),
                                        Expressions.getTypes(call.arguments())));
            default -> true;
        };
    }

    static boolean dropsRows(AnalyzedNode.Sort sort) {
        return sort.limit() != null || sort.offset() > 0;
    }

    static boolean isUnionAll(AnalyzedNode.SetOperation operation) {
        return operation.operator() == AnalyzedNode.SetOperator.UNION && !operation.distinct();
    }

    static boolean haveExactEquality(List<ColumnReference> symbols) {
        return symbols.stream().allMatch(symbol -> ExpressionProperties.hasExactEquality(symbol.type()));
    }

    /** Returns whether {@code join} pads no row of its other input with nulls for the left one, or else the right one. */
    static boolean isNeverPadded(AnalyzedNode.Join join, boolean isLeft) {
        return join.kind() == AnalyzedNode.JoinKind.INNER
                || join.kind() == (isLeft ? AnalyzedNode.JoinKind.LEFT : AnalyzedNode.JoinKind.RIGHT);
    }
}
