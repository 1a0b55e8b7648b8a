package dev.bobbin.functions.expression;

import com.google.common.collect.Streams;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.stream.Stream;

/** A call of {@link Operators#IN_SESSION}. The optimizer neither folds nor rewrites the inner {@code call} with the session's zone or locale. */
public record SessionOverride(String timeZone, String locale, Call call) {
    private static final int FIRST_ARGUMENT_INDEX = 3;

    static SessionOverride parse(Call wrapper) {
        List<String> texts = wrapper.arguments().stream()
                .limit(FIRST_ARGUMENT_INDEX)
                .map(text -> ((Literal) text).value().toString())
                .toList();
        return new SessionOverride(
                texts.get(0),
                texts.get(1),
                new Call(
                        texts.get(2),
                        wrapper.arguments()
                                .subList(
                                        FIRST_ARGUMENT_INDEX,
                                        wrapper.arguments().size()),
                        wrapper.type()));
    }

    public Call toCall() {
        return new Call(
                Operators.IN_SESSION,
                Stream.concat(
                                Stream.of(timeZone, locale, call.name())
                                        .map(text -> new Literal(VarcharType.VARCHAR, Value.of(text))),
                                call.arguments().stream())
                        .toList(),
                call.type());
    }

    /** The arguments keep the session of {@code factory}, since the optimizer may have substituted a user's expressions for them. */
    CompiledExpression compile(EvaluatorFactory factory, EvaluationContext context) {
        List<CompiledExpression> arguments =
                call.arguments().stream().map(factory::create).toList();
        List<Expression> columns = Streams.mapWithIndex(
                        call.arguments().stream(),
                        (argument, index) -> argument instanceof Literal
                                ? argument
                                : new ColumnReference((int) index, argument.type()))
                .toList();
        CompiledExpression inner = new EvaluatorFactory(new EvaluationContext(
                        context.session().withTimeZoneAndLocale(timeZone, locale), context.randomSeed()))
                .create(new Call(call.name(), columns, call.type()));
        return input -> inner.evaluate(new Batch(
                input.rowCount(),
                arguments.stream().map(argument -> argument.evaluate(input)).toArray(Vector[]::new)));
    }
}
