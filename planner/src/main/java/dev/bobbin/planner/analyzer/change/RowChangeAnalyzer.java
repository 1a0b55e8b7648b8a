package dev.bobbin.planner.analyzer.change;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import dev.bobbin.planner.analyzer.relation.RelationAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.expression.Evaluator;
import dev.bobbin.planner.expression.ExpressionSimplifier;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.spi.HiddenColumns;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableVersion;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Merge;
import io.trino.sql.tree.MergeCase;
import io.trino.sql.tree.MergeInsert;
import io.trino.sql.tree.MergeUpdate;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Update;
import io.trino.sql.tree.UpdateAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns DELETE, UPDATE and MERGE into a query of the rows to delete and to add. */
public final class RowChangeAnalyzer {
    /**
     * @param rows the table's columns and the lineage of the row to add, the row ID of the row to delete, and whether there is a row to add
     * @param filter over the indexes of the table's columns; it is true for at least the rows that the statement matches
     * @param isFilterExact whether {@code filter} is the statement's whole condition
     * @param hasJoin whether a join may scatter the rows of one file over many morsels
     */
    public record Result(Relation rows, Expression filter, boolean isFilterExact, boolean hasJoin) {}

    private final AnalysisContext context;
    private final Table table;
    private final Relation target;

    public RowChangeAnalyzer(TableName name, @Nullable String branch, Node statement, AnalysisContext context) {
        this.context = context;
        table = context.findTable(name, branch == null ? null : new TableVersion.Reference(branch), statement)
                .orElseThrow(() -> context.getResolver().createNotFoundError(name, statement, List.of()));
        target = RelationAnalyzer.scanTable(name, table, context);
    }

    public Table getTable() {
        return table;
    }

    /** Returns all rows of {@code source}, with their lineage. */
    public static Relation analyzeScan(TableName name, Table source, AnalysisContext context) {
        Relation scan = RelationAnalyzer.scanTable(name, source, context);
        List<Field> fields = Stream.concat(scan.fields().stream(), getLineage(source, scan).stream())
                .toList();
        return new Relation(
                PlanBuilder.retainColumns(
                        scan.node(), fields.stream().map(Field::symbol).toList()),
                fields);
    }

    private static List<Field> getLineage(Table table, Relation scan) {
        return scan.hiddenFields()
                .subList(
                        0,
                        table.getHiddenColumns().containsAll(HiddenColumns.LINEAGE) ? HiddenColumns.LINEAGE.size() : 0);
    }

    public Result analyzeDelete(Optional<? extends Node> where) {
        return selectRows(where, createAction(createNulls(), true, false));
    }

    public Result analyzeUpdate(Update node) {
        List<Expression> values = assignValues(
                target.getSymbols(),
                node.getAssignments().stream().map(UpdateAssignment::getName).toList(),
                node.getAssignments().stream().map(UpdateAssignment::getValue).toList(),
                Scope.createRoot().withRelation(target),
                target.node(),
                node);
        return selectRows(node.getWhere(), createAction(values, true, true));
    }

    public Result analyzeMerge(Merge node) {
        Relation aliased = node.getTargetAlias()
                .map(alias -> RelationAnalyzer.applyAlias(target, alias, List.of(), node))
                .orElse(target);
        Relation source = RelationAnalyzer.analyzeRelation(node.getSource(), Scope.createRoot(), context);
        Scope scope = Scope.createRoot()
                .withRelation(Relation.ofJoin(
                        source.node(),
                        Stream.concat(aliased.fields().stream(), source.fields().stream())
                                .toList(),
                        aliased,
                        source));
        Expression condition = analyzeCondition(Optional.of(node.getPredicate()), scope, "MERGE ON clause");
        boolean inserts = node.getMergeCases().stream().anyMatch(MergeInsert.class::isInstance);
        AnalyzedNode join = inserts
                ? new AnalyzedNode.Join(AnalyzedNode.JoinKind.LEFT, source.node(), target.node(), condition)
                : new AnalyzedNode.Filter(
                        new AnalyzedNode.Join(
                                AnalyzedNode.JoinKind.INNER, source.node(), target.node(), Expression.TRUE),
                        condition);

        Expression isUnmatched = ExpressionFactory.createIsNull(getRowId().getLast());
        List<Expression> conditions = new ArrayList<>();
        List<List<Expression>> actions = new ArrayList<>();
        for (MergeCase clause : node.getMergeCases()) {
            conditions.add(ExpressionFactory.createIf(
                    clause instanceof MergeInsert ? isUnmatched : ExpressionFactory.createNot(isUnmatched),
                    analyzeCondition(clause.getExpression(), scope, "WHEN clause"),
                    createBoolean(false)));
            actions.add(
                    switch (clause) {
                        // The target's columns are null here, so the source's hide them.
                        case MergeInsert _ ->
                            createAction(
                                    assignValues(
                                            createNulls(),
                                            clause.getSetColumns(),
                                            clause.getSetExpressions(),
                                            scope.withRelation(source),
                                            source.node(),
                                            clause),
                                    false,
                                    true);
                        case MergeUpdate _ ->
                            createAction(
                                    assignValues(
                                            target.getSymbols(),
                                            clause.getSetColumns(),
                                            clause.getSetExpressions(),
                                            scope,
                                            source.node(),
                                            clause),
                                    true,
                                    true);
                        default -> createAction(createNulls(), true, false);
                    });
        }
        return createResult(applyFirstAction(join, conditions, actions), condition, true);
    }

