package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.COLUMN_NOT_FOUND;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createBigint;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFieldAccess;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createRow;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createTransform;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_LABEL;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_ROW_PATTERN;
import static dev.bobbin.planner.syntax.SemanticErrorCode.TABLE_HAS_NO_COLUMNS;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.pattern.PatternFunctions;
import dev.bobbin.functions.pattern.RowPattern;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Lambda;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.AggregationBuilder;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.SortExpression;
import dev.bobbin.planner.analyzer.pattern.PatternCompiler;
import dev.bobbin.planner.analyzer.pattern.PatternExpressions;
import dev.bobbin.planner.analyzer.pattern.PatternLabels;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.logical.ExpressionProperties;
import io.trino.sql.tree.ExcludedPattern;
import io.trino.sql.tree.MeasureDefinition;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.PatternRecognitionRelation;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.SkipTo;
import io.trino.sql.tree.SortItem;
import io.trino.sql.tree.VariableDefinition;
import io.trino.sql.util.AstUtils;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lowers MATCH_RECOGNIZE: an ordered aggregation collects each partition, one function call matches it, and its result is
 * unnested. See journal/row-patterns.md.
 */
final class PatternAnalyzer {
    private final PatternRecognitionRelation node;
    private final AnalysisContext context;
    private final Relation input;
    private final Scope inputScope;
    private final ExpressionScope outerScope;
    private final PatternLabels labels;
    private final RowPattern.RowsPerMatch rowsPerMatch;

    /** For each input column that is read, the symbol of the array of its values in a partition. */
    private final Map<ColumnReference, ColumnReference> columnArrays = new LinkedHashMap<>();

    private PatternAnalyzer(PatternRecognitionRelation node, Scope scope, AnalysisContext context) {
        this.node = node;
        this.context = context;
        input = RelationAnalyzer.analyzeRelation(node.getInput(), scope, context);
        inputScope = Scope.createRoot().withFields(input.fields());
        outerScope = ExpressionScope.of(context, scope.withFields(List.of()), "MATCH_RECOGNIZE");
        labels = new PatternLabels(node);
        rowsPerMatch = node.getRowsPerMatch()
                .map(mode -> RowPattern.RowsPerMatch.valueOf(mode.name()))
                .orElse(RowPattern.RowsPerMatch.ONE);
    }

    static Relation analyzePatternRecognition(PatternRecognitionRelation node, Scope scope, AnalysisContext context) {
        if (node.getPatternSearchMode().isPresent()) {
            throw createNotSupportedError(node, "INITIAL or SEEK in MATCH_RECOGNIZE");
        }
        return new PatternAnalyzer(node, scope, context).build();
    }

    private Relation build() {
        if (rowsPerMatch == RowPattern.RowsPerMatch.ALL_WITH_UNMATCHED
                && AstUtils.preOrder(node.getPattern()).anyMatch(ExcludedPattern.class::isInstance)) {
            throw createError(
                    INVALID_ROW_PATTERN,
                    node.getPattern(),
                    "A pattern cannot exclude rows if WITH UNMATCHED ROWS is specified");
        }
        List<Field> partitionFields =
                node.getPartitionBy().stream().map(this::getInputField).toList();
        partitionFields.forEach(
                field -> ExpressionFactory.checkComparable(field.symbol().type(), node, "PARTITION BY"));
        List<SortItem> sortItems = SortExpression.getItems(node.getOrderBy());
        List<Field> sortFields =
                sortItems.stream().map(item -> getInputField(item.getSortKey())).toList();

        Map<Field, Expression> outputs = new LinkedHashMap<>();
        boolean allRows = rowsPerMatch != RowPattern.RowsPerMatch.ONE;
        // The rows of a partition can have distinguishable keys, such as one instant in two zones.
        partitionFields.forEach(field -> outputs.put(
                field,
                allRows && !ExpressionProperties.hasExactEquality(field.symbol().type())
                        ? readCurrentRow(field)
                        : field.symbol()));
        if (allRows) {
            sortFields.forEach(field -> outputs.computeIfAbsent(field, this::readCurrentRow));
        }
        for (MeasureDefinition measure : node.getMeasures()) {
            Expression value = analyzeMeasure(measure);
            outputs.put(Field.of(measure.getName().getValue(), context.createSymbol(value.type())), value);
        }
        if (allRows) {
            input.fields().forEach(field -> outputs.computeIfAbsent(field, this::readCurrentRow));
        }
        if (outputs.isEmpty()) {
            throw createError(TABLE_HAS_NO_COLUMNS, node, "MATCH_RECOGNIZE has no output columns");
        }

        ColumnReference rowCount = context.createSymbol(SimpleType.BIGINT);
        Expression matches = createMatchCall(rowCount, createRow(List.copyOf(outputs.values())));
        List<SortExpression> orderBy = IntStream.range(0, sortItems.size())
                .mapToObj(index -> SortExpression.of(sortFields.get(index).symbol(), sortItems.get(index)))
                .toList();
        AnalyzedNode partitions = collectPartitions(partitionFields, orderBy, rowCount);
        return UnnestAnalyzer.unnestRows(
                partitions, matches, outputs.keySet().stream().map(Field::name).toList(), false, context);
    }

