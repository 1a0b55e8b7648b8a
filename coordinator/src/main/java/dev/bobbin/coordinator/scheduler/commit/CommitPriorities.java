package dev.bobbin.coordinator.scheduler.commit;

import dev.bobbin.coordinator.state.Change;
import dev.bobbin.coordinator.state.Outcome;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps a statement from losing every conflict to faster writers. When its client submits it again after several conflicts, the other
 * commits to its table wait for it, for a limited time. The catalog still checks every commit, so this state affects only their order.
 */
final class CommitPriorities {
    private static final int MIN_CONFLICT_COUNT = 3;
    private static final int MAX_STATEMENT_COUNT = 1000;
    private static final long MIN_PRIORITY_MILLIS = 5000;
    private static final long RESUBMISSION_TIMEOUT_MILLIS = 5000;

    /** A collision of the hash codes only gives another statement of the user the priority. */
    private record StatementKey(String user, int sqlHashCode) {
        static StatementKey of(Query query) {
            return new StatementKey(
                    query.getRegistration().session().user(),
                    query.getRegistration().sql().hashCode());
        }
    }

    /** The consecutive conflicts of a statement, the last of which ended its query after {@code runMillis}. */
    private record Conflicts(String target, int count, long runMillis) {}

    /** @param isContinuation whether it has replaced an unexpired priority, so that no delayed commit was released in between */
    private record Priority(QueryId queryId, int conflictCount, long endMillis, boolean isContinuation) {}

    private final long maxPriorityMillis;
    private final LinkedHashMap<StatementKey, Conflicts> conflicts = new LinkedHashMap<>();
    private final Set<QueryId> runningQueryIds = new HashSet<>();
    private final Map<String, Priority> prioritiesByTarget = new HashMap<>();

    /** @param inheritedQueries those of earlier leaders, in the order of their registration. Their conflicts still count. */
    CommitPriorities(long maxPriorityMillis, Collection<Query> inheritedQueries) {
        this.maxPriorityMillis = maxPriorityMillis;
        inheritedQueries.stream()
                .filter(Query::hasEnded)
                .forEach(query -> recordOutcome(query, Objects.requireNonNull(query.getOutcome())));
    }

    void onQueryChanged(Query query, long nowMillis) {
        Outcome outcome = query.getOutcome();
        if (outcome != null && runningQueryIds.remove(query.getId())) {
            endPriority(query.getId(), outcome, nowMillis);
            recordOutcome(query, outcome);
        } else if (outcome == null
                && query.hasStarted()
                && runningQueryIds.add(query.getId())
                && !conflicts.isEmpty()) {
            grantPriority(query, nowMillis);
        }
    }

    /** Returns whether a query other than {@code queryId} has the priority for {@code target}. */
    boolean mustWait(QueryId queryId, String target, long nowMillis) {
        Priority priority = prioritiesByTarget.get(target);
        return priority != null && !priority.queryId().equals(queryId) && nowMillis < priority.endMillis();
    }

    /**
     * A commit that was in progress when the priority began can still cause a conflict. The priority then lasts until the next run,
     * since the released commits would otherwise conflict with that run too. A continuation has no such cause, and ends.
     */
    private void endPriority(QueryId queryId, Outcome outcome, long nowMillis) {
        prioritiesByTarget.replaceAll((_, priority) -> {
            if (!priority.queryId().equals(queryId)) {
                return priority;
            }
            boolean isExtended = isConflict(outcome) && !priority.isContinuation() && nowMillis < priority.endMillis();
            return new Priority(
                    queryId,
                    priority.conflictCount(),
                    nowMillis + (isExtended ? RESUBMISSION_TIMEOUT_MILLIS : 0),
                    false);
        });
        prioritiesByTarget.values().removeIf(priority -> priority.endMillis() <= nowMillis);
    }

    private static boolean isConflict(Outcome outcome) {
        Failure failure = outcome.failure();
        return failure != null && failure.hasCode(StandardErrorCode.TRANSACTION_CONFLICT);
    }

    private void recordOutcome(Query query, Outcome outcome) {
        Change change = query.getChange();
        if (change == null) {
            return;
        }
        StatementKey key = StatementKey.of(query);
        Conflicts earlier = conflicts.remove(key);
        if (isConflict(outcome)) {
            conflicts.put(
                    key,
                    new Conflicts(
                            change.plan().handle().target(),
                            earlier == null ? 1 : earlier.count() + 1,
                            outcome.epochMillis() - query.getStartedEpochMillis()));
            if (conflicts.size() > MAX_STATEMENT_COUNT) {
                conflicts.pollFirstEntry();
            }
        }
    }

    /** A statement that runs longer than any priority would delay the others without a gain. */
    private void grantPriority(Query query, long nowMillis) {
        Conflicts earlier = conflicts.get(StatementKey.of(query));
        if (earlier == null || earlier.count() < MIN_CONFLICT_COUNT || earlier.runMillis() > maxPriorityMillis) {
            return;
        }
        Priority current = prioritiesByTarget.get(earlier.target());
        if (current == null || current.conflictCount() < earlier.count() || current.endMillis() <= nowMillis) {
            long durationMillis = Math.min(maxPriorityMillis, MIN_PRIORITY_MILLIS + 2 * earlier.runMillis());
            prioritiesByTarget.put(
                    earlier.target(),
                    new Priority(
                            query.getId(),
                            earlier.count(),
                            nowMillis + durationMillis,
                            current != null && nowMillis < current.endMillis()));
        }
    }
}
