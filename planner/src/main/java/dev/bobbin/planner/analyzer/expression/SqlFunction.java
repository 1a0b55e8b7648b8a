package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_RETURN;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.functions.kernel.FunctionErrorCode;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DeclaredFunction;
import dev.bobbin.planner.analyzer.scope.NameContext;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.planner.metadata.StoredFunctions;
import dev.bobbin.planner.metadata.TableName;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.FunctionSpecification;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NullInputCharacteristic;
import io.trino.sql.tree.ParameterDeclaration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stored function, or one of a WITH FUNCTION clause. Each call is replaced by the body, whose statements become one expression. */
public final class SqlFunction {
    private final FunctionSpecification node;
    private final Scope declarationScope;
    private final List<Type> parameterTypes;
    private final Type returnType;

    private SqlFunction(FunctionSpecification node, Scope declarationScope) {
        this.node = node;
        this.declarationScope = declarationScope;
        parameterTypes = analyzeTypes(node.getParameters());
        returnType = TypeAnalyzer.analyzeType(node.getReturnsClause().getReturnType());
    }

    public static List<Type> analyzeTypes(List<ParameterDeclaration> parameters) {
        return parameters.stream()
                .map(parameter -> TypeAnalyzer.analyzeType(parameter.getType()))
                .toList();
    }

    /** Returns {@code scope} with the function, whose body can call the earlier functions only. */
    public static Scope declareFunction(FunctionSpecification node, Scope scope, AnalysisContext context) {
        analyzeBody(node, scope, context);
        return scope.withFunction(new DeclaredFunction(node, scope));
    }

    /** Returns the body of a new stored function, analyzed as its calls will be. */
    public static Expression analyzeDefinition(TableName name, FunctionSpecification node, AnalysisContext context) {
        return new SqlFunction(node, Scope.createRoot())
                .analyzeAsStored(name, node, context, () -> analyzeBody(node, Scope.createRoot(), context));
    }

    private static Expression analyzeBody(FunctionSpecification node, Scope scope, AnalysisContext context) {
        if (node.getStatement().isEmpty()) {
            throw createNotSupportedError(node, "A function in another language than SQL");
        }
        SqlFunction function = new SqlFunction(node, scope);
        return function.expandBody(
                context.createSymbols(function.parameterTypes), ExpressionScope.of(context, scope, "A function"));
    }

    /** Returns null if no inline function has the name and takes the arguments. The most specific overload is chosen. */
    static @Nullable Expression expandCall(FunctionCall call, ExpressionScope scope) {
        List<SqlFunction> candidates = scope.names().listFunctions().stream()
                .filter(function -> function.node().getName().equals(call.getName()))
                .map(function -> new SqlFunction(function.node(), function.scope()))
                .toList();
        if (candidates.isEmpty() || !isPlainCall(call)) {
            return null;
        }
        List<Expression> arguments = ExpressionAnalyzer.analyzeAll(call.argumentValues(), scope);
        List<Type> types = Expressions.getTypes(arguments);

        SqlFunction function = selectOverload(candidates, types, call);
        return function == null
                ? null
                : function.expandBody(ExpressionFactory.castAll(arguments, function.parameterTypes), scope);
    }

    /** Returns null if no stored function that the user may call has the name. The first schema of the path that has it is used. */
    static @Nullable Expression expandStoredCall(FunctionCall call, ExpressionScope scope) {
        AnalysisContext context = scope.context();
        StoredFunctions functions = context.getResolver().metadata().getFunctions();
        List<TableName> candidates =
                functions.listCandidates(call.getName(), context.getNames().session());
        for (TableName name : candidates) {
            List<SqlFunction> overloads = context.findFunctions(name).stream()
                    .map(stored -> new SqlFunction(stored.specification(), Scope.createRoot()))
                    .toList();
            if (overloads.isEmpty()) {
                continue;
            }
            if (candidates.subList(0, candidates.indexOf(name)).stream().anyMatch(functions::isDenied)) {
                throw createError(
                        StandardErrorCode.PERMISSION_DENIED,
                        call,
                        "Access Denied: the name %s means a function of an earlier schema of sql.path than %s",
                        call.getName(),
                        name.getSchemaName());
            }
            if (call.getName().getPrefix().isEmpty()) {
                context.recordSource(RefreshSources::addFunctionPath);
            }
            if (!isPlainCall(call)) {
                throw createNotSupportedError(
                        call, "A named argument, or a clause of an aggregate or window function, in a call of " + name);
            }
            List<Expression> arguments = ExpressionAnalyzer.analyzeAll(call.argumentValues(), scope);
            List<Type> types = Expressions.getTypes(arguments);
            SqlFunction function = selectOverload(overloads, types, call);
            if (function == null) {
                throw createError(
                        StandardErrorCode.FUNCTION_NOT_FOUND,
                        call,
                        "Unexpected parameters %s for function %s. Expected one of %s",
                        types,
                        name,
                        overloads.stream().map(each -> each.parameterTypes).toList());
            }
            return function.analyzeAsStored(
                    name,
                    call,
                    context,
                    () -> function.expandBody(ExpressionFactory.castAll(arguments, function.parameterTypes), scope));
        }
        return null;
    }

    /** The names in the body belong to the function's catalog, whatever the caller's is. */
    private Expression analyzeAsStored(
            TableName name, Node location, AnalysisContext context, Supplier<Expression> analysis) {
        NameContext outer = context.getNames();
        TableName overload = StoredFunctions.getViewName(name, parameterTypes);
        if (outer.enclosingViews().contains(overload)) {
            throw createNotSupportedError(location, "The recursive function " + name);
        }
        return context.analyzeWithNames(
                outer.enterView(overload, outer.session().withSchema(name.catalog(), name.schema()), null), analysis);
    }

    private static boolean isPlainCall(FunctionCall call) {
        return call.getWindow().isEmpty()
                && !call.hasNamedArguments()
                && !call.isDistinct()
                && call.getFilter().isEmpty()
                && call.getOrderBy().isEmpty();
    }

    private static @Nullable SqlFunction selectOverload(
            List<SqlFunction> candidates, List<Type> types, FunctionCall call) {
        List<SqlFunction> applicable = candidates.stream()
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
        if (index == arguments.size()) {
            return FunctionBody.of(returnType)
                    .translateStatements(List.of(node.getStatement().orElseThrow()), variables, _ -> {
                        throw createError(
                                MISSING_RETURN, node, "Function %s must end with a RETURN statement", node.getName());
                    });
        }
        boolean returnsNullOnNull = node.getRoutineCharacteristics().stream()
                .anyMatch(each -> each instanceof NullInputCharacteristic nulls && !nulls.isCalledOnNull());
        return variables.assignValue(getParameterName(index), arguments.get(index), next -> {
            Expression rest = bindParameters(arguments, index + 1, next);
            return returnsNullOnNull
                    ? createIf(createIsNull(next.analyze(getParameterName(index))), createNull(returnType), rest)
                    : rest;
        });
    }

    private Identifier getParameterName(int index) {
        return node.getParameters()
                .get(index)
                .getName()
                .orElseThrow(() -> createError(INVALID_ARGUMENTS, node, "Each parameter of a function needs a name"));
    }
}
