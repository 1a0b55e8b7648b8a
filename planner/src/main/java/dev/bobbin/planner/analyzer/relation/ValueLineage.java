package dev.bobbin.planner.analyzer.relation;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Follows the symbols of a rule or a view to the table columns from which they are computed. */
final class ValueLineage {
    /** The aggregates and window functions that return their first argument's value in some row. */
    private static final Set<String> SELECTING_FUNCTIONS = Set.of(
            "lag",
            "lead",
            "first_value",
            "last_value",
            "nth_value",
            "min",
            "max",
            "min_by",
            "max_by",
            "any_value",
            "arbitrary");

    private final DefinitionInputs inputs;
    private final Subqueries subqueries;
    private final Map<Integer, List<Expression>> operandsBySymbol = new HashMap<>();
    private final Map<Integer, Integer> copiedSymbols = new HashMap<>();

    /** Has the first output of the {@link AnalyzedNode.Reference} that defines each symbol, which tells the uses of one query apart. */
    private final Map<Integer, Integer> referenceIds = new HashMap<>();

    private final BitSet restrictedColumns = new BitSet();
    private final BitSet hiddenColumns = new BitSet();
    private final BitSet scannedColumns = new BitSet();
    private final BitSet matchIndicators = new BitSet();
    private final List<Expression> conditions = new ArrayList<>();

    ValueLineage(Consumer<ExpressionWalker> traversal, DefinitionInputs inputs, Subqueries subqueries) {
        this.inputs = inputs;
        this.subqueries = subqueries;
        traversal.accept(new ExpressionWalker(subqueries, _ -> {}, this::addDefinitions, _ -> {}));
    }

    /** Adds symbols whose values show whether a filtered table has a row, although they may read none of its columns. */
    void addMatchIndicators(List<ColumnReference> symbols) {
        symbols.forEach(symbol -> matchIndicators.set(symbol.index()));
    }

    /** Adds the columns of rows that the user gets only through the rule or the view. */
    void addHiddenColumns(List<ColumnReference> symbols) {
        symbols.forEach(symbol -> hiddenColumns.set(symbol.index()));
    }

    /** Returns whether {@code value} is computed from a hidden column that does not merely pass on those of restricted tables. */
    boolean readsHiddenColumn(Expression value) {
        return containsHiddenColumn(findDependencies(List.of(value)));
    }

    /** Like {@link #readsHiddenColumn}, but ignores the columns that are only tested. */
    boolean showsHiddenColumn(Expression value) {
        return containsHiddenColumn(findDependencies(List.of(value), part -> part.type() != SimpleType.BOOLEAN));
    }

    private boolean containsHiddenColumn(BitSet symbols) {
        return symbols.intersects(hiddenColumns)
                && (symbols.intersects(scannedColumns) || !symbols.intersects(restrictedColumns));
    }

    /** Returns false if {@code value} is computed only from the values of unrestricted columns, in the rows that the user gets. */
    boolean mayTestForMatch(Expression value) {
        BitSet symbols = findDependencies(List.of(value));
        return symbols.intersects(restrictedColumns)
                || symbols.intersects(matchIndicators)
                || !symbols.intersects(scannedColumns)
                || Subqueries.containsSubquery(value)
                || symbols.stream()
                        .mapToObj(this::listOperands)
                        .flatMap(List::stream)
                        .anyMatch(Subqueries::containsSubquery);
    }

    /** Returns whether one of {@code values} is computed from a column that no rule restricts. */
    boolean readsUnrestrictedColumn(Collection<? extends Expression> values) {
        return findDependencies(values).intersects(scannedColumns);
    }

    /** Returns whether {@code value} is computed from a column of a table, and not only from constants. */
    boolean readsTableColumn(Expression value) {
        BitSet symbols = findDependencies(List.of(value));
        return symbols.intersects(scannedColumns) || symbols.intersects(restrictedColumns);
    }

    boolean isCopyOfHiddenColumn(ColumnReference symbol) {
        return Stream.iterate(symbol.index(), Objects::nonNull, copiedSymbols::get)
                .anyMatch(hiddenColumns::get);
    }

    boolean isReadByCondition(ColumnReference symbol) {
        return findDependencies(conditions).get(symbol.index());
    }

