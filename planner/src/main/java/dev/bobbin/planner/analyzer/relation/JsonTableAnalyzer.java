package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createArray;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFieldAccess;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createHasElements;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createRow;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createTransform;
import static dev.bobbin.planner.syntax.SemanticErrorCode.DUPLICATE_COLUMN_OR_PATH_NAME;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_PLAN;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.LambdaParameter;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.JsonPathCompiler;
import dev.bobbin.planner.analyzer.expression.JsonPathQuery;
import dev.bobbin.planner.analyzer.expression.SharedOperand;
import dev.bobbin.planner.analyzer.expression.SqlJsonAnalyzer;
import dev.bobbin.planner.analyzer.expression.TypeAnalyzer;
import dev.bobbin.planner.analyzer.scope.Relation;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.JsonPathInvocation;
import io.trino.sql.tree.JsonQuery;
import io.trino.sql.tree.JsonTable;
import io.trino.sql.tree.JsonTableColumnDefinition;
import io.trino.sql.tree.JsonTableDefaultPlan;
import io.trino.sql.tree.JsonTablePlan;
import io.trino.sql.tree.JsonTableSpecificPlan;
import io.trino.sql.tree.JsonValue;
import io.trino.sql.tree.NestedColumns;
import io.trino.sql.tree.OrdinalityColumn;
import io.trino.sql.tree.PlanLeaf;
import io.trino.sql.tree.PlanParentChild;
import io.trino.sql.tree.PlanSiblings;
import io.trino.sql.tree.QueryColumn;
import io.trino.sql.tree.StringLiteral;
import io.trino.sql.tree.ValueColumn;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lowers JSON_TABLE to an expression whose value is the array of its rows, and unnests that. */
final class JsonTableAnalyzer {
    /** {@code array} has a row with a field for each of {@code columns}, which are canonical names. */
    private record Rows(Expression array, List<String> columns) {}

    /** The root path or a nested one. */
    private record Path(Optional<Identifier> name, StringLiteral text, List<JsonTableColumnDefinition> columns) {
        Stream<Path> streamChildren() {
            return columns.stream()
                    .filter(NestedColumns.class::isInstance)
                    .map(NestedColumns.class::cast)
                    .map(nested -> new Path(nested.getPathName(), nested.getJsonPath(), nested.getColumns()));
        }

        Stream<JsonTableColumnDefinition> streamAllColumns() {
            return columns.stream()
                    .flatMap(column -> column instanceof NestedColumns nested
                            ? new Path(nested.getPathName(), nested.getJsonPath(), nested.getColumns())
                                    .streamAllColumns()
                            : Stream.of(column));
        }
    }

    private final JsonTable node;
    private final SequencedMap<String, Expression> variables;
    private final boolean failsOnError;

    private JsonTableAnalyzer(JsonTable node, ExpressionScope scope) {
        this.node = node;
        variables = SqlJsonAnalyzer.analyzeVariables(node.getJsonPathInvocation(), scope);
        failsOnError = node.getErrorBehavior().equals(Optional.of(JsonTable.ErrorBehavior.ERROR));
    }

    /** Returns the table's rows for each row of {@code input}. */
    static Relation analyzeJsonTable(JsonTable node, AnalyzedNode input, boolean outer, ExpressionScope scope) {
        JsonPathInvocation invocation = node.getJsonPathInvocation();
        Path root = new Path(invocation.getPathName(), invocation.getJsonPath(), node.getColumns());
        Set<String> names = new HashSet<>();
        root.streamAllColumns().map(JsonTableAnalyzer::getName).forEach(name -> {
            if (!names.add(name.getCanonicalValue())) {
                throw createError(DUPLICATE_COLUMN_OR_PATH_NAME, name, "JSON_TABLE has two columns named %s", name);
            }
        });

        JsonTableSpecificPlan plan = node.getPlan()
                .filter(JsonTableSpecificPlan.class::isInstance)
                .map(JsonTableSpecificPlan.class::cast)
                .orElse(null);
        List<String> columns = listNames(root.streamAllColumns());
        Expression array = SharedOperand.bindPathInputs(invocation, scope, inner -> {
            Expression document =
                    SqlJsonAnalyzer.analyzeInput(invocation.getInputExpression(), invocation.getInputFormat(), inner);
            Rows rows = new JsonTableAnalyzer(node, inner).evaluatePath(root, plan, document, inner);
            return createIf(
                    createIsNull(document),
                    createNull(new ArrayType(getRowType(rows, columns))),
                    arrangeColumns(rows, columns, rows, inner.lambdaDepth()));
        });
        return UnnestAnalyzer.unnestRows(input, array, columns, outer, scope.context());
    }

