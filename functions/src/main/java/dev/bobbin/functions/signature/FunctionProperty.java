package dev.bobbin.functions.signature;

/** What the optimizer and the evaluators may assume of a function. Without any, it is deterministic and can fail. */
public enum FunctionProperty {
    /** Equal arguments can give different results, so a call is never folded, repeated, merged or moved. */
    NONDETERMINISTIC,
    /** No scalar arguments raise an error, so a call may run on rows that its user must not see. */
    NEVER_FAILS,

    /** The function raises an error that TRY does not catch. */
    FAILS_EXPLICITLY,
    /**
     * The result of this aggregate or window function does not depend on the order of the rows that tie, apart from
     * rounding and from the choice among equal values, such as 0 and -0. An aggregate's state is small.
     */
    IGNORES_ORDER
}
