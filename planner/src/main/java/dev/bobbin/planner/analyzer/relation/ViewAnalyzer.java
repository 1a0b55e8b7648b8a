package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_VIEW;
import static dev.bobbin.planner.syntax.SemanticErrorCode.VIEW_IS_RECURSIVE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.VIEW_IS_STALE;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import com.google.common.collect.Streams;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.analyzer.scope.NameContext;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.syntax.StatementParser;
import dev.bobbin.spi.View;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Replaces a view by its query, which is analyzed anew against the present tables. */
public final class ViewAnalyzer {
    /** @param outerNames see {@link View} */
    public record Definition(Relation query, List<String> outerNames) {}

    private ViewAnalyzer() {}

    /** Analyzes the query of CREATE VIEW as its uses will, so that it cannot refer to the view itself. */
    public static Definition analyzeDefinition(TableName name, Query query, AnalysisContext context) {
        NameContext names = context.getNames();
        NameContext inner = names.enterView(name, names.session(), null);
        Relation relation = context.analyzeWithNames(inner, () -> QueryAnalyzer.analyzeQuery(query, context));
        return new Definition(relation, inner.inputs().getOuterNames().formatUses());
    }

    /** Returns the {@link #findResultType type} of each column by name, or none if they are the stored ones or the user cannot run the view. */
    public static Map<String, Type> findResultTypes(TableName name, View view, Node node, AnalysisContext context) {
        Map<String, Type> types = new HashMap<>();
        if (view.columns().stream()
                .map(Column::type)
                .anyMatch(type -> ExpressionProperties.isNested(type)
                        || type instanceof TimeType
                        || type instanceof TimestampType)) {
            try {
                AnalyzedNode rows = expandView(name, view, node, context.createSeparateContext());
                Streams.forEachPair(
                        view.columns().stream(),
                        rows.outputs().stream(),
                        (column, output) -> types.put(column.name(), output.type()));
            } catch (BobbinException e) {
                if (e.getFailure().type() != ErrorType.USER_ERROR) {
                    throw e;
                }
            }
        }
        return types;
    }

    /** Returns a node with the view's columns. */
    static AnalyzedNode expandView(TableName name, View view, Node node, AnalysisContext context) {
        NameContext outer = context.getNames();
        checkNotRecursive(name, node, context);
        NameContext inner =
                outer.enterView(name, outer.session().withSchema(view.catalog(), view.schema()), view.owner());
        int privilegedReadCount = context.getPrivilegedReadCount();
        Relation relation = context.analyzeWithNames(inner, () -> analyzeText(name, view, node, context));
        boolean readsHiddenTables = context.getPrivilegedReadCount() > privilegedReadCount;
        boolean needsRuleSession = inner.inputs().readsDeniedRelation()
                && DeviationFinder.checkView(relation.node(), inner.inputs(), context);
        if (view.outerNames() == null) {
            checkUnrecordedNames(name, inner.inputs(), context);
        }
        Optional<String> deviation =
                inner.inputs().findDeviation().filter(_ -> inner.inputs().readsDeniedRelation());

        if (deviation.isPresent()) {
            throw RestrictionAnalyzer.createDeviationError("The query of view " + name, deviation.get());
        }
        List<String> outerNames = view.outerNames();
        if (outerNames != null
                && !outerNames.equals(inner.inputs().getOuterNames().formatUses())) {
            throw createError(
                    VIEW_IS_STALE,
                    node,
                    "View '%s' is stale: a table of one of its sub-queries has lost or gained a column, so that a name would now mean a column of another query level",
                    name);
        }
        // A release can add columns to a built-in table, which a * of an earlier view does not cover.
        List<Integer> indexes = IntStream.range(0, relation.fields().size())
                .filter(index -> !inner.inputs().readsBuiltInTable()
                        || hasColumn(view, relation.getColumns().get(index)))
                .boxed()
                .toList();
        List<Column> actual = Columns.selectByIndex(relation.getColumns(), indexes);
        List<Type> types = Streams.zip(
                        actual.stream(),
                        view.columns().stream(),
                        (column, stored) -> column.name().equalsIgnoreCase(stored.name())
                                ? findResultType(column.type(), stored.type())
                                : Optional.<Type>empty())
                .flatMap(Optional::stream)
                .toList();
        if (types.size() != actual.size() || types.size() != view.columns().size()) {
            if (view.columns().stream()
                    .anyMatch(column ->
                            inner.inputs().isDeniedColumn(column.name().toLowerCase(Locale.ROOT)))) {
                throw createError(
                        StandardErrorCode.PERMISSION_DENIED,
                        node,
                        "Access Denied: view '%s' returns a denied column",
                        name);
            }
            throw createError(
                    VIEW_IS_STALE,
                    node,
                    "View '%s' is stale: it was stored with the columns %s, and its query now returns %s",
                    name,
                    formatColumns(view.columns()),
                    readsHiddenTables ? "others" : formatColumns(actual));
        }
        AnalyzedNode rows = PlanBuilder.project(
                relation.node(),
                Streams.zip(
                                indexes.stream().map(relation.getSymbols()::get),
                                types.stream(),
                                StoredValues::convertValue)
                        .toList(),
                context);
        return readsHiddenTables ? RestrictionAnalyzer.createSecureView(rows, needsRuleSession, context) : rows;
    }

