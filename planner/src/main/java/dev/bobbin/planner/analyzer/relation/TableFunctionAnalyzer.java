package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.FUNCTION_NOT_FOUND;
import static dev.bobbin.core.error.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.cast;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createBigint;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_ARGUMENT;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.TableVersion.Changes.Part;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.TableFunctionArgument;
import io.trino.sql.tree.TableFunctionDescriptorArgument;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableFunctionTableArgument;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes the table functions {@code sequence}, {@code exclude_columns} and {@code table_changes}. */
final class TableFunctionAnalyzer {
    private static final long MAX_SEQUENCE_LENGTH = 1_000_000_000;

    /** Each level of the sequence has at most 10,000 elements, which is the limit of the scalar function. */
    private static final List<Long> SEQUENCE_STRIDES = List.of(100_000_000L, 10_000L, 1L);

    private TableFunctionAnalyzer() {}

    static Relation analyzeTableFunction(TableFunctionInvocation node, Scope scope, AnalysisContext context) {
        context.addRelations(1, node);
        return switch (node.getName().toString().replaceFirst("^system\\.builtin\\.", "")) {
            case "sequence" -> analyzeSequence(node, context);
            case "exclude_columns" -> analyzeExcludeColumns(node, scope, context);
            case String name
            when name.matches("([^.]+\\.)?system\\.table_changes") -> analyzeTableChanges(node, context);
            default ->
                throw createError(FUNCTION_NOT_FOUND, node, "Table function '%s' not registered", node.getName());
        };
    }

    private static Map<String, Node> bindArguments(
            TableFunctionInvocation node, List<String> parameterNames, String... requiredNames) {
        Map<String, Node> arguments = new HashMap<>();
        for (TableFunctionArgument argument : node.getArguments()) {
            String name = argument.getName()
                    .map(Identifier::getCanonicalValue)
                    .orElse(arguments.size() < parameterNames.size() ? parameterNames.get(arguments.size()) : "");
            if (!parameterNames.contains(name) || arguments.put(name, argument.getValue()) != null) {
                throw createError(
                        INVALID_FUNCTION_ARGUMENT,
                        argument,
                        "%s takes each of the arguments %s at most once, and no other",
                        node.getName(),
                        parameterNames);
            }
        }
        for (String name : requiredNames) {
            if (!arguments.containsKey(name)) {
                throw createError(MISSING_ARGUMENT, node, "%s needs the argument %s", node.getName(), name);
            }
        }
        return arguments;
    }

    private static Relation analyzeSequence(TableFunctionInvocation node, AnalysisContext context) {
        Map<String, Node> arguments = bindArguments(node, List.of("START", "STOP", "STEP"), "STOP");
        long start = evaluateBigint(arguments.get("START"), 0, context);
        long stop = evaluateBigint(arguments.get("STOP"), 0, context);
        long step = evaluateBigint(arguments.get("STEP"), 1, context);
        BigInteger distance = BigInteger.valueOf(stop).subtract(BigInteger.valueOf(start));
        if (step == 0 || distance.signum() == -Long.signum(step)) {
            throw createError(
                    INVALID_FUNCTION_ARGUMENT, node, "A step of %s does not lead from %s to %s", step, start, stop);
        }
        BigInteger lastIndex = distance.divide(BigInteger.valueOf(step));
        if (lastIndex.compareTo(BigInteger.valueOf(MAX_SEQUENCE_LENGTH)) >= 0) {
            throw createError(INVALID_FUNCTION_ARGUMENT, node, "A sequence has at most %s rows", MAX_SEQUENCE_LENGTH);
        }
        Relation level = new Relation(AnalyzedNode.SINGLE_ROW, List.of());
        Expression index = createBigint(0);
        long span = MAX_SEQUENCE_LENGTH;
        for (long stride : SEQUENCE_STRIDES) {
            Expression end = createCall(
                    node,
                    "least",
                    createCall(node, Operators.ADD, index, createBigint(span - 1)),
                    createBigint(lastIndex.longValue()));
            PlanBuilder indexes = new PlanBuilder(level.node(), context);
            ColumnReference array = indexes.addColumn(createCall(node, "sequence", index, end, createBigint(stride)));
            ColumnReference element = context.createSymbol(SimpleType.BIGINT);
            level = level.withNode(
                    new AnalyzedNode.Unnest(indexes.build(), List.of(array), List.of(element), false, false));
            index = element;
            span = stride;
        }
        // The product overflows if the sequence spans more than half of all BIGINT values.
        Expression offset = createCall(
                node,
                Operators.MULTIPLY,
                index,
                distance.bitLength() < Long.SIZE
                        ? createBigint(step)
                        : cast(createBigint(step), new DecimalType(19, 0)));
        AnalyzedNode values = PlanBuilder.project(
                level.node(),
                List.of(cast(createCall(node, Operators.ADD, createBigint(start), offset), SimpleType.BIGINT)),
                context);
        return new Relation(
                values, List.of(Field.of("sequential_number", values.outputs().getFirst())));
    }

