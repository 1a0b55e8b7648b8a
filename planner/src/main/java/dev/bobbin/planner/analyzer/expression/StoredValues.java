package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.cast;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createAnd;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFailure;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFieldAccess;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIsNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createTransform;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.Lambda;
import dev.bobbin.plan.expression.Expression.LambdaParameter;
import dev.bobbin.plan.expression.Operators;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Converts values to the type of a table's or a view's column. Unlike CAST, this matches the fields of a row by name where
 * both types have the same names, and fails if a DOUBLE overflows a REAL.
 */
public final class StoredValues {
    private StoredValues() {}

    /** Returns the index in {@code source} of each field of {@code target}, if both have the same distinct names, or the same name or none at each position. It ignores case. */
    public static Optional<List<Integer>> matchFields(RowType source, RowType target) {
        List<String> sourceNames = listNames(source);
        List<String> targetNames = listNames(target);
        if (sourceNames.equals(targetNames)) {
            return Optional.of(IntStream.range(0, sourceNames.size()).boxed().toList());
        }
        Set<String> names = Set.copyOf(sourceNames);
        return names.size() == sourceNames.size()
                        && names.size() == targetNames.size()
                        && !names.contains("")
                        && names.equals(Set.copyOf(targetNames))
                ? Optional.of(targetNames.stream().map(sourceNames::indexOf).toList())
                : Optional.empty();
    }

    /** Returns {@code source} with the fields of its rows in the order in which {@link #convertValue} stores them. */
    public static Type arrangeFields(Type source, Type target) {
        return switch (source) {
            case ArrayType from
            when target instanceof ArrayType to -> new ArrayType(arrangeFields(from.elementType(), to.elementType()));
            case MapType from
            when target instanceof MapType to ->
                new MapType(
                        arrangeFields(from.keyType(), to.keyType()), arrangeFields(from.valueType(), to.valueType()));
            case RowType from
            when target instanceof RowType to
                    && from.fields().size() == to.fields().size() ->
                new RowType(Streams.zip(
                                listSourceIndexes(from, to).stream().map(from.fields()::get),
                                to.getFieldTypes().stream(),
                                (field, type) -> new RowType.Field(field.name(), arrangeFields(field.type(), type)))
                        .toList());
            default -> source;
        };
    }

    /** Returns whether a cast would move a field of a row to another position than the target's field of that name has. */
    public static boolean hasDisplacedField(Type source, Type target) {
        return containsPair(source, target, StoredValues::displacesField);
    }

    public static boolean containsRow(Type type) {
        return containsType(type, part -> part instanceof RowType);
    }

    /** Returns whether {@code test} holds for {@code type}, or for one of its elements, keys or fields. */
    public static boolean containsType(Type type, Predicate<Type> test) {
        return containsPair(type, type, (part, _) -> test.test(part));
    }

    public static boolean hasUnnamedField(Type type) {
        return containsPair(
                type,
                type,
                (part, _) -> part instanceof RowType row && listNames(row).contains(""));
    }

    /**
     * Returns whether coercing {@code source} to {@code coerced} changes the names of a row whose fields {@code column} has in another order.
     *
     * @param extractsRows whether a nested row can be stored apart from the row around it
     */
    public static boolean losesFieldOrder(Type source, Type coerced, Type column, boolean extractsRows) {
        BiPredicate<Type, Type> isDestination =
                (stored, _) -> source instanceof RowType && mayBeStoredIn(coerced, stored);
        return containsPair(
                        column, column, isDestination.and((stored, _) -> losesFieldOrderIn(source, coerced, stored)))
                || ((extractsRows || !containsPair(column, column, isDestination))
                        && anyPartsMatch(
                                source, coerced, (from, to) -> losesFieldOrder(from, to, column, extractsRows)));
    }

