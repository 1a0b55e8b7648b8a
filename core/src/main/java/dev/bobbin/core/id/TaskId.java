package dev.bobbin.core.id;

/** Identifies a task, which is a range of its stage's morsels. {@code taskIndex} is the index of the first one. */
public record TaskId(QueryId queryId, int stageId, int taskIndex) {
    private static final int HASH_MULTIPLIER = 0x9e37_79b9;

    @Override
    public boolean equals(Object other) {
        return other instanceof TaskId id
                && taskIndex == id.taskIndex
                && stageId == id.stageId
                && queryId.equals(id.queryId);
    }

    /** The generated hash code would be equal for task {@code i + 31} of one stage and task {@code i} of the next. */
    @Override
    public int hashCode() {
        return (queryId.hashCode() * HASH_MULTIPLIER + stageId) * HASH_MULTIPLIER + taskIndex;
    }

    @Override
    public String toString() {
        return queryId + "." + stageId + "." + taskIndex;
    }
}
