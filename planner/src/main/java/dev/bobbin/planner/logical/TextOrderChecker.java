package dev.bobbin.planner.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.pattern.PatternFunctions;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.ColumnPart;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDescription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a plan that orders by a column with an {@linkplain TableDescription#getOrderErrors order error}, and finds the {@linkplain
 * TableDescription#listUnverifiedOrders unverified orders} that it uses. It also refuses one that tests the equality of a column with a
 * {@linkplain TableDescription#findKeyError key error}. Other uses of such columns are right.
 */
public final class TextOrderChecker {
    private static final Set<String> COMPARING_FUNCTIONS = Set.of(
            Operators.LESS_THAN,
            Operators.LESS_THAN_OR_EQUAL,
            Operators.GREATER_THAN,
            Operators.GREATER_THAN_OR_EQUAL,
            "array_max",
            "array_min",
            "array_sort",
            "greatest",
            "least",
            "min",
            "max");

    /** These test their arguments, or the elements or keys of those, for equality. */
    private static final Set<String> MATCHING_FUNCTIONS = Set.of(
            Operators.EQUAL,
            Operators.NOT_EQUAL,
            Operators.NOT_DISTINCT,
            Operators.IN,
            "approx_distinct",
            "approx_most_frequent",
            "approx_set",
            "array_distinct",
            "array_except",
            "array_intersect",
            "array_position",
            "array_remove",
            "array_union",
            "arrays_overlap",
            "contains",
            "contains_sequence");

    /** These compare their second argument. */
    private static final Set<String> SELECTING_FUNCTIONS = Set.of("min_by", "max_by");

    /** These return an argument without converting it, or put it in or take it from an array. */
    private static final Set<String> PASSING_FUNCTIONS = Set.of(
            Operators.ARRAY,
            Operators.TRY,
            "array_agg",
            "array_distinct",
            "array_union",
            "flatten",
            "map_concat",
            "map_union",
            "repeat",
            Operators.COALESCE,
            Operators.CASE,
            "trim",
            "ltrim",
            "rtrim",
            "any_value",
            "arbitrary",
            "min_by",
            "max_by",
            "lag",
            "lead",
            "first_value",
            "last_value",
            "nth_value");

    /** These return a part of their first argument. */
    private static final Set<String> LOOKUPS = Set.of(
            Operators.SUBSCRIPT,
            "element_at",
            "array_except",
            "array_first",
            "array_intersect",
            "array_last",
            "array_remove",
            "array_sort",
            "filter",
            "map_filter",
            "shuffle",
            "slice",
            "trim_array");

    /** The first argument of these gives the keys of a map, and the second its values. */
    private static final Set<String> MAP_CONSTRUCTORS =
            Set.of("array_histogram", "histogram", "map", "map_agg", "multimap_agg");

    private static final Set<String> MAP_READERS =
            Set.of(Operators.SUBSCRIPT, "element_at", "map_entries", "map_keys", "map_values");

    /** These keep the elements of arrays, but make ordinary text of strings. */
    private static final Set<String> ARRAY_OR_TEXT_FUNCTIONS = Set.of("concat", "reverse");

    /** These return the results of their last argument, which is a lambda. */
    private static final Set<String> MAPPING_FUNCTIONS = Set.of(
            "map_zip_with",
            "reduce",
            "transform",
            "transform_keys",
            "transform_values",
            "zip_with",
            PatternFunctions.MATCH);

    /** In a path, this leads to the keys of a map. */
    private static final int KEY_STEP = -1;

    /** This leads to the values of a map, if the next step is one in an inner map. Otherwise they need no step, like the elements of an array. */
    private static final int VALUE_STEP = -2;

    private static final String ORDER_TEMPLATE = "Cannot order or compare %s";

    /** Identifies a {@link Expression.LambdaParameter}. */
    private record Parameter(int depth, int index) {}

    /**
     * A part of a value that comes from {@code source} in a scan of {@code table}.
     *
     * @param path the row fields that lead to the part in the value
     * @param error null if the order is unverified
     * @param affectsEquality whether the part's equality is wrong, as opposed to its order
     */
    private record Hazard(
            List<Integer> path,
            TableHandle table,
            ColumnPart source,
            @Nullable String error,
            boolean affectsEquality) {
        Hazard withPath(List<Integer> newPath) {
            return new Hazard(List.copyOf(newPath), table, source, error, affectsEquality);
        }
    }

    private final SetMultimap<ColumnReference, Hazard> hazardsByColumn = LinkedHashMultimap.create();
    private final SetMultimap<TableHandle, ColumnPart> unverifiedParts = HashMultimap.create();
    private final Set<SharedRelation> visitedSources = new HashSet<>();

    private TextOrderChecker() {}

    /**
     * Returns the parts whose order the scans must verify.
     *
     * @param isCopy whether {@code relation} is the source of a new table, whose columns would be ordinary text
     */
    public static SetMultimap<TableHandle, ColumnPart> check(LogicalRelation relation, boolean isCopy) {
        TextOrderChecker checker = new TextOrderChecker();
        checker.checkNode(relation.node());
        if (isCopy) {
            checker.requireOrder(
                    relation.columns(), Map.of(), "Cannot copy %s. To copy it as text, append || '' to it");
        }
        return checker.unverifiedParts;
    }

    private void checkNode(LogicalNode node) {
        ThreadControl.yieldIfNeeded();
        node.getInputs().forEach(this::checkNode);
        if (node instanceof ScanNode scan) {
            scan.outputs().forEach(output -> addScanHazards(scan.table(), scan.getColumn(output), output));
        } else if (node instanceof SharedNode shared && visitedSources.add(shared.source())) {
            checkNode(shared.source().getRows().node());
        }
        if (!hazardsByColumn.isEmpty()) {
            node.getExpressions().forEach(this::checkExpression);
            checkOperator(node);
        }
    }

    private void addScanHazards(Table table, Column column, ColumnReference output) {
        BiConsumer<List<Integer>, @Nullable String> adder = (path, error) -> hazardsByColumn.put(
                output, new Hazard(path, table.getHandle(), new ColumnPart(column.name(), path), error, false));
        table.getOrderErrors(column).forEach(adder);
        table.listUnverifiedOrders(column).forEach(path -> adder.accept(path, null));
        table.findKeyError(column)
                .ifPresent(error -> hazardsByColumn.put(
                        output,
                        new Hazard(
                                List.of(), table.getHandle(), new ColumnPart(column.name(), List.of()), error, true)));
    }

    private void checkOperator(LogicalNode node) {
        switch (node) {
            case SharedNode shared -> passColumns(shared.columns(), shared.outputs());
            case UnionNode union -> union.branches().forEach(branch -> passColumns(branch.columns(), union.outputs()));
            case ComputeNode compute ->
                compute.assignments().forEach(each -> passValue(each.expression(), each.output()));
            case ExpandNode expand ->
                expand.projections().forEach(values -> passColumns(values, expand.addedColumns()));
            case UnnestNode unnest -> passElements(unnest);
            case SortLimitNode sort -> checkOrder(OrderKey.getColumns(sort.keys()));
            case WindowNode window -> {
                checkOrder(OrderKey.getColumns(window.orderKeys()));
                requireEquality(
                        Columns.concat(window.partitionKeys(), OrderKey.getColumns(window.orderKeys())), Map.of());
                window.functions().forEach(call -> checkCall(call.name(), call.arguments(), call.output()));
            }
            case AggregateNode aggregate -> {
                requireEquality(aggregate.keys(), Map.of());
                aggregate.aggregations().forEach(call -> {
                    requireEquality(call.distinct() ? call.arguments() : List.of(), Map.of());
                    checkOrder(OrderKey.getColumns(call.orderBy()));
                    checkCall(call.name(), call.arguments(), call.output());
                });
            }
            default -> {}
        }
    }

    private void passElements(UnnestNode unnest) {
        int outputIndex = 0;
        for (ColumnReference collection : unnest.collections()) {
            if (collection.type() instanceof ArrayType(RowType row)
                    && !unnest.addedColumns().get(outputIndex).type().equals(row)) {
                for (int field = 0; field < row.fields().size(); field++) {
                    hazardsByColumn.putAll(
                            unnest.addedColumns().get(outputIndex++), selectField(findHazards(collection), field));
                }
            } else {
                List<Hazard> hazards = findHazards(collection);
                if (collection.type() instanceof MapType) {
                    hazardsByColumn.putAll(unnest.addedColumns().get(outputIndex++), selectField(hazards, KEY_STEP));
                    hazards = selectValues(hazards);
                }
                hazardsByColumn.putAll(unnest.addedColumns().get(outputIndex++), hazards);
            }
        }
    }

    private void checkCall(String name, List<ColumnReference> arguments, ColumnReference output) {
        Expression call = new Expression.Call(name, List.copyOf(arguments), output.type());
        checkExpression(call);
        passValue(call, output);
    }

    private void checkExpression(Expression expression) {
        checkExpression(expression, Map.of());
    }

    private void checkExpression(Expression expression, Map<Parameter, List<Hazard>> scope) {
        if (!(expression instanceof Expression.Call original)) {
            return;
        }
        Expression.Call call = unwrapPatternAggregate(original);
        List<Expression> arguments = call.arguments();
        if (COMPARING_FUNCTIONS.contains(call.name()) && !(arguments.getLast() instanceof Expression.Lambda)) {
            requireOrder(arguments, scope, ORDER_TEMPLATE);
        } else if (SELECTING_FUNCTIONS.contains(call.name())) {
            requireOrder(arguments.subList(1, 2), scope, ORDER_TEMPLATE);
        } else if (MATCHING_FUNCTIONS.contains(call.name())) {
            requireEquality(arguments, scope);
        } else if (MAP_CONSTRUCTORS.contains(call.name()) && !arguments.isEmpty()) {
            requireEquality(arguments.subList(0, 1), scope);
        }
        for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index) instanceof Expression.Lambda lambda) {
                checkExpression(lambda.body(), bindParameters(lambda, listParameterHazards(call, index, scope), scope));
            } else {
                checkExpression(arguments.get(index), scope);
            }
        }
    }

    /** Returns the call that an aggregate of MATCH_RECOGNIZE stands for, and any other {@code call} itself. */
    private static Expression.Call unwrapPatternAggregate(Expression.Call call) {
        List<Expression> arguments = call.arguments();
        return call.name().equals(PatternFunctions.AGGREGATE)
                        && Expressions.unwrapCall(arguments.get(arguments.size() - 3), Operators.CAST)
                                instanceof Expression.Literal(Type _, Value.BytesValue name)
                        && arguments.get(arguments.size() - 2) instanceof Expression.Lambda lambda
                        && lambda.body() instanceof Expression.Call row
                        && row.name().equals(Operators.ROW)
                ? new Expression.Call(new String(name.value(), UTF_8), row.arguments(), call.type())
                : call;
    }

    /** Returns the hazards of the first parameters of the lambda that is argument {@code lambdaIndex} of {@code call}. */
    private List<List<Hazard>> listParameterHazards(
            Expression.Call call, int lambdaIndex, Map<Parameter, List<Hazard>> scope) {
        IntFunction<List<Hazard>> argument =
                index -> findHazards(call.arguments().get(index), scope);
        return switch (call.name()) {
            case "transform", "filter", "all_match", "any_match", "none_match", "array_first" ->
                List.of(argument.apply(0));
            case "array_sort" -> Collections.nCopies(2, argument.apply(0));
            case "zip_with" -> List.of(argument.apply(0), argument.apply(1));
            case "map_filter", "transform_keys", "transform_values" -> {
                List<Hazard> map = argument.apply(0);
                yield List.of(selectField(map, KEY_STEP), selectValues(map));
            }
            case "map_zip_with" -> {
                List<Hazard> first = argument.apply(0);
                List<Hazard> second = argument.apply(1);
                yield List.of(
                        selectField(Columns.concat(first, second), KEY_STEP),
                        selectValues(first),
                        selectValues(second));
            }
            case "reduce" -> {
                List<Hazard> initial = argument.apply(1);
                List<Hazard> elements = argument.apply(0);
                List<Hazard> state = Columns.concat(
                        initial, findResultHazards(call.arguments().get(2), List.of(initial, elements), scope));
                yield lambdaIndex == 2 ? List.of(state, elements) : List.of(state);
            }
            default -> List.of();
        };
    }

    private static Map<Parameter, List<Hazard>> bindParameters(
            Expression.Lambda lambda, List<List<Hazard>> hazards, Map<Parameter, List<Hazard>> scope) {
        Map<Parameter, List<Hazard>> inner = new HashMap<>(scope);
        for (int index = 0; index < lambda.parameterTypes().size(); index++) {
            inner.put(new Parameter(lambda.depth(), index), index < hazards.size() ? hazards.get(index) : List.of());
        }
        return inner;
    }

    private List<Hazard> findResultHazards(
            Expression function, List<List<Hazard>> parameterHazards, Map<Parameter, List<Hazard>> scope) {
        return function instanceof Expression.Lambda lambda
                ? findHazards(lambda.body(), bindParameters(lambda, parameterHazards, scope))
                : List.of();
    }

    private void checkOrder(List<? extends Expression> values) {
        requireOrder(values, Map.of(), ORDER_TEMPLATE);
    }

    private void requireOrder(List<? extends Expression> values, Map<Parameter, List<Hazard>> scope, String template) {
        checkHazards(values, scope, false, template);
    }

    private void requireEquality(List<? extends Expression> values, Map<Parameter, List<Hazard>> scope) {
        checkHazards(values, scope, true, "Cannot group, join or compare %s");
    }

    private void checkHazards(
            List<? extends Expression> values,
            Map<Parameter, List<Hazard>> scope,
            boolean testsEquality,
            String template) {
        values.stream()
                .flatMap(value -> findHazards(value, scope).stream())
                .filter(hazard -> hazard.affectsEquality() == testsEquality)
                .forEach(hazard -> {
                    ColumnPart source = hazard.source();
                    if (hazard.error() != null) {
                        throw new BobbinException(
                                StandardErrorCode.TYPE_MISMATCH,
                                template.formatted("%scolumn %s of %s: %s"
                                        .formatted(
                                                source.path().isEmpty() ? "" : "a field in ",
                                                source.columnName(),
                                                hazard.table(),
                                                hazard.error())));
                    }
                    unverifiedParts.put(hazard.table(), source);
                });
    }

    private void passColumns(List<? extends Expression> values, List<ColumnReference> outputs) {
        for (int index = 0; index < outputs.size(); index++) {
            passValue(values.get(index), outputs.get(index));
        }
    }

    private void passValue(Expression value, ColumnReference output) {
        hazardsByColumn.putAll(output, findHazards(value));
    }

    private List<Hazard> findHazards(Expression value) {
        return findHazards(value, Map.of());
    }

    private List<Hazard> findHazards(Expression value, Map<Parameter, List<Hazard>> scope) {
        return switch (value) {
            case ColumnReference column -> List.copyOf(hazardsByColumn.get(column));
            case Expression.LambdaParameter parameter ->
                scope.getOrDefault(new Parameter(parameter.depth(), parameter.index()), List.of());
            case Expression.Call call
            when call.type() instanceof VarcharType || ExpressionProperties.isNested(call.type()) ->
                findCallHazards(unwrapPatternAggregate(call), scope).stream()
                        .distinct()
                        .toList();
            default -> List.of();
        };
    }

    private List<Hazard> findCallHazards(Expression.Call call, Map<Parameter, List<Hazard>> scope) {
        String name = call.name();
        List<Expression> arguments = call.arguments();
        if (name.equals(Operators.FIELD)
                && arguments.get(1) instanceof Expression.Literal(Type _, Value.LongValue(long field))) {
            return selectField(findHazards(arguments.getFirst(), scope), field);
        }
        if (MAPPING_FUNCTIONS.contains(name)) {
            List<List<Hazard>> parameters = listParameterHazards(call, arguments.size() - 1, scope);
            List<Hazard> results = findResultHazards(arguments.getLast(), parameters, scope);
            return switch (name) {
                case "transform_keys" -> Columns.concat(addStep(results, KEY_STEP), addValueStep(parameters.get(1)));
                case "transform_values", "map_zip_with" ->
                    Columns.concat(addStep(parameters.getFirst(), KEY_STEP), addValueStep(results));
                default -> results;
            };
        }
        if (MAP_READERS.contains(name) && arguments.getFirst().type() instanceof MapType) {
            List<Hazard> map = findHazards(arguments.getFirst(), scope);
            return switch (name) {
                case "map_keys" -> selectField(map, KEY_STEP);
                case "map_entries" ->
                    Columns.concat(addStep(selectField(map, KEY_STEP), 0), addStep(selectValues(map), 1));
                default -> selectValues(map);
            };
        }
        if (name.equals("map_from_entries") || name.equals("multimap_from_entries")) {
            List<Hazard> entries = findHazards(arguments.getFirst(), scope);
            return Columns.concat(addStep(selectField(entries, 0), KEY_STEP), addValueStep(selectField(entries, 1)));
        }
        List<Hazard> hazards = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            if (name.equals(Operators.ROW) || name.equals("zip")) {
                hazards.addAll(addStep(findHazards(arguments.get(index), scope), index));
            } else if (index == 0 && MAP_CONSTRUCTORS.contains(name)) {
                hazards.addAll(addStep(findHazards(arguments.getFirst(), scope), KEY_STEP));
            } else if (index == 1 && MAP_CONSTRUCTORS.contains(name)) {
                hazards.addAll(addValueStep(findHazards(arguments.get(1), scope)));
            } else if (passesArgument(call, index)) {
                hazards.addAll(findHazards(arguments.get(index), scope));
            }
        }
        return hazards;
    }

    private static boolean passesArgument(Expression.Call call, int index) {
        return PASSING_FUNCTIONS.contains(call.name())
                || (index == 0 && LOOKUPS.contains(call.name()))
                || (call.type() instanceof ArrayType && ARRAY_OR_TEXT_FUNCTIONS.contains(call.name()));
    }

    private static List<Hazard> addStep(List<Hazard> hazards, int step) {
        return hazards.stream()
                .map(hazard -> hazard.withPath(Columns.concat(List.of(step), hazard.path())))
                .toList();
    }

    private static List<Hazard> addValueStep(List<Hazard> valueHazards) {
        return Columns.concat(
                valueHazards.stream()
                        .filter(hazard -> !startsWithMapStep(hazard))
                        .toList(),
                addStep(
                        valueHazards.stream()
                                .filter(TextOrderChecker::startsWithMapStep)
                                .toList(),
                        VALUE_STEP));
    }

    private static List<Hazard> selectValues(List<Hazard> mapHazards) {
        return Columns.concat(
                mapHazards.stream().filter(hazard -> !startsWithMapStep(hazard)).toList(),
                selectField(mapHazards, VALUE_STEP));
    }

    private static boolean startsWithMapStep(Hazard hazard) {
        return !hazard.path().isEmpty() && hazard.path().getFirst() < 0;
    }

    private static List<Hazard> selectField(List<Hazard> rowHazards, long field) {
        return rowHazards.stream()
                .filter(hazard -> !hazard.path().isEmpty() && hazard.path().getFirst() == field)
                .map(hazard ->
                        hazard.withPath(hazard.path().subList(1, hazard.path().size())))
                .toList();
    }
}
