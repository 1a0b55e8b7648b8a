package dev.bobbin.spool.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.spool.LogPosition;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.SpoolEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReplicaCatalogTest implements ReplicaCatalog.Environment {
    private static final int QUERY_COUNT = 100_000;

    private record TestReplica(AttemptId getAttemptId, List<AttemptId> discarded) implements ReplicaCatalog.Replica {
        @Override
        public long getSizeBytes() {
            return 1;
        }

        @Override
        public void discard() {
            discarded.add(getAttemptId);
        }
    }

    /** A scan of all replicas for each query would take 15 billion steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endingAQueryVisitsOnlyItsOwnReplicas() {
        ReplicaCatalog<TestReplica> catalog = new ReplicaCatalog<>(
                new SpoolEndpoint("spool", 1, "rack", new NodeAddress("localhost", 1)), LogPosition.INITIAL, this);
        List<AttemptId> discarded = new ArrayList<>();
        for (int index = 0; index < 2 * QUERY_COUNT; index++) {
            TestReplica replica = new TestReplica(createAttemptId(index / 2, index % 2), discarded);
            assertThat(catalog.open(replica)).isTrue();
            catalog.markSealed(replica);
        }
        for (int query = 0; query < QUERY_COUNT; query++) {
            AttemptId result = createAttemptId(query, 1);
            catalog.handleCommand(
                    new SpoolControlMessage.EndQuery(1, result.taskId().queryId(), List.of(result)), _ -> {});
            assertThat(discarded.getLast()).isEqualTo(createAttemptId(query, 0));
        }
        assertThat(catalog.getSealedCount()).isEqualTo(QUERY_COUNT);
    }

    private static AttemptId createAttemptId(int query, int stageId) {
        return new AttemptId(new TaskId(new QueryId(query + "_c1"), stageId, 0), 0, 1, 0);
    }

    @Override
    public void broadcast(SpoolControlMessage.Report report) {}

    @Override
    public void startCopy(SavedObject object) {}

    @Override
    public void saveLogPosition(LogPosition position) {}

    @Override
    public void startLogPositionSave(Consumer<LogPosition> onSaved) {}

    @Override
    public void startScrub(List<AttemptId> objectIds) {}
}
