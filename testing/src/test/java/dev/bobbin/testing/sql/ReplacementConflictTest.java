package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.CommitResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacementConflictTest {
    @Test
    void aReplacementThatCopiesItsOwnColumnsConflictsWithANewColumn(@TempDir Path warehouse) {
        Catalogs catalogs = CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", warehouse.toString())));
        String replacement = "CREATE OR REPLACE TABLE t (LIKE t)";
        try (LocalEngine engine = new LocalEngine(catalogs, "lake", "s")) {
            assertThat(engine.execute("CREATE SCHEMA s").errorName()).isNull();
            assertThat(engine.execute("CREATE TABLE t (a) AS VALUES 1").errorName())
                    .isNull();
            PlannedStatement.Change planned = (PlannedStatement.Change)
                    new Planner(catalogs).plan(replacement, Session.of("test", "lake", "s", 0));
            assertThat(engine.execute("ALTER TABLE t ADD COLUMN b integer").errorName())
                    .isNull();

            assertThat(catalogs.getWritableCatalog("lake")
                            .commit(planned.change().handle(), List.of(), () -> {}))
                    .isInstanceOfSatisfying(
                            CommitResult.Rejected.class,
                            rejected -> assertThat(rejected.cause().getFailure().name())
                                    .isEqualTo("TRANSACTION_CONFLICT"));

            assertThat(engine.execute(replacement).errorName()).isNull();
            assertThat(engine.execute("SELECT count(a), count(b) FROM t HAVING count(*) = 0")
                            .rows())
                    .hasSize(1);
        }
    }
}
