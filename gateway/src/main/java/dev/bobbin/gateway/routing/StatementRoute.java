package dev.bobbin.gateway.routing;

import org.jspecify.annotations.Nullable;

/**
 * What decides where and when a statement runs. Its size does not depend on the statement's.
 *
 * @param group that of the required cluster if that is known, or else the one that the rules select
 * @param rules the rules at the time of the selection
 * @param requiredClusterId the owner of the query that the statement kills or resumes, or else of the statement's transaction
 * @param kill whether the statement kills a query, which no limit delays
 */
public record StatementRoute(
        String user,
        String group,
        RoutingRules rules,
        @Nullable String requiredClusterId,
        boolean kill) {}
