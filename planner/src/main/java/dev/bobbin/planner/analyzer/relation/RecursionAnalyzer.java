package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.NOT_SUPPORTED;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_LIMIT_CLAUSE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_RECURSIVE_REFERENCE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_COLUMN_ALIASES;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.Aggregate;
import dev.bobbin.planner.analyzed.AnalyzedNode.AggregateCall;
import dev.bobbin.planner.analyzed.AnalyzedNode.Filter;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperation;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.NamedQuery;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.syntax.SyntaxTrees;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.Union;
import io.trino.sql.tree.WithQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Unrolls a recursive WITH query to {@code max_recursion_depth} steps, each of which reads the rows of the step before.
 * One more step fails the query if it has a row.
 */
final class RecursionAnalyzer {
    private final WithQuery node;
    private final String name;
    private final Scope scope;
    private final AnalysisContext context;

    RecursionAnalyzer(WithQuery node, Scope outerScope, AnalysisContext context) {
        this.node = node;
        this.context = context;
        name = NameAnalyzer.getLowerCaseName(node.getName());
        scope = node.getQuery()
                .getWith()
                .map(with -> WithAnalyzer.analyzeWith(with, outerScope, context))
                .orElse(outerScope);
    }

    static long countReferences(Node root, String name) {
        return SyntaxTrees.streamNodes(root)
                .filter(node -> node instanceof Table table
                        && table.getName().getParts().equals(List.of(name)))
                .count();
    }

    Relation analyzeRecursion() {
        Union union = checkShape();
        int initialCount = context.getRelationCount();
        Relation anchor = WithAnalyzer.applyNames(
                RelationAnalyzer.analyzeRelation(union.getRelations().getFirst(), scope, context), node);
        List<Type> types = anchor.getTypes();
        int maxDepth = SessionProperties.getValue(context.getSession(), SessionProperties.MAX_RECURSION_DEPTH);

        List<AnalyzedNode> levels = new ArrayList<>();
        NamedQuery level = new NamedQuery(
                anchor.withNode(new AnalyzedNode.EvaluatedOnce(anchor.node())),
                context.getRelationCount() - initialCount);
        for (int depth = 0; depth <= maxDepth; depth++) {
            levels.add(
                    RelationAnalyzer.referenceQuery(level.relation(), context).node());
            initialCount = context.getRelationCount();
            AnalyzedNode step = new AnalyzedNode.EvaluatedOnce(
                    analyzeStep(union.getRelations().getLast(), level, types));
            level = new NamedQuery(anchor.withSymbols(step, step.outputs()), context.getRelationCount() - initialCount);
        }
        levels.add(failIfNotEmpty(level.relation().node(), types, maxDepth));
        AnalyzedNode result =
                new SetOperation(SetOperator.UNION, union.isDistinct(), levels, context.createSymbols(types));
        return anchor.withSymbols(result, result.outputs());
    }

    private AnalyzedNode analyzeStep(Node stepNode, NamedQuery previous, List<Type> types) {
        Relation step = RelationAnalyzer.analyzeRelation(stepNode, scope.withNamedQuery(name, previous), context);
        if (!TypeCoercion.canCoerce(RowType.of(step.getTypes()), RowType.of(types))) {
            throw createError(
                    TYPE_MISMATCH,
                    stepNode,
                    "Recursion step types %s are not coercible to recursion base types %s",
                    step.getTypes(),
                    types);
        }
        return PlanBuilder.project(step.node(), ExpressionFactory.castAll(step.getSymbols(), types), context);
    }

    /**
     * Returns a node with columns of {@code types} and no rows. Each column repeats the check of the filter. If it were a
     * constant, a reader's condition on it could be folded to false, which would remove the filter.
     */
    private AnalyzedNode failIfNotEmpty(AnalyzedNode input, List<Type> types, int maxDepth) {
        ColumnReference count = context.createSymbol(SimpleType.BIGINT);
        AggregateCall call = new AggregateCall(count, "count", List.of(), false, null, List.of());
        UnaryOperator<Expression> addCheck = value -> ExpressionFactory.createIf(
                ExpressionFactory.createCall(node, Operators.EQUAL, count, ExpressionFactory.createBigint(0)),
                value,
                ExpressionFactory.createFailure(
                        NOT_SUPPORTED,
                        "Recursion depth limit exceeded (%s). Use 'max_recursion_depth' session property to modify the limit."
                                .formatted(maxDepth),
                        value.type()));
        return PlanBuilder.project(
                new Filter(
                        new Aggregate(input, List.of(), List.of(List.of()), List.of(call), List.of()),
                        addCheck.apply(Expression.FALSE)),
                types.stream().map(ExpressionFactory::createNull).map(addCheck).toList(),
                context);
    }

    private Union checkShape() {
        Query query = node.getQuery();
        if (node.getColumnNames().isEmpty()) {
            throw createError(MISSING_COLUMN_ALIASES, node, "Recursive WITH query '%s' needs a column list", name);
        }
        if (query.getOrderBy().isPresent()
                || query.getOffset().isPresent()
                || query.getLimit().isPresent()) {
            throw createError(INVALID_LIMIT_CLAUSE, query, "A recursive query cannot have ORDER BY, OFFSET or LIMIT");
        }
        if (!(query.getQueryBody() instanceof Union union)
                || union.getCorresponding().isPresent()
                || countReferences(query, name) != 1
                || countReferences(union.getRelations().getLast(), name) != 1) {
            throw createError(
                    INVALID_RECURSIVE_REFERENCE,
                    node,
                    "Recursive WITH query '%s' must be a UNION whose second operand refers to it exactly once",
                    name);
        }
        if (SyntaxTrees.streamNodes(union).anyMatch(this::isOuterJoinOfReference)) {
            throw createError(
                    INVALID_RECURSIVE_REFERENCE,
                    node,
                    "Recursive reference to '%s' is on the null side of an outer join",
                    name);
        }
        return union;
    }

    private boolean isOuterJoinOfReference(Node candidate) {
        if (!(candidate instanceof Join join)) {
            return false;
        }
        return switch (join.getType()) {
            case LEFT -> countReferences(join.getRight(), name) > 0;
            case RIGHT -> countReferences(join.getLeft(), name) > 0;
            case FULL -> countReferences(join, name) > 0;
            case CROSS, INNER, IMPLICIT -> false;
        };
    }
}
