package dev.bobbin.coordinator.state;

import com.google.common.base.CharMatcher;
import dev.bobbin.coordinator.api.QueryResult;
import dev.bobbin.coordinator.state.LogRecord.ChangePrepared;
import dev.bobbin.coordinator.state.LogRecord.QueryFailed;
import dev.bobbin.coordinator.state.LogRecord.QueryFinished;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.coordinator.state.LogRecord.StepPlanned;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.PlannedChange;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that the parts of a query take on a coordinator. */
public final class HeapSizes {
    /** The objects that every query has in the replicated state and in the leader's indexes. */
    private static final long QUERY_BYTES = 1536;

    private static final long STAGE_BYTES = 512;
    /** A task with its saved object, and the leader's state of it. */
    private static final long TASK_BYTES = 448;

    private static final long ATTEMPT_BYTES = 400;

    /** The scheduler forms up to about 60 tasks of one stage for each of 250 workers. */
    private static final int MAX_GROUPED_TASK_COUNT = 15_000;

    /** The headers of a string, array or small record, and the reference to it. */
    private static final long OBJECT_BYTES = 48;

    private static final CharMatcher LATIN_1 = CharMatcher.inRange((char) 0, (char) 0xFF);

    private HeapSizes() {}

    public static long estimateRegistration(QueryRegistered registration) {
        Session session = registration.session();
        long stringCount =
                2L * (session.properties().size() + session.preparedStatements().size())
                        + session.getIdentity().getKnownGroups().size()
                        + session.clientTags().size()
                        + session.clientCapabilities().size();
        return QUERY_BYTES
                + estimateText(registration.sql())
                + estimateText(session.toString())
                + stringCount * OBJECT_BYTES;
    }

    /** Returns what stays until the query expires. */
    public static long estimateStatement(Query query) {
        long sizeBytes = estimateRegistration(query.getRegistration()) + estimateColumns(query.getAdmission());
        Change change = query.getChange();
        if (change != null) {
            sizeBytes += estimateChange(change.plan());
        }
        Outcome outcome = query.getOutcome();
        if (outcome != null) {
            sizeBytes += estimateResult(outcome.result())
                    + estimateArrays(outcome.pages())
                    + estimateFailure(outcome.failure())
                    + sum(query.getStages(), stage -> STAGE_BYTES + (stage.isNeeded() ? estimateTasks(stage) : 0));
        }
        return sizeBytes;
    }

    /** Returns what {@code record} adds to {@link #estimateStatement}. */
    public static long estimateStatementGrowth(LogRecord record) {
        return switch (record) {
            case QueryFinished finished -> estimateResult(finished.result()) + estimateArrays(finished.pages());
            case QueryFailed failed -> estimateFailure(failed.failure());
            // The result repeats the columns of the admission.
            case StepPlanned step -> 2 * estimateColumns(step.admission());
            case ChangePrepared prepared -> estimateChange(prepared.change());
            default -> 0;
        };
    }

    /** Returns what stays until the query has ended and its files are cleaned up. */
    public static long estimatePlan(Query query) {
        Change change = query.getChange();
        long fileBytes = change == null ? 0 : estimateArrays(change.files());
        return fileBytes + (query.hasEnded() ? 0 : estimateExecution(query));
    }

    /** Returns the size of the plan and the tasks of a query that is running or has a checkpoint. */
    public static long estimateExecution(Query query) {
        Admission admission = query.getAdmission();
        if (admission == null) {
            return 0;
        }
        boolean keepsOrigin = query.hasCheckpoint() || !query.getExecutionId().equals(query.getId());
        return (keepsOrigin ? estimateRegistration(query.getOrigin()) : 0)
                + admission.queryInputs().length
                + getLength(query.getStep().remainingPlan())
                + query.getStep().previousPlan().length
                + sum(query.getStages(), stage -> stage.getPlanBytes() + stage.getFailureBytes());
    }

