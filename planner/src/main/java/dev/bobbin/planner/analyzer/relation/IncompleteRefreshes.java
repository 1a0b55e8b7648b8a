package dev.bobbin.planner.analyzer.relation;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.MaterializedViews;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.MaterializedView.Refresh;
import dev.bobbin.spi.MaterializedView.Source;
import io.trino.sql.tree.Node;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives what a refresh of release 0.4.0 has not recorded, by analyzing the view's query again. */
final class IncompleteRefreshes {
    private IncompleteRefreshes() {}

    /** Returns the view with a complete refresh if its sources are unchanged, and with none if its rows are of an unknown time zone. */
    static MaterializedView completeRefresh(
            TableName name, MaterializedView.Stored stored, Node node, AnalysisContext context) {
        MaterializedView view = stored.view();
        Refresh refresh = view.refresh();
        if (refresh == null || refresh.catalogProperties() != null || !needsAnalysis(view, refresh, context)) {
            return view;
        }
        Refresh current;
        try {
            AnalysisContext separate = context.createSeparateContext();
            RefreshSources sources = separate.collectSources();
            current = MaterializedViewAnalyzer.describeRefresh(
                    MaterializedViewAnalyzer.expandQuery(name, stored, node, separate), sources, separate);
        } catch (BobbinException _) {
            // Stored rows stay readable without their sources. If they are not used, the query raises the error again.
            return view;
        }
        if (current.timeZone() != null && refresh.timeZone() == null) {
            return view.withRefresh(null);
        }
        boolean hasSameSources = listUsedSources(current).equals(listUsedSources(refresh))
                && current.sources().stream().allMatch(source -> source.identity() == null || source.version() != null);
        return hasSameSources
                ? view.withRefresh(new Refresh(
                        refresh.startEpochMillis(),
                        refresh.isRepeatable() && current.isRepeatable(),
                        current.sources(),
                        refresh.timeZone(),
                        refresh.locale(),
                        Map.of(),
                        current.functionPath(),
                        refresh.analysisVersion()))
                : view;
    }

    /** An analysis opens the sources, which a read within the grace period avoids. That release missed the time zone in SQL/JSON. */
    private static boolean needsAnalysis(MaterializedView view, Refresh refresh, AnalysisContext context) {
        MaterializedViews views = context.getResolver().metadata().getMaterializedViews();
        return view.sql().toLowerCase(Locale.ROOT).contains("json_")
                || !views.canReadRows(refresh)
                || !views.isRecentEnough(view, context);
    }

    /** Returns the sources as release 0.4.0 records them. */
    private static Set<Source> listUsedSources(Refresh refresh) {
        return refresh.sources().stream()
                .filter(source -> !RefreshSources.isAbsentFunction(source))
                .map(source -> new Source(
                        source.kind(),
                        source.catalog(),
                        source.schema(),
                        source.name(),
                        source.grantor(),
                        source.version(),
                        null,
                        null))
                .collect(Collectors.toSet());
    }
}
