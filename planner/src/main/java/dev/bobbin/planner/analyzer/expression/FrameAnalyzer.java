package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_WINDOW_FRAME;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.cast;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_ORDER_BY;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_ORDER_BY;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowFrame.BoundType;
import dev.bobbin.plan.node.WindowFrame.Unit;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.FrameBound;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.WindowSpecification;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a window frame, and derives the expressions of its bounds. */
public final class FrameAnalyzer {
    public static final WindowFrame DEFAULT_FRAME = new WindowFrame(
            Unit.RANGE,
            new WindowFrame.Bound(BoundType.UNBOUNDED_PRECEDING, null),
            new WindowFrame.Bound(BoundType.CURRENT_ROW, null));

    /** {@code value} is the offset for ROWS and GROUPS, and the sort key with the offset applied for RANGE. */
    record Bound(BoundType type, @Nullable Expression value) {
        Bound castValue(Type valueType) {
            return value == null ? this : new Bound(type, cast(value, valueType));
        }
    }

    record Frame(Unit unit, Bound start, Bound end) {}

    /** A frame, and the sort keys, of which the first has the type that its bounds are compared in. */
    record Result(Frame frame, List<SortExpression> orderBy) {}

    private static final Bound CURRENT_ROW = new Bound(BoundType.CURRENT_ROW, null);

    private FrameAnalyzer() {}

    static Result analyzeFrame(WindowSpecification window, List<SortExpression> orderBy, ExpressionScope scope) {
        if (window.getFrame().isEmpty()) {
            return new Result(
                    new Frame(Unit.RANGE, new Bound(BoundType.UNBOUNDED_PRECEDING, null), CURRENT_ROW), orderBy);
        }
        var node = window.getFrame().get();
        if (node.getPattern().isPresent()
                || !node.getMeasures().isEmpty()
                || !node.getVariableDefinitions().isEmpty()) {
            throw SemanticErrors.createNotSupportedError(node, "Row pattern recognition in a window");
        }
        Unit unit = Unit.valueOf(node.getType().name());
        Bound start = analyzeBound(node.getStart(), unit, orderBy, scope);
        Bound end = node.getEnd()
                .map(bound -> analyzeBound(bound, unit, orderBy, scope))
                .orElse(CURRENT_ROW);
        if (start.type() == BoundType.UNBOUNDED_FOLLOWING
                || end.type() == BoundType.UNBOUNDED_PRECEDING
                || start.type().compareTo(end.type()) > 0) {
            throw createError(
                    INVALID_WINDOW_FRAME,
                    node,
                    "Window frame cannot start at %s and end at %s",
                    start.type().name().replace('_', ' '),
                    end.type().name().replace('_', ' '));
        }
        if (unit != Unit.RANGE || (start.value() == null && end.value() == null)) {
            return new Result(new Frame(unit, start, end), orderBy);
        }
        SortExpression key = orderBy.getFirst().map(value -> toLinearKey(value, node));
        Type type = key.expression().type();
        for (Bound bound : List.of(start, end)) {
            if (bound.value() != null) {
                Type boundType = bound.value().type();
                type = restoreScale(
                        ExpressionFactory.getCommonType(type, boundType, node, "Sort key and RANGE bounds"),
                        type,
                        boundType);
            }
        }
        Type commonType = type;
        // The operator compares the bounds with the first key. If its cast can round, the exact key decides the order
        // and the peers.
        SortExpression compared = key.map(value -> cast(value, commonType));
        boolean canRound = Types.isFloatingPoint(commonType)
                && !Types.isFloatingPoint(key.expression().type());
        return new Result(
                new Frame(unit, start.castValue(commonType), end.castValue(commonType)),
                canRound ? List.of(compared, key) : List.of(compared));
    }

