package dev.bobbin.spi.scan;

import com.google.common.primitives.Ints;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Prunes with any conjunct of a filter, by evaluating it where all of its columns are constant, as partition keys are. */
public final class PartitionPruner {
    private record Conjunct(Expression predicate, int[] columns, Map<List<Value>, Optional<Boolean>> results) {}

    private final List<Conjunct> conjuncts;
    private final EvaluationContext context;

    public PartitionPruner(Expression filter, Session session) {
        context = new EvaluationContext(session, 0);
        conjuncts = Expressions.splitConjuncts(filter).stream()
                .filter(CallProperties::isDeterministic)
                .map(conjunct -> new Conjunct(
                        conjunct,
                        Expressions.getReferencedColumns(conjunct).stream().toArray(),
                        new HashMap<>()))
                .toList();
    }

    /** @param constants returns a column's only value, or empty if it may have several */
    public boolean mayMatch(IntFunction<Optional<Value>> constants) {
        return conjuncts.stream()
                .allMatch(conjunct -> evaluateConjunct(conjunct, constants).orElse(true));
    }

    /** Returns whether {@code constants} alone make a deterministic filter true. */
    public boolean alwaysMatches(IntFunction<Optional<Value>> constants) {
        return conjuncts.stream()
                .allMatch(conjunct -> evaluateConjunct(conjunct, constants).orElse(false));
    }

    private Optional<Boolean> evaluateConjunct(Conjunct conjunct, IntFunction<Optional<Value>> constants) {
        List<Value> values = IntStream.of(conjunct.columns())
                .mapToObj(constants)
                .flatMap(Optional::stream)
                .toList();
        return values.size() == conjunct.columns().length
                ? conjunct.results().computeIfAbsent(values, _ -> evaluateConstant(conjunct, values))
                : Optional.empty();
    }

    private Optional<Boolean> evaluateConstant(Conjunct conjunct, List<Value> values) {
        Expression bound = Expressions.replaceColumns(
                conjunct.predicate(),
                column -> new Expression.Literal(
                        column.type(), values.get(Ints.indexOf(conjunct.columns(), column.index()))));
        try {
            return Optional.of(
                    ExpressionCompiler.evaluateConstant(bound, context).equals(Value.of(true)));
        } catch (BobbinException _) {
            // The scan raises the error if a row reaches this conjunct.
            return Optional.empty();
        }
    }
}
