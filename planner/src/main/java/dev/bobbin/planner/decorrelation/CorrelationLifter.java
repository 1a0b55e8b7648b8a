package dev.bobbin.planner.decorrelation;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.DeferredSum;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SingleInputNode;
import dev.bobbin.planner.logical.SortLimitNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Moves a sub-query's references to one outer query up into a join condition.
 *
 * <p>The direct path lifts correlated conjuncts, and turns equalities into grouping or partition keys on the way. Where
 * that is impossible, the sub-query is joined with the domain of the outer columns and reads the domain instead (Neumann
 * and Kemper, "Unnesting Arbitrary Queries").
 */
final class CorrelationLifter {
    /**
     * For one outer row, the sub-query's rows are those of {@code node} that satisfy {@link #getJoinConjuncts()}.
     *
     * @param domain the output of {@code node} that stands for an outer column
     * @param conjuncts predicates over the outputs of {@code node} and the outer columns
     */
    record Lifted(LogicalNode node, Map<ColumnReference, ColumnReference> domain, List<Expression> conjuncts) {
        List<Expression> getJoinConjuncts() {
            List<Expression> all = new ArrayList<>(conjuncts);
            domain.forEach((outer, inner) -> all.add(Calls.compare(Operators.NOT_DISTINCT, outer, inner)));
            return all;
        }

        Lifted withNode(LogicalNode newNode) {
            return new Lifted(newNode, domain, conjuncts);
        }

        ColumnReference rename(ColumnReference column) {
            return domain.getOrDefault(column, column);
        }
    }

    /** An input whose join conjuncts read only {@code keys}, so the rows of an outer row are equal in them. */
    record Grouped(Lifted lifted, List<ColumnReference> keys) {}

    private final ColumnAllocator allocator;
    private final Decorrelator decorrelator;
    private final LogicalNode outer;
    private final BitSet outerIds;
    private final boolean needsExactDomain;

    CorrelationLifter(
            ColumnAllocator allocator, Decorrelator decorrelator, LogicalNode outer, boolean needsExactDomain) {
        this.needsExactDomain = needsExactDomain;
        this.allocator = allocator;
        this.decorrelator = decorrelator;
        this.outer = outer;
        this.outerIds = outer.getOutputIds();
    }

    Lifted lift(LogicalNode node) {
        BitSet correlation = Columns.intersect(LogicalNodes.getReferencedIds(node), outerIds);
        if (correlation.isEmpty()) {
            return new Lifted(node, ImmutableMap.of(), List.of());
        }
        return switch (node) {
            case FilterNode filter -> addConjuncts(lift(filter.input()), filter.conjuncts());
            case ComputeNode _, ExpandNode _, UnnestNode _, BarrierNode _, MaterializeNode _ ->
                liftRowOperator((SingleInputNode) node);
            case AggregateNode aggregate -> liftAggregate(aggregate, correlation);
            case WindowNode window -> {
                Grouped input = group(lift(window.input()));
                yield input.lifted()
                        .withNode(new WindowNode(
                                input.lifted().node(),
                                Columns.concat(input.keys(), window.partitionKeys()),
                                window.orderKeys(),
                                window.functions()));
            }
            case SortLimitNode limit -> limit.dropsRows() ? liftLimit(limit) : lift(limit.input());
            case JoinNode join ->
                switch (join.kind()) {
                    case INNER -> liftInnerJoin(join);
                    case FULL -> liftFullJoin(join, correlation);
                    case LEFT, SEMI, ANTI, MARK -> liftOneSidedJoin(join);
                };
            case UnionNode union -> liftUnion(union, correlation);
            case ScanNode _, SharedNode _, ValuesNode _ ->
                throw new IllegalStateException("A leaf has outer references: " + node);
        };
    }