    private static Bound analyzeBound(FrameBound node, Unit unit, List<SortExpression> orderBy, ExpressionScope scope) {
        BoundType type = BoundType.valueOf(node.getType().name());
        if (node.getValue().isEmpty()) {
            return new Bound(type, null);
        }
        Expression offset = ExpressionAnalyzer.analyze(node.getValue().get(), scope);
        if (unit != Unit.ROWS && orderBy.isEmpty()) {
            throw createError(MISSING_ORDER_BY, node, "Window frame of type %s with an offset requires ORDER BY", unit);
        }
        if (unit != Unit.RANGE) {
            if (!Types.isIntegral(offset.type())
                    && !(offset.type() instanceof DecimalType decimal && decimal.scale() == 0)) {
                throw createError(
                        TYPE_MISMATCH, node, "Window frame offset must be an integer (actual: %s)", offset.type());
            }
            return new Bound(type, checkOffset(cast(offset, SimpleType.BIGINT), node));
        }
        if (orderBy.size() > 1) {
            throw createError(
                    INVALID_ORDER_BY, node, "Window frame of type RANGE with an offset requires a single sort item");
        }
        SortExpression key = orderBy.getFirst();
        Type keyType = key.expression().type();
        boolean compatible = Types.isNumeric(keyType)
                ? Types.isNumeric(offset.type())
                : isInterval(offset.type()) && (isInterval(keyType) || Types.isDateTime(keyType));
        if (!compatible) {
            throw createError(
                    TYPE_MISMATCH,
                    node,
                    "RANGE offset of type %s does not fit sort key of type %s",
                    offset.type(),
                    keyType);
        }
        String operator = key.ascending() == (type == BoundType.PRECEDING) ? Operators.SUBTRACT : Operators.ADD;
        Expression checkedOffset = checkOffset(offset, node);
        Type resultType =
                createCall(node, operator, key.expression(), checkedOffset).type();
        Type exactType = restoreScale(resultType, keyType, offset.type());
        return new Bound(
                type,
                exactType.equals(resultType)
                        ? createCall(node, operator, toLinearKey(key.expression(), node), checkedOffset)
                        : createCall(
                                node, operator, cast(key.expression(), exactType), cast(checkedOffset, exactType)));
    }

    /** Arithmetic on a time wraps at midnight, so a time becomes a timestamp with the same order. */
    private static Expression toLinearKey(Expression key, Node node) {
        if (!(key.type() instanceof TimeType time)) {
            return key;
        }
        Expression normalized = time.withZone()
                ? createCall(node, Operators.AT_TIME_ZONE, key, ExpressionFactory.createVarchar("UTC"))
                : key;
        return cast(
                cast(normalized, new TimeType(time.precision(), false)), new TimestampType(time.precision(), false));
    }

    /** A decimal result of 38 digits can drop fractional digits of its operands. The returned type overflows instead of rounding. */
    private static Type restoreScale(Type result, Type first, Type second) {
        int scale = Math.max(getScale(first), getScale(second));
        return result instanceof DecimalType decimal && decimal.scale() < scale
                ? new DecimalType(DecimalType.MAX_PRECISION, scale)
                : result;
    }

    private static int getScale(Type type) {
        return type instanceof DecimalType decimal ? decimal.scale() : 0;
    }

    /** Returns an expression that fails for a negative or null offset. */
    private static Expression checkOffset(Expression offset, Node node) {
        if (offset instanceof Expression.Literal(Type _, Value.LongValue(long value)) && value >= 0) {
            return offset;
        }
        Expression zero = isInterval(offset.type())
                ? new Expression.Literal(offset.type(), Value.of(0L))
                : cast(ExpressionFactory.createBigint(0), offset.type());
        return ExpressionFactory.createIf(
                createCall(node, Operators.GREATER_THAN_OR_EQUAL, offset, zero),
                offset,
                ExpressionFactory.createFailure(
                        INVALID_WINDOW_FRAME, "Window frame offset value must not be negative or null", offset.type()));
    }

    static boolean isInterval(Type type) {
        return type == SimpleType.INTERVAL_DAY_TO_SECOND || type == SimpleType.INTERVAL_YEAR_TO_MONTH;
    }
}
