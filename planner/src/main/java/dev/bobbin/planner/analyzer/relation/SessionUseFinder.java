package dev.bobbin.planner.analyzer.relation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.functions.expression.SessionDependence;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzed.Subquery;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells whether expressions depend on the session's time zone or locale, also through the definitions of their symbols. */
final class SessionUseFinder {
    /** The calls of {@code localtimestamp}, {@code current_time} and {@code localtime} have the second name too. */
    private static final Set<String> CLOCK_FUNCTIONS = Set.of("current_date", "$current_timestamp");

    /** Their results depend on the instant of a timestamp, and not on its zone. */
    private static final Set<String> INSTANT_FUNCTIONS = Set.of(
            Operators.EQUAL,
            Operators.NOT_EQUAL,
            Operators.LESS_THAN,
            Operators.LESS_THAN_OR_EQUAL,
            Operators.GREATER_THAN,
            Operators.GREATER_THAN_OR_EQUAL,
            Operators.IS_NULL,
            Operators.AT_TIME_ZONE,
            "at_timezone",
            "to_unixtime");

    private final Subqueries subqueries;
    private final ListMultimap<ColumnReference, Expression> definitions = ArrayListMultimap.create();
    private final Map<ColumnReference, Boolean> instantSymbols = new HashMap<>();
    private final Set<Call> overriddenCalls = Sets.newIdentityHashSet();
    private boolean usesTimeZone;
    private boolean usesLocale;

    SessionUseFinder(Subqueries subqueries) {
        this.subqueries = subqueries;
    }

    /** Records what the new symbols of {@code node} are computed from. */
    void addDefinitions(AnalyzedNode node) {
        switch (node) {
            case AnalyzedNode.Project project -> defineSymbols(project.outputs(), project.expressions());
            case AnalyzedNode.Values values -> values.rows().forEach(row -> defineSymbols(values.outputs(), row));
            case AnalyzedNode.Reference reference ->
                defineSymbols(reference.outputs(), reference.target().outputs());
            case AnalyzedNode.SetOperation operation ->
                operation.inputs().forEach(input -> defineSymbols(operation.outputs(), input.outputs()));
            case AnalyzedNode.Aggregate aggregate ->
                aggregate.calls().forEach(call -> {
                    definitions.putAll(call.output(), call.arguments());
                    definitions.putAll(call.output(), aggregate.keys());
                });
            case AnalyzedNode.Window window ->
                window.calls().forEach(call -> {
                    definitions.putAll(call.output(), call.arguments());
                    definitions.putAll(call.output(), window.partitionKeys());
                    definitions.putAll(call.output(), Lists.transform(window.orderBy(), AnalyzedNode.Ordering::symbol));
                });
            case AnalyzedNode.SecureView view
            when view.timeZone() != null -> new ExpressionWalker(subqueries, overriddenCalls::add).visitNode(view);
            case AnalyzedNode.Unnest unnest ->
                unnest.results().forEach(result -> definitions.putAll(result, unnest.collections()));
            default -> {}
        }
    }

    /** Must follow all calls of {@link #addDefinitions}. */
    void visitExpressions(Collection<Expression> expressions) {
        Deque<Expression> pending = new ArrayDeque<>(expressions);
        ExpressionWalker walker = new ExpressionWalker(
                subqueries, this::visitCall, _ -> {}, symbol -> pending.addAll(definitions.get(symbol)));
        while (!pending.isEmpty()) {
            walker.visitExpression(pending.remove());
        }
    }

    boolean usesTimeZone() {
        return usesTimeZone;
    }

    boolean usesLocale() {
        return usesLocale;
    }

    private void defineSymbols(List<ColumnReference> symbols, List<? extends Expression> values) {
        for (int index = 0; index < symbols.size(); index++) {
            if (!symbols.get(index).equals(values.get(index))) {
                definitions.put(symbols.get(index), values.get(index));
            }
        }
    }

    private void visitCall(Call call) {
        if (overriddenCalls.contains(call)) {
            return;
        }
        usesLocale |= SessionDependence.usesLocale(call);
        if (!isSessionInstant(call)
                && !INSTANT_FUNCTIONS.contains(call.name())
                && !(call.name().equals(Operators.SUBTRACT) && call.type() == SimpleType.INTERVAL_DAY_TO_SECOND)) {
            usesTimeZone |= SessionDependence.usesTimeZone(call)
                    || CLOCK_FUNCTIONS.contains(call.name())
                    || call.arguments().stream().anyMatch(this::isSessionInstant);
        }
    }

    /** Returns whether {@code expression} can be an instant that has the session's zone, and is the same for every zone. */
    private boolean isSessionInstant(Expression expression) {
        if (!(expression.type() instanceof TimestampType type && type.withZone())) {
            return false;
        }
        Subquery subquery = subqueries.find(expression);
        if (subquery != null) {
            return isSessionInstant(subquery.root().outputs().getFirst());
        }
        if (expression instanceof ColumnReference symbol) {
            if (!instantSymbols.containsKey(symbol)) {
                instantSymbols.put(symbol, definitions.get(symbol).stream().anyMatch(this::isSessionInstant));
            }
            return instantSymbols.getOrDefault(symbol, false);
        }
        return expression instanceof Call call
                && switch (call.name()) {
                    case "now", "$current_timestamp", "from_unixtime_nanos" -> true;
                    case "from_unixtime" -> call.arguments().size() == 1;
                    case Operators.CAST -> isSessionInstant(call.arguments().getFirst());
                    case Operators.ADD, Operators.SUBTRACT ->
                        call.arguments().getLast().type() == SimpleType.INTERVAL_DAY_TO_SECOND
                                && isSessionInstant(call.arguments().getFirst());
                    default -> false;
                };
    }
}
