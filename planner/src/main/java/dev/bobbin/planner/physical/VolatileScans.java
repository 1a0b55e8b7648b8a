package dev.bobbin.planner.physical;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.LeafNode;
import dev.bobbin.plan.node.Materialize;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.combined.CombinedTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Replaces the scans of each catalog's volatile tables by readers of one saved scan of a {@link CombinedTable}. That scan is one morsel, so the
 * query sees only the snapshot of its winning attempt.
 */
final class VolatileScans {
    /** @param firstColumn the index in {@code rows} of the first of {@code columns} */
    private record SavedMember(Materialize rows, int index, int firstColumn, List<Column> columns) {}

    private final Map<TableHandle, Table> tables;
    private final Map<String, Map<TableHandle, Set<Column>>> columnsByCatalog = new LinkedHashMap<>();
    private final Map<TableHandle, SavedMember> savedMembers = new HashMap<>();

    private VolatileScans(Map<TableHandle, Table> tables) {
        this.tables = tables;
    }

    /** Adds the combined tables to {@code tables}. */
    static PlanNode combineScans(PlanNode root, Map<TableHandle, Table> tables, int firstMaterializeId) {
        if (tables.values().stream().noneMatch(Table::isVolatile)) {
            return root;
        }
        VolatileScans scans = new VolatileScans(tables);
        scans.collectColumns(root);
        int id = firstMaterializeId;
        for (Map<TableHandle, Set<Column>> columns : scans.columnsByCatalog.values()) {
            scans.addCombinedScan(id++, columns);
        }
        return scans.replaceScans(root);
    }

    private Table getTable(TableHandle handle) {
        return requireNonNull(tables.get(handle));
    }

    private void collectColumns(PlanNode node) {
        ThreadControl.yieldIfNeeded();
        if (node instanceof TableScan scan && getTable(scan.table()).isVolatile()) {
            columnsByCatalog
                    .computeIfAbsent(scan.table().catalog(), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(scan.table(), _ -> new LinkedHashSet<>())
                    .addAll(scan.columns());
        }
        node.getInputs().forEach(this::collectColumns);
    }

    private void addCombinedScan(int id, Map<TableHandle, Set<Column>> columns) {
        List<Pushdown.Member> members = columns.entrySet().stream()
                .map(entry -> new Pushdown.Member(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
        Table table = new CombinedTable(members, this::getTable);
        tables.put(table.getHandle(), table);
        Materialize rows = new Materialize(
                id,
                new TableScan(
                        0,
                        table.getHandle(),
                        table.getColumns(),
                        Expression.TRUE,
                        IntStream.range(0, table.getColumns().size()).boxed().toList(),
                        (double) table.getRowCount()));
        for (int index = 0, firstColumn = 1; index < members.size(); index++) {
            Pushdown.Member member = members.get(index);
            savedMembers.put(member.table(), new SavedMember(rows, index, firstColumn, member.columns()));
            firstColumn += member.columns().size();
        }
    }

    private PlanNode replaceScans(PlanNode node) {
        ThreadControl.yieldIfNeeded();
        if (node instanceof TableScan scan && savedMembers.containsKey(scan.table())) {
            return readMember(scan, savedMembers.get(scan.table()));
        }
        return node instanceof LeafNode
                ? node
                : node.withInputs(
                        node.getInputs().stream().map(this::replaceScans).toList());
    }

    /** The scan's own filter is a separate node, since it could fail for the NULLs of another member's row. */
    private static PlanNode readMember(TableScan scan, SavedMember member) {
        List<Expression> saved = Expressions.referenceAll(member.rows().getOutputTypes());
        List<Expression> columns = scan.columns().stream()
                .map(column -> saved.get(member.firstColumn() + member.columns().indexOf(column)))
                .toList();
        PlanNode rows = new Filter(
                member.rows(), Calls.compare(Operators.EQUAL, saved.getFirst(), Calls.bigint(member.index())));
        if (!scan.filter().equals(Expression.TRUE)) {
            rows = new Filter(rows, Expressions.replaceColumns(scan.filter(), column -> columns.get(column.index())));
        }
        return new Project(rows, scan.outputColumns().stream().map(columns::get).toList());
    }
}
