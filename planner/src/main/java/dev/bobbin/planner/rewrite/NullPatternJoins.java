package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.ValuesNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Computes {@code (a, b) IN (query)} by joins with keys to partition by. Two rows compare as true or null if they are equal in the fields
 * that are null in neither. A right row is therefore repeated for each pattern of nulls among the left rows, with nulls in those fields.
 * That takes one join for each frequent pattern of the right rows. A null-aware join, which replicates them, takes the others.
 *
 * <p>A pattern has the bit {@code 1 << i} if field {@code i} is null.
 */
final class NullPatternJoins {
    /** Fewer rows with a null in one field are replicated. */
    private static final double MIN_PARTITIONED_ROW_COUNT = 1_000_000;

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final JoinNode join;
    private final Equality comparison;
    private final List<Expression> leftFields;
    private final List<Expression> rightFields;

    /** {@code join} is a mark join without conjuncts, whose right input can be copied and whose {@code comparison} is of flat rows. */
    NullPatternJoins(ColumnAllocator allocator, Estimator estimator, JoinNode join, Equality comparison) {
        this.allocator = allocator;
        this.estimator = estimator;
        this.join = join;
        this.comparison = comparison;
        leftFields = listFields(join.left(), comparison.left());
        rightFields = listFields(join.right(), comparison.right());
    }

    /** Prefers the columns from which {@code node} builds {@code row}, since they have statistics. */
    private static List<Expression> listFields(LogicalNode node, Expression row) {
        Expression definition = node instanceof ComputeNode compute && row instanceof ColumnReference column
                ? compute.getDefinition(column)
                : row;
        List<Expression> arguments = Expressions.getChildren(definition);
        return Calls.isCall(definition, Operators.ROW) && arguments.stream().allMatch(ColumnReference.class::isInstance)
                ? arguments
                : IntStream.range(0, ((RowType) row.type()).fields().size())
                        .mapToObj(index -> Calls.getField(row, index))
                        .toList();
    }

    LogicalNode computeMark(ColumnReference output) {
        NodeEstimate right = estimator.estimate(join.right());
        List<Integer> patterns = Lists.newArrayList(0);
        IntStream.range(0, rightFields.size())
                .filter(index -> right.getRowCount() * right.getNullFraction(rightFields.get(index))
                        >= MIN_PARTITIONED_ROW_COUNT)
                .forEach(index -> patterns.add(1 << index));

        JoinNode.Mark others = new JoinNode.Mark(allocator.allocate(SimpleType.BOOLEAN), comparison);
        LogicalNode otherRows = new FilterNode(
                join.right(), List.of(Calls.not(Calls.or(Lists.transform(patterns, this::testRightPattern)))));
        ComputeBuilder left = new ComputeBuilder(
                allocator,
                new JoinNode(JoinKind.MARK, join.left(), otherRows, List.of(), others).withCopyOfRight(allocator));
        ColumnReference leftPattern = left.add(computePattern(leftFields));
        List<ColumnReference> leftKeys = left.addAll(leftFields);
        LogicalNode marked = left.build();
        List<Expression> marks = new ArrayList<>();
        for (int pattern : patterns) {
            JoinNode.Mark mark = new JoinNode.Mark(allocator.allocate(SimpleType.BOOLEAN), null);
            marked = markMatches(marked, leftPattern, leftKeys, pattern, mark);
            marks.add(mark.output());
        }
        Expression isEqual = Calls.and(marks.getFirst(), Calls.compare(Operators.EQUAL, leftPattern, Calls.bigint(0)));
        Expression isUnknown = Calls.and(Calls.or(marks), Calls.nullOf(SimpleType.BOOLEAN));
        return new ComputeNode(
                marked, List.of(new Assignment(output, Calls.or(List.of(isEqual, isUnknown, others.output())))));
    }

    private JoinNode markMatches(
            LogicalNode left,
            ColumnReference leftPattern,
            List<ColumnReference> leftKeys,
            int rightPattern,
            JoinNode.Mark mark) {
        LogicalRelation leftPatterns = findLeftPatterns();
        ColumnReference pattern = leftPatterns.columns().getFirst();
        LogicalNode rows = new FilterNode(join.right(), List.of(testRightPattern(rightPattern)));
        ComputeBuilder right =
                new ComputeBuilder(allocator, new JoinNode(JoinKind.INNER, rows, leftPatterns.node(), List.of()));
        List<Expression> conjuncts = Lists.newArrayList(Calls.compare(Operators.EQUAL, leftPattern, pattern));
        for (int index = 0; index < leftKeys.size(); index++) {
            if ((rightPattern & (1 << index)) == 0) {
                Expression field = rightFields.get(index);
                Expression bit =
                        new Call("bitwise_and", List.of(pattern, Calls.bigint(1L << index)), SimpleType.BIGINT);
                Expression key = Calls.choose(
                        Calls.compare(Operators.EQUAL, bit, Calls.bigint(0)), field, Calls.nullOf(field.type()));
                ColumnReference leftKey = leftKeys.get(index);
                conjuncts.add(Calls.compare(Operators.NOT_DISTINCT, leftKey, right.add(key)));
                if (!ExpressionProperties.hasExactEquality(leftKey.type())) {
                    // A NaN is not distinct from itself, but unequal.
                    conjuncts.add(Calls.coalesce(Calls.compare(Operators.EQUAL, leftKey, leftKey), Expression.TRUE));
                }
            }
        }
        return new JoinNode(JoinKind.MARK, left, right.build(), conjuncts, mark).withCopyOfRight(allocator);
    }

    /** Returns distinct patterns, which include those of the left rows. */
    private LogicalRelation findLeftPatterns() {
        List<ColumnReference> columns = List.of(allocator.allocate(SimpleType.BIGINT));
        if (!Reproducibility.canCopy(join.left())) {
            List<List<Expression>> rows = IntStream.range(0, 1 << leftFields.size())
                    .mapToObj(pattern -> List.<Expression>of(Calls.bigint(pattern)))
                    .toList();
            return new LogicalRelation(new ValuesNode(columns, rows), columns);
        }
        LogicalNode rows =
                new ComputeNode(join.left(), List.of(new Assignment(columns.getFirst(), computePattern(leftFields))));
        return LogicalNodes.copy(
                new LogicalRelation(
                        new AggregateNode(Speculation.UNCHECKED.markNode(rows), columns, List.of()), columns),
                allocator);
    }

    private Expression testRightPattern(int pattern) {
        return Expressions.combineConjuncts(IntStream.range(0, rightFields.size())
                .mapToObj(index -> (pattern & (1 << index)) == 0
                        ? Calls.not(Calls.isNull(rightFields.get(index)))
                        : Calls.isNull(rightFields.get(index)))
                .toList());
    }

    private static Expression computePattern(List<Expression> fields) {
        return IntStream.range(0, fields.size())
                .mapToObj(index ->
                        Calls.choose(Calls.isNull(fields.get(index)), Calls.bigint(1L << index), Calls.bigint(0)))
                .reduce((first, second) -> new Call("bitwise_or", List.of(first, second), SimpleType.BIGINT))
                .orElseThrow();
    }
}