    /** A refresh is refused under any rules, since it does not know its readers. */
    private static void checkUnrecordedNames(TableName name, DefinitionInputs inputs, AnalysisContext context) {
        Metadata metadata = context.getResolver().metadata();
        if (inputs.getOuterNames().hasUnqualifiedName() && metadata.hasAccessRules()) {
            String deviation =
                    "has a sub-query with an unqualified column name, in %s that an earlier release or another engine has stored. Replace that view, or qualify each name with a distinct table alias"
                            .formatted(metadata.isDeniedToUser(name) ? "a view" : "the view " + name);
            inputs.addDeviation(deviation);
            context.recordSource(_ -> {
                throw RestrictionAnalyzer.createDeviationError("The query of the materialized view", deviation);
            });
        }
    }

    private static boolean hasColumn(View view, Column column) {
        return view.columns().stream().anyMatch(stored -> stored.name().equalsIgnoreCase(column.name()));
    }

    static void checkNotRecursive(TableName name, Node node, AnalysisContext context) {
        if (context.getNames().enclosingViews().contains(name)) {
            throw createError(VIEW_IS_RECURSIVE, node, "View '%s' is recursive", name);
        }
    }

    /** An error's own location is in the view's text, so it is reported at the view's name. */
    private static Relation analyzeText(TableName name, View view, Node node, AnalysisContext context) {
        int privilegedReadCount = context.getPrivilegedReadCount();
        try {
            if (!(StatementParser.parse(view.sql()).statement() instanceof Query query)) {
                throw new BobbinException(StandardErrorCode.SYNTAX_ERROR, "The text is not a query");
            }
            return QueryAnalyzer.analyzeQuery(query, context);
        } catch (BobbinException e) {
            Failure failure = e.getFailure();
            if (failure.type() != ErrorType.USER_ERROR) {
                throw e;
            }
            throw createError(
                    failure.hasCode(StandardErrorCode.PERMISSION_DENIED)
                            ? StandardErrorCode.PERMISSION_DENIED
                            : INVALID_VIEW,
                    node,
                    "In view '%s': %s",
                    name,
                    // The message can name the columns of a table that the user cannot read.
                    context.getPrivilegedReadCount() > privilegedReadCount
                            ? Redaction.redactFailure(failure).message()
                            : failure.message());
        }
    }

    /**
     * Returns the type in which a view returns values of type {@code actual}, if they fit the stored type. A catalog stores field
     * names in lower case and limits the precision of times, so those are the query's.
     */
    private static Optional<Type> findResultType(Type actual, Type stored) {
        return switch (actual) {
            case ArrayType from
            when stored instanceof ArrayType to ->
                findResultType(from.elementType(), to.elementType()).map(ArrayType::new);
            case MapType from
            when stored instanceof MapType to ->
                findResultType(from.keyType(), to.keyType())
                        .flatMap(key ->
                                findResultType(from.valueType(), to.valueType()).map(value -> new MapType(key, value)));
            case RowType from when stored instanceof RowType to -> findRowType(from, to);
            case TimeType from
            when stored instanceof TimeType to && from.withZone() == to.withZone() ->
                TypeCoercion.getCommonSuperType(from, to);
            case TimestampType from
            when stored instanceof TimestampType to && from.withZone() == to.withZone() ->
                TypeCoercion.getCommonSuperType(from, to);
            default -> Optional.of(stored).filter(_ -> TypeCoercion.canCoerce(actual, stored));
        };
    }

    /** The fields are matched by name, and have the stored order. */
    private static Optional<Type> findRowType(RowType actual, RowType stored) {
        List<RowType.Field> fields = Streams.zip(
                        StoredValues.matchFields(actual, stored).orElse(List.of()).stream()
                                .map(actual.fields()::get),
                        stored.getFieldTypes().stream(),
                        (field, storedType) -> findResultType(field.type(), storedType)
                                .map(type -> new RowType.Field(field.name(), type)))
                .flatMap(Optional::stream)
                .toList();
        return fields.size() == stored.fields().size() ? Optional.of(new RowType(fields)) : Optional.empty();
    }

    private static List<String> formatColumns(List<Column> columns) {
        return columns.stream()
                .map(column -> column.name() + " " + column.type())
                .toList();
    }
}