    /** Each condition is evaluated once for a row. A row for which none is true is dropped. */
    private AnalyzedNode applyFirstAction(
            AnalyzedNode input, List<Expression> conditions, List<List<Expression>> actions) {
        List<Expression> numbers = IntStream.range(0, actions.size())
                .<Expression>mapToObj(ExpressionFactory::createBigint)
                .toList();
        PlanBuilder numbered = new PlanBuilder(input, context);
        Expression chosen = numbered.addColumn(createCase(conditions, numbers));
        List<Expression> isChosen = numbers.stream()
                .<Expression>map(number -> new Call(Operators.EQUAL, List.of(chosen, number), SimpleType.BOOLEAN))
                .toList();
        List<Expression> outputs = IntStream.range(0, actions.getFirst().size())
                .mapToObj(column -> {
                    List<Expression> values =
                            actions.stream().map(action -> action.get(column)).toList();
                    return values.stream().distinct().count() == 1 ? values.getFirst() : createCase(isChosen, values);
                })
                .toList();
        return PlanBuilder.project(
                new AnalyzedNode.Filter(
                        numbered.build(), ExpressionFactory.createNot(ExpressionFactory.createIsNull(chosen))),
                outputs,
                context);
    }

    private Result selectRows(Optional<? extends Node> where, List<Expression> action) {
        Expression condition = analyzeCondition(where, Scope.createRoot().withRelation(target), "WHERE clause");
        return createResult(
                PlanBuilder.project(new AnalyzedNode.Filter(target.node(), condition), action, context),
                condition,
                Subqueries.containsSubquery(condition) || action.stream().anyMatch(Subqueries::containsSubquery));
    }

    private Result createResult(AnalyzedNode rows, Expression condition, boolean hasJoin) {
        List<Integer> symbols =
                target.node().outputs().stream().map(ColumnReference::index).toList();
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        List<Expression> targetConjuncts = conjuncts.stream()
                .filter(conjunct -> !Subqueries.containsSubquery(conjunct)
                        && CallProperties.isDeterministic(conjunct)
                        && Expressions.getReferencedColumns(conjunct).stream().allMatch(symbols::contains))
                .toList();
        Expression filter = new ExpressionSimplifier(new Evaluator(context.getSession()))
                .simplify(Expressions.mapColumns(Expressions.combineConjuncts(targetConjuncts), symbols::indexOf));
        return new Result(
                new Relation(
                        rows,
                        rows.outputs().stream()
                                .map(symbol -> Field.of(null, symbol))
                                .toList()),
                filter,
                targetConjuncts.size() == conjuncts.size(),
                hasJoin);
    }

    private Expression analyzeCondition(Optional<? extends Node> condition, Scope scope, String clause) {
        return condition
                .map(node ->
                        ExpressionAnalyzer.analyzeBoolean(node, ExpressionScope.of(context, scope, clause), clause))
                .orElse(Expression.TRUE);
    }

    private List<Expression> assignValues(
            List<? extends Expression> defaults,
            List<Identifier> names,
            List<io.trino.sql.tree.Expression> nodes,
            Scope scope,
            AnalyzedNode input,
            Node clause) {
        List<Expression> assigned =
                ExpressionAnalyzer.analyzeAll(nodes, ExpressionScope.of(context, scope, "An assigned value"));
        List<Integer> columns =
                Assignments.resolveTargets(names, Expressions.getTypes(assigned), table.getColumns(), clause);
        List<Expression> values = new ArrayList<>(defaults);
        for (int i = 0; i < columns.size(); i++) {
            FieldOrderChecker.checkValue(
                    assigned.get(i), input, table.getColumns().get(columns.get(i)), nodes.get(i), context);
            values.set(
                    columns.get(i),
                    StoredValues.convertValue(
                            assigned.get(i), values.get(columns.get(i)).type()));
        }
        return values;
    }

    private List<Expression> createAction(List<Expression> values, boolean deletesRow, boolean addsRow) {
        List<Expression> action = new ArrayList<>(values);
        List<Field> lineage = getLineage(table, target);
        if (!lineage.isEmpty()) {
            // An updated row keeps its ID, and inherits the sequence number of this commit.
            Expression inherited = ExpressionFactory.createNull(SimpleType.BIGINT);
            action.addAll(List.of(deletesRow && addsRow ? lineage.getFirst().symbol() : inherited, inherited));
        }
        getRowId().forEach(symbol -> action.add(deletesRow ? symbol : ExpressionFactory.createNull(symbol.type())));
        action.add(createBoolean(addsRow));
        return action;
    }

    private List<ColumnReference> getRowId() {
        if (!table.getHiddenColumns().containsAll(HiddenColumns.ROW_ID)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The rows of '%s' cannot be changed, because it lacks the hidden columns $path and $row_position"
                            .formatted(table.getHandle()));
        }
        return target.hiddenFields().stream()
                .skip(target.hiddenFields().size() - HiddenColumns.ROW_ID.size())
                .map(Field::symbol)
                .toList();
    }

    private List<Expression> createNulls() {
        return target.getTypes().stream()
                .<Expression>map(ExpressionFactory::createNull)
                .toList();
    }

    private static Expression createCase(List<Expression> conditions, List<Expression> values) {
        List<Expression> arguments = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            arguments.addAll(List.of(conditions.get(i), values.get(i)));
        }
        arguments.add(ExpressionFactory.createNull(values.getFirst().type()));
        return new Call(Operators.CASE, arguments, values.getFirst().type());
    }

    private static Expression createBoolean(boolean value) {
        return new Expression.Literal(SimpleType.BOOLEAN, Value.of(value));
    }
}
