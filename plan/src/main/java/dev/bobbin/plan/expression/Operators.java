package dev.bobbin.plan.expression;

/** The call names of operators and special forms. A user cannot call them by name. */
public final class Operators {
    // Operators, which the function registry resolves like functions.
    public static final String ADD = "$add";
    public static final String SUBTRACT = "$subtract";
    public static final String MULTIPLY = "$multiply";
    public static final String DIVIDE = "$divide";
    public static final String MODULUS = "$modulus";
    public static final String NEGATE = "$negate";
    public static final String EQUAL = "$equal";
    public static final String NOT_EQUAL = "$not_equal";
    public static final String LESS_THAN = "$less_than";
    public static final String LESS_THAN_OR_EQUAL = "$less_than_or_equal";
    public static final String GREATER_THAN = "$greater_than";
    public static final String GREATER_THAN_OR_EQUAL = "$greater_than_or_equal";
    public static final String NOT_DISTINCT = "$not_distinct";
    /** Arguments: text, pattern and an optional escape character. */
    public static final String LIKE = "$like";
    /** Arguments: an array or a map, and an index or a key. */
    public static final String SUBSCRIPT = "$subscript";
    /** Arguments: a time or a timestamp, and a zone name or an interval. */
    public static final String AT_TIME_ZONE = "$at_time_zone";
    /**
     * Returns its first argument, a non-deterministic call. The second is a BIGINT literal that is unique in the plan, so
     * that independent calls, and the subtrees that contain them, are never equal.
     */
    public static final String CALL_SITE = "$call_site";
    /** Returns its argument. The calls around it run on rows, never on dictionary entries, which may be those of dropped rows. */
    public static final String ROW_VALUE = "$row_value";

    /** Takes a time zone, a locale, the name of a call and its arguments. That call uses the zone and the locale instead of the session's. */
    public static final String IN_SESSION = "$in_session";

    /** Returns its argument, which the plan computes for more rows than the query does. Only logical plans have it. */
    public static final String SPECULATIVE = "$speculative";

    /** Returns its argument, a copy of an expression that raises the errors itself. Only logical plans have it. */
    public static final String UNCHECKED = "$unchecked";

    /** Returns its argument, which cannot fail for the values that its columns have. Only logical plans have it. */
    public static final String IN_RANGE = "$in_range";

    /** Returns a well-mixed, non-negative BIGINT that is the same for equal values. */
    public static final String HASH = "$hash";

    /** Returns the BIGINT that represents a value of one word, such as the days of a date. */
    public static final String ORDINAL = "$ordinal";

    /** Raises its argument, a result of {@link #ERROR_OF}. Returns true if that is null. */
    public static final String RAISE = "$raise";

    // Special forms, whose types the analyzer derives and which the expression compiler implements.
    /** Casts its argument to the call's type. */
    public static final String CAST = "$cast";
    /** Like {@link #CAST}, but returns null if the conversion fails. */
    public static final String TRY_CAST = "$try_cast";
    /** Returns null for a row whose argument raises an error that Trino's TRY catches. */
    public static final String TRY = "$try";

    /** Like {@link #TRY}, for every user error. */
    public static final String CATCH = "$catch";

    /** Returns its BOOLEAN argument, or true for a row in which that raises a user error. */
    public static final String TRUE_OR_ERROR = "$true_or_error";

    /** Returns the user error that its argument raises, encoded as a VARCHAR, or null. */
    public static final String ERROR_OF = "$error_of";

    /** Returns whether its argument, a result of {@link #ERROR_OF}, is not null. Estimates expect it to be false. */
    public static final String IS_ERROR = "$is_error";
    /** Two or more arguments. An error in one is raised only for a row that no earlier argument makes false. */
    public static final String AND = "$and";
    /** Two or more arguments. An error in one is raised only for a row that no earlier argument makes true. */
    public static final String OR = "$or";

    public static final String NOT = "$not";
    public static final String IS_NULL = "$is_null";
    /** Arguments: pairs of condition and result, then the default. Only the chosen result is evaluated for a row. */
    public static final String CASE = "$case";

    public static final String COALESCE = "$coalesce";
    /** Arguments: the value, then the candidates, all of one type. */
    public static final String IN = "$in";
    /** Builds an array of its arguments. */
    public static final String ARRAY = "$array";
    /** Builds a row of its arguments. */
    public static final String ROW = "$row";
    /** Arguments: a row and an INTEGER literal, the field's index from 0. */
    public static final String FIELD = "$field";
    /** Fails the query. Arguments: VARCHAR literals with the name of a {@code StandardErrorCode} and the message. */
    public static final String FAIL = "$fail";

    /** {@code (state, step)}: applies the lambda {@code step} to the row {@code state}, until the first field of the result is not 0. */
    public static final String LOOP = "$loop";

    private Operators() {}
}
