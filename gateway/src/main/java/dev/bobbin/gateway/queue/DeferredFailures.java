package dev.bobbin.gateway.queue;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import java.util.Map;

/** A gateway's local copy of the failures of waiting queries that the store could not take, by the key of their cancellation. */
public record DeferredFailures(Map<String, DeferredFailure> failuresByKey) {
    public static final String FILE_NAME = "deferred-failures-v1.json";

    record DeferredFailure(QueryId queryId, Failure failure, boolean fromSubmitter) {}
}
