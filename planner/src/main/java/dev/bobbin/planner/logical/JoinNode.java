package dev.bobbin.planner.logical;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.functions.expression.SpatialCondition;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Joins the rows for which all {@code conjuncts} are true. Only a MARK join has a {@code mark}. */
public record JoinNode(
        JoinKind kind,
        LogicalNode left,
        LogicalNode right,
        List<Expression> conjuncts,
        @Nullable Mark mark) implements LogicalNode {
    /** A conjunct that is always true, by which the last passes tell the estimator that each row of the larger input has about one match. */
    public static final Expression ONE_MATCH_HINT = new Expression.Call("$one_match", List.of(), SimpleType.BOOLEAN);

    /**
     * A BOOLEAN column that tells whether a left row has a match.
     *
     * @param comparison if present, the column is the three-valued OR of this equality over the matches
     */
    public record Mark(ColumnReference output, @Nullable Equality comparison) {}

    public JoinNode(JoinKind kind, LogicalNode left, LogicalNode right, List<Expression> conjuncts) {
        this(kind, left, right, conjuncts, null);
    }

    public JoinNode withConjuncts(List<Expression> newConjuncts) {
        return new JoinNode(kind, left, right, newConjuncts, mark);
    }

    public JoinNode withSides(LogicalNode newLeft, LogicalNode newRight) {
        return new JoinNode(kind, newLeft, newRight, conjuncts, mark);
    }

    /** Returns this join with new IDs for the columns of its right input. */
    public JoinNode withCopyOfRight(ColumnAllocator allocator) {
        List<ColumnReference> original = right.getOutputs();
        LogicalRelation copy = LogicalNodes.copy(new LogicalRelation(right, original), allocator);
        return withSides(left, copy.node())
                .renameColumns(
                        column -> original.contains(column) ? copy.columns().get(original.indexOf(column)) : column);
    }

    public List<Equality> getEqualities() {
        return Equality.findAll(conjuncts, left.getOutputIds(), right.getOutputIds());
    }

    public Optional<SpatialCondition> findSpatialCondition() {
        return SpatialCondition.find(conjuncts, id -> left.getOutputIds().get(id));
    }

    @Override
    public void addOutputsTo(List<ColumnReference> target) {
        left.addOutputsTo(target);
        if (mark != null) {
            target.add(mark.output());
        } else if (kind.hasRightColumns()) {
            right.addOutputsTo(target);
        }
    }

    @Override
    public List<Expression> getExpressions() {
        return mark == null || mark.comparison() == null
                ? conjuncts
                : Columns.concat(conjuncts, List.of(mark.comparison().toExpression()));
    }

    @Override
    public List<LogicalNode> getInputs() {
        return List.of(left, right);
    }

    @Override
    public JoinNode withInputs(List<LogicalNode> inputs) {
        return withSides(inputs.get(0), inputs.get(1));
    }

    @Override
    public JoinNode renameColumns(UnaryOperator<ColumnReference> mapping) {
        Mark renamed = null;
        if (mark != null) {
            Equality comparison = mark.comparison();
            renamed = new Mark(
                    mapping.apply(mark.output()),
                    comparison == null
                            ? null
                            : new Equality(
                                    Expressions.replaceColumns(comparison.left(), mapping::apply),
                                    Expressions.replaceColumns(comparison.right(), mapping::apply),
                                    false));
        }
        return new JoinNode(kind, left, right, Columns.replaceAll(conjuncts, mapping), renamed);
    }
}