    /** A row can reach every part of the column whose field types fit, by name or by position. */
    private static boolean mayBeStoredIn(Type row, Type stored) {
        return stored instanceof RowType
                && (TypeCoercion.getCommonSuperType(row, stored).isPresent()
                        || TypeCoercion.getCommonSuperType(arrangeFields(row, stored), stored)
                                .isPresent());
    }

    private static boolean losesFieldOrderIn(Type source, Type coerced, Type stored) {
        List<Type> sourceParts = listParts(source);
        List<Type> coercedParts = listParts(coerced);
        List<Type> storedParts = listParts(stored);
        if (sourceParts.size() != storedParts.size() || coercedParts.size() != storedParts.size()) {
            return false;
        }
        List<Integer> indexes = IntStream.range(0, storedParts.size()).boxed().toList();
        if (source instanceof RowType from && coerced instanceof RowType to && stored instanceof RowType storedRow) {
            if (!listNames(from).equals(listNames(to))
                    && (displacesField(from, stored) || (displacesField(from, to) && displacesField(to, stored)))) {
                return true;
            }
            indexes = listSourceIndexes(to, storedRow);
        }
        return Streams.zip(
                        indexes.stream(),
                        storedParts.stream(),
                        (index, part) -> losesFieldOrderIn(sourceParts.get(index), coercedParts.get(index), part))
                .anyMatch(Boolean::booleanValue);
    }

    /** {@code value} is outside any lambda. */
    public static Expression convertValue(Expression value, Type target) {
        return convertValue(value, target, 0);
    }

    /** Like {@link #convertValue}, but fails with {@code message} for a value that has a time with more digits than {@code target} keeps. */
    public static Expression convertExactly(Expression.ColumnReference column, Type target, String message) {
        Expression converted = convertValue(column, target);
        if (!containsPair(column.type(), target, (from, to) -> getTimePrecision(from) > getTimePrecision(to))) {
            return converted;
        }
        return createIf(
                new Call(Operators.NOT_DISTINCT, List.of(column, convertValue(converted, column.type())), BOOLEAN),
                converted,
                createFailure(StandardErrorCode.NOT_SUPPORTED, message, target));
    }

    private static int getTimePrecision(Type type) {
        return switch (type) {
            case TimeType time -> time.precision();
            case TimestampType timestamp -> timestamp.precision();
            default -> 0;
        };
    }

    /** Returns {@code column} with all of its zoned timestamps in UTC, as a table returns them. */
    public static Expression convertToUtc(Expression.ColumnReference column) {
        return convertZones(column, 0);
    }

    private static Expression convertZones(Expression value, int lambdaDepth) {
        Type type = value.type();
        if (!containsPair(type, type, (part, _) -> part instanceof TimestampType timestamp && timestamp.withZone())) {
            return value;
        }
        UnaryOperator<Expression> convertPart = part -> convertZones(part, lambdaDepth + 1);
        return switch (type) {
            case ArrayType _ -> createTransform(value, lambdaDepth, convertPart);
            case MapType _ ->
                convertEntries(convertEntries(value, true, lambdaDepth, convertPart), false, lambdaDepth, convertPart);
            case RowType row -> {
                List<Expression> fields = IntStream.range(0, row.fields().size())
                        .mapToObj(index -> convertZones(createFieldAccess(value, index), lambdaDepth))
                        .toList();
                yield createIf(createIsNull(value), createNull(row), new Call(Operators.ROW, fields, row));
            }
            default -> new Call(Operators.AT_TIME_ZONE, List.of(value, ExpressionFactory.createVarchar("UTC")), type);
        };
    }