    /** Returns whether two symbols have the values of one column of one table reference, possibly in different rows. */
    boolean haveSameOrigin(int firstSymbol, int secondSymbol) {
        return findOrigin(firstSymbol).equals(findOrigin(secondSymbol));
    }

    private List<Integer> findOrigin(int symbol) {
        List<Integer> path = new ArrayList<>();
        int origin = symbol;
        for (Integer source = symbol; source != null; source = copiedSymbols.get(source)) {
            origin = source;
            if (referenceIds.containsKey(source)) {
                path.add(referenceIds.get(source));
            }
        }
        path.add(origin);
        return path;
    }

    /** The search ends at the restricted columns, and does not enter conditions. */
    private BitSet findDependencies(Collection<? extends Expression> values) {
        return findDependencies(values, _ -> true);
    }

    private BitSet findDependencies(Collection<? extends Expression> values, Predicate<Expression> isFollowed) {
        BitSet symbols = new BitSet();
        Deque<Expression> pending = new ArrayDeque<>(values);
        while (!pending.isEmpty()) {
            ThreadControl.yieldIfNeeded();
            Expression value = pending.pop();
            if (!isFollowed.test(value)) {
                continue;
            }
            Subquery subquery = subqueries.find(value);
            if (subquery != null) {
                pending.addAll(subquery.root().outputs());
            } else if (value instanceof ColumnReference symbol && !symbols.get(symbol.index())) {
                symbols.set(symbol.index());
                pending.addAll(listOperands(symbol.index()));
            }
            pending.addAll(Expressions.getChildren(value));
        }
        return symbols;
    }

    private List<Expression> listOperands(int symbol) {
        return restrictedColumns.get(symbol) ? List.of() : operandsBySymbol.getOrDefault(symbol, List.of());
    }

    private void addDefinitions(AnalyzedNode node) {
        (inputs.isFilteredRelation(node) ? node.outputs() : inputs.listMaskedColumns(node))
                .forEach(column -> restrictedColumns.set(column.index()));
        if (inputs.isDeniedRelation(node)) {
            addHiddenColumns(node.outputs());
        }
        switch (node) {
            case AnalyzedNode.Scan scan -> scan.outputs().forEach(column -> scannedColumns.set(column.index()));
            case AnalyzedNode.Project project -> defineSymbols(project.outputs(), project.expressions(), true);
            case AnalyzedNode.Reference reference -> {
                List<ColumnReference> outputs = reference.outputs();
                defineSymbols(outputs, reference.target().outputs(), true);
                outputs.forEach(output ->
                        referenceIds.put(output.index(), outputs.getFirst().index()));
            }
            case AnalyzedNode.SetOperation operation ->
                operation.inputs().forEach(input -> defineSymbols(operation.outputs(), input.outputs(), false));
            case AnalyzedNode.Aggregate aggregate ->
                aggregate.calls().forEach(call -> defineResult(call.output(), call.name(), call.arguments()));
            case AnalyzedNode.Window window ->
                window.calls().forEach(call -> defineResult(call.output(), call.name(), call.arguments()));
            case AnalyzedNode.Unnest unnest ->
                unnest.results().forEach(result -> defineSymbol(result, unnest.collections(), false));
            case AnalyzedNode.Filter filter -> conditions.add(filter.predicate());
            case AnalyzedNode.Join join -> conditions.add(join.condition());
            default -> {}
        }
    }

    private void defineSymbols(List<ColumnReference> symbols, List<? extends Expression> values, boolean isCopy) {
        for (int index = 0; index < symbols.size(); index++) {
            defineSymbol(symbols.get(index), List.of(values.get(index)), isCopy);
        }
    }

    private void defineResult(ColumnReference symbol, String functionName, List<ColumnReference> arguments) {
        defineSymbol(symbol, arguments, SELECTING_FUNCTIONS.contains(functionName));
        if (arguments.isEmpty()) {
            matchIndicators.set(symbol.index());
        }
    }

    private void defineSymbol(ColumnReference symbol, List<? extends Expression> operands, boolean copiesFirst) {
        if (operands.contains(symbol)) {
            return;
        }
        operandsBySymbol.computeIfAbsent(symbol.index(), _ -> new ArrayList<>()).addAll(operands);
        if (copiesFirst && operands.getFirst() instanceof ColumnReference source) {
            copiedSymbols.put(symbol.index(), source.index());
        }
    }
}
