package dev.bobbin.planner.logical;

/** The canonical names of the aggregate functions that rewrites recognize or introduce. */
public final class AggregateNames {
    public static final String ANY_VALUE = "any_value";
    public static final String APPROX_DISTINCT = "approx_distinct";
    public static final String AVG = "avg";
    public static final String COUNT = "count";
    public static final String COUNT_IF = "count_if";
    public static final String MAX = "max";
    public static final String MIN = "min";
    public static final String SUM = "sum";

    private AggregateNames() {}
}
