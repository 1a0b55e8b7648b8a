package dev.bobbin.coordinator.scheduler.query;

import static dev.bobbin.core.config.Units.formatSize;

import dev.bobbin.coordinator.CoordinatorConfig;
import dev.bobbin.coordinator.state.HeapSizes;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.coordinator.state.LogRecord.ChangePrepared;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.buffer.UserQuota;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the heap that queries take in the replicated state. Every coordinator holds it, so without a bound one user's loop would
 * exhaust the heap of all three. Plans have a quota of their own, so that retained statements never fail a running query.
 */
public final class StatementQuota {
    /** An accepted statement is never refused for a result or an error of this size. */
    private static final long MAX_UNCHECKED_BYTES = 1024;

    private record Charge(long statementBytes, long planBytes) {}

    private static final Charge NO_CHARGE = new Charge(0, 0);

    private final UserQuota statements;
    private final UserQuota plans;
    /** The part of the plan quota that only the later steps and commits of admitted queries may use. */
    private final long reservedPlanBytes;

    private final long maxQueryPlanBytes;
    private final Map<QueryId, Charge> charges = new HashMap<>();
    private final Map<QueryId, QueryId> failedQueryIdsByCaller = new HashMap<>();
    /** The ended queries whose changes and file lists stay until their clean-up. */
    private final Set<Query> queriesAwaitingCleanUp = new LinkedHashSet<>();

    public StatementQuota(long statementLimitBytes, long planLimitBytes) {
        statements = new UserQuota(statementLimitBytes);
        plans = new UserQuota(planLimitBytes);
        reservedPlanBytes = planLimitBytes / 4;
        maxQueryPlanBytes = planLimitBytes / 2;
    }

    /** @throws BobbinException if the user may not register the statement */
    public void checkRegistration(QueryRegistered registration) {
        String user = registration.session().user();
        long sizeBytes = HeapSizes.estimateRegistration(registration);
        if (Math.max(statements.getUserBytes(user), 2 * sizeBytes) > statements.getFreeBytes()) {
            throw new BobbinException(describeStatementRefusal(user, sizeBytes), null);
        }
    }

    /** Called when the registration is proposed. */
    public void addRegistration(QueryRegistered registration) {
        setCharge(registration, new Charge(HeapSizes.estimateRegistration(registration), 0));
    }