    private static long evaluateBigint(@Nullable Node node, long defaultValue, AnalysisContext context) {
        return node == null
                ? defaultValue
                : ((Value.LongValue) evaluateArgument(node, SimpleType.BIGINT, context)).value();
    }

    private static Value evaluateArgument(Node node, Type type, AnalysisContext context) {
        String description = "An argument of a table function";
        Expression value = ExpressionFactory.coerce(
                ExpressionAnalyzer.analyzeConstant(node, context, description), type, node, description);
        Value result = context.evaluate(value);
        if (Value.isNull(result)) {
            throw createError(INVALID_FUNCTION_ARGUMENT, node, "%s is null", description);
        }
        return result;
    }

    private static Relation analyzeTableChanges(TableFunctionInvocation node, AnalysisContext context) {
        List<String> parameters = List.of("SCHEMA_NAME", "TABLE_NAME", "START_SNAPSHOT_ID", "END_SNAPSHOT_ID");
        Map<String, Node> bound = bindArguments(node, parameters, parameters.toArray(String[]::new));
        Function<String, String> evaluateName =
                parameter -> evaluateArgument(requireNonNull(bound.get(parameter)), VarcharType.VARCHAR, context)
                        .toString()
                        .toLowerCase(Locale.ROOT);
        TableName name = new TableName(
                TableName.resolve(node.getName(), context.getNames().session(), node)
                        .catalog(),
                evaluateName.apply("SCHEMA_NAME"),
                evaluateName.apply("TABLE_NAME"));
        long startId = evaluateBigint(bound.get("START_SNAPSHOT_ID"), 0, context);
        long endId = evaluateBigint(bound.get("END_SNAPSHOT_ID"), 0, context);
        Function<Part, Optional<Table>> findPart =
                part -> context.findTable(name, new TableVersion.Changes(startId, endId, part), node);
        Function<Part, Relation> scanPart = part -> RelationAnalyzer.scanTable(
                name,
                findPart.apply(part)
                        .orElseThrow(() -> context.getResolver().createNotFoundError(name, node, List.of())),
                context);
        Relation exact = scanPart.apply(Part.EXACT);
        if (findPart.apply(Part.REMOVED).isEmpty()) {
            return exact;
        }
        List<ColumnReference> symbols = context.createSymbols(exact.getTypes());
        List<AnalyzedNode> inputs = List.of(
                PlanBuilder.project(exact.node(), List.copyOf(exact.getSymbols()), context),
                subtractCopies(scanPart.apply(Part.REMOVED), scanPart.apply(Part.ADDED), "delete", context),
                subtractCopies(scanPart.apply(Part.ADDED), scanPart.apply(Part.REMOVED), "insert", context));
        return exact.withSymbols(new AnalyzedNode.SetOperation(SetOperator.UNION, false, inputs, symbols), symbols);
    }

    /** Returns the rows of {@code changes} without those that the same snapshot has in {@code copies}. */
    private static AnalyzedNode subtractCopies(
            Relation changes, Relation copies, String changeType, AnalysisContext context) {
        List<AnalyzedNode> inputs = Stream.of(changes, copies)
                .map(input -> PlanBuilder.project(
                        input.node(),
                        input.fields().stream()
                                .<Expression>map(field -> "_change_type".equals(field.name())
                                        ? new Expression.Literal(field.symbol().type(), Value.of(changeType))
                                        : field.symbol())
                                .toList(),
                        context))
                .toList();
        return new AnalyzedNode.SetOperation(
                SetOperator.EXCEPT, false, inputs, context.createSymbols(changes.getTypes()));
    }

    private static Relation analyzeExcludeColumns(TableFunctionInvocation node, Scope scope, AnalysisContext context) {
        Map<String, Node> arguments = bindArguments(node, List.of("INPUT", "COLUMNS"), "INPUT", "COLUMNS");
        if (!(arguments.get("INPUT") instanceof TableFunctionTableArgument table
                && table.getPartitionBy().isEmpty()
                && table.getOrderBy().isEmpty()
                && arguments.get("COLUMNS") instanceof TableFunctionDescriptorArgument columns
                && columns.getDescriptor().isPresent())) {
            throw createError(
                    INVALID_FUNCTION_ARGUMENT,
                    node,
                    "exclude_columns takes a table without PARTITION BY or ORDER BY, and a descriptor");
        }
        Relation input = RelationAnalyzer.analyzeRelation(table.getTable(), scope, context);
        List<String> excludedNames = columns.getDescriptor().get().getFields().stream()
                .map(field -> NameAnalyzer.getLowerCaseName(field.getName()))
                .toList();
        List<Field> fields = input.fields().stream()
                .filter(field -> field.name() == null || !excludedNames.contains(field.getLowerCaseName()))
                .map(field -> Field.of(field.name(), field.symbol()))
                .toList();
        if (fields.isEmpty()
                || !input.fields().stream()
                        .map(Field::getLowerCaseName)
                        .toList()
                        .containsAll(excludedNames)) {
            throw createError(
                    INVALID_FUNCTION_ARGUMENT,
                    columns,
                    "The columns %s must be some, but not all, of the table's",
                    excludedNames);
        }
        return new Relation(input.node(), fields);
    }
}