    private Field getInputField(Node key) {
        QualifiedName name = NameAnalyzer.findQualifiedName(key);
        if (name == null) {
            throw createError(
                    INVALID_COLUMN_REFERENCE, key, "Expected a column of the input of MATCH_RECOGNIZE: %s", key);
        }
        Field field = inputScope.findField(name.getParts(), key);
        if (field == null) {
            throw createError(COLUMN_NOT_FOUND, key, "Column '%s' is not in the input of MATCH_RECOGNIZE", name);
        }
        return field;
    }

    private ColumnReference getColumnArray(ColumnReference column) {
        return columnArrays.computeIfAbsent(column, _ -> context.createSymbol(new ArrayType(column.type())));
    }

    private Expression readCurrentRow(Field field) {
        return createCall(node, "element_at", getColumnArray(field.symbol()), PatternExpressions.CURRENT_ROW);
    }

    private Expression analyzeMeasure(MeasureDefinition measure) {
        Expression value = new PatternExpressions(labels, inputScope, this::getColumnArray, -1)
                .analyzeExpression(measure.getExpression(), outerScope);
        return rowsPerMatch == RowPattern.RowsPerMatch.ALL_WITH_UNMATCHED
                ? createIf(
                        createCall(node, Operators.GREATER_THAN, PatternExpressions.MATCH_NUMBER, createBigint(0)),
                        value,
                        createNull(value.type()))
                : value;
    }

    private Expression createMatchCall(Expression rowCount, Expression outputRow) {
        List<Integer> independentLabels = new ArrayList<>(
                IntStream.range(0, labels.getPrimaryNames().size()).boxed().toList());
        Expression currentLabel = createCall(node, "element_at", PatternExpressions.MATCH_LABELS, createBigint(-1));
        Set<Integer> definedLabels = new HashSet<>();
        Expression condition = Expression.TRUE;
        for (VariableDefinition definition : node.getVariableDefinitions()) {
            int label = labels.getPrimaryLabel(definition.getName());
            if (!definedLabels.add(label)) {
                throw createError(
                        INVALID_LABEL, definition, "Pattern variable %s is defined twice", definition.getName());
            }
            PatternExpressions expressions = new PatternExpressions(labels, inputScope, this::getColumnArray, label);
            Expression test = ExpressionFactory.coerce(
                    expressions.analyzeExpression(definition.getExpression(), outerScope),
                    SimpleType.BOOLEAN,
                    definition,
                    "The definition of a pattern variable");
            if (expressions.dependsOnMatch()
                    || !CallProperties.isDeterministic(test)
                    || CallProperties.rejectsOrdinaryValues(test)) {
                independentLabels.remove(Integer.valueOf(label));
            }
            condition = createIf(createCall(node, Operators.EQUAL, currentLabel, createBigint(label)), test, condition);
        }
        RowPattern pattern = new RowPattern(
                PatternCompiler.compilePattern(node.getPattern(), labels),
                independentLabels,
                rowsPerMatch,
                node.getAfterMatchSkipTo()
                        .map(skip -> RowPattern.Skip.valueOf(skip.getPosition().name()))
                        .orElse(RowPattern.Skip.PAST_LAST),
                node.getAfterMatchSkipTo()
                        .flatMap(SkipTo::getIdentifier)
                        .map(labels::getLabels)
                        .orElse(List.of()));
        return new Call(
                PatternFunctions.MATCH,
                List.of(
                        rowCount,
                        new Literal(SimpleType.VARBINARY, new Value.BytesValue(pattern.encode())),
                        new Lambda(0, PatternExpressions.PARAMETER_TYPES, condition),
                        new Lambda(0, PatternExpressions.PARAMETER_TYPES, outputRow)),
                new ArrayType(outputRow.type()));
    }

    /** Returns a row for each partition, with its keys, {@code rowCount} and the column arrays. */
    private AnalyzedNode collectPartitions(
            List<Field> partitionFields, List<SortExpression> orderBy, ColumnReference rowCount) {
        List<ColumnReference> columns = List.copyOf(columnArrays.keySet());
        AggregationBuilder aggregation = new AggregationBuilder(context, inputScope);
        Call collect = createCall(node, "array_agg", createRow(columns.isEmpty() ? List.of(Expression.TRUE) : columns));
        Expression rows = aggregation.addCall(new AggregationBuilder.Use(collect, false, null, orderBy));
        Set<Expression> keys = new LinkedHashSet<>(Lists.transform(partitionFields, Field::symbol));
        PlanBuilder arrays = new PlanBuilder(aggregation.build(input.node(), List.of(keys)), context);
        arrays.defineColumn(rowCount, createCall(node, "cardinality", rows));
        columnArrays.forEach((column, array) -> arrays.defineColumn(
                array, createTransform(rows, 0, row -> createFieldAccess(row, columns.indexOf(column)))));
        return arrays.build();
    }
}
