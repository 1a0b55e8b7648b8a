package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.Optional;

/** Extracts facts from a scan's filter. */
public final class Predicates {
    private Predicates() {}

    /**
     * Returns the only values that {@code column} can have in a row that passes {@code filter}, or empty if no
     * conjunct of the form {@code column = literal} or {@code column IN (literals)} restricts it.
     */
    public static Optional<List<Value>> findAllowedValues(Expression filter, int column) {
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            if (!(conjunct instanceof Expression.Call call)) {
                continue;
            }
            List<Expression> arguments = call.arguments();
            if (call.name().equals(Operators.EQUAL) && arguments.getFirst() instanceof Expression.Literal) {
                arguments = arguments.reversed();
            }
            if ((call.name().equals(Operators.EQUAL) || call.name().equals(Operators.IN))
                    && arguments.getFirst() instanceof Expression.ColumnReference reference
                    && reference.index() == column
                    && arguments.stream().skip(1).allMatch(Expression.Literal.class::isInstance)) {
                return Optional.of(arguments.stream()
                        .skip(1)
                        .map(argument -> ((Expression.Literal) argument).value())
                        .filter(value -> !Value.isNull(value))
                        .distinct()
                        .toList());
            }
        }
        return Optional.empty();
    }
}
