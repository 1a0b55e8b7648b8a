package dev.bobbin.formats.parquet.type;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.formats.parquet.page.ParquetErrors.TypeMismatchException;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CompiledProjection;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import java.util.List;

/** Converts with SQL's {@code CAST}, and fails at the first value that the reverse cast does not restore. */
final class LosslessCast implements ValueConverter {
    /** The result must not depend on a query's time zone. */
    private static final Session UTC_SESSION = Session.of("parquet", null, null, 0);

    private final Type source;
    private final Type target;

    /** Returns the converted values, and whether each is lossless. */
    private final CompiledProjection projection;

    private LosslessCast(Type source, Type target) {
        this.source = source;
        this.target = target;
        Expression stored = new Expression.ColumnReference(0, source);
        Expression converted = createCast(stored, target);
        Expression isRestored = new Expression.Call(
                Operators.NOT_DISTINCT, List.of(stored, createCast(converted, source)), SimpleType.BOOLEAN);
        projection =
                ExpressionCompiler.compileAll(List.of(converted, isRestored), new EvaluationContext(UTC_SESSION, 0));
    }

    /** Without a cast between the types, the converter accepts only a column that has no value. */
    static ValueConverter create(Type source, Type target) {
        if (source instanceof VarcharType && target == SimpleType.VARBINARY) {
            return IDENTITY;
        }
        if (isDefined(source, target)) {
            return new LosslessCast(source, target);
        }
        return values -> {
            if (values.size() > 0) {
                throw new TypeMismatchException("%s cannot be read as %s".formatted(source, target));
            }
            return Vector.of(target, List.of());
        };
    }

    /** Excludes the reversible casts that add information: a date to a time, quotes to JSON text, or an exponent to a number. */
    private static boolean isDefined(Type source, Type target) {
        boolean addsInformation = (source instanceof TimeType && target instanceof TimestampType)
                || target == SimpleType.JSON
                || (Types.isFloatingPoint(source) && (target instanceof VarcharType || target instanceof CharType));
        return !addsInformation && FunctionRegistry.canCast(source, target) && FunctionRegistry.canCast(target, source);
    }

    private static Expression createCast(Expression argument, Type type) {
        return new Expression.Call(Operators.TRY_CAST, List.of(argument), type);
    }

    @Override
    public FlatVector convert(FlatVector values) {
        // The result is copied, since a dictionary outlives the projection's buffers.
        VectorBuilder result = VectorBuilder.create(target, values.size());
        for (int start = 0; start < values.size(); start += Batch.TARGET_ROW_COUNT) {
            int rowCount = Math.min(Batch.TARGET_ROW_COUNT, values.size() - start);
            Batch converted = projection.evaluate(new Batch(rowCount, values.slice(start, rowCount)));
            for (int row = 0; row < rowCount; row++) {
                if (!converted.getColumn(1).getValue(row).equals(Value.of(true))) {
                    throw new TypeMismatchException(
                            "a value of type %s cannot be read as %s without loss".formatted(source, target));
                }
            }
            result.appendAll(converted.getColumn(0));
        }
        return result.build();
    }
}
