package dev.bobbin.planner.analyzer.relation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.session.Session;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.TableResolver;
import dev.bobbin.planner.syntax.ParsedStatement;
import dev.bobbin.planner.syntax.StatementParser;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.registry.Catalogs;
import io.trino.sql.tree.Table;
import io.trino.sql.util.AstUtils;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionAnalyzerTest {
    private static final long DAY_MILLIS = 86_400_000;

    @Test
    void versionIsEvaluated() {
        assertThat(analyzeVersion("VERSION AS OF 40 + 2")).isEqualTo(new TableVersion.SnapshotId(42));
        assertThat(analyzeVersion("VERSION AS OF 'audit'")).isEqualTo(new TableVersion.Reference("audit"));
        assertThat(analyzeVersion("TIMESTAMP AS OF DATE '1970-01-02'")).isEqualTo(new TableVersion.AsOf(DAY_MILLIS));
        assertThat(analyzeVersion("TIMESTAMP AS OF TIMESTAMP '1970-01-02 01:00:00.5 +01:00'"))
                .isEqualTo(new TableVersion.AsOf(DAY_MILLIS + 500));
    }

    @Test
    void invalidVersionIsRefused() {
        assertThatThrownBy(() -> analyzeVersion("VERSION AS OF NULL")).hasMessageContaining("NULL");
        assertThatThrownBy(() -> analyzeVersion("VERSION AS OF 1.5")).hasMessageContaining("decimal(2,1)");
        assertThatThrownBy(() -> analyzeVersion("TIMESTAMP AS OF DATE '1970-02-01'"))
                .hasMessageContaining("not in the past");
    }

    private static TableVersion analyzeVersion(String clause) {
        Session session = Session.of("user", null, null, 10 * DAY_MILLIS);
        Metadata metadata = new Metadata(Catalogs.of(Map.of()), AccessRules.ALLOW_ALL, session);
        ParsedStatement source = StatementParser.parse("SELECT * FROM t FOR " + clause);
        Table table = (Table) AstUtils.preOrder(source.statement())
                .filter(Table.class::isInstance)
                .findFirst()
                .orElseThrow();
        return VersionAnalyzer.analyzeVersion(
                table.getQueryPeriod().orElseThrow(),
                new AnalysisContext(
                        QueryAnalyzer::analyzeQuery, new TableResolver(metadata), session, source, Map.of()));
    }
}
