package dev.bobbin.gateway.routing;

import com.google.common.collect.Iterables;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.Cast;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.NullLiteral;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.StringLiteral;
import io.trino.sql.util.AstUtils;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Validates a call of {@code kill_query} that the gateway runs itself, so that no planner sees it. It evaluates no expression, and so accepts only those that cannot fail. */
public final class KillCallValidator {
    private static final List<String> PARAMETER_NAMES = List.of("query_id", "message");

    private KillCallValidator() {}

    /** @throws BobbinException if the call in {@code statement} names another schema or has invalid arguments */
    public static void validateCall(ClientStatement statement) {
        RuntimeProcedure.BoundCall bound = RuntimeProcedure.KILL_QUERY
                .findCall(statement.sql(), statement.session().preparedStatements())
                .orElseThrow();
        if (!isInRuntimeSchema(bound.call().getName(), statement.session())) {
            throw new BobbinException(
                    StandardErrorCode.PROCEDURE_NOT_FOUND,
                    "Procedure not registered: " + bound.call().getName());
        }
        checkParameterCount(bound);
        Set<String> boundNames = new HashSet<>();
        for (CallArgument argument : bound.call().getArguments()) {
            String name = argument.getName()
                    .map(identifier -> identifier.getValue().toLowerCase(Locale.ROOT))
                    .orElse(Iterables.get(PARAMETER_NAMES, boundNames.size(), ""));
            if (!PARAMETER_NAMES.contains(name) || !boundNames.add(name)) {
                throw new BobbinException(
                        StandardErrorCode.INVALID_ARGUMENTS, "The procedure takes the arguments " + PARAMETER_NAMES);
            }
            checkText(name, argument.getValue(), bound.parameters());
        }
    }

    private static void checkParameterCount(RuntimeProcedure.BoundCall bound) {
        long expectedCount = bound.call().getArguments().stream()
                .flatMap(argument -> AstUtils.preOrder(argument.getValue()))
                .filter(Parameter.class::isInstance)
                .count();
        if (expectedCount != bound.parameters().size()) {
            throw new BobbinException(
                    StandardErrorCode.INVALID_PARAMETER_USAGE,
                    "Incorrect number of parameters: expected %s but found %s"
                            .formatted(expectedCount, bound.parameters().size()));
        }
    }

    private static void checkText(String name, Expression value, List<Expression> parameters) {
        switch (value) {
            case Parameter parameter
            when parameter.getId() < parameters.size() -> checkText(name, parameters.get(parameter.getId()), List.of());
            case NullLiteral _, CurrentUser _ -> {}
            case Literal literal -> {
                if (RuntimeProcedure.findText(literal).isEmpty()) {
                    throw new BobbinException(
                            StandardErrorCode.TYPE_MISMATCH, "The argument %s must be a varchar".formatted(name));
                }
            }
            case Cast cast
            when cast.getType().toString().equalsIgnoreCase("varchar")
                    && (cast.getExpression() instanceof NullLiteral
                            || cast.getExpression() instanceof StringLiteral
                            || cast.getExpression() instanceof LongLiteral) -> {}
            case FunctionCall call
            when call.getName().toString().equalsIgnoreCase("concat")
                    && call.getArguments().size() > 1 ->
                call.getArguments().forEach(part -> checkText(name, part.getValue(), parameters));
            default ->
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "The gateway runs this call of kill_query itself, so the argument %s must be a string literal, a parameter, current_user or a concatenation of those"
                                .formatted(name));
        }
    }

    private static boolean isInRuntimeSchema(QualifiedName name, Session session) {
        List<String> parts = name.getParts().reversed();
        return parts.size() <= 3
                && "runtime".equalsIgnoreCase(parts.size() > 1 ? parts.get(1) : session.schema())
                && "system".equalsIgnoreCase(parts.size() > 2 ? parts.get(2) : session.catalog());
    }
}
