package dev.bobbin.planner.analyzer.scope;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import io.trino.sql.tree.Node;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/** The uses of names in one text that the tables of a sub-query lack, and that an enclosing query has. */
public final class OuterNames {
    private record Use(String name, int level) {}

    private final IdentityHashMap<Node, Use> usesByNode = new IdentityHashMap<>();
    private final BitSet symbols = new BitSet();

    private boolean hasUnqualifiedName;

    /** @param level the number of FROM clauses that lack the name */
    public void addUse(String name, int level, Node node, ColumnReference symbol) {
        usesByNode.put(node, new Use(name, level));
        symbols.set(symbol.index());
    }

    /** Adds a name in a sub-query, if it has no qualifier that selects one query level. An added or a lost column can move it to another. */
    public void addUnqualifiedName() {
        hasUnqualifiedName = true;
    }

    public boolean hasUnqualifiedName() {
        return hasUnqualifiedName;
    }

    public int getUseCount() {
        return usesByNode.size();
    }

    /** Returns the sorted uses as a view stores them, such as {@code region@1}. */
    public List<String> formatUses() {
        return usesByNode.values().stream()
                .map(use -> use.name() + "@" + use.level())
                .sorted()
                .toList();
    }

    /** Returns whether {@code expression} reads a column that one of the names means. */
    public boolean isReadBy(Expression expression) {
        return Expressions.getReferencedColumns(expression).intersects(symbols);
    }
}
