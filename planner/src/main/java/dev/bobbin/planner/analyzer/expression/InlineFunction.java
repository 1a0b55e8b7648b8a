package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_RETURN;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.functions.kernel.FunctionErrorCode;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DeclaredFunction;
import dev.bobbin.planner.analyzer.scope.Scope;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.FunctionSpecification;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.NullInputCharacteristic;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A function of a WITH FUNCTION clause. Each call is replaced by the body, whose statements become one expression. */
public final class InlineFunction {
    private final FunctionSpecification node;
    private final Scope declarationScope;
    private final List<Type> parameterTypes;
    private final Type returnType;

    private InlineFunction(FunctionSpecification node, Scope declarationScope) {
        this.node = node;
        this.declarationScope = declarationScope;
        parameterTypes = node.getParameters().stream()
                .map(parameter -> TypeAnalyzer.analyzeType(parameter.getType()))
                .toList();
        returnType = TypeAnalyzer.analyzeType(node.getReturnsClause().getReturnType());
    }

    /** Returns {@code scope} with the function, whose body can call the earlier functions only. */
    public static Scope declareFunction(FunctionSpecification node, Scope scope, AnalysisContext context) {
        if (node.getStatement().isEmpty()) {
            throw createNotSupportedError(node, "A function in another language than SQL");
        }
        InlineFunction function = new InlineFunction(node, scope);
        function.expandBody(
                context.createSymbols(function.parameterTypes), ExpressionScope.of(context, scope, "A function"));
        return scope.withFunction(new DeclaredFunction(node, scope));
    }

    /** Returns null if no inline function has the name and takes the arguments. The most specific overload is chosen. */
    static @Nullable Expression expandCall(FunctionCall call, ExpressionScope scope) {
        List<InlineFunction> candidates = scope.names().listFunctions().stream()
                .filter(function -> function.node().getName().equals(call.getName()))
                .map(function -> new InlineFunction(function.node(), function.scope()))
                .toList();
        if (candidates.isEmpty() || call.getWindow().isPresent() || call.hasNamedArguments()) {
            return null;
        }
        List<Expression> arguments = ExpressionAnalyzer.analyzeAll(call.argumentValues(), scope);
        List<Type> types = Expressions.getTypes(arguments);

        InlineFunction function = selectOverload(candidates, types, call);
        return function == null
                ? null
                : function.expandBody(ExpressionFactory.castAll(arguments, function.parameterTypes), scope);
    }

    private static @Nullable InlineFunction selectOverload(
            List<InlineFunction> candidates, List<Type> types, FunctionCall call) {
        List<InlineFunction> applicable = candidates.stream()
                .filter(function -> function.acceptsTypes(types))
                .toList();
        if (applicable.isEmpty()) {
            return null;
        }
        return Stream.concat(
                        applicable.stream().filter(function -> function.parameterTypes.equals(types)),
                        applicable.stream()
                                .filter(function -> applicable.stream()
                                        .allMatch(other -> other.acceptsTypes(function.parameterTypes))))
                .findFirst()
                .orElseThrow(() -> createError(
                        FunctionErrorCode.AMBIGUOUS_FUNCTION_CALL,
                        call,
                        "Arguments of types %s fit the overloads %s of %s equally; cast them",
                        types,
                        applicable.stream()
                                .map(function -> function.parameterTypes)
                                .toList(),
                        call.getName()));
    }

    private boolean acceptsTypes(List<Type> types) {
        return TypeCoercion.canCoerce(RowType.of(types), RowType.of(parameterTypes));
    }

    private Expression expandBody(List<? extends Expression> arguments, ExpressionScope callScope) {
        ExpressionScope bodyScope = new ExpressionScope(
                callScope.context(),
                declarationScope,
                "A function",
                null,
                null,
                Map.of(),
                callScope.lambdaDepth(),
                ExpressionInterceptor.NONE);
        return bindParameters(arguments, 0, new FunctionVariables(Map.of(), bodyScope));
    }

    /** Returns the body, with the parameters from {@code index} on added to {@code variables}. */
    private Expression bindParameters(List<? extends Expression> arguments, int index, FunctionVariables variables) {
        if (index < arguments.size()) {
            return variables.assignValue(
                    getParameterName(index), arguments.get(index), next -> bindParameters(arguments, index + 1, next));
        }
        Expression body = new FunctionBody(returnType, UnaryOperator.identity())
                .translateStatements(List.of(node.getStatement().orElseThrow()), variables, _ -> {
                    throw createError(
                            MISSING_RETURN, node, "Function %s must end with a RETURN statement", node.getName());
                });
        if (node.getRoutineCharacteristics().stream()
                .anyMatch(each -> each instanceof NullInputCharacteristic nulls && !nulls.isCalledOnNull())) {
            for (int parameter = 0; parameter < arguments.size(); parameter++) {
                body = createIf(
                        createIsNull(variables.analyze(getParameterName(parameter))), createNull(returnType), body);
            }
        }
        return body;
    }

    private Identifier getParameterName(int index) {
        return node.getParameters()
                .get(index)
                .getName()
                .orElseThrow(() -> createError(INVALID_ARGUMENTS, node, "Each parameter of a function needs a name"));
    }
}
