package dev.bobbin.planner.refresh;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.expression.Evaluator;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.spi.PartitionValues;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the values of a key for which the rows of a query may have changed. It follows the key down to the changed tables, through operators in
 * which rows with different keys do not affect each other.
 */
record ChangedPartitions(ChangedTables changes, Evaluator evaluator) {
    /** The values become literals of the plan. */
    private static final int MAX_VALUE_COUNT = 10_000;

    /** @param key an expression over the outputs of {@code query} */
    List<Value> listValues(AnalyzedNode query, Expression key) throws NotIncrementalException {
        Set<Value> values = new LinkedHashSet<>();
        addValues(query, key, values);
        if (values.size() > MAX_VALUE_COUNT) {
            throw new NotIncrementalException("over %d have changed".formatted(MAX_VALUE_COUNT));
        }
        for (Value value : values) {
            requireExactValue(key.type(), value);
        }
        return List.copyOf(values);
    }

    private void addValues(AnalyzedNode node, Expression key, Set<Value> values) throws NotIncrementalException {
        if (!changes.affects(node)) {
            changes.requireSameRows(node);
            return;
        }
        if (Subqueries.containsSubquery(key)) {
            throw new NotIncrementalException("a sub-query computes the column");
        }
        List<ColumnReference> symbols =
                Columns.listReferences(key).stream().distinct().toList();
        if (symbols.isEmpty()) {
            values.add(evaluateKey(key));
            return;
        }
        boolean isExact = ChangedTables.haveExactEquality(symbols);
        switch (node) {
            case AnalyzedNode.Scan scan
            when symbols.size() == 1 -> addScanValues(scan, key, symbols.getFirst(), values);
            case AnalyzedNode.Project project -> {
                changes.requireSameSubqueries(project.expressions());
                addValues(project.input(), replaceSymbols(key, project.outputs(), project.expressions()), values);
            }
            case AnalyzedNode.Filter filter -> {
                changes.requireSameSubqueries(List.of(filter.predicate()));
                addValues(filter.input(), key, values);
            }
            case AnalyzedNode.Join join -> addJoinValues(join, key, symbols, values);
            case AnalyzedNode.LateralJoin join
            when join.left().outputs().containsAll(symbols) -> {
                changes.requireSameRows(join.right());
                addValues(join.left(), key, values);
            }
            case AnalyzedNode.Aggregate aggregate
            when isExact && aggregate.groupingSets().stream().allMatch(set -> set.containsAll(symbols)) ->
                addValues(aggregate.input(), key, values);
            case AnalyzedNode.Window window
            when isExact && window.partitionKeys().containsAll(symbols) -> addValues(window.input(), key, values);
            case AnalyzedNode.Unnest unnest
            when unnest.input().outputs().containsAll(symbols) -> addValues(unnest.input(), key, values);
            case AnalyzedNode.Sort sort when !ChangedTables.dropsRows(sort) -> addValues(sort.input(), key, values);
            case AnalyzedNode.SetOperation operation
            when isExact || ChangedTables.isUnionAll(operation) -> {
                for (AnalyzedNode input : operation.inputs()) {
                    addValues(input, replaceSymbols(key, operation.outputs(), input.outputs()), values);
                }
            }
            case AnalyzedNode.Reference reference ->
                addValues(
                        reference.target(),
                        replaceSymbols(
                                key, reference.outputs(), reference.target().outputs()),
                        values);
            case AnalyzedNode.SecureView view when view.timeZone() == null -> addValues(view.input(), key, values);
            default -> throw createDependenceError();
        }
    }

    /** The other input may change too if the condition gives its matching rows the same key. */
    private void addJoinValues(AnalyzedNode.Join join, Expression key, List<ColumnReference> symbols, Set<Value> values)
            throws NotIncrementalException {
        boolean isLeft = join.left().outputs().containsAll(symbols);
        AnalyzedNode keyed = isLeft ? join.left() : join.right();
        AnalyzedNode other = isLeft ? join.right() : join.left();
        if (!ChangedTables.isNeverPadded(join, isLeft) || !keyed.outputs().containsAll(symbols)) {
            throw createDependenceError();
        }
        changes.requireSameSubqueries(List.of(join.condition()));
        addValues(keyed, key, values);
        Optional<Expression> equalSymbol = Expressions.splitConjuncts(join.condition()).stream()
                .filter(conjunct -> symbols.size() == 1
                        && ChangedTables.haveExactEquality(symbols)
                        && Calls.isCall(conjunct, Operators.EQUAL))
                .map(Expressions::getChildren)
                .filter(operands -> operands.contains(symbols.getFirst()))
                .flatMap(List::stream)
                .filter(operand -> operand instanceof ColumnReference symbol
                        && symbol.type().equals(symbols.getFirst().type())
                        && other.outputs().contains(symbol))
                .findFirst();
        if (equalSymbol.isPresent()) {
            addValues(other, replaceSymbols(key, symbols, List.of(equalSymbol.get())), values);
        } else {
            changes.requireSameRows(other);
        }
    }

    private void addScanValues(AnalyzedNode.Scan scan, Expression key, ColumnReference symbol, Set<Value> values)
            throws NotIncrementalException {
        int column = scan.outputs().indexOf(symbol);
        PartitionValues partitions = changes.getChanges(scan).partitions().stream()
                .filter(candidate ->
                        Expressions.getReferencedColumns(candidate.key()).get(column)
                                && (candidate.key() instanceof ColumnReference || PartitionBounds.isMonotonic(key)))
                .max(Comparator.comparingInt(candidate -> candidate.values().size()))
                .orElseThrow(
                        () -> new NotIncrementalException("the changed files of %s have no matching partition column"
                                .formatted(scan.table().getHandle())));
        for (Value partition : partitions.values()) {
            requireExactValue(partitions.key().type(), partition);
            Set<Value> keys = new HashSet<>();
            for (Expression bound : PartitionBounds.findBounds(partitions.key(), partition)
                    .orElseThrow(ChangedPartitions::createDependenceError)) {
                keys.add(evaluateKey(Expressions.replaceColumns(key, _ -> bound)));
            }
            if (keys.size() > 1) {
                throw new NotIncrementalException(
                        "those of %s are coarser".formatted(scan.table().getHandle()));
            }
            values.addAll(keys);
        }
    }

    /** A partition value has a replacement character for bytes that are not UTF-8, so it then differs from its rows' values. */
    private static void requireExactValue(Type type, Value value) throws NotIncrementalException {
        if (!ExpressionProperties.hasExactEquality(type)
                || (value instanceof Value.BytesValue text && text.toString().contains("\uFFFD"))) {
            throw new NotIncrementalException("equal values of type %s may differ".formatted(type));
        }
    }

    private Value evaluateKey(Expression constant) throws NotIncrementalException {
        return evaluator
                .fold(constant)
                .orElseThrow(() -> new NotIncrementalException("the column fails for a changed partition"))
                .value();
    }

    private static Expression replaceSymbols(
            Expression key, List<ColumnReference> symbols, List<? extends Expression> replacements) {
        return Expressions.replaceColumns(key, symbol -> replacements.get(symbols.indexOf(symbol)));
    }

    private static NotIncrementalException createDependenceError() {
        return new NotIncrementalException("a row may depend on another partition");
    }
}
