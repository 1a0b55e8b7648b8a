package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.reflect.Reflection;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.View;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownViewIssuesTest {
    @Test
    @ExpectedFailure("describe-shows-stored-view-types")
    void aListingShowsThePrecisionThatASourceHasGained(@TempDir Path directory) {
        Catalogs catalogs = CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", directory.toString())));
        try (LocalEngine engine = new LocalEngine(catalogs, "lake", "s")) {
            Stream.of(
                            "CREATE SCHEMA s",
                            "CREATE VIEW source AS SELECT TIME '01:02:03' t",
                            "CREATE VIEW v AS TABLE source",
                            "CREATE OR REPLACE VIEW source AS SELECT TIME '01:02:03.1234567' t")
                    .forEach(engine::execute);

            assertThat(engine.execute("SELECT data_type FROM information_schema.columns WHERE table_name = 'v'")
                            .rows())
                    .isEqualTo(engine.execute("SELECT typeof(t) FROM v").rows());
        }
    }

    @Test
    void aViewKeepsTheColumnsThatASystemTableHadInAnEarlierRelease(@TempDir Path directory) {
        List<Column> earlierColumns = Stream.of(
                        "catalog_name",
                        "schema_name",
                        "name",
                        "storage_catalog",
                        "storage_schema",
                        "storage_table",
                        "freshness",
                        "comment",
                        "definition")
                .map(name -> new Column(name, VarcharType.VARCHAR))
                .toList();
        View view = new View(
                "SELECT * FROM system.metadata.materialized_views", earlierColumns, null, null, null, null, Map.of());
        assertThatCode(() -> planReadOfView(view, directory)).doesNotThrowAnyException();
    }

    private static void planReadOfView(View view, Path directory) {
        Configuration configuration =
                Configuration.of(Map.of("catalog.f.type", "files", "catalog.f.location", directory.toString()));
        Catalogs catalogs = CatalogLoader.load(configuration);
        Catalog withView = Reflection.newProxy(
                Catalog.class,
                (_, method, arguments) -> method.getName().equals("findView")
                        ? Optional.of(view)
                        : method.invoke(catalogs.getCatalog("f"), arguments));
        Planner planner = new Planner(Catalogs.of(Map.of("f", withView)), AccessRules.watch(configuration));
        var _ = planner.plan("TABLE f.s.earlier", Session.of("test", null, null, 0));
    }
}