    /** Returns the rows for each item that the path finds in {@code context}. A null {@code plan} is the default one. */
    private Rows evaluatePath(
            Path path, @Nullable JsonTableSpecificPlan plan, Expression context, ExpressionScope scope) {
        Expression numbered = JsonPathCompiler.compilePath(path.text(), context, variables, scope)
                .createItems(failsOnError);
        ExpressionScope itemScope = scope.enterLambda(Map.of());
        Expression entry = new LambdaParameter(scope.lambdaDepth(), 0, ((ArrayType) numbered.type()).elementType());
        List<JsonTableColumnDefinition> own = path.columns().stream()
                .filter(column -> !(column instanceof NestedColumns))
                .toList();
        Rows rows = new Rows(
                createArray(List.of(createRow(own.stream()
                        .map(column -> analyzeColumn(column, entry, itemScope))
                        .toList()))),
                listNames(own.stream()));
        List<Path> children = path.streamChildren().toList();
        if (plan != null && children.isEmpty() == plan instanceof PlanParentChild) {
            throw createError(INVALID_PLAN, plan, "The PLAN clause must list the nested paths of each path");
        }
        if (!children.isEmpty()) {
            Expression item = createFieldAccess(entry, 0);
            Rows nested = plan instanceof PlanParentChild step
                    ? evaluatePlan(step.getChild(), children, item, itemScope)
                    : evaluateSiblings(children, item, itemScope);
            if (!nested.columns().containsAll(listNames(children.stream().flatMap(Path::streamAllColumns)))) {
                throw createError(INVALID_PLAN, node, "The PLAN clause must list the nested paths of each path");
            }
            nested = getParentChildType(plan) == JsonTablePlan.ParentChildPlanType.OUTER
                    ? padIfEmpty(nested, itemScope)
                    : nested;
            rows = own.isEmpty()
                    ? nested
                    : combineRows(rows, nested, JsonTablePlan.SiblingsPlanType.CROSS, itemScope.lambdaDepth());
        }
        Expression body = rows.array();
        return new Rows(
                createCall(node, "flatten", createTransform(numbered, scope.lambdaDepth(), _ -> body)), rows.columns());
    }

    private JsonTablePlan.ParentChildPlanType getParentChildType(@Nullable JsonTableSpecificPlan plan) {
        return plan instanceof PlanParentChild step
                ? step.getType()
                : node.getPlan().orElse(null) instanceof JsonTableDefaultPlan defaults
                        ? defaults.getParentChild()
                        : JsonTablePlan.ParentChildPlanType.OUTER;
    }

    private Rows evaluateSiblings(List<Path> paths, Expression item, ExpressionScope scope) {
        JsonTablePlan.SiblingsPlanType type = node.getPlan().orElse(null) instanceof JsonTableDefaultPlan defaults
                ? defaults.getSiblings()
                : JsonTablePlan.SiblingsPlanType.UNION;
        return paths.stream()
                .map(path -> evaluatePath(path, null, item, scope))
                .reduce((first, second) -> combineRows(first, second, type, scope.lambdaDepth()))
                .orElseThrow();
    }

    private Rows evaluatePlan(JsonTableSpecificPlan plan, List<Path> paths, Expression item, ExpressionScope scope) {
        if (plan instanceof PlanSiblings siblings) {
            return siblings.getSiblings().stream()
                    .map(sibling -> evaluatePlan(sibling, paths, item, scope))
                    .reduce((first, second) -> combineRows(first, second, siblings.getType(), scope.lambdaDepth()))
                    .orElseThrow();
        }
        Identifier name = (plan instanceof PlanParentChild step ? step.getParent() : (PlanLeaf) plan).getName();
        Path path = paths.stream()
                .filter(candidate -> candidate
                        .name()
                        .map(Identifier::getCanonicalValue)
                        .equals(Optional.of(name.getCanonicalValue())))
                .findFirst()
                .orElseThrow(() -> createError(INVALID_PLAN, name, "No nested path at this level is named %s", name));
        return evaluatePath(path, plan, item, scope);
    }

    private Rows padIfEmpty(Rows rows, ExpressionScope scope) {
        Expression nullRow =
                createArray(List.of(createNull(((ArrayType) rows.array().type()).elementType())));
        Expression padded = SharedOperand.bind(
                rows.array(), node, scope, (array, _) -> createIf(createHasElements(array, node), array, nullRow));
        return new Rows(padded, rows.columns());
    }

