package dev.bobbin.planner.analyzer.scope;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.logical.Columns;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The uses of names in one text that the tables of a sub-query lack, and that an enclosing query has. A use is a correlation if an expression
 * combines it with a column of that sub-query, at the latest in the nearest condition, as in {@code l_orderkey = o_orderkey}.
 */
public final class OuterNames {
    private record Use(String name, int level) {}

    private final IdentityHashMap<Node, Use> usesByNode = new IdentityHashMap<>();
    private final BitSet symbols = new BitSet();

    /** Has the scope of each use that is not a correlation so far. */
    private final List<Scope> pendingScopes = new ArrayList<>();

    private boolean hasUncorrelatedCondition;

    /** @param level the number of FROM clauses that lack the name */
    public void addUse(String name, int level, Node node, ColumnReference symbol, Scope scope) {
        if (usesByNode.put(node, new Use(name, level)) == null) {
            pendingScopes.add(scope);
        }
        symbols.set(symbol.index());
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

    public List<String> listNames() {
        return usesByNode.values().stream().map(Use::name).toList();
    }

    /** Returns whether {@code expression} reads a column that one of the names means. */
    public boolean isReadBy(Expression expression) {
        return Expressions.getReferencedColumns(expression).intersects(symbols);
    }

    public int getPendingCount() {
        return pendingScopes.size();
    }

    /** Classifies the uses in {@code expression}, whose analysis in {@code scope} began at a {@link #getPendingCount} of {@code startIndex}. */
    @SuppressWarnings("ReferenceEquality")
    public void classifyUses(int startIndex, Expression expression, Scope scope) {
        if (startIndex >= pendingScopes.size()) {
            return;
        }
        if (scope.getOuterSymbols().containsAll(Columns.listReferences(expression))) {
            hasUncorrelatedCondition |= expression.type() == SimpleType.BOOLEAN;
        } else {
            pendingScopes.subList(startIndex, pendingScopes.size()).removeIf(pending -> pending == scope);
        }
    }

    public boolean hasOnlyCorrelations() {
        return !hasUncorrelatedCondition && pendingScopes.isEmpty();
    }
}
