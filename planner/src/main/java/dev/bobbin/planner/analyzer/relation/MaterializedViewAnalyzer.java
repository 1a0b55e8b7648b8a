package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.MaterializedViews;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.View;
import io.trino.sql.tree.Node;
import java.util.List;
import java.util.Optional;

/** Replaces a materialized view by a scan of its stored rows, or else by its query. */
public final class MaterializedViewAnalyzer {
    private MaterializedViewAnalyzer() {}

    /** Returns the present result of the view's query, in the types of the stored rows, and like them in UTC. */
    public static AnalyzedNode expandQuery(
            TableName name, MaterializedView.Stored stored, Node node, AnalysisContext context) {
        return convertToUtc(expandInOwnZones(name, stored, node, context), context);
    }

    /** Like {@link #expandQuery}, but before {@link #convertToUtc}. */
    public static AnalyzedNode expandInOwnZones(
            TableName name, MaterializedView.Stored stored, Node node, AnalysisContext context) {
        View view = stored.toView();
        AnalyzedNode rows = ViewAnalyzer.expandView(name, view, node, context);
        return PlanBuilder.project(
                rows,
                Streams.zip(
                                rows.outputs().stream(),
                                view.columns().stream(),
                                (value, column) -> StoredValues.convertExactly(
                                        value,
                                        column.type(),
                                        "Column '%s' of materialized view %s has the type %s, which would round one of its values. Cast it in the view's query, to that type or to varchar"
                                                .formatted(column.name(), name, column.type())))
                        .toList(),
                context);
    }

    public static AnalyzedNode convertToUtc(AnalyzedNode rows, AnalysisContext context) {
        return PlanBuilder.project(
                rows, rows.outputs().stream().map(StoredValues::convertToUtc).toList(), context);
    }

    /** The stored rows reach users to whom their sources are denied, without the checks of a view's query. */
    public static void checkNumberConversions(AnalyzedNode rows, AnalysisContext context) {
        if (context.getResolver().metadata().hasAccessRules()) {
            new ExpressionWalker(context.getSubqueries(), call -> {
                        if (DeviationFinder.convertsNumberToText(call)) {
                            throw RestrictionAnalyzer.createDeviationError(
                                    "The query of the materialized view", DeviationFinder.NUMBER_TEXT_DEVIATION);
                        }
                    })
                    .visitNode(rows);
        }
    }

    /** @param sources has collected the analysis of {@code rows} */
    public static MaterializedView.Refresh describeRefresh(
            AnalyzedNode rows, RefreshSources sources, AnalysisContext context) {
        new ExpressionWalker(context.getSubqueries(), sources::addCall).visitNode(rows);
        return sources.toRefresh(context.getResolver().metadata());
    }

    /** A user who may not get the stored rows runs the query, which applies that user's access rules as in any view. */
    static AnalyzedNode analyzeReference(
            TableName name, MaterializedView.Stored stored, Node node, AnalysisContext context) {
        MaterializedViews views = context.getResolver().metadata().getMaterializedViews();
        ViewAnalyzer.checkNotRecursive(name, node, context);
        MaterializedView view = IncompleteRefreshes.completeRefresh(name, stored, node, context);
        MaterializedView.Refresh refresh = view.refresh();
        Metadata metadata = context.getResolver().metadata();
        // Where rows are hidden from the user, their zone and locale must not choose between the stored rows and the
        // query.
        Optional<String> deviation = Optional.ofNullable(refresh)
                .flatMap(rows -> metadata.getRuleSession()
                        .findTimeZoneDeviation(context.getSession())
                        .filter(_ -> rows.timeZone() != null)
                        .or(() -> metadata.getRuleSession()
                                .findLocaleDeviation(context.getSession())
                                .filter(_ -> rows.locale() != null)));
        if (refresh != null
                && (!views.canReadRows(refresh)
                        || (deviation.isPresent()
                                && (context.getNames().insideRule() || metadata.isDeniedToUser(name))))) {
            return expandQuery(name, stored, node, context);
        }
        if (refresh != null && views.isRecentEnough(view, context)) {
            deviation.ifPresent(context.getNames().inputs()::addDeviation);

            context.recordSource(sources -> sources.addStoredRows(
                    views.metadata(), refresh, stored.view().gracePeriodMillis() != null));
            List<ColumnReference> symbols =
                    context.createSymbols(Lists.transform(stored.table().getAllColumns(), Column::type));
            return PlanBuilder.retainColumns(
                    new AnalyzedNode.Scan(stored.table(), symbols),
                    symbols.subList(0, stored.table().getColumns().size()));
        }
        if (stored.view().failsWhenStale()) {
            throw createError(
                    SemanticErrorCode.VIEW_IS_STALE,
                    node,
                    "Materialized view '%s' is stale; %s",
                    name,
                    refresh == null || views.matchesSession(refresh)
                            ? "run REFRESH MATERIALIZED VIEW"
                            : "its rows need the time zone, locale and catalog session properties of its refresh: "
                                    + Joiner.on(", ")
                                            .skipNulls()
                                            .join(refresh.timeZone(), refresh.locale(), refresh.catalogProperties()));
        }
        return expandQuery(name, stored, node, context);
    }
}
