package dev.bobbin.testkit;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import java.util.List;

/** Builds predicates in tests. */
public final class TestPredicates {
    private TestPredicates() {}

    public static Expression call(String name, Expression... arguments) {
        return new Expression.Call(name, List.of(arguments), SimpleType.BOOLEAN);
    }

    public static Expression compare(String operator, int column, Type type, Value value) {
        return call(operator, new Expression.ColumnReference(column, type), new Expression.Literal(type, value));
    }
}
