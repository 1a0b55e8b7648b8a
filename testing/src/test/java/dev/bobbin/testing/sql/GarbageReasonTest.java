package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.coordinator.system.GarbageTable;
import dev.bobbin.coordinator.system.RuntimeTables;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dropped table {@code secret} has imported the file of the dropped table {@code open}. */
class GarbageReasonTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"owner, true", "guest, false"})
    void onlyAUserWithAllRightsSeesWhichTableRetainsTheGarbage(String user, boolean seesName) throws IOException {
        Path warehouse = Files.createDirectory(root.resolve("warehouse"));
        Path rulesFile = Files.writeString(root.resolve("rules.json"), """
                {"rules": [{"user": "owner", "access": "write"}, {"catalog": "lake", "table": "open", "access": "write"}]}""");
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                warehouse.toString(),
                "catalog.lake.iceberg.add-files-procedure.enabled",
                "true",
                "security.access-rules-file",
                rulesFile.toString()));
        Catalogs catalogs = CatalogLoader.load(configuration, MountChecks.NONE, () -> Optional.of("c1-1"));
        new StorageClaims(new LocalStorage(), () -> Optional.of("c1-1"))
                .claimDirectory(warehouse.toString(), Map.of(), _ -> true);
        try (LocalEngine engine = new LocalEngine(catalogs, "lake", "s")) {
            engine.execute("CREATE SCHEMA s");
            engine.execute("CREATE TABLE open (id) AS VALUES 1");
            String file = engine.execute("SELECT \"$path\" FROM open")
                    .rows()
                    .getFirst()
                    .get(0)
                    .asString();
            for (String sql : List.of(
                    "CREATE TABLE secret (id integer)",
                    "ALTER TABLE secret EXECUTE add_files('%s', 'PARQUET')".formatted(file),
                    "DROP TABLE secret",
                    "DROP TABLE open")) {
                assertThat(engine.execute(sql).errorName()).as(sql).isNull();
            }
        }
        Supplier<AccessRules> rules = AccessRules.watch(configuration);
        Session session = Session.of(user, "lake", "s", 0);
        PlannedStatement.Change purge = (PlannedStatement.Change)
                new Planner(catalogs, rules).plan("CALL system.purge_garbage('s', 'open')", session);

        String message = catalogs.getWritableCatalog("lake")
                .commit(purge.change().handle(), List.of(), () -> {})
                .toString();

        assertThat(message).contains("Garbage of s.open stays");
        assertThat(message.contains("secret")).as(message).isEqualTo(seesName);
        RuntimeTables tables = new RuntimeTables(() -> null, null, new GarbageTable(catalogs, rules));
        try (LocalQueryRunner runner = new LocalQueryRunner(Catalogs.of(Map.of("runtime", tables)))) {
            assertThat(runner.execute(
                                    "SELECT wait_reason LIKE '%secret%' FROM runtime.runtime.garbage WHERE table_name = 'open'",
                                    session)
                            .rows())
                    .containsExactly(List.of(Value.of(seesName)));
        }
    }
}
