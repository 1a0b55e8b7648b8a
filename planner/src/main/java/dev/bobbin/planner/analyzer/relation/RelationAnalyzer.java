package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISMATCHED_COLUMN_ALIASES;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.NamedQuery;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.syntax.SemanticErrors;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.View;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JsonTable;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.Nearest;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.PatternRecognitionRelation;
import io.trino.sql.tree.Pivot;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.SampledRelation;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableSubquery;
import io.trino.sql.tree.Unnest;
import io.trino.sql.tree.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Analyzes the items of a FROM clause and the bodies of queries. */
public final class RelationAnalyzer {
    private RelationAnalyzer() {}

    public static Relation analyzeRelation(Node node, Scope scope, AnalysisContext context) {
        return switch (node) {
            case QuerySpecification select -> {
                context.addRelations(1, node);
                yield SelectAnalyzer.analyzeSelect(select, scope, context);
            }
            case Table table -> analyzeTable(table, scope, context);
            case TableSubquery subquery -> QueryAnalyzer.analyzeQuery(subquery.getQuery(), scope, context);
            case Lateral lateral -> QueryAnalyzer.analyzeQuery(lateral.getQuery(), scope, context);
            case AliasedRelation aliased -> applyAlias(analyzeRelation(aliased.getRelation(), scope, context), aliased);
            case Join join -> JoinAnalyzer.analyzeJoin(join, scope, context);
            case Unnest _, JsonTable _ ->
                UnnestAnalyzer.analyzeExpansion(node, AnalyzedNode.SINGLE_ROW, false, scope, context);
            case Values values -> ValuesAnalyzer.analyzeValues(values, scope, context);
            case SetOperation operation -> SetOperationAnalyzer.analyzeSetOperation(operation, scope, context);
            case SampledRelation sampled -> analyzeSample(sampled, scope, context);
            case PatternRecognitionRelation pattern ->
                PatternAnalyzer.analyzePatternRecognition(pattern, scope, context);
            case Pivot pivot -> PivotAnalyzer.analyzePivot(pivot, scope, context);
            case TableFunctionInvocation call -> TableFunctionAnalyzer.analyzeTableFunction(call, scope, context);
            case Nearest nearest -> NearestAnalyzer.analyzeNearest(nearest, scope, context);
            default -> throw SemanticErrors.createUnsupportedSyntaxError(node);
        };
    }

    /** Analyzes the body of a query or an operand of a set operation, where {@code TABLE t} stands for {@code SELECT * FROM t}. */
    static Relation analyzeQueryBody(Node node, Scope scope, AnalysisContext context) {
        Relation body = analyzeRelation(node, scope, context);
        context.getNames().inputs().addAllColumns(body, List.of());
        return body;
    }

    public static Relation applyAlias(Relation relation, AliasedRelation node) {
        return applyAlias(
                relation, node.getAlias(), node.getColumnNames() == null ? List.of() : node.getColumnNames(), node);
    }

    /** Renames the relation, and its columns unless {@code columnNames} is empty. */
    public static Relation applyAlias(Relation relation, Identifier alias, List<Identifier> columnNames, Node node) {
        if (!columnNames.isEmpty()) {
            checkAliasCount(columnNames, relation.fields().size(), node);
        }
        List<String> qualifier = List.of(NameAnalyzer.getLowerCaseName(alias));
        List<Field> fields = new ArrayList<>();
        for (Field field : relation.fields()) {
            String name = columnNames.isEmpty()
                    ? field.name()
                    : columnNames.get(fields.size()).getValue();
            fields.add(new Field(qualifier, name, field.symbol(), field.origin()));
        }
        return new Relation(
                relation.node(),
                fields,
                relation.hiddenFields().stream()
                        .map(field -> new Field(qualifier, field.name(), field.symbol(), field.origin()))
                        .toList());
    }

    static void checkAliasCount(List<Identifier> aliases, int columnCount, Node node) {
        if (aliases.size() != columnCount) {
            throw createError(
                    MISMATCHED_COLUMN_ALIASES,
                    node,
                    "Column alias list has %s entries but relation has %s columns",
                    aliases.size(),
                    columnCount);
        }
    }

    /** Returns one use of a query that may have several. */
    static Relation referenceQuery(Relation query, AnalysisContext context) {
        List<ColumnReference> symbols = context.createSymbols(query.getTypes());
        return query.withSymbols(new AnalyzedNode.Reference(query.node(), symbols), symbols);
    }