    /** Charges a planned record before it is queued or proposed. If it does not fit, returns why the query must fail instead. */
    public Optional<Failure> reserveRecord(Query query, LogRecord record) {
        String user = query.getRegistration().session().user();
        boolean admitted = query.getAdmission() != null;
        long statementBytes = HeapSizes.estimateStatementGrowth(record)
                - getReservation(query).statementBytes();
        if (statementBytes > MAX_UNCHECKED_BYTES
                && !(admitted && record instanceof ChangePrepared)
                && !statements.canAdd(user, statementBytes)) {
            return Optional.of(describeStatementRefusal(user, statementBytes));
        }
        Charge charge = charges.getOrDefault(query.getId(), NO_CHARGE);
        long planBytes = HeapSizes.estimatePlanGrowth(record);
        if (planBytes > 0) {
            Optional<Failure> refusal =
                    admitted ? checkLaterStep(charge.planBytes(), planBytes) : checkFirstStep(query, planBytes);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        setCharge(
                query.getRegistration(),
                new Charge(charge.statementBytes() + statementBytes, HeapSizes.estimatePlan(query) + planBytes));
        return Optional.empty();
    }

    /** Like {@link #reserveRecord}, for the adoption of the checkpoint of {@code failed}. */
    public Optional<Failure> reserveCheckpoint(Query query, Query failed) {
        long planBytes = HeapSizes.estimateExecution(failed);
        Optional<Failure> refusal = checkFirstStep(query, planBytes);
        if (refusal.isEmpty()) {
            setCharge(query.getRegistration(), new Charge(HeapSizes.estimateStatement(query), planBytes));
            failedQueryIdsByCaller.put(query.getId(), failed.getId());
        }
        return refusal;
    }

    /** Returns whether the checkpoint of {@code failed} is charged to a query that waits to adopt it. */
    public boolean isCheckpointReserved(Query failed) {
        return failedQueryIdsByCaller.containsValue(failed.getId());
    }

    /** Returns whether an earlier leader accepted the query's first step, and its new one fits only once others have released memory. */
    public boolean hasOutgrownReservation(Query query, LogRecord firstStep) {
        long planBytes = HeapSizes.estimatePlanGrowth(firstStep);
        return query.findAcceptedPlan().isPresent()
                && planBytes <= maxQueryPlanBytes
                && checkFirstStep(query, planBytes).isPresent();
    }

    public long getFreePlanBytes() {
        return plans.getFreeBytes();
    }

    /** Charges what the log holds or reserves for the query. Called for an inherited query, and for one that has ended. */
    public void updateQuery(Query query) {
        Charge reservation = getReservation(query);
        Charge charge = new Charge(
                HeapSizes.estimateStatement(query) + reservation.statementBytes(),
                HeapSizes.estimatePlan(query) + reservation.planBytes());
        setCharge(query.getRegistration(), charge);
        failedQueryIdsByCaller.compute(
                query.getId(),
                (_, _) -> query.findAcceptedPlan()
                        .map(LogRecord.PlanAccepted::failedQueryId)
                        .orElse(null));
        if (query.needsCleanUp()) {
            queriesAwaitingCleanUp.add(query);
        } else {
            queriesAwaitingCleanUp.remove(query);
        }
    }

    public void releaseCleanedUpFiles() {
        queriesAwaitingCleanUp.stream().filter(Query::canExpire).toList().forEach(this::updateQuery);
    }

    public void removeQuery(Query query) {
        setCharge(query.getRegistration(), NO_CHARGE);
        charges.remove(query.getId());
        queriesAwaitingCleanUp.remove(query);
    }

    public long getTotalBytes() {
        return statements.getTotalBytes() + plans.getTotalBytes();
    }

    /** Returns the statement bytes that the user must release to hold only half of what is free; at most 0 if none. */
    long getExcessBytes(String user) {
        return (2 * statements.getUserBytes(user) - statements.getFreeBytes()) / 3;
    }

    private static Charge getReservation(Query query) {
        return query.findAcceptedPlan()
                .map(accepted -> new Charge(accepted.statementBytes(), accepted.planBytes()))
                .orElse(NO_CHARGE);
    }

    /** A user may hold twice what stays free outside the reserved part, which is at most half of the quota. */
    private Optional<Failure> checkFirstStep(Query query, long sizeBytes) {
        String user = query.getRegistration().session().user();
        long heldBytes = plans.getUserBytes(user);
        long availableBytes = (2 * (plans.getFreeBytes() - reservedPlanBytes) - heldBytes) / 3;
        long acceptedBytes = getReservation(query).planBytes();
        if (acceptedBytes > 0) {
            // The plan can have grown since an earlier leader accepted it, if its tables or the cluster have.
            long spareBytes = Math.max(0, plans.getFreeBytes() - reservedPlanBytes / 2);
            availableBytes = Math.max(acceptedBytes, Math.min(maxQueryPlanBytes, acceptedBytes + spareBytes));
        }
        return checkPlanSize(sizeBytes, availableBytes, "the user's unfinished queries", heldBytes);
    }

    /** @param heldBytes the size of the query's earlier steps; the other queries of its user do not count */
    private Optional<Failure> checkLaterStep(long heldBytes, long sizeBytes) {
        long availableBytes = Math.min(maxQueryPlanBytes - heldBytes, plans.getFreeBytes() / 2);
        return checkPlanSize(sizeBytes, availableBytes, "its earlier steps", heldBytes);
    }

    private static Optional<Failure> checkPlanSize(long sizeBytes, long availableBytes, String holder, long heldBytes) {
        if (sizeBytes <= availableBytes) {
            return Optional.empty();
        }
        return Optional.of(Failure.of(
                StandardErrorCode.QUERY_QUEUE_FULL,
                "The query needs %s of %s, and %s take %s. Only %s are available to it"
                        .formatted(
                                formatSize(sizeBytes),
                                CoordinatorConfig.PLAN_MEMORY.name(),
                                holder,
                                formatSize(heldBytes),
                                formatSize(Math.max(0, availableBytes)))));
    }

    private Failure describeStatementRefusal(String user, long sizeBytes) {
        return Failure.of(
                StandardErrorCode.QUERY_QUEUE_FULL,
                ("The query needs %s of %s, and the user's recent statements and their results take %s. "
                                + "Only %s are free, and as much as they take must stay free")
                        .formatted(
                                formatSize(sizeBytes),
                                CoordinatorConfig.STATEMENT_MEMORY.name(),
                                formatSize(statements.getUserBytes(user)),
                                formatSize(Math.max(0, statements.getFreeBytes()))));
    }

    private void setCharge(QueryRegistered registration, Charge charge) {
        Charge previous = Objects.requireNonNullElse(charges.put(registration.queryId(), charge), NO_CHARGE);
        statements.addBytes(registration.session().user(), charge.statementBytes() - previous.statementBytes());
        plans.addBytes(registration.session().user(), charge.planBytes() - previous.planBytes());
    }
}
