package dev.bobbin.gateway.routing;

import com.google.common.collect.Iterables;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.NullLiteral;
import io.trino.sql.tree.QualifiedName;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Validates a call of {@code kill_query} that the gateway runs itself, so that no planner sees it. It evaluates no expression. */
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
        Set<String> boundNames = new HashSet<>();
        for (CallArgument argument : bound.call().getArguments()) {
            String name = argument.getName()
                    .map(identifier -> identifier.getValue().toLowerCase(Locale.ROOT))
                    .orElse(Iterables.get(PARAMETER_NAMES, boundNames.size(), ""));
            if (!PARAMETER_NAMES.contains(name) || !boundNames.add(name)) {
                throw new BobbinException(
                        StandardErrorCode.INVALID_ARGUMENTS, "The procedure takes the arguments " + PARAMETER_NAMES);
            }
            if (bound.getValue(argument) instanceof Literal value
                    && !(value instanceof NullLiteral)
                    && RuntimeProcedure.findText(value).isEmpty()) {
                throw new BobbinException(
                        StandardErrorCode.TYPE_MISMATCH, "The argument %s must be a varchar".formatted(name));
            }
        }
    }

    private static boolean isInRuntimeSchema(QualifiedName name, Session session) {
        List<String> parts = name.getParts().reversed();
        return parts.size() <= 3
                && "runtime".equalsIgnoreCase(parts.size() > 1 ? parts.get(1) : session.schema())
                && "system".equalsIgnoreCase(parts.size() > 2 ? parts.get(2) : session.catalog());
    }
}
