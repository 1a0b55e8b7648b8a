package dev.bobbin.coordinator.scheduler.query;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.HeapSizes;
import dev.bobbin.coordinator.state.LogRecord.TextDropped;
import dev.bobbin.coordinator.state.Query;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Drops the texts of a user's oldest ended queries before the {@link StatementQuota} refuses that user's new ones. */
public final class RetainedTexts {
    /** The time that a gateway has to copy the whole text to its history. */
    private static final long MIN_RETENTION_MILLIS = 5000;

    private final LeaderContext context;
    private final StatementQuota quota;
    private final SetMultimap<String, Query> queriesByUser = LinkedHashMultimap.create();

    public RetainedTexts(LeaderContext context, StatementQuota quota) {
        this.context = context;
        this.quota = quota;
    }

    /** Called when the query has ended. */
    public void addQuery(Query query) {
        if (HeapSizes.estimateDroppableText(query) > 0) {
            queriesByUser.put(QueryOwner.of(query).user(), query);
        }
    }

    public void removeQuery(Query query) {
        queriesByUser.remove(QueryOwner.of(query).user(), query);
    }

    public void dropExcessTexts() {
        List.copyOf(queriesByUser.keySet()).forEach(this::dropExcessTexts);
    }

    private void dropExcessTexts(String user) {
        long excessBytes = quota.getExcessBytes(user);
        Iterator<Query> queries = queriesByUser.get(user).iterator();
        while (excessBytes > 0 && queries.hasNext()) {
            Query query = queries.next();
            long endEpochMillis = Objects.requireNonNull(query.getOutcome()).epochMillis();
            if (context.getEpochMillis() - endEpochMillis >= MIN_RETENTION_MILLIS) {
                queries.remove();
                excessBytes -= HeapSizes.estimateDroppableText(query);
                context.getLog()
                        .append(
                                new TextDropped(query.getId()),
                                () -> context.getState()
                                        .findQuery(query.getId())
                                        .ifPresent(quota::updateQuery));
            }
        }
    }
}