    private Rows combineRows(Rows first, Rows second, JsonTablePlan.SiblingsPlanType type, int depth) {
        List<String> columns = Stream.concat(first.columns().stream(), second.columns().stream())
                .toList();
        if (type == JsonTablePlan.SiblingsPlanType.UNION) {
            return new Rows(
                    createCall(
                            node,
                            "concat",
                            arrangeColumns(first, columns, second, depth),
                            arrangeColumns(second, columns, first, depth)),
                    columns);
        }
        // The second array is computed once, outside the lambda over the first.
        Expression pairs = createTransform(
                createArray(List.of(createRow(List.of(first.array(), second.array())))),
                depth,
                both -> createCall(
                        node,
                        "flatten",
                        createTransform(
                                createFieldAccess(both, 0),
                                depth + 1,
                                left -> createTransform(
                                        createFieldAccess(both, 1),
                                        depth + 2,
                                        right -> createRow(Stream.concat(streamFields(left), streamFields(right))
                                                .toList())))));
        return new Rows(createCall(node, "flatten", pairs), columns);
    }

    private static Stream<Expression> streamFields(Expression row) {
        return IntStream.range(0, ((RowType) row.type()).fields().size())
                .mapToObj(index -> createFieldAccess(row, index));
    }

    /** Returns the rows with the fields {@code columns}. Those of {@code others} are null. */
    private static Expression arrangeColumns(Rows rows, List<String> columns, Rows others, int depth) {
        return createTransform(
                rows.array(),
                depth,
                row -> createRow(columns.stream()
                        .map(column -> rows.columns().contains(column)
                                ? createFieldAccess(row, rows.columns().indexOf(column))
                                : createNull(getRowType(others, List.of(column))
                                        .getFieldTypes()
                                        .getFirst()))
                        .toList()));
    }

    private static RowType getRowType(Rows rows, List<String> columns) {
        List<Type> types = ((RowType) ((ArrayType) rows.array().type()).elementType()).getFieldTypes();
        return RowType.of(columns.stream()
                .map(column -> types.get(rows.columns().indexOf(column)))
                .toList());
    }

    private Expression analyzeColumn(JsonTableColumnDefinition column, Expression entry, ExpressionScope scope) {
        Expression item = createFieldAccess(entry, 0);
        return switch (column) {
            case ValueColumn value -> {
                Type type = TypeAnalyzer.analyzeType(value.getType());
                JsonValue.EmptyOrErrorBehavior onError = value.getErrorBehavior()
                        .orElse(
                                failsOnError
                                        ? JsonValue.EmptyOrErrorBehavior.ERROR
                                        : JsonValue.EmptyOrErrorBehavior.NULL);
                yield createQuery(column, value.getJsonPath(), item, scope)
                        .createValue(
                                type,
                                SqlJsonAnalyzer.analyzeDefault(
                                        value.getEmptyBehavior(), value.getEmptyDefault(), type, scope),
                                SqlJsonAnalyzer.analyzeDefault(onError, value.getErrorDefault(), type, scope),
                                scope.lambdaDepth());
            }
            case QueryColumn query ->
                SqlJsonAnalyzer.createOutput(
                        query,
                        Optional.of(query.getType()),
                        Optional.of(query.getFormat()),
                        charsetName -> createQuery(column, query.getJsonPath(), item, scope)
                                .createText(
                                        query.getWrapperBehavior(),
                                        query.getQuotesBehavior(),
                                        query.getEmptyBehavior(),
                                        query.getErrorBehavior()
                                                .orElse(
                                                        failsOnError
                                                                ? JsonQuery.EmptyOrErrorBehavior.ERROR
                                                                : JsonQuery.EmptyOrErrorBehavior.NULL),
                                        charsetName));
            default -> createFieldAccess(entry, 1);
        };
    }

    private JsonPathQuery createQuery(
            JsonTableColumnDefinition column, Optional<StringLiteral> path, Expression item, ExpressionScope scope) {
        StringLiteral text = path.orElseGet(() -> new StringLiteral(
                column.getLocation().orElseThrow(),
                "lax $.\"" + getName(column).getCanonicalValue().replace("\"", "\"\"") + "\""));
        return JsonPathCompiler.compilePath(text, item, variables, scope);
    }

    private static List<String> listNames(Stream<JsonTableColumnDefinition> columns) {
        return columns.map(column -> getName(column).getCanonicalValue()).toList();
    }

    private static Identifier getName(JsonTableColumnDefinition column) {
        return switch (column) {
            case ValueColumn value -> value.getName();
            case QueryColumn query -> query.getName();
            default -> ((OrdinalityColumn) column).getName();
        };
    }
}