    private static Expression convertValue(Expression value, Type target, int lambdaDepth) {
        if (!containsPair(
                value.type(), target, (from, to) -> displacesField(from, to) || (from == DOUBLE && to == REAL))) {
            return cast(value, target);
        }
        return switch (target) {
            case ArrayType array ->
                createTransform(
                        value, lambdaDepth, element -> convertValue(element, array.elementType(), lambdaDepth + 1));
            case MapType map ->
                convertEntries(
                        convertEntries(
                                value, true, lambdaDepth, key -> convertValue(key, map.keyType(), lambdaDepth + 1)),
                        false,
                        lambdaDepth,
                        entry -> convertValue(entry, map.valueType(), lambdaDepth + 1));
            default ->
                CallProperties.isDeterministic(value)
                        ? convertRepeatableValue(value, target, lambdaDepth)
                        : SharedOperand.applyLambda(
                                value,
                                lambdaDepth,
                                parameter -> convertRepeatableValue(parameter, target, lambdaDepth + 1));
        };
    }

    private static Expression convertEntries(
            Expression map, boolean convertsKeys, int lambdaDepth, UnaryOperator<Expression> conversion) {
        MapType type = (MapType) map.type();
        List<Type> parameterTypes = List.of(type.keyType(), type.valueType());
        int index = convertsKeys ? 0 : 1;
        Expression parameter = new LambdaParameter(lambdaDepth, index, parameterTypes.get(index));
        Expression body = conversion.apply(parameter);
        if (body.equals(parameter)) {
            return map;
        }
        Type target = body.type();
        return new Call(
                convertsKeys ? "transform_keys" : "transform_values",
                List.of(map, new Lambda(lambdaDepth, parameterTypes, body)),
                convertsKeys ? new MapType(target, type.valueType()) : new MapType(type.keyType(), target));
    }

    private static Expression convertRepeatableValue(Expression value, Type target, int lambdaDepth) {
        if (target instanceof RowType row) {
            List<Expression> fields = Streams.zip(
                            listSourceIndexes((RowType) value.type(), row).stream(),
                            row.getFieldTypes().stream(),
                            (index, type) -> convertValue(createFieldAccess(value, index), type, lambdaDepth))
                    .toList();
            return createIf(createIsNull(value), createNull(row), new Call(Operators.ROW, fields, row));
        }
        Expression narrowed = cast(value, REAL);
        Expression overflows = createAnd(
                new Call("is_infinite", List.of(cast(narrowed, DOUBLE)), BOOLEAN),
                new Call("is_finite", List.of(value), BOOLEAN));
        return createIf(
                overflows,
                createFailure(
                        StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                        "A double value is out of range for a column of type real",
                        REAL),
                narrowed);
    }

    /** Returns whether {@code test} holds for the types, or for their parts at one position. */
    private static boolean containsPair(Type source, Type target, BiPredicate<Type, Type> test) {
        return test.test(source, target) || anyPartsMatch(source, target, (from, to) -> containsPair(from, to, test));
    }

    private static boolean anyPartsMatch(Type source, Type target, BiPredicate<Type, Type> test) {
        return source.getClass() == target.getClass()
                && Streams.zip(listParts(source).stream(), listParts(target).stream(), test::test)
                        .anyMatch(Boolean::booleanValue);
    }

    private static List<Type> listParts(Type type) {
        return switch (type) {
            case ArrayType array -> List.of(array.elementType());
            case MapType map -> List.of(map.keyType(), map.valueType());
            case RowType row -> row.getFieldTypes();
            default -> List.of();
        };
    }

    private static boolean displacesField(Type source, Type target) {
        if (!(source instanceof RowType from && target instanceof RowType to)) {
            return false;
        }
        List<String> targetNames = listNames(to);
        return Streams.zip(
                        listNames(from).stream(),
                        targetNames.stream(),
                        (name, targetName) -> !name.isEmpty() && !name.equals(targetName) && targetNames.contains(name))
                .anyMatch(Boolean::booleanValue);
    }

    private static List<Integer> listSourceIndexes(RowType source, RowType target) {
        return matchFields(source, target)
                .orElseGet(
                        () -> IntStream.range(0, source.fields().size()).boxed().toList());
    }

    private static List<String> listNames(RowType row) {
        return row.fields().stream()
                .map(field -> Strings.nullToEmpty(field.name()).toLowerCase(Locale.ROOT))
                .toList();
    }
}