    /** Returns what {@code record} adds to {@link #estimatePlan}. */
    public static long estimatePlanGrowth(LogRecord record) {
        return switch (record) {
            case StepPlanned step ->
                (step.admission() == null ? 0 : step.admission().queryInputs().length)
                        + getLength(step.remainingPlan())
                        + sum(step.stages(), HeapSizes::estimateStage);
            case ChangePrepared prepared -> estimateArrays(prepared.files());
            default -> 0;
        };
    }

    /** Returns what a {@link LogRecord.HistoryDropped} of the ended query frees. */
    public static long estimateHistory(Query query) {
        return sum(
                query.getStages(),
                stage -> estimateText(stage.getPlan().description()) + (stage.isNeeded() ? 0 : estimateTasks(stage)));
    }

    /** Returns what a {@link LogRecord.TextDropped} of the ended query frees. */
    public static long estimateDroppableText(Query query) {
        return estimateRegistration(query.getRegistration()) - estimateRegistration(query.getTruncatedRegistration());
    }

    /** Returns the size of a stage once each of its tasks has run. */
    static long estimateStage(StagePlan plan) {
        return STAGE_BYTES
                + estimateText(plan.description())
                + plan.fragment().length
                + estimateArrays(plan.morselInputs())
                + estimateTaskCount(plan, plan.morselInputs().size()) * (TASK_BYTES + ATTEMPT_BYTES);
    }

    private static int estimateTaskCount(StagePlan plan, int morselCount) {
        return plan.maxTaskInputBytes() == Long.MAX_VALUE ? Math.min(morselCount, MAX_GROUPED_TASK_COUNT) : morselCount;
    }

    static long estimateFailure(@Nullable Failure failure) {
        return failure == null ? 0 : 3 * OBJECT_BYTES + estimateText(failure.message());
    }

    private static long estimateTasks(StageState stage) {
        return stage.getTasks().isEmpty()
                ? 0
                : estimateTaskCount(stage.getPlan(), stage.getMorselCount()) * TASK_BYTES
                        + stage.getTotals().attemptCount() * ATTEMPT_BYTES
                        + stage.getFailureBytes();
    }

    private static long estimateChange(PlannedChange change) {
        return estimateText(change.handle().target()) + change.handle().payload().length;
    }

    private static long estimateResult(@Nullable QueryResult result) {
        return result == null
                ? 0
                : estimateColumnList(result.columns())
                        + sum(result.warnings(), HeapSizes::estimateText)
                        + estimateText(Objects.toString(result.sessionUpdate(), ""));
    }

    private static long estimateColumns(@Nullable Admission admission) {
        return admission == null ? 0 : estimateColumnList(admission.columns());
    }

    public static long estimateColumnList(List<Column> columns) {
        return sum(columns, column -> estimateField(column.name(), column.type()));
    }

    private static long estimateField(@Nullable String name, Type type) {
        return OBJECT_BYTES
                + (name == null ? 0 : OBJECT_BYTES)
                + estimateText(name)
                + switch (type) {
                    case ArrayType array -> estimateField(null, array.elementType());
                    case MapType map -> estimateField(null, map.keyType()) + estimateField(null, map.valueType());
                    case RowType row -> sum(row.fields(), field -> estimateField(field.name(), field.type()));
                    default -> 0;
                };
    }

    /** A character outside Latin-1 doubles the size of the whole string in the heap, and takes up to 3 bytes in the log. */
    private static long estimateText(@Nullable String text) {
        if (text == null) {
            return 0;
        }
        int wideCount = text.length() - LATIN_1.countIn(text);
        return wideCount == 0 ? text.length() : 2L * text.length() + wideCount;
    }

    private static long estimateArrays(List<byte[]> arrays) {
        return sum(arrays, array -> OBJECT_BYTES + array.length);
    }

    private static long getLength(byte @Nullable [] array) {
        return array == null ? 0 : array.length;
    }

    private static <T> long sum(List<T> elements, ToLongFunction<T> estimator) {
        return elements.stream().mapToLong(estimator).sum();
    }
}