    Grouped group(Lifted input) {
        BitSet innerIds = input.node().getOutputIds();
        BitSet otherIds = Columns.subtract(Columns.getIds(input.conjuncts()), innerIds);
        ComputeBuilder compute = new ComputeBuilder(allocator, Speculation.SPECULATIVE.markNode(input.node()));

        List<ColumnReference> keys = new ArrayList<>(input.domain().values());
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression conjunct : input.conjuncts()) {
            Optional<Equality> equality = Equality.find(conjunct, otherIds, innerIds);
            if (equality.isPresent()
                    && !CallProperties.needsGuard(equality.get().right())) {
                ColumnReference key = compute.add(
                        Speculation.SPECULATIVE.markExpression(equality.get().right()));
                keys.add(key);
                conjuncts.add(
                        new Equality(equality.get().left(), key, equality.get().nullsEqual()).toExpression());
            } else if (!Columns.readsAny(conjunct, innerIds) && CallProperties.isDeterministic(conjunct)) {
                conjuncts.add(conjunct);
            } else {
                return group(joinDomain(input, new BitSet()));
            }
        }
        return new Grouped(new Lifted(compute.build(), input.domain(), conjuncts), keys);
    }

    private Lifted addConjuncts(Lifted input, List<Expression> conjuncts) {

        List<Expression> lifted = new ArrayList<>(input.conjuncts());
        List<Expression> local = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            (Columns.readsAny(conjunct, outerIds) ? lifted : local).add(conjunct);
        }

        return new Lifted(FilterNode.create(input.node(), local), input.domain(), lifted);
    }

    private Lifted liftRowOperator(SingleInputNode node) {
        Lifted input = addDomainColumns(lift(node.input()), getOuterIds(node.getExpressions()));
        return input.withNode(node.withInput(input.node()).renameColumns(input::rename));
    }

    private Lifted liftAggregate(AggregateNode aggregate, BitSet correlation) {
        if (aggregate.keys().isEmpty()) {
            Lifted domain = createDomain(correlation);
            return domain.withNode(
                    decorrelator.joinLateral(domain.node(), LogicalNodes.renameAll(aggregate, domain.domain())));
        }
        Grouped input = group(lift(aggregate.input()));
        List<Assignment> sums = new ArrayList<>();
        LogicalNode groups = new AggregateNode(
                input.lifted().node(),
                Columns.concat(input.keys(), aggregate.keys()),
                DeferredSum.replaceSums(aggregate.aggregations(), allocator, sums));
        return input.lifted().withNode(ComputeNode.create(groups, sums));
    }

    private Lifted liftLimit(SortLimitNode limit) {
        Grouped input = group(lift(limit.input()));
        ColumnReference rowNumber = allocator.allocate(SimpleType.BIGINT);
        LogicalNode numbered = new WindowNode(
                input.lifted().node(),
                input.keys(),
                limit.keys(),
                List.of(WindowInvocation.createRowNumber(rowNumber)));
        long end = LongMath.saturatedAdd(limit.offset(), limit.count());
        List<Expression> range = List.of(
                Calls.compare(Operators.GREATER_THAN, rowNumber, Calls.bigint(limit.offset())),
                Calls.compare(Operators.LESS_THAN_OR_EQUAL, rowNumber, Calls.bigint(end)));
        return input.lifted().withNode(new FilterNode(numbered, range));
    }

    private Lifted liftInnerJoin(JoinNode join) {
        Lifted left = lift(join.left());
        Lifted right = lift(join.right());
        Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>(right.domain());
        domain.putAll(left.domain());
        LogicalNode joined = new JoinNode(JoinKind.INNER, left.node(), right.node(), equateDomains(left, right));
        return addConjuncts(
                new Lifted(joined, domain, Columns.concat(left.conjuncts(), right.conjuncts())), join.conjuncts());
    }

    /** The right input's correlation becomes part of the condition, and the left input supplies the outer columns. */
    private Lifted liftOneSidedJoin(JoinNode join) {
        Lifted right = lift(join.right());
        JoinNode extended = join.withConjuncts(Columns.concat(right.getJoinConjuncts(), join.conjuncts()));
        Lifted left = addDomainColumns(lift(join.left()), getOuterIds(extended.getExpressions()));
        return left.withNode(extended.withSides(left.node(), right.node()).renameColumns(left::rename));
    }

    private Lifted liftFullJoin(JoinNode join, BitSet correlation) {
        Lifted left = joinDomain(lift(join.left()), correlation);
        Lifted right = joinDomain(lift(join.right()), correlation);
        List<Expression> conjuncts =
                Columns.concat(equateDomains(left, right), Columns.replaceAll(join.conjuncts(), left::rename));
        ComputeBuilder compute =
                new ComputeBuilder(allocator, new JoinNode(JoinKind.FULL, left.node(), right.node(), conjuncts));
        Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>();
        left.domain()
                .forEach((column, inner) ->
                        domain.put(column, compute.add(Calls.coalesce(inner, right.rename(column)))));
        return new Lifted(compute.build(), domain, List.of());
    }

    private Lifted liftUnion(UnionNode union, BitSet correlation) {
        List<ColumnReference> columns = Columns.retain(outer.getOutputs(), correlation);
        List<LogicalRelation> branches = new ArrayList<>();
        for (LogicalRelation branch : union.branches()) {
            Lifted lifted = joinDomain(lift(branch.node()), correlation);
            branches.add(new LogicalRelation(
                    lifted.node(), Columns.concat(branch.columns(), Columns.rename(columns, lifted::rename))));
        }
        List<ColumnReference> outputs = allocator.allocateLike(columns);
        return new Lifted(
                new UnionNode(branches, Columns.concat(union.outputs(), outputs)), zip(columns, outputs), List.of());
    }

    /** Returns {@code input} with a domain column for each of the outer columns {@code ids}. */
    private Lifted addDomainColumns(Lifted input, BitSet ids) {
        return Columns.containsAll(Columns.getIds(input.domain().keySet()), ids) ? input : joinDomain(input, ids);
    }

    /** Like {@link #addDomainColumns}, and also evaluates the lifted conjuncts on the domain, so that none is left. */
    private Lifted joinDomain(Lifted input, BitSet ids) {
        BitSet missing = Columns.subtract(
                Columns.union(ids, getOuterIds(input.conjuncts())),
                Columns.getIds(input.domain().keySet()));
        Lifted joined = input;
        if (!missing.isEmpty()) {
            Lifted added = createDomain(missing);
            Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>(input.domain());
            domain.putAll(added.domain());
            joined = new Lifted(new JoinNode(JoinKind.INNER, input.node(), added.node(), List.of()), domain, List.of());
        }
        List<Expression> conjuncts = Columns.replaceAll(input.conjuncts(), joined::rename);
        return new Lifted(FilterNode.create(joined.node(), conjuncts), joined.domain(), List.of());
    }

    private Lifted createDomain(BitSet ids) {
        List<ColumnReference> columns = Columns.retain(outer.getOutputs(), ids);
        LogicalRelation domain = DomainBuilder.build(outer, columns, needsExactDomain, allocator);
        return new Lifted(domain.node(), zip(columns, domain.columns()), List.of());
    }

    private BitSet getOuterIds(List<? extends Expression> expressions) {
        return Columns.intersect(Columns.getIds(expressions), outerIds);
    }

    private static List<Expression> equateDomains(Lifted left, Lifted right) {
        return left.domain().keySet().stream()
                .filter(right.domain()::containsKey)
                .map(column -> Calls.compare(Operators.NOT_DISTINCT, left.rename(column), right.rename(column)))
                .toList();
    }

    static Map<ColumnReference, ColumnReference> zip(List<ColumnReference> keys, List<ColumnReference> values) {
        Map<ColumnReference, ColumnReference> map = new LinkedHashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            map.put(keys.get(i), values.get(i));
        }
        return map;
    }
}
