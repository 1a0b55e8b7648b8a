package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_ARGUMENTS;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.spi.TableVersion;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QueryPeriod;

/** Evaluates FOR VERSION AS OF and FOR TIMESTAMP AS OF. */
final class VersionAnalyzer {
    private static final TimestampType INSTANT = new TimestampType(12, true);

    private VersionAnalyzer() {}

    static TableVersion analyzeVersion(QueryPeriod period, AnalysisContext context) {
        Node node = period.getEnd().orElseThrow();
        Expression pointer = ExpressionAnalyzer.analyzeConstant(node, context, "A table version");
        boolean byTime = period.getRangeType() == QueryPeriod.RangeType.TIMESTAMP;
        Expression coerced = byTime ? ExpressionFactory.coerce(pointer, INSTANT, node, "FOR TIMESTAMP AS OF") : pointer;
        // Equal instants must be equal values in every session.
        Value value = context.evaluate(
                byTime
                        ? ExpressionFactory.createCall(
                                node,
                                "at_timezone",
                                coerced,
                                new Expression.Literal(VarcharType.VARCHAR, Value.of("UTC")))
                        : coerced);
        if (Value.isNull(value)) {
            throw createError(INVALID_ARGUMENTS, node, "A table version cannot be NULL");
        }
        if (byTime) {
            long epochMillis = Math.floorDiv(((Value.Int128Value) value).high(), 1000);
            if (epochMillis > context.getSession().startEpochMillis()) {
                throw createError(INVALID_ARGUMENTS, node, "Table version %s is not in the past", node);
            }
            return new TableVersion.AsOf(epochMillis);
        }
        if (Types.isIntegral(pointer.type())) {
            return new TableVersion.SnapshotId(((Value.LongValue) value).value());
        }
        if (!Types.isText(pointer.type())) {
            throw createError(
                    TYPE_MISMATCH, node, "FOR VERSION AS OF needs an integer or a name, not %s", pointer.type());
        }
        return new TableVersion.Reference(value.toString());
    }
}
