package dev.bobbin.gateway.routing;

import dev.bobbin.core.id.QueryId;
import io.trino.sql.tree.Call;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.Execute;
import io.trino.sql.tree.ExecuteImmediate;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.GenericLiteral;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.StringLiteral;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The procedures of {@code system.runtime} that the gateway recognizes, because their first argument decides where the call goes.
 */
public enum RuntimeProcedure {
    KILL_QUERY("query_id"),
    /** Continues a failed query, on the cluster that has its saved stages. */
    RESUME_QUERY("query_id"),
    /** Returns the result of an earlier query. */
    ATTACH_QUERY("query_id"),
    /** Starts a statement as a detached query, and returns its ID. */
    SUBMIT_QUERY("statement");

    /** A call with the parameter values of its {@code EXECUTE}. */
    record BoundCall(Call call, List<Expression> parameters) {
        Expression getValue(CallArgument argument) {
            return argument.getValue() instanceof Parameter parameter && parameter.getId() < parameters.size()
                    ? parameters.get(parameter.getId())
                    : argument.getValue();
        }
    }

    private final String parameterName;
    private final Pattern namePattern = Pattern.compile(name(), Pattern.CASE_INSENSITIVE);

    RuntimeProcedure(String parameterName) {
        this.parameterName = parameterName;
    }

    public boolean isCalled(String sql, Map<String, String> preparedStatements) {
        return findCall(sql, preparedStatements).isPresent();
    }

    /** Like {@link #findArgument}, but also empty if the argument is not a query ID. */
    public Optional<QueryId> findQueryId(String sql, Map<String, String> preparedStatements) {
        return findArgument(sql, preparedStatements).filter(QueryId::isValid).map(QueryId::new);
    }

    /** Returns empty unless {@code sql} calls this procedure, directly or prepared, and the first argument is a string literal. */
    public Optional<String> findArgument(String sql, Map<String, String> preparedStatements) {
        return findExpression(sql, preparedStatements).flatMap(RuntimeProcedure::findText);
    }

    /** Returns the value of {@code 'text'} or {@code VARCHAR 'text'}. */
    static Optional<String> findText(Expression value) {
        return switch (value) {
            case StringLiteral literal -> Optional.of(literal.getValue());
            case GenericLiteral literal
            when literal.getType().equalsIgnoreCase("varchar") -> Optional.of(literal.getValue());
            default -> Optional.empty();
        };
    }

    /** Returns whether {@code sql} calls this procedure with a first argument that only a cluster can evaluate. */
    public boolean hasComputedArgument(String sql, Map<String, String> preparedStatements) {
        return findExpression(sql, preparedStatements)
                .filter(value -> !(value instanceof Literal || value instanceof Parameter))
                .isPresent();
    }

    private Optional<Expression> findExpression(String sql, Map<String, String> preparedStatements) {
        return findCall(sql, preparedStatements).flatMap(this::findFirstArgument);
    }

    Optional<BoundCall> findCall(String sql, Map<String, String> preparedStatements) {
        if (Stream.concat(Stream.of(sql), preparedStatements.values().stream()).noneMatch(namePattern.asPredicate())) {
            return Optional.empty();
        }
        return CallParser.parseCall(sql).flatMap(statement -> switch (statement) {
            case ExecuteImmediate execute ->
                CallParser.parseCall(execute.getStatement().getValue())
                        .flatMap(call -> findInCall(call, execute.getParameters()));
            case Execute execute ->
                Optional.ofNullable(preparedStatements.get(execute.getName().getValue()))
                        .flatMap(CallParser::parseCall)
                        .flatMap(call -> findInCall(call, execute.getParameters()));
            default -> findInCall(statement, List.of());
        });
    }

    private Optional<BoundCall> findInCall(Statement statement, List<Expression> parameters) {
        if (!(statement instanceof Call call) || !isCalledBy(call)) {
            return Optional.empty();
        }
        return Optional.of(new BoundCall(call, parameters));
    }

    private Optional<Expression> findFirstArgument(BoundCall bound) {
        return bound.call().getArguments().stream()
                .filter(argument -> argument.getName()
                        .map(name -> name.getValue().equalsIgnoreCase(parameterName))
                        .orElse(true))
                .findFirst()
                .map(bound::getValue);
    }

    /** A cluster or {@link KillCallValidator} validates a call of {@code kill_query} or {@code resume_query}. The gateway runs the others itself, so they must match exactly. */
    private boolean isCalledBy(Call call) {
        return (this == KILL_QUERY || this == RESUME_QUERY)
                ? name().equalsIgnoreCase(call.getName().getSuffix())
                : call.getName().toString().equalsIgnoreCase("system.runtime." + name())
                        && call.getArguments().size() == 1;
    }
}
