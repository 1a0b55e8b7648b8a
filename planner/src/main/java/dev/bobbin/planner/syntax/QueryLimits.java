package dev.bobbin.planner.syntax;

import dev.bobbin.core.config.Units;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;

/** Limits on the size of a statement. A statement that passes one is refused by name. */
public final class QueryLimits {
    public static final int MAX_TEXT_LENGTH = 1_000_000;
    /** Levels of the syntax tree. Each operand of a chain such as {@code a + b + c} or of a UNION adds one. */
    public static final int MAX_NESTING_DEPTH = 1_500;

    public static final int MAX_PARENTHESIS_DEPTH = 256;
    public static final int MAX_IN_LIST_SIZE = 100_000;
    /** Tables and sub-queries, counting a WITH query or a view once for each use. */
    public static final int MAX_RELATION_COUNT = 10_000;
    /** Operators in one expression, counting the operand of BETWEEN, NULLIF or a simple CASE once for each use. */
    public static final int MAX_EXPRESSION_SIZE = 1_000_000;

    /** Operators that the expansion of SQL functions processes, counting each once for every call and assignment that precedes or encloses it. */
    public static final long MAX_ROUTINE_WORK = 50_000_000;
    /** Fields and elements in one type, at all levels. */
    public static final int MAX_TYPE_SIZE = 10_000;

    /** Elements of a row pattern, once its bounded quantifiers and permutations are expanded. */
    public static final int MAX_PATTERN_SIZE = 10_000;

    public static final int MAX_GROUPING_SET_COUNT = 2_048;
    /** The bits in the result of GROUPING. */
    public static final int MAX_GROUPING_ARGUMENT_COUNT = 63;

    /** The encoded names and types of a result's columns, which every page repeats. */
    public static final long MAX_COLUMNS_BYTES = 4 << 20;

    /** An encoded plan, and separately its splits. The leader holds several copies of each until they are logged. */
    public static final long MAX_PLAN_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 1 << 30);

    private QueryLimits() {}

    /** @param subject a plural noun phrase */
    public static BobbinException createSizeError(String subject, long limitBytes) {
        return new BobbinException(
                StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                "%s exceed the limit of %s".formatted(subject, Units.formatSize(limitBytes)));
    }

    /** A type can double with each sub-query or lambda that names a value, and every pass visits all of its parts. */
    public static void checkTypeSize(Type type) {
        if (countParts(type) > MAX_TYPE_SIZE) {
            throw new BobbinException(
                    SemanticErrorCode.TOO_MANY_ARGUMENTS,
                    "A type has more than %s fields and elements".formatted(MAX_TYPE_SIZE));
        }
    }

    private static long countParts(Type type) {
        return 1
                + switch (type) {
                    case ArrayType array -> countParts(array.elementType());
                    case MapType map -> countParts(map.keyType()) + countParts(map.valueType());
                    case RowType row ->
                        row.fields().stream()
                                .mapToLong(field -> countParts(field.type()))
                                .sum();
                    default -> 0;
                };
    }
}
