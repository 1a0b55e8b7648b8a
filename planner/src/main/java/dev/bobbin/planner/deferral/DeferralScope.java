package dev.bobbin.planner.deferral;

import dev.bobbin.planner.logical.Speculation;

/** The errors that the rows of a node may carry, because an operator above it can still drop them. */
enum DeferralScope {
    NONE,
    SPECULATIVE,
    ALL;

    boolean includes(Speculation speculation) {
        return switch (speculation) {
            case NONE -> this == ALL;
            case SPECULATIVE -> this != NONE;
            case UNCHECKED -> true;
        };
    }

    /** Returns the scope below an operator that ends a query block's conditions, such as an aggregation. */
    DeferralScope enterBlock() {
        return this == NONE ? NONE : SPECULATIVE;
    }
}
