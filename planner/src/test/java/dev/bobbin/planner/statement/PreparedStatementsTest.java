package dev.bobbin.planner.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionUpdate;
import dev.bobbin.planner.Planner;
import dev.bobbin.spi.registry.Catalogs;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedStatementsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT position(? IN ?), trim(?, ?)",
                "MERGE INTO t USING u FOR VERSION AS OF 1 ON t.a = u.a WHEN MATCHED THEN DELETE",
                "UPDATE t SET \"Unit Price\" = ?",
                "(SELECT '\uD83D\uDE00' -- comment\r\n, ?)",
                "EXPLAIN CREATE VIEW v AS SELECT 1"
            })
    void prepareKeepsTheText(String sql) {
        PlannedStatement planned = new Planner(Catalogs.of(Map.of()))
                .plan("PREPARE /* \uD83D\uDE00 */ p FROM\n" + sql + " -- end", Session.of("user", null, null, 0));

        assertThat(planned)
                .isEqualTo(new PlannedStatement.UpdateSession("PREPARE", new SessionUpdate.Prepare("p", sql)));
    }
}
