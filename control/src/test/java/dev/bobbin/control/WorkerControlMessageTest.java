package dev.bobbin.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.control.WorkerControlMessage.AttemptFailed;
import dev.bobbin.control.WorkerControlMessage.Register;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.serialization.RecordCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerControlMessageTest {
    @Test
    void resultSurvivesSerializationAloneAndInsideRegistration() {
        QueryId queryId = new QueryId("q_c1");
        AttemptFailed result = new AttemptFailed(
                new AttemptId(new TaskId(queryId, 1, 2), 0, 3, 4),
                2,
                Failure.of(StandardErrorCode.DIVISION_BY_ZERO, "Division by zero"),
                null,
                new AttemptStatistics(1, 7, 8, 9, 2, 0, 0, 0, 3, 4, 5, 6, 0, List.of()));
        Register register = new Register(
                3,
                new WorkerInfo("w1", "r1", "localhost", 0, 4, 100, 200),
                List.of(),
                List.of(),
                List.of(),
                List.of(result),
                List.of(queryId));

        for (WorkerControlMessage message : List.of(result, register)) {
            assertThat(RecordCodec.decode(RecordCodec.encode(message), WorkerControlMessage.class))
                    .isEqualTo(message);
        }
    }
}
