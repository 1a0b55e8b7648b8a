package dev.bobbin.coordinator.scheduler.query;

import dev.bobbin.coordinator.scheduler.ResourceGroup;
import dev.bobbin.coordinator.scheduler.ResourceGroups;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.id.QueryId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The queries that have not ended, and the shares of their groups and users. */
public final class LiveQueries {
    /** A client polls at once after its registration, so a query without a poll after this long is probably abandoned. */
    private static final long FIRST_POLL_TIMEOUT_MILLIS = 2000;

    private final LeaderContext context;
    private final Map<QueryId, QueryRun> runs = new LinkedHashMap<>();
    private final Set<QueryRun> running = new LinkedHashSet<>();
    private final Map<String, UsageShare> groupShares = new HashMap<>();
    private final Map<QueryOwner, UsageShare> userShares = new HashMap<>();
    private long assignmentCount;
    private ResourceGroups groups;

    public LiveQueries(LeaderContext context) {
        this.context = context;
        groups = context.getSettings().resourceGroups().get();
    }

    /** Gives each query the present limits of its group, if the file of the resource groups has been reloaded. */
    public void refreshGroups() {
        ResourceGroups current = context.getSettings().resourceGroups().get();
        if (!current.equals(groups)) {
            groups = current;
            runs.values()
                    .forEach(run -> run.setGroup(current.getGroup(run.getGroup().name())));
        }
    }

    /** Returns the queries in the order of registration. */
    public Collection<QueryRun> getAll() {
        return Collections.unmodifiableCollection(runs.values());
    }

    /** Returns the admitted queries in the order of admission. */
    public Collection<QueryRun> getRunning() {
        return Collections.unmodifiableCollection(running);
    }

    public Optional<QueryRun> find(QueryId queryId) {
        return Optional.ofNullable(runs.get(queryId));
    }

    /** @param executionId the query ID in a task ID */
    public Optional<QueryRun> findOwner(QueryId executionId) {
        return find(context.getState().getOwnerId(executionId));
    }

    /** Returns the run of an unfinished query, after bringing its phase up to date with the replicated state. */
    public QueryRun refreshQuery(Query query) {
        QueryRun run = runs.computeIfAbsent(query.getId(), _ -> createRun(query));
        if (run.getPhase() == QueryRun.Phase.ADMITTING && query.getAdmission() != null) {
            run.enterPhase(QueryRun.Phase.RUNNING);
        }
        if (run.isAdmitted()) {
            running.add(run);
        }
        return run;
    }

    /**
     * Returns whether a new query of the user must be refused. The group's unused running slots add to its queue for a user
     * who can take one, so that neither a burst nor another user's backlog refuses a query that could run at once. A query
     * that its client never polls counts against its own user only.
     */
    public boolean isQueueFull(ResourceGroup group, String user) {
        UsageShare share = getGroupShare(group);
        UsageShare userShare = userShares.get(new QueryOwner(group.name(), user));
        boolean userCanRun = userShare == null || userShare.getLiveQueryCount() < group.maxRunningQueriesPerUser();
        int unusedSlotCount = userCanRun ? Math.max(0, group.maxRunningQueries() - share.getAdmittedQueryCount()) : 0;
        int waitingCount = share.getLiveQueryCount() - share.getAdmittedQueryCount();
        int excessCount = waitingCount - unusedSlotCount - group.maxQueuedQueries();
        return excessCount >= 0 && excessCount >= countUnpolledQueries(group, user);
    }

    private long countUnpolledQueries(ResourceGroup group, String excludedUser) {
        return runs.values().stream()
                .filter(run -> !run.hasStarted()
                        && context.getMillis() - run.getLastRequestMillis() >= FIRST_POLL_TIMEOUT_MILLIS)
                .map(run -> QueryOwner.of(run.getState()))
                .filter(owner ->
                        owner.groupName().equals(group.name()) && !owner.user().equals(excludedUser))
                .count();
    }

    /** Logs a new query, which counts against its group's queue from this call on. */
    public void register(QueryRegistered registration, ResourceGroup group, Runnable onApplied) {
        context.getLog().append(registration, () -> {
            getGroupShare(group).addLiveQueries(-1);
            onApplied.run();
        });
        getGroupShare(group).addLiveQueries(1);
    }

    public void admit(QueryRun run) {
        run.admit();
        running.add(run);
    }

    public void addAttempt(QueryRun run, boolean shortAttempt) {
        run.addAttempt(++assignmentCount, shortAttempt);
    }

    public void removeAttempt(QueryRun run) {
        run.removeAttempt();
    }

    public void remove(QueryRun run) {
        runs.remove(run.getId());
        running.remove(run);
        getGroupShare(run.getGroup()).addLiveQueries(-1);
        userShares.computeIfPresent(QueryOwner.of(run.getState()), (_, share) -> {
            share.addLiveQueries(-1);
            return share.getLiveQueryCount() == 0 ? null : share;
        });
        run.end().forEach(listener -> context.runForQuery(run.getId(), listener));
    }

    private QueryRun createRun(Query query) {
        refreshGroups();
        QueryOwner owner = QueryOwner.of(query);
        ResourceGroup group = groups.getGroup(owner.groupName());
        UsageShare groupShare = getGroupShare(group);
        UsageShare userShare = userShares.computeIfAbsent(owner, _ -> new UsageShare(++assignmentCount));
        groupShare.addLiveQueries(1);
        userShare.addLiveQueries(1);
        return new QueryRun(query, group, groupShare, userShare, context.getMillis(), ++assignmentCount);
    }

    private UsageShare getGroupShare(ResourceGroup group) {
        return groupShares.computeIfAbsent(group.name(), _ -> new UsageShare(++assignmentCount));
    }
}