    private static Relation analyzeTable(Table node, Scope scope, AnalysisContext context) {
        if (node.getBranch().isPresent()) {
            throw createNotSupportedError(node, "A table@branch reference");
        }
        TableVersion version = node.getQueryPeriod()
                .map(period -> VersionAnalyzer.analyzeVersion(period, context))
                .orElse(null);
        boolean unqualified = node.getName().getPrefix().isEmpty();
        NamedQuery namedQuery =
                unqualified ? scope.findNamedQuery(node.getName().getSuffix()) : null;
        if (namedQuery != null) {
            if (version != null) {
                throw createNotSupportedError(node, "A version of a WITH query");
            }
            context.addRelations(namedQuery.relationCount(), node);
            return referenceQuery(namedQuery.relation(), context);
        }
        context.addRelations(1, node);
        TableName name = TableName.resolve(node.getName(), context.getNames().session(), node);
        var table = context.findTable(name, version, node);
        RestrictionAnalyzer.recordRead(name, table.isPresent(), context);
        if (table.isPresent()) {
            return scanTable(name, table.get(), context);
        }
        Optional<View> view = context.getResolver().findView(name, node);
        Optional<MaterializedView.Stored> materialized =
                view.isPresent() ? Optional.empty() : context.findMaterializedView(name);
        View definition = view.or(() -> materialized.map(MaterializedView.Stored::toView))
                .orElseThrow(() -> context.getResolver()
                        .createNotFoundError(name, node, unqualified ? scope.listNamedQueries() : List.of()));
        if (version != null) {
            throw createNotSupportedError(node, "A version of a view");
        }
        view.ifPresent(found -> context.recordSource(
                sources -> sources.addView(context.getResolver().metadata(), name, found)));
        AnalyzedNode rows = materialized.isPresent()
                ? MaterializedViewAnalyzer.analyzeReference(name, materialized.get(), node, context)
                : ViewAnalyzer.expandView(name, definition, node, context);
        return RestrictionAnalyzer.restrictRelation(
                name, new Relation(rows, createFields(name, definition.columns(), rows.outputs())), context);
    }

    /** Creates every scan of a statement, so that none lacks its row filter and masks. */
    public static Relation scanTable(TableName name, dev.bobbin.spi.Table table, AnalysisContext context) {
        List<Column> columns = table.getAllColumns();
        List<ColumnReference> symbols =
                context.createSymbols(columns.stream().map(Column::type).toList());
        List<Field> fields = createFields(name, columns, symbols);
        int visibleCount = table.getColumns().size();
        Relation scan = new Relation(
                new AnalyzedNode.Scan(table, symbols),
                fields.subList(0, visibleCount),
                fields.subList(visibleCount, fields.size()));
        return RestrictionAnalyzer.restrictRelation(name, scan, context);
    }

    private static List<Field> createFields(TableName table, List<Column> columns, List<ColumnReference> symbols) {
        List<String> qualifier = List.of(table.catalog(), table.schema(), table.table());
        List<Field> fields = new ArrayList<>();
        for (Column column : columns) {
            fields.add(new Field(
                    qualifier,
                    column.name(),
                    symbols.get(fields.size()),
                    new Field.Origin(table, column.name(), false)));
        }
        return fields;
    }

    /** Both sampling methods keep each row with the given probability. */
    private static Relation analyzeSample(SampledRelation node, Scope scope, AnalysisContext context) {
        Node percentageNode = node.getSamplePercentage();
        Expression percentage = ExpressionFactory.coerce(
                ExpressionAnalyzer.analyzeConstant(percentageNode, context, "Sample percentage"),
                SimpleType.DOUBLE,
                percentageNode,
                "Sample percentage");
        if (!(context.evaluate(percentage) instanceof Value.DoubleValue(double value) && value >= 0 && value <= 100)) {
            throw createError(
                    NUMERIC_VALUE_OUT_OF_RANGE, percentageNode, "Sample percentage must be between 0 and 100");
        }
        Relation relation = analyzeRelation(node.getRelation(), scope, context);
        context.recordSource(RefreshSources::addSample);
        Expression sampled = ExpressionFactory.createCall(
                node,
                Operators.LESS_THAN,
                ExpressionFactory.createCall(node, "random"),
                new Expression.Literal(SimpleType.DOUBLE, Value.of(value / 100)));
        return relation.withNode(new AnalyzedNode.Filter(relation.node(), sampled));
    }
}
