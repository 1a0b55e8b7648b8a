package dev.bobbin.planner.logical;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.aggregate.SumStates;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A sum as an aggregation that cannot overflow, for the groups that a plan merges or drops before they reach a result. */
public record DeferredSum(Aggregation state, Type resultType) {
    /** Returns nothing unless {@code aggregation} is a sum that can overflow. */
    public static Optional<DeferredSum> find(Aggregation aggregation, ColumnAllocator allocator) {
        List<Type> types = Expressions.getTypes(aggregation.arguments());
        if (!aggregation.name().equals(AggregateNames.SUM) || !SumStates.canOverflow(types.getFirst())) {
            return Optional.empty();
        }
        Aggregation state = new Aggregation(
                allocator.allocate(FunctionRegistry.findOverload(SumStates.SUM_STATE, types)
                        .returnType()),
                SumStates.SUM_STATE,
                aggregation.arguments(),
                aggregation.filter(),
                aggregation.distinct(),
                List.of());
        return Optional.of(new DeferredSum(state, aggregation.output().type()));
    }

    /** Returns {@code aggregations} with states for the sums that can overflow, and adds to {@code results} the definitions of those sums. */
    public static List<Aggregation> replaceSums(
            List<Aggregation> aggregations, ColumnAllocator allocator, List<Assignment> results) {
        List<Aggregation> replaced = new ArrayList<>();
        for (Aggregation aggregation : aggregations) {
            Optional<DeferredSum> found = find(aggregation, allocator);
            found.ifPresent(
                    sum -> results.add(new Assignment(aggregation.output(), sum.getResult(sum.state.output()))));
            replaced.add(found.map(DeferredSum::state).orElse(aggregation));
        }
        return replaced;
    }

    /** Returns the sum whose state is in {@code column}. The expression fails if the sum overflows. */
    public Expression getResult(ColumnReference column) {
        if (resultType instanceof DecimalType) {
            return new Call(SumStates.SUM_RESULT, List.of(column), resultType);
        }
        Expression integer = Calls.cast(column, SimpleType.BIGINT);
        return resultType == SimpleType.BIGINT
                ? integer
                : new Call(Operators.MULTIPLY, List.of(new Literal(resultType, Value.of(1L)), integer), resultType);
    }
}
