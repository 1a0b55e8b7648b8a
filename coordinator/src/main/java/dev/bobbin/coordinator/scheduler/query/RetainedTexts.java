package dev.bobbin.coordinator.scheduler.query;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.HeapSizes;
import dev.bobbin.coordinator.state.LogRecord.TextDropped;
import dev.bobbin.coordinator.state.Query;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Drops the texts of a user's oldest ended queries before the {@link StatementQuota} refuses that user's new ones. */
public final class RetainedTexts {
    /** The time that a gateway has to copy the whole text to its history. */
    private static final long MIN_RETENTION_MILLIS = 5000;

    /** After this long without a probe, the gateways count as absent. */
    private static final long PROBE_TIMEOUT_MILLIS = 1000;

    private final LeaderContext context;
    private final StatementQuota quota;
    private final SetMultimap<String, Query> queriesByUser = LinkedHashMultimap.create();
    /** The value of {@link #getContactMillis} at each query's end. */
    private final Map<Query, Long> endContactMillis = new HashMap<>();

    private @Nullable Long lastProbeMillis;
    private long earlierAbsenceMillis;

    public RetainedTexts(LeaderContext context, StatementQuota quota) {
        this.context = context;
        this.quota = quota;
    }

    /** Called when the query has ended. */
    public void addQuery(Query query) {
        if (HeapSizes.estimateDroppableText(query) > 0) {
            queriesByUser.put(QueryOwner.of(query).user(), query);
            long ageMillis = context.getEpochMillis()
                    - Objects.requireNonNull(query.getOutcome()).epochMillis();
            endContactMillis.putIfAbsent(query, getContactMillis() - ageMillis);
        }
    }

    public void removeQuery(Query query) {
        queriesByUser.remove(QueryOwner.of(query).user(), query);
        endContactMillis.remove(query);
    }

    public void recordGatewayProbe() {
        earlierAbsenceMillis += getCurrentAbsenceMillis();
        lastProbeMillis = context.getMillis();
    }

    /** Is 0 before the first probe, since a gateway of release 0.2.0 sends none. */
    private long getCurrentAbsenceMillis() {
        return lastProbeMillis == null ? 0 : Math.max(0, context.getMillis() - lastProbeMillis - PROBE_TIMEOUT_MILLIS);
    }

    /** Returns a clock that stops while the gateways are absent. No new statements need memory then. */
    private long getContactMillis() {
        return context.getMillis() - earlierAbsenceMillis - getCurrentAbsenceMillis();
    }

    public void dropExcessTexts() {
        List.copyOf(queriesByUser.keySet()).forEach(this::dropExcessTexts);
    }

    private void dropExcessTexts(String user) {
        long excessBytes = quota.getExcessBytes(user);
        Iterator<Query> queries = queriesByUser.get(user).iterator();
        while (excessBytes > 0 && queries.hasNext()) {
            Query query = queries.next();
            if (getContactMillis() - Objects.requireNonNull(endContactMillis.get(query)) >= MIN_RETENTION_MILLIS) {
                queries.remove();
                endContactMillis.remove(query);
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
