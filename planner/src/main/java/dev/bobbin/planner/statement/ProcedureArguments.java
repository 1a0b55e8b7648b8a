package dev.bobbin.planner.statement;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.core.error.StandardErrorCode.INVALID_PROCEDURE_ARGUMENT;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The constant arguments of CALL or ALTER TABLE EXECUTE, by name or by position. */
final class ProcedureArguments {
    private final Map<String, CallArgument> argumentsByName = new HashMap<>();
    private final Node call;
    private final AnalysisContext context;

    ProcedureArguments(List<CallArgument> arguments, List<String> parameters, Node call, AnalysisContext context) {
        this.call = call;
        this.context = context;
        for (CallArgument argument : arguments) {
            String parameter = argument.getName()
                    .map(NameAnalyzer::getLowerCaseName)
                    .orElse(Iterables.get(parameters, argumentsByName.size(), ""));
            if (!parameters.contains(parameter) || argumentsByName.put(parameter, argument) != null) {
                throw createError(INVALID_ARGUMENTS, argument, "The procedure takes the arguments %s", parameters);
            }
        }
    }

    Optional<String> findText(String parameter) {
        return findValue(parameter, VarcharType.VARCHAR).map(Value::toString);
    }

    String getName(String parameter) {
        return findText(parameter)
                .filter(text -> !text.isEmpty())
                .orElseThrow(() -> createError(INVALID_PROCEDURE_ARGUMENT, call, "%s is required", parameter));
    }

    /** Returns nothing for an omitted or null argument. */
    Optional<Value> findValue(String parameter, Type type) {
        return Optional.ofNullable(argumentsByName.get(parameter))
                .map(argument -> {
                    Expression expression =
                            ExpressionAnalyzer.analyzeConstant(argument.getValue(), context, "A procedure argument");
                    return context.evaluate(ExpressionFactory.coerce(expression, type, argument, parameter));
                })
                .filter(value -> !Value.isNull(value));
    }
}
