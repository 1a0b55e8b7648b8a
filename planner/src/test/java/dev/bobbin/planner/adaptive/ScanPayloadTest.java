package dev.bobbin.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.memory.MemoryCatalog;
import dev.bobbin.spi.memory.MemoryTable;
import dev.bobbin.spi.registry.Catalogs;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanPayloadTest {
    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM t", "SELECT max(length(text)) FROM t", "SELECT * FROM t ORDER BY 1"})
    void largeRowsOfASystemTableAreDividedAmongMorsels(String sql) {
        List<List<Value>> rows = Collections.nCopies(80, List.of(Value.of("x".repeat(900_000))));
        MemoryTable table =
                new MemoryTable("memory", "s", "t", List.of(new Column("text", VarcharType.VARCHAR)), _ -> rows);
        Session session = Session.of("user", "memory", "s", 0);
        PlannedStatement planned =
                new Planner(Catalogs.of(Map.of("memory", new MemoryCatalog(List.of(table))))).plan(sql, session);
        AdaptivePlanner.Start start = AdaptivePlanner.start(
                (PlannedStatement.Query) planned, session, new PlanningLimits(2, 1, 400L << 20, 400L << 20));

        PlanningStep step = AdaptivePlanner.planNextStep(start.inputs(), start.remainingPlan(), new SyntheticStages());

        assertThat(step.stages().getFirst().morsels())
                .extracting(morsel -> RecordCodec.encode(morsel).length)
                .allMatch(sizeBytes -> sizeBytes < 16 << 20);
    }
}
